"""The null and saturated losses, between which a fit is measured."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.losses import Loss, loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.zeros import CHUNK, ZERO, AllCells, beyond_absent, in_float64

ALWAYS_VISITED_ENTRIES = 10_000_000
NEGLIGIBLE_AN_ENTRY = 1e-4


def null_needs_only_margins(loss: Loss, shape: Sequence[int], nnz: int) -> bool:
    """Whether the null loss may be had without visiting the entries, which leaves out epsilon.

    That adds about epsilon for each cell of the tensor: nothing, unless it is extremely sparse.
    """
    negligible = loss.epsilon * math.prod(shape) < NEGLIGIBLE_AN_ENTRY * nnz
    return loss.log_linear and negligible and nnz > ALWAYS_VISITED_ENTRIES


def baseline(problem: Problem, index: int, block: Block, margins: Sequence[Array]) -> Baseline:
    """One block's terms. They add up over the blocks."""
    loss = loss_of(problem)
    total = problem.totals.absolute
    all_cells = AllCells.of_block(problem, index, block, margins)
    saturated = saturated_loss(loss, block.values)
    if not null_needs_only_margins(loss, problem.shape, problem.totals.nnz):
        return Baseline(null_loss(loss, block, all_cells, margins, total), saturated)

    # The sum of x * log(mean) needs only the margins. Blocks that share a layer split its term.
    null = all_cells.null_cost(loss, total) - total * math.log(total) / problem.blocks
    for margin, layers in zip(margins, problem.grid, strict=True):
        used = margin[margin > 0]
        null -= float(used @ np.log(used / total)) * layers / problem.blocks
    return Baseline(null, saturated)


def null_loss(loss: Loss, block: Block, all_cells: AllCells, margins: Sequence[Array], total: float) -> float:
    """The null model's loss on exactly the block's cells."""
    if loss.signed:
        return math.fsum(loss.value(x, ZERO).sum() for x in in_float64(block.values, CHUNK))
    null = 0.0 if loss.positive else all_cells.null_cost(loss, total)
    for x, mean in _entries_with_means(block, margins, total):
        null += beyond_absent(loss, x, loss.model_for(mean))
    return null


def _entries_with_means(
    block: Block, margins: Sequence[Array], total: float
) -> Iterator[tuple[Array, Array]]:
    """Chunks of values, each with the product of the margins at its cells."""
    shares = [margin / total for mode, margin in enumerate(margins) if mode != block.slice_mode]
    for start in range(0, len(block.values), CHUNK):
        stop = min(start + CHUNK, len(block.values))
        first = int(np.searchsorted(block.starts, start, side="right")) - 1
        last = int(np.searchsorted(block.starts, stop))
        lengths = np.diff(np.clip(block.starts[first : last + 1], start, stop))
        mean = np.repeat(margins[block.slice_mode][first:last], lengths)
        for column, share in enumerate(shares):
            mean *= share.take(block.indices[start:stop, column])
        yield block.values[start:stop].astype(np.float64), mean


def saturated_loss(loss: Loss, values: Array) -> float:
    if loss.binary or loss.signed:
        return 0.0
    if values.dtype != np.uint8:
        return math.fsum(loss.saturated(x).sum() for x in in_float64(values, CHUNK))
    pairs = values[: len(values) // 2 * 2].view(np.uint16)  # Two at a time take half as long to count.
    counts = np.bincount(values[2 * len(pairs) :], minlength=256)
    for start in range(0, len(pairs), 1 << 20):
        both = np.bincount(pairs[start : start + (1 << 20)], minlength=1 << 16).reshape(256, 256)
        counts += both.sum(axis=0) + both.sum(axis=1)
    return float(counts[1:] @ loss.saturated(np.arange(1.0, 256.0)))
