"""Giant slices that would drown the others' patterns count for less in the search, and fully in training.

A heavy slice comes in pieces, whose noise grows with its weight. But only giants that follow the margins are
scaled down: what they have to explain bounds what the search can lose by that.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Problem

DROWNING, GIANTS = 12, 2
"""Where the heavy slices outweigh the others by the first, they are scaled down to the second."""
LEAST_GIANT = 1 / 16
"""Of the others' weight. No slice is scaled to less."""
PLAIN = 1 / 16
"""The most that the giants may have to explain, as a part of what the others have."""
CHUNK = 1 << 20


def giants_weights(problem: Problem, block: Block, margins: Sequence[Array], heavy: Array) -> Array:
    """For the block's `heavy` slices. `margins` are by mode, for the block's rows."""
    own, total = margins[problem.slice_mode], problem.totals.absolute
    copies = problem.shape[problem.slice_mode] / len(own)
    others = copies * float(own[~heavy].sum())
    if not 0 < DROWNING * others < total:
        return np.ones(1)
    deviances = _null_deviances(block, margins, total)
    if deviances[heavy].sum() > PLAIN * copies * deviances[~heavy].sum():
        return np.ones(1)
    return np.clip(LEAST_GIANT * others / own[heavy], GIANTS * others / total, 1)


def _null_deviances(block: Block, margins: Sequence[Array], total: float) -> Array:
    """By slice, under the margins' product. In float32 a giant's rounding would pass for a pattern."""
    shares = [np.asarray(each, np.float64) / total for each in margins]
    own = shares.pop(block.slice_mode) * total
    deviances = own * math.prod(each.sum() for each in shares)
    for first in range(0, len(block.values), CHUNK):
        x = block.values[first : first + CHUNK].astype(np.float64)
        slices = np.searchsorted(block.starts, first + np.arange(len(x)), "right") - 1
        columns = zip(shares, block.indices[first : first + CHUNK].T, strict=True)
        m = own[slices] * math.prod(each[at] for each, at in columns)
        ratios = np.divide(x, m, out=np.ones_like(x), where=(x > 0) & (m > 0))
        deviances += np.bincount(slices, x * (np.log(ratios) - 1), len(own))
    return np.asarray(deviances)
