"""The timetable, and the three jobs that are done with it: admission, repair and backfill. No I/O."""
