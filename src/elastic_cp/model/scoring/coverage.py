"""Whether a log link's sample reaches all the peaks of its model, and how many anchors that takes.

A sample that never meets a peak cannot show that in its standard error. But the peaks lie at the data, so
more nonzeros than the anchors serve as witnesses: each tells how often the sample would draw its cell. As in
the Good-Turing estimate of unseen species, an anchor's own guide does not count for it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Score
from elastic_cp.model.losses import Loss
from elastic_cp.model.scoring import guides
from elastic_cp.model.scoring.anchors import MULTIPLES, Witnesses

LEAST_DRAWS_PER_ANCHOR = 32


class Coverage(NamedTuple):
    multiple: int
    """Of the usual number of anchors."""
    draws: int
    missed: Score = Score(0.0)
    """What the peaks that are still out of reach cost, as far as the witnesses tell."""


def coverage(
    loss: Loss,
    factors: Sequence[Array],
    weights: Array,
    plain: Sequence[Array],
    witnesses: Witnesses,
    costs: Array,
    draws: int,
    blocks: int,
    allowed: float,
) -> Coverage:
    """The fewest anchors that miss at most `allowed`. `costs` are those of the witnesses' cells if absent."""
    cells, done = witnesses.cells.T, 0
    by_margins = math.prod(each[rows].astype(np.float64) for each, rows in zip(plain, cells, strict=True))
    by_guides = np.zeros(len(costs))
    # Under both links a cell is nonzero with the chance 1 - exp(-cost), and so stands for absent ones too.
    costs = np.maximum(costs, 1e-300)
    own = witnesses.stands_for * costs
    with_absent = own / -np.expm1(-costs)

    def unseen(anchors: int, draws: int) -> Array:
        """For each witness, the chance that no block draws a cell that would weigh as much or more."""
        unguided, rounds = guides.rounds_of(anchors, draws, True)
        rarities = rounds * (unguided * by_margins + by_guides) / costs
        order, chances = np.argsort(rarities), np.empty(len(costs))
        with np.errstate(over="ignore"):
            chances[order] = np.exp(-blocks * np.cumsum((with_absent * rarities)[order]))
        return chances

    for multiple in MULTIPLES:
        anchors = witnesses.anchors(multiple)
        draws = max(draws, LEAST_DRAWS_PER_ANCHOR * len(anchors))
        further = guides.around(loss, factors, weights, anchors[done:])
        while (chances := unseen(len(anchors), draws)) @ with_absent > allowed:
            if (some := next(further, None)) is None:
                break
            pairs = zip(some.chances, cells, strict=True)
            added = np.asarray(math.prod(each[rows].astype(np.float64) for each, rows in pairs))
            np.fill_diagonal(added[done:], 0)
            by_guides += added.sum(axis=1)
            done += len(some.streams)
        else:
            return Coverage(multiple, draws)
    others = 1 - 1 / witnesses.stands_for
    least, likely = others * float(chances @ own), others * float(chances @ with_absent)
    # The blocks err alike, so their errors add up, and not just their variances.
    variance = blocks * ((likely - least) / 2) ** 2 + others * float(np.square(chances * with_absent).sum())
    return Coverage(multiple, draws, Score((least + likely) / 2, variance))
