"""A table of `--lookup`, which gives each label of one column some further columns, such as a district."""

import base64
import functools
import zlib
from collections.abc import Callable, Iterable, Sequence
from itertools import compress

import msgspec

from elastic_cp.errors import InputError

MOST_ROWS = 200_000


class Lookup(msgspec.Struct, frozen=True):
    column: str
    gives: tuple[str, ...]
    packed: str | None
    """None once it is stripped from a result."""

    @staticmethod
    def of(column: str, gives: Sequence[str], cells: Sequence[Sequence[str]]) -> "Lookup":
        """`cells` has the labels, and then each column that they give. An empty cell gives nothing."""
        packed = base64.b64encode(zlib.compress(msgspec.msgpack.encode(cells))).decode()
        return Lookup(column, tuple(gives), packed)

    def cells(self, name: str) -> tuple[list[str], list[str]]:
        """The labels, and what each has in the column of that name."""
        if self.packed is None:
            raise InputError(
                f"the result was fitted with --lookup {self.column}, and that table was stripped from it; "
                "use the whole result, or give --lookup again"
            )
        labels, *given = _unpacked(self.packed)
        return labels, given[[own.lower() for own in self.gives].index(name.lower())]

    def lacking(self, label: object, name: str) -> str:
        cell = dict(zip(*self.cells(name), strict=True)).get(str(label))
        advice = f"{cell!r} counts as missing, so write that otherwise" if cell else "add that to its table"
        return f"--lookup {self.column} has no {name} for {str(label)!r}; {advice}"

    def without(self, are_erased: Callable[[str, list[str]], Iterable[bool]]) -> "Lookup":
        """Without the rows that have an erased label. `are_erased` takes a column's name and its cells."""
        if self.packed is None:
            return self
        columns = _unpacked(self.packed)
        marks = zip(*map(are_erased, (self.column, *self.gives), columns), strict=True)
        if all(is_kept := [not any(row) for row in marks]):
            return self
        return Lookup.of(self.column, self.gives, [list(compress(own, is_kept)) for own in columns])


@functools.lru_cache(maxsize=8)
def _unpacked(packed: str) -> list[list[str]]:
    return msgspec.msgpack.decode(zlib.decompress(base64.b64decode(packed)), type=list[list[str]])


def giving(name: str, lookups: Sequence[Lookup]) -> Lookup | None:
    found = [own for own in lookups if name.strip().lower() in map(str.lower, own.gives)]
    if len(found) > 1:
        raise InputError(
            f"the tables of --lookup {found[0].column} and {found[1].column} both have a column {name!r}; "
            "rename it in one"
        )
    return next(iter(found), None)
