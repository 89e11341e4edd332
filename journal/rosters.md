# Several machines at a site, with no election
