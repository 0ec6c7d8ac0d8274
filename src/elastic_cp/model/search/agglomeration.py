"""Brings a Poisson model down to fewer components, by merging the pair that loses least, again and again."""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.kernel import column_sums, entropies

COMPARED_ROWS = 1 << 12
"""Leading rows of each mode, slices included, which are a fair sample."""


class Agglomeration:
    """Prices merges. Columns are kept as rows, each scaled to its component's part of all the counts."""

    def __init__(self, factors: list[Array], mass: Array) -> None:
        self._mass = mass / mass.sum() + 1e-12
        self._columns = []
        for rows in (each[:COMPARED_ROWS] for each in factors):
            columns = np.zeros((len(mass), -(-len(rows) // 16) * 16), np.float32)
            columns[:, : len(rows)] = (rows * (self._mass / (column_sums(rows) + 1e-30)).astype(np.float32)).T
            self._columns.append(np.vstack([columns, np.zeros_like(columns[:1])]))
        each = np.arange(len(mass))
        self._entropies = self._merged_entropies(each, np.full(len(mass), len(mass)))

    def costs(self, first: Array, second: Array) -> Array:
        """Estimates the rise in the loss for each count.

        In each mode the merged column loses the Jensen-Shannon divergence of the two. What a cell tells about
        which of the two it came from is given back, since the modes' divergences count it more than once.
        """
        one, other = self._mass[first], self._mass[second]
        choice = (one + other) * np.log(one + other) - one * np.log(one) - other * np.log(other)
        apart = self._entropies[:, first] + self._entropies[:, second]
        divergences = np.clip(self._merged_entropies(first, second) - apart + choice, 0, choice)
        return np.asarray(divergences.sum(axis=0) - choice * (1 - np.prod(1 - divergences / choice, axis=0)))

    def merge(self, keep: int, drop: int) -> None:
        self._mass[keep] += self._mass[drop]
        self._entropies[:, [keep]] = self._merged_entropies(np.array([keep]), np.array([drop]))
        for columns in self._columns:
            columns[keep] += columns[drop]

    def _merged_entropies(self, first: Array, second: Array) -> Array:
        return np.array([entropies(columns, first, second) for columns in self._columns])


def merged_down(own: Array, counts: list[Array], rank: int) -> list[Array]:
    """`own` has some slices' counts, and `counts` those of the other modes, which are merged."""
    size = own.shape[1]
    prices = Agglomeration([own, *counts], column_sums(counts[0]))
    costs = np.full((size, size), np.inf)
    first, second = np.triu_indices(size, 1)
    costs[first, second] = prices.costs(first, second)
    homes = np.arange(size)
    for _ in range(size - rank):
        keep, drop = sorted(divmod(int(costs.argmin()), size))
        prices.merge(keep, drop)
        homes[homes == drop] = keep
        costs[[keep, drop]] = costs[:, [keep, drop]] = np.inf
        others = np.setdiff1d(homes, [keep])
        costs[keep, others] = prices.costs(np.full(len(others), keep), others)
    mixture = (homes[:, None] == np.unique(homes)).astype(np.float32)
    return [rows @ mixture for rows in counts]
