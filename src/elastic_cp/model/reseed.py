"""A worker's side of reseeding: which components to merge and to split, and doing so."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Merge, Move, Split

OFFERED = 24
"""Merges in a report."""
COMPARED_PAIRS = 128
"""The most alike by a cheap measure. Only these have their cost worked out."""
COMPARED_ROWS = 4096
"""Leading rows of each mode, which are a fair sample."""
CUT = (0.15, 0.85)
"""The range of the part of an entry that a split gives to the new component."""


def _x_log_x(x: Array) -> Array:
    return np.asarray(x * np.log(x + 1e-30))


def columns_of(rows: Array) -> Array:
    """Scaled to sum to 1."""
    return np.asarray(rows / (rows.sum(axis=0) + 1e-30))


def merge_costs(columns: Sequence[Array], mass: Array, first: Array, second: Array) -> Array:
    """Estimates the rise in the loss from merging each pair of components. Columns sum to 1.

    In each mode the merged column loses the Jensen-Shannon divergence of the two. What a cell tells about
    which of the two it came from is given back, since the modes' divergences count it more than once.
    """
    together = mass[first] + mass[second] + 1e-30
    part = np.clip(mass[first] / together, 1e-6, 1 - 1e-6).astype(np.float32)
    choice = -_x_log_x(part) - _x_log_x(1 - part)
    lost, untold = np.zeros(len(first)), np.ones(len(first))
    for rows in columns:
        apart = _x_log_x(rows).sum(axis=0)
        merged = _x_log_x(rows[:, first] * part + rows[:, second] * (1 - part)).sum(axis=0)
        divergence = np.maximum(part * apart[first] + (1 - part) * apart[second] - merged, 0)
        lost += divergence
        untold *= 1 - np.minimum(divergence / choice, 1)
    return np.asarray(together * (lost - choice * (1 - untold)))


def rank_merges(factors: Sequence[Array], mass: Array) -> tuple[Merge, ...]:
    mass = columns_of(mass)
    columns = [columns_of(rows[:COMPARED_ROWS]) for rows in factors]
    roots = [np.sqrt(rows) for rows in columns]
    # einsum, since a matrix product could start a pool of threads in a process that has one core.
    overlap = np.sum([np.einsum("ir,is->rs", root, root) for root in roots], axis=0)
    first, second = np.triu_indices(len(mass), 1)
    lighter = mass[first] * mass[second] / (mass[first] + mass[second] + 1e-30)
    alike = np.argsort(lighter * (len(columns) - overlap[first, second]))[:COMPARED_PAIRS]
    first, second = first[alike], second[alike]
    costs = merge_costs(columns, mass, first, second)
    return tuple(Merge(int(first[i]), int(second[i]), float(costs[i])) for i in np.argsort(costs)[:OFFERED])


def rank_splits(gains: Array) -> tuple[Split, ...]:
    return tuple(Split(int(component), float(gains[component])) for component in np.argsort(-gains))


def guess_splits(shared: Sequence[Array], mass: Array) -> tuple[Split, ...]:
    """Without a measurement: a component that stands for two patterns is heavy, and spread widely."""
    entropy = -np.sum([_x_log_x(columns_of(rows)).sum(axis=0) for rows in shared], axis=0)
    return tuple(
        Split(component, None) for component in np.argsort(-np.log(mass + 1e-30) - entropy / 2).tolist()
    )


def apply_moves(counts: Array, moves: Sequence[Move], layer: tuple[int, int] | None) -> Array:
    """Reseeds one mode's expected counts, into a new array.

    Each row is split at random, alike on every block of the (mode, layer); without a layer, in halves.
    """
    counts = counts.copy()
    for move in moves:
        cut: Array | float = 0.5
        if layer is not None:
            cut = np.random.default_rng([move.seed, *layer]).uniform(*CUT, len(counts))
        counts[..., move.keep] += counts[..., move.drop]
        counts[..., move.drop] = counts[..., move.split] * cut
        counts[..., move.split] *= 1 - cut
    return counts
