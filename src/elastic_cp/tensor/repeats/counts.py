"""How many of each file's rows have an equal: a row with the same labels and, to the second, the same times.

A load counts them exactly, since they meet in their bucket. Commands that build no blocks count in a sample.
"""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.labelling.labels import row_hashes
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import Batch, Schema

SAMPLED_ROWS = 1_000_000
ROWS_IN_A_CROWD = 10
"""Where a batch has so many rows for each of its cells, a sample of whole cells may miss them all."""
MOST_SWELLING, SPARE_ROWS = 4, 1024
"""A batch's sample may have so many times its share of the rows, and so many more."""


class Equals(msgspec.Struct, frozen=True, eq=False):
    rows: int
    """Those that equal an earlier one."""
    files: np.ndarray
    """Those with such rows, by the number of their first piece. One may be listed more than once."""
    with_equals: np.ndarray
    are_shared: np.ndarray
    """Whether some of the equals are in other files."""
    dropped: int | None = None
    """The rows of all files that were left out, if that is known."""

    @staticmethod
    def by_piece(rows: int, with_equals: Array, are_shared: Array) -> "Equals":
        files = np.flatnonzero(with_equals).astype(np.int32)
        return Equals(rows, files, with_equals[files], are_shared[files].view(np.uint8))

    @staticmethod
    def total(parts: Sequence["Equals"]) -> "Equals":
        files = np.concatenate([part.files for part in parts])
        counts = np.bincount(files, np.concatenate([part.with_equals for part in parts]))
        shared = np.bincount(files, np.concatenate([part.are_shared for part in parts]))
        return Equals.by_piece(sum(part.rows for part in parts), counts, shared > 0)


class CellSample(msgspec.Struct, frozen=True, eq=False):
    hashes: np.ndarray
    files: np.ndarray
    share: float = 1.0
    """Of the kept rows."""
    dropped: int = 0

    @staticmethod
    def of(placed: Placed, schema: Schema, share: float) -> "CellSample":
        """`share` is of the rows that were read."""
        hashes, dropped = fitted_hashes(placed.batch, schema), placed.batch.dropped
        share = min(1.0, share * placed.batch.rows_read / len(hashes)) if len(hashes) else 1.0
        at = sampled(hashes, share)
        if is_crowded(hashes, at, share) or is_swollen(len(at), len(hashes), share):
            # Such rows stand as one cell, which has their files compared whatever the sample holds.
            at = at[np.unique(hashes[at], return_index=True)[1]]
            crowd = np.arange(0, len(hashes), min(len(hashes) // 2, round(1 / share)))
            at, hashes = np.append(at, crowd), np.append(hashes[at], np.zeros(len(crowd), np.uint64))
        else:
            hashes = hashes[at]
        if isinstance(placed.file, int):
            return CellSample(hashes, np.full(len(at), placed.file, np.int32), share, dropped)
        places = at if placed.batch.kept_at is None else placed.batch.kept_at[at]
        return CellSample(hashes, placed.file[places], share, dropped)

    @staticmethod
    def union(parts: Iterable["CellSample"]) -> "CellSample":
        parts = [CellSample(np.empty(0, np.uint64), np.empty(0, np.int32)), *parts]
        hashes, files = np.concatenate([p.hashes for p in parts]), np.concatenate([p.files for p in parts])
        at = sampled(hashes, share := min(part.share for part in parts))
        return CellSample(hashes[at], files[at], share, sum(part.dropped for part in parts))

    def equals(self) -> Equals:
        """An estimate for the whole input."""
        _, firsts, groups, sizes = np.unique(
            self.hashes, return_index=True, return_inverse=True, return_counts=True
        )
        is_mixed = np.bincount(groups, self.files != self.files[firsts][groups]) > 0
        counts, shared = (np.bincount(self.files, each[groups]) for each in (sizes > 1, is_mixed))
        found = Equals.by_piece(
            round((len(groups) - len(sizes)) / self.share), counts / self.share, shared > 0
        )
        return msgspec.structs.replace(found, dropped=self.dropped)


def share_of(rows: int) -> float:
    return min(1.0, SAMPLED_ROWS / max(rows, 1))


def sampled(hashes: Array, share: float) -> Array:
    """Which rows are in the sample. Equal rows are in it or not together."""
    return np.flatnonzero(hashes <= min(int(share * 2**64), 2**64 - 1))


def is_crowded(hashes: Array, at: Array, share: float) -> bool:
    """`at` is the sample. If that has cells enough, the batch's own need no counting."""
    fewest = len(hashes) / ROWS_IN_A_CROWD
    is_thin = share < 1 and count_distinct(hashes[at]) < max(fewest * share, ROWS_IN_A_CROWD)
    return is_thin and count_distinct(hashes) < fewest


def is_swollen(taken: int, rows: int, share: float) -> bool:
    """As a sample is that has drawn a giant cell."""
    return taken > MOST_SWELLING * share * rows + SPARE_ROWS


def count_distinct(hashes: Array) -> int:
    return int(np.count_nonzero(np.diff(np.sort(hashes)))) + bool(len(hashes))


def fitted_hashes(batch: Batch, schema: Schema) -> Array:
    """Of the kept rows' labels, and their times to the second."""
    if not len(batch.values):
        return np.empty(0, np.uint64)
    columns = {
        "+".join(mode.sources).lower() if mode.time_part else f":{mode.name.lower()}": (
            as_arrow(batch.seconds[mode.name]) if mode.time_part else labels
        )
        for mode, labels in zip(schema.modes, batch.labels, strict=True)
    }
    return row_hashes([columns[name] for name in sorted(columns)])
