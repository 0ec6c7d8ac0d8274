"""A block's loss under any model, in float64."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Probe, Score
from elastic_cp.model.general.cells import Cells, padded
from elastic_cp.model.general.chunks import slices_holding
from elastic_cp.model.kernel import Kernel, column_sums
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.baseline import null_loss
from elastic_cp.model.scoring.zeros import LEAST_BLOCK_SAMPLE, AllCells, beyond_absent

CHUNK_ENTRIES = 1 << 15
PROBE_SHARE = 1 / 16
LEAST_PROBE_ENTRIES = 1 << 20
"""Over all the blocks together."""
LEAST_PROBE_DRAWS = 1 << 11
"""In a block."""
LEAST_KERNEL_EPSILON = 1e-30


def score(loss: Loss, block: Block, all_cells: AllCells, factors: Sequence[Array]) -> Score:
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
    terms = [beyond_absent(loss, x, m, dense) for _, _, x, m in predictions(block, factors)]
    return Score(sum(terms, absent.loss), absent.variance)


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


class Prober:
    """Scores the block's leading slices, which is enough to follow the fit's progress."""

    def __init__(
        self, loss: Loss, problem: Problem, index: int, block: Block, margins: Sequence[Array]
    ) -> None:
        mode, entries = block.slice_mode, len(block.values)
        wanted = max(PROBE_SHARE * entries, LEAST_PROBE_ENTRIES / problem.blocks)
        self.slices = slices_holding(block, 0, int(wanted))
        kept = block.starts[self.slices]
        margins = [margin[: self.slices] if n == mode else margin for n, margin in enumerate(margins)]
        sizes = tuple(len(margin) for margin in margins)
        self._block = Block(
            sizes, mode, block.starts[: self.slices + 1], block.indices[:kept], block.values[:kept]
        )
        least_draws = min(LEAST_BLOCK_SAMPLE, max(LEAST_PROBE_ENTRIES // problem.blocks, LEAST_PROBE_DRAWS))
        # Sharing the draws among more blocks than there are makes this sample smaller than the score's.
        self._all_cells = AllCells(problem.settings.seed, index, 8 * problem.blocks, margins, least_draws)
        self._loss = loss
        self._ridge = problem.settings.ridge
        self._null = null_loss(loss, self._block, self._all_cells, margins, problem.totals.absolute)

    def probe(self, factors: Sequence[Array]) -> Probe:
        mode = self._block.slice_mode
        factors = [rows[: self.slices] if n == mode else rows for n, rows in enumerate(factors)]
        value = score(self._loss, self._block, self._all_cells, factors).loss
        if self._ridge:
            squares = [np.square(rows, dtype=np.float64).sum(axis=0) for rows in factors]
            value += self._ridge * float(np.prod(squares, axis=0).sum())
        return Probe(value, self._null)
