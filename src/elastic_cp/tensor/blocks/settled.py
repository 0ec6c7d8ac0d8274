"""The superseded rows of a block of keys. They may be half of all rows, so they are kept in pages."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.paging.pool import Page, Pool, Writer
from elastic_cp.tensor.repeats.superseded import Superseded

RUN_ROWS, PAGE_ROWS = 1 << 20, 1 << 14
"""So many are sorted together, and cut into pages, of which a few pieces then need only a few."""


class Settled:
    def __init__(self, pool: Pool) -> None:
        self._pool, self._writer = pool, Writer(pool)
        self._waiting: list[Superseded] = []
        self._waiting_rows = 0
        self._pages: list[Page] = []
        self._ends: list[tuple[int, int]] = []
        """Each page's first and last position."""

    def add(self, found: Superseded) -> None:
        self._waiting.append(found)
        self._waiting_rows += len(found.positions)
        if self._waiting_rows >= RUN_ROWS:
            self.end_run()

    def end_run(self) -> None:
        run, self._waiting, self._waiting_rows = Superseded.union(self._waiting).positions, [], 0
        for start in range(0, len(run), PAGE_ROWS):
            self._pages.append(self._writer.page(own := run[start : start + PAGE_ROWS].copy()))
            self._ends.append((int(own[0]), int(own[-1])))

    def of_pieces(self, numbers: Sequence[int]) -> Superseded:
        if not (self._pages and numbers):
            return Superseded.union(())
        pieces, (firsts, lasts) = np.sort(numbers), np.array(self._ends).T
        starts, stops = (Superseded.of(own, np.zeros_like(own)).positions for own in (pieces, pieces + 1))
        met = np.flatnonzero(stops.searchsorted(firsts, "right") < starts.searchsorted(lasts, "right"))
        found = (own.view(np.int64) for own in self._pool.fetch([self._pages[at] for at in met])())
        return Superseded.union(
            Superseded(own[stops.searchsorted(own, "right") < starts.searchsorted(own, "right")])
            for own in found
        )
