"""Sums of rows by their keys. The difference of two such tables gives up the keys that only one has.

It is an invertible Bloom lookup table (Goodrich and Mitzenmacher, 2011). A key has a cell in each of three
parts, and a cell has three sums: of the keys' hashes, of a check on those, and of the rows' hashes.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import Labels

PARTS = 3
MOST_CELLS = 1 << 16
"""In a part. A table gives up about twice as many keys as a part has cells."""


def empty(cells: int) -> Array:
    return np.zeros((3, PARTS, cells), np.uint64)


def add(table: Array, keys: Array, rows: Array) -> None:
    """Takes the hashes of both."""
    _enter(table, keys, [keys, mixed(keys), rows])


def keys_in(table: Array) -> Array | None:
    """Rising. None unless each was added once more than it was taken away, and they are few enough."""
    table, found = table.copy(), [np.empty(0, np.uint64)]
    while table.any():
        for part in range(PARTS):
            own = table[:, part]
            alone = own[:, own.any(axis=0) & (own[0] != 0) & (mixed(own[0]) == own[1])]
            _enter(table, alone[0], list(-alone))
            found.append(alone[0])
        if not any(map(len, found[-PARTS:])):
            return None
    return np.sort(np.concatenate(found))


def are_among(keys: Array, rising: Array) -> Array:
    return np.asarray(np.searchsorted(rising, keys) != np.searchsorted(rising, keys, "right"))


def have_the_same_keys(one: Array, other: Array) -> bool:
    return np.array_equal(one[:2], other[:2])


def mixed(hashes: Array) -> Array:
    return Labels(np.ascontiguousarray(hashes).view(np.int64)).hashes()


def _enter(table: Array, keys: Array, terms: list[Array]) -> None:
    for part in range(PARTS):
        cells = (keys >> np.uint64(21 * part) & np.uint64(2**21 - 1)).astype(np.int64) % table.shape[2]
        for sums, own in zip(table[:, part], terms, strict=True):
            np.add.at(sums, cells, own)
