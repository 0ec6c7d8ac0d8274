"""Ties together the rows of a large mode that the same slices use, so that a trial has few rows to learn.

It is spectral clustering, as in Ng, Jordan and Weiss's "On spectral clustering" (2001): k-means on the
directions of the leading singular vectors of the normalised counts of slices by rows.
"""

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.solvers.cells import Cells

GROUPS = 150
"""For each mode that has over four times as many rows."""
DIMENSIONS = 16
ROUNDS = 8
"""Of the power method, and then of k-means."""
ROWS_AT_ONCE = 1 << 14
"""Are compared with the centres, which takes 600 bytes for each."""
SLICES_AT_ONCE = 1 << 19
"""Have their directions in memory, at 64 bytes each."""
BYTES_PER_ROW = 20 * DIMENSIONS
"""The peak while a mode is grouped, whatever the rank."""
GLIMPSE = 16
"""With few rows to learn, more slices are worth more than all the entries of each. So the sample keeps only
every few entries, and at least so many of a mean slice's."""


class Grouping:
    """A sample, and the way between the tensor's rows and the sample's. Lists leave out the slice mode."""

    def __init__(self, sample: Block, margins: list[Array], random: np.random.Generator | None) -> None:
        """Without `random`, every row stays by itself."""
        self.sample, self.margins = sample, list(margins)
        self._groups: dict[int, tuple[Array, Array]] = {}
        """By mode, each row's group and its part of that group's counts."""
        large = [mode for mode, margin in enumerate(margins) if len(margin) > 4 * GROUPS]
        if not (random and large and len(sample.values)):
            return
        sample = _thinned(sample)
        found = [_clustered(_embedded(sample, n, len(margins[n]), random), margins[n], random) for n in large]
        # Only now, since a node may have no room for the copy beside what `_embedded` takes.
        sample = replace(sample, indices=sample.indices.copy(), values=np.ascontiguousarray(sample.values))
        for mode, groups in zip(large, found, strict=True):
            margin = margins[mode]
            self.margins[mode] = np.bincount(groups, margin)
            parts = margin / (self.margins[mode][groups] + 1e-30)
            self._groups[mode] = groups, parts.astype(np.float32)[:, None]
            if sample.mask:
                mask = sample.mask.grouped(mode + (mode >= sample.slice_mode), groups, parts)
                sample = replace(sample, mask=mask)
            sample.indices[:, mode] = groups.astype(sample.indices.dtype)[sample.indices[:, mode]]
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


def _thinned(sample: Block) -> Block:
    """A view."""
    stride = max(len(sample.values) // (len(sample.starts) * GLIMPSE), 1)
    indices, values = sample.indices[::stride], sample.values[::stride]
    return replace(sample, starts=-(-sample.starts // stride), indices=indices, values=values)


def _counts(sample: Block, mode: int) -> tuple[Cells, Array]:
    """Of the slices by that mode's rows."""
    rows = sample.indices[:, mode]
    begins = np.append(True, rows[1:] != rows[:-1])
    begins[sample.starts[sample.starts < len(rows)]] = True
    firsts = np.flatnonzero(begins)
    cells = Cells(np.searchsorted(firsts, sample.starts), rows[firsts].astype(np.uint32)[:, None])
    return cells, np.add.reduceat(sample.values, firsts, dtype=np.float32)


def _embedded(sample: Block, mode: int, size: int, random: np.random.Generator) -> Array:
    """A direction for each row. Roots keep a slice's habits, and busy slices and rows, from deciding all."""
    cells, weights = _counts(sample, mode)
    np.sqrt(weights, out=weights)
    weights /= np.repeat(np.sqrt(cells.per_slice(weights) + np.float32(1e-30)), np.diff(cells.starts))

    def through_run(vectors: Array, first: int) -> Array:
        starts = cells.starts[first : first + SLICES_AT_ONCE + 1]
        run, own = (
            Cells(starts - starts[0], cells.indices[starts[0] : starts[-1]]),
            weights[starts[0] : starts[-1]],
        )
        return run.sum_into_others(own, run.sum_into_slices(own, [vectors]), [vectors])[0]

    def through_slices(vectors: Array) -> Array:
        sums = through_run(vectors, 0)
        for first in range(SLICES_AT_ONCE, len(cells.starts) - 1, SLICES_AT_ONCE):
            sums += through_run(vectors, first)
        return sums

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
