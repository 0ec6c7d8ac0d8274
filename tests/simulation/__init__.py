"""A seeded simulator that drives the production nodes and client through whole jobs, under faults."""
