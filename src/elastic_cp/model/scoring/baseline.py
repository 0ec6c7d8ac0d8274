"""The null and saturated losses, between which a fit is measured."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp import libraries
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.null_model import full_margins, full_total
from elastic_cp.model.paging.paged import pieces_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.zeros import CHUNK, ZERO, AllCells, beyond_absent, in_float64

ALWAYS_VISITED_ENTRIES = 10_000_000
NEGLIGIBLE_AN_ENTRY = 1e-4
_AT_ONCE = 1 << 21


def null_needs_only_margins(loss: Loss, shape: Sequence[int], nnz: int) -> bool:
    """Whether the null loss may be had without visiting the entries, which leaves out epsilon.

    That adds about epsilon for each cell of the tensor: nothing, unless it is extremely sparse.
    """
    negligible = loss.epsilon * math.prod(shape) < NEGLIGIBLE_AN_ENTRY * nnz
    return loss.log_linear and negligible and nnz > ALWAYS_VISITED_ENTRIES


def baseline(problem: Problem, index: int, block: Block, margins: Sequence[Array]) -> Baseline:
    """One block's terms. They add up over the blocks."""
    loss = loss_of(problem)
    total, full = full_total(problem, block), full_margins(block, margins, problem)
    all_cells = AllCells.of_block(problem, index, block, margins)
    saturated = saturated_loss(loss, block)
    by_entry = block.only_given or (block.mask and loss.binary)
    if by_entry or not null_needs_only_margins(loss, problem.shape, problem.totals.nnz):
        return Baseline(null_loss(loss, block, all_cells, full, total), saturated)

    # The sum of x * log(mean) needs only the margins. Blocks that share a layer split its term.
    null = all_cells.null_cost(loss, total) - problem.totals.absolute * math.log(total) / problem.blocks
    for margin, of_null, layers in zip(margins, full, problem.grid, strict=True):
        used = margin > 0
        null -= float(margin[used] @ np.log(of_null[used] / total)) * layers / problem.blocks
    return Baseline(null, saturated)


def null_loss(loss: Loss, block: Block, all_cells: AllCells, margins: Sequence[Array], total: float) -> float:
    """The null model's loss on exactly the block's cells."""
    if loss.signed:
        return math.fsum(loss.of_entries(run.x, ZERO, run.observed).sum() for run in _runs(block))
    null = 0.0 if loss.positive or block.only_given else all_cells.null_cost(loss, total)
    shares = [margin / total for mode, margin in enumerate(margins) if mode != block.slice_mode]
    for x, observed, slices, lengths, indices in _runs(block):
        mean = np.repeat(margins[block.slice_mode][slices], lengths)
        for share, rows in zip(shares, indices.T, strict=True):
            mean *= share.take(rows)
        null += beyond_absent(loss, x, loss.model_for(mean), block.only_given, observed)
    return null


class _Run(NamedTuple):
    """Of entries, of which these slices have so many each."""

    x: Array
    observed: Array | None
    slices: slice
    lengths: Array
    indices: Array


def _runs(block: Block) -> Iterator[_Run]:
    for start in range(0, len(block.values), CHUNK):
        stop = min(start + CHUNK, len(block.values))
        first = int(np.searchsorted(block.starts, start, side="right")) - 1
        last = int(np.searchsorted(block.starts, stop))
        starts, indices = np.clip(block.starts[first : last + 1], start, stop), block.indices[start:stop]
        x, observed = block.values[start:stop].astype(np.float64), block.observed_at(first, starts, indices)
        if observed is not None and not observed.all():
            raise InputError("--unknown says that cells were not observed which have rows; correct the list")
        yield _Run(x, observed, slice(first, last), np.diff(starts), indices)


def saturated_loss(loss: Loss, block: Block) -> float:
    if block.mask and loss.by_counts:  # Several times as fast as the next.
        logs = (run.x @ np.log(run.observed) for run in _runs(block) if run.observed is not None)
        return _of_whole_cells(loss, block.values) + math.fsum(logs)
    if block.mask or block.only_given:
        return math.fsum(loss.least_of_entries(run.x, run.observed).sum() for run in _runs(block))
    return _of_whole_cells(loss, block.values)


def _of_whole_cells(loss: Loss, values: Array) -> float:
    parts = (
        piece[at : at + _AT_ONCE] for piece in pieces_of(values) for at in range(0, len(piece), _AT_ONCE)
    )
    return math.fsum(_of_piece(loss, part) for part in parts)


def _of_piece(loss: Loss, values: Array) -> float:
    if loss.binary or loss.signed:
        return 0.0
    if values.dtype != np.uint8:
        return math.fsum(loss.saturated(x).sum() for x in in_float64(values, CHUNK))
    counts = np.zeros(256, np.int64)
    libraries.call(libraries.load("model", "poisson"), "poisson_count_bytes", values, len(values), counts)
    return float(counts[1:] @ loss.saturated(np.arange(1.0, 256.0)))
