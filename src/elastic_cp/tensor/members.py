"""Counts the labels that belong to each component, and those that are a large part of it."""

import numpy as np

from elastic_cp.model.block import Array

HEAVY_SHARE = 0.05
MEMBER_SHARE = 0.35
"""Well away from the shares that a few taps make, such as the half of a commuter's mornings."""
_LABELS_AT_ONCE = 1 << 12
"""So that their counts stay in the cache."""


def memberships(counts: Array) -> Array:
    """`counts` has a row for each component."""
    return np.asarray(counts > MEMBER_SHARE * counts.sum(axis=0))


def tallied(shares: Array, weights: Array) -> Array:
    """(3, rank): the members, the heavy labels, and their share. Those of a factor's parts add up.

    `shares` has a row for each component.
    """
    tally = np.zeros((3, len(shares)))
    for first in range(0, shares.shape[1], _LABELS_AT_ONCE):
        are_members = memberships(shares[:, first : first + _LABELS_AT_ONCE] * weights[:, None])
        tally[0] += np.bitwise_count(np.packbits(are_members, axis=1)).sum(axis=1)
    for number in np.flatnonzero(shares.max(axis=1, initial=0) >= HEAVY_SHARE):
        heavy = shares[number][shares[number] >= HEAVY_SHARE]
        tally[1:, number] = len(heavy), heavy.sum()
    return tally
