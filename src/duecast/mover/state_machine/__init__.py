"""A mover's decisions. No sockets, disks or clocks: `state.MoverCore` is told what happened, and says what to do."""
