"""Chooses each period's plan and each step's rule from the workers' reports, and decides when to stop.

    WARM    fit the slice mode to an earlier result's rows
    TRAIN   local steps; each stall halves the step and raises the pull
    FINISH  fit the private rows to the final shared rows, and give the verdict

It does no I/O, and knows no time but the `now` that it is given.
"""

import enum
import math
from collections.abc import Mapping

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Decision, Plan, Report, Rule, Verdict
from elastic_cp.model.pacing import Pacing
from elastic_cp.model.problem import Problem
from elastic_cp.model.progress import Progress
from elastic_cp.model.tuning import tuning_for

FORMAT = 1
TIED_RATE = 0.9
"""The paper's pull is this over the number of workers."""
WARM_ROUNDS = 4
"""Where the slice mode is replicated, an exchange gives its rows just one step."""
PROBE_EVERY_ENTRIES = 8_000_000
"""Or every pass, if that is sooner."""
FIRST_DEADLINE_S = 0.5
SLOW_ENTRY_S = 1.5e-9
"""For each component. Sets the deadline until a period has been timed."""


class Stage(enum.Enum):
    WARM = "warm"
    TRAIN = "train"
    FINISH = "finish"


class Memory(msgspec.Struct):
    """What outlives an epoch."""

    format: int
    stage: Stage
    stalls: int = 0
    warm_rounds: int = 0
    losses: list[float] = []
    out_of_time: bool = False


class Controller:
    def __init__(self, problem: Problem, memory: bytes | None, setbacks: int) -> None:
        self._problem, self._settings = problem, problem.settings
        self._tuning = tuning_for(problem.settings)
        self._state = Memory(FORMAT, Stage.WARM if problem.warm else Stage.TRAIN)
        if memory is not None:
            self._state = msgspec.msgpack.decode(memory, type=Memory)
            if self._state.format != FORMAT:
                raise ValueError(f"the controller's state has format {self._state.format}, not {FORMAT}")
        self._setbacks = setbacks
        self._progress = Progress(problem.blocks, self._state.losses)
        self._pacing = Pacing(problem.blocks)
        self._mass: Array | None = None
        self._step_passes = 1.0
        self._unprobed = 0
        self._stopping = False
        # An epoch's first step is full, which gives the components' masses.
        self.plan = self._next_plan(barrier=True)

    def seal_at(self, ready: Mapping[int, float], now: float) -> float:
        """When to seal a step if no more blocks become ready."""
        return self._pacing.seal_at(len(ready), now, self.plan.barrier, self.plan.seconds)

    def step(self, reports: Mapping[int, Report], now: float) -> Decision:
        state, full = self._state, len(reports) == self._problem.blocks
        rule = self._rule(reports, full)
        if not all(map(_is_finite, reports.values())):
            return Decision(rule=rule, plan=self.plan, verdict=Verdict.DIVERGED, may_save=False)
        self._pacing.record(reports, now, training=not self.plan.refit)

        if self.plan.final:
            verdict = Verdict.STOPPED if state.out_of_time else Verdict.CONVERGED
            return Decision(rule=rule, plan=self.plan, verdict=verdict)
        if state.stage is Stage.WARM:
            state.warm_rounds += 1
            if self._slices_are_private or state.warm_rounds >= WARM_ROUNDS:
                state.stage = Stage.TRAIN
        elif state.stage is Stage.TRAIN:
            self._step_passes = float(np.mean([report.passes for report in reports.values()]))
            self._unprobed += sum(report.entries for report in reports.values())
            if self._progress.record(reports):
                if self._progress.diverged():
                    return Decision(rule=rule, plan=self.plan, verdict=Verdict.DIVERGED, may_save=False)
                self._end_round()
        if self._stopping and state.stage is not Stage.FINISH:
            state.stage, state.out_of_time = Stage.FINISH, True

        if state.stage is Stage.FINISH and not full:
            # Late blocks would still move the shared rows, so gather them first.
            self.plan = self._training_plan(barrier=True)
        else:
            self.plan = self._next_plan(barrier=False)
        return Decision(rule=rule, plan=self.plan)

    def stop(self) -> None:
        """The time is up: refit the private rows, and give STOPPED."""
        self._stopping = True

    def memory(self) -> bytes:
        self._state.losses = self._progress.losses
        return msgspec.msgpack.encode(self._state)

    def status(self) -> dict[str, float]:
        status = {"period_passes": self._step_passes, "step": self.plan.step, "pull": self.plan.pull}
        if self._pacing.pass_s is not None:
            status |= {"pass_seconds": self._pacing.pass_s, "exchange_seconds": self._pacing.exchange_s}
        if self._progress.losses:
            status["probe_loss"] = self._progress.losses[-1]
        return status

    def stragglers(self) -> list[int]:
        return sorted(self._pacing.behind)

    @property
    def _slices_are_private(self) -> bool:
        return self._problem.is_private(self._problem.slice_mode)

    def _end_round(self) -> None:
        if self._progress.settled():
            self._state.stage = Stage.FINISH
        elif self._progress.stalled():
            self._state.stalls += 1

    def _next_plan(self, barrier: bool) -> Plan:
        if self._state.stage is Stage.TRAIN:
            return self._training_plan(barrier)
        return Plan(barrier=True, refit=True, final=self._state.stage is Stage.FINISH, probe=False)

    def _training_plan(self, barrier: bool) -> Plan:
        method, passes = self._settings.method, self._passes()
        waits = method in ("sync", "average")
        probe = barrier or self._unprobed >= min(PROBE_EVERY_ENTRIES, 0.5 * self._problem.totals.nnz)
        if probe:
            self._unprobed = 0
        return Plan(
            barrier=barrier or waits,
            passes=passes,
            seconds=None if waits or self._settings.period else self._deadline_s(passes),
            step=self._step(),
            pull=self._pull(),
            probe=probe,
        )

    def _passes(self) -> float:
        """Long enough that exchanges take at most about half of the time."""
        tuning, pacing = self._tuning, self._pacing
        wanted = math.floor(pacing.exchange_s / pacing.pass_s) if pacing.pass_s else 0
        return min(max(tuning.passes, wanted), tuning.most_passes)

    def _deadline_s(self, passes: float) -> float:
        work = passes * self._problem.totals.nnz / self._problem.blocks * self._settings.rank
        return self._pacing.deadline_s(passes) or max(FIRST_DEADLINE_S, work * SLOW_ENTRY_S)

    def _step(self) -> float:
        least = self._tuning.least_step
        if self._settings.method == "sync":
            least = min(least, 2 * self._step_passes)  # A small batch needs an average over several.
        return max(0.5**self._state.stalls, least) * 0.5**self._setbacks

    def _pull(self) -> float:
        if self._settings.pull is not None:
            return self._settings.pull
        if self._settings.method == "tied":
            return TIED_RATE / self._problem.blocks
        if self._settings.method == "elastic":
            return min(self._state.stalls / 4, 1) * self._tuning.most_pull + self._setbacks
        return 0.0

    def _rule(self, reports: Mapping[int, Report], full: bool) -> Rule:
        rate = 1.0
        if self._settings.method == "tied" and not self.plan.refit:
            rate = min(1.0, self._pull() * self._problem.blocks)
        masses = [report.mass for report in reports.values() if report.mass is not None]
        if not masses:
            return Rule(rate=rate, full=full)
        if self._settings.method == "sync" and not self.plan.refit:
            rate = self.plan.step
        replaced, proposed = np.sum(masses, axis=0, dtype=np.float64)
        if full or self._mass is None:
            before = after = proposed
        else:
            before, after = self._mass, np.maximum(self._mass - rate * replaced, 0) + rate * proposed
        self._mass = after * (self._problem.totals.total / (after.sum() + 1e-300))
        return Rule(rate=rate, full=full, mass=np.array([before, after]))


def _is_finite(report: Report) -> bool:
    return report.finite and (report.probe is None or math.isfinite(report.probe.loss))
