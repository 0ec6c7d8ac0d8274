"""Local steps for a log link on a sparse block.

A slice's rates gather on a few cells, which its own few draws would seldom meet, and its Hessian is unlike
any other's. So a run of slices shares one large pool of cells, where the model is a matrix product. And the
Hessian is taken from the nonzeros, which lie where the rates do, and solved with by conjugate gradients.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.absent import Sampler
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import ENTRIES_PER_LABEL, Chunk
from elastic_cp.model.solvers.linear import conjugate_gradients
from elastic_cp.model.solvers.log_link import SampledLogLinkSteps
from elastic_cp.model.solvers.newton import System, Term
from elastic_cp.model.solvers.pool import Pool, other_gradients
from elastic_cp.model.solvers.steps import LEAST_STEP, NO_VALUE

POOL_SLICES = 128
POOL_DRAWS_PER_ENTRY = 48
"""Of the mean slice."""
LEAST_POOL_DRAWS = (256, 2048)
"""In a tensor with many slices, and in one with few."""
AFFORDABLE_CELLS = 1 << 23
"""Slices times draws, which decides between those."""
MOST_OWN_CELLS = 1024
"""Nonzeros of its shortest slices that a pool always holds. Such a slice's rates gather on its own cells.
Were they seldom drawn, every step between would raise them further."""
MOST_CAUTIOUS_POOLS = 8
"""When the loss has risen, the least pool grows up to so many times, since shorter steps leave its noise."""
MOST_POOL_NUMBERS = 1 << 21
"""Bounds draws times rank."""
ITERATIONS = 3
"""Of conjugate gradients."""
SHORTER_STEPS = (0.3, 0.09, 0.0)
FULL_REFIT_POOLS, FULL_REFIT_STEP = (1, 1, 1, 2, 2, 4, 8, 8), 0.5
"""A period that only refits can afford pools so many times as large, round by round, and so longer steps.
New rows are too far off to mind a small pool's noise, which would spoil trained ones (journal/limits.md)."""
JOLT = 4.0
"""A slice whose last move changed its model this many times as much as the median's has no momentum."""
HOT = 10.0
"""A slice that costs this many times its best level row is moved toward that, by `COOLING` at a time."""
COOLING = 0.15
MOST_COOLINGS = 20
UNSEEN_ROWS = 0.05
"""Of a typical size in every component, which a layer is taken to have beside its own."""
LARGEST_ODDS_COST = 4.0
"""For each 1 in a slice: a cell that is nearly sure to be 1 would cost much if it were absent."""


class PooledLogLinkSteps(SampledLogLinkSteps):
    pace = 1.0
    momentum = 0.9
    fine_step = LEAST_STEP
    damping = 1e-3
    change_per_pass = math.inf
    _caution = 1.0

    def adapt(self, worse: bool, caution: float) -> None:
        super().adapt(worse, caution)
        self._caution = caution

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._added: list[tuple[Chunk, Array]] = []

    def extrapolate_slices(self, rows: Array, before: Array, part: float) -> Array:
        # A seldom drawn cell can jolt a slice. Carried on, that move would take hundreds of passes to undo.
        moves = rows - before
        squares = row_dots(moves @ self._slice_hessian.moments.astype(np.float32), moves)
        moves[squares > JOLT**2 * np.median(squares)] = 0
        return np.asarray(rows + np.float32(part) * moves)

    def refit_efforts(self, final: bool) -> Sequence[int]:
        return [FULL_REFIT_POOLS[-1]] * self.full_refits if final else FULL_REFIT_POOLS

    def refit_alone(self, chunk: Chunk, rows: Array, step: float, effort: int) -> Array:
        step = max(step, FULL_REFIT_STEP) if effort == FULL_REFIT_POOLS[-1] else FULL_REFIT_STEP
        # Larger pools for fewer slices at a time take the usual memory.
        size, moved = POOL_SLICES * math.ceil(len(rows) / POOL_SLICES / effort), np.empty_like(rows)
        for first in range(0, len(rows), size):
            starts, run = chunk.nonzeros.starts[first : first + size + 1], slice(first, first + size)
            held = slice(starts[0], starts[-1])
            part = Chunk(
                Cells(starts - starts[0], chunk.nonzeros.indices[held]), chunk.x[held], chunk.first + first
            )
            moved[run] = self.refit(part, rows[run], step, effort)
        return moved

    def refit(self, chunk: Chunk, rows: Array, step: float, pool_scale: int = 1) -> Array:
        self._pools: list[Pool] = []  # The last chunk's, which would otherwise double the peak.
        level = self._level_rows(chunk)
        rows = (rows if rows.any() else level).copy()
        runs = [range(len(rows))[first : first + POOL_SLICES] for first in range(0, len(rows), POOL_SLICES)]
        self._pools = [self._draw_pool(chunk, rows, run, pool_scale) for run in runs]
        tiles = [
            (pool, tile) for pool, run in zip(self._pools, runs, strict=True) for tile in pool.tiles(run)
        ]
        surplus = self._surplus(chunk)
        counts = self._counts(chunk, chunk.x) + surplus

        costs, gradient = np.empty_like(counts), np.empty_like(rows)
        for pool, hot in tiles:
            self.check()
            for coolings_left in reversed(range(MOST_COOLINGS)):
                costs[hot], slopes = pool.evaluate(rows[hot])
                gradient[hot] = pool.slice_gradient(slopes)
                hot = hot[costs[hot] > HOT * counts[hot]]
                if not (len(hot) and coolings_left):
                    break
                rows[hot] += COOLING * (level[hot] - rows[hot])

        # The loss's other terms, from the nonzeros and the ridge, need no pool.
        penalty = self._slice_hessian.penalty
        rest = penalty * rows - chunk.nonzeros.sum_into_slices(chunk.x, self.others)
        if self.tilts:
            rest += self.tilts[0][chunk.first : chunk.first + len(rows)]
        move = max(step, LEAST_STEP) * self._slice_move(chunk, rows, gradient + rest, surplus)
        # The nonzeros understate the curvature of a slice whose rates are too high.
        move /= np.maximum(1, costs / counts / (LARGEST_ODDS_COST if self._loss.binary else 1))[:, None]
        return self._backtracked(tiles, rows, move, costs, row_dots(rest - penalty * move / 2, move))

    def _counts(self, chunk: Chunk, weights: Array) -> Array:
        return np.asarray(chunk.nonzeros.per_slice(weights) + np.float32(self._mean_value))

    def _current_sampler(self, entries: int) -> Sampler:
        """One costs as much as there are labels, so it serves at least a chunk's entries for each."""
        before, least = self._sampler, self._entries_served + ENTRIES_PER_LABEL * sum(map(len, self.others))
        sampler = super()._current_sampler(entries)
        if sampler is not before:
            self._rebuild_at = max(self._rebuild_at, least)
        return sampler

    def _draw_pool(self, chunk: Chunk, rows: Array, run: range, scale: int) -> Pool:
        self.check()
        sampler = self._current_sampler(int(np.ptp(chunk.nonzeros.starts[[run.start, run.stop]])))
        guide = self._slice_guide(rows[run.start : run.stop], sampler.mass).mean(axis=0, keepdims=True)
        least = np.clip(AFFORDABLE_CELLS / self._tensor_slices, *LEAST_POOL_DRAWS)
        cautious = LEAST_POOL_DRAWS[0] * min(1 / self._caution, MOST_CAUTIOUS_POOLS)
        draws = scale * max(POOL_DRAWS_PER_ENTRY * self._mean_entries, least, cautious)
        drawn, stands_for = sampler.draw(guide, np.array([min(draws, MOST_POOL_NUMBERS // rows.shape[1])]))
        return Pool(drawn, stands_for, self.others, self._loss, _of_shortest(chunk.nonzeros, run))

    def _slice_move(self, chunk: Chunk, rows: Array, gradient: Array, surplus: Array) -> Array:
        nonzeros, hessian, weights = chunk.nonzeros, self._slice_hessian, chunk.x
        if self._loss.binary:
            weights = 1 - self._loss.derivative(NO_VALUE, nonzeros.predict(rows, self.others))
        curvatures = self._counts(chunk, weights)

        def times_hessian(move: Array) -> Array:
            own = nonzeros.sum_into_slices(weights * nonzeros.predict(move, self.others), self.others)
            return np.asarray(own + hessian.times(move, self.slice_prior * curvatures + surplus))

        return conjugate_gradients(
            times_hessian,
            lambda rest: hessian.solve(rest, curvatures + surplus),
            gradient,
            ITERATIONS,
            row_dots,
        )

    def _backtracked(
        self, tiles: Sequence[tuple[Pool, Array]], rows: Array, move: Array, costs: Array, gains: Array
    ) -> Array:
        """Takes as much of each move as lowers the loss, and adds the result to its pool.

        `gains` are those of a whole move, in the terms that the pools leave out.
        """
        moved = rows - move
        for pool, tile in tiles:
            self.check()
            new_costs, slopes = pool.evaluate(moved[tile])
            worse = tile[~(new_costs <= costs[tile] + gains[tile])]
            for part in SHORTER_STEPS:
                if not len(worse):
                    break
                moved[worse] = rows[worse] - part * move[worse]
                new_costs, slopes[worse - tile[0]] = pool.evaluate(moved[worse])
                worse = worse[~(new_costs <= costs[worse] + part * gains[worse])]
            pool.add(slopes, moved[tile])
        return np.asarray(moved)

    def add(self, chunk: Chunk, rows: Array) -> None:
        super().add(chunk, rows)
        for parts in other_gradients(self._pools, self.others):
            for gradient, part in zip(self._gradients, parts, strict=True):
                gradient += part
        self._added.append((chunk, rows))

    def _terms_for_others(self, chunk: Chunk, rows: Array) -> list[Term]:
        return [Term(chunk.nonzeros, -chunk.x, NO_VALUE)]

    def _solve(self, systems: Sequence[System], fraction: float) -> list[Array]:
        """One Gauss-Newton step for all the other modes together, whose rows are stacked for it."""
        others = list(self.others)
        cuts = np.cumsum([len(other) for other in others])[:-1]

        def times_hessian(stacked: Array) -> Array:
            moves = np.split(stacked, cuts)
            # The Hessian that all rows share covers the directions that the nonzeros do not.
            parts = [s.hessian.times(m, s.curvatures) for s, m in zip(systems, moves, strict=True)]
            for chunk, rows in self._added:
                moved_alone = ([*others[:n], move, *others[n + 1 :]] for n, move in enumerate(moves))
                change = sum(chunk.nonzeros.predict(rows, each) for each in moved_alone)
                own = chunk.nonzeros.sum_into_others(chunk.x * change / fraction, rows, others)
                parts = [part + more for part, more in zip(parts, own, strict=True)]
            return np.vstack(parts)

        def precondition(stacked: Array) -> Array:
            pairs = zip(systems, np.split(stacked, cuts), strict=True)
            return np.vstack([system.hessian.solve(rest, system.curvatures) for system, rest in pairs])

        descent = np.vstack([system.descent for system in systems])
        if self.tilts:
            descent -= np.vstack(self.tilts[1:])
        move = conjugate_gradients(times_hessian, precondition, descent, ITERATIONS, _whole_dot)
        return np.split(move, cuts)


class TiltedLogLinkSteps(PooledLogLinkSteps):
    """Where blocks share their slices: one step a pass, on gradients that `training/consensus.py` tilts."""

    momentum = 0.8
    replicated_pace = 1.0
    slice_prior = 10.0
    """One block in many may know of a slice's steepest direction. A firm prior lets its tilt grow as fast."""
    exact = True

    def _moment(self, mode: int, rows: Array) -> Array:
        """A thin layer may hardly see a component, and would let it run away."""
        own = super()._moment(mode, rows)
        return np.asarray(own + np.eye(len(own)) * (UNSEEN_ROWS * np.diag(own).mean() / len(rows)))

    def _counts(self, chunk: Chunk, weights: Array) -> Array:
        """At least the block's share of the whole slice's, since it may hold none of a slice's nonzeros."""
        own = chunk.nonzeros.per_slice(weights)
        share = self.mean_cells[0][chunk.first : chunk.first + len(own)] * math.prod(map(len, self.others))
        return np.asarray(np.maximum(own, share), np.float32)

    def _row_curvatures(self, mode: int, fraction: float, rate: float) -> Array:
        """Likewise. A quiet block's own would let its tilt throw it further than the tilt had grown for."""
        cells = len(self.mean_cells[0]) * math.prod(map(len, self.others)) / len(self.others[mode])
        own = super()._row_curvatures(mode, fraction, rate)
        return np.asarray(np.maximum(own, self.mean_cells[mode + 1] * cells), np.float32)


def _of_shortest(nonzeros: Cells, run: range) -> Array:
    """The indices of those slices' cells, as far as they fit a pool."""
    starts = nonzeros.starts[run.start : run.stop + 1]
    lengths = np.diff(starts)
    order = np.argsort(lengths, kind="stable")
    chosen = np.zeros(len(lengths), bool)
    chosen[order[np.cumsum(lengths[order]) <= MOST_OWN_CELLS]] = True
    return np.asarray(nonzeros.indices[starts[0] : starts[-1]][np.repeat(chosen, lengths)])


def _whole_dot(first: Array, second: Array) -> Array:
    return np.asarray(row_dots(first, second).sum(keepdims=True))
