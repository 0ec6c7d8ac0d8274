"""A block's loss under any model, in float64."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Score
from elastic_cp.model.kernel import Inner, column_sums
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.null_model import full_margins
from elastic_cp.model.paged_kernel import kernel_for
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.zeros import CHUNK, AllCells, beyond_absent
from elastic_cp.model.solvers.cells import Cells, padded
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.solvers.exposure import lost_mass

LEAST_KERNEL_EPSILON = 1e-30


def score(loss: Loss, block: Block, all_cells: AllCells, factors: Sequence[Array]) -> Score:
    if not loss.closed_form:  # Only a sample needs all the slices' rows at once.
        factors = [padded(rows) for rows in factors]
    rows = factors[block.slice_mode]
    others = [other for mode, other in enumerate(factors) if mode != block.slice_mode]
    dense = block.has_no_zeros_to_add

    def model(cells: list[Array]) -> Array:
        indices = np.column_stack(cells[: block.slice_mode] + cells[block.slice_mode + 1 :]).astype(
            np.uint32, order="C"
        )
        each_alone = Cells(np.arange(len(indices) + 1), indices)
        return each_alone.predict(rows.take(cells[block.slice_mode], axis=0), others, exactly=True)

    absent = Score(0.0) if dense else all_cells.cost(loss, factors, np.ones(rows.shape[1]), model)
    return Score(absent.loss + _beyond_absent(loss, block, factors, dense), absent.variance)


def _beyond_absent(loss: Loss, block: Block, factors: Sequence[Array], dense: bool = False) -> float:
    return math.fsum(
        beyond_absent(loss, x, m, dense, block.observed_at(run.start, cells.starts, cells.indices))
        for run, cells, x, m in predictions(block, factors)
    )


def kernel_can_score(problem: Problem, block: Block) -> bool:
    """Whether the float32 kernel is exact enough, which it is for small, sparse counts.

    It errs by about 1e-7 of each value, and only there is the deviance sure to be of the values' own size.
    """
    sparse = 2 * problem.totals.nnz < math.prod(problem.shape)
    return sparse and block.values.dtype == np.uint8 and problem.epsilon >= LEAST_KERNEL_EPSILON


def poisson_score(
    problem: Problem, block: Block, factors: Sequence[Array], likelihood: float | None = None
) -> Score:
    """`likelihood` is the kernel's for these factors, if that is known."""
    mass = float(np.prod([column_sums(rows) for rows in factors], axis=0).sum())
    if block.mask:
        mass -= lost_mass(block.mask, factors)
    if not len(block.values):
        return Score(mass)
    if likelihood is not None:
        return Score(mass - likelihood)
    if kernel_can_score(problem, block):
        shared = [rows for mode, rows in enumerate(factors) if mode != block.slice_mode]
        kernel = kernel_for(block, factors[0].shape[1], threads=problem.threads)
        return Score(mass - kernel.log_likelihood(factors[block.slice_mode], shared, problem.epsilon))
    loss, factors = loss_of(problem), _with_shared_padded(block, factors)
    return Score(mass + _beyond_absent(loss, block, factors))


def _with_shared_padded(block: Block, factors: Sequence[Array]) -> list[Array]:
    return [rows if mode == block.slice_mode else padded(rows) for mode, rows in enumerate(factors)]


def predictions(block: Block, factors: Sequence[Array]) -> Iterator[tuple[slice, Cells, Array, Array]]:
    """Runs of slices, each with its nonzeros, their values and the model there."""
    others, first = [other for mode, other in enumerate(factors) if mode != block.slice_mode], 0
    while first < block.sizes[block.slice_mode]:
        last = slices_holding(block, first, CHUNK)
        cells, run = Cells.of_slices(block, first, last), slice(first, last)
        x = block.values[block.starts[first] : block.starts[last]].astype(np.float64)
        yield run, cells, x, cells.predict(padded(factors[block.slice_mode][run]), others, exactly=True)
        first = last


def poisson_null_losses(
    block: Block, margins: Sequence[Array], slices: int, total: float, unit: float
) -> Array:
    """Of the leading slices under the outer product of the margins, as the kernel estimates them."""
    if block.mask:
        margins, total = full_margins(block, margins), total / block.mask.observed
    own = margins[block.slice_mode][:slices, None]
    shared = [margin[:, None] / total for mode, margin in enumerate(margins) if mode != block.slice_mode]
    kernel = kernel_for(block, 1, unit)
    kernel.set_slices(own, np.prod([column.sum(axis=0) for column in shared], axis=0))
    kernel.set_inner(Inner(0))
    kernel.set_shared(shared)
    kernel.expose_slices_to(shared)
    return kernel.progress_estimate(slices)
