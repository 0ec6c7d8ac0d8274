"""The native Poisson kernel on one block: its memory, and its calls."""

import ctypes
import functools
import math
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block
from elastic_cp.model.paging.paged import is_paged, pieces_of
from elastic_cp.model.solvers.exposure import observed_shares

_VALUE_TYPES = ("uint8", "uint16", "float32", "float64")
_BUFFER_FLOATS = 1 << 16
"""A slice's products stay in the level-2 cache. A longer slice is taken in pieces."""
_CACHED_FLOATS = 1 << 17
"""A mode with more outgrows the level-2 cache."""
_QUEUED_ROWS = 64 * 16
"""STRIPES * QUEUED of poisson.h."""
_SPILL_ENTRIES = 1 << 18
"""With many more in one sum, float32 would stop adding small terms."""
_LONG_RUN = 8
"""Entries. The end of a run is a branch that cannot be predicted, so short runs cost more than they save."""
_ENTRIES_A_MASKED_CELL = 4
"""Annealing looks at the mask again after so many, which cost several times as much as the look."""
_OF_SHARED_ROWS = ("rows", "counts", "spilled", "average", "proposal", "prior", "rows_observed")
_MOST_JOINT_ROWS = 4096
_PLACES_BEYOND = 1024
"""As in poisson.h."""
ROW_FLOOR = 1e-5
"""A replica's entries are at least this part of their column's mean."""


Term: TypeAlias = tuple[Array, Array | float]
"""Rows, and what to multiply each column by."""


class Inner(NamedTuple):
    """How a slice's own row is fitted at a visit."""

    most: int
    """EM steps."""
    tolerance: float = 0.0
    """They stop at one that moves less than this part of the row's sum."""
    floor: float = 0.0
    """After each, an entry that would double is raised to this part of the row's mean, and one that grows
    more slowly in proportion. So entries near zero come back soon, and the optimum stays where it is."""


class Ending(NamedTuple):
    """What a period leaves, by mode and in mean values."""

    counts: list[Array]
    """Of all its mini-batches. Annealing keeps none."""
    averages: list[Array]
    """Their running average, scaled to a pass."""
    weight: float
    """Of that average: it rises from 0 toward 1."""


def _fields(kind: type, names: str) -> list[tuple[str, type]]:
    return [(name, kind) for name in names.split()]


class _State(ctypes.Structure):
    """`struct state` of native/poisson/poisson.h, which explains the fields."""

    _fields_ = [
        *_fields(ctypes.c_void_p, "starts indices values"),
        *_fields(ctypes.c_int64, "wide_indices value_type modes rank width lanes"),
        ("first_row", ctypes.c_int64 * 8),
        ("large", ctypes.c_int64 * 7),
        ("long_runs", ctypes.c_int64),
        ("unit", ctypes.c_double),
        *_fields(ctypes.c_int64, "threads buffered"),
        *_fields(ctypes.c_void_p, "products amounts ratios"),
        ("small_rows", ctypes.c_int64),
        *_fields(ctypes.c_void_p, "tally_floats tally slice_rows exposure slice_counts"),
        ("most_inner", ctypes.c_int64),
        *_fields(ctypes.c_double, "tolerance slice_floor ridge"),
        *_fields(ctypes.c_int64, "drop_negligible narrows"),
        *_fields(ctypes.c_void_p, "rows counts spilled average proposal prior"),
        ("spill_entries", ctypes.c_int64),
        *_fields(ctypes.c_double, "weight memory anchor row_floor row_scale"),
        *_fields(ctypes.c_void_p, "tables joint_counts places"),
        *_fields(ctypes.c_int64, "outer joint_rows"),
        ("joint_strides", ctypes.c_int64 * 7),
        *_fields(ctypes.c_int64, "is_packed is_tabled decoded_first decoded_end"),
        ("annealing", ctypes.c_int64),
        ("powers", ctypes.c_double * 7),
        ("smoothing", ctypes.c_double * 7),
        *_fields(ctypes.c_int64, "slices batch cursor in_batch unspilled unshown"),
        *_fields(ctypes.c_void_p, "slices_observed rows_observed"),
        ("observed_stride", ctypes.c_int64),
        *_fields(ctypes.c_double, "guard likelihood"),
    ]


@functools.cache
def _library() -> ctypes.CDLL:
    library = libraries.load("model", "poisson")
    state, integer, pointer = ctypes.POINTER(_State), ctypes.c_int64, ctypes.c_void_p
    library.poisson_most_lanes.restype = library.poisson_advance.restype = integer
    library.poisson_likelihood.restype = ctypes.c_double
    library.poisson_advance.argtypes = [state, integer]
    library.poisson_end_batch.argtypes = library.poisson_unspill.argtypes = [state]
    library.poisson_likelihood.argtypes = [state, ctypes.c_double]
    library.poisson_progress_estimate.argtypes = [state, integer, pointer]
    library.poisson_column_sums.argtypes = [pointer, *(integer,) * 4, pointer]
    term = (pointer, integer, pointer)
    library.poisson_mix.argtypes = [pointer, integer, *term, *term, ctypes.c_float, *(integer,) * 3]
    return library


def most_lanes() -> int:
    """Floats in this processor's widest vector: 16 with AVX-512, 8 with AVX2, and otherwise 4."""
    return int(_library().poisson_most_lanes())


def entries_in_a_sum(shared_rows: int) -> int:
    """The most whose counts are added up in float32, before those are moved aside."""
    return _SPILL_ENTRIES + 16 * shared_rows


def column_sums(rows: Array, threads: int = 1) -> Array:
    """In float64."""
    if is_paged(rows):
        return np.asarray(sum(column_sums(piece, threads) for piece in pieces_of(rows)))
    if not rows.strides[1]:
        return np.full(rows.shape[1], rows[:, :1].sum(dtype=np.float64))
    rows, sums = _readable(rows), np.zeros(rows.shape[1])
    _library().poisson_column_sums(*_place(rows), *rows.shape, threads, sums.ctypes.data)
    return sums


def mixed(
    first: Term,
    second: Term | None = None,
    *,
    least: float = -math.inf,
    out: Array | None = None,
    threads: int = 1,
) -> Array:
    """The sum of one or two terms, raised to `least`, in one sweep. `out` must not overlap them."""
    if out is None:
        out = np.empty_like(first[0], np.float32, order="C")
    terms = [
        (_readable(rows), np.full(out.shape[1], scales, np.float32))
        for rows, scales in (first, second or (first[0], 0))
    ]
    assert all(rows.shape == out.shape for rows, _ in terms)
    arguments = [each for rows, scales in terms for each in (*_place(rows), scales.ctypes.data)]
    _library().poisson_mix(*_place(out), *arguments, least, *out.shape, threads)
    return out


def _readable(rows: Array) -> Array:
    """Rows may be padded."""
    if rows.dtype == np.float32 and rows.flags.aligned and rows.strides[1] == 4:
        return rows
    return np.array(rows, np.float32, order="C")


def _place(rows: Array) -> tuple[int, int]:
    return rows.ctypes.data, rows.strides[0] // 4


def entropies(columns: Array, first: Array, second: Array) -> Array:
    """For each pair, the sum of -x log(x) over two rows added together. A row is float32 in sixteens."""
    found = np.empty(len(first))
    libraries.call(
        _library(), "poisson_entropies", columns, columns.shape[1], first, second, len(first), found
    )
    return found


def has_long_runs(block: Block) -> bool:
    """Whether neighbouring entries mostly differ only in the middle one of three narrow indices."""
    if len(block.sizes) != 4 or block.indices.itemsize != 2:
        return False
    outer = block.indices[:4096, ::2]
    return bool(_LONG_RUN * (outer[1:] != outer[:-1]).any(axis=1).sum() < len(outer))


class Kernel:
    """For one caller at a time. "Shared" rows are those of every mode but the slice mode, in order.

    With several `threads`, counts are added up in no fixed order, so they repeat only to rounding.
    Under a mask, rows are at full exposure, and the shared rows' counts are those that were observed.
    """

    def __init__(
        self, block: Block, rank: int, unit: float = 1.0, lanes: int | None = None, threads: int = 1
    ) -> None:
        lanes = lanes or min(most_lanes(), 4 if rank <= 4 else 8 if rank <= 8 else 16)
        width = math.ceil(rank / lanes) * lanes
        sizes = [size for mode, size in enumerate(block.sizes) if mode != block.slice_mode]
        self._first_row = np.cumsum([0, *sizes]).tolist()
        large = [size * width > _CACHED_FLOATS for size in sizes]
        self._rank, self.unit = rank, unit
        self._mask, self._slice_mode, self._starts = block.mask, block.slice_mode, block.starts
        self._unexposed = 0
        self._arrays: dict[str, Array] = {}
        self._state = _State(
            wide_indices=block.indices.itemsize == 4,
            value_type=_VALUE_TYPES.index(block.values.dtype.name),
            modes=len(sizes),
            rank=rank,
            width=width,
            lanes=lanes,
            first_row=tuple(self._first_row),
            large=tuple(large),
            long_runs=has_long_runs(block),
            small_rows=sum(size for size, is_large in zip(sizes, large, strict=True) if not is_large),
            unit=unit,
            threads=threads,
            buffered=_BUFFER_FLOATS // width // 16 * 16,
            spill_entries=entries_in_a_sum(sum(sizes)),
            row_floor=ROW_FLOOR,
            row_scale=math.prod(map(math.sqrt, sizes)),
            slices=len(block.starts) - 1,
        )
        self._aside: dict[int, Array] = {}
        """Small modes' counts in float64, where a large mode makes spills rare. Threads keep their own."""
        tallies = threads if threads > 1 else 0
        self._attach(
            starts=np.ascontiguousarray(block.starts, dtype=np.int64),
            indices=np.ascontiguousarray(block.indices),
            values=np.ascontiguousarray(block.values),
            products=libraries.aligned_zeros(threads * self._state.buffered, width),
            amounts=libraries.aligned_zeros(threads, self._state.buffered + lanes),
            ratios=libraries.aligned_zeros(threads, self._state.buffered + lanes),
            tally_floats=libraries.aligned_zeros(tallies * (_QUEUED_ROWS + self._state.small_rows), width),
            exposure=libraries.aligned_zeros(1, width),
        )

    def _attach(self, **arrays: Array) -> None:
        self._arrays.update(arrays)
        for name, array in arrays.items():
            setattr(self._state, name, array.ctypes.data)

    def _provide(self, *names: str) -> None:
        """Arrays of shared rows are made when first needed: a score or a refit needs only one."""
        for name in sorted(set(names) - self._arrays.keys()):
            self._attach(**{name: libraries.aligned_zeros(self._first_row[-1], self._state.width)})

    def _put(self, name: str, terms: Iterable[Term], floor: float = 0.0) -> None:
        self._provide(name)
        self._state.is_packed = False
        for out, term in zip(self._by_mode(name), terms, strict=True):
            mixed(term, least=floor / math.sqrt(len(out) or 1), out=out, threads=self._state.threads)

    def _by_mode(self, name: str) -> list[Array]:
        return np.split(self._arrays[name][:, : self._rank], self._first_row[1:-1])

    def set_slices(self, rows: Array, exposure: Array, counts: Array | None = None) -> None:
        """Works on as many leading slices as there are `rows`, and writes each one's `counts`.

        `rows * exposure` is a slice's expected count in each component. `counts` may be `rows` itself.
        """
        self._attach(slice_rows=np.ascontiguousarray(rows, dtype=np.float32))
        self._state.slice_counts = None
        if counts is not None:
            self._attach(slice_counts=counts)
        self._arrays["exposure"][0, : self._rank] = exposure / self.unit
        self._state.slices = len(rows)

    def forget_slices(self) -> None:
        """Works on all slices, each from an even row, and keeps none."""
        self._state.slice_rows = self._state.slice_counts = None
        self._arrays["exposure"][0, : self._rank] = 1
        self._state.slices = len(self._arrays["starts"]) - 1

    def set_inner(self, inner: Inner, ridge: float = 0.0) -> None:
        state = self._state
        state.most_inner, state.tolerance, state.ridge = inner.most, inner.tolerance, ridge
        state.slice_floor = inner.floor / self._rank

    def set_coarse(self, is_coarse: bool) -> None:
        """Lets long sweeps that count read the replica in bfloat16, if the block's shape suits `tables.h`.

        That hides a change of under 0.2% in an entry, so the patterns must be distinct.
        """
        state, sizes = self._state, np.diff(self._first_row)
        state.tables, state.outer = None, int(sizes.argmax())
        others = np.where(np.arange(len(sizes)) == state.outer, 1, sizes).tolist()
        is_usual = len(sizes) > 1 and state.threads == 1 and not (state.wide_indices or state.long_runs)
        if not (is_coarse and is_usual and math.prod(others) <= _MOST_JOINT_ROWS):
            return
        state.joint_rows = math.prod(others)
        state.joint_strides = tuple(
            math.prod(others[m + 1 :]) * (m != state.outer) for m in range(len(sizes))
        )
        if "tables" not in self._arrays:
            halved = math.ceil(state.width / state.lanes / 2) * state.lanes
            self._attach(
                tables=libraries.aligned_zeros(state.joint_rows + sizes.max(), halved),
                joint_counts=libraries.aligned_zeros(state.joint_rows, state.width),
                places=np.zeros(2 * (state.buffered + _PLACES_BEYOND), np.uint32),
            )
        state.tables = self._arrays["tables"].ctypes.data

    def release(self) -> None:
        """Lets go of the arrays of shared rows, between periods. Views of them stay valid."""
        for name in self._arrays.keys() & _OF_SHARED_ROWS:
            setattr(self._state, name, None)
            del self._arrays[name]
        self._state.in_batch = self._state.unspilled = 0

    def set_shared(self, shared: Sequence[Array], sums: Sequence[Array] = ()) -> None:
        """Makes them the replica, which is all that `refit` and `progress_estimate` need.

        Their scales do not matter. `sums` are those of their columns, if they are known.
        """
        sums = sums or [column_sums(rows, self._state.threads) for rows in shared]
        scales = [math.sqrt(len(rows)) / (own + 1e-30) for rows, own in zip(shared, sums, strict=True)]
        self._put("rows", zip(shared, scales, strict=True), ROW_FLOOR)

    def expose_slices(self, observed: Array | None) -> None:
        """The observed share of each slice's components, or one row for all. None: they count as whole."""
        self._state.slices_observed = None
        if observed is not None:
            self._attach(
                slices_observed=(padded := libraries.aligned_zeros(len(observed), self._state.width))
            )
            padded[:, : self._rank], padded[:, self._rank :] = observed, 1
            self._state.observed_stride = self._state.width * (len(observed) > 1)

    def _expose_from(self, first: int) -> None:
        """Where the native code is shown the slices from this one on."""
        if self._state.slices_observed and self._state.observed_stride:
            self._state.slices_observed = self._arrays["slices_observed"][first:].ctypes.data

    def expose_slices_to(self, shared: Sequence[Array]) -> None:
        """As the block's mask says, if it has one."""
        if self._mask:
            self.expose_slices(*self._shares_of(shared, [self._slice_mode]))

    def expose_period(self, observed: Sequence[Array]) -> None:
        """After `start`: the same by shared mode, for the replicas that mini-batches lead to."""
        self._expose_shared(observed)
        self._arrays["prior"] *= self._arrays["rows_observed"]

    def _expose_shared(self, observed: Sequence[Array]) -> None:
        self._provide("rows_observed")
        self._arrays["rows_observed"][:, self._rank :] = 1
        for out, shares in zip(self._by_mode("rows_observed"), observed, strict=True):
            out[:] = shares

    def _shares_of(self, shared: Sequence[Array], modes: Sequence[int] = ()) -> list[Array]:
        """Observed, in these modes or all. The slices' lengths stand in for their rows."""
        mask, own = self._mask, self._slice_mode
        assert mask
        lengths = np.diff(self._starts) if own in mask.modes else np.zeros(0)
        rows = np.broadcast_to(lengths.astype(np.float32)[:, None], (len(lengths), self._rank))
        return observed_shares(mask, [*shared[:own], rows, *shared[own:]], modes or range(len(shared) + 1))

    def _follow_mask(self) -> None:
        """Annealing's replica changes much, so it finds its own shares."""
        observed = self._shares_of(self.replica())
        self.expose_slices(observed.pop(self._slice_mode))
        self._expose_shared(observed)
        self._unexposed = 0

    def set_chances(self, shared: Sequence[Array]) -> None:
        """As `set_shared`, with the rows as they are. `refit` takes each column for shares of a whole."""
        self._put("rows", [(rows, 1) for rows in shared])

    def borrow_shared(self, other: "Kernel") -> None:
        """Refits against the very replica of a kernel for other slices."""
        self._attach(rows=other._arrays["rows"])
        self._state.tables = None  # They would not follow its changes.

    def start(self, shared: Sequence[Array], scales: Sequence[Array]) -> None:
        """Begins a period. The block's expected counts by the center are `shared[m] * scales[m]`."""
        self.set_shared(shared)
        self._put("prior", zip(shared, (scale / self.unit for scale in scales), strict=True))
        self._provide("counts", "average", "proposal")
        self._clear_counts()
        self._state.weight = self._state.annealing = 0

    def start_annealing(
        self, counts: Sequence[Array], powers: Sequence[float], smoothing: Sequence[float]
    ) -> None:
        """Goes on from a running average of `counts`, at any scale.

        By mode, the replica is that average with `smoothing` of each column added evenly, to a power.
        """
        state, entries = self._state, len(self._arrays["values"])
        self._put("average", [(rows, entries / column_sums(rows, state.threads).sum()) for rows in counts])
        self._provide("rows", "counts")
        state.annealing, state.powers, state.smoothing = True, tuple(powers), tuple(smoothing)
        _library().poisson_end_batch(state)
        if self._mask:
            self._begin_to_follow_mask()

    def _begin_to_follow_mask(self) -> None:
        assert self._mask
        for _ in self._mask.modes:
            self._follow_mask()
            _library().poisson_end_batch(self._state)
        self.expose_slices_to(self.replica())

    def set_steps(self, *, batch: int, memory: float, anchor: float = 0.0) -> None:
        """`memory` is the running average's time constant in passes. The spring holds an entry of `anchor`
        mean values half way to the center, and a smaller one closer.
        """
        state = self._state
        state.batch, state.memory, state.anchor = batch, memory, anchor
        if max(min(batch, len(self._arrays["values"])), self._longest_slice) > state.spill_entries:
            self._provide("spilled")

    @functools.cached_property
    def _longest_slice(self) -> int:
        return int(np.diff(self._arrays["starts"]).max(initial=0))

    @property
    def cursor(self) -> int:
        """The next slice."""
        return int(self._state.cursor)

    def seek(self, slice_index: int) -> None:
        self._state.cursor = slice_index

    def advance(self, entries: int) -> int:
        """Trains on the next slices, until they hold `entries` nonzeros. Returns how many they held."""
        if self._mask and self._state.annealing:
            if self._unexposed > _ENTRIES_A_MASKED_CELL * (len(self._mask.cells) + self._first_row[-1]):
                self._follow_mask()
            self._unexposed += entries
        if not self._aside:
            return self._visit(entries)
        done = 0
        while done < entries and (held := self._visit(min(entries - done, _SPILL_ENTRIES))):
            done, counts = done + held, self._by_mode("counts")
            for place, aside in self._aside.items():
                aside += counts[place]
                counts[place].fill(0)
        return done

    def _visit(self, entries: int) -> int:
        return int(_library().poisson_advance(self._state, entries))

    def refit(self, entries: int, drop_negligible: bool) -> int:
        """As `advance`, but only the slices' own rows move."""
        state = self._state
        counts, state.counts, state.drop_negligible = state.counts, None, drop_negligible
        done = self.advance(entries)
        state.counts, state.drop_negligible = counts, False
        return done

    def scored(
        self, run: Callable[[], None], shared: Sequence[Array], guard: float, narrows: bool = False
    ) -> float:
        """The `log_likelihood` of the slices that `run` refits in place, against these very rows.

        With `narrows`, a row may lose its slight entries for good. So it must be near its optimum already.
        """
        self.set_chances(shared)
        self._state.guard, self._state.likelihood = guard, 0.0
        self._state.narrows = narrows and not self._state.slices_observed
        run()
        self._state.guard = 0.0
        return float(self._state.likelihood)

    def count(self, run: Callable[[], None]) -> list[Array]:
        """The counts of the slices that `run` advances over, while the replica stays as it is.

        That needs no running average and no spring. The arrays are valid until the next count or start.
        """
        self._provide("counts")
        self._clear_counts()
        self.set_steps(batch=2**62, memory=1.0)
        counts = self._by_mode("counts")
        if self._state.spill_entries > 2 * _SPILL_ENTRIES and self._state.threads == 1:
            small = (place for place, rows in enumerate(counts) if 16 * len(rows) < _SPILL_ENTRIES)
            self._aside = {place: np.zeros(counts[place].shape) for place in small}
        run()
        _library().poisson_unspill(self._state)
        while self._aside:
            place, aside = self._aside.popitem()
            counts[place] += aside
        return counts

    def count_in_full(self, run: Callable[[], None], shared: Sequence[Array]) -> list[Array]:
        """`count` against these columns, which sum to 1, with what they expect of the unobserved cells."""
        self.set_shared(shared)
        if not self._mask:
            return self.count(run)
        observed = self._shares_of(shared)
        self.expose_slices(observed.pop(self._slice_mode))
        counts = self.count(run)
        mass = (column_sums(counts[0]) / column_sums(shared[0] * observed[0])).astype(np.float32)
        return [
            seen + mass * rows * (1 - part) for seen, rows, part in zip(counts, shared, observed, strict=True)
        ]

    def _clear_counts(self) -> None:
        if self._state.in_batch:
            self._arrays["counts"].fill(0)
        self._state.in_batch = self._state.unspilled = 0

    def finish(self) -> Ending:
        """Ends a period. The arrays are valid until the next start."""
        if self._state.in_batch:
            _library().poisson_end_batch(self._state)
        counts = [] if self._state.annealing else self._by_mode("proposal")
        return Ending(counts, self._by_mode("average"), self._state.weight)

    def replica(self) -> list[Array]:
        """The shared rows as the slices see them, up to each column's scale."""
        return self._by_mode("rows")

    def progress_estimate(self, slices: int) -> Array:
        """Fits the leading slices' rows, and returns each one's loss, with the values in mean values."""
        losses = np.empty(slices)
        _library().poisson_progress_estimate(self._state, slices, losses.ctypes.data)
        return losses

    def log_likelihood(self, own: Array, shared: Sequence[Array], guard: float) -> float:
        """The sum of value * log(model + guard) over the nonzeros. Ends any period under way."""
        self._put("rows", [(rows, 1) for rows in shared])
        self.set_slices(own, np.full(self._rank, self.unit))
        return self._likelihood(guard)

    def _likelihood(self, guard: float) -> float:
        return float(_library().poisson_likelihood(self._state, guard))
