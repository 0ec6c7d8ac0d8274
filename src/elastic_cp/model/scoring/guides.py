"""Draws a block's cells where a model would cost most if they were absent.

A good model of sparse data is large on a tiny part of the cells, which a sample by the margins seldom meets.
A guide draws each mode's row independently. The sample comes from many guides at once, and each cell is
weighed by its chance under them all (Veach's balance heuristic), so it is unbiased whatever the guides are.

Rules:
- The guides depend neither on the components' order nor on their scales, and change smoothly with the rows.
  So an export, which reorders and rounds them, gives the same cells but for a few in a million.
- A part of the draws follows the margins, which bounds every cell's weight.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import Loss
from elastic_cp.model.scoring.heavy import LightCells
from elastic_cp.model.solvers.arithmetic import all_but_each
from elastic_cp.model.solvers.cells import Cells

GUIDED_PER_PLAIN = 3
"""Draws, for each that follows the margins."""
AT_ONCE = 32
"""Guides. Their chances take as much memory as factors of this rank."""
ROWS_AT_ONCE = 4096
FLATTENING = 0.7
"""Of a log link's guides, since a product of the modes' chances is narrower than the peak that it is on."""


class Guides(NamedTuple):
    chances: list[Array]
    """By mode, (rows, guides). Each column sums to 1."""
    streams: Sequence[int]
    """Which random numbers each guide draws with."""


def sample(
    loss: Loss,
    factors: Sequence[Array],
    weights: Array,
    plain: Sequence[Array],
    anchors: Array,
    draws: int,
    entropy: Sequence[int],
    light: LightCells | None = None,
) -> tuple[list[Array], Array]:
    """Cells, and the inverse of their chances: a row for each guide, and a column for each independent round.

    `plain` holds each mode's chances by the margins. Only a log link has `anchors`. Beside a giant nearly all
    of those draws fall on heavy cells, so as many as follow the margins go to the `light` ones alone.
    """
    used = np.flatnonzero(np.all([weights != 0, *(rows.any(axis=0) for rows in factors)], axis=0))

    def guides() -> Iterator[Guides]:
        """Made twice rather than kept."""
        if loss.log_link:
            return around(loss, factors, weights, anchors)
        return _components(factors, used, loss.absent_powers)

    guided = len(anchors) if loss.log_link else len(used) * len(loss.absent_powers)
    unguided, rounds = rounds_of(guided, draws, bool(light))
    parts = [_drawn(plain, unguided * rounds, [*entropy, 0])]
    for chances, streams in guides():
        for guide, stream in enumerate(streams):
            parts.append(_drawn([each[:, guide] for each in chances], rounds, [*entropy, 1, stream]))
    if light:
        parts.append(light.drawn(unguided * rounds, [*entropy, 2]))
    cells = [np.concatenate(rows) for rows in zip(*parts, strict=True)]

    total = unguided * np.prod([each[rows] for each, rows in zip(plain, cells, strict=True)], axis=0)
    if light:
        total += unguided * light.chances(cells)
    order = np.argsort(cells[0], kind="stable")
    starts = np.searchsorted(cells[0][order], np.arange(len(plain[0]) + 1))
    by_row = Cells(starts, np.column_stack([rows[order] for rows in cells[1:]]))
    for chances, _ in guides():
        total[order] += by_row.predict(chances[0], chances[1:], exactly=True)
    return cells, (len(total) // rounds / total).reshape(-1, rounds)


def rounds_of(guided: int, draws: int, has_light: bool) -> tuple[int, int]:
    """How many of a round's draws follow the margins, and how many rounds there are."""
    unguided = guided // GUIDED_PER_PLAIN + 1
    return unguided, max(2, draws // (guided + unguided * (1 + has_light)))


def _drawn(chances: Sequence[Array], count: int, entropy: Sequence[int]) -> list[Array]:
    random, cells = np.random.default_rng(entropy), []
    for each in chances:
        ends = np.cumsum(each, dtype=np.float64)
        cells.append(np.searchsorted(ends[:-1], ends[-1] * random.random(count), "right").astype(np.uint32))
    return cells


def _components(factors: Sequence[Array], used: Array, powers: Sequence[float]) -> Iterator[Guides]:
    """Each component's own cells. They share their random numbers, since their order is not known."""
    for stream, power in enumerate(powers):
        for first in range(0, len(used), AT_ONCE):
            some = used[first : first + AT_ONCE]
            sizes = (np.abs(rows[:, some], dtype=np.float32) for rows in factors)
            yield Guides(
                [_shares((each / each.max(axis=0)) ** power) for each in sizes], [stream] * len(some)
            )


def around(loss: Loss, factors: Sequence[Array], weights: Array, anchors: Array) -> Iterator[Guides]:
    """The exponential of a CP model has no components. A guide follows it along an anchor's fibres."""
    for first in range(0, len(anchors), AT_ONCE):
        some = anchors[first : first + AT_ONCE]
        rests = all_but_each([rows[at].astype(np.float64) for rows, at in zip(factors, some.T, strict=True)])
        chances = []
        for rows, rest in zip(factors, rests, strict=True):
            costs = np.empty((len(rows), len(some)), np.float32)
            for start in range(0, len(rows), ROWS_AT_ONCE):
                m = np.clip(rows[start : start + ROWS_AT_ONCE] @ (rest * weights).T, -80, 80)
                costs[start : start + ROWS_AT_ONCE] = loss.value(np.zeros(1), m) ** FLATTENING
            chances.append(_shares(costs))
        yield Guides(chances, range(first, first + len(some)))


def _shares(sizes: Array) -> Array:
    return np.asarray(sizes / sizes.sum(axis=0, dtype=np.float64), np.float32)
