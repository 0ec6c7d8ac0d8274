"""A block's loss under any model, in float64."""

import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.exchange import Gauge, Score
from elastic_cp.model.kernel import Inner, Kernel, column_sums
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.baseline import null_loss
from elastic_cp.model.scoring.zeros import LEAST_BLOCK_SAMPLE, AllCells, beyond_absent
from elastic_cp.model.solvers.cells import Cells, padded
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.training.groups import Groups

CHUNK_ENTRIES = 1 << 15
GAUGE_DRAWS = (1 << 20, 1 << 11)
"""The least: over all the blocks together, and in each."""
LEAST_KERNEL_EPSILON = 1e-30


def score(
    loss: Loss,
    block: Block,
    all_cells: AllCells,
    factors: Sequence[Array],
    note: Callable[[slice, Cells, Array, Array], None] | None = None,
) -> Score:
    """`note` is shown each of the `predictions`."""
    factors = [padded(rows) for rows in factors]
    rows = factors[block.slice_mode]
    others = [other for mode, other in enumerate(factors) if mode != block.slice_mode]
    dense = len(block.values) == math.prod(block.sizes)

    def model(cells: list[Array]) -> Array:
        indices = np.column_stack(cells[: block.slice_mode] + cells[block.slice_mode + 1 :]).astype(
            np.uint32, order="C"
        )
        each_alone = Cells(np.arange(len(indices) + 1), indices)
        return each_alone.predict(rows.take(cells[block.slice_mode], axis=0), others, exactly=True)

    absent = Score(0.0) if dense else all_cells.cost(loss, factors, np.ones(rows.shape[1]), model)
    total = absent.loss
    for run, cells, x, m in predictions(block, factors):
        total += beyond_absent(loss, x, m, dense)
        if note:
            note(run, cells, x, m)
    return Score(total, absent.variance)


def poisson_score(problem: Problem, block: Block, factors: Sequence[Array]) -> Score:
    """By the float32 kernel where that is exact enough, which is for small, sparse counts.

    It errs by about 1e-7 of each value, and only there is the deviance sure to be of the values' own size.
    """
    mass = float(np.prod([column_sums(rows) for rows in factors], axis=0).sum())
    if not len(block.values):
        return Score(mass)
    sparse = 2 * problem.totals.nnz < math.prod(problem.shape)
    if sparse and block.values.dtype == np.uint8 and problem.epsilon >= LEAST_KERNEL_EPSILON:
        shared = [rows for mode, rows in enumerate(factors) if mode != block.slice_mode]
        kernel = Kernel(block, factors[0].shape[1])
        return Score(mass - kernel.log_likelihood(factors[block.slice_mode], shared, problem.epsilon))
    loss, factors = loss_of(problem), [padded(rows) for rows in factors]
    return Score(mass + math.fsum(beyond_absent(loss, x, m) for _, _, x, m in predictions(block, factors)))


def predictions(block: Block, factors: Sequence[Array]) -> Iterator[tuple[slice, Cells, Array, Array]]:
    """Runs of slices, each with its nonzeros, their values and the model there."""
    others, first = [other for mode, other in enumerate(factors) if mode != block.slice_mode], 0
    while first < block.sizes[block.slice_mode]:
        last = slices_holding(block, first, CHUNK_ENTRIES)
        cells, run = Cells.of_slices(block, first, last), slice(first, last)
        x = block.values[block.starts[first] : block.starts[last]].astype(np.float64)
        yield run, cells, x, cells.predict(factors[block.slice_mode][run], others, exactly=True)
        first = last


def poisson_null_losses(
    block: Block, margins: Sequence[Array], slices: int, total: float, unit: float
) -> Array:
    """Of the leading slices under the outer product of the margins, as `Kernel.gauge` gives them."""
    own = margins[block.slice_mode][:slices, None]
    shared = [margin[:, None] / total for mode, margin in enumerate(margins) if mode != block.slice_mode]
    kernel = Kernel(block, 1, unit)
    kernel.set_slices(own, np.prod([column.sum(axis=0) for column in shared], axis=0))
    kernel.set_inner(Inner(0))
    kernel.start(shared, [np.full(1, total)] * len(shared))
    return kernel.gauge(slices)


class Gauger:
    """Scores the block's leading slices under any loss, which is enough to follow the fit's progress."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._groups = Groups(problem, index, block, margins)
        self.slices = self._groups.slices
        self._block = run_of_slices(block, 0, self.slices)
        margins = [m[: self.slices] if n == block.slice_mode else m for n, m in enumerate(margins)]
        draws = min(LEAST_BLOCK_SAMPLE, max(GAUGE_DRAWS[0] // problem.blocks, GAUGE_DRAWS[1]))
        # Sharing the draws among more blocks than there are makes this sample smaller than the score's.
        self._all_cells = AllCells(problem.settings.seed, index, 8 * problem.blocks, margins, draws)
        self._loss = loss = loss_of(problem)
        self._ridge, total = problem.settings.ridge, problem.totals.absolute
        self._null = null_loss(loss, self._block, self._all_cells, margins, total)
        self._null_by_slice = np.zeros(self.slices)
        shares = [padded((margin / total)[:, None]) for margin in margins]
        for run, cells, x, m in predictions(self._block, shares):
            self._null_by_slice[run] = cells.per_slice(
                loss.value(x, 0 * m if loss.signed else loss.model_for(total * m))
            )

    def gauge(self, factors: Sequence[Array]) -> Gauge:
        """A group's gain is that at its nonzeros, since it has too few draws to tell of its zeros."""
        mode, gains = self._block.slice_mode, self._null_by_slice.copy()
        factors = [rows[: self.slices] if n == mode else rows for n, rows in enumerate(factors)]

        def note(run: slice, cells: Cells, x: Array, m: Array) -> None:
            gains[run] -= cells.per_slice(self._loss.value(x, m))

        value = score(self._loss, self._block, self._all_cells, factors, note).loss
        if self._ridge:
            squares = [np.square(rows, dtype=np.float64).sum(axis=0) for rows in factors]
            value += self._ridge * float(np.prod(squares, axis=0).sum())
        return Gauge(value, self._null, self._groups.sums(gains, factors[mode]))
