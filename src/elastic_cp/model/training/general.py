"""The replica for every loss but Poisson: a period of local steps, and the proposal that it ends in."""

import functools
import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.doubts import SPLIT, may_be_degenerate, squares_of
from elastic_cp.model.exchange import Plan, ProgressEstimate, Proposal, Report, Score
from elastic_cp.model.losses import loss_of
from elastic_cp.model.paging.paged import mapped, pieces_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.zeros import AllCells
from elastic_cp.model.solvers.cells import aligned, denormals_flushed, on_threads
from elastic_cp.model.solvers.choice import steps_for
from elastic_cp.model.solvers.chunks import Chunker, other_sizes
from elastic_cp.model.solvers.ill_conditioned_steps import IllConditionedSteps
from elastic_cp.model.solvers.steps import LEAST_STEP
from elastic_cp.model.solvers.units import scaled, unit_of, values_unit
from elastic_cp.model.training import block_loss, turns
from elastic_cp.model.training.budget import Budget
from elastic_cp.model.training.consensus import Consensus
from elastic_cp.model.training.merge_rule import center_rate, pack_share
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.progress_estimator import ProgressEstimator

ENTRIES_PER_ROW = 40
"""A full local step rests on at least this many entries for each row that it moves."""
MOST_STEPS_PER_PASS = 8
FINE_ENTRIES_PER_ROW = 2000
"""The same for a mini-batch of fine steps, which the noise of smaller ones would hold back."""
LEAST_BATCH = 1 << 15
"""The end of a mini-batch costs about as much as this many entries. A small tensor can afford that."""


class GeneralReplica:
    """Works on a copy of the model that is rescaled to suit float32, whatever the data's magnitude."""

    def __init__(
        self,
        problem: Problem,
        index: int,
        block: Block,
        margins: list[Array],
        check: Callable[[], object] = bool,
    ) -> None:
        """`check` is called often within a period. If it raises, the replica is of no further use."""
        self._index = index
        self._block = block
        self._margins = margins
        self._loss = loss_of(problem)
        self._all_cells = AllCells.of_block(problem, index, block, margins)
        self._modes = [block.slice_mode, *(n for n in range(len(block.sizes)) if n != block.slice_mode)]
        self._private = problem.is_private(block.slice_mode)

        self._unit = unit_of(problem)
        self._check = check
        self._marked: list[Proposal | None] = []
        self._start_steps(problem)

    def _start_steps(self, problem: Problem) -> None:
        """Forgets all that earlier periods have left."""
        self._problem, index, block, margins = problem, self._index, self._block, self._margins
        vars(self).pop("_progress_estimator", None)
        self._scales: list[float] = []
        """What each of `_modes` is divided by. Their product is the unit."""
        self._steps = steps_for(problem, index, block, margins)
        self._steps.check = self._check
        self._steps.fixed = [place for place, mode in enumerate(self._modes[1:]) if mode in problem.fixed]
        self._chunker = Chunker(block, problem.settings.rank, values_unit(problem), self._steps.listed)
        self._slice_weights: Array | None = None
        """As `Steps.other_weights`, where blocks share the slice mode's rows."""

        # Whole modes leave a component's scale to the slice mode. Split ones have a scale for each layer.
        split = [problem.grid[mode] > 1 for mode in self._modes[1:]]
        self._scale_shares = [is_split / (1 + sum(split)) for is_split in split]
        other_rows = sum(other_sizes(block))
        # A mini-batch cannot stand for a block of which one slice is a large part.
        weights = margins[block.slice_mode] ** (2 if self._loss.signed else 1)
        heaviest = weights.max(initial=0) / (weights.sum() + 1e-300)
        affordable = min(len(block.values) / (ENTRIES_PER_ROW * other_rows + 1), 0.5 / (heaviest + 1e-300))
        self._steps_per_pass = min(max(affordable, 1), MOST_STEPS_PER_PASS)

        steps = self._steps
        is_tilted = steps.mean_cells and problem.blocks > 1
        private = list(map(problem.is_private, self._modes))
        self._consensus = Consensus(steps.mean_cells, steps.slice_prior, private) if is_tilted else None
        self._travelled = 1.0
        """How many full steps have led the other modes' rows away from the center."""
        self._next_slice = 0
        self._tied: list[Array] = []
        self.momentum, self._turn = Momentum(), 0
        self._last_step = self._last_caution = 1.0
        self._just_started = self._is_gauging = False
        self._visited_all = False
        """Whether the latest period did. A row must not be carried on and on without a visit."""

    def score(self, factors: list[Array]) -> Score:
        with turns.taken(turns.SCORES), on_threads(self._problem.threads):
            return block_loss.score(self._loss, self._block, self._all_cells, factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        if plan.marks:
            self._marked = self._as_they_are(factors, np.eye(self._problem.settings.rank))
        if plan.returns:
            return self._marked, Report(stride=0.0)
        with turns.taken(), denormals_flushed(), on_threads(self._problem.threads):
            if plan.thorough != self._problem.thorough and not self._steps.exact:  # Or they draw nothing.
                self._start_steps(replace(self._problem, thorough=plan.thorough))
            return self._train(plan, factors, stopped)

    def _as_they_are(self, factors: list[Array], curvature: Array) -> list[Proposal | None]:
        shares = (pack_share(layers / self._problem.blocks, curvature) for layers in self._problem.grid)
        return list(map(Proposal, factors, shares))

    def _train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        entries, least_step = len(self._block.values), self._least_step()
        is_late, self._turn = plan.turn > self._turn + 1, plan.turn
        if is_late:
            plan = replace(plan, momentum=0.0)
        softened = self._steps.soften(plan.step)
        precise = (self._steps.exact or plan.step <= least_step) and not softened
        # A falling threshold shortens sampled steps by itself.
        is_full = self._steps.exact or (softened and self._steps.noisy)
        plan = replace(plan, step=plan.caution * (1.0 if is_full else max(plan.step, least_step)))
        budget = Budget(self._problem.settings, plan, entries, self._default_batch(plan, entries), stopped)
        proposals: list[Proposal | None] = [None] * len(factors)
        progress_estimate, finite = ProgressEstimate(0.0, 0.0) if plan.progress_estimate else None, True
        self._is_gauging = self._progress_estimates_in_passing(plan)
        self._steps.adapt(plan.caution < self._last_caution, plan.caution)
        self._last_step, self._last_caution = plan.step, plan.caution
        if all(self._block.sizes):
            # Overflow ends in a proposal that is not finite, which the controller answers by backing off.
            with np.errstate(all="ignore"):
                try:
                    center = self._working_copy(factors)
                    if self._consensus:
                        self._steps.tilts = self._consensus.tilts(center)
                    if plan.progress_estimate and not self._is_gauging:
                        progress_estimate = self._progress_estimator.progress_estimate(center, plan.step)
                    moved = (
                        self._refit(plan, center, budget, stopped)
                        if plan.refit
                        else self._period(plan, center, budget, stopped)
                    )
                    if self._is_gauging:
                        progress_estimate = self._progress_estimator.of_noted(moved[0], self._steps.others)
                    proposals = self._proposals(plan, moved, center)
                except (np.linalg.LinAlgError, FloatingPointError):
                    finite = False
        elif self._consensus:
            # With no weight, but the owners shorten a step by the part of the blocks that are missing.
            proposals = self._as_they_are(factors, np.zeros((self._problem.settings.rank,) * 2))
        finite &= all(
            all(np.isfinite(rows).all() for rows in pieces_of(p.rows)) and np.isfinite(p.share).all()
            for p in proposals
            if p and p.share is not None
        )
        is_split = isinstance(self._steps, IllConditionedSteps) and not self._private
        may_cancel = plan.final and finite and may_be_degenerate(self._problem)
        return proposals, Report(
            seconds=budget.seconds,
            entries=budget.done,
            passes=budget.passes or plan.passes,
            stride=min(budget.passes, 1) * plan.caution,
            precise=precise,
            doubt=SPLIT if plan.final and is_split else "",
            squares=squares_of(factors, self._block.values) if may_cancel else (0.0, 0.0, 0.0),
            finite=finite,
            progress_estimate=progress_estimate,
        )

    def _progress_estimates_in_passing(self, plan: Plan) -> bool:
        """A period of one whole pass refits every slice anyway.

        The progress estimate is then of where it starts.
        """
        is_one_pass = self._steps.exact and plan.passes == 1 and not plan.refit
        return plan.progress_estimate and is_one_pass and self._private

    def _least_step(self) -> float:
        """Small batches of `sync` need an average over most of a pass."""
        settings, problem = self._problem.settings, self._problem
        if settings.method == "sync" and settings.batch:
            return min(LEAST_STEP, 2 * settings.batch * problem.blocks / problem.totals.nnz)
        return LEAST_STEP

    def _default_batch(self, plan: Plan, entries: int) -> int:
        """Divides a pass evenly, so that a period of one pass visits no slice twice."""
        wanted = 1 if self._steps_per_pass < 2 or self._steps.exact else 2 * self._steps_per_pass
        if plan.step <= self._steps.fine_step:
            wanted = min(wanted, entries / (FINE_ENTRIES_PER_ROW * sum(other_sizes(self._block)) + 1))
        affordable = entries / max(1, min(LEAST_BATCH, self._problem.totals.nnz // 64))
        return math.ceil(entries / max(1, round(min(wanted, affordable))))

    def _working_copy(self, factors: list[Array]) -> list[Array]:
        """The slice mode's rows and then the others', rescaled."""
        if not self._scales:
            scales = [float(np.abs(factors[mode]).max()) or 1.0 for mode in self._modes[1:]]
            self._scales = [self._unit / math.prod(scales), *scales]

        def part(mode: int, scale: float) -> Array:
            return mapped(factors[mode], lambda rows: self._steps.bounded(scaled(rows, 1 / scale), None))

        parts = list(map(part, self._modes, self._scales))
        self._steps.forget_sampler()
        return [parts[0], *map(aligned, parts[1:])]

    def _proposals(self, plan: Plan, moved: list[Array], center: list[Array]) -> list[Proposal | None]:
        proposals: list[Proposal | None] = [None] * len(center)
        curvatures = self._steps.curvatures(moved[0] if self._private else center[0], center[1:])
        if self._consensus:
            # So tilts grow by what one full step differs, however long or short the period was.
            curvatures[1:] = [each / max(self._travelled, LEAST_STEP) for each in curvatures[1:]]
            moved = self._consensus.propose(center, moved, curvatures, center_rate(self._problem, plan))
        weights = self._slice_weights, *self._steps.other_weights
        for place, (mode, rows) in enumerate(zip(self._modes, moved, strict=False)):
            scale, held = self._scales[place], weights[place]
            # Blocks scale their rows differently, so they are weighed in the center's units.
            share = pack_share(self._problem.grid[mode] / self._problem.blocks, curvatures[place] / scale**2)
            rows = mapped(rows, functools.partial(scaled, scale=scale))
            if held is not None and not self._problem.is_private(mode):
                if self._loss.nonnegative:
                    held = scaled(held, self._unit ** (1 / len(center)) / scale)
                rows = np.hstack([rows, np.clip(held, 1e-30, 1e30)])
            proposals[mode] = Proposal(rows, share)
        return proposals

    def _refit(
        self, plan: Plan, center: list[Array], budget: Budget, stopped: Callable[[], bool]
    ) -> list[Array]:
        """Moves the slice mode's rows alone."""
        rows, steps = center[0].copy(), self._steps
        if plan.final and self._just_started:  # Out of time before any training: no shared row has moved.
            return [rows]
        steps.begin(center[1:])
        replicated = steps.refit if plan.final else steps.start_replicated
        for effort in budget.rounds(steps.refit_efforts(plan.final) if self._private else [1]):
            for run, chunk in self._chunker.chunks(len(rows)):
                if stopped():
                    return [rows]
                private = functools.partial(
                    steps.refit_hurriedly if budget.is_overdue else steps.refit_alone, effort=effort
                )
                rows[run] = (private if self._private else replicated)(
                    chunk, rows[run].copy(), self._last_step
                )
                self._keep_weights(run)
            if steps.end_round(plan.final):
                break
        budget.spend(len(self._block.values))
        self._just_started = self._private and plan.barrier  # Lost rows are rebuilt outside any step.
        return [rows]

    def _keep_weights(self, run: slice) -> None:
        if not self._private and (held := self._steps.slice_weights) is not None:
            if self._slice_weights is None:
                self._slice_weights = np.zeros((len(self._block.starts) - 1, held.shape[1]), np.float32)
            self._slice_weights[run] = held

    def _period(
        self, plan: Plan, center: list[Array], budget: Budget, stopped: Callable[[], bool]
    ) -> list[Array]:
        steps, method = self._steps, self._problem.settings.method
        pull = plan.pull if method == "elastic" else 0.0
        carries_slices = not self._private or (self._visited_all and plan.step <= steps.fine_step)
        ways = [
            self._extrapolate_slices if carries_slices else None,
            *[steps.extrapolate] * (len(center) - 1),
        ]
        start, *seen = self.momentum.ahead_of(center, min(plan.momentum, steps.momentum * plan.caution), ways)
        seen = [aligned(each) for each in seen]
        rows, others = start.copy(), self._tied or seen
        self._travelled *= 1 - plan.pull if self._tied else 0
        while True:
            steps.begin(others)
            fraction = self._visit_batch(rows, start, plan, budget, stopped)
            rate = self._rate(plan, fraction)
            self._travelled += rate
            moves = steps.of_free_modes(steps.finish(fraction, rate, self._scale_shares))
            others = [
                aligned(steps.bounded(x + rate / (1 + pull) * (move - pull * (x - anchor)), x))
                for x, move, anchor in zip(others, moves, seen, strict=True)
            ]
            if not budget.more():
                break
        self._visited_all, self._just_started = budget.passes >= 1, False

        pairs = list(zip(others, seen, strict=True))
        if method == "tied":
            self._tied = [aligned(x + plan.pull * (anchor - x)) for x, anchor in pairs]
        if pull:
            # The spring has shortened the way from the center by 1 + pull.
            others = [steps.bounded(x + pull * (x - anchor), x) for x, anchor in pairs]
        return [rows, *others]

    def _extrapolate_slices(self, rows: Array, before: Array, part: float) -> Array:
        return mapped(rows, functools.partial(self._steps.extrapolate_slices, part=part), before)

    def _rate(self, plan: Plan, fraction: float) -> float:
        """How much of a full step to take on a mini-batch that held `fraction` of the block."""
        steps = self._steps
        # The mini-batch holds enough entries for so many local steps.
        worth = self._steps_per_pass * fraction
        if self._problem.settings.method == "sync":
            worth = max(worth, 1)
        rate = plan.step * (worth if plan.step <= steps.fine_step else min(worth, 1))
        if not steps.noisy:
            # One step a pass already averages over all the data, so a stall is no reason to take less.
            rate = max(rate, plan.caution * fraction)
        return min(steps.pace * rate, 1)

    def _visit_batch(
        self, rows: Array, start: Array, plan: Plan, budget: Budget, stopped: Callable[[], bool]
    ) -> float:
        """Refits the next slices' `rows` and adds up their gradients. Returns their part of the block."""
        steps, visited = self._steps, 0
        entries = math.inf if budget.batch >= self._block.starts[len(rows)] else budget.batch
        self._next_slice = 0 if self._is_gauging else self._next_slice % len(rows)
        for run, chunk in self._chunker.chunks(len(rows), self._next_slice, entries):
            steps.check()
            if self._private:
                refit = steps.refit_late if budget.is_overdue else steps.refit
                rows[run] = refit(chunk, rows[run].copy(), plan.step)
                steps.add(chunk, rows[run])
                if self._is_gauging:
                    self._progress_estimator.note(chunk, rows[run])
            else:
                # A row that other blocks share must not follow this one alone, so it takes a single step
                # from the center, and the other modes see it unmoved.
                moved = steps.refit(chunk, start[run], plan.step)
                rows[run] = start[run] + steps.replicated_pace * plan.caution * (moved - start[run])
                self._keep_weights(run)
                steps.add(chunk, moved if self._consensus else start[run])
            budget.spend(len(chunk.x))
            visited += run.stop - run.start
            if stopped() and (not self._is_gauging or self._progress_estimator.has_seen_all):
                break
        self._next_slice = (self._next_slice + visited) % len(rows)
        return visited / len(rows)

    @functools.cached_property
    def _progress_estimator(self) -> ProgressEstimator:
        return ProgressEstimator(
            self._problem, self._index, self._block, self._margins, self._steps, self._chunker
        )
