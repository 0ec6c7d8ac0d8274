"""Local steps for the losses whose model is a logarithm: of a rate, or of odds.

A slice's rates gather on a few cells, which its own few draws would seldom meet, and its Hessian is unlike
any other's. So alike slices share one large pool of cells, where the model is a matrix product. A block
that is small or nearly dense has all its cells in the pool. The Hessian is taken from the nonzeros, which lie
where the rates do, and solved with by conjugate gradients. `prior.py` keeps the optimum finite.
"""

import math
from collections.abc import Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import PoissonLog
from elastic_cp.model.null_model import full_margins
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.absent import EveryCell, Sampler
from elastic_cp.model.solvers.arithmetic import row_chances, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import ENTRIES_PER_LABEL, Chunk, other_sizes
from elastic_cp.model.solvers.linear import conjugate_gradients
from elastic_cp.model.solvers.newton import NewtonSteps, System, Term
from elastic_cp.model.solvers.peaks import CLIMBING_SLICES, Peaks, are_vast
from elastic_cp.model.solvers.pool import Pool, alike_groups, chances_of_mixing, labels_mixed, other_gradients
from elastic_cp.model.solvers.prior import Prior
from elastic_cp.model.solvers.steps import LEAST_STEP, NO_VALUE, pools_whole_slices, takes_whole_passes
from elastic_cp.model.solvers.units import ridge_in_units

EXTREME_SHARE = 0.3
"""The share of draws that go to the components' extremes. The rest follow the margins."""
LEVEL_ROUNDS = 3
"""With a ridge, the best way to spread a level over the components depends on that level."""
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
THOROUGH_POOLS = 8
"""Those that confirm convergence are so many times the usual."""
MOST_POOL_NUMBERS = 1 << 21
"""Bounds draws times rank."""
ITERATIONS = 3
"""Of conjugate gradients. Beside `EXACT_PRIOR`, a slice needs one less."""
EXACT_STEP, EXACT_PRIOR = 0.5, 0.5
"""Where no cell is drawn: the part of its move that a slice takes, beyond which the momentum swings, and the
weight of the Hessian that all rows share."""
HESSIAN_ENTRIES_PER_ROW = 1000
"""The other modes' Hessian is taken from so many of a mini-batch's nonzeros, where it has far more."""
SETTLED = {False: 1e-3, True: 0.1}
"""For each count, the gain of a round that ends a refit with no draws: by whether training follows."""
SHORTER_STEPS = (0.3, 0.09, 0.0)
ROUNDING = 1e-7
FULL_REFIT_POOLS, FULL_REFIT_STEP = (1, 1, 1, 2, 2, 4, 8, 8), 0.5
"""A period that only refits can afford pools so many times as large, round by round, and so longer steps.
New rows are too far off to mind a small pool's noise, which would spoil trained ones (journal/limits.md)."""
LAST_REFIT_POOLS = (2, 2, 2, 2, 4, 4, 8, 8)
EXAMPLES, EXAMPLE_POOLS = 200, (1,) * 8 + (2, 4)
"""Slices that are solved first, for the others to start from, and the pools of their rounds."""
JOLT = 4.0
"""A slice whose last move changed its model this many times as much as the median's has no momentum."""
HOT = 10.0
"""A slice that costs this many times its best level row is moved toward that, by `COOLING` at a time."""
COOLING = 0.15
MOST_COOLINGS = 20
MOMENTUM_RETURN = 0.1
"""For each step that raises no peak too far."""
UNSEEN_ROWS = 0.05
"""Of a typical size in every component, which a layer is taken to have beside its own."""
LARGEST_ODDS_COST = 4.0
"""For each 1 in a slice: a cell that is nearly sure to be 1 would cost much if it were absent."""


class LogLinkSteps(NewtonSteps):
    _loss: PoissonLog
    pace = replicated_pace = 1.0
    momentum = 0.9
    fine_step = LEAST_STEP
    damping = 1e-3
    _caution = _shared_prior = 1.0
    _peaks: Peaks | None = None
    """While one has lately outgrown its slice."""

    def __init__(
        self,
        loss: PoissonLog,
        problem: Problem,
        block: Block,
        margins: Sequence[Array],
        random: np.random.Generator,
    ) -> None:
        """`margins` are by mode, for the block's rows."""
        super().__init__(loss, ridge_in_units(problem), block, problem.blocks, random)
        modes = sorted(range(len(margins)), key=lambda mode: mode != block.slice_mode)
        self._tensor_slices = max(1, block.sizes[block.slice_mode] * problem.blocks)
        self._chances = [row_chances(margins[mode]).astype(np.float32) for mode in modes[1:]]
        null, observed = full_margins(block, margins, problem), block.mask.observed if block.mask else 1
        self._prior = Prior(problem, [null[mode] * observed for mode in modes[1:]], block.values)
        self.pooled = pools_whole_slices(problem)
        self.knows_losses, self._least_scale = self.pooled, THOROUGH_POOLS if problem.thorough else 1
        is_whole = self.listed or self.pooled
        self._whole_slice = EveryCell(other_sizes(block)).cells(1) if is_whole else None
        self._is_vast = not is_whole and are_vast(other_sizes(block), problem.totals.nnz)
        self._mean_value = problem.totals.total / problem.totals.nnz / loss.unit
        self.mean_cells = [
            (margins[mode] / loss.unit + self._mean_value) * (problem.shape[mode] / math.prod(problem.shape))
            for mode in modes
        ]
        self.noisy, self._private = not is_whole, problem.has_private_slices
        if self.pooled:
            self.slice_prior = self._shared_prior = EXACT_PRIOR
            self.exact = takes_whole_passes(problem)
            self.fine_step = 1.0 if self.exact else self.fine_step
        if not self._private:
            # One block in many may know of a slice's steepest direction. A firm hold lets its tilt keep up.
            self.exact, self.momentum, self.slice_prior = True, 0.8, 10.0
            self.largest_growth = math.inf  # A step that is cut short would let its tilt wind up.
        self._full_momentum = self.momentum

    def adapt(self, worse: bool, caution: float) -> None:
        super().adapt(worse, caution)
        self._caution = caution

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._prior.begin(others)
        self._peaks = self._peaks and Peaks(others, self._random)
        self._examples: tuple[Array, Array] | None = None
        self._extremes = [np.abs(other).max(axis=0) + np.float32(1e-20) for other in others]
        self._added: list[tuple[Chunk, Array]] = []
        self._added_entries = 0
        self._gained = self._counted = 0.0
        self._were_new = False

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        """Tilts grow by these, and swing if that is more than the steps are held by."""
        own, *shared = super().curvatures(rows, others)
        return [own, *(self._shared_prior * each for each in shared)]

    def prior_costs(self, rows: Array) -> Array:
        return self._prior.costs(rows)

    def extrapolate_slices(self, rows: Array, before: Array, part: float) -> Array:
        # A seldom drawn cell can jolt a slice. Carried on, that move would take hundreds of passes to undo.
        moves = rows - before
        squares = row_dots(moves @ self._slice_hessian.moments.astype(np.float32), moves)
        moves[squares > JOLT**2 * np.median(squares)] = 0
        return np.asarray(rows + np.float32(part) * moves)

    def refit_efforts(self, final: bool) -> Sequence[int]:
        return LAST_REFIT_POOLS if final else FULL_REFIT_POOLS

    def refit_alone(self, chunk: Chunk, rows: Array, step: float, effort: int) -> Array:
        step = max(step, FULL_REFIT_STEP) if effort == FULL_REFIT_POOLS[-1] else FULL_REFIT_STEP
        if self.pooled:
            return self._stepped(chunk, rows, 1.0)
        # Larger pools for fewer slices at a time take the usual memory.
        size, moved = POOL_SLICES * math.ceil(len(rows) / POOL_SLICES / effort), np.empty_like(rows)
        for first in range(0, len(rows), size):
            run = slice(first, first + size)
            moved[run] = self._stepped(chunk.part(run), rows[run], step, effort)
        return moved

    def end_round(self, final: bool) -> bool:
        is_settled = self._gained < SETTLED[self._were_new and not final] * self._counted
        self._gained = self._counted = 0.0
        return self.pooled and is_settled

    def refit_hurriedly(self, chunk: Chunk, rows: Array, step: float, effort: int) -> Array:
        return rows if rows.any() else self._first_rows(chunk, self._level_rows(chunk))

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        return self._stepped(chunk, rows, step * (EXACT_STEP if self.pooled else 1))

    def _stepped(self, chunk: Chunk, rows: Array, step: float, pool_scale: int = 1) -> Array:
        self._pools: list[Pool] = []  # The last chunk's, which would otherwise double the peak.
        level = self._level_rows(chunk)
        self._were_new |= not rows.any()
        rows = rows.copy() if rows.any() else self._first_rows(chunk, level)
        chunk = self._linearised(chunk, rows)
        groups = (
            [np.arange(len(rows))]
            if self._whole_slice
            else alike_groups(self._prior.whitened(rows), POOL_SLICES)
        )
        self._pools = [self._draw_pool(chunk, rows, group, pool_scale) for group in groups]
        tiles = [
            (pool, tile)
            for pool, group in zip(self._pools, groups, strict=True)
            for tile in pool.tiles(group)
        ]
        surplus = self._surplus(chunk)
        counts = self._counts(chunk, chunk.x) + surplus

        self._counted += float(counts.sum())
        costs, gradient = np.empty(len(rows)), np.empty_like(rows)
        for pool, hot in tiles:
            self.check()
            for coolings_left in reversed(range(MOST_COOLINGS)):
                costs[hot], gradient[hot] = pool.by_slice(rows[hot], hot)
                hot = hot[costs[hot] > HOT * counts[hot]]
                if not (len(hot) and coolings_left):
                    break
                rows[hot] += COOLING * (level[hot] - rows[hot])

        # The loss's other terms, from the nonzeros, the ridge and the prior, need no pool.
        penalty = self._slice_hessian.penalty
        rest = penalty * rows - chunk.nonzeros.sum_into_slices(chunk.x, self.others)
        of_prior, holds = self._prior.slice_gradient(rows)
        rest += of_prior
        if self.tilts and not self._private:
            rest += self.tilts[0][chunk.first : chunk.first + len(rows)]
        move = max(step, LEAST_STEP) * self._slice_move(chunk, rows, gradient + rest, surplus, holds)
        # The nonzeros understate the curvature of a slice whose rates are too high.
        move /= np.maximum(1, costs / counts / (LARGEST_ODDS_COST if self._loss.binary else 1))[:, None]
        bend = penalty * move + self._prior.times_hessian(move, holds)
        moved = self._backtracked(tiles, rows, move, costs, row_dots(rest - bend / 2, move))
        return self._peaks.lowered(moved, rows, self._ceilings(chunk)) if self._peaks else moved

    def _ceilings(self, chunk: Chunk) -> Array:
        """The model at which one absent cell would make each slice hot."""
        costs = HOT * (self._counts(chunk, chunk.x) + self._surplus(chunk))
        return np.asarray(costs if self._loss.binary else self._loss.model_for(costs))

    def _linearised(self, chunk: Chunk, rows: Array) -> Chunk:
        """A 1 counts in full, but a pool has only its cell's weight. The rest of its slope comes off it."""
        if chunk.observed is None or not self._loss.binary:
            return chunk
        chances = self._loss.derivative(NO_VALUE, chunk.nonzeros.predict(rows, self.others))
        return replace(chunk, x=chunk.x - (1 - chunk.observed) * chances)

    def _first_rows(self, chunk: Chunk, level: Array) -> Array:
        """A level row needs many rounds. So each slice starts as whichever solved one suits it best."""
        if not self._private or self._ridge or (len(level) < 4 * EXAMPLES and self._examples is None):
            return level.copy()
        if self._examples is None:
            self._examples = self._solved(chunk.part(slice(0, EXAMPLES)), level[:EXAMPLES])
        examples, masses = self._examples
        constant, counts = self._level(chunk)
        sums = chunk.nonzeros.sum_into_slices(chunk.x, self.others)
        # Each is brought to the slice's own total, so that only the nonzeros and the prior tell them apart.
        shapes = examples - np.log(masses)[:, None] * constant
        best = (sums @ shapes.T - self._prior.costs(examples).astype(np.float32)).argmax(axis=1)
        rows = shapes[best] + np.log(counts)[:, None] * constant
        return np.where((row_dots(sums, rows - level) > 0)[:, None], rows, level)

    def _solved(self, chunk: Chunk, rows: Array) -> tuple[Array, Array]:
        """The rows of a few slices near their optimum, and the sum of each one's rates."""
        for effort in EXAMPLE_POOLS:
            rows = self._stepped(chunk, rows, 1.0 if self.pooled else FULL_REFIT_STEP, effort)
        pool, self._pools = self._draw_pool(chunk, rows, np.arange(len(rows)), FULL_REFIT_POOLS[-1]), []
        return rows, np.concatenate(
            [pool.by_slice(rows[tile], tile)[0] for tile in pool.tiles(np.arange(len(rows)))]
        )

    def _level_rows(self, chunk: Chunk) -> Array:
        """Rows that give each slice about its best constant everywhere. Rows of zeros would give it 1."""
        constant, rates = self._level(chunk)
        levels = self._loss.model_for(rates) - math.log(math.prod(map(len, self.others)))
        return np.asarray(levels[:, None] * constant, np.float32)

    def _level(self, chunk: Chunk) -> tuple[Array, Array]:
        """Rows whose model is about 1 everywhere, and the sum of each slice's rates at their best multiple.

        That is its count, unless a ridge pulls the rates toward 1.
        """
        counts, hessian = chunk.nonzeros.per_slice(chunk.x) + 0.1, self._slice_hessian
        means = [
            np.average(other, axis=0, weights=self._row_weights(n)) for n, other in enumerate(self.others)
        ]
        mean = np.prod(means, axis=0)[None]
        if not self._ridge:
            return hessian.solve(mean, np.ones(1, np.float32)), counts
        at_zero = math.prod(map(len, self.others)) / self._loss.unit
        rates = np.full(len(counts), at_zero)
        for _ in range(LEVEL_ROUNDS):
            constant = hessian.solve(np.ones((len(counts), 1)) * mean, rates)
            constant /= (constant * mean).sum(axis=1, keepdims=True) + 1e-300
            bend = np.square(constant) @ hessian.penalty + 1e-100
            # The level m is best where at_zero * exp(m) + bend * m is the count.
            rates = bend * _wright_omega(np.log(at_zero / bend) + counts / bend)
        return constant, rates

    def _surplus(self, chunk: Chunk) -> Array:
        """By how much a ridge keeps each slice's rates, and so its curvature, above its count."""
        if not self._ridge:
            return NO_VALUE
        return np.asarray(
            np.maximum(self._level(chunk)[1] - chunk.nonzeros.per_slice(chunk.x), 0), np.float32
        )

    def _guides(self) -> list[Array]:
        """An exponential of a CP model is no CP model. The first column follows the margins instead."""
        return [
            chances[:, None]
            * np.hstack([np.ones((len(other), 1), np.float32), np.square(other / extremes) ** 2])
            for chances, other, extremes in zip(self._chances, self.others, self._extremes, strict=True)
        ]

    def _slice_guide(self, rows: Array, mass: Array) -> Array:
        reach = np.square(rows * np.prod(self._extremes, axis=0)) + 1e-12
        reach *= EXTREME_SHARE / reach.sum(axis=1, keepdims=True)
        return np.hstack([np.full((len(rows), 1), 1 - EXTREME_SHARE, np.float32), reach])

    def _slice_curvatures(self, chunk: Chunk, terms: Sequence[Term]) -> Array:
        counts = chunk.nonzeros.per_slice(chunk.x) + self._mean_value * (self._mean_entries + 1) / 4
        return np.asarray(counts + self._surplus(chunk) + self._prior.weight)

    def _add_curvatures(self, terms: Sequence[Term]) -> None:
        pass

    def _row_curvatures(self, mode: int, fraction: float, rate: float) -> Array:
        """At least the block's share. A quiet block's own would let its tilt throw it too far."""
        cells = len(self.mean_cells[0]) * math.prod(map(len, self.others)) / len(self.others[mode])
        own = self._row_weights(mode) * (self._slice_curvature / fraction)
        return np.asarray(np.maximum(own, self.mean_cells[mode + 1] * cells), np.float32)

    def _row_weights(self, mode: int) -> Array:
        """Quiet rows count for more than their data, which makes their noisy steps shorter."""
        return np.asarray(self._chances[mode] + 1 / len(self._chances[mode]))

    def _moment(self, mode: int, rows: Array) -> Array:
        """A thin layer may hardly see a component, and would let it run away."""
        own = super()._moment(mode, rows)
        unseen = 0.0 if self._private else UNSEEN_ROWS * np.diag(own).mean() / len(rows)
        return np.asarray(own + unseen * np.eye(len(own)))

    def _counts(self, chunk: Chunk, weights: Array) -> Array:
        """Of a shared slice, at least the block's share, since it may hold none of the nonzeros."""
        own = chunk.nonzeros.per_slice(weights)
        if self._private:
            return np.asarray(own + np.float32(self._mean_value))
        share = self.mean_cells[0][chunk.first : chunk.first + len(own)] * math.prod(map(len, self.others))
        return np.asarray(np.maximum(own, share), np.float32)

    def _current_sampler(self, entries: int) -> Sampler:
        """One costs as much as there are labels, so it serves at least a chunk's entries for each."""
        before, least = self._sampler, self._entries_served + ENTRIES_PER_LABEL * sum(map(len, self.others))
        sampler = super()._current_sampler(entries)
        if sampler is not before:
            self._rebuild_at = max(self._rebuild_at, least)
        return sampler

    def _whole_pool(self, chunk: Chunk, others: Sequence[Array]) -> Pool:
        assert self._whole_slice
        return Pool.of_all(self._whole_slice, others, self._loss).of_slices(self._block, chunk.first)

    def _draw_pool(self, chunk: Chunk, rows: Array, group: Array, scale: int) -> Pool:
        self.check()
        if self._whole_slice:
            return self._whole_pool(chunk, self.others)
        nonzeros, sure = _nonzeros_of(chunk.nonzeros, group)
        if self._peaks:
            sure = np.vstack([sure, self._peaks.of(rows[group])])
        sampler = self._current_sampler(len(nonzeros))
        guide = self._slice_guide(rows[group], sampler.mass).mean(axis=0, keepdims=True)
        least = np.clip(AFFORDABLE_CELLS / self._tensor_slices, *LEAST_POOL_DRAWS)
        cautious = LEAST_POOL_DRAWS[0] * min(1 / self._caution, MOST_CAUTIOUS_POOLS)
        draws = max(scale, self._least_scale) * max(
            POOL_DRAWS_PER_ENTRY * self._mean_entries, least, cautious
        )
        count = np.array([min(draws, MOST_POOL_NUMBERS // rows.shape[1]) // 2])
        drawn, stands_for = sampler.draw(guide, count)
        if len(nonzeros):
            indices = np.vstack([drawn.indices, labels_mixed(nonzeros, int(count[0]), self._random)])
            drawn = Cells(np.array([0, len(indices)]), indices)
            expected = sampler.expected(drawn, guide, count) + count * chances_of_mixing(nonzeros, indices)
            stands_for = (1 / np.maximum(expected, 1e-30)).astype(np.float32)
        return Pool.of_draws(drawn, stands_for, self.others, self._loss, sure).of_slices(
            self._block, chunk.first
        )

    def _slice_move(self, chunk: Chunk, rows: Array, gradient: Array, surplus: Array, holds: Array) -> Array:
        nonzeros, hessian, weights = chunk.nonzeros, self._slice_hessian, chunk.x
        if self._loss.binary:
            weights = 1 - self._loss.derivative(NO_VALUE, nonzeros.predict(rows, self.others))
        curvatures = self._counts(chunk, weights)

        def times_hessian(move: Array) -> Array:
            own = nonzeros.times_hessians(weights, move, self.others)
            own = own + self._prior.times_hessian(move, holds)
            return np.asarray(own + hessian.times(move, self.slice_prior * curvatures + surplus))

        return conjugate_gradients(
            times_hessian,
            lambda rest: hessian.solve(rest, curvatures + surplus + holds[:, 0]),
            gradient,
            ITERATIONS - self.pooled,
            row_dots,
        )

    def _backtracked(
        self, tiles: Sequence[tuple[Pool, Array]], rows: Array, move: Array, costs: Array, gains: Array
    ) -> Array:
        """Takes as much of each move as lowers the loss, and adds the result to its pool.

        `gains` are those of a whole move, in the terms that the pools leave out.
        """
        moved, self._empty_costs = rows - move, np.empty_like(costs)
        for pool, tile in tiles:
            self.check()
            self._empty_costs[tile], sums = pool.by_cell(moved[tile], tile)
            worse = shortened = tile[~(self._empty_costs[tile] <= (1 + ROUNDING) * costs[tile] + gains[tile])]
            self._gained += float(
                np.nansum(np.maximum(costs[tile] + gains[tile] - self._empty_costs[tile], 0))
            )
            is_mild = self._empty_costs[worse].sum() <= HOT * costs[tile].sum()
            if len(worse) and is_mild:
                sums -= pool.by_cell(moved[worse], worse)[1]
            for part in SHORTER_STEPS:
                if not len(worse):
                    break
                moved[worse] = rows[worse] - part * move[worse]
                self._empty_costs[worse] = pool.by_slice(moved[worse], worse)[0]
                worse = worse[~(self._empty_costs[worse] <= costs[worse] + part * gains[worse])]
            if not is_mild:  # What those slices added has drowned the rest.
                sums = pool.by_cell(moved[tile], tile)[1]
            elif len(shortened):
                sums += pool.by_cell(moved[shortened], shortened)[1]
            pool.add(sums)
        return np.asarray(moved)

    def add(self, chunk: Chunk, rows: Array) -> None:
        super().add(chunk, rows)
        for parts in chain(other_gradients(self._pools, self.others), [self._prior.other_gradients(rows)]):
            for gradient, part in zip(self._gradients, parts, strict=True):
                gradient += part
        if not self.pooled or self._added_entries < HESSIAN_ENTRIES_PER_ROW * sum(map(len, self.others)):
            self._added.append((chunk, rows))
        self._added_entries += len(chunk.x)

    def refitted_losses(self, chunk: Chunk, rows: Array) -> Array:
        m = chunk.nonzeros.predict(rows, self.others)
        return np.asarray(self._empty_costs + self._beyond_empty(chunk, m))

    def null_losses(self, chunk: Chunk, means: Sequence[Array]) -> Array:
        """The null model's logarithm is a model too, with a component for each mode."""
        logs = [np.log(each + 1e-300) for each in means]
        rows, *others = (np.where(np.arange(len(logs)) == n, each, 1) for n, each in enumerate(logs))
        rows[:, 0] += math.log(self._loss.unit)
        pool = self._whole_pool(chunk, others)
        costs = np.concatenate([pool.by_slice(rows[t], t)[0] for t in pool.tiles(np.arange(len(rows)))])
        return np.asarray(costs + self._beyond_empty(chunk, chunk.nonzeros.predict(rows, others)))

    def _beyond_empty(self, chunk: Chunk, m: Array) -> Array:
        costs = np.multiply(-chunk.x, m, dtype=np.float64)
        if chunk.observed is not None and self._loss.binary:
            costs += (1 - chunk.observed) * self._loss.value(NO_VALUE, m)
        return chunk.nonzeros.per_slice(costs)

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        # Taking the scale's part out of a gradient would spread the busy rows' noise over the quiet ones.
        moves = super().finish(fraction, rate, [1.0] * len(scale_shares))
        if self._is_vast and self._added:
            self._curb(moves, rate)
        return moves

    def _curb(self, moves: Sequence[Array], rate: float) -> None:
        """The momentum would carry a peak past this check, so it returns only as steps pass it."""
        random = self._random.spawn(1)[0]
        part = CLIMBING_SLICES / sum(len(rows) for _, rows in self._added)
        sample = []
        for chunk, rows in self._added:
            some = random.permutation(len(rows))[: math.ceil(part * len(rows))]
            sample.append((rows[some], self._ceilings(chunk)[some]))
        rows, ceilings = map(np.concatenate, zip(*sample, strict=True))
        if (peaks := Peaks(self.others, random)).curb(moves, rate, rows, ceilings):
            self._peaks, self.momentum = peaks, 0.0
        else:
            self.momentum = min(self.momentum + MOMENTUM_RETURN, self._full_momentum)
            self._peaks = self._peaks if self.momentum < self._full_momentum else None

    def _terms_for_others(self, chunk: Chunk, rows: Array) -> list[Term]:
        return [Term(chunk.nonzeros, -self._linearised(chunk, rows).x, NO_VALUE)]

    def _solve(self, systems: Sequence[System], fraction: float) -> list[Array]:
        """One Gauss-Newton step for all the other modes together, whose rows are stacked for it."""
        others = list(self.others)
        fraction *= (1 + sum(len(chunk.x) for chunk, _ in self._added)) / (1 + self._added_entries)
        cuts = np.cumsum([len(other) for other in others])[:-1]

        def times_hessian(stacked: Array) -> Array:
            moves = np.split(stacked, cuts)
            # The Hessian that all rows share covers the directions that the nonzeros do not.
            parts = [
                s.hessian.times(m, self._shared_prior * s.curvatures)
                for s, m in zip(systems, moves, strict=True)
            ]
            for chunk, rows in self._added:
                moved_alone = ([*others[:n], move, *others[n + 1 :]] for n, move in enumerate(moves))
                change = sum(chunk.nonzeros.predict(rows, each) for each in moved_alone)
                own = chunk.nonzeros.sum_into_others(chunk.x * change / fraction, rows, others)
                parts = [part + more for part, more in zip(parts, own, strict=True)]
            return np.vstack(parts)

        def precondition(stacked: Array) -> Array:
            pairs = zip(systems, np.split(stacked, cuts), strict=True)
            moves = [system.hessian.solve(rest, system.curvatures) for system, rest in pairs]
            return np.vstack(self.of_free_modes(moves))

        descent = np.vstack([system.descent for system in systems])
        if self.tilts:
            descent -= np.vstack(self.tilts[1:])
        move = conjugate_gradients(times_hessian, precondition, descent, ITERATIONS, _whole_dot)
        return np.split(move, cuts)


def _nonzeros_of(nonzeros: Cells, slices: Array) -> tuple[Array, Array]:
    """The indices of those slices' cells, and of the shortest slices' as far as they fit a pool."""
    lengths = nonzeros.starts[slices + 1] - nonzeros.starts[slices]
    order = np.argsort(lengths, kind="stable")
    ends = np.cumsum(lengths[order])
    indices = nonzeros.indices[
        np.repeat(nonzeros.starts[slices[order] + 1] - ends, lengths[order]) + np.arange(ends[-1])
    ]
    return indices, indices[: ends[ends <= MOST_OWN_CELLS].max(initial=0)]


def _wright_omega(z: Array) -> Array:
    """The w for which w + log(w) is z, by Newton's method on its logarithm, from above."""
    u = np.log(np.maximum(z, 1))
    for _ in range(5):
        u -= (np.exp(u) + u - z) / (np.exp(u) + 1)
    return np.asarray(np.exp(u))


def _whole_dot(first: Array, second: Array) -> Array:
    return np.asarray(row_dots(first, second).sum(keepdims=True))
