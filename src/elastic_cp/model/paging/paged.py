"""An array that is a sequence of runs of rows, each in a page.

It stands in for a block's indices and values, and for private rows. Ranges of rows, `take`, `copy` and the
reductions touch a page at a time. NumPy's other functions read the whole array, so they are right but large.
"""

import bisect
import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, Self, cast

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Page, Pool, Writer


class Run(NamedTuple):
    """Rows `first:end` of a page, whose type may be narrower than the array's."""

    page: Page
    dtype: np.dtype[Any]
    first: int
    end: int


class Paged(np.lib.mixins.NDArrayOperatorsMixin):
    """Any threads may read it, or one may write. Copies share the pages that neither has written to."""

    def __init__(self, pool: Pool, runs: Iterable[Run], like: Array) -> None:
        """`like` gives the type and the shape of a row."""
        self.pool, self._runs = pool, [run for run in runs if run.end > run.first]
        self._bounds = [0, *itertools.accumulate(run.end - run.first for run in self._runs)]
        self.shape, self.dtype = (self._bounds[-1], *like.shape[1:]), like.dtype
        self.ndim, self.size, self.itemsize = like.ndim, math.prod(self.shape), like.itemsize
        self.nbytes = self.size * self.itemsize
        self._writer = Writer(pool)
        self._fetched: dict[int, Callable[[], list[Array]]] = {}
        """The run that was last read, and the next."""
        self._written: tuple[int, Array] | None = None
        """A run that has yet to become a page."""

    def __len__(self) -> int:
        return self._bounds[-1]

    @property
    def array(self) -> Array:
        """Itself, for code that takes either."""
        return cast(Array, self)

    @property
    def is_lost(self) -> bool:
        return any(run.page.is_lost for run in self._runs)

    def end_of_run(self, row: int) -> int:
        return self._bounds[min(bisect.bisect_right(self._bounds, row), len(self._runs))]

    def runs(self, first: int, end: int) -> Iterator[Run]:
        self.flush()
        for index, low, high in self._overlaps(first, end):
            run = self._runs[index]
            yield run._replace(first=run.first + low, end=run.first + high)

    def pieces(self) -> Iterator[Array]:
        reader = self.copy()
        return map(reader._read, range(len(self._runs)))

    def copy(self) -> "Paged":
        return Paged(self.pool, self.runs(0, len(self)), self.array)

    def writable(self, first: int, end: int) -> Array:
        """Rows within one run. What is written to them counts until another run is written to, or a flush."""
        ((index, low, high),) = self._overlaps(first, end)
        if self._written is None or self._written[0] != index:
            self.flush()
            self._written = index, self._read(index).copy()
        return self._written[1][low:high]

    def flush(self) -> None:
        if self._written is not None:
            index, rows = self._written
            self._runs[index] = Run(self._writer.page(rows), self.dtype, 0, len(rows))
            self._fetched.pop(index, None)
            self._written = None

    def __getitem__(self, key: Any) -> Array:
        rows, *rest = key if isinstance(key, tuple) else (key,)
        if isinstance(rows, slice) and rows.step is None:
            found = self._range(*rows.indices(len(self))[:2])
            return cast(Array, found[:, *rest])
        if not rest and isinstance(rows, np.ndarray) and rows.dtype.kind in "iu":
            return self.take(rows)
        return cast(Array, np.asarray(self)[key])

    def __setitem__(self, key: slice, given: Any) -> None:
        first, end, step = key.indices(len(self))
        assert step == 1
        rows = np.broadcast_to(given, (end - first, *self.shape[1:]))
        for index, low, high in self._overlaps(first, end):
            at = self._bounds[index] + low
            self.writable(at, at + high - low)[:] = rows[at - first : at - first + high - low]

    def take(self, rows: Array, axis: int = 0) -> Array:
        assert axis == 0
        wanted = rows.ravel()
        if len(wanted) and not (wanted.min() >= 0 and wanted.max() < len(self)):
            raise IndexError("a row is outside the array")
        order = None if (wanted[1:] >= wanted[:-1]).all() else np.argsort(wanted, kind="stable")
        cuts = np.searchsorted(wanted, self._bounds, sorter=order)
        found, reader = np.empty((len(wanted), *self.shape[1:]), self.dtype), self.copy()
        for index in np.flatnonzero(np.diff(cuts)).tolist():
            among = slice(cuts[index], cuts[index + 1])
            places = among if order is None else order[among]
            found[places] = reader._read(index).take(wanted[places] - self._bounds[index], axis=0)
        return found.reshape(*rows.shape, *self.shape[1:])

    def sum(self, axis: int | None = None, dtype: Any = None) -> Any:
        return self._reduced(np.add, axis, dtype=dtype)

    def max(self, axis: int | None = None, **options: Any) -> Any:
        return self._reduced(np.maximum, axis, **options)

    def min(self, axis: int | None = None, **options: Any) -> Any:
        return self._reduced(np.minimum, axis, **options)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        whole = np.empty(self.shape, dtype or self.dtype)
        for first, piece in zip(self._bounds, self.pieces(), strict=False):
            whole[first : first + len(piece)] = piece
        return whole

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """In place, the other operands must be the same for every row."""
        if any(each is self for each in options.get("out", ())):
            for first, end in itertools.pairwise(self._bounds):
                rows = self.writable(first, end)
                ufunc(*(rows if each is self else each for each in inputs), out=rows)
            return self
        operands = (np.asarray(each) if isinstance(each, Paged) else each for each in inputs)
        return getattr(ufunc, method)(*operands, **options)

    def __getattr__(self, name: str) -> Any:
        """No attribute that gives an address, which would outlive its array."""
        if name not in ("T", "all", "any", "astype", "compress", "mean", "ravel", "reshape", "tolist"):
            raise AttributeError(name)
        return getattr(np.asarray(self), name)

    def _reduced(self, ufunc: np.ufunc, axis: int | None, **options: Any) -> Any:
        if axis or not self._runs:
            return ufunc.reduce(np.asarray(self), axis, **options)
        return ufunc.reduce([ufunc.reduce(piece, axis, **options) for piece in self.pieces()])

    def _overlaps(self, first: int, end: int) -> Iterator[tuple[int, int, int]]:
        """The runs that have some of these rows, and which of their own those are."""
        index = bisect.bisect_right(self._bounds, first) - 1
        while first < end:
            start, stop = self._bounds[index], min(self._bounds[index + 1], end)
            yield index, first - start, stop - start
            index, first = index + 1, stop

    def _range(self, first: int, end: int) -> Array:
        overlaps = list(self._overlaps(first, end))
        if len(overlaps) == 1:
            ((index, low, high),) = overlaps
            return self._read(index)[low:high]
        found = np.empty((max(0, end - first), *self.shape[1:]), self.dtype)
        for index, low, high in overlaps:
            at = self._bounds[index] - first
            found[at + low : at + high] = self._read(index)[low:high]
        return found

    def _read(self, index: int) -> Array:
        """Also begins to read the next run."""
        if (written := self._written) and written[0] == index:
            return written[1]
        earlier, run = self._fetched, self._runs[index]
        self._fetched = fetched = {
            each: earlier.get(each) or self.pool.fetch([self._runs[each].page])
            for each in range(index, min(index + 2, len(self._runs)))
        }
        rows = fetched[index]()[0].view(run.dtype).reshape(-1, *self.shape[1:])[run.first : run.end]
        rows.flags.writeable = False
        return rows.astype(self.dtype, copy=False)


class Appender:
    """Makes a paged array from pieces, of which it keeps copies. Its type is the widest of theirs."""

    def __init__(self, pool: Pool, like: Array, page_rows: int | None = None) -> None:
        self._pool, self._like, self._writer = pool, np.empty((0, *like.shape[1:]), like.dtype), Writer(pool)
        self._page_rows = page_rows or rows_a_page(pool, like)
        self._runs: list[Run] = []

    def append(self, piece: Array) -> Self:
        self._like = self._like.astype(np.promote_types(self._like.dtype, piece.dtype))
        for rows in np.array_split(piece, math.ceil(len(piece) / self._page_rows)) if len(piece) else ():
            self._runs.append(Run(self._writer.page(rows.copy()), rows.dtype, 0, len(rows)))
        return self

    def finish(self) -> Array:
        return Paged(self._pool, self._runs, self._like).array


def rows_a_page(pool: Pool, like: Array) -> int:
    return max(1, pool.page_bytes // (like.itemsize * math.prod(like.shape[1:])))


def as_paged(array: object) -> Paged | None:
    return array if isinstance(array, Paged) else None


def is_paged(array: object) -> bool:
    return isinstance(array, Paged)


def flushed(array: Array) -> Array:
    """Ends the writing, so that other threads may read it."""
    if (own := as_paged(array)) is not None:
        own.flush()
    return array


def paged(pool: Pool, array: Array, page_rows: int | None = None) -> Array:
    return array if is_paged(array) else Appender(pool, array, page_rows).append(array).finish()


def pieces_of(array: Array) -> Iterable[Array]:
    """Plain arrays that make up a plain or paged one."""
    return [array] if (own := as_paged(array)) is None else own.pieces() if len(own) else [array[:]]


def mapped(array: Array, change: Callable[..., Array], *others: Array) -> Array:
    """For a change that treats each row by itself. It also gets the same rows of the `others`."""
    if (own := as_paged(array)) is None:
        return change(array, *others)
    appender, first = None, 0
    for piece in pieces_of(array):
        changed = change(piece, *(each[first : first + len(piece)] for each in others))
        appender = (appender or Appender(own.pool, changed, len(array))).append(changed)
        first += len(piece)
    assert appender is not None
    return appender.finish()


def part(array: Array, first: int, end: int) -> Array:
    """As `array[first:end]`, but it reads nothing."""
    own = as_paged(array)
    return array[first:end] if own is None else Paged(own.pool, own.runs(first, end), array).array


def joined(parts: Sequence[Array]) -> Array:
    """As `np.concatenate`, and paged if any part is."""
    if len(parts) == 1:
        return parts[0]
    if (pool := next((own.pool for own in map(as_paged, parts) if own is not None), None)) is None:
        return np.concatenate(parts)
    runs = (run for each in parts for run in cast(Paged, paged(pool, each)).runs(0, len(each)))
    return Paged(pool, runs, parts[0]).array


def is_lost(*arrays: Array) -> bool:
    """Whether the disk has failed to give back some of them."""
    return any(own.is_lost for own in map(as_paged, arrays) if own is not None)
