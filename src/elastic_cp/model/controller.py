"""Chooses each period's plan and each step's rule from the workers' reports, and decides when to stop.

It leads the fit through the stages of `stages.py`. It does no I/O, and knows no time but the `now` that it is
given.
"""

import math
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from elastic_cp.model import search
from elastic_cp.model.check import Check
from elastic_cp.model.ending import Ending
from elastic_cp.model.exchange import Decision, Plan, Report, Rule, Verdict
from elastic_cp.model.general.redrawing import RedrawingSearch
from elastic_cp.model.general.settling import Settling
from elastic_cp.model.general.units import in_unit
from elastic_cp.model.momentum import MomentumSettling
from elastic_cp.model.pacing import Pacing
from elastic_cp.model.problem import Problem
from elastic_cp.model.progress import Progress
from elastic_cp.model.rules import Rules
from elastic_cp.model.schedule import Schedule
from elastic_cp.model.stages import (
    Stage,
    creeps,
    is_main_fit,
    recall,
    redraws,
    rests_short,
    settles_early,
    stage_after,
    starts_as_poisson,
)

WARM_ROUNDS = 4
"""Where the slice mode is replicated, an exchange gives its rows just one step."""


class Controller:
    def __init__(self, problem: Problem, memory: bytes | None, setbacks: int) -> None:
        self._problem, self._settings = in_unit(problem), problem.settings
        self._state = recall(problem, memory, setbacks)
        self._progress = Progress(problem.blocks, self._state.losses)
        cold = self.stage is Stage.EXPLORE and memory is None and not setbacks
        scouts = cold and self._settings.method == "elastic" and not redraws(problem)
        self._rules = Rules(self._problem, scouts)
        self._start_pacing()
        self._search: search.Search | None = None
        self._ending: Ending | None = None
        self._began_at: float | None = None
        self._stopping = False
        # An epoch's first step is full, which gives the components' masses.
        self.plan = replace(self._usual_plan(), barrier=True)

    @property
    def stage(self) -> Stage:
        return self._state.stage

    def seal_at(self, ready: Mapping[int, float], now: float) -> float:
        """When to seal a step if no more blocks become ready."""
        return self._pacing.seal_at(len(ready), now, self.plan)

    def step(self, reports: Mapping[int, Report], now: float) -> Decision:
        state, rule = self._state, self._rules.for_step(self.plan, reports)
        diverged = Decision(rule=rule, plan=self.plan, verdict=Verdict.DIVERGED, may_save=False)
        if not all(map(_is_finite, reports.values())):
            return diverged
        if self.plan.final:
            verdict = Verdict.STOPPED if state.unconverged else Verdict.CONVERGED
            return Decision(rule=rule, plan=self.plan, verdict=verdict)
        self._pacing.record(reports, now, self.plan)
        if self._began_at is None:
            self._began_at = now - max(report.seconds for report in reports.values())
        if self.plan.scout:
            rule = self._rules.matched(rule, reports)
        if self._search is not None:
            return self._search_step(self._search, rule, reports, now)

        if self.stage in (Stage.WARM, Stage.CONVERT):
            self._end_refit()
        elif self.stage not in (Stage.SEARCH, Stage.FINISH) and self._progress.record(reports):
            if self._progress.diverged():
                return diverged
            if self.stage in (Stage.EXPLORE, Stage.TRAIN):
                self._end_round(now - self._began_at)
        if self._ending is not None:
            self._end_pass(self._ending, reports)
        provisional = self._ending is not None and self._ending.provisional
        if self._stopping and self.stage is not Stage.FINISH and not provisional:
            state.stage, state.unconverged, self._ending = Stage.FINISH, True, None

        self.plan = self._next_plan(reports, now)
        if rule.numbers is not None or self.plan.surveyors:
            self.plan = self._rules.with_mass(self.plan)
        return Decision(rule=rule, plan=self.plan, may_save=not provisional)

    def stop(self) -> None:
        """The time is up: refit the private rows, and give STOPPED."""
        self._stopping = True

    def finish(self) -> None:
        """Before the first step: only refit the private rows, and give STOPPED."""
        self._state.stage, self._state.unconverged = Stage.FINISH, True
        self.plan = self._usual_plan()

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

    @property
    def _as_poisson(self) -> bool:
        early = self.stage in (Stage.EXPLORE, Stage.SEARCH, Stage.CONVERT)
        return early and starts_as_poisson(self._problem)

    def _start_pacing(self) -> None:
        """For the kernel now in use, since another's times and tuning do not carry over."""
        settings = replace(self._settings, loss="poisson") if self._as_poisson else self._settings
        self._pacing = Pacing(self._problem.blocks)
        self._schedule = Schedule(
            replace(self._problem, settings=settings), self._pacing, self._state.setbacks
        )

    def _came_far(self) -> bool:
        return self._progress.came_far() or self._state.setbacks > 0  # A setback clears the losses.

    def _end_stage(self) -> None:
        state = self._state
        state.stage = stage_after(self._problem, self.stage, self._came_far())
        if self.stage is Stage.FINISH and not self._settings.is_poisson:
            # A log link can come to rest far above the null model's loss, where its steps are tiny.
            lost = not self._settings.ridge and self._progress.lost()
            state.unconverged |= lost or rests_short(self._problem)
        if self.stage in (Stage.SEARCH, Stage.CONVERT, Stage.TRAIN):
            state.stalls = state.steady_since = 0
            self._progress.restart()

    def _end_refit(self) -> None:
        if self.stage is Stage.WARM:
            self._state.warm_rounds += 1
            if self._problem.has_private_slices or self._state.warm_rounds >= WARM_ROUNDS:
                self._end_stage()
        elif self.plan.refit:
            self._end_stage()
            self._start_pacing()

    def _end_round(self, elapsed_s: float) -> None:
        state, progress = self._state, self._progress
        before = self._training_plan()
        state.stalls += progress.stalled()
        after = self._training_plan()
        if self.stage is Stage.EXPLORE:
            if state.stalls >= self._schedule.exploring_stalls:
                state.search_s = search.time_limit_s(elapsed_s)
                self._end_stage()
        elif (before.step, before.pull) != (after.step, after.pull):
            state.steady_since = len(progress.losses)
        elif state.stalls and progress.settled(state.steady_since, creeps(self._problem)):
            self._end_stage()

    def _end_pass(self, ending: Ending, reports: Mapping[int, Report]) -> None:
        ending.record(reports)
        if ending.done:
            self._ending = None
            self._state.unconverged |= not ending.converged
            self._end_stage()
        elif self._stopping:
            ending.stop()

    def _search_step(
        self, trials: search.Search, rule: Rule, reports: Mapping[int, Report], now: float
    ) -> Decision:
        if self._stopping:
            trials.stop(now)
        self.plan = trials.next_plan(reports, now, self._training_plan())
        if self.plan.surveyors:
            self.plan = self._rules.with_mass(self.plan)
        self._state.search_s = trials.ends_at - now
        if trials.done:
            self._search = None
            self._end_stage()
            # A refit proposes no shared rows, so it could not take a failed trial back.
            train_first = self.stage is Stage.CONVERT and not trials.at_best
            plan = replace(self._training_plan(), probe=False) if train_first else self._usual_plan()
            self.plan = replace(plan, barrier=True, undo=not trials.at_best)
        return Decision(rule=rule, plan=self.plan, may_save=trials.at_best)

    def _next_plan(self, reports: Mapping[int, Report], now: float) -> Plan:
        """Also begins the stages that need every block."""
        problem, stage = self._problem, self.stage
        if stage in (Stage.SEARCH, Stage.SETTLE, Stage.CHECK, Stage.FINISH) and len(reports) < problem.blocks:
            # Late blocks would still move the shared rows, so gather them first.
            return replace(self.plan, barrier=True, undo=False)
        if stage is Stage.SEARCH:
            self._search = (RedrawingSearch if redraws(problem) else search.Search)(
                self._settings.rank,
                self._settings.seed,
                periods=search.trial_periods(problem, reports),
                surveyors=search.choose_surveyors(problem, reports),
                now=now,
                limit_s=self._state.search_s,
            )
            return self._search.assessment(self._training_plan())
        if stage in (Stage.SETTLE, Stage.CHECK):
            self._ending = self._ending or self._new_ending()
            return self._ending.plan
        plan = self._usual_plan(reports)
        # After settling on a sample, only a full step gives the components' masses.
        return replace(plan, barrier=True) if self.plan.as_sync else plan

    def _new_ending(self) -> Ending:
        problem, memory, training = self._problem, self._state, self._training_plan()
        if self.stage is Stage.CHECK:
            # The tied rule rests wherever its pull balances the drift, and must be judged on that.
            own = replace(training, barrier=True) if self._settings.method == "tied" else None
            return Check(problem.blocks, self._schedule.sync_pass(), memory, own=own)
        # A warm start that had little to gain owes its components to the earlier fit.
        inherited = problem.warm and not self._came_far()
        if self._settings.is_poisson:
            return MomentumSettling(problem, training, memory, trusted=inherited or is_main_fit(problem))
        return Settling(problem, training.caution, memory, trusted=inherited or redraws(problem))

    def _usual_plan(self, blocks: Iterable[int] = ()) -> Plan:
        if self.stage in (Stage.WARM, Stage.CONVERT, Stage.FINISH):
            final = self.stage is Stage.FINISH
            return Plan(barrier=True, refit=True, final=final, probe=False, as_poisson=self._as_poisson)
        plan = self._training_plan()
        if self._rules.scoutings and self.stage is Stage.EXPLORE:
            plan = replace(plan, scout=True, barrier=True)
        return replace(plan, probe=self._progress.order_probe(plan.sample * self._problem.totals.nnz, blocks))

    def _training_plan(self) -> Plan:
        exploring = self.stage in (Stage.EXPLORE, Stage.SEARCH)
        exploring |= self.stage is Stage.SETTLE and settles_early(self._problem)
        plan = self._schedule.plan(exploring=exploring, stalls=self._state.stalls)
        return replace(plan, as_poisson=self._as_poisson)


def _is_finite(report: Report) -> bool:
    return report.finite and (report.probe is None or math.isfinite(report.probe.loss))
