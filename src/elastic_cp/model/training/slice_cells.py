"""Cells that stand for all those of any one slice. No choice depends on the slices that come with it."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.arithmetic import row_chances


def keys_of(cells: Array) -> Array:
    """One for each row of indices, however many cells a slice has. They sort as the rows do."""
    return np.ascontiguousarray(cells, ">u4").view(f"V{4 * cells.shape[1]}").ravel()


def every_cell(sizes: Sequence[int]) -> tuple[Array, Array]:
    return np.indices(sizes, np.uint32).reshape(len(sizes), -1).T, np.ones(math.prod(sizes))


def cells_around(nonzeros: Array, most: int) -> Array:
    """Every mixture of one slice's labels, where its model is highest. If too many, just its nonzeros."""
    labels = [np.unique(each) for each in nonzeros.T]
    if math.prod(map(len, labels)) > most:
        return np.unique(nonzeros, axis=0)
    return np.stack(np.meshgrid(*labels), axis=-1).reshape(-1, len(labels))


def with_own(chosen: Array, stands_for: Array, own: Array) -> tuple[Array, Array]:
    """A slice's own cells stand for themselves, or its model could grow there at no cost."""
    keys, stands_for = keys_of(chosen), np.r_[stands_for, np.ones(len(own))]
    places = np.searchsorted(keys, keys_of(own)) % len(keys)
    stands_for[places[keys[places] == keys_of(own)]] = 0
    return np.r_[chosen, own], stands_for


def cells_for(margins: Sequence[Array], used: Array, values: Array, most: int) -> tuple[Array, Array]:
    """At most so many cells in rising order, and how many each stands for.

    A model peaks where the fitted slices had `values`, which is at the `used` cells. So the heaviest of those
    stand for themselves, and the others are drawn by the margins.
    """
    sizes = [len(margin) for margin in margins]
    if math.prod(sizes) <= most:
        return every_cell(sizes)
    _, firsts, places = np.unique(keys_of(used), return_index=True, return_inverse=True)
    heavy = used[firsts[np.argsort(-np.bincount(places, values), kind="stable")[: most // 2]]]
    random, draws, chances = np.random.default_rng(0), most - len(heavy), list(map(row_chances, margins))
    points = (np.arange(draws) + 1 / 2) / draws
    drawn = np.column_stack([random.permutation(np.searchsorted(np.cumsum(q)[:-1], points)) for q in chances])
    stands_for = 1 / draws / np.prod([q[at] for q, at in zip(chances, drawn.T, strict=True)], axis=0)
    stands_for *= ~np.isin(keys_of(drawn), keys_of(heavy))
    cells = np.concatenate([heavy, drawn]).astype(np.uint32)
    _, firsts, places = np.unique(keys_of(cells), return_index=True, return_inverse=True)
    return cells[firsts], np.bincount(places, np.r_[np.ones(len(heavy)), stands_for]).astype(np.float32)
