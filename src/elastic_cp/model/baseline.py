"""The null and saturated losses, between which a fit is measured."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.losses import Loss, loss_named
from elastic_cp.model.problem import Problem
from elastic_cp.model.zeros import ZERO, AllCells

CHUNK = 1 << 15
"""Entries handled at a time, so that the temporary arrays stay in the cache."""


def baseline(problem: Problem, index: int, block: Block, margins: Sequence[Array]) -> Baseline:
    """One block's terms. They add up over the blocks."""
    loss = loss_named(problem.settings.loss)
    total = problem.totals.absolute
    dense = problem.totals.nnz == math.prod(problem.shape)
    null = (
        0.0
        if dense
        else AllCells(problem.settings.seed, index, problem.blocks, margins).null_cost(loss, total)
    )
    for x, mean in _entries_with_means(block, margins, total):
        m = np.zeros_like(x) if loss.signed else loss.model_for(mean)
        null += loss.value(x, m).sum() - (0.0 if dense else loss.value(ZERO, m).sum())
    return Baseline(float(null), _saturated(loss, block.values))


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


def _saturated(loss: Loss, values: Array) -> float:
    if loss.binary or loss.signed:
        return 0.0
    chunks = (values[start : start + CHUNK] for start in range(0, len(values), CHUNK))
    if values.dtype != np.uint8:
        return math.fsum(loss.saturated(chunk.astype(np.float64)).sum() for chunk in chunks)
    counts = sum((np.bincount(chunk, minlength=256) for chunk in chunks), np.zeros(256))
    return float(counts[1:] @ loss.saturated(np.arange(1.0, 256.0)))
