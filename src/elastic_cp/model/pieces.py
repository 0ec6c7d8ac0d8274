"""Cuts a block's heavy slices into pieces, which the Poisson replica treats as slices of their own.

Mini-batches, the probe, the sample and a period that meets its deadline all take a run of consecutive slices
as a fair sample of the block. One heavy slice breaks that: a run has all of it or none. So its entries are
dealt at random into pieces, and those are spread evenly among the other slices.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.poisson import PoissonReplica
from elastic_cp.model.problem import Problem

PIECE_ENTRIES_PER_COMPONENT = 64
"""A piece has a row of its own, which must rest on enough entries to be close to the whole slice's."""
HEAVY_TIMES_MEAN = 16
HEAVY_PART_OF_BLOCK = 1 / 64


def count_pieces(problem: Problem, block: Block) -> Array:
    """For each slice. One, unless it is long for this tensor and also a notable part of its block."""
    lengths = np.diff(block.starts)
    mean_length = problem.totals.nnz / problem.shape[problem.slice_mode]
    heavy = lengths > max(HEAVY_TIMES_MEAN * mean_length, HEAVY_PART_OF_BLOCK * len(block.values))
    pieces = lengths // (PIECE_ENTRIES_PER_COMPONENT * problem.settings.rank)
    return np.where(heavy, np.maximum(pieces, 1), 1)


def needs_pieces(problem: Problem, block: Block) -> bool:
    """A ridge is not linear in a row, so with one the pieces' rows would not add up to the slice's."""
    return not problem.settings.ridge and bool((count_pieces(problem, block) > 1).any())


class Pieces:
    """A copy of a block in which slice i has become `counts[i]` slices."""

    def __init__(self, whole: Block, counts: Array) -> None:
        slices, lengths = len(counts), np.diff(whole.starts)
        self._first = np.cumsum(counts) - counts
        origin = np.repeat(np.arange(slices), counts)
        piece_of_entry = np.repeat(self._first, lengths)
        position = (origin + 0.5) / slices
        parts = np.ones(len(origin))
        random = np.random.default_rng(0)
        for heavy in np.flatnonzero(counts > 1):
            entries = slice(*whole.starts[heavy : heavy + 2])
            pieces = slice(self._first[heavy], self._first[heavy] + counts[heavy])
            dealt = random.permutation(lengths[heavy]) % counts[heavy]
            piece_of_entry[entries] += dealt
            position[pieces] = (np.arange(counts[heavy]) + random.random()) / counts[heavy]
            sums = np.bincount(dealt, whole.values[entries])
            parts[pieces] = sums / sums.sum()

        order = np.argsort(position, kind="stable")
        self._place = np.argsort(order)
        self._origin, self._parts = origin[order], parts[order]
        place_of_entry = self._place[piece_of_entry]
        entry_order = np.argsort(place_of_entry, kind="stable")
        sizes = list(whole.sizes)
        sizes[whole.slice_mode] = len(origin)
        self.block = replace(
            whole,
            sizes=tuple(sizes),
            starts=np.concatenate([[0], np.cumsum(np.bincount(place_of_entry, minlength=len(origin)))]),
            indices=whole.indices[entry_order],
            values=whole.values[entry_order],
        )

    def spread(self, rows: Array) -> Array:
        """From a row or a number for each slice, one for each piece, in proportion to its values."""
        return np.asarray((rows[self._origin].T * self._parts.astype(rows.dtype)).T, order="C")

    def gather(self, rows: Array) -> Array:
        """Adds up the rows of each slice's pieces."""
        return np.add.reduceat(rows[self._place], self._first)


class PiecewiseReplica:
    """Trains on the pieces. Refits and scores see whole slices, so a result is exact."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._mode = block.slice_mode
        self._pieces = Pieces(block, count_pieces(problem, block))
        self._whole = PoissonReplica(problem, index, block, margins)
        self._cut = PoissonReplica(problem, index, self._pieces.block, self._spread(margins))

    def score(self, factors: list[Array]) -> Score:
        return self._whole.score(factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        if plan.refit:
            return self._whole.train(plan, factors, stopped)
        proposals, report = self._cut.train(plan, self._spread(factors), stopped)
        if (own := proposals[self._mode]) is not None:
            proposals[self._mode] = replace(own, rows=self._pieces.gather(own.rows))
        return proposals, report

    def _spread(self, by_mode: list[Array]) -> list[Array]:
        return [
            self._pieces.spread(rows) if mode == self._mode else rows for mode, rows in enumerate(by_mode)
        ]
