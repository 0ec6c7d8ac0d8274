"""Checks at run time that no row is lost, doubled or put at another label."""
