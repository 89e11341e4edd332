"""Finding bookings for a set of chunks: stripes on multicast trees, chosen by price."""
