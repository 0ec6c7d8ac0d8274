"""Where giant slices, or a giant label, leave EM no way to fit the others, so that its rest proves nothing.

EM bends the others' patterns to mend a giant's least error. The giant's counts then hold them there, and they
come back more slowly than any gauge can show.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.faint import FAINT

DWARFED = 1e-5
"""Of a block's counts: what its slices that have any would hold if each were the median one."""
LEAST_DEVIANCE = 2e-7
"""The null model's, for each count. Beside a giant, fits end up to 1% short at this, and 35% at a tenth."""
SWAMPED = 0.1
"""Of all counts. A label is a giant if the others hold less, and the null model's deviance is less too."""
LEAST_REST = 3e-4
"""Of all counts. Where a giant label leaves the others less, the search loses their patterns."""
DEVIATIONS = 3.0
"""By which a pattern stands out of the counts' noise."""
CHUNK = 1 << 20


def rest_beside_largest(problem: Problem, margins: Sequence[Array], mode: int) -> float:
    """The part of all counts that the block's largest label of this mode leaves, or 1 if it has no others."""
    rest = 1 - float(margins[mode].max(initial=0)) / problem.totals.absolute
    return max(rest, 0.0) if problem.shape[mode] > 1 else 1.0


def is_drowned(problem: Problem, block: Block, margins: Sequence[Array]) -> bool:
    """Whether the block holds such giants, and others with patterns to lose. `margins` are for its rows."""
    own, total = margins[block.slice_mode], problem.totals.absolute
    if problem.settings.rank == 1 or not len(block.values):
        return False
    shared = [mode for mode in range(len(margins)) if mode != block.slice_mode]
    if any(_is_drowned_by_label(problem, block, margins, mode) for mode in shared):
        return True
    median = np.median(own[own > 0])
    if median * np.count_nonzero(own) >= DWARFED * own.sum():
        return False
    deviances, light = null_deviances(block, margins, total), own <= median
    is_at_stake = deviances[light].sum() > FAINT * own[light].sum()
    return bool(is_at_stake and problem.blocks * deviances.sum() < LEAST_DEVIANCE * total)


def _is_drowned_by_label(problem: Problem, block: Block, margins: Sequence[Array], mode: int) -> bool:
    """Whether this mode's other labels have next to no counts, and yet most of what there is to explain."""
    if rest_beside_largest(problem, margins, mode) >= LEAST_REST:
        return False
    deviances = null_deviances(block, margins, problem.totals.absolute, mode)
    light = margins[mode] < margins[mode].max()
    counts = margins[mode][light].sum() * problem.grid[mode] / problem.blocks
    is_at_stake = deviances[light].sum() > max(deviances[~light].sum(), 10 * FAINT * counts)
    return bool(is_at_stake) and not _is_noise(block, margins, problem.totals.absolute, mode, light)


def _is_noise(block: Block, margins: Sequence[Array], total: float, mode: int, labels: Array) -> bool:
    """Whether these labels hold whole counts that are no further from the null model than chance puts them.

    Under that model, `((x - m)**2 - x) / m` has a mean of 0 and a variance of 2 in any cell, however sparse.
    It tells nothing where no count is above 1. Fitted margins take up to 1 each off the sum, and capped
    counts more, whatever their pattern.
    """
    excess = _null_totals(margins, total, mode)[labels].sum()
    has_repeats = False
    for at, x, ratios in _beside_null(block, margins, total, mode):
        if (x[labels[at]] % 1).any():
            return False
        has_repeats |= bool((x[labels[at]] > 1).any())
        excess += ((x - 1) * ratios - 2 * x)[labels[at]].sum()
    chance = DEVIATIONS * math.sqrt(2 * math.prod(block.sizes) * labels.mean())
    return has_repeats and bool(-chance - sum(block.sizes) < excess < chance)


def null_deviances(block: Block, margins: Sequence[Array], total: float, mode: int | None = None) -> Array:
    """Under the margins' product, by label of this mode or else by slice.

    In float32 a giant's rounding would pass for a pattern.
    """
    mode = block.slice_mode if mode is None else mode
    deviances = _null_totals(margins, total, mode)
    for at, x, ratios in _beside_null(block, margins, total, mode):
        deviances += np.bincount(at, x * (np.log(ratios) - 1), len(deviances))
    return deviances


def _null_totals(margins: Sequence[Array], total: float, mode: int) -> Array:
    shares = [np.asarray(each, np.float64) / total for each in margins]
    return total * shares[mode] * math.prod(each.sum() for n, each in enumerate(shares) if n != mode)


def _beside_null(
    block: Block, margins: Sequence[Array], total: float, mode: int
) -> Iterator[tuple[Array, Array, Array]]:
    """In chunks: the entries' labels in this mode, their values, and those over the null model's."""
    shares = [np.asarray(each, np.float64) / total for each in margins]
    for first in range(0, len(block.values), CHUNK):
        x = block.values[first : first + CHUNK].astype(np.float64)
        slices = np.searchsorted(block.starts, first + np.arange(len(x)), "right") - 1
        labels = list(block.indices[first : first + CHUNK].T)
        labels.insert(block.slice_mode, slices)
        m = total * math.prod(each[at] for each, at in zip(shares, labels, strict=True))
        yield labels[mode], x, np.divide(x, m, out=np.ones_like(x), where=(x > 0) & (m > 0))
