"""A list of cells that were not observed, as it was declared."""

import base64
import functools
import zlib
from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array

FOREVER = 1 << 40
"""Seconds. A range without a start or an end reaches so far."""
WHOLE, NO_COLUMN = -1, -2
"""In place of a label's code: the cell was empty, or the row is from a list without that column."""
MOST_BYTES = 3_000_000
"""The list is part of a job's record in the ledger. An outage takes 1 to 8."""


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

    def chosen(self, rows: Array) -> "Rows":
        """Without the labels that only other rows have."""
        labels, codes = [], self.codes[:, rows]
        for own, of_column in zip(self.labels, codes, strict=True):
            used, of_column[of_column >= 0] = np.unique(of_column[of_column >= 0], return_inverse=True)
            labels.append([own[code] for code in used.tolist()])
        return Rows(
            self.columns, labels, codes, self.times[:, rows], self.is_utc[:, rows], self.weights[rows]
        )


class Unknown(msgspec.Struct, frozen=True):
    columns: tuple[str, ...]
    """Other than `start`, `end` and `weight`."""
    count: int
    packed: str | None
    """None once it is stripped from a result."""
    is_inherited: bool = False
    """From an earlier result or a dataset, so that it need not match anything."""

    @staticmethod
    def of(rows: Rows, *, is_inherited: bool = False) -> "Unknown":
        """Rows are sorted, and kept once each. The differences between neighbours compress well."""
        starts, ends = rows.times
        table = np.vstack([starts, ends - starts, rows.is_utc, rows.weights.view(np.int64), rows.codes])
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
        return _unpacked(self.columns, self.packed)

    def for_other_input(self) -> "Unknown | None":
        """The rows that name their time, which hold for any input of the same source."""
        if self.packed is None or not (is_timed := (abs(self.rows().times) < FOREVER).any(axis=0)).any():
            return None
        if is_timed.all():
            return msgspec.structs.replace(self, is_inherited=True)
        return Unknown.of(self.rows().chosen(np.flatnonzero(is_timed)), is_inherited=True)


@functools.lru_cache(maxsize=2)
def _unpacked(columns: tuple[str, ...], packed: str) -> Rows:
    labels, planes = msgspec.msgpack.decode(zlib.decompress(base64.b64decode(packed)))
    steps = np.frombuffer(planes, np.uint8).reshape(8, -1).T.copy().view("<i8")
    table = steps.reshape(5 + len(columns), -1).cumsum(axis=1)
    return Rows(columns, labels, table[5:], table[:2].cumsum(axis=0), table[2:4] > 0, table[4].view(float))


def joined(
    first: Unknown | None,
    second: Unknown | None,
    modes: Collection[str],
    local_times: Callable[[Rows], Array] = lambda rows: rows.times,
) -> Unknown | None:
    """One list with the rows of both, for a dataset or a fit of it. It need not match anything.

    A row of the second replaces those of the first with its start and its labels in the columns `modes`. So
    an outage that was still going on gets its end, and a weight of 1 takes one back.
    """
    if not (lists := [own.rows() for own in (first, second) if own]):
        return None
    names = {name.lower(): name for own in lists for name in own.columns}
    labels: dict[str, dict[str, int]] = {name: {} for name in names}
    codes = [np.full((len(names), len(own.weights)), NO_COLUMN) for own in lists]
    for own, out in zip(lists, codes, strict=True):
        for name, texts, old in zip(map(str.lower, own.columns), own.labels, own.codes, strict=True):
            new = [labels[name].setdefault(text, len(labels[name])) for text in texts]
            out[list(names).index(name)] = np.array([*new, NO_COLUMN, WHOLE])[old]
    times, is_utc, weights = (np.hstack(parts) for parts in zip(*(own[3:] for own in lists), strict=True))
    rows = Rows(
        tuple(names.values()), list(map(list, labels.values())), np.hstack(codes), times, is_utc, weights
    )
    keys = np.vstack([local_times(rows)[0], rows.codes[[name in modes for name in names]].clip(WHOLE)])
    order, is_later = np.lexsort(keys), np.arange(len(weights)) >= len(lists[0].weights)
    alike = np.cumsum(np.diff(keys[:, order], prepend=0).any(axis=0))
    is_replaced = np.isin(alike, alike[is_later[order]]) & ~is_later[order]
    return Unknown.of(rows.chosen(order[~is_replaced]), is_inherited=True)
