"""Where giant slices, or a giant label, leave EM no way to fit the others, so that its stationary point
proves nothing.

EM bends the others' patterns to mend a giant's least error. The giant's counts then hold them there, and they
come back more slowly than any progress estimate can show.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.ill_conditioning import ILL_CONDITIONED

DWARFED = 1e-5
"""Of a block's counts: what its slices that have any would hold if each were the median one."""
LEAST_DEVIANCE = 2e-7
"""The null model's, for each count. Beside a giant, fits end up to 1% short at this, and 35% at a tenth."""
SWAMPED = 0.1
"""Of all counts. A few labels of a mode are hubs if they leave the others less."""
MOST_HUBS = 16
LEAST_GAP = 4.0
"""The smallest hub over the largest of the other labels."""
LEAST_REST = 3e-4
"""Of all counts. Where hubs leave the others less, the floor of the kernel's rows covers their patterns."""
DEVIATIONS = 3.0
"""By which a pattern stands out of the counts' noise."""
CHUNK = 1 << 20
PEELED = 1 << 16


def hubs_among(margin: Array) -> Array:
    """The labels above the widest gap in these margins, the largest first, if they are hubs."""
    if len(margin) < 2 or MOST_HUBS * margin.max() < margin.sum():
        return np.zeros(0, np.int64)
    order = np.argsort(-margin)[: min(int(np.count_nonzero(margin)) // 2, MOST_HUBS) + 1]
    return order[: _above_the_gap(margin[order] / margin.sum())]


class Hub(NamedTuple):
    mode: int
    """Among the shared modes."""
    label: int
    share: float
    """Of all counts, without those of the hubs before it."""


def hubs_of(block: Block) -> list[Hub]:
    """The hubs of all shared modes together, judged by the leading entries.

    A hub's counts raise every label of the other modes, and may hide a hub there. So the labels that stand
    out most are taken away one by one, and the hubs end where the next one is smaller by the widest gap.
    They are at most half of a mode's labels.
    """
    modes, values = (
        block.indices[:PEELED].T.astype(np.intp, order="C"),
        block.values[:PEELED].astype(np.float64),
    )
    peeled: list[Hub] = []
    total, room = values.sum(), [np.count_nonzero(np.bincount(labels)) // 2 for labels in modes]
    while len(peeled) <= MOST_HUBS and min(room) >= 0 and values.any():
        margins = [np.bincount(labels, values) for labels in modes]
        mode = int(np.argmax([m.max() * math.log(m.max() / m[m > 0].mean()) for m in margins]))
        peeled.append(Hub(mode, int(margins[mode].argmax()), float(margins[mode].max() / total)))
        room[mode] -= 1
        values *= modes[mode] != peeled[-1].label
    return peeled[: _above_the_gap(np.array([each.share for each in peeled]))]


def hubs_that_hide(block: Block, contrast: float) -> list[Hub]:
    """The block's hubs, if the null model leaves under a nat for each count beyond telling them apart."""
    hubs = hubs_of(block) if contrast < 1 + math.log(MOST_HUBS) else []
    return hubs if contrast < 1 - sum(hub.share * math.log(hub.share) for hub in hubs) else []


def rest_beside(hubs: Sequence[Hub]) -> float:
    return max(1 - sum(hub.share for hub in hubs), 1e-12)


def beside(hubs: Sequence[Hub], indices: Array) -> Array:
    """True at the entries that belong to none of the hubs."""
    others = np.ones(len(indices), bool)
    for hub in hubs:
        others &= indices[:, hub.mode] != hub.label
    return others


def _above_the_gap(shares: Array) -> int:
    gaps = np.minimum.accumulate(shares[:-1]) / shares[1:] * (np.cumsum(shares[:-1]) > 1 - SWAMPED)
    return int(gaps.argmax()) + 1 if gaps.max(initial=0) > LEAST_GAP else 0


def rest_beside_hubs(margin: Array) -> float:
    """The part of these margins that is not their hubs'."""
    hubs = hubs_among(margin)
    return float(np.delete(margin, hubs).sum() / margin.sum()) if len(hubs) else 1.0


def floor_lift(block: Block, margins: Sequence[Array], contrast: float) -> float:
    """Of the kernel's floors, which are parts of a slice's mean entry. Beside hubs, that mean is theirs, and
    would swamp the row's other entries. `contrast` is the null model's deviance for each count.
    """
    rest = min(rest_beside_hubs(each) for mode, each in enumerate(margins) if mode != block.slice_mode)
    if rest < SWAMPED and contrast < SWAMPED:
        return rest
    hubs = hubs_that_hide(block, contrast)
    return rest_beside(hubs) if rest == 1 or len({hub.mode for hub in hubs}) > 1 else 1.0


def hubs_hide_patterns(block: Block, margins: Sequence[Array], total: float) -> bool:
    """Whether it is only for the hubs' counts that so little is to be explained for each count."""
    shared = (mode for mode in range(len(margins)) if mode != block.slice_mode)
    return any(_hidden_labels(block, margins, total, mode).any() for mode in shared)


def _hidden_labels(block: Block, margins: Sequence[Array], total: float, mode: int) -> Array:
    """True at the labels beside this mode's hubs, if they have most of what there is to explain."""
    light = np.ones(len(margins[mode]), bool)
    light[hubs_among(margins[mode])] = False
    if light.all():
        return ~light
    deviances, counts = null_deviances(block, margins, total, mode), _null_totals(margins, total, mode)
    return light & bool(
        deviances[light].sum() > max(deviances[~light].sum(), 10 * ILL_CONDITIONED * counts[light].sum())
    )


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
    is_at_stake = deviances[light].sum() > ILL_CONDITIONED * own[light].sum()
    return bool(is_at_stake and problem.blocks * deviances.sum() < LEAST_DEVIANCE * total)


def _is_drowned_by_label(problem: Problem, block: Block, margins: Sequence[Array], mode: int) -> bool:
    """Whether this mode's other labels have next to no counts, and yet most of what there is to explain."""
    total = problem.totals.absolute
    if problem.grid[mode] * rest_beside_hubs(margins[mode]) >= LEAST_REST:
        return False
    light = _hidden_labels(block, margins, total, mode)
    return bool(light.any()) and not is_noise(block, margins, total, mode, light)


def is_noise(block: Block, margins: Sequence[Array], total: float, mode: int, labels: Array) -> bool:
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
    chance = DEVIATIONS * math.sqrt(2 * math.prod(sizes := list(map(len, margins))) * labels.mean())
    return has_repeats and bool(-chance - sum(sizes) < excess < chance)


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
