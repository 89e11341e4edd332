"""Where a site keeps its data. `interface` is all that the rest of the mover knows of it."""
