"""Ties rows of a large mode together, so that a trial has few to learn: the quiet ones, or alike ones.

Rows are alike if the same slices use them. That is spectral clustering, as in Ng, Jordan and Weiss's "On
spectral clustering" (2001): k-means on the directions of the leading singular vectors of the normalised
counts of slices by rows.
"""

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.tournament import WIDE_ROWS, is_wide
from elastic_cp.model.solvers.cells import Cells, aligned
from elastic_cp.model.solvers.chunks import slices_holding

GROUPS = 150
"""For each mode that has over four times as many rows."""
BUSIEST = WIDE_ROWS // 2
"""Stay by themselves where the quiet rows are tied, in a wide mode."""
LEAST_HELD, MOST_HELD = 1 << 12, 1 << 17
"""The rows of a wide mode that a searcher holds."""
HELD_SQUARES = 0.9
"""A signed loss gains from a row by about the square of its margin. The held rows have this part of those."""
DIMENSIONS = 16
ROUNDS = 8
"""Of the power method, and then of k-means."""
ROWS_AT_ONCE = 1 << 14
"""Are compared with the centres, which takes 600 bytes for each."""
EMBEDDED = (160, 1 << 19)
"""The nonzeros that a mode is grouped by: for each of its rows, and at least."""
BYTES_PER_ROW = 20 * DIMENSIONS
"""The peak while a mode is grouped, whatever the rank."""
GLIMPSE = 16
"""With few rows to learn, more slices are worth more than all the entries of each. So the sample keeps only
every few entries, and at least so many of a mean slice's."""


class Grouping:
    """A sample, and the way between the tensor's rows and the sample's. Lists leave out the slice mode."""

    def __init__(self, sample: Block, margins: list[Array], groups: dict[int, Array]) -> None:
        """`groups` has each row's, for some modes."""
        self.sample, self.margins = sample, list(margins)
        self._groups: dict[int, tuple[Array, Array]] = {}
        """By mode, each row's group and its part of that group's counts."""
        if not groups:
            return
        sample = replace(sample, indices=sample.indices.copy(), values=np.ascontiguousarray(sample.values))
        for mode, own in groups.items():
            self.margins[mode] = np.bincount(own, margins[mode])
            parts = margins[mode] / (self.margins[mode][own] + 1e-30)
            self._groups[mode] = own, parts.astype(np.float32)[:, None]
            if sample.mask:
                mask = sample.mask.grouped(mode + (mode >= sample.slice_mode), own, parts)
                sample = replace(sample, mask=mask)
            sample.indices[:, mode] = own.astype(sample.indices.dtype)[sample.indices[:, mode]]
        sizes = list(map(len, self.margins))
        sizes.insert(sample.slice_mode, len(sample.starts) - 1)
        self.sample = replace(sample, sizes=tuple(sizes))

    def summed(self, counts: list[Array]) -> list[Array]:
        found = list(counts)
        for mode, (groups, _) in self._groups.items():
            found[mode] = _sums(groups, counts[mode], len(self.margins[mode]))
        return found

    def spread(self, counts: list[Array]) -> list[Array]:
        found = list(counts)
        for mode, (groups, parts) in self._groups.items():
            found[mode] = counts[mode][groups] * parts
        return found


def alike_rows_tied(sample: Block, margins: list[Array], random: np.random.Generator) -> Grouping:
    large = [n for n, margin in enumerate(margins) if len(margin) > 4 * GROUPS and len(sample.values)]
    sample = _thinned(sample) if large else sample
    groups = {n: _clustered(_embedded(sample, n, len(margins[n]), random), margins[n], random) for n in large}
    return Grouping(sample, margins, groups)


def quiet_rows_tied(sample: Block, margins: list[Array]) -> Grouping:
    large = {n: margin for n, margin in enumerate(margins) if len(margin) > WIDE_ROWS}
    return Grouping(
        sample, margins, {n: in_one_group(_busiest(m, BUSIEST), len(m)) for n, m in large.items()}
    )


def held_places(problem: Problem, margin: Array) -> Array:
    """The rows of a shared mode that a searcher holds."""
    if len(margin) <= WIDE_ROWS or not is_wide(problem):
        return np.arange(len(margin))
    if not loss_of(problem).signed:
        return _busiest(margin, MOST_HELD)
    squares = np.cumsum(np.square(np.sort(margin)[::-1] / margin.max()))
    enough = int(np.searchsorted(squares, HELD_SQUARES * squares[-1])) + 1
    return _busiest(margin, min(max(enough, LEAST_HELD), MOST_HELD))


def _busiest(margin: Array, count: int) -> Array:
    """In rising order, so that the leading ones are still a fair sample. Of equal ones, the first."""
    return np.sort(np.argsort(-margin, kind="stable")[:count])


def in_one_group(apart: Array, size: int) -> Array:
    """Each row's group, where all but these are in the last."""
    groups = np.full(size, len(apart))
    groups[apart] = np.arange(len(apart))
    return groups


def _thinned(sample: Block) -> Block:
    """A view."""
    stride = max(len(sample.values) // (len(sample.starts) * GLIMPSE), 1)
    indices, values = sample.indices[::stride], sample.values[::stride]
    return replace(sample, starts=-(-sample.starts // stride), indices=indices, values=values)


def _embedded(sample: Block, mode: int, size: int, random: np.random.Generator) -> Array:
    """A direction for each row. Roots keep a slice's habits, and busy slices and rows, from deciding all."""
    some = run_of_slices(sample, 0, slices_holding(sample, 0, max(EMBEDDED[0] * size, EMBEDDED[1])))
    cells, weights = Cells.of_one_mode(some, mode)
    np.sqrt(weights, out=weights)
    weights /= np.repeat(np.sqrt(cells.per_slice(weights) + np.float32(1e-30)), np.diff(cells.starts))

    def through_slices(vectors: Array) -> Array:
        return cells.through_slices(weights, aligned(vectors))

    degrees = through_slices(np.ones((size, 1), np.float32))
    scales = (degrees + np.median(degrees) + np.float32(1e-9)) ** -0.5
    vectors = random.standard_normal((size, DIMENSIONS), np.float32)
    for _ in range(ROUNDS):
        vectors = through_slices(vectors * scales) * scales
        squares, axes = np.linalg.eigh((vectors.T @ vectors).astype(np.float64))
        vectors = vectors @ (axes / np.sqrt(np.maximum(squares, 1e-7 * squares[-1] + 1e-30))).astype(
            np.float32
        )
    return _directions(vectors)


def _clustered(directions: Array, margin: Array, random: np.random.Generator) -> Array:
    centres = directions[np.argsort(random.standard_exponential(len(margin)) / (margin + 1e-30))[:GROUPS]]
    weighed = directions * (margin / margin.sum()).astype(np.float32)[:, None]
    runs = np.split(directions, range(ROWS_AT_ONCE, len(directions), ROWS_AT_ONCE))
    for _ in range(ROUNDS):
        groups = np.concatenate([(some @ centres.T).argmax(axis=1) for some in runs])
        centres = _directions(_sums(groups, weighed, GROUPS))
    return np.unique(groups, return_inverse=True)[1]


def _sums(groups: Array, rows: Array, count: int) -> Array:
    return np.column_stack([np.bincount(groups, column, count) for column in rows.T]).astype(np.float32)


def _directions(vectors: Array) -> Array:
    return np.asarray(vectors / (np.linalg.norm(vectors, axis=1, keepdims=True) + np.float32(1e-20)))
