"""Chooses each period's plan and each step's rule from the workers' reports, and decides when to stop.

Every loss and method takes one route:

    stage    what the blocks do                                it ends                       then
    SEARCH   trials on samples, with no center (`search/`)     when trials stop gaining      START
    START    fit the slice mode to the shared rows             after `_starting_steps`       TRAIN
    TRAIN    local steps, and exchanges with the center        converged, or out of time       FINISH
    FINISH   fit the slice mode to the final shared rows       after one step                the verdict

Under `poisson`, a closing step comes before every last refit. It waits for all blocks, and builds the shared
rows anew from a whole pass's counts of each. It is left out if the step before has done just that.

In TRAIN, each round of progress estimates leads to one of these:

    the loss rose markedly       drop the momentum; if there was none, halve the caution
    a plateau, and not precise   halve the step
    converged beside a late block  if its private rows may lag, wait for it from now on
    converged, on sampled zeros    with few slices, go on with thorough steps until those converge too
    converged, and precise         finish
    the next is expected to be   let the last refit estimate it; if it is not, train on
    converged, but on a guess      wait until the lost blocks have exchanged again (`lost_blocks.py`)
    converged, but components cancel  the last refit shows that; audit the rest (`audit.py`)
    the next may be              where passes are long, look: estimate progress without a pass

The controller does no I/O, and knows no time but the `now` that it is given.
"""

import copy
import enum
import math
from collections.abc import Collection, Iterable, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model import checks
from elastic_cp.model.control import cuts
from elastic_cp.model.control.audit import MOST_LOST_AUDITS, STEADY_MOMENTUM, Audit
from elastic_cp.model.control.lateness import SLIGHT, Lateness, LatenessState
from elastic_cp.model.control.lost_blocks import LostBlocks
from elastic_cp.model.control.periods import Periods
from elastic_cp.model.control.quorum import QUORUM_OF_WORK, Quorum
from elastic_cp.model.control.stationarity import SHORT_FIT, History, Stationarity, Trend
from elastic_cp.model.control.tally import Tally
from elastic_cp.model.doubts import DEGENERATE, OVERFLOWED, SPLIT, UNCONFIRMED, is_degenerate
from elastic_cp.model.exchange import Decision, Plan, Rule, Verdict
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.scalars import as_python
from elastic_cp.model.solvers.steps import LEAST_STEP, samples_zeros
from elastic_cp.model.training.budget import MANY_SLICES, REFIT_SHARE, first_share, has_long_passes, is_large
from elastic_cp.model.training.groups import estimated_part, needs_confirming
from elastic_cp.model.training.merge_rule import center_rate
from elastic_cp.model.training.pass_estimates import can_estimate

FORMAT = 2
REPLICATED_STARTING_STEPS = 8
"""Where blocks share the slice mode's rows, an exchange gives those just one step."""
GRACE = 1.5
"""A late block costs a step or two, so only one that is much slower is worth leaving out."""
BRIEF_SLICES_PER_ROW = 32
"""With fewer, a late block's own slices sway the shared rows, and would miss a pass."""
NEAR_CONVERGENCE = 5.0
"""The next step may bring a residual below this to converge."""
NEAR_CONVERGENCE_AFTER_SHARES = 10.0
"""The same in a cold fit's first whole pass, which gains mostly what its shares lacked."""
PLATEAU = 1e-3
"""A round that gains or loses less of what is explained.

That may be the progress estimate's sample, not the tensor.
"""
RISE = {True: 2e-5, False: 0.02}
"""A round that loses more has overshot: by whether the zeros' term is exact, or sampled and so noisy."""
DRIFT = 3e-3
"""Of what is explained. Where zeros are sampled, the momentum piles up their noise, and the center may lose
ground too slowly for any one round to show it. So the momentum is halved whenever so much more is lost."""
LEAST_CAUTION, CAUTION_RECOVERY = 1 / 16, 1.2
MOMENTUM = (0.85, 0.95)
"""The least and the most. Between them it grows as Nesterov's does, and it restarts when the loss rises, as
in O'Donoghue and Candès, "Adaptive restart for accelerated gradient schemes" (2015)."""
LEAP = 1.5
"""EM's momentum in a cold fit's third and fourth steps. Small entries then grow or fade at a steady
rate, so that more than the whole of a move is safe. A third such step overshoots."""
PULL = (2.5, 10.0, 1000.0)
"""The least, the first and the most that `elastic` chooses for counts. With less, a pass is not precise."""
GENERAL_PULL = 0.5
"""For the other losses. It cancels where a period is one local step, as it is by default under `gaussian`."""
TIED_RATE = 0.9
"""Zhang, Choromanska and LeCun's pull ("Deep learning with elastic averaging SGD", 2015) is this over the
number of workers."""
AVERAGE_STEP = 1 / 4
"""The first of `average`, which is precise two plateaus later. Both 1 and 1/16 took more exchanges."""
CLOSEST = 1 / 40
"""Fewer slices than `MANY_SLICES` are fitted more closely in proportion, down to this part of the tolerance.
Rows that lag hold the momentum back, so the pace seems lower than it is."""
MOST_PASSES = 3000
MOST_UNMEASURED_PASSES = 4
MOST_ESTIMATES = 3
MOST_THOROUGH_DRAWN_PASSES = 300
"""If thorough steps must still draw their zeros, their noise may never let every group converge."""
LEAST_MASS = 1e-9
"""Of the total. A count that is kept up by differences cannot be told from zero below this."""


class Stage(enum.Enum):
    START = "start"
    TRAIN = "train"
    FINISH = "finish"


class Memory(msgspec.Struct):
    """What outlives an epoch."""

    format: int = FORMAT
    stage: Stage = Stage.START
    started: int = 0
    """Steps of START."""
    step: float = 1.0
    pull: float = PULL[1]
    passes: float = 0.0
    barriers: int = 0
    converged: bool = False
    tolerance: float = 1.0
    share: float = 0.0
    whole: int = 0
    """Steps in a row that took every slice."""
    accelerated: int = 0
    """Steps since the momentum was dropped."""
    inertia: float = 1.0
    """The part of the momentum that drifts have left."""
    trend: Trend = Trend()
    guessed: bool = False
    """Whether a last refit was begun before the fit was known to converge, and has not ended."""
    confirming: bool = False
    """Whether the fit has seemed to converge beside a late block, so that every step now waits."""
    thorough_from: float | None = None
    """The passes after which sampled steps converged, and thorough ones took over."""
    mass: tuple[float, ...] = ()
    """Each component's count, if the shared rows are as one step built them from every block's counts."""
    unsure: float = 0.0
    """As in that step's tally."""
    is_audited: bool = False
    """Whether the rows are those of a rest that has passed its audit."""
    open_audits: int = 0
    """Those that began and did not fail."""


class Running(msgspec.Struct):
    """What holds only as long as the blocks' replicas do."""

    caution: float
    doubt: str | None
    mass: np.ndarray | None = None
    """Each component's count, once a step has taken every block's."""
    refined_in: int = 0
    """The latest step that had a larger step size, or only a share of the slices."""
    unmeasured: float = math.inf
    """Passes."""
    spread: float = 0.0
    estimates: int = 0
    """The passes that may still be estimated from the first."""
    estimated: int = 0
    """The latest passes in a row that were."""
    stopping: bool = False
    is_precise: bool = False
    may_cut: bool = True
    """Until cutting the slowest passes short has once held the center back."""
    ages: dict[int, float] = {}
    """Of the counts of the blocks that were cut."""
    lost: LostBlocks = msgspec.field(default_factory=LostBlocks)


class Course(msgspec.Struct, frozen=True):
    """With the `Memory`, all that another controller needs to take the next step as this one would."""

    plan: Plan
    running: Running
    lateness: LatenessState
    history: History


def outlives_epochs(problem: Problem) -> bool:
    """Whether the workers can go on while a lost block is away, since the center is a sum of counts."""
    is_elastic = problem.settings.method == "elastic" and loss_of(problem).by_counts
    return (
        is_elastic
        and problem.has_private_slices
        and problem.blocks > 1
        and not (problem.fixed or problem.assigning)
    )


class Controller:
    def __init__(self, problem: Problem, memory: bytes | None, setbacks: int) -> None:
        self._memory, self._loss, self._settings = _recall(memory), loss_of(problem), problem.settings
        self._problem = problem = replace(problem, thorough=self._memory.thorough_from is not None)
        self._rise = RISE[not samples_zeros(problem)]
        if self._settings.method == "average" and self._loss.by_counts and not self._settings.period:
            self._memory.step = min(self._memory.step, AVERAGE_STEP)
        self._quorum = Quorum(problem.blocks, GRACE)
        plain_stride = 1 + MOMENTUM[0] * self._loss.by_counts  # As in `_onward`.
        self._lateness = Lateness(problem.blocks, self._memory.trend.travelled, plain_stride)
        self._progress_estimates = Stationarity(problem, self._memory.trend, self._lateness)
        self._periods = Periods()
        self._is_em = self._loss.by_counts and self._settings.method in ("elastic", "sync")
        self._grow_share(first_share(problem))
        self._most_caution, self._heeded_drift = 0.5**setbacks, 0.0
        is_split = (problem.is_masked or self._loss.log_link) and not problem.has_private_slices
        self._running = Running(self._most_caution, SPLIT if is_split else None)
        self._away: set[int] = set()
        """The blocks that have no worker."""
        self._limit_s = self._deadline = math.inf
        self._refit_s = 0.0
        """Kept back for the last refit: half of what the first took, since its early rounds gain the most."""
        self._status: dict[str, float] = {}
        self._audit: Audit | None = None
        self._memory.converged &= not is_split
        if self.stage is Stage.START and not _starting_steps(problem):
            self._memory.stage = Stage.TRAIN
        self.plan = self._next_plan(first=True)

    @property
    def stage(self) -> Stage:
        return self._memory.stage

    def seal_at(self, ready: Mapping[int, float], now: float) -> float:
        """When to seal a step if no more blocks become ready."""
        if self.plan.barrier:
            awaited = self._problem.blocks - len(self._away) * (not self.takes_late_blocks)
            return now if len(ready) == awaited else math.inf
        close_at = self._quorum.close_at(ready, now, self._needed_work())
        is_held = self._lateness.is_held and self._quorum.absent.isdisjoint(ready)
        if (is_held or self._running.lost.are_awaited(ready)) and not self._running.stopping:
            return max(close_at, self._deadline - self._refit_s)
        return close_at

    def hurry_at(self, ready: Mapping[int, float], now: float) -> float:
        """When to tell the other blocks to propose what they have. `ready` is in the order of arrival.

        A warm fit's first pass is cut like later ones, since its second builds the center anew.
        """
        is_redone = self._problem.warm and is_large(self._problem) and not has_long_passes(self._problem)
        if not self.plan.brief or (self.plan.barrier and not is_redone) or self._quorum.behind:
            return math.inf
        return cuts.due_at(list(ready.values()), self._problem.blocks, self._quorum.began_at or now)

    def step(self, tally: Tally, now: float) -> Decision:
        done, rule = self.plan, self._rule(tally)
        if not tally.finite:
            return Decision(rule=rule, plan=done, verdict=Verdict.DIVERGED, may_save=False)
        self._memory.barriers += done.barrier
        if done.passes and not done.refit:
            self._running.lost.heard(tally.work)
        if done.closes:
            self.plan = self._timed(self._last_plan(), now)
            return Decision(rule=rule, plan=self.plan)
        is_out_of_time = self._is_out_of_time(tally, now)
        self._running.stopping |= is_out_of_time
        self._heed_doubts(tally)
        if done.final and done.progress_estimate:
            self._progress_estimates.record(tally, is_measured=True)
            self._memory.guessed = False
            if (is_converged := self._shows_convergence()) or self._running.stopping:
                self._memory.stage, self._memory.converged = (
                    Stage.FINISH,
                    is_converged and not self._running.doubt,
                )
            elif done.look:
                self._heed_progress_estimates(tally)
        if done.final and not done.look and self.stage is Stage.FINISH:
            verdict = Verdict.CONVERGED if self._memory.converged else Verdict.STOPPED
            self.plan = replace(done, progress_estimate=False)  # For any blocks that are away.
            return Decision(rule=rule, plan=self.plan, verdict=verdict, doubt=self._running.doubt)
        work = {
            block: whole if done.look or done.brief else entries
            for block, (entries, whole) in tally.work.items()
        }
        self._periods.record(done, tally, now, in_time=self._quorum.absent.isdisjoint(work))
        self._quorum.close(work, now)
        if self.stage is Stage.START:
            self._memory.started += 1
            if is_out_of_time or self._memory.started >= _starting_steps(self._problem):
                self._memory.stage = Stage.TRAIN
        elif self.stage is Stage.TRAIN and not done.refit:
            self._progress_estimates.record(tally, done.progress_estimate)
            if done.progress_estimate and self._progress_estimates.diverged():
                return Decision(rule=rule, plan=done, verdict=Verdict.DIVERGED, may_save=False)
            self._adapt(tally, done)
        if self.stage is Stage.TRAIN and (self._running.stopping or self._memory.passes >= MOST_PASSES):
            self._memory.stage = Stage.FINISH
            if (
                self._progress_estimates.is_beyond_rest
                and self._running.is_precise
                and not self._running.doubt
            ):
                self._memory.converged = (
                    self._is_refined(range(self._problem.blocks)) and self._has_every_block()
                )

        if self.stage is Stage.FINISH and len(tally.work) < self._problem.blocks - len(self._away):
            # Late blocks would still move the shared rows, so gather them first.
            self.plan = Plan(barrier=True, passes=0, progress_estimate=False)
        elif self._may_guess(tally):
            self._memory.guessed, self._running.unmeasured = True, 0
            self.plan = self._timed(self._last_plan(look=self._has_long_passes()), now)
        else:
            self.plan = self._timed(self._next_plan(first=done.refit and not done.final), now)
        may_save, is_tentative = self.stage is not Stage.START, self._running.lost.leave_a_guess
        is_tentative |= self._audit is not None
        return Decision(rule=rule, plan=self.plan, may_save=may_save, is_tentative=is_tentative)

    def _heed_doubts(self, tally: Tally) -> None:
        memory = self._memory
        if self.plan.returns:
            memory.stage, memory.converged, memory.is_audited = Stage.FINISH, True, True
        elif tally.doubt:
            self._running.doubt, memory.converged = tally.doubt, False
        elif is_degenerate(tally.squares) and not memory.is_audited:
            if memory.converged and not self._running.stopping and memory.open_audits < MOST_LOST_AUDITS:
                memory.open_audits += 1
                memory.stage, self._audit, self._running.unmeasured = Stage.TRAIN, Audit(), math.inf
            else:
                self._running.doubt = self._running.doubt or DEGENERATE
            memory.converged = False

    def course(self) -> Course:
        """Beside `memory()`, for a fit that `outlives_epochs`."""
        history = self._progress_estimates.history()
        return Course(self.plan, copy.deepcopy(self._running), self._lateness.state(), history)

    def go_on(self, course: Course, away: Collection[int], lost: Collection[int], now: float) -> None:
        """Before the first step. The `away` blocks have no worker, and the `lost` ones share their counts."""
        self.plan, self._running, self._away = course.plan, copy.deepcopy(course.running), set(away)
        self._lateness.go_on(course.lateness)
        self._progress_estimates.go_on(course.history)
        if self._running.mass is not None:
            self._running.lost.note(lost, self._lateness.steps)
            self._quorum.go_on(self._lateness.entries, self._lateness.latest, now)
        self._quorum.excuse(away)

    @property
    def takes_late_blocks(self) -> bool:
        """Not while the others gather or refit. A block that is away then makes its last refit later."""
        return self.plan.passes > 0 and not self.plan.refit

    def admit(self, blocks: Collection[int]) -> None:
        """They have workers again, which start from the present center and plan."""
        self._away.difference_update(blocks)
        self._lateness.note_reading(blocks)

    def keep_to(self, limit_s: float, left_s: float, now: float) -> None:
        """Before the first step: stop in time for the last refit to end with what is left of this limit."""
        self._limit_s, self._deadline = limit_s, now + left_s
        self.plan = self._timed(self.plan, now)

    def put_off(self, seconds: float) -> None:
        """So many have passed that do not count against the limit."""
        self._deadline += seconds

    def stop(self) -> None:
        """The time is up: refit the private rows, and give STOPPED."""
        self._running.stopping = True

    def finish(self) -> None:
        """Before the first step: only refit the private rows, and give STOPPED."""
        self._memory.stage, self._memory.converged = Stage.FINISH, False
        self.plan = self._next_plan(first=True)

    def train_on(self) -> None:
        """Before the first step, if private rows were lost. Only EM's refits restore those to their end."""
        if self.stage is Stage.FINISH and not self._loss.by_counts:
            self._memory.stage, self._memory.converged, self._memory.is_audited = Stage.TRAIN, False, False
            self.plan = self._next_plan(first=True)

    def memory(self) -> bytes:
        return msgspec.msgpack.encode(
            replace(self._memory, trend=self._progress_estimates.trend()), enc_hook=as_python
        )

    def status(self) -> dict[str, float]:
        if math.isfinite(residual := self._progress_estimates.residual):
            self._status["residual"] = float(residual)
        return {"step": self.plan.step, "pull": self.plan.pull, "momentum": self.plan.momentum} | self._status

    def stragglers(self) -> list[int]:
        return sorted(self._quorum.behind)

    def _needed_work(self) -> float:
        """Without a part f of the work, the center gets about 1 / f of EM's plain steps for each late pass.

        With every block and the momentum, a pass is worth the root of the travel so far. So a fit that
        creeps does better to wait.
        """
        spared = max((1 + self._lateness.travelled) ** -0.5, SLIGHT) if self._is_em else 1
        return float(max(QUORUM_OF_WORK, 1 - spared))

    def _is_out_of_time(self, tally: Tally, now: float) -> bool:
        """Whether another period and the last refit would end too late. Unless timed, a refit is a period."""
        took_s = tally.longest_s
        if self.plan.look:
            return False  # The pass before it has just said so.
        if self.plan.refit:
            self._refit_s = took_s / 2
            return now + self._refit_s >= self._deadline
        if self.plan.share < 1:  # The closing step will be a whole pass.
            return now + took_s + 2 * took_s / self.plan.share >= self._deadline
        return now + took_s + (self._refit_s or took_s) >= self._deadline

    def _timed(self, plan: Plan, now: float) -> Plan:
        left_s = self._deadline - now
        seconds = min(REFIT_SHARE * self._limit_s, left_s) if plan.refit else (1 - REFIT_SHARE) * left_s
        return replace(plan, seconds=seconds) if math.isfinite(seconds) else plan

    def _adapt(self, tally: Tally, done: Plan) -> None:
        memory, passes = self._memory, tally.typical.passes
        memory.passes += min(passes, 1)
        if self._audit and memory.thorough_from is not None:
            memory.thorough_from += min(passes, 1)  # An audit is no waiting for a rest.
        self._running.unmeasured += passes
        memory.accelerated += 1
        self._running.is_precise = tally.precise
        memory.whole = memory.whole + 1 if done.share == 1 else 0
        self._running.ages = cuts.aged(self._running.ages, tally) if self._is_plain() else {}
        if done.share < 1:
            self._running.refined_in = self._lateness.steps
        elif self._running.ages and not cuts.are_harmless(self._running.ages, tally):
            self._running.may_cut &= done.anew
            self._running.refined_in = self._lateness.steps
        self._measure_pull(tally)
        self._status["period_passes"] = passes
        self._status["pass_seconds"] = tally.typical.pass_seconds
        if done.progress_estimate:
            self._heed_progress_estimates(tally)
        self._running.estimated = (self._running.estimated + 1) * done.estimated

    def _heed_progress_estimates(self, tally: Tally) -> None:
        memory, progress_estimates = self._memory, self._progress_estimates
        self._status["probe_loss"] = progress_estimates.rounds[-1].loss
        # EM's rate on a row is about the gain g for each count. So after a step of x, x² / g is left of g.
        measured = estimated_part(self._problem) * self._problem.totals.nnz
        closer = min(max(self._problem.shape[self._problem.slice_mode] / MANY_SLICES, CLOSEST), 1.0)
        memory.tolerance = min(progress_estimates.explained / measured, 1.0) * closer
        if progress_estimates.gain >= -self._rise:
            self._running.caution = min(self._running.caution * CAUTION_RECOVERY, self._most_caution)
        elif memory.accelerated > 2:
            memory.accelerated = 0
        elif progress_estimates.gain < -PLATEAU:
            self._running.caution, memory.accelerated = (
                max(self._running.caution / 2, LEAST_CAUTION * self._most_caution),
                0,
            )
        self._heed_drift()

        if len(progress_estimates.rounds) > 1:
            self._grow_share(
                max(
                    2 * memory.share,
                    NEAR_CONVERGENCE / max(progress_estimates.residual, 1),
                    self._periods.cost,
                )
            )
        if self._audit:
            self._audit.record(progress_estimates.rounds[-1], progress_estimates.explained)
            if self._audit.has_failed:
                self._audit, memory.open_audits = None, memory.open_audits - 1
        elif not tally.precise:
            if progress_estimates.gain < PLATEAU and self._is_refined(tally.work):
                memory.step, self._running.refined_in = memory.step / 2, self._lateness.steps
                progress_estimates.restart()
        elif self._shows_convergence() and memory.whole > 1:  # A share can miss a few busy slices.
            if self._loss.closed_form or progress_estimates.had_every_block(progress_estimates.window):
                self._running.doubt = OVERFLOWED if progress_estimates.is_wild() else self._running.doubt
                if needs_confirming(self._problem) and not (self._problem.thorough or self._running.doubt):
                    return self._become_thorough()
                memory.stage, memory.converged = Stage.FINISH, not self._running.doubt
            elif not memory.confirming:
                # A late block's private rows take one step a visit, and so hold back a fit that creeps.
                memory.confirming = True
                progress_estimates.start_afresh()
        if self.stage is Stage.TRAIN and self._has_waited_in_vain():
            memory.stage, self._running.doubt = Stage.FINISH, UNCONFIRMED

    def _become_thorough(self) -> None:
        """Every step now waits, so that no round adds up progress estimates of both kinds."""
        memory, self._problem = self._memory, replace(self._problem, thorough=True)
        memory.thorough_from, memory.confirming, memory.inertia = memory.passes, True, 1.0
        self._progress_estimates, self._rise = (
            self._progress_estimates.anew(self._problem),
            RISE[not samples_zeros(self._problem)],
        )
        self._running.unmeasured, self._heeded_drift, memory.step = (
            math.inf,
            0.0,
            min(memory.step, LEAST_STEP),
        )

    def _has_waited_in_vain(self) -> bool:
        since = self._memory.thorough_from
        is_drawn = samples_zeros(self._problem)
        return since is not None and is_drawn and self._memory.passes > since + MOST_THOROUGH_DRAWN_PASSES

    def _heed_drift(self) -> None:
        """Only multiplicative steps have enough momentum for that."""
        if self._loss.nonnegative and samples_zeros(self._problem):
            self._heeded_drift = min(self._heeded_drift, lost := self._progress_estimates.lost)
            if lost > self._heeded_drift + DRIFT:
                self._heeded_drift, self._memory.inertia = lost, self._memory.inertia / 2

    def _shows_convergence(self) -> bool:
        """A cold fit moves far in its first whole pass, so the next estimate's noise could hide a gain."""
        is_flat = self._progress_estimates.residual <= 1 and (
            self._problem.warm or self._running.estimated != 1
        )
        return is_flat and self._is_refined(range(self._problem.blocks)) and self._has_every_block()

    def _has_every_block(self) -> bool:
        return self._running.lost.allow_convergence()

    def _is_refined(self, blocks: Iterable[int]) -> bool:
        """Whether their proposals, even if late, are of all their slices and of today's step size."""
        return self._lateness.oldest_origin(blocks) >= self._running.refined_in

    def _grow_share(self, share: float) -> None:
        share = max(share, self._memory.share)
        self._memory.share = min(2.0 ** math.ceil(math.log2(share)), 1.0)

    def _may_guess(self, tally: Tally) -> bool:
        """A progress estimate tells of the center before its step, so waiting to know costs a whole pass
        more.

        Where passes are long, a look costs little and risks nothing, so it is taken whenever there is hope.
        """
        is_cheap = self._is_em and self._problem.has_private_slices and not self._memory.guessed
        is_whole = len(tally.work) == self._problem.blocks and not self.plan.refit
        if not (
            self.stage is Stage.TRAIN
            and is_cheap
            and is_whole
            and cuts.are_harmless(self._running.ages, tally)
        ):
            return False
        if self._has_long_passes():
            residual, whole = self._progress_estimates.residual, self._memory.whole
            is_early = self._problem.warm and whole <= 2
            return (
                whole > 0 and self._is_progress_estimate_due() and (is_early or residual <= NEAR_CONVERGENCE)
            )
        fall = self._progress_estimates.fall**0.8  # Falls grow a little milder.
        if self._problem.warm or first_share(self._problem) <= 1 / 2:
            # Of what other slices left to gain, the first whole pass takes nearly all. If much more is needed
            # the data differ, and the pace may swing. In a warm fit the momentum's first pass takes as much.
            whole = self._memory.whole
            fall = 0 if whole <= 2 + self._problem.warm else fall if whole < SHORT_FIT else 1
        expected = self._progress_estimates.residual * min(max(fall, 1 / NEAR_CONVERGENCE), 1)
        return self._memory.whole > 1 and expected <= 1

    def _has_long_passes(self) -> bool:
        """Then an exchange more is worth a pass less."""
        return has_long_passes(self._problem) and self._periods.cost < 1

    def _passes(self) -> float:
        """Only the multiplicative steps need fewer exchanges if their periods are longer."""
        gains = self._loss.nonnegative and not self._loss.by_counts and self._problem.has_private_slices
        return self._periods.passes if gains and self._settings.method == "elastic" else 1.0

    def _last_plan(self, *, look: bool = False) -> Plan:
        """The last refit, or first the closing step. In TRAIN, that refit may yet find more to gain."""
        memory = self._memory
        if self._loss.by_counts and not (memory.mass or look or self._problem.assigning):
            plan = replace(self._common_plan(), barrier=True, anew=True, progress_estimate=False)
            return replace(plan, closes=True, pull=self._pull())
        plan = replace(self._refit_plan(final=True), mass=memory.mass, unsure=memory.unsure)
        return replace(plan, progress_estimate=self.stage is Stage.TRAIN, look=look)

    def _refit_plan(self, *, final: bool) -> Plan:
        return replace(
            self._common_plan(), barrier=True, anew=True, refit=True, final=final, progress_estimate=False
        )

    def _common_plan(self) -> Plan:
        memory, turn = self._memory, self._lateness.steps
        return Plan(step=memory.step, tolerance=memory.tolerance, turn=turn, thorough=self._problem.thorough)

    def _measure_pull(self, tally: Tally) -> None:
        """How far a block goes alone is the center's move plus the block's own noise. The pull is the ratio
        of the noise to the move, which shrinks a local step by just as much as it deserves to be doubted.
        """
        moved = tally.typical.moved
        if self._running.spread and moved:
            self._memory.pull = min(max(self._running.spread / moved - 1, PULL[0]), PULL[2])
        self._running.spread = tally.typical.spread

    def _rule(self, tally: Tally) -> Rule:
        plan, problem = self.plan, self._problem
        if not self._loss.by_counts:
            may_be_late = self._settings.method == "elastic" and plan.passes > 0 and not plan.refit
            return Rule(
                rate=center_rate(problem, plan),
                standing=may_be_late and problem.has_private_slices and problem.blocks > 1,
            )
        if plan.refit:
            return Rule(anew=True)
        before = (
            np.zeros(self._settings.rank) if plan.anew or self._running.mass is None else self._running.mass
        )
        after = before + (0 if tally.mass is None else tally.mass)
        if self._is_em:
            checks.require_no_deficit(after, problem.totals.total, "a component's count")
        self._running.mass = np.maximum(after, LEAST_MASS * problem.totals.total)
        is_built = plan.anew and (plan.closes or not tally.is_partial)
        self._memory.mass = tuple(self._running.mass.tolist()) if is_built else ()
        self._memory.unsure = tally.unsure
        return Rule(anew=plan.anew, mass=np.array([before, self._running.mass]))

    def _next_plan(self, *, first: bool) -> Plan:
        """The `first` training of an epoch hears from every block, and later ones build on that."""
        memory, settings = self._memory, self._settings
        if self.stage is not Stage.TRAIN:
            return self._last_plan() if self.stage is Stage.FINISH else self._refit_plan(final=False)
        if self._audit and self._audit.has_passed:
            return replace(self._refit_plan(final=False), returns=True)
        waits = first or memory.confirming or bool(self._audit) or settings.method in ("sync", "average")
        waits |= settings.method == "tied" and self._loss.log_link
        # Few blocks touch a shared slice, and one that is late would hold it fast.
        waits |= settings.method == "elastic" and not (
            self._loss.by_counts or self._problem.has_private_slices
        )
        # Huber's threshold falls at each plateau, and a held center is always on one.
        waits |= self._loss.robust and not self._running.is_precise
        if progress_estimate := self._is_progress_estimate_due() or bool(self._quorum.behind):
            self._running.unmeasured = 0
        anchor = memory.share == 1 and not memory.whole and self._may_estimate()
        near = NEAR_CONVERGENCE if self._problem.warm else NEAR_CONVERGENCE_AFTER_SHARES
        is_near = (
            self._progress_estimates.residual <= near
            and self._progress_estimates.gain > 0
            and self._deadline == math.inf
        )
        estimated = self._running.estimates > 0 and is_near and self._has_long_passes()
        self._running.estimates = MOST_ESTIMATES if anchor else (self._running.estimates - 1) * estimated
        mass = () if first or anchor or estimated else self._mass_for_two_passes()
        waits |= not (anchor or estimated) and self._is_likely_last()
        return replace(
            self._common_plan(),
            barrier=waits,
            brief=self._may_be_brief(waits, is_whole=memory.share == 1 and not (anchor or estimated or mass)),
            prompt=not self._quorum.behind,
            anew=waits,
            passes=2.0 if mass else self._passes(),
            mass=mass,
            caution=self._running.caution,
            momentum=self._momentum(),
            onward=self._onward(),
            share=memory.share,
            pull=self._pull(),
            progress_estimate=progress_estimate,
            anchor=anchor,
            estimated=estimated,
            marks=bool(self._audit and not self._audit.rest),
        )

    def _is_likely_last(self) -> bool:
        """Of the next pass of a short fit. A closing step would wait for all of it anyway."""
        memory, estimates = self._memory, self._progress_estimates
        is_near = estimates.residual * min(estimates.fall, 1 / NEAR_CONVERGENCE) <= 1
        is_near |= self._problem.warm and memory.whole == 1
        is_calm = not (self._quorum.behind or self._away or self._running.lost.since)
        is_short = 0 < memory.whole < SHORT_FIT - 1 and memory.share == self._running.caution == 1
        return is_near and is_calm and is_short and self._is_plain() and is_large(self._problem)

    def _mass_for_two_passes(self) -> tuple[float, ...]:
        mass, is_whole = self._running.mass, self._memory.share == self._running.caution == 1
        if mass is None or not (
            is_whole and self._is_plain() and self._periods.repeats_passes(self._problem)
        ):
            return ()
        return tuple(mass.tolist())

    def _may_estimate(self) -> bool:
        """The first whole pass takes in what is new, and the next few mostly show convergence."""
        return self._is_plain() and can_estimate(self._problem)

    def _may_be_brief(self, waits: bool, *, is_whole: bool) -> bool:
        """A fit's first step needs a word from every block, but not a whole pass. Later ones make `cuts`."""
        slices, rows = self._problem.shape[self._problem.slice_mode], sorted(self._problem.shape)[-2]
        if self._settings.method != "elastic" or not self._is_plain() or slices < BRIEF_SLICES_PER_ROW * rows:
            return False
        if waits:
            return not self._memory.passes
        is_due = is_whole and self._memory.whole > 0 and is_large(self._problem)
        return is_due and self._running.may_cut and not self._quorum.behind

    def _is_plain(self) -> bool:
        """Whether a period is a pass of EM, for which some of the block's slices can stand."""
        settings = self._settings
        return self._is_em and self._problem.has_private_slices and not (settings.period or settings.batch)

    def _is_progress_estimate_due(self) -> bool:
        return (
            self._running.unmeasured
            >= min(max(1, self._progress_estimates.window // 2), MOST_UNMEASURED_PASSES) - 0.1
        )

    def _momentum(self) -> float:
        steps = self._memory.accelerated
        if self._audit:
            return STEADY_MOMENTUM * self._most_caution
        if steps < 2 or self._settings.method == "tied":
            return 0.0
        is_early = self._memory.passes <= steps <= 3 and not self._problem.warm
        if self._is_em and is_early and self._progress_estimates.gain > PLATEAU:
            return LEAP * self._running.caution
        part = min(max((steps - 1) / (steps + 2), MOMENTUM[0]), MOMENTUM[1])
        return part * self._most_caution * self._memory.inertia

    def _onward(self) -> float:
        """With the momentum this is Kim and Fessler's optimized gradient method (2016), which goes nearly
        twice as far. It needs a step that never overshoots, as EM's does not.
        """
        return MOMENTUM[0] * self._running.caution if self._memory.accelerated and self._is_em else 0.0

    def _pull(self) -> float:
        settings = self._settings
        if settings.pull is not None:
            return settings.pull
        if settings.method == "tied":
            return TIED_RATE / self._problem.blocks
        if settings.method != "elastic":
            return 0.0
        return self._memory.pull if self._loss.by_counts else GENERAL_PULL


def barriers_in(memory: bytes) -> int | None:
    """The steps so far that waited for every block. Format 1 did not count them."""
    count: int | None = msgspec.msgpack.decode(memory).get("barriers")
    return count


def check_final(problem: Problem, memory: bytes, sums: np.ndarray) -> None:
    """`sums` are those of the final version's columns, by mode."""
    if mass := _recall(memory).mass:
        checks.require_totals(problem, sums, np.array(mass))


def _starting_steps(problem: Problem) -> int:
    if problem.has_private_slices:
        return int(not loss_of(problem).by_counts)  # EM fits a row whenever it visits it.
    return REPLICATED_STARTING_STEPS


def _recall(saved: bytes | None) -> Memory:
    memory = msgspec.msgpack.decode(saved, type=Memory) if saved else Memory()
    if memory.format != FORMAT:
        raise ValueError(f"the controller's state has format {memory.format}, not {FORMAT}")
    return memory
