"""The end of a Gaussian fit: passes of `sync` with much momentum, until no group of slices is still gaining.

Local steps rest a little off the optimum, which synchronous ones do not. A fit that searched, and is at once
still, has converged. Any other is likely to have tangled components, and must pass the check.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model import groups
from elastic_cp.model.block import Array, Block
from elastic_cp.model.check import Check, Limits
from elastic_cp.model.ending import GATHERING_PASSES
from elastic_cp.model.exchange import Plan, Probe, Report
from elastic_cp.model.general.arithmetic import row_dots
from elastic_cp.model.general.newton import System
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.solvers import Hessian
from elastic_cp.model.general.squares import GaussianSteps
from elastic_cp.model.general.units import ridge_in_units, scaled
from elastic_cp.model.losses import Gaussian
from elastic_cp.model.problem import Problem
from elastic_cp.model.stages import Memory

STILL_PER_PASS = 0.00012
"""A group's change over the last third of the passes. Kept up, it is a tenth of what is allowed."""
LEAST_PASSES = 6
TRIAL_PASSES_PER_MODE = 50
"""For each mode that shares the pace. With their momentum, these go as far as 200 ordinary passes."""
OVERALL_GAIN, GROUP_CHANGE = 0.003, 0.06
"""Of a trial. In the passes that define "converged", a group of labels has gained 2.6 times as much."""
OVERSHOOT = 1e-5
"""Of the gain over the null model. A pass that loses more is followed by a short one."""
PRIVATE_OVERSHOOT = 1e-3
"""The same with private slices. Their rows are refitted at each pass, so small losses do not add up."""
BRAKE = 0.1
"""The part of the step and of the momentum that such a pass keeps."""
REFIT_DAMPING = 1e-6
JOINT_PACE = 1.2
"""Shared among the modes that move at once. Their steps can add up, and past 4/3 the momentum swings."""


class Settling(Check):
    """The controller's side."""

    def __init__(self, problem: Problem, caution: float, memory: Memory, trusted: bool) -> None:
        self._usual_plan = Plan(barrier=True, as_sync=True, step=caution, caution=caution)
        self._braking_plan = replace(self._usual_plan, step=BRAKE * caution, caution=BRAKE * caution)
        limits = Limits(TRIAL_PASSES_PER_MODE * max(2, _moving_modes(problem)), OVERALL_GAIN, GROUP_CHANGE)
        super().__init__(problem.blocks, self._usual_plan, memory, limits)
        self._trusted = trusted and self.passes < GATHERING_PASSES
        self._overshoot = PRIVATE_OVERSHOOT if problem.has_private_slices else OVERSHOOT
        self._first_groups: list[Array] = []
        self._explained = -math.inf

    def _judge(self, reports: Mapping[int, Report]) -> None:
        if (latest := groups.total(reports)) is not None:
            # No block can judge this, since its loss may rise as another's falls.
            lost, self._explained = self._explained - latest.sum(), latest.sum()
            braking = lost > self._overshoot * abs(self._explained)
            self._sync = self._braking_plan if braking else self._usual_plan
            if self._trusted and self._own_passes <= GATHERING_PASSES and self._is_still(latest):
                self.done = self.converged = True
                return
        super()._judge(reports)

    def _is_still(self, latest: Array) -> bool:
        self._first_groups.append(latest)
        window = self._own_passes // 3
        before = self._first_groups[-1 - window]
        return self._own_passes >= LEAST_PASSES and groups.within(STILL_PER_PASS * window, before, latest)

    def _holds(self, reports: Mapping[int, Report]) -> bool:
        # A short pass drops the momentum, without which the trial would not go far enough.
        return super()._holds(reports) and self._sync is self._usual_plan


def _moving_modes(problem: Problem) -> int:
    return len(problem.shape) - problem.has_private_slices


class SettlingSteps(GaussianSteps):
    """Steps that the owners merge into exactly the step of the whole tensor.

    Each block's own step stays large at the optimum, where only their weighted sum vanishes. So none may be
    shortened on its own, and each is weighed by the very matrix that it was solved with.
    """

    momentum = 0.95
    damping = 1e-4
    largest_growth = math.inf

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._mean_moment = self._mean_squares = None

    def _solve(self, systems: Sequence[System], fraction: float) -> list[Array]:
        self._systems = systems
        return super()._solve(systems, fraction)

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        pairs = [(self._slice_hessian, self._each_slice_curvature())]
        pairs += [(system.hessian, system.curvatures) for system in self._systems]
        return [hessian.times(np.eye(rows.shape[1]), curvature) for hessian, curvature in pairs]


class SettlingReplica(GeneralReplica):
    """Takes the passes of Settle and of Check."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        super().__init__(problem, index, block, margins)
        self._steps = SettlingSteps(
            Gaussian(), ridge_in_units(problem), block, problem.blocks, np.random.default_rng(0)
        )
        self._groups = groups.Groups(problem, index, block, margins)
        self._steps.pace = self._steps.replicated_pace = min(1, JOINT_PACE / _moving_modes(problem))

    def _probe(self, plan: Plan, factors: list[Array]) -> Probe:
        return self._prober.probe(factors)

    def _completed(self, report: Report, plan: Plan, probed: Sequence[Array]) -> Report:
        if not all(self._block.sizes):
            return report
        return replace(report, explained=self._groups.sums(*self._explained(probed)))

    def _explained(self, probed: Sequence[Array]) -> tuple[Array, Array]:
        """Each slice's gain on the null model less its ridge penalty, and its row, refitted if private."""
        rows, *others = (
            scaled(probed[mode], 1 / by) for mode, by in zip(self._modes, self._scales, strict=True)
        )
        gram = np.prod([other.T @ other.astype(np.float64) for other in others], axis=0)
        gram += ridge_in_units(self._problem) * np.diag(np.diag(gram))
        slices = self._block.sizes[self._block.slice_mode]
        if self._private:
            rows = np.empty((slices, len(gram)), np.float32)
        hessian, explained = Hessian(gram, np.diag(gram), 0.0, REFIT_DAMPING), np.empty(slices)
        for run, chunk in self._chunker.chunks(slices):
            agreement = chunk.nonzeros.sum_into_slices(chunk.x, others)
            if self._private:
                rows[run] = hessian.solve(agreement, np.ones(1, np.float32))
            explained[run] = row_dots(rows[run], 2 * agreement - rows[run] @ gram)
        return explained, rows
