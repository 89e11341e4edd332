"""The decisions of a site's several movers, its crew. `mover.crew` is their shell."""
