"""What a Gaussian model would lose without a component, once the components most like it took over its part.

A component's own squares do not tell. Where two components share one pattern, or three share two, each is
large and yet one is spare. So the model less a component is fitted to the model itself, by alternating least
squares. Its new columns are mixtures of the old ones, so this needs only each mode's Gram matrix.
"""

import ctypes
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array
from elastic_cp.model.solvers.arithmetic import all_but_each

MOST_HEIRS = 7
"""One less than `MEMBERS` in native/sparing/sparing.c."""
MOST_SWEEPS = 30
SETTLED = 2e-4
"""A component's sweeps end when its price falls by less than this part of the mean component's squares."""
DAMPING = 1e-4
ALIKE = 0.1
"""An heir that is less alike takes over nothing."""


class Handovers(NamedTuple):
    """For each of some components, how the model does without it."""

    prices: Array
    """The squares of the model's change."""
    members: Array
    """(components, heirs + 1): the component, and then its heirs."""
    mixtures: Array
    """(modes, components, heirs + 1, heirs): the heirs' new columns in terms of the members' old ones."""


def mixtures_down_to(grams: Sequence[Array], rank: int) -> list[Array]:
    """For each mode, the columns of a model of that rank in terms of the old ones."""
    mixed = np.array([np.eye(len(gram)) for gram in grams])
    while (excess := mixed.shape[2] - rank) > 0:
        _, members, mixtures = cheapest(list(mixed.mT @ np.array(grams) @ mixed), excess)
        for place, (spared, *heirs) in enumerate(members.tolist()):
            mixed[:, :, heirs] = mixed[:, :, (spared, *heirs)] @ mixtures[:, place]
        mixed = np.delete(mixed, members[:, 0], axis=2)
    return list(mixed)


def cheapest(grams: Sequence[Array], count: int) -> Handovers:
    """Those of the `count` cheapest components that can be spared together, the cheapest first."""
    likeness = _likeness(grams)
    prices, members, mixtures = _hand_over(grams, likeness)
    chosen: list[int] = []
    for component in np.argsort(prices)[:count]:
        # Of two alike components, each may be cheap only because the other stays.
        if (likeness[component, chosen] < ALIKE).all():
            chosen.append(component)
    return Handovers(prices[chosen], members[chosen], mixtures[:, chosen])


def _likeness(grams: Sequence[Array]) -> Array:
    """For each pair, their cosine if the mode in which they differ most is left out."""
    lengths = [np.sqrt(np.diag(gram) + 1e-300) for gram in grams]
    cosines = [np.abs(gram / each[:, None] / each) for gram, each in zip(grams, lengths, strict=True)]
    likeness: Array = np.max(all_but_each(cosines), axis=0)
    np.fill_diagonal(likeness, np.inf)
    return likeness


def _hand_over(grams: Sequence[Array], likeness: Array) -> Handovers:
    """Each component on its own, all in one batch."""
    heirs = min(MOST_HEIRS, int(np.count_nonzero(likeness >= ALIKE, axis=1).max()) - 1)
    members = np.argsort(-likeness, axis=1)[:, : heirs + 1]
    alike = np.take_along_axis(likeness, members, axis=1) >= ALIKE
    old = np.array([gram[members[:, :, None], members[:, None, :]] for gram in grams])
    old *= alike[:, :, None] & alike[:, None, :] | np.eye(heirs + 1, dtype=bool)
    old = np.pad(old, [(0, 0)] * 2 + [(0, MOST_HEIRS - heirs)] * 2)
    mixtures, kept = np.zeros(old.shape) + np.eye(MOST_HEIRS + 1, k=1), np.empty(len(members))
    whole = old.prod(axis=0).sum(axis=(1, 2))
    tolerance = SETTLED * np.prod([np.diag(gram) for gram in grams], axis=0).mean()
    library, damping = libraries.load("model", "sparing"), ctypes.c_double(DAMPING)
    limits = MOST_SWEEPS, ctypes.c_double(tolerance)
    libraries.call(
        library, "fit_heirs", len(grams), len(members), heirs, damping, *limits, old, mixtures, kept
    )
    return Handovers(whole - kept, members, mixtures[..., :heirs, : heirs + 1].mT)
