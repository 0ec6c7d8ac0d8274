"""How much a count varies when nothing has changed, as a multiple of counting noise.

Counts are taken to be quasi-Poisson. Their dispersion is pooled among labels of like size, and moved towards
a label's own by empirical Bayes, as in Smyth (2004), "Linear models and empirical Bayes methods for assessing
differential expression in microarray experiments". See journal/comparing-counts.md.
"""

from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from elastic_cp import libraries
from elastic_cp.errors import IS_ONLY_THE_CLIENT
from elastic_cp.model.block import Array

TELLING = 10
"""A smaller count says little about a ratio."""
POOL = 30
"""The degrees of freedom that a class of sizes needs. Smaller classes are joined."""
MOST_POOLED = 20_000
LEAST_FREEDOM, PRIOR_FREEDOM = 3.0, (4.0, 20.0)
"""The second bounds what the pool counts for beside a label's own weeks."""
TINY = 1e-30
_POWERS = np.linspace(0, 1, 5)
"""From counts that come in lumps to counts that vary by a share."""
_OUTLIER, _QUARTILE = 3.1, 0.6745


class Variation(NamedTuple):
    """A dispersion, and the degrees of freedom with which it is known."""

    dispersion: Array
    doubt: Array
    """The sum of each part's square over its degrees of freedom (Satterthwaite, 1946)."""

    def at_least(self, dispersion: Array, freedom: Array) -> "Variation":
        """With another estimate, which takes in all that this one does and maybe more."""
        more = np.where(freedom > 0, np.maximum(dispersion - self.dispersion, 0), 0)
        return Variation(self.dispersion + more, self.doubt + more**2 / np.maximum(freedom, 1))

    @property
    def freedom(self) -> Array:
        return np.asarray((self.dispersion**2 / (self.doubt + TINY)).clip(LEAST_FREEDOM, 1e6))

    def score(self, t: Array) -> Array:
        """The normal deviate that is as rare as Student's `t` (Wallace, 1959)."""
        n = self.freedom
        return np.asarray(np.sign(t) * (8 * n + 1) / (8 * n + 3) * np.sqrt(n * np.log1p(t**2 / n)))

    def t(self, score: float) -> Array:
        n = self.freedom
        return np.asarray(np.sqrt(n * np.expm1((score * (8 * n + 3) / (8 * n + 1)) ** 2 / n)))


def median_of(values: Array, axis: int) -> Array:
    """Of those that are not NaN, and with the axis kept. Where all are, it is NaN without a warning."""
    is_empty = np.isnan(values).all(axis, keepdims=True)
    return np.where(is_empty, np.nan, np.nanmedian(np.where(is_empty, 0.0, values), axis, keepdims=True))


def least_score(chance: float) -> float:
    """What a normal deviate exceeds, either way, with this chance."""
    return -NormalDist().inv_cdf(chance / 2)


def deviates(after: Array, before: Array, times: Array, margin: Array | float = 0.0) -> Array:
    """The signed root of the deviance of two Poisson counts, of which `before` is a mean of so many `times`.

    Each is first moved towards the other by `margin`.
    """
    earlier, share = before * times, 1 / (1 + times)
    both = after + earlier
    gap = after - both * share
    after = after - np.sign(gap) * np.minimum(np.abs(gap), margin)
    deviance = sum(
        own * np.log((own + TINY) / (both * part + TINY))
        for own, part in ((after, share), (np.maximum(both - after, 0), 1 - share))
    )
    return np.asarray(np.sign(gap) * np.sqrt(2 * np.maximum(deviance, 0)))


class Pool(NamedTuple):
    """For each class of sizes, from the smallest: a dispersion of 1 + excess · (size / least) ^ power."""

    least: Array
    excess: Array
    power: Array
    freedom: Array

    def at(self, sizes: Array) -> tuple[Array, Array]:
        """The dispersions, with their degrees of freedom."""
        if not len(self.least):
            return np.ones(sizes.shape), np.zeros(sizes.shape)
        own = np.searchsorted(self.least[1:], sizes, "right")
        growth = np.maximum(sizes / self.least[own], 1) ** self.power[own]
        return 1 + self.excess[own] * growth, self.freedom[own]


def pooled(squares: Array, freedom: Array, sizes: Array, *, may_grow: bool = True) -> Pool:
    """From each label's mean square of deviates. Outliers are left out, since they may be real changes."""
    rows = np.flatnonzero((freedom > 0) & (sizes > 0))
    squares, freedom, sizes = (
        each.ravel()[rows].astype(np.float64, copy=False) for each in (squares, freedom, sizes)
    )
    powers = _POWERS if may_grow else _POWERS[:1]
    found = [_of_a_class(squares[own], freedom[own], sizes[own], powers) for own in _classes(sizes, freedom)]
    return Pool(*np.reshape(found, (-1, 4)).T)


def moderated(squares: Array, freedom: Array, sizes: Array, at: Array) -> tuple[Array, Array]:
    """The dispersion of each label, were it of the size `at`, with its degrees of freedom."""
    pool = pooled(squares, freedom, sizes)
    ratios = squares / pool.at(sizes)[0]
    dispersion, known = pool.at(at)
    is_telling = (sizes >= TELLING) & (freedom >= 2)
    prior = PRIOR_FREEDOM[bool(is_telling.sum() >= TELLING or not is_telling.any())]
    if is_telling.sum() >= TELLING:  # The more labels differ beyond chance, the less the pool says of one.
        low, high = np.log(np.quantile(ratios[is_telling], [0.25, 0.75]) + TINY)
        half = np.median(freedom[is_telling]) / 2
        beyond = ((high - low) / 2 / _QUARTILE) ** 2 - 1 / half - 1 / (4 * half**2)
        prior = float(np.clip(2 / max(beyond, TINY) + 1, *PRIOR_FREEDOM))
    weight = np.minimum(prior, np.maximum(known - freedom, 0))
    return dispersion * (weight + freedom * ratios) / (weight + freedom + TINY), weight + freedom


def _classes(sizes: Array, freedom: Array) -> list[Array]:
    """Their rows. Each spans a factor of two, or as much more as it needs."""
    octaves = np.floor(np.log2(sizes.clip(0.25))).astype(np.int8)
    classes, rest = list[Array](), np.empty(0, np.intp)
    for octave in np.unique(octaves)[::-1]:
        own = np.flatnonzero(octaves == octave)
        rest = np.append(rest, own[:: 1 + len(own) // MOST_POOLED])
        if freedom[rest].sum() >= POOL and len(rest) >= TELLING:
            classes, rest = [rest, *classes], rest[:0]
    if len(rest) >= TELLING or not classes:
        return [rest, *classes] if len(rest) else []
    return [np.append(classes[0], rest), *classes[1:]]


def _of_a_class(squares: Array, freedom: Array, sizes: Array, powers: Array) -> tuple[float, ...]:
    """A row of the pool. The power is the largest that the likelihood does not speak against.

    The excess starts from the lower quartile, and grows until it has taken in all but the outliers.
    """

    spread, least = 2 / (9 * freedom), max(sizes.min(), TINY)

    def quantile(deviate: float) -> Array:
        """Of a mean square (Wilson and Hilferty, 1931)."""
        root = 1 - spread + deviate * np.sqrt(spread)
        return np.asarray(root * root * root)

    most, shapes = quantile(_OUTLIER), np.exp(np.log(sizes / least) * powers[:, None])
    rank, part = divmod((len(sizes) - 1) / 4, 1)
    ordered = np.sort((squares / quantile(-_QUARTILE) - 1) / shapes)[:, int(rank) : int(rank) + 2]
    found = np.zeros((len(powers), 3))
    found[:, 0] = (ordered[:, 0] + part * (ordered[:, -1] - ordered[:, 0])).clip(0)
    for own, out in zip(shapes, found, strict=True):
        (portable_fit if IS_ONLY_THE_CLIENT else native_fit)(squares, freedom, most, own, out)
    best = np.flatnonzero(found[:, 1] <= found[:, 1].min() + 1)[-1]
    return least, found[best, 0], powers[best], max(found[best, 2], 1)


def native_fit(squares: Array, freedom: Array, most: Array, shapes: Array, found: Array) -> None:
    library = libraries.load("client", "dispersion")
    libraries.call(library, "dispersion_fit", squares, freedom, most, shapes, len(shapes), found)


def portable_fit(squares: Array, freedom: Array, most: Array, shapes: Array, found: Array) -> None:
    """As dispersion.c, for the client, which has no C."""
    excess = found[0]
    for _ in range(12):
        dispersion = 1 + excess * shapes
        is_kept = squares <= most * dispersion
        weights = is_kept * freedom * shapes / dispersion**2
        last, excess = excess, max(weights @ (squares - 1), 0) / (1e-30 + weights @ shapes)
        if abs(excess - last) <= 1e-6 * excess:
            break
    dispersion = 1 + excess * shapes
    misfit = (np.minimum(squares / dispersion, most) + np.log(dispersion)) @ freedom
    found[:] = excess, misfit, is_kept @ freedom
