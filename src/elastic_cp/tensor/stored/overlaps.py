"""How many rows each of an add's files shares with each stored one."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.repeats.verdict import DEVIATIONS

MOST_MEETINGS = 1 << 20
"""Of two files in a distinct row, at a time."""
KEPT_PAIRS = 32


class Overlap(msgspec.Struct, frozen=True, array_like=True):
    piece: int
    """The new file's first."""
    file: int
    """The stored one's number."""
    shared: int
    fewer: int
    """The rows that were looked at, of the file that has fewer of them."""
    distinct: int
    tied: int
    """The distinct rows that both have, and those that both have equally often."""
    cut_short: int
    """Not 0 if only some of the rows were looked at."""

    @property
    def is_a_copy(self) -> bool:
        """One file has all the other's rows, and not just because it has every row many times."""
        return self.shared == self.fewer and 2 * self.tied > self.distinct > DEVIATIONS**2

    def shared_of(self, rows: int) -> int:
        return -(-rows * self.shared // self.fewer) if self.cut_short else self.shared


def overlaps_among(
    groups: Array, owners: Array, copies: Array, is_stored: Array, *, is_sample: bool
) -> list[Overlap]:
    """Equal rows have one of the `groups`. A new row's owner is its piece, and a stored one's its file."""
    new, old = (_entries(groups[own], owners[own], copies[own]) for own in (~is_stored, is_stored))
    firsts, ends = np.searchsorted(old[0], new[0]), np.searchsorted(old[0], new[0], "right")
    if len(beyond := new[0][np.cumsum(ends - firsts) > MOST_MEETINGS]):
        new, old, is_sample = new[:, new[0] <= beyond[0]], old[:, old[0] <= beyond[0]], True
    sizes = (ends - firsts)[: new.shape[1]]
    ours = np.repeat(np.arange(len(sizes)), sizes)
    theirs = firsts[ours] + np.arange(len(ours)) - (np.cumsum(sizes) - sizes)[ours]
    pairs, codes = np.unique(new[1][ours] << 32 | old[1][theirs], return_inverse=True)
    (pieces, files), a, b = np.divmod(pairs, 1 << 32), new[2][ours], old[2][theirs]
    fewer = np.minimum(np.bincount(new[1], new[2])[pieces], np.bincount(old[1], old[2])[files])
    shared, distinct, tied = (np.bincount(codes, weights) for weights in (np.minimum(a, b), None, a == b))
    table = np.stack([pieces, files, shared, fewer, distinct, tied, np.full(len(pairs), is_sample)], axis=1)
    return [Overlap(*own) for own in table[np.argsort(-tied)[:KEPT_PAIRS]].astype(np.int64).tolist()]


def largest(overlaps: Iterable[Overlap], count: int = KEPT_PAIRS) -> list[Overlap]:
    """Added up by pair of files."""
    by_pair = defaultdict(list)
    for own in overlaps:
        by_pair[own.piece, own.file].append(msgspec.structs.astuple(own)[2:])
    sums = (Overlap(*pair, *map(sum, zip(*parts, strict=True))) for pair, parts in by_pair.items())
    return sorted(sums, key=lambda own: (-own.tied, -own.shared))[:count]


def _entries(groups: Array, owners: Array, copies: Array) -> Array:
    """Three rows: rising groups, their owners, and how often each has the group's row."""
    keys, counts = np.unique(given := groups << 32 | owners, return_counts=True)
    np.add.at(counts, keys.searchsorted(given[copies > 1]), copies[copies > 1] - 1)
    return np.stack([*np.divmod(keys, 1 << 32), counts])
