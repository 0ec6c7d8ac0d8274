"""Recomputes a result from its factors and the input."""
