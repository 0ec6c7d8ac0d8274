"""A list of cells that were not observed, as it was declared."""

import base64
import functools
import zlib
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array

FOREVER = 1 << 40
"""Seconds. A range without a start or an end reaches so far."""
WHOLE, NO_COLUMN = -1, -2
"""In place of a label's code: the cell was empty, or the row is from a list without that column."""
UNNAMED = ""
"""Stands for a column without a name, such as a table's index, which may hold labels."""
SAID, UNSURE = 1, 2
"""A row's origin may be a command, or a result that did not tell a command's rows from a dataset's."""
MOST_BYTES = 7_000_000
"""Every reader of a job is sent the list. An outage takes 1 to 8."""
DARK_ROWS = "of the input's rows lie inside ranges that it declares dark, and were left out"
WHOLE_DAYS = (
    "without a mode of hours, an outage covers the whole of each day that it touches; "
    "to keep the other hours, fit a mode such as time:hour-of-week"
)
WHOLE_WEEKS = (
    "without a mode that tells the weekday, an outage covers its hours on every day of its week; "
    "to keep the other days, fit time:hour-of-week or add time:weekday"
)


class Rows(NamedTuple):
    columns: tuple[str, ...]
    labels: list[list[str]]
    codes: Array
    """(columns, rows): places among each column's labels."""
    times: Array
    """(2, rows): the starts and the ends, in seconds since 1970."""
    is_utc: Array
    """Likewise: which of them were given with a zone. The others are by the local clock."""
    weights: Array
    origins: Array = np.zeros((), np.int64)
    """0 unless the list has met a dataset. `gathering.of_job` gives them."""

    def from_origin(self, origins: Array | int) -> "Rows":
        return self._replace(origins=np.broadcast_to(origins, self.weights.shape))

    def chosen(self, rows: Array) -> "Rows":
        """Without the labels that only other rows have."""
        labels, codes = [], self.codes[:, rows]
        for own, of_column in zip(self.labels, codes, strict=True):
            used, of_column[of_column >= 0] = np.unique(of_column[of_column >= 0], return_inverse=True)
            labels.append([own[code] for code in used.tolist()])
        rest = (each[..., rows] for each in self.from_origin(self.origins)[3:])
        return Rows(self.columns, labels, codes, *rest)


class Unknown(msgspec.Struct, frozen=True):
    columns: tuple[str, ...]
    """Other than `start`, `end` and `weight`."""
    count: int
    packed: str | None
    """None once it is stripped from a result."""
    is_inherited: bool = False
    """From an earlier result or a dataset, so that it need not match anything."""
    is_handed_on: bool = False
    """From the result of another input, so that it may be out of date."""
    pruned: str = ""
    """Of a dataset: a sieve of fixed size, in which `list_union.py` marks the outages that drops took out."""
    written_by: tuple[str, ...] = ()
    """Of a command's list: those of its options `date_order` and `time_format` that its times may follow."""

    @staticmethod
    def of(rows: Rows, *, is_inherited: bool = False) -> "Unknown":
        """Rows are sorted, and kept once each. The differences between neighbours compress well."""
        starts, ends = rows.times
        table = np.vstack([starts, ends - starts, rows.is_utc, rows.weights.view(np.int64), rows.codes])
        if rows.origins.any():
            table = np.vstack([table, rows.origins])
        steps = np.diff(table[:, np.lexsort(table[::-1])], prepend=0)
        steps = np.ascontiguousarray(steps[:, steps.any(axis=0)], "<i8")
        planes = steps.view(np.uint8).reshape(-1, 8).T.tobytes()
        packed = zlib.compress(msgspec.msgpack.encode([rows.labels, planes]), 3)
        if len(packed) > MOST_BYTES:
            raise InputError(
                f"--unknown has {steps.shape[1]:,} rows, which is too many; join neighbouring ranges, remove "
                "columns of remarks, or give only the observed cells as input and say --absent unknown"
            )
        return Unknown(rows.columns, steps.shape[1], base64.b64encode(packed).decode(), is_inherited)

    def rows(self) -> Rows:
        if self.packed is None:
            raise InputError("the list of --unknown was stripped from this result; use the whole result")
        return _unpacked(self.columns, self.count, self.packed)

    def only(self, is_kept: Array) -> "Unknown":
        if is_kept.all():
            return self
        some = Unknown.of(self.rows().chosen(np.flatnonzero(is_kept)))
        return msgspec.structs.replace(self, count=some.count, packed=some.packed)

    def for_other_input(self, dataset: str | None = None) -> "Unknown | None":
        """The rows that name their time, which hold for any input of the same source.

        Those that it had from the list of that `dataset` are left out: only the dataset learns their end.
        """
        if self.packed is None:
            return None
        rows = self.rows()
        is_kept = (abs(rows.times) < FOREVER).any(axis=0) & (
            dataset is None or rows.origins != origin_of(dataset)
        )
        if not is_kept.any():
            return None
        return msgspec.structs.replace(self.only(np.asarray(is_kept)), is_inherited=True, is_handed_on=True)

    def after_a_dataset(self) -> "Unknown":
        """As the result of a dataset hands it on. Before format 4 those noted no origins."""
        if (rows := self.rows()).origins.any():
            return self
        return msgspec.structs.replace(self, packed=Unknown.of(rows.from_origin(UNSURE)).packed)


def origin_of(dataset: str) -> int:
    return xxhash.xxh3_64_intdigest(dataset.encode()) >> 1


@functools.lru_cache(maxsize=2)
def _unpacked(columns: tuple[str, ...], count: int, packed: str) -> Rows:
    labels, planes = msgspec.msgpack.decode(zlib.decompress(base64.b64decode(packed)))
    steps = np.frombuffer(planes, np.uint8).reshape(8, -1).T.copy().view("<i8")
    end = 5 + len(columns)
    table = steps.reshape(end + (len(steps) > end * count), -1).cumsum(axis=1)
    times, is_utc, weights = table[:2].cumsum(axis=0), table[2:4] > 0, table[4].view(float)
    return Rows(columns, labels, table[5:end], times, is_utc, weights, table[end:].sum(axis=0))


def note_on_dark_rows(count: int) -> str:
    return (
        f"--unknown: {count:,} {DARK_ROWS}; if they are real, correct its times or give those ranges a weight"
    )
