"""Chooses each period's plan and each step's rule from the workers' reports, and decides when to stop.

    WARM     fit the slice mode to an earlier result's rows
    EXPLORE  quick, noisy steps until the fit stalls, on a sample if the tensor is large
    SEARCH   trials of reseeding (`elastic` only; `tuning.py` says which losses explore and search)
    CONVERT  after exploring as Poisson for another loss: fit the slice mode, and change over
    TRAIN    steps on all the data; each stall halves the step and raises the pull, up to their limits
    CHECK    for `tied`: synchronous steps, taken back afterwards, tell whether it rests at an optimum;
             for the Gaussian loss: such steps are kept, and go on until no group of slices gains
    FINISH   fit the private rows to the final shared rows, and give the verdict

It does no I/O, and knows no time but the `now` that it is given.
"""

import enum
import math
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model import matching
from elastic_cp.model.block import Array
from elastic_cp.model.check import Check
from elastic_cp.model.exchange import Decision, Plan, Report, Rule, Verdict
from elastic_cp.model.general.redrawing import RedrawingSearch
from elastic_cp.model.general.settling import Settling
from elastic_cp.model.general.units import in_unit
from elastic_cp.model.pacing import Pacing
from elastic_cp.model.problem import Problem
from elastic_cp.model.progress import GROWING_ROUNDS, Progress
from elastic_cp.model.schedule import Schedule
from elastic_cp.model.search import CHEAP_S, Search, choose_surveyors
from elastic_cp.model.tuning import redraws, settles, starts_as_poisson

FORMAT = 1
WARM_ROUNDS = 4
"""Where the slice mode is replicated, an exchange gives its rows just one step."""
PROBE_EVERY_ENTRIES = 8_000_000
"""Or every half pass, if that is sooner."""
SCOUTINGS = 2
"""The first period has a deadline that was set without a measurement, and may be cut short."""
TRIAL_PERIODS = 2
REPLICATED_TRIAL_PERIODS = 6
REPLICATED_REDRAW_PERIODS = 12
"""A component that is drawn afresh has further to go than one that is split."""
MOST_TRIAL_PERIODS = 100
SEARCH_TIME = 2
"""A search may take this many times as long as exploring did."""


class Stage(enum.Enum):
    WARM = "warm"
    EXPLORE = "explore"
    SEARCH = "search"
    CONVERT = "convert"
    TRAIN = "train"
    CHECK = "check"
    FINISH = "finish"


class Memory(msgspec.Struct):
    """What outlives an epoch."""

    format: int
    stage: Stage
    stalls: int = 0
    losses: list[float] = []
    steady_since: int = 0
    """The round at which the step and the pull last changed."""
    warm_rounds: int = 0
    search_s: float = 0.0
    """What is left of the search's time."""
    unconverged: bool = False
    """Whether the fit finishes because the time ran out, or because it came to rest short of an optimum."""
    setbacks: int = 0


class Controller:
    def __init__(self, problem: Problem, memory: bytes | None, setbacks: int) -> None:
        self._problem, self._settings = in_unit(problem), problem.settings
        self._private = problem.is_private(problem.slice_mode)
        self._state = Memory(FORMAT, self._first_stage())
        if memory is not None:
            self._state = msgspec.msgpack.decode(memory, type=Memory)
            if self._state.format != FORMAT:
                raise ValueError(f"the controller's state has format {self._state.format}, not {FORMAT}")
        if setbacks != self._state.setbacks:
            # The saved version may itself be worse than the rounds before it, and would diverge for ever.
            self._state.setbacks, self._state.losses, self._state.steady_since = setbacks, [], 0
        # A step of `elastic` may miss the blocks in which a component grows, and so break a run of rises.
        growing_rounds = 1 if self._settings.method == "elastic" else GROWING_ROUNDS
        self._progress = Progress(problem.blocks, self._state.losses, growing_rounds)
        self._start_pacing()
        self._search: Search | None = None
        self._check: Check | None = None
        self._settling: Settling | None = None
        self._mass: Array | None = None
        self._began_at: float | None = None
        self._unprobed = problem.totals.nnz
        self._stopping = False
        cold = self._state.stage is Stage.EXPLORE and memory is None and not setbacks
        cold &= not redraws(problem)
        self._scoutings = SCOUTINGS if cold and self._settings.method == "elastic" else 0
        # An epoch's first step is full, which gives the components' masses.
        self.plan = replace(self._next_plan(), barrier=True)

    @property
    def stage(self) -> Stage:
        return self._state.stage

    def seal_at(self, ready: Mapping[int, float], now: float) -> float:
        """When to seal a step if no more blocks become ready."""
        return self._pacing.seal_at(len(ready), now, self.plan)

    def step(self, reports: Mapping[int, Report], now: float) -> Decision:
        state, full = self._state, len(reports) == self._problem.blocks
        rule = self._rule(reports, full)
        diverged = Decision(rule=rule, plan=self.plan, verdict=Verdict.DIVERGED, may_save=False)
        if not all(map(_is_finite, reports.values())):
            return diverged
        if self.plan.final:
            verdict = Verdict.STOPPED if state.unconverged else Verdict.CONVERGED
            return Decision(rule=rule, plan=self.plan, verdict=verdict)
        self._pacing.record(reports, now, self.plan)
        if self._check is not None:
            return self._check_step(self._check, rule, reports)
        if self._began_at is None:
            self._began_at = now - max(report.seconds for report in reports.values())
        if self.plan.scout:
            rule = self._matched(rule, reports)
        if self._search is not None:
            return self._search_step(self._search, rule, reports, now)

        if state.stage is Stage.WARM:
            state.warm_rounds += 1
            if self._private or state.warm_rounds >= WARM_ROUNDS:
                self._enter(Stage.TRAIN)
        elif state.stage is Stage.CONVERT and self.plan.refit:
            self._enter(Stage.TRAIN)
            self._start_pacing()
        elif self._settling is not None:
            if self._progress.record(reports) and self._progress.diverged():
                return diverged
            self._settling.record(reports)
            if self._settling.done:
                state.stage = Stage.FINISH
                state.unconverged |= not self._settling.settled
        elif state.stage in (Stage.EXPLORE, Stage.TRAIN):
            self._unprobed += sum(report.entries for report in reports.values())
            if self._progress.record(reports):
                if self._progress.diverged():
                    return diverged
                self._end_round(now - self._began_at)
        if self._stopping and state.stage is not Stage.FINISH:
            state.stage, state.unconverged = Stage.FINISH, True

        if state.stage in (Stage.SEARCH, Stage.CHECK, Stage.FINISH) and not full:
            # Late blocks would still move the shared rows, so gather them first.
            self.plan = replace(self.plan, barrier=True, undo=False)
        elif state.stage is Stage.SEARCH:
            self._search = self._new_search(reports, now)
            self.plan = self._search.assessment(self._training_plan())
        elif state.stage is Stage.CHECK and settles(self._problem):
            self._settling = self._settling or Settling(0.5**state.setbacks)
            self.plan = self._settling.plan
        elif state.stage is Stage.CHECK:
            self._check = Check(self._problem.blocks, self.plan.step)
            self.plan = self._check.first_plan
        else:
            self.plan = self._next_plan(reports)
        if rule.numbers is not None or self.plan.surveyors:
            self.plan = self._with_mass(self.plan)
        return Decision(rule=rule, plan=self.plan)

    def stop(self) -> None:
        """The time is up: refit the private rows, and give STOPPED."""
        self._stopping = True

    def memory(self) -> bytes:
        self._state.losses = self._progress.losses
        return msgspec.msgpack.encode(self._state)

    def status(self) -> dict[str, float]:
        status = {"period_passes": self._pacing.passes, "step": self.plan.step, "pull": self.plan.pull}
        if self._pacing.pass_s is not None:
            status |= {"pass_seconds": self._pacing.pass_s, "exchange_seconds": self._pacing.exchange_s}
        if self._progress.losses:
            status["probe_loss"] = self._progress.losses[-1]
        elif self._search is not None and self._search.best_loss is not None:
            status["probe_loss"] = self._search.best_loss
        return status

    def stragglers(self) -> list[int]:
        return sorted(self._pacing.behind)

    def _first_stage(self) -> Stage:
        if redraws(self._problem):
            return Stage.EXPLORE
        if self._settings.loss != "poisson" and not starts_as_poisson(self._problem):
            return Stage.WARM if self._problem.warm else Stage.TRAIN
        if not self._problem.warm:
            return Stage.EXPLORE
        # A private row is fitted at each visit, before it has any effect.
        return Stage.TRAIN if self._private else Stage.WARM

    @property
    def _as_poisson(self) -> bool:
        early = self._state.stage in (Stage.EXPLORE, Stage.SEARCH, Stage.CONVERT)
        return early and starts_as_poisson(self._problem)

    @property
    def _after_exploring(self) -> Stage:
        return Stage.CONVERT if self._as_poisson else Stage.TRAIN

    def _start_pacing(self) -> None:
        """For the kernel now in use, since another's times and tuning do not carry over."""
        settings = replace(self._settings, loss="poisson") if self._as_poisson else self._settings
        self._pacing = Pacing(self._problem.blocks)
        self._schedule = Schedule(
            replace(self._problem, settings=settings), self._pacing, self._state.setbacks
        )

    def _enter(self, stage: Stage) -> None:
        self._state.stage, self._state.stalls, self._state.steady_since = stage, 0, 0
        self._progress.restart()
        self._unprobed = self._problem.totals.nnz

    def _end_round(self, elapsed_s: float) -> None:
        state, progress = self._state, self._progress
        if self._mass is not None and not (self._private and self._settings.method == "elastic"):
            # With private rows, the search has already moved the idle components that make a saddle.
            progress.record_mass(self._mass)
        before = self._training_plan()
        state.stalls += progress.stalled()
        after = self._training_plan()
        if state.stage is Stage.EXPLORE:
            # Replicated rows take one step an exchange, so their fit is still rising at the first stall.
            if state.stalls >= max(self._schedule.tuning.exploring_stalls, 1 if self._private else 2):
                state.search_s = max(2 * CHEAP_S, SEARCH_TIME * elapsed_s)
                self._enter(Stage.SEARCH if self._settings.method == "elastic" else self._after_exploring)
        elif (before.step, before.pull) != (after.step, after.pull):
            state.steady_since = len(progress.losses)
        elif state.stalls and progress.settled(state.steady_since):
            checked = self._settings.method == "tied" or settles(self._problem)
            state.stage = Stage.CHECK if checked else Stage.FINISH
            # A log link can come to rest far above the null model's loss, where its steps are tiny.
            state.unconverged = (
                self._settings.loss != "poisson" and not self._settings.ridge and progress.lost()
            )

    def _new_search(self, reports: Mapping[int, Report], now: float) -> Search:
        replicated = REPLICATED_REDRAW_PERIODS if redraws(self._problem) else REPLICATED_TRIAL_PERIODS
        periods = TRIAL_PERIODS if self._private else replicated
        passes = min(1.0, max(report.passes for report in reports.values()))  # A given period may be short.
        kind = RedrawingSearch if redraws(self._problem) else Search
        return kind(
            self._settings.rank,
            self._settings.seed,
            periods=min(round(periods / passes), MOST_TRIAL_PERIODS),
            surveyors=choose_surveyors(self._problem, reports),
            now=now,
            limit_s=self._state.search_s,
        )

    def _search_step(self, search: Search, rule: Rule, reports: Mapping[int, Report], now: float) -> Decision:
        if self._stopping:
            search.ends_at = now
        self.plan = search.next_plan(reports, now, self._training_plan())
        if self.plan.surveyors:
            self.plan = self._with_mass(self.plan)
        self._state.search_s = search.ends_at - now
        if search.done:
            self._search = None
            self._enter(self._after_exploring)
            # A refit proposes no shared rows, so it could not take a failed trial back.
            train_first = self.stage is Stage.CONVERT and not search.at_best
            plan = replace(self._training_plan(), probe=False) if train_first else self._next_plan()
            self.plan = replace(plan, barrier=True, undo=not search.at_best)
        return Decision(rule=rule, plan=self.plan, may_save=search.at_best)

    def _check_step(self, check: Check, rule: Rule, reports: Mapping[int, Report]) -> Decision:
        if not self.plan.undo:
            self.plan = check.next_plan(reports, self._stopping)
            return Decision(rule=rule, plan=self.plan, may_save=False)
        self._state.stage, self._check = Stage.FINISH, None
        self._state.unconverged |= not check.passed
        self.plan = self._next_plan()
        return Decision(rule=Rule(put_back=True), plan=self.plan)

    def _training_plan(self) -> Plan:
        exploring = self._state.stage in (Stage.EXPLORE, Stage.SEARCH)
        plan = self._schedule.plan(exploring=exploring, stalls=self._state.stalls)
        return replace(plan, as_poisson=self._as_poisson)

    def _next_plan(self, blocks: Iterable[int] = ()) -> Plan:
        if self._state.stage in (Stage.WARM, Stage.CONVERT, Stage.FINISH):
            final = self._state.stage is Stage.FINISH
            return Plan(barrier=True, refit=True, final=final, probe=False, as_poisson=self._as_poisson)
        plan = self._training_plan()
        if self._scoutings and self._state.stage is Stage.EXPLORE:
            plan = replace(plan, scout=True, barrier=True)
        due = self._unprobed >= min(PROBE_EVERY_ENTRIES, 0.5 * plan.sample * self._problem.totals.nnz)
        if due:
            self._unprobed = 0
        return replace(plan, probe=due or self._progress.overdue(blocks))

    def _matched(self, rule: Rule, reports: Mapping[int, Report]) -> Rule:
        """The rule that pools the scouts' components, if enough of them reported."""
        matched = matching.match(self._problem, reports)
        if matched is None:
            self._scoutings -= 1
            return rule
        self._scoutings = 0
        numbers, self._mass = matched
        return replace(rule, numbers=numbers, mass=np.array([self._mass, self._mass]))

    def _with_mass(self, plan: Plan) -> Plan:
        return plan if self._mass is None else replace(plan, mass=tuple(self._mass.tolist()))

    def _rule(self, reports: Mapping[int, Report], full: bool) -> Rule:
        rate = 1.0
        if self._settings.method == "tied" and not (self.plan.refit or self.plan.check):
            rate = min(1.0, self.plan.pull * self._problem.blocks)
        masses = [report.mass for report in reports.values() if report.mass is not None]
        if not masses:
            return Rule(rate=rate, full=full)
        replaced, proposed = np.array(masses, np.float64).sum(axis=0)
        if full or self._mass is None:
            before = after = proposed
        else:
            before, after = self._mass, np.maximum(self._mass - rate * replaced, 0) + rate * proposed
        self._mass = after * (self._problem.totals.total / (after.sum() + 1e-300))
        return Rule(rate=rate, full=full, mass=np.array([before, after]))


def _is_finite(report: Report) -> bool:
    return report.finite and (report.probe is None or math.isfinite(report.probe.loss))
