"""Where giant slices leave EM no way to fit the others, so that its rest proves nothing.

EM bends the others' patterns to mend a giant's least error. The giant's counts then hold them there, and they
come back more slowly than any gauge can show.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.faint import FAINT

DWARFED = 1e-5
"""Of a block's counts: what its slices that have any would hold if each were the median one."""
LEAST_DEVIANCE = 2e-7
"""The null model's, for each count. Beside a giant, fits end up to 1% short at this, and 35% at a tenth."""
CHUNK = 1 << 20


def is_drowned(problem: Problem, block: Block, margins: Sequence[Array]) -> bool:
    """Whether the block holds such giants, and others with patterns to lose. `margins` are for its rows."""
    own, total = margins[block.slice_mode], problem.totals.absolute
    if problem.settings.rank == 1 or not len(block.values):
        return False
    median = np.median(own[own > 0])
    if median * np.count_nonzero(own) >= DWARFED * own.sum():
        return False
    deviances, light = null_deviances(block, margins, total), own <= median
    is_at_stake = deviances[light].sum() > FAINT * own[light].sum()
    return bool(is_at_stake and problem.blocks * deviances.sum() < LEAST_DEVIANCE * total)


def null_deviances(block: Block, margins: Sequence[Array], total: float) -> Array:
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
