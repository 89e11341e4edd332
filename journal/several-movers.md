# Several movers at one site
