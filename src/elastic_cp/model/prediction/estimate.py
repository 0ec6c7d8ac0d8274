"""A gain that was estimated from held-out entries, and how far off it may be."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array

DEVIATIONS = 2.0


class Estimate(NamedTuple):
    gain: float
    variance: float
    """From which entries were held out. It falls as more are."""
    noise: float = 0.0
    """The variance that would be left if all were, since the tensor is one draw."""
    doubt: float = 0.0
    """The size of a bias that it may have."""

    @property
    def error(self) -> float:
        return DEVIATIONS * math.sqrt(self.variance + self.noise) + self.doubt


def mean_of(estimates: Sequence[Estimate], count: int | None = None) -> Estimate:
    """Of estimates of one gain from different entries; or what `count` of their like would come to."""
    gain, variance, noise, doubt = (sum(each) / len(estimates) for each in zip(*estimates, strict=True))
    return Estimate(gain, variance / (count or len(estimates)), noise, doubt)


def chosen_noise(shape: Sequence[int]) -> float:
    """Of a dense table's optimism: what is added to it for spare components, and how far that may be off.

    A spare component is chosen for the noise that it fits, which no refit of the slices shows. It can gain
    the square of the sum of the sizes' roots, which bounds the noise's spectral norm, where a given one gains
    their sum. Up to half of that excess has been seen, so this is the middle of the range.
    """
    return (sum(map(math.sqrt, shape)) ** 2 / sum(shape) - 1) / 4


def scatter(terms: Array, sizes: Array) -> Array:
    """Each term's part in the variance of a sum that is scaled by the sum of the `sizes`."""
    return np.asarray((terms - sizes * (terms.sum() / (sizes.sum() or 1.0))) ** 2)
