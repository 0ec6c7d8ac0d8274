"""Sums of rows by their keys. The difference of two such tables gives up the keys that only one has.

It is an invertible Bloom lookup table (Goodrich and Mitzenmacher, 2011). A key has a cell in each of three
parts, and a cell has five sums: the number of rows, each half of the keys' hashes, a check on those, and the
rows' hashes. So a key can be given up even if it has several rows.
"""

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import Labels

PARTS = 3
MOST_CELLS = 40_000
"""In a part. A table gives up about twice as many keys as a part has cells."""
_HALF = np.uint64(32)


class Wanted(msgspec.Struct, frozen=True):
    """The keys that a table takes."""

    cells: int
    share: tuple[int, int] = (0, 1)
    """One of so many into which all keys are partitioned."""
    keys: np.ndarray | None = None
    """The rising hashes of the only ones."""

    def among(self, keys: Array) -> Array:
        if self.keys is not None:
            return are_among(keys, self.keys)
        return np.asarray(mixed(keys) % np.uint64(self.share[1]) == self.share[0])


def empty(cells: int) -> Array:
    return np.zeros((5, PARTS, cells), np.uint64)


def add(table: Array, keys: Array, rows: Array) -> None:
    """Takes the hashes of both."""
    _enter(table, keys, [np.ones_like(keys), keys >> _HALF, keys << _HALF >> _HALF, mixed(keys), rows])


def of(keys: Array, rows: Array, cells: int) -> Array:
    add(table := empty(cells), keys, rows)
    return table


def size(table: Array) -> int:
    """The rows that were added, less those that were taken away."""
    return int(table[0, 0].view(np.int64).sum())


def keys_in(table: Array) -> Array | None:
    """Rising. None unless each was added more often than it was taken away, and they are few enough."""
    table, found = table.copy(), [np.empty(0, np.uint64)]
    while table.any():
        for part in range(PARTS):
            own = table[:, part, table[0, part].view(np.int64) > 0]
            keys = own[1] // own[0] << _HALF | own[2] // own[0]
            is_alone = mixed(keys) * own[0] == own[3]
            _enter(table, keys[is_alone], list(-own[:, is_alone]))
            found.append(keys[is_alone])
        if not any(map(len, found[-PARTS:])):
            return None
    return np.sort(np.concatenate(found))


def are_among(keys: Array, rising: Array) -> Array:
    return np.asarray(np.searchsorted(rising, keys) != np.searchsorted(rising, keys, "right"))


def mixed(hashes: Array) -> Array:
    return Labels(np.ascontiguousarray(hashes).view(np.int64)).hashes()


def _enter(table: Array, keys: Array, terms: list[Array]) -> None:
    for part in range(PARTS):
        cells = (keys >> np.uint64(21 * part) & np.uint64(2**21 - 1)).astype(np.int64) % table.shape[2]
        for sums, own in zip(table[:, part], terms, strict=True):
            np.add.at(sums, cells, own)
