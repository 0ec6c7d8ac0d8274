"""The native Poisson kernel on one block: its memory, and its calls."""

import ctypes
import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block

_VALUE_TYPES = ("uint8", "uint16", "float32", "float64")
_BUFFER_FLOATS = 1 << 16
"""A slice's products stay in the level-2 cache. A longer slice is taken in pieces."""
ROW_FLOOR = 1e-5
"""A replica's entries are at least this part of their column's mean."""


class Inner(NamedTuple):
    """How a slice's own row is fitted at a visit."""

    most: int
    """EM steps."""
    tolerance: float = 0.0
    """They stop at one that moves less than this part of the row's sum."""
    floor: float = 1e-3
    """Before the first, entries are raised to this part of the row's mean, so that they can grow again."""


def _fields(kind: type, names: str) -> list[tuple[str, type]]:
    return [(name, kind) for name in names.split()]


class _State(ctypes.Structure):
    """`struct state` of native/poisson/poisson.h, which explains the fields."""

    _fields_ = [
        *_fields(ctypes.c_void_p, "starts indices values"),
        *_fields(ctypes.c_int64, "wide_indices value_type modes rank width lanes"),
        ("first_row", ctypes.c_int64 * 8),
        ("unit", ctypes.c_double),
        ("buffered", ctypes.c_int64),
        *_fields(ctypes.c_void_p, "products amounts ratios slice_rows exposure slice_counts"),
        ("most_inner", ctypes.c_int64),
        *_fields(ctypes.c_double, "tolerance slice_floor ridge"),
        *_fields(ctypes.c_int64, "drop_negligible with_mass"),
        *_fields(ctypes.c_void_p, "rows counts spilled average proposal prior"),
        *_fields(ctypes.c_double, "weight memory span pull anchor row_floor"),
        *_fields(ctypes.c_int64, "slices batch cursor in_batch unspilled"),
    ]


@functools.cache
def _library() -> ctypes.CDLL:
    library = libraries.load("model", "poisson")
    state, integer, pointer = ctypes.POINTER(_State), ctypes.c_int64, ctypes.c_void_p
    library.poisson_most_lanes.restype = library.poisson_advance.restype = integer
    library.poisson_loss.restype = ctypes.c_double
    library.poisson_advance.argtypes = [state, integer]
    library.poisson_end_batch.argtypes = [state]
    library.poisson_loss.argtypes = [state, integer, integer, ctypes.c_double]
    library.poisson_column_sums.argtypes = [pointer, integer, integer, pointer]
    return library


def most_lanes() -> int:
    """Floats in this processor's widest vector: 16 with AVX-512, 8 with AVX2, and otherwise 4."""
    return int(_library().poisson_most_lanes())


def column_sums(rows: Array) -> Array:
    """In float64."""
    rows = np.ascontiguousarray(rows, dtype=np.float32)
    sums = np.zeros(rows.shape[1])
    _library().poisson_column_sums(rows.ctypes.data, *rows.shape, sums.ctypes.data)
    return sums


class Kernel:
    """For one thread at a time. "Shared" rows are those of every mode but the slice mode, in order."""

    def __init__(self, block: Block, rank: int, unit: float = 1.0, lanes: int | None = None) -> None:
        lanes = lanes or min(most_lanes(), 4 if rank <= 4 else 8 if rank <= 8 else 16)
        width = math.ceil(rank / lanes) * lanes
        sizes = [size for mode, size in enumerate(block.sizes) if mode != block.slice_mode]
        self._first_row = np.cumsum([0, *sizes]).tolist()
        self._rank, self.unit = rank, unit
        self._arrays: dict[str, Array] = {}
        self._state = _State(
            wide_indices=block.indices.itemsize == 4,
            value_type=_VALUE_TYPES.index(block.values.dtype.name),
            modes=len(sizes),
            rank=rank,
            width=width,
            lanes=lanes,
            first_row=tuple(self._first_row),
            unit=unit,
            buffered=_BUFFER_FLOATS // width // 16 * 16,
            row_floor=ROW_FLOOR,
            slices=len(block.starts) - 1,
        )
        self._attach(
            starts=np.ascontiguousarray(block.starts, dtype=np.int64),
            indices=np.ascontiguousarray(block.indices),
            values=np.ascontiguousarray(block.values),
            products=libraries.aligned_zeros(self._state.buffered, width),
            amounts=libraries.aligned_zeros(self._state.buffered + lanes, 1),
            ratios=libraries.aligned_zeros(self._state.buffered + lanes, 1),
            exposure=libraries.aligned_zeros(1, width),
            **{
                name: libraries.aligned_zeros(self._first_row[-1], width)
                for name in ("rows", "counts", "spilled", "average", "proposal", "prior")
            },
        )
        self.row_scale = math.prod(map(math.sqrt, sizes))
        """After `start`, the product of a cell's shared rows is this many times its probability."""

    def _attach(self, **arrays: Array) -> None:
        self._arrays.update(arrays)
        for name, array in arrays.items():
            setattr(self._state, name, array.ctypes.data)

    def _by_mode(self, name: str) -> list[Array]:
        return np.split(self._arrays[name][:, : self._rank], self._first_row[1:-1])

    def set_slices(self, rows: Array, exposure: Array, counts: Array | None = None) -> None:
        """Works on as many leading slices as there are `rows`, and writes each one's `counts`.

        `rows * exposure` is a slice's expected count in each component. `counts` may be `rows` itself.
        """
        self._attach(slice_rows=np.ascontiguousarray(rows, dtype=np.float32))
        if counts is not None:
            self._attach(slice_counts=counts)
        self._arrays["exposure"][0, : self._rank] = exposure / self.unit
        self._state.slices = len(rows)

    def set_inner(self, inner: Inner, ridge: float = 0.0) -> None:
        state = self._state
        state.most_inner, state.tolerance, state.ridge = inner.most, inner.tolerance, ridge
        state.slice_floor = inner.floor / self._rank

    def start(self, shared: Sequence[Array], scales: Sequence[Array]) -> None:
        """Begins a period. The block's expected counts by the center are `shared[m] * scales[m]`."""
        for prior, rows, scale in zip(self._by_mode("prior"), shared, scales, strict=True):
            np.multiply(rows, (scale / self.unit).astype(np.float32), out=prior)
        self._arrays["average"][:] = self._arrays["proposal"][:] = 0
        self._state.weight = 0
        self.set_steps(batch=1, memory=1.0, span=1.0, pull=0.0, anchor=0.0)
        _library().poisson_end_batch(self._state)

    def set_steps(self, *, batch: int, memory: float, span: float, pull: float, anchor: float) -> None:
        """`memory` is the running average's time constant in passes, and `anchor` is in mean values."""
        state = self._state
        state.batch, state.memory, state.span, state.pull, state.anchor = batch, memory, span, pull, anchor

    def seek(self, slice_index: int) -> None:
        self._state.cursor = slice_index

    def advance(self, entries: int) -> int:
        """Trains on the next slices, until they hold `entries` nonzeros. Returns how many they held."""
        return int(_library().poisson_advance(self._state, entries))

    def refit(self, entries: int, drop_negligible: bool) -> int:
        """As `advance`, but only the slices' own rows move."""
        state = self._state
        counts, state.counts, state.drop_negligible = state.counts, None, drop_negligible
        done = self.advance(entries)
        state.counts, state.drop_negligible = counts, False
        return done

    def finish(self) -> tuple[list[Array], float]:
        """Ends a period. Returns each mode's running average of counts, in mean values, and its weight.

        The arrays are valid until the next `start`.
        """
        if self._state.in_batch:
            _library().poisson_end_batch(self._state)
        return self._by_mode("proposal"), self._state.weight

    def probe(self, slices: int) -> float:
        """The loss on the leading slices after inner steps that are not kept, with `row_scale` left in."""
        self._state.with_mass = True
        return float(_library().poisson_loss(self._state, 0, slices, 1e-37))

    def log_likelihood(self, own: Array, shared: Sequence[Array], guard: float) -> float:
        """The sum of value * log(model + guard) over the nonzeros. Ends any period under way."""
        for rows, given in zip(self._by_mode("rows"), shared, strict=True):
            rows[:] = given
        self.set_slices(own, np.full(self._rank, self.unit))
        self.set_inner(Inner(0))
        self._state.with_mass = False
        return -float(_library().poisson_loss(self._state, 0, len(own), guard))
