"""The null model where cells are unknown. It is a product of margins, but of those at full exposure.

Under a mask they are the ones whose observed part is the tensor's own margins. Where only the given cells
are observed, they are even, so that every cell gets the mean value.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.mask import Mask
from elastic_cp.model.problem import Problem

MOST_SWEEPS, SETTLED, LEAST_SHARE = 200, 1e-7, 1e-9


def with_null_model(modes: Sequence[int], cells: Array, weights: Array, margins: Sequence[Array]) -> Mask:
    """A whole tensor's mask, by iterative proportional fitting to the margins of its `modes`."""
    given = [margin / margin.sum() for margin in margins]
    lifts, observed = [np.ones(len(each)) for each in given], 1.0
    indices, lost = [rows.astype(np.intp) for rows in cells.T], 1 - weights.astype(np.float64)
    for _ in range(MOST_SWEEPS):
        moved = 0.0
        for place, share in enumerate(given):
            others = ((given[n] * lifts[n]).take(rows) for n, rows in enumerate(indices) if n != place)
            seen = 1 - np.bincount(indices[place], math.prod(others, start=lost), len(share))
            inverse = 1 / np.maximum(seen, LEAST_SHARE)
            observed = 1 / float(share @ inverse)
            lift = np.where(share > 0, inverse * observed, 1)
            moved, lifts[place] = max(moved, float(np.abs(lift / lifts[place] - 1).max())), lift
        if moved < SETTLED:
            break
    return Mask(tuple(modes), cells, weights.astype(np.float32), lifts, observed)


def full_total(problem: Problem, block: Block) -> float:
    """The null model's sum over all cells of the tensor that the block is of."""
    return problem.totals.absolute / _observed(block, problem.shape, problem.totals.nnz)


def full_margins(block: Block, margins: Sequence[Array], problem: Problem | None = None) -> list[Array]:
    """From the tensor's own, for the block's rows. Without a `problem`, the block is the whole tensor."""
    if block.only_given:
        shape, entries = (problem.shape, problem.totals.nnz) if problem else (block.sizes, len(block.values))
        total = (problem.totals.absolute if problem else margins[0].sum()) / _observed(block, shape, entries)
        return [np.full(len(margin), total / size) for margin, size in zip(margins, shape, strict=True)]
    if (mask := block.mask) is None:
        return list(margins)
    lifts = dict(zip(mask.modes, mask.lifts, strict=True))
    return [margin * (lifts.get(mode, 1) / mask.observed) for mode, margin in enumerate(margins)]


def _observed(block: Block, shape: Sequence[int], entries: int) -> float:
    if block.only_given:
        return entries / math.prod(shape)
    return block.mask.observed if block.mask else 1.0
