"""What a caller is told of a handler's exception, whether it is another node or the same."""

import logging

from elastic_cp.errors import InputError
from elastic_cp.model.paging.pool import SpillError
from elastic_cp.protocol.core.ports import Refused

log = logging.getLogger(__name__)


def refusal_of(error: BaseException, method: str) -> Refused:
    if isinstance(error, Refused):
        return Refused(error.code, encodable(str(error)))
    if isinstance(error, InputError):
        return Refused("input", encodable(str(error)))
    if isinstance(error, SpillError):  # The next epoch brings back or recomputes what was spilled.
        return Refused("missing", encodable(str(error)))
    log.error("%s failed", method, exc_info=error)
    return Refused("internal", encodable(f"{method} failed: {type(error).__name__}: {error}"))


def encodable(text: str) -> str:
    """A file's name need not be valid UTF-8, and neither a message nor the ledger takes one that is not."""
    return text.encode(errors="backslashreplace").decode()
