"""Several movers at one site, its crew. They share the store, and one of them leads.

The lead speaks for the site: it alone hears the controller, keeps the store's books, lands and deletes. It deals the
chunks to fetch and lends shares of the links. Every member fetches, verifies, writes, serves and hashes. Three rules
keep a member harmless that was frozen or cut off, whatever it believes when it wakes:

    only verified bytes enter the store, so a late write changes nothing              store/shared.py
    a lead reaches the store by a path that its successor takes away                  seat.py
    a share of a link runs out by the member's own clock before it is lent again      core/crew/shares.py
"""
