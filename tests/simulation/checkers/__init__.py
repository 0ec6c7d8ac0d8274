"""Judges of a run. They read what the world recorded, and share no logic with the protocol."""


class Violation(AssertionError):
    """A promise was broken. The message names it."""
