"""The replica for the Poisson loss: mini-batch EM on expected counts, which blocks merge by addition.

The slice mode's rows hold counts, and every other mode's columns sum to 1 over the whole tensor. The center
is the sum of the blocks' latest counts. A worker remembers its own, and proposes how they have changed. So a
step may leave out any blocks, and the fit still converges exactly where synchronous EM does (Neal and
Hinton, "A view of the EM algorithm that justifies incremental, sparse, and other variants", 1998).

Under a mask, a block's counts include those that the model expects of what was not observed. So they still
add up, on any grid, and the center is at full exposure. A private row is fitted to its observed share itself.

A block may hold only the rows that it touches, and a rest (`touched_rows.py`). It has no counts at a rest.
"""

import functools
import itertools
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.model import checks
from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.doubts import DROWNED, SPLIT
from elastic_cp.model.exchange import Counts, Plan, ProgressEstimate, Proposal, Report, Score
from elastic_cp.model.kernel import Inner, Term, column_sums, mixed
from elastic_cp.model.losses import loss_of
from elastic_cp.model.null_model import full_margins, full_total
from elastic_cp.model.paged_kernel import kernel_for
from elastic_cp.model.paging.paged import is_paged
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring.baseline import saturated_loss
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.dominance import floor_lift, hubs_hide_patterns, is_drowned
from elastic_cp.model.solvers.exposure import (
    LEAST_PACE,
    bounded_filling,
    hasten_levels,
    observed_shares,
)
from elastic_cp.model.solvers.steps import lists_its_cells
from elastic_cp.model.solvers.units import ridge_for_counts
from elastic_cp.model.training import local_passes
from elastic_cp.model.training.block_loss import kernel_can_score, poisson_null_losses, poisson_score
from elastic_cp.model.training.budget import MANY_SLICES, Budget, is_large
from elastic_cp.model.training.groups import Groups
from elastic_cp.model.training.imputation import filled
from elastic_cp.model.training.momentum import Momentum, extrapolate_positive
from elastic_cp.model.training.pass_estimates import (
    WORTH,
    Anchor,
    has_a_fair_sample,
    sampled_part,
)
from elastic_cp.model.training.several_hubs import is_drowned_by_several_modes, misses_light_counts
from elastic_cp.model.training.touched_rows import LEAST_FLOATS, by_row, has_rest, own_shares

INNER = Inner(30, 0.02, floor=0.1)
REFIT_INNER = Inner(30, 0.003, floor=0.01)
REPLICATED_INNER = Inner(1, floor=1e-3)
"""Solved to its own block's optimum, a row that blocks share would stall the fit."""
ILL_CONDITIONED_STEPS, ILL_CONDITIONED_SLICES = 3, 1 << 14
ILL_CONDITIONED_FLOATS = 1 << 22
"""In the systems that are solved between looks at the clock."""
MEMORY = 0.25
"""The time constant of a replica's running average, in passes, at a step of 1."""
PRECISE = 0.3
"""A replica that goes at most this part of the way to its block's own optimum leaves no bias to be seen."""
SHARE_WEIGHT = 0.9
"""The rest stays with the center, which so keeps the entries and components that a share lacks."""
BATCH_ENTRIES_PER_ROW = 8
"""The end of a mini-batch touches every shared row, and should cost a small part of it."""
MOST_BATCHES = 16
POLL_FLOATS = 1 << 24
"""Nonzeros times rank between looks at whether the epoch has ended: some milliseconds."""
MOST_UNSCALED_MODES = 4
"""A product of more shares may be too small for float32."""
DISTINCT = 0.25
"""The gain for each count from which bfloat16 rows hide only a hundredth of what "converged" allows."""
NEAR = 0.01
"""The squared distance from the start of a whole pass within which its private rows have their components."""
TINY = 1e-300


class Start(NamedTuple):
    """What a period starts from."""

    own: Array
    """The slice mode's rows."""
    shared: list[Array]
    sums: list[Array]
    """The column sums of the shared rows."""
    own_sums: Array

    def with_own(self, own: Array, mode: int) -> list[Array]:
        return [*self.shared[:mode], own, *self.shared[mode:]]

    @property
    def exposure(self) -> Array:
        """The part of a slice's counts that falls in this block, for each component."""
        return np.asarray(np.prod(self.sums, axis=0))

    @property
    def scales(self) -> list[Array]:
        """For each shared mode, what turns its rows into this block's expected counts."""
        return [self.own_sums * self.exposure / (column + TINY) for column in self.sums]


class CutPass(NamedTuple):
    """What a pass had counted when it was cut short."""

    counts: list[Array]
    entries: int
    next_slice: int


class Held(NamedTuple):
    """The block's part of the center."""

    counts: Counts
    """By mode."""
    is_partial: bool = True
    unsure: float = 0.0
    """Both as in a `Report`."""
    is_inherited: bool = False
    cut: CutPass | None = None
    """The latest period, if it was one. A closing step completes it."""


class PoissonReplica:
    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._problem, self._block, self._margins = problem, block, margins
        self._settings, self._ridge = problem.settings, ridge_for_counts(problem)
        self._own_ridge = self._ridge * problem.grid[block.slice_mode] / problem.blocks
        """This block's part of the penalty on rows that others may share."""
        self._private = problem.has_private_slices
        self._shared_modes = [mode for mode in range(len(block.sizes)) if mode != block.slice_mode]
        self._shared_rows = sum(block.sizes[mode] for mode in self._shared_modes)
        self._thinned = [mode for mode in self._shared_modes if has_rest(block, margins, mode)]
        self._unit = problem.totals.total / problem.totals.nnz
        self._kernel = kernel_for(block, self._settings.rank, self._unit, threads=problem.threads)
        self._total = float(
            (margins[block.slice_mode] if self._private else block.values).sum(dtype=np.float64)
        )
        self._groups = Groups(problem, index, block, margins)
        self._tolerance = 1.0
        self._gain = 0.0
        """Over the null model, for each count, by the latest progress estimate."""
        self.momentum, self._turn = Momentum(), 0
        self.held = Held({})
        self._unproposed: Array | None = None
        """Private rows that the center lacks. A copy's fresh pages would cost more than a short period."""
        self._started: list[Array] = []
        """A sample of the shared rows that the latest period started from."""
        self._noise = 0.0
        """Of a lone block's mini-batches, in the latest period that had several."""
        self._unobserved: Array | None = None
        """What the held counts of replicated slices have beyond the observed ones."""
        self._tied: list[Array] = []
        """For `tied`: the replica's columns, which outlive an exchange."""
        self._passed_from: list[Array] = []
        """The same, of the latest period that was a whole pass."""
        self._cut_from: list[Array] = []
        self._cut_entries = 0
        """Of the periods since then that were cut short, from the first one's start."""
        self._anchor: Anchor | None = None
        self._sampled_part = sampled_part(problem)
        self._scored: tuple[list[Array], Score] | None = None
        """The factors that the last refit left, and their score."""

    @property
    def counts(self) -> Counts:
        return self.held.counts

    @counts.setter
    def counts(self, counts: Counts) -> None:
        self.held = Held(counts, is_inherited=True)

    def begin_from(self, own: Array) -> None:
        self._unproposed = own

    def score(self, factors: list[Array]) -> Score:
        scored, mode = self._scored, self._block.slice_mode
        if scored and _are_one(scored[0][mode], factors[mode]):
            shared = ((scored[0][each], factors[each]) for each in self._shared_modes)
            if all(itertools.starmap(np.array_equal, shared)):
                return scored[1]
        return poisson_score(self._problem, self._block, factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        mode, starts, settings = self._block.slice_mode, self._block.starts, self._settings
        if plan.closes and not self.held.is_partial:
            whole = [Proposal(self.counts[n]) if n in self.counts else None for n in range(len(factors))]
            return whole, Report(stride=0.0, mass=self._mass_of(whole), unsure=self.held.unsure)
        if counts_afresh := plan.closes or self.held.is_inherited:  # Nothing of a guess may stay.
            plan, settings = replace(plan, share=1.0), replace(settings, period=None)
            if settings.method != "elastic":
                settings, self._tied = replace(settings, method="sync", batch=None), []
        anchor = self._anchor if plan.estimated else None
        # A share is the last slices, since the first are estimated and must not be known by heart.
        first_slice = self._first_of_the_last(self._sampled_part if anchor else plan.share)
        entries = int(starts[-1] - starts[first_slice])
        batches = min(max(1, entries // (BATCH_ENTRIES_PER_ROW * self._shared_rows + 1)), MOST_BATCHES)
        if self._thinned or plan.mass:
            batches = 1  # Most of its rows would be in only one.
        if self._problem.threads > 1:
            batches = 1  # Such a block has few nonzeros a row, and no other blocks to save exchanges with.
        if self._problem.fixed:
            batches = 1  # The kernel moves every shared mode between mini-batches.
        if self._block.mask and mode in self._block.mask.modes:
            batches = 1  # A few slices' counts have those slices' gaps, and the replica would learn them.
        budget = Budget(settings, plan, entries, math.ceil(entries / batches), stopped)
        center, self._tolerance = self._start(factors), plan.tolerance
        # Private rows are refitted in place, and those that a period does not reach stay as they were.
        own, self._unproposed, self._scored = self._unproposed, None, None
        if own is None:
            own = center.own.copy() if self._private else self._replicated_counts(center)
        progress_estimate = self._progress_estimate(center, own) if plan.progress_estimate else None
        is_late, self._turn = plan.turn > self._turn + 1, plan.turn
        if plan.look:
            self._unproposed, seen = own, int(starts[self._groups.slices])
            passes = seen / entries if seen else 1.0
            report = Report(
                seconds=budget.seconds,
                entries=seen or entries,
                passes=passes,
                stride=0.0,
                progress_estimate=progress_estimate,
            )
            return [None] * len(factors), report
        if plan.refit:
            self._check_labels(plan, factors)
            self._refit(center, own, budget, plan.final, stopped)
            self._solve_ill_conditioned(center, own, budget)
            if not (self._private or plan.final) and self._is_ill_conditioned:
                # The mean of the blocks' own optima is near the tensor's, which EM then reaches.
                own[:] = (
                    self._refitted_exactly(center, center.own, ILL_CONDITIONED_STEPS)[0]
                    * self._unit
                    * center.exposure
                )
            self._complete_replicated(center, own)
            finite = bool(np.isfinite(self._scored[1].loss if self._scored else column_sums(own)).all())
            refitted = [Proposal(own) if each == mode else None for each in range(len(factors))]
            return refitted, Report(
                seconds=budget.seconds,
                entries=budget.done,
                stride=0.0,
                doubt=self._doubt(factors) if plan.final else "",
                finite=finite,
                progress_estimate=progress_estimate,
            )

        moved = _distance(self._started, self._sampled(center.shared), center.own_sums)
        ways = [None if self._private and n == mode else extrapolate_positive for n in range(len(factors))]
        carries = budget.planned >= entries and not is_late
        self._make_room()
        ahead = self.momentum.ahead_of(factors, plan.momentum * carries, ways, plan.onward * carries)
        if plan.share < 1:
            self._kernel.seek(first_slice)
        start = self._start(ahead, center.own_sums if self._private else None)
        self._kernel.set_coarse(self._bears_rounding())
        self._solve_ill_conditioned(start, own, budget)
        anchors = plan.anchor and self._total > 0 and not self._is_below_float32
        anchors = anchors and self._has_a_fair_sample
        observed = self._observed(start, start.own, [mode, *self._shared_modes])
        self._expose_private(observed[0])
        sampled, counted = self._count_the_sample(start, own, stopped) if anchor or anchors else ([], 0)
        self._anchor = anchor
        if anchors:  # The pass ends where the sample begins.
            self._kernel.seek(0)
            budget.spare(counted)
        resumed, cut, unsure = self.held.cut if plan.closes else None, None, 0.0
        if resumed:
            self._kernel.seek(resumed.next_slice)
            budget.spare(resumed.entries)

        def completed(seen: list[Array]) -> list[Array]:
            nonlocal cut, unsure
            if anchors or resumed:
                seen = list(map(np.add, seen, resumed.counts if resumed else sampled))
            elif plan.brief and plan.share == 1 and budget.done < entries:
                cut = CutPass([each.copy() for each in seen], budget.done, self._kernel.cursor)
            if anchors and not stopped():
                self._anchor = Anchor([each.copy() for each in seen], sampled, self._sampled_part)
            full = self._completed(start, own, seen, observed)
            if anchor or self._block.mask:
                unsure = self._lacking(full, anchor.whole if anchor else seen)
            return full

        if anchor:
            counts, looseness, weight = completed(anchor.estimate(sampled)), 0.0, 1.0
            budget.spend(entries)
        elif plan.mass and self._total:
            counts, looseness, weight = self._pass_twice(plan, budget, center, start, own, stopped), 0.0, 1.0
        else:
            counts, looseness, weight = self._run_period(
                settings.method, plan, budget, start, own, observed[1:], completed
            )
        self._unobserved = self._complete_replicated(start, own)
        self._started = self._sampled(start.shared)
        is_cut = plan.brief and not plan.anew and budget.done < entries
        self._note_progress(budget.done, is_cut)
        weight *= SHARE_WEIGHT if plan.share < 1 else self._bears_a_cut if is_cut else 1
        spread = _distance(self._started, self._sampled(counts), center.own_sums) + self._noise
        self._make_room()
        is_afresh = counts_afresh and budget.done >= entries
        part = 1.0 if is_afresh else weight
        is_partial = plan.share < 1 or bool(budget.passes % 1) or settings.method in ("average", "tied")
        is_partial |= part < 1 and (self.held.is_partial or plan.anew)
        unsure = part * unsure + (1 - part) * self.held.unsure
        proposals = self._propose(plan, start, counts, own, part)
        self.held = Held(self.counts, is_partial, unsure, counts_afresh and not is_afresh, cut)
        mass = self._mass_of(proposals)
        budget.spend(-resumed.entries if resumed else 0)  # Those were reported with their own period.
        if plan.keeps_rows or anchor:
            proposals[mode], self._unproposed = None, own
        return proposals, Report(
            turn=plan.turn,
            seconds=budget.seconds,
            entries=budget.done,
            passes=budget.passes,
            stride=self.momentum.stride * weight * (WORTH if anchor else 1),
            precise=looseness <= PRECISE,
            finite=bool(np.isfinite(mass).all()),
            progress_estimate=progress_estimate,
            mass=mass,
            unsure=unsure,
            is_partial=is_partial and self._total > 0,
            spread=spread,
            moved=moved,
        )

    def _lacking(self, counts: list[Array], seen: list[Array]) -> float:
        """The most that the labels of any mode have less than was seen of them."""
        scale = self._scale_of(seen)
        totals = [
            (scale * one.sum(axis=1), other.sum(axis=1)) for one, other in zip(seen, counts, strict=True)
        ]
        scale = 1.0 if self._block.mask else scale
        return max(float(np.maximum(real - scale * own, 0).sum()) for real, own in totals)

    def _check_labels(self, plan: Plan, factors: list[Array]) -> None:
        problem, total = self._problem, self._problem.totals.total
        if not plan.mass:
            return
        modes, margins = self._shared_modes, by_row(self._block, self._margins)
        busiest = max(self._margins[mode].max(initial=0) * problem.grid[mode] for mode in modes) / total
        rounding = checks.rounding_of_counts(problem, busiest)
        fills = problem.is_masked or self._block.mask is not None
        for mode in set(modes).difference(problem.fixed):
            fitted = np.einsum("jr,r->j", factors[mode], np.array(plan.mass))
            checks.require_labels(mode, fitted, margins[mode], total, plan.unsure, rounding, fills=fills)

    def _note_progress(self, entries: int, is_cut: bool) -> None:
        """Periods that are cut short go on from each other, and so add up to passes."""
        if not self._cut_entries:
            self._cut_from = self._started
        self._cut_entries += entries if is_cut and self._passed_from else 0
        if entries >= len(self._block.values) > 0:
            self._passed_from, self._cut_entries = self._started, 0
        elif self._cut_entries >= len(self._block.values) > 0:
            self._passed_from, self._cut_entries = self._cut_from, 0

    @property
    def _bears_a_cut(self) -> bool:
        """Whether some slices can stand for all, and the held counts have the others."""
        return bool(self._passed_from) and self._has_a_fair_sample and not self._block.mask

    def _make_room(self) -> None:
        """So a period has five copies of its rows: the center, its start, the held counts and two more."""
        if self._shared_rows * self._settings.rank >= LEAST_FLOATS:
            self._kernel.release()

    def _bears_rounding(self) -> bool:
        """With few slices, a single one's loss would show the rounding as progress."""
        is_many = is_large(self._problem) and self._problem.shape[self._block.slice_mode] >= MANY_SLICES
        return is_many and self._private and self._gain >= DISTINCT and self._lift == 1

    @functools.cached_property
    def _has_a_fair_sample(self) -> bool:
        is_part = self._first_of_the_last(self._sampled_part) > 0
        return is_part and has_a_fair_sample(self._problem, self._margins[self._block.slice_mode])

    def _first_of_the_last(self, part: float) -> int:
        """The slice at which this part of the entries is left."""
        starts = self._block.starts
        return int(np.searchsorted(starts, int((1 - part) * starts[-1]), side="right")) - 1

    def _count_the_sample(
        self, start: Start, own: Array, stopped: Callable[[], bool]
    ) -> tuple[list[Array], int]:
        """With the entries that it has counted."""
        kernel, starts, first = self._kernel, self._block.starts, self._first_of_the_last(self._sampled_part)
        entries, done = int(starts[-1] - starts[first]), 0

        def run() -> None:
            nonlocal done
            kernel.seek(first)
            while done < entries and not stopped():
                done += kernel.advance(min(entries - done, self._chunk(int(starts[-1]))))

        self._load_slices(start, own, INNER)
        kernel.set_shared(start.shared, start.sums)
        return [each.copy() for each in kernel.count(run)], done

    def _start(self, factors: list[Array], own_sums: Array | None = None) -> Start:
        own, shared = factors[self._block.slice_mode], [factors[mode] for mode in self._shared_modes]
        # Any mode's counts have the sums of private rows.
        latest = own if self._unproposed is None else self._unproposed
        counts = min(self.counts.values(), key=len) if self._private and self.counts else latest
        return Start(
            own, shared, list(map(self._sums, shared)), self._sums(counts) if own_sums is None else own_sums
        )

    def _sampled(self, shared: list[Array]) -> list[Array]:
        """Some labels' rows of each shared mode."""
        labelled = (
            rows[:-1] if mode in self._thinned else rows
            for mode, rows in zip(self._shared_modes, shared, strict=True)
        )
        return [_normalised(rows[:: max(1, len(rows) // 2048)]) for rows in labelled]

    def _sums(self, rows: Array) -> Array:
        return column_sums(rows, self._problem.threads)

    def _mixed(self, first: Term, second: Term | None = None) -> Array:
        return mixed(first, second, threads=self._problem.threads)

    def _replicated_counts(self, center: Start) -> Array:
        if (held := self.counts.get(self._block.slice_mode)) is not None and self._settings.method != "tied":
            return held.copy() if self._unobserved is None else np.maximum(held - self._unobserved, 0)
        exposure = center.exposure * self._slices_observed(center) * (self._total > 0)
        return np.asarray(center.own * exposure.astype(np.float32))

    def _observed(self, start: Start, own: Array, modes: list[int]) -> list[Array]:
        if (mask := self._block.mask) is None:
            return [np.ones((1, 1), np.float32)] * len(modes)
        return observed_shares(mask, start.with_own(own, self._block.slice_mode), modes)

    def _slices_observed(self, start: Start) -> Array:
        return self._observed(start, start.own, [self._block.slice_mode])[0]

    def _complete_replicated(self, start: Start, own: Array) -> Array | None:
        """Adds to the counts of slices that blocks share, and returns what it has added."""
        if self._private or not self._block.mask:
            return None
        added: Array = start.own * (start.exposure * (1 - self._slices_observed(start))).astype(np.float32)
        own += added
        return added

    def _completed(self, start: Start, own: Array, counts: list[Array], observed: list[Array]) -> list[Array]:
        """Each shared mode's counts, with those that are expected of the unobserved cells."""
        if (mask := self._block.mask) is None:
            return counts
        scale, (of_slices, *observed) = self._scale_of(counts), observed
        if not self._private:
            mass = start.own_sums * start.exposure
        elif self._ridge or self._block.slice_mode in mask.modes:
            mass, observed = self._sums(own), self._observed(start, own, self._shared_modes)
        else:  # The same, but right for a share of the slices too.
            mass = scale * self._sums(min(counts, key=len)) / of_slices[0]
        full = [
            self._mixed((seen, scale), (rows * (1 - shares), mass / (sums + 1e-30)))
            for seen, rows, shares, sums in zip(counts, start.shared, observed, start.sums, strict=True)
        ]
        for mode, lifts in zip(mask.modes, mask.lifts, strict=True):
            if mode in self._shared_modes:
                n, of_rows = self._shared_modes.index(mode), mask.observed / lifts.clip(mask.observed)
                model = start.shared[n] * (mass / (start.sums[n] + 1e-30))
                full[n] = bounded_filling(
                    full[n],
                    counts[n] * np.float64(scale),
                    model,
                    of_rows,
                    self._unit,
                    is_warm=self._problem.warm,
                )
        # That is free of bias only where all of a row's blocks lack the same cells.
        is_whole = all(self._problem.grid[n] == 1 for n in mask.modes)
        if self._block.slice_mode not in mask.modes and (is_whole or len(mask.modes) == 1):
            for n, lifts in zip(map(self._shared_modes.index, mask.modes), mask.lifts, strict=True):
                if len(dark := np.flatnonzero(mask.observed < LEAST_PACE * lifts)):
                    # A ridge leaves the model short of the counts, as if more had been observed.
                    short = (mass / (self._sums(full[n]) + TINY)).clip(1e-6, 1) if self._ridge else 1.0
                    model = start.shared[n][dark] * (mass / short / (start.sums[n] + 1e-30))
                    shares = observed[n][dark] * short + (1 - short)
                    seen = counts[n][dark] * np.float64(scale)
                    hasten_levels(full[n], dark, seen, model, shares, is_whole=is_whole)
        return full

    def _load_slices(self, start: Start, own: Array | None, inner: Inner) -> None:
        """Gives the kernel the slices' rows to start from. It writes each slice's counts to `own`."""
        if self._private:
            self._kernel.set_slices(start.own if own is None else own, np.ones(self._settings.rank), own)
            inner = Inner(inner.most, inner.tolerance * self._tolerance, inner.floor * self._lift)
            self._kernel.set_inner(inner, self._ridge)
        else:
            self._kernel.set_slices(start.own, start.exposure, own)
            self._kernel.set_inner(REPLICATED_INNER._replace(floor=REPLICATED_INNER.floor * self._lift))

    def _progress_estimate(self, center: Start, own: Array) -> ProgressEstimate:
        slices = self._groups.slices
        if not self._total:
            seen = center.own[:slices] * self._slices_observed(center)[:slices]
            return ProgressEstimate(float(seen.sum(axis=0) @ center.exposure) / self._unit, 0.0)
        rows = own if self._private else center.own
        if not self._is_ill_conditioned:
            # Private rows were fitted to other shared rows, which would hide the center's progress.
            self._load_slices(center, own if self._private else None, REFIT_INNER)
            self._kernel.set_shared(center.shared, center.sums)
            self._kernel.expose_slices_to(center.shared)
            if not self._private:
                self._kernel.set_inner(Inner(0), self._own_ridge)
            losses = self._kernel.progress_estimate(slices)
        if self._is_below_float32:
            _, losses = self._refitted_exactly(
                center, rows[:slices], ILL_CONDITIONED_STEPS * self._private * self._is_ill_conditioned
            )
        groups = self._groups.sums(self._nulls - losses, rows)
        self._gain = float((self._nulls - losses).sum() / (self._groups.activity(self._unit).sum() + TINY))
        return ProgressEstimate(float(losses.sum()), float(self._nulls.sum()), groups.astype(np.float32))

    def _doubt(self, factors: list[Array]) -> str:
        if self._settings.rank == 1 or not self._total:
            return ""
        block, margins = self._block, self._margins
        if (
            is_drowned(self._problem, block, margins)
            or is_drowned_by_several_modes(block, margins, factors)
            or misses_light_counts(block, factors)
        ):
            return DROWNED
        return SPLIT if not self._private and self._is_ill_conditioned else ""

    @functools.cached_property
    def _rough_nulls(self) -> Array:
        total, margins = self._problem.totals.total, by_row(self._block, self._margins)
        return poisson_null_losses(self._block, margins, self._groups.slices, total, self._unit)

    @functools.cached_property
    def _is_ill_conditioned(self) -> bool:
        """Whether most slices are too near the null model for the kernel, and not just giants or hubs."""
        return (
            self._is_below_float32
            and ill_conditioning.most_are_ill_conditioned(self._block, self._unit, self._rough_nulls)
            and not hubs_hide_patterns(self._block, self._margins, self._problem.totals.absolute)
        )

    @property
    def _is_below_float32(self) -> bool:
        """Whether the estimated slices differ too little from the null model for the kernel."""
        can_fill = not self._block.mask or lists_its_cells(self._block, self._problem.blocks)
        return self._contrast < ill_conditioning.ILL_CONDITIONED and can_fill

    @functools.cached_property
    def _contrast(self) -> float:
        """The null model's deviance for each count of the estimated slices."""
        estimated = run_of_slices(self._block, 0, self._groups.slices)
        if not (total := float(estimated.values.sum(dtype=np.float64))):
            return math.inf
        saturated = saturated_loss(loss_of(self._problem), estimated) + total * math.log(self._unit)
        return float(self._rough_nulls.sum() * self._unit - saturated) / total

    @functools.cached_property
    def _lift(self) -> float:
        return floor_lift(self._block, self._margins, self._contrast)

    @functools.cached_property
    def _nulls(self) -> Array:
        sizes, total = self._groups.activity(self._unit), full_total(self._problem, self._block)
        if not self._is_below_float32:
            return self._groups.raised(self._rough_nulls, sizes)
        margins = full_margins(self._block, by_row(self._block, self._margins))
        rows = margins[self._block.slice_mode][: self._groups.slices, None] / self._unit
        shares = [(margins[mode][:, None] / total).astype(np.float32) for mode in self._shared_modes]
        return self._groups.raised_exactly(self._by_newton(rows, shares, 0)[1], sizes)

    def _refitted_exactly(self, start: Start, rows: Array, steps: int, first: int = 0) -> tuple[Array, Array]:
        rows, ridge = rows / np.float64(self._unit), self._own_ridge * self._unit
        return self._by_newton(rows, start.shared, steps, ridge, first)

    def _by_newton(
        self, rows: Array, shared: list[Array], steps: int, ridge: float = 0.0, first: int = 0
    ) -> tuple[Array, Array]:
        run = run_of_slices(self._block, first, first + len(rows))
        if not self._block.mask:
            return ill_conditioning.refitted(run, self._unit, rows, shared, steps, ridge)
        for step in [1] * steps + [0]:
            whole = filled(run, rows, shared, self._unit)
            rows, losses = ill_conditioning.refitted(whole, self._unit, rows, shared, step, ridge)
        return rows, losses

    def _solve_ill_conditioned(self, start: Start, own: Array, budget: Budget) -> None:
        """At a high rank this is far longer than a pass. Out of time, the rest keep their rows of EM."""
        if self._private and self._is_ill_conditioned:
            count = min(ILL_CONDITIONED_SLICES, ILL_CONDITIONED_FLOATS // self._settings.rank**2)
            for first in range(0, len(own), count):
                rows, _ = self._refitted_exactly(
                    start, own[first : first + count], ILL_CONDITIONED_STEPS, first
                )
                own[first : first + count] = rows * np.float64(self._unit)
                if budget.is_overdue:
                    return

    def _chunk(self, batch: int) -> int:
        """Nonzeros between looks at `stopped`. The end of a mini-batch costs about a nonzero a row."""
        floats = POLL_FLOATS * self._problem.threads
        most = floats / (max(16, self._settings.rank) * (1 + self._shared_rows / batch))
        return math.ceil(min(most, max(most / 32, len(self._block.values) / 8)))

    def _refit(
        self, center: Start, own: Array, budget: Budget, final: bool, stopped: Callable[[], bool]
    ) -> None:
        entries, drops = len(self._block.values), final and self._lift == 1
        self._load_slices(center, own, REFIT_INNER)
        self._expose_private(self._slices_observed(center))
        self._kernel.seek(0)

        def run() -> None:
            while budget.done < entries and not stopped():
                budget.spend(self._kernel.refit(min(self._chunk(entries), entries - budget.done), drops))

        is_whole = not self._private or np.allclose(center.exposure, 1, rtol=1e-5)
        exposure, likelihood = np.maximum(center.exposure, 1e-30).astype(np.float32), None
        if final and self._scores_in_the_refit():
            *shared, last = center.shared
            shared.append(last if is_whole else last / exposure)
            is_near = _distance(self._passed_from, self._sampled(center.shared), center.own_sums) < NEAR
            likelihood = self._kernel.scored(run, shared, self._problem.epsilon, narrows=drops and is_near)
        else:
            self._kernel.set_shared(center.shared, center.sums)
            run()
        if not is_whole:
            own /= exposure
        if likelihood is not None and budget.done == entries:
            factors = center.with_own(own, self._block.slice_mode)
            self._scored = factors, poisson_score(self._problem, self._block, factors, likelihood)

    def _scores_in_the_refit(self) -> bool:
        """That takes the shared rows without their floor. After a whole pass, no entry rests on the floor."""
        return (
            self._private
            and bool(self._passed_from)
            and is_large(self._problem)
            and len(self._shared_modes) <= MOST_UNSCALED_MODES
            and kernel_can_score(self._problem, self._block)
            and not self._is_ill_conditioned
        )

    def _expose_private(self, observed: Array) -> None:
        self._kernel.expose_slices(observed if self._private and self._block.mask else None)

    def _run_period(
        self,
        method: str,
        plan: Plan,
        budget: Budget,
        start: Start,
        own: Array,
        observed: list[Array],
        completed: Callable[[list[Array]], list[Array]],
    ) -> tuple[list[Array], float, float]:
        """Returns the block's counts for each shared mode at any scale, the part of the way to them that the
        replica went before it was pulled back, and the part of the way that the center is to go.
        """
        kernel = self._kernel
        if not self._total:
            return completed([np.zeros_like(rows) for rows in start.shared]), 0.0, 1.0
        self._load_slices(start, own, INNER)
        first, memory = start.shared, MEMORY / plan.step / plan.caution

        def run() -> None:
            chunk = self._chunk(budget.batch)
            while budget.more():
                budget.spend(kernel.advance(min(chunk, budget.planned - budget.done)))

        def proposing(counts: list[Array], looseness: float) -> tuple[list[Array], float, float]:
            # A short period saw few slices, and counts for that much less. It is noisy until damped.
            if budget.passes < 1 and not (plan.brief and not plan.anew and self._bears_a_cut):
                looseness = max(looseness, min(1.0, 1 / memory))
            return (
                completed(counts),
                looseness,
                min(1.0, min(budget.passes, 1) * min(plan.caution, 1 / memory)),
            )

        if method in ("elastic", "sync") and budget.planned <= budget.batch:
            kernel.set_shared(first, start.sums)
            return proposing(kernel.count(run), 0.0)
        if self._tied:
            first = [
                x + np.float32(plan.pull) * (_normalised(y) - x)
                for x, y in zip(self._tied, first, strict=True)
            ]
            kernel.start(first, [start.own_sums * start.exposure] * len(first))
        else:
            kernel.start(first, start.scales)
        if self._block.mask:
            kernel.expose_period(observed)
        # The spring holds an entry of the mean size with the plan's pull, and a noisier, smaller one harder.
        pull = plan.pull if method == "elastic" else 0.0
        mean_entry = self._total / self._unit / (self._shared_rows * self._settings.rank)
        kernel.set_steps(batch=budget.batch, memory=memory, anchor=pull * mean_entry)
        run()
        ending = kernel.finish()
        if method == "elastic":
            if self._problem.blocks == 1:
                # Its counts become the center, so they show no noise. The running average has a half's.
                halves, whole = self._sampled(ending.averages), self._sampled(ending.counts)
                self._noise = _distance(halves, whole, start.own_sums)
            return proposing(ending.counts, ending.weight / (1 + pull))

        # Averaging and the tied rule propose the replica itself, in which its start has not yet faded.
        if method == "average":
            return completed(ending.averages), ending.weight, ending.weight
        scale = (1.0 if self._block.mask else self._scale_of(ending.averages)) * ending.weight
        mass = start.own_sums * start.exposure * (1 - ending.weight)
        counts = [
            self._mixed((new, scale), (_normalised(old), mass))
            for new, old in zip(completed(ending.averages), first, strict=True)
        ]
        self._tied = [_normalised(rows) for rows in counts]
        return counts, ending.weight / (plan.pull + TINY), min(1.0, plan.pull * self._problem.blocks)

    def _pass_twice(
        self, plan: Plan, budget: Budget, center: Start, start: Start, own: Array, stopped: Callable[[], bool]
    ) -> list[Array]:
        """Returns the second pass's counts, or the first's if the period is stopped before it."""
        kernel, entries, mass = self._kernel, len(self._block.values), np.array(plan.mass)

        def run() -> None:
            kernel.seek(0)
            end = budget.done + entries
            while budget.done < end and not (budget.done > end - entries and stopped()):
                budget.spend(kernel.advance(min(self._chunk(entries), end - budget.done)))

        self._load_slices(start, own, INNER)
        kernel.set_shared(start.shared, start.sums)
        counts = kernel.count(run)
        if stopped() or not self.counts:
            return counts
        scale = self._scale_of(counts)
        for mode, new, rows, leverages in zip(
            self._shared_modes, counts, center.shared, self._leverages, strict=True
        ):
            local_passes.predict_center(new, scale, self.counts[mode], rows, mass, leverages)
        kernel.set_shared(counts)
        return kernel.count(run)

    @functools.cached_property
    def _leverages(self) -> list[Array]:
        margins = by_row(self._block, self._margins)
        shares = {mode: own_shares(self._block, self._margins, mode) for mode in self._shared_modes}
        return [local_passes.leverages(own * margins[mode] / self._unit, own) for mode, own in shares.items()]

    def _on_touched_rows(self, mode: int, expected: Term) -> Term:
        """The block's counts as the center expects them, once they are known to be where its entries are."""
        rows = expected[0] * own_shares(self._block, self._margins, mode)[:, None]
        return rows, expected[1] * self._sums(expected[0]) / (self._sums(rows) + TINY)

    def _scale_of(self, counts: list[Array]) -> float:
        """What makes them add up to the block's total."""
        return self._total and self._total / float(self._sums(min(counts, key=len)).sum())

    def _propose(
        self, plan: Plan, start: Start, counts: list[Array], own: Array, weight: float
    ) -> list[Proposal | None]:
        """Moves the block's part of the center `weight` of the way to the counts, which it uses up."""
        mode = self._block.slice_mode
        proposals: list[Proposal | None] = [None] * (len(counts) + 1)
        scale = 1.0 if self._tied or self._block.mask else self._scale_of(counts)
        is_change, earlier = not (plan.anew or self._tied), self.counts
        self.held = Held(dict(earlier))

        def hold(each: int, new: Term, expected: Term, part: float) -> Term:
            """Returns what the block's new part takes the place of."""
            old = (earlier[each], 1.0) if is_change else expected
            if part < 1 and each in self._thinned and not is_change:
                old = self._on_touched_rows(each, old)
            self.counts[each] = self._mixed((new[0], new[1] * part), (old[0], old[1] * (1 - part)))
            return old

        replaced = {
            each: hold(each, (counts.pop(0), scale), (rows, scales), weight)
            for each, rows, scales in zip(self._shared_modes, start.shared, start.scales, strict=True)
        }
        if self._private:
            proposals[mode] = Proposal(own)
        else:
            replaced[mode] = hold(mode, (own, 1.0), (start.own, start.exposure), 1.0)
        for each, (rows, scales) in replaced.items():
            held = self.counts[each]
            proposals[each] = Proposal(held if plan.anew else self._mixed((held, 1.0), (rows, -scales)))
        return proposals

    def _mass_of(self, proposals: list[Proposal | None]) -> Array:
        smallest = proposals[min(self._shared_modes, key=self._block.sizes.__getitem__)]
        assert smallest is not None
        return self._sums(smallest.rows)


def _are_one(rows: Array, other: Array) -> bool:
    """Whether they are the same memory, which nobody writes once it has been handed over."""
    if is_paged(rows) or is_paged(other):
        return rows is other
    return (rows.ctypes.data, rows.shape, rows.strides) == (other.ctypes.data, other.shape, other.strides)


def _normalised(rows: Array) -> Array:
    return mixed((rows, 1 / (column_sums(rows) + 1e-30)))


def _distance(first: list[Array], second: list[Array], mass: Array) -> float:
    """Hellinger's, squared, between the components' columns, and weighted by the components' counts."""
    total = 0.0
    for one, other in zip(first, second, strict=False):
        apart = np.sqrt(one) - np.sqrt(other)
        total += float(column_sums(apart * apart) @ mass / (mass.sum() + TINY))
    return total
