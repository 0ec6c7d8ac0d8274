"""A worker's period on its block, and an owner's step on the center."""
