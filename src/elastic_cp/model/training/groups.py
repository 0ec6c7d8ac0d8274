"""The groups of slices that a progress estimate reports on, because "converged" also holds for any 512th of
them.

The whole loss cannot stand in for them. Near an optimum it changes with the square of the shared rows' error,
and a group's loss with the error itself. And of quiet slices, the model may explain a millionth of what it
does of the others.
"""

import math

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.steps import samples_zeros
from elastic_cp.model.training.budget import least_part_of_slices

ESTIMATED_PART, MOST_ESTIMATED = 1 / 16, 1 << 26
LEAST_ESTIMATED = {False: 1 << 20, True: 1 << 22}
"""Nonzeros over all blocks, by whether the loss is signed, where one slice may sway a group."""
WEAKEST = {False: 1e-4, True: 1e-9}
"""The least gain that is told from none, as a part of a slice's size, by whether the loss is signed. The
others change in proportion to the rounding of float32 rows, and a hundredth of this is ten times that."""
ROUNDED = 1e-10
"""Of a slice's size. A loss below it is mostly the rounding of the rows."""
GROUPS = (32, 512)
"""The least and the most."""
REPORTED_GROUPS = 1 << 14
"""By all blocks together, so that a large cluster's reports stay small."""
LEAST_NOISY_SLICES = 256
"""In a group. Where steps sample their zeros, fewer would never seem to have converged."""
FEW_SLICES = 1 << 14
"""With no more, sampled zeros can leave a quarter to gain on a 512th (journal/confirming-a-rest.md)."""


def estimated_part(problem: Problem) -> float:
    """Squares go to single slices where those are few for each shared row. A sample can then lose while the
    tensor gains, or rest while it does. See journal/squares-on-wide-tensors.md.
    """
    loss, entries = loss_of(problem), problem.totals.nnz
    part = min(max(ESTIMATED_PART, LEAST_ESTIMATED[loss.signed] / entries), MOST_ESTIMATED / entries)
    return min(1.0, max(part, least_part_of_slices(problem) * loss.quadratic))


def noisy_groups(problem: Problem) -> int:
    """So many converge whatever the noise."""
    return max(1, int(estimated_part(problem) * problem.shape[problem.slice_mode]) // LEAST_NOISY_SLICES)


def has_slight_noise(problem: Problem) -> bool:
    """Whether the steps sample only a discount on a closed form, so smaller groups mostly converge too."""
    loss = loss_of(problem)
    return samples_zeros(problem) and loss.nonnegative and loss.near_zero is not None


def needs_confirming(problem: Problem) -> bool:
    """Whether a stationary point that sampled steps reach must be confirmed by thorough ones."""
    is_small = problem.shape[problem.slice_mode] <= FEW_SLICES
    return is_small and samples_zeros(problem) and not (problem.settings.only_given or problem.assigning)


def reports_every_group(problem: Problem) -> bool:
    return not samples_zeros(problem) or has_slight_noise(problem) or needs_confirming(problem)


class Groups:
    """One block's terms, from its leading slices, which are a fair sample."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        mode, part = block.slice_mode, estimated_part(problem)
        self.slices = math.ceil(part * block.sizes[mode])
        self._activity = margins[mode][: self.slices]
        self._weakest = WEAKEST[loss_of(problem).signed]
        self._parts = problem.blocks // problem.grid[mode]
        self._count = min(max(REPORTED_GROUPS // problem.blocks, GROUPS[0]), GROUPS[1])
        if not reports_every_group(problem):
            self._count = min(self._count, noisy_groups(problem))
        # A layer with fewer slices than there are groups must not always use the same ones.
        offset = np.random.default_rng(int(np.unravel_index(index, problem.grid)[mode])).random()
        places = (np.arange(self.slices) + offset) / max(1, self.slices)
        self._groups = (places * self._count).astype(np.int64)
        self._orders: list[Array] = []

    def raised(self, nulls: Array, sizes: Array) -> Array:
        """The slices' losses under the null model, and the faintest gain on top. `sizes` are in that unit."""
        return np.asarray(nulls + self._weakest * (np.abs(nulls) + sizes))

    def raised_exactly(self, nulls: Array, sizes: Array) -> Array:
        """The same for float64 losses that count from the saturated model. Rounded rows change such a loss
        by their error times its slope, which is about the root of the loss times its size.
        """
        return self.raised(nulls, np.sqrt(sizes * (np.abs(nulls) + ROUNDED * sizes)))

    def activity(self, unit: float) -> Array:
        """This block's share of the slices' totals."""
        return np.asarray(self._activity / unit / self._parts)

    def sums(self, by_slice: Array, rows: Array) -> Array:
        """A row of groups by activity, and one by the likeness of the first `rows` that are given."""
        if not self._orders:
            self._orders = [np.argsort(self._activity, kind="stable"), _by_likeness(rows[: self.slices])]
        return np.array([np.bincount(self._groups, by_slice[order], self._count) for order in self._orders])


def _by_likeness(rows: Array) -> Array:
    """Stands in for the order of the labels, which no worker knows. Neighbours there may gain together."""
    sizes = np.abs(rows, dtype=np.float64)
    sizes /= sizes.sum(axis=0) + 1e-300
    return np.lexsort((sizes.max(axis=1) / (sizes.sum(axis=1) + 1e-300), sizes.argmax(axis=1)))
