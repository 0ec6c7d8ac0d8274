"""What is being fitted. Fixed once loading ends, and the same on every node."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec

Method = Literal["elastic", "tied", "average", "sync"]
"""The last three are baselines, and off since they wait for slow blocks or take more exchanges. On equal
machines `sync` is as quick. See journal/comparing-the-methods.md."""
EPSILON = 1e-10
"""Added to the model under a logarithm, for counts and binary data, unless the tensor needs a smaller one."""
Sampling = Literal["margins", "model", "strata"]
"""How the absent cells' cost is estimated. New jobs sum the heaviest cells, and sample the rest by the model.
Earlier ones sampled all by the model, and are scored and verified so. A sample by the margins, from before
that, is no longer drawn."""
SPARSE = 0.05


def is_sparse(entries: int, shape: Sequence[int]) -> bool:
    """Whether a cell that is missing is much the same as a zero."""
    return entries < SPARSE * math.prod(shape)


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """The user's choices. None means chosen and adapted by the job; a given value is kept."""

    rank: int
    loss: str = "poisson"
    """A loss's name, followed by `:X` where it takes a parameter."""
    method: Method = "elastic"
    period: int | None = None
    batch: int | None = None
    pull: float | None = None
    ridge: float = 0.0
    seed: int = 0
    fix: tuple[str, ...] | None = None
    """The modes that keep the warm start's rows."""
    absent: Literal["zero", "unknown"] | None = None

    @property
    def is_poisson(self) -> bool:
        """The Poisson loss has a kernel, and so a schedule, of its own. They need absent cells to count."""
        return self.loss == "poisson" and not self.only_given

    @property
    def only_given(self) -> bool:
        return self.absent == "unknown"


class Totals(msgspec.Struct, frozen=True):
    """Sums over the nonzeros of a block, or of the tensor."""

    nnz: int
    total: float
    absolute: float
    squares: float
    largest: float
    """The largest magnitude."""


class Problem(msgspec.Struct, frozen=True, kw_only=True):
    settings: Settings
    shape: tuple[int, ...]
    grid: tuple[int, ...]
    """Layers in each mode. Blocks are numbered in row-major order over the grid."""
    slice_mode: int
    totals: Totals
    warm: bool = False
    """Whether the first center holds an earlier result's rows, in every mode but the slice mode."""
    epsilon: float = EPSILON
    sampling: Sampling = "margins"
    deviance: float | None = None
    """The null model's, once loading has found it. A sampled score is made precise beside it."""
    assigning: bool = False
    """Whether only the slice mode is fitted, and the earlier rows stay as they are."""
    fixed: tuple[int, ...] = ()
    """The modes of `settings.fix`. Every block has them whole, and the slice mode is not among them."""
    threads: int = 1
    """For each block, and for each searcher."""
    is_masked: bool = False
    """Whether some cells have a weight below 1."""
    thorough: bool = False
    """Only within a replica or a controller: whether it is confirming convergence, as `Plan.thorough` orders.
    """

    @property
    def blocks(self) -> int:
        return math.prod(self.grid)

    def is_private(self, mode: int) -> bool:
        """Whether each layer of the mode is touched by one block alone."""
        return self.grid[mode] == self.blocks

    @property
    def has_private_slices(self) -> bool:
        return self.is_private(self.slice_mode)
