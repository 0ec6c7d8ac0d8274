"""Finds the new rows whose keys may be stored, without unpacking the stored rows.

It has two tables of bits. The new rows set the first. The stored rows that find their bit there set the
second, and the new rows that find theirs in the second may be stored. A few in a thousand are not.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.file_reader import Cut
from elastic_cp.tensor.stored.rows import PackedRows

BITS_A_ROW, _WINDOW_BITS = 64, 12
_FIRST_SHIFT, _SECOND_SHIFT = 52, 40
"""The parts of a row's hash that choose its bit in each table."""

_Keys = tuple[Labels, Array, int, list[tuple[int, int, int, int]]]
"""Labels, the rows of each, all rows, and the packed columns."""


def may_be_stored(
    new: Sequence[PackedRows], stored: Iterable[Cut], columns: Sequence[int], low: int, high: int
) -> list[Array]:
    """A truth for each new row. All lie in one range of hashes, and are compared in these plain columns."""
    bits = min(BITS_A_ROW * sum(own.size for own in new), 1 << 31)
    first, second = np.zeros((2, (bits + (1 << _WINDOW_BITS)) // 64 + 1), np.uint64)

    def sift(keys: _Keys, tested: Array | None, marked: Array | None, passes: Array | None = None) -> None:
        labels, lengths, rows, packed = keys
        arrays = np.array(packed, np.int64), labels.hashes(), plain(lengths)
        described = np.array(
            (*map(address, arrays), len(packed), rows, low, (bits << 32) // (high - low)), np.uint64
        )
        shifts = (_FIRST_SHIFT if own is first else _SECOND_SHIFT for own in (tested, marked))
        call("sieve_keys", described, tested, next(shifts), marked, next(shifts), passes)

    def sift_new(rows: PackedRows, tested: Array | None, marked: Array | None) -> Array:
        numbers = list(map(rows.column, columns))
        packed = [(0, 0, 0, own) if isinstance(own, int) else (address(own), 0, 64, 0) for own in numbers]
        sift(
            (rows.labels, rows.lengths, rows.size, packed),
            tested,
            marked,
            passes := np.zeros(rows.size, np.bool_),
        )
        return passes

    for rows in new:
        sift_new(rows, None, first)
    for cut in stored:
        sift((cut.labels, cut.lengths, cut.size, [cut.packed[at] for at in columns]), first, second)
    return [sift_new(rows, second, None) for rows in new]
