"""Where a block's entries go as its buckets are opened: into two arrays, and once those do not fit, pages."""

import numpy as np

from elastic_cp import resources
from elastic_cp.model.block import Array
from elastic_cp.model.paging.paged import Appender, rows_a_page
from elastic_cp.model.paging.pool import Claim, Pool
from elastic_cp.tensor.bindings import fresh_bytes
from elastic_cp.tensor.values import VALUE_TYPES


class Entries:
    def __init__(self, pool: Pool, rows: int, others: int, kind: np.dtype) -> None:
        self._pool, self._others, self._kind = pool, others, kind
        self.claim = Claim(pool)
        """For the arrays."""
        self.moved = 0
        """Entries that are in pages."""
        self._pages: list[Appender] = []
        # Untouched room costs nothing but addresses, which `ulimit -v` counts.
        least, most = (rows * (others * kind.itemsize + width) for width in (1, max(VALUE_TYPES)))
        may_fit = (most if resources.limits_addresses() else least) <= pool.room
        self._provide(rows if may_fit else 0)
        if not may_fit:
            self._begin_pages()

    def expect(self, rows: int) -> None:
        """Has `indices` and `values` take so many more."""
        if self._pages and len(self.indices) < rows:
            self._provide(2 * rows)

    def move_on(self, count: int, value_type: int) -> int:
        """Ends a bucket. Returns how many of the `count` entries are still in the arrays."""
        written, is_outgrown = self._written(count, value_type), not self._pages
        if is_outgrown:
            if self.claim.grow(sum(each.nbytes for each in written) - self.claim.size):
                return count
            self._begin_pages()
        for pages, array in zip(self._pages, written, strict=True):
            pages.append(array)
        if is_outgrown:
            self._provide(0)
            self.claim.resize(0)
        self.moved += count
        return 0

    def finish(self, count: int, value_type: int) -> list[Array]:
        """The block's indices and values."""
        return [pages.finish() for pages in self._pages] or self._written(count, value_type)

    def _begin_pages(self) -> None:
        page_rows = rows_a_page(self._pool, self.indices)
        self._pages = [Appender(self._pool, like, page_rows) for like in self._written(0, 1)]

    def _provide(self, rows: int) -> None:
        size = rows * self._others * self._kind.itemsize
        self.indices = fresh_bytes(size).view(self._kind).reshape(rows, self._others)
        self.values = fresh_bytes(rows * max(VALUE_TYPES))

    def _written(self, count: int, value_type: int) -> list[Array]:
        return [self.indices[:count], self.values.view(VALUE_TYPES[value_type])[:count]]
