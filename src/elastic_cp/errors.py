"""Errors that users are meant to read."""

import os
import re

IS_ONLY_THE_CLIENT = not os.path.isdir(os.path.join(os.path.dirname(__file__), "tensor", "native"))
"""The wheel elastic-cp-client has these modules, without the C and without the libraries that nodes need."""
STALL_TIMEOUT_S = 600.0
ON_ANY_MACHINE = "on any machine of the cluster"
"""How a job says where it looked for an input that it did not find."""


class ElasticError(Exception):
    """A failure whose message is complete without a traceback."""


class InputError(ElasticError):
    """Bad input or usage. The message names the file, the place and the cause, where there is one."""


class Forbidden(InputError):
    """A gateway's token does not allow this. Nothing was changed."""


class LargeDrop(InputError):
    """A drop that takes most of a dataset, and was not confirmed."""


class Stalled(ElasticError):
    """A job or a server stood still for longer than the caller would wait."""


class Busy(ElasticError):
    """The cluster has as many unfinished jobs as it takes. Nothing was submitted."""

    def __init__(self, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s


def require_whole_package(what: str) -> None:
    if IS_ONLY_THE_CLIENT:
        raise InputError(
            f"{what} needs the whole elastic-cp package, and this is elastic-cp-client; name a gateway with "
            "--cluster https://HOST:PORT"
        )


def require_local(path: str | os.PathLike[str]) -> None:
    """`Path` turns `s3://bucket` into `s3:/bucket`, which would become a local folder named `s3:`."""
    if url := re.match(r"([A-Za-z][A-Za-z0-9+.-]*):/+(.*)", os.fspath(path)):
        hint = "" if url[1] == "s3" else ". Of object stores, only s3:// is known"
        raise InputError(f"{url[1]}://{url[2]} is a URL; name a file or folder of this machine" + hint)


def require_utf8(name: str) -> None:
    """A path or an argument may hold any bytes, but messages and the ledger carry only UTF-8."""
    try:
        name.encode()
    except UnicodeEncodeError:
        raise InputError(f"the name {name!a} is not UTF-8 text; rename it") from None
