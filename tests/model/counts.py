"""Small count tensors drawn from a known model."""

import numpy as np


def draw_factors(shape, rank, seed):
    """Sparse columns that sum to 1."""
    random = np.random.default_rng(seed)
    return [random.dirichlet(np.full(size, 0.15), rank).T for size in shape]


def draw_counts(factors, events, seed):
    """Distinct coordinates, and how many of the events fell on each."""
    random = np.random.default_rng(seed)
    rank = factors[0].shape[1]
    cells = [
        np.stack([random.choice(len(rows), events // rank, p=rows[:, r]) for rows in factors], axis=1)
        for r in range(rank)
    ]
    coords, counts = np.unique(np.concatenate(cells), axis=0, return_counts=True)
    return coords, counts.astype(np.float64)


def poisson_loss(factors, coords, values):
    factors = [rows.astype(np.float64) for rows in factors]
    model = np.prod([rows[coords[:, mode]] for mode, rows in enumerate(factors)], axis=0).sum(axis=1)
    return np.prod([rows.sum(axis=0) for rows in factors], axis=0).sum() - values @ np.log(model + 1e-10)


def cosines(first, second):
    """Between every column of one matrix and every column of the other."""
    return (first / np.linalg.norm(first, axis=0)).T @ (second / np.linalg.norm(second, axis=0))
