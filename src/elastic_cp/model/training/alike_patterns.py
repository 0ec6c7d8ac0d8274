"""Divides a dense slice among patterns that are too alike for EM, which would need up to millions of steps.

It is a primal-dual interior point method in float64, with a fixed start and number of steps. Whether a slice
gets it, and what comes of it, depend on that slice alone.
"""

import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block

DENSE, MANY = 0.5, 1000
"""The part of the mean pattern that lies on a slice's entries, and its total if the values are counts. With
less, noise hides what EM leaves undone."""
SLOW = 0.05
"""The part of the way that a step of EM goes in its slowest direction."""
STEPS, CENTERING, LEAST_GAP = 30, 0.2, 1e-14
AT_ONCE, MOST_NUMBERS = 1 << 20, 1 << 25
"""Entries times the rank: of a batch, and of a slice, which must fit in memory."""


def shares(
    run: Block,
    shared: Sequence[Array],
    mean_patterns: Sequence[Array],
    observed: Array,
    stopped: Callable[[], bool],
) -> Iterator[tuple[Array, Array]]:
    """Some of the slices that need it, and their shares. A mean pattern sums to 1 over all labels.

    The shares are of what was observed, which is that part of each slice's patterns.
    """
    rank, lengths = shared[0].shape[1], np.diff(run.starts)
    of_long = np.flatnonzero(np.repeat(is_long := lengths >= 2 * rank, lengths))
    masses = math.prod(mean.take(at) for mean, at in zip(mean_patterns, run.indices[of_long].T, strict=True))
    owners, values = (
        np.repeat(np.flatnonzero(is_long), lengths[is_long]),
        run.values[of_long].astype(np.float64),
    )
    covered, totals, fractions = (
        np.bincount(owners, each, len(lengths)) for each in (masses, values, values != np.rint(values))
    )
    can_tell = (covered >= DENSE) & ((totals >= MANY) | (fractions > 0))
    dense = np.flatnonzero(can_tell & (lengths * rank <= MOST_NUMBERS))
    for length in np.unique(lengths[dense]):
        alike = dense[lengths[dense] == length]
        for slices in np.array_split(alike, min(len(alike), len(alike) * length * rank // AT_ONCE + 1)):
            if stopped():
                return
            entries = run.starts[slices, None] + np.arange(length)
            x, chances = run.values[entries].astype(np.float64), np.ones((len(slices), length, rank))
            for rows, at in zip(shared, run.indices.T, strict=True):
                chances *= rows[at[entries]]
            x /= x.sum(axis=1, keepdims=True)
            chances /= observed[slices, None]
            chances /= chances.mean(axis=2, keepdims=True)
            is_slow = np.linalg.eigvalsh(_gram(chances, x))[:, 0] < SLOW * rank
            yield slices[is_slow], _optimum(x[is_slow], chances[is_slow])


def _optimum(x: Array, chances: Array) -> Array:
    """Of `sum(mix) - x @ log(chances @ mix)` for each slice, over mixes that are not negative."""
    rank = chances.shape[2]
    mix, slack = np.full((len(x), rank), 1 / rank), np.ones((len(x), rank))
    for _ in range(STEPS):
        model = (chances @ mix[..., None])[..., 0]
        descent = ((x / model)[:, None] @ chances)[:, 0] - 1
        gap = np.maximum(CENTERING * (mix * slack).mean(axis=1, keepdims=True), LEAST_GAP)
        system = _gram(chances, x / model**2) + np.eye(rank) * (slack / mix)[:, None]
        move = np.linalg.solve(system, (descent + gap / mix)[..., None])[..., 0]
        mix, slack = _inside(mix, move), _inside(slack, gap / mix - slack - slack / mix * move)
    return np.asarray(mix / mix.sum(axis=1, keepdims=True))


def _gram(chances: Array, weights: Array) -> Array:
    return np.asarray((chances * weights[..., None]).swapaxes(1, 2) @ chances)


def _inside(rows: Array, move: Array) -> Array:
    """Moved as far as leaves a hundredth of every entry."""
    return np.asarray(rows + move / np.maximum((-move / rows).max(axis=1, keepdims=True) / 0.99, 1))
