"""Errors that users are meant to read."""


class ElasticError(Exception):
    """A failure whose message is complete without a traceback."""


class InputError(ElasticError):
    """Bad input or usage. The message names the file, the place and the cause, where there is one."""


def require_utf8(name: str) -> None:
    """A path or an argument may hold any bytes, but messages and the ledger carry only UTF-8."""
    try:
        name.encode()
    except UnicodeEncodeError:
        raise InputError(f"the name {name!a} is not UTF-8 text; rename it") from None
