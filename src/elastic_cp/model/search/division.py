"""Divides each slice's counts among fixed patterns, and tells how well the counts determine that.

Rules:
- A few steps of EM do for patterns that differ. Between alike ones they stop near the even shares. So the
  leading slices are also divided thoroughly, and if that moves a pattern's count, all are.
- The division's noise is what it moves by when each count moves by its own deviation, up or down.
- A pattern that is left with nothing hardly moves then. So the way from the quick division to the thorough
  one is noise too, as far as it gains no more than noise does.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Inner, Kernel
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.training.block_loss import poisson_null_losses
from elastic_cp.model.training.slice_rows import INNER, slice_totals

ILL_CONDITIONED_STEPS = 4
ROUNDED = 1e-5
"""A column that lacks less of its sum has lost no label.

Its rounding may exceed an ill-conditioned table's gain.
"""
THOROUGH = Inner(3000, 1e-6)
PROBED = 1 << 15
"""The entries of the leading slices."""
LEAST_DRIFT, LEAST_DEVIATIONS = 0.01, 3
"""A pattern's count has moved if by this part of it, and by so many deviations of the slices' moves."""


class Division(NamedTuple):
    """Of one block's slices."""

    problem: Problem
    block: Block
    margins: list[Array]
    shared: list[Array]
    is_ill_conditioned: bool

    @staticmethod
    def of(problem: Problem, block: Block, margins: list[Array], shared: list[Array]) -> "Division":
        # One more row stands for the labels that have gone, as in an assignment.
        gone = [1 - each.sum(axis=0) for each in shared]
        shared = [np.vstack([each, part * (part > ROUNDED)]) for each, part in zip(shared, gone, strict=True)]
        return Division(
            problem,
            block,
            margins,
            shared,
            not block.mask and ill_conditioning.is_ill_conditioned(block, _nulls(margins)),
        )

    def quick(self) -> tuple[Array, float]:
        """Each slice's counts in the patterns, and their gain over the null model."""
        block, margins, unit, totals = self.block, self.margins, self._unit, slice_totals(self.block)
        own, losses = self._fitted(block, INNER)
        if self.is_ill_conditioned:
            null = ill_conditioning.refitted(block, unit, totals[:, None] / unit, _nulls(margins), 0)[1].sum()
        else:
            all_margins = [*margins[: block.slice_mode], totals, *margins[block.slice_mode :]]
            null = poisson_null_losses(block, all_margins, len(own), margins[0].sum(), unit).sum()
        return own, float(null - losses.sum())

    def settled(self, quick: Array, kept: int, worth: float) -> tuple[Array, Array]:
        """The counts, with the patterns after the `kept` ones as one, and their sums' excess variances.

        That is what they have beyond a Poisson count's, whose events are each worth so much.
        """

        def merged(own: Array) -> Array:
            own = own.astype(np.float64)
            return np.add.reduceat(own, np.arange(kept + 1), axis=1) if own.shape[1] > kept else own

        counts, block = merged(quick), run_of_slices(self.block, 0, slices_holding(self.block, 0, PROBED))
        own, losses = self._fitted(block, THOROUGH)
        moves = (own := merged(own)) - counts[: len(own)]
        least = np.maximum(
            LEAST_DRIFT * own.sum(axis=0), LEAST_DEVIATIONS * np.sqrt(len(own)) * moves.std(axis=0)
        )
        if len(own) < len(counts) and (np.abs(moves.sum(axis=0)) > least).any():
            own, losses = self._fitted(block := self.block, THOROUGH)
            moves = (own := merged(own)) - counts
        counts[: len(own)] = own

        shaken = merged(self._fitted(_shaken(block, worth), THOROUGH)[0])
        shares = own / own.sum(axis=1, keepdims=True).clip(1e-300)
        excess = np.square(shaken - shares * shaken.sum(axis=1, keepdims=True)) - worth * own * (1 - shares)
        gains = (self._fitted(block, INNER)[1] - losses) * (self._unit / worth)
        idle = (1 / np.fmax(2 * gains / max(quick.shape[1] - 1, 1), 1)) @ np.square(moves)
        return counts, np.maximum(excess.sum(axis=0), idle) * counts.sum() / (own.sum() or 1)

    @property
    def _unit(self) -> float:
        return self.problem.totals.absolute / self.problem.totals.nnz

    def _fitted(self, block: Block, inner: Inner) -> tuple[Array, Array]:
        unit, shared, rank = self._unit, self.shared, self.shared[0].shape[1]
        own: Array = np.repeat(slice_totals(block)[:, None] / rank, rank, 1).astype(np.float32)
        if self.is_ill_conditioned:
            rows, losses = ill_conditioning.refitted(
                block, unit, own / np.float64(unit), shared, ILL_CONDITIONED_STEPS
            )
            return rows * np.float64(unit), losses
        sizes = tuple(size + (mode != block.slice_mode) for mode, size in enumerate(block.sizes))
        kernel = Kernel(replace(block, sizes=sizes), rank, unit, threads=self.problem.threads)
        kernel.set_slices(own, np.ones(rank), own)
        kernel.set_shared(shared)
        kernel.expose_slices_to(shared)
        kernel.set_inner(inner)
        return own, kernel.progress_estimate(len(own))


def _shaken(block: Block, worth: float) -> Block:
    """No value becomes zero."""
    signs, values = np.random.default_rng(0).integers(2, size=len(block.values), dtype=np.int8), block.values
    steps = np.minimum(worth**0.5 * np.sqrt(values), 0.999 * values)
    return replace(block, values=values + (2 * signs - 1) * steps)


def _nulls(margins: list[Array]) -> list[Array]:
    return [(each / each.sum())[:, None].astype(np.float32) for each in margins]
