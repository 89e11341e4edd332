"""What every link and site can carry in each round, and the plans that are booked against it."""
