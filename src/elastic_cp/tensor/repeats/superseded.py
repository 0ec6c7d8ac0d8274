"""The rows that a later one with the same key replaces, for readers to pass over."""

from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.scatter.placed import Placed

_ROW_BITS = 38


class Superseded(msgspec.Struct, frozen=True, eq=False, array_like=True):
    positions: np.ndarray
    """int64: a piece's number, above a row's. In order, once they have been through `union`."""

    @staticmethod
    def of(pieces: Array | int, rows: Array) -> "Superseded":
        return Superseded(np.asarray(pieces, np.int64) << _ROW_BITS | rows)

    @staticmethod
    def union(parts: Iterable["Superseded"]) -> "Superseded":
        return Superseded(np.sort(np.concatenate([NONE.positions, *(part.positions for part in parts)])))

    def of_pieces(self, numbers: Iterable[int]) -> "Superseded":
        return Superseded.union(self._between(number, number) for number in numbers)

    def removed_from(self, placed: Placed) -> Placed:
        if not (len(self.positions) and placed.batch.rows_read):
            return placed
        if not len(near := self._between(int(np.min(placed.piece)), int(np.max(placed.piece))).positions):
            return placed
        own = Superseded.of(placed.piece, placed.rows()).positions
        counts = near.take(np.searchsorted(near, own), mode="clip") != own
        return placed if counts.all() else placed.only(counts)

    def _between(self, first: int, last: int) -> "Superseded":
        start, stop = np.searchsorted(self.positions, [first << _ROW_BITS, last + 1 << _ROW_BITS])
        return Superseded(self.positions[start:stop])


NONE = Superseded(np.empty(0, np.int64))
