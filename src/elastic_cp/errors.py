"""Errors that users are meant to read."""


class ElasticError(Exception):
    """A failure whose message is complete without a traceback."""


class InputError(ElasticError):
    """Bad input or usage. The message names the file, the place and the cause, where there is one."""
