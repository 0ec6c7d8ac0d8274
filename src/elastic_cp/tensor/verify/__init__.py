"""The parts of `verify` that run wherever the rows are. They share no code with a fit's loading."""
