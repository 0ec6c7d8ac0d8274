"""Cells that a group of slices shares, so that the model at them is one matrix product."""

import ctypes
import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import PoissonLog
from elastic_cp.model.solvers.cells import Cells, each_alone, padded, products_at

MASKED_CELLS = 1 << 19
"""Slices times cells of the pool that are modelled at once, where each has a weight of its own."""
POWER_STEPS = 3
PLACES = np.uint64((1 << 22) - 1)
KEY_MULTIPLIERS = np.random.default_rng(0).integers(0, 2**64, 7, dtype=np.uint64)


class _Rates(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_int64) for name in ("own_count", "other_count", "width", "odds", "weights_stride")),
        ("shift", ctypes.c_double),
        *((name, ctypes.c_void_p) for name in ("own_rows", "other_rows", "own_weights", "other_weights")),
        *((name, ctypes.c_void_p) for name in ("gradient", "own_costs", "other_costs")),
    )


class Pool:
    """Distinct cells that stand for all the cells of any slice."""

    def __init__(self, indices: Array, stands_for: Array, others: Sequence[Array], loss: PoissonLog) -> None:
        self._indices, self._weights = indices, stands_for.astype(np.float32)
        self._products, self._rank = padded(products_at(indices, others)), others[0].shape[1]
        self._loss = loss
        self._sums = np.zeros((len(indices), self._rank), np.float32)
        self._masked: tuple[Block, int] | None = None

    def of_slices(self, block: Block, first: int) -> "Pool":
        """Makes it stand for what was observed of the block's slices, which count from `first`."""
        if block.mask and block.slice_mode in block.mask.modes:
            self._masked = block, first
        elif (observed := block.observed_at(0, np.array([0, len(self._indices)]), self._indices)) is not None:
            self._weights = self._weights * observed
        return self

    @classmethod
    def of_all(cls, cells: Cells, others: Sequence[Array], loss: PoissonLog) -> "Pool":
        return cls(cells.indices, np.ones(len(cells.indices), np.float32), others, loss)

    @classmethod
    def of_draws(
        cls,
        drawn: Cells,
        stands_for: Array,
        others: Sequence[Array],
        loss: PoissonLog,
        sure: Array | None = None,
    ) -> "Pool":
        """`sure` has the indices of cells that it holds whether or not they were drawn."""
        indices = drawn.indices if sure is None else np.vstack([sure, drawn.indices])
        keys = indices.astype(np.uint64) @ KEY_MULTIPLIERS[: len(others)]
        # With its place in a key's low bits, one plain sort finds each cell's first, several times as fast.
        keys = np.sort((keys | PLACES) - PLACES + np.arange(len(keys), dtype=np.uint64))
        kept = (keys[np.append(True, keys[1:] ^ keys[:-1] > PLACES)] & PLACES).astype(np.int64)
        # One over the chance of being drawn at all, so that a cell that is always drawn adds no noise.
        weights = -1 / np.expm1(-1 / stands_for)
        weights = np.concatenate([np.ones(len(indices) - len(weights), weights.dtype), weights])
        return cls(indices[kept], weights[kept], others, loss)

    def tiles(self, slices: Array) -> Iterator[Array]:
        size = max(16, MASKED_CELLS // len(self._indices) if self._masked else len(slices))
        return (slices[first : first + size] for first in range(0, len(slices), size))

    def by_slice(self, rows: Array, slices: Array) -> tuple[Array, Array]:
        """What each of these slices would cost if it were empty, and the gradient of that for its row."""
        costs, ones = np.zeros(len(rows)), np.ones(len(rows), np.float32)
        weights = np.ascontiguousarray(self._observed(slices).T) if self._masked else ones
        return costs, self._gradient(padded(rows), self._products, weights, self._weights, costs, None)

    def by_cell(self, rows: Array, slices: Array) -> tuple[Array, Array]:
        """The same costs, and their gradient for the product of each cell's rows, which `add` takes."""
        costs, ones = np.zeros(len(rows)), np.ones(len(rows), np.float32)
        weights = self._weights * self._observed(slices) if self._masked else self._weights
        return costs, self._gradient(self._products, padded(rows), weights, ones, None, costs)

    def add(self, by_cell: Array) -> None:
        self._sums += by_cell

    def _observed(self, slices: Array) -> Array:
        assert self._masked
        block, first = self._masked
        assert block.mask
        indices = list(self._indices.T)
        indices.insert(block.slice_mode, first + slices[:, None])
        indices = list(np.broadcast_arrays(*indices))
        return np.ascontiguousarray(block.mask.at([indices[mode] for mode in block.mask.modes]), np.float32)

    def _gradient(self, own: Array, other: Array, own_weights: Array, *rest: Array | None) -> Array:
        gradient, stride = np.empty_like(own), len(own) * (own_weights.ndim - 1)
        sizes = len(own), len(other), own.shape[1], self._loss.binary, stride
        arrays = map(libraries.address, (own, other, own_weights, rest[0], gradient, *rest[1:]))
        request = _Rates(*sizes, math.log(self._loss.unit), *arrays)
        libraries.load("model", "cells").pool_rates(ctypes.byref(request))
        return gradient[:, : self._rank]


def alike_groups(points: Array, size: int) -> list[Array]:
    """The points' numbers, in groups of `size` that lie close together: the leaves of a k-d tree."""
    groups, waiting = [], [np.arange(len(points))]
    while waiting:
        if len(group := waiting.pop()) <= size:
            groups.append(np.sort(group))
            continue
        some = points[group[:: len(group) // size]]
        some = some - some.mean(axis=0)
        widest = some[0]
        for _ in range(POWER_STEPS):
            widest = (some @ (widest / (np.abs(widest).max() + np.float32(1e-20)))) @ some
        half = size * -(-len(group) // (2 * size))
        waiting += np.split(group[np.argsort(points[group] @ widest)], [half])
    return groups


def labels_mixed(nonzeros: Array, draws: int, random: np.random.Generator) -> Array:
    """Cells that take each of their labels from another of these nonzeros."""
    return np.take_along_axis(nonzeros, random.integers(len(nonzeros), size=(draws, nonzeros.shape[1])), 0)


def chances_of_mixing(nonzeros: Array, cells: Array) -> Array:
    pairs = zip(nonzeros.T, cells.T, strict=True)
    return np.asarray(math.prod(np.bincount(own, minlength=at.max() + 1)[at] / len(own) for own, at in pairs))


def other_gradients(pools: Sequence[Pool], others: Sequence[Array]) -> Iterator[list[Array]]:
    """Parts that add up to those of the slices that have been added to the pools.

    A part has a row for every label, so each is of enough pools to hold as many cells.
    """
    labels, first, cells = sum(map(len, others)), 0, 0
    for end, pool in enumerate(pools, 1):
        cells += len(pool._indices)
        if cells >= labels or end == len(pools):
            indices, sums = map(
                np.concatenate, zip(*((p._indices, p._sums) for p in pools[first:end]), strict=True)
            )
            yield each_alone(indices).sum_into_others(np.ones(cells), sums, others)
            first, cells = end, 0
