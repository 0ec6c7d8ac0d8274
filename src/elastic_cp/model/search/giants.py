"""Giant slices that would drown the others' patterns count for less in the search, and fully in training.

A heavy slice comes in pieces, whose noise grows with its weight. But only giants that follow the margins are
scaled down: what they have to explain bounds what the search can lose by that.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.drowning import null_deviances

DROWNING, GIANTS = 12, 2
"""Where the heavy slices outweigh the others by the first, they are scaled down to the second."""
LEAST_GIANT = 1 / 16
"""Of the others' weight. No slice is scaled to less."""
PLAIN = 1 / 16
"""The most that the giants may have to explain, as a part of what the others have."""


def giants_weights(problem: Problem, block: Block, margins: Sequence[Array], heavy: Array) -> Array:
    """For the block's `heavy` slices. `margins` are by mode, for the block's rows."""
    own, total = margins[problem.slice_mode], problem.totals.absolute
    copies = problem.shape[problem.slice_mode] / len(own)
    others = copies * float(own[~heavy].sum())
    if not 0 < DROWNING * others < total:
        return np.ones(1)
    deviances = null_deviances(block, margins, total)
    if deviances[heavy].sum() > PLAIN * copies * deviances[~heavy].sum():
        return np.ones(1)
    return np.clip(LEAST_GIANT * others / own[heavy], GIANTS * others / total, 1)
