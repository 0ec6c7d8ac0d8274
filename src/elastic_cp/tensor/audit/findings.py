"""What a pass over a dataset's files has found, apart from whatever the rows were used for."""

import functools
import operator
from collections.abc import Iterable

import msgspec

from elastic_cp.errors import ElasticError


class FailedCheck(ElasticError):
    """Two counts of one thing differ. That is a bug or a faulty machine, and never the input's fault."""


def require_equal(what: str, found: float, expected: float, tolerance: float = 0.0) -> None:
    if abs(found - expected) > tolerance:
        raise FailedCheck(f"a check has failed: {what} should be {expected:,}, and not {found:,}")


class Audit(msgspec.Struct, frozen=True, array_like=True):
    scanned: int = 0
    """All rows, also cancelled and void ones."""
    live: int = 0
    counted: int = 0
    """The live ones that have a date, which the dataset's record counts."""
    kept: int = 0
    """By the question."""
    magnitude: float = 0.0
    checksums: dict[str, float] = {}
    """Both of the kept rows' values. See `checksums.py`."""

    @staticmethod
    def total(parts: Iterable["Audit"]) -> "Audit":
        return functools.reduce(operator.or_, parts, Audit())

    def __bool__(self) -> bool:
        return self.scanned > 0

    def __or__(self, other: "Audit") -> "Audit":
        if not (self and other):
            return self or other
        *own, ours = msgspec.structs.astuple(self)
        *its, theirs = msgspec.structs.astuple(other)
        checksums = {name: ours[name] + theirs[name] for name in ours}
        return Audit(*map(sum, zip(own, its, strict=True)), checksums)  # type: ignore[call-arg,arg-type]
