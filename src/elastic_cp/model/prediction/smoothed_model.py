"""The smoothed model, for losses whose factors are not negative. It gives no known cell a rate of zero.

A slice's row is drawn toward the tensor's own mix of components, and the model toward the product of the
margins. Both amounts are fixed: journal/predictive-fit.md says why.
"""

import numpy as np

from elastic_cp.model.block import Array

PRIOR_ENTRIES = 0.25
"""The weight of the tensor's mix in a slice's row, in mean nonzeros."""
MARGINS_SHARE = 0.03


def counted(weights: Array, ones: int | None) -> Array:
    """The components' parts of the margins. Odds of any size stand for no more than the `ones`."""
    if ones is None:
        return weights
    parts = np.minimum(weights, ones)
    return np.asarray(parts * min(1.0, ones / parts.sum()))


def smoothed_mix(counts: Array, shares: Array, mean_nonzero: float) -> Array:
    """Each slice's shares of the components, from its expected `counts` and the tensor's `shares`."""
    prior = PRIOR_ENTRIES * mean_nonzero
    return np.asarray((counts + prior * shares) / (counts.sum(axis=1, keepdims=True) + prior))


def blended(model: Array, null: Array | float) -> Array:
    return (1 - MARGINS_SHARE) * model + MARGINS_SHARE * null


def smoothed_odds(odds: Array, fullness: float) -> Array:
    """For a dense tensor, whose odds have no useful margins: near-certain cells would be all of them."""
    chances = blended(odds / (1 + odds), min(fullness, 1 - MARGINS_SHARE))
    return np.asarray(chances / (1 - chances))
