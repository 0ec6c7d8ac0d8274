"""Giant slices that would drown the others' patterns count for less in the search, and fully in training.

At its true weight a giant leaves so little to explain for each count that a trial hardly sees the others.
Scaled down, its own patterns may be passed over. What the giants have to explain bounds that loss, so those
that follow the margins are simply scaled down. With any others, a trial goes both ways (`searcher.py`).
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.dominance import LEAST_GAP, PEELED, hubs_of, null_deviances
from elastic_cp.model.training.slice_rows import selected

DROWNING, GIANTS = 12, 2
"""Where the heavy slices outweigh the others by the first, they are scaled down to the second."""
LEAST_GIANT = 1 / 16
"""Of the others' weight. No slice is scaled to less."""
PLAIN = 1 / 16
"""The most that the giants may have to explain, as a part of what the others have."""


class Giants(NamedTuple):
    weights: Array
    """That scale them down."""
    are_plain: bool


def giants_in(problem: Problem, block: Block, margins: Sequence[Array], heavy: Array) -> Giants | None:
    """The block's `heavy` slices, if they would drown the others. `margins` are by mode, for its rows."""
    if not heavy.any():
        return None
    own, total = margins[problem.slice_mode], problem.totals.absolute
    copies = problem.shape[problem.slice_mode] / len(own)
    others = copies * float(own[~heavy].sum())
    if not others:
        return None
    if DROWNING * others >= total:
        rest = others * _rest_beside_hubs(block, heavy) if problem.has_private_slices else others
        is_hidden = LEAST_GAP * rest < own[heavy].max()
        return Giants(np.minimum(rest / own[heavy], 1), False) if is_hidden and rest < others else None
    deviances = null_deviances(block, margins, total)
    return Giants(
        np.clip(LEAST_GIANT * others / own[heavy], GIANTS * others / total, 1),
        bool(deviances[heavy].sum() <= PLAIN * copies * deviances[~heavy].sum()),
    )


def _rest_beside_hubs(block: Block, heavy: Array) -> float:
    """The part of the other slices' counts that hubs leave. A giant may drown that, though not the hubs."""
    some = run_of_slices(block, 0, int(np.searchsorted(block.starts[:-1], PEELED)))
    lengths = np.diff(some.starts)
    return 1 - sum(hub.share for hub in hubs_of(selected(some, np.repeat(~heavy[: len(lengths)], lengths))))
