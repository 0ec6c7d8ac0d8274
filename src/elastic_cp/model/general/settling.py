"""The end of a Gaussian fit: passes of `sync`, until no group of slices is still gaining.

The whole loss cannot tell that. Near an optimum it changes with the square of the shared rows' error, and a
group's loss with the error itself. And of quiet slices, the model may explain a millionth of what it does of
the others. Local steps also rest a little off the optimum, which synchronous ones do not.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Probe, Report
from elastic_cp.model.general.arithmetic import row_dots
from elastic_cp.model.general.newton import System
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.squares import GaussianSteps
from elastic_cp.model.general.units import ridge_in_units, scaled
from elastic_cp.model.losses import Gaussian
from elastic_cp.model.problem import Problem
from elastic_cp.model.progress import MOST_WINDOW

GROUPS = 512
"""As in the meaning of "converged", which allows a group to gain 25% in 200 passes."""
SETTLED = 0.025
"""A group's change over the last third of the passes."""
SETTLED_PER_PASS = 0.0006
"""Even this rate, kept up, is half of what is allowed."""
GATHERING_PASSES = 30
"""Until the momentum has built up over so many, a slow drift shows only a part of its rate."""
NEGLIGIBLE = 1e-10
"""Of the mean group. Below this, a change is float32's rounding."""
LEAST_PASSES, MOST_PASSES = 6, 1000
UNSEARCHED_PASSES = 80
"""A fit that had no search is mostly tangled, and may rest at a saddle. It must stay at rest for so long."""
OVERSHOOT = 1e-5
"""Of the gain over the null model. A pass that loses more is followed by a short one."""
SAMPLE_OVERSHOOT = 1e-3
"""Private slices are only sampled. A sample can lose a little for hundreds of passes while the rest gains."""
BRAKE = 0.1
"""The part of the step and of the momentum that such a pass keeps."""
JOINT_PACE = 1.2
"""Shared among the modes that move at once. Their steps can add up, and past 4/3 the momentum swings."""


class Settling:
    """The controller's side."""

    def __init__(self, caution: float, earlier_passes: int, *, searched: bool, sampled: bool) -> None:
        """`earlier_passes` were taken before a recovery."""
        self.plan = self._usual_plan = Plan(barrier=True, as_sync=True, step=caution, caution=caution)
        self._braking_plan = replace(self.plan, step=BRAKE * caution, caution=BRAKE * caution)
        self._passes = self._passes_at_rest = 0
        self._most_passes = max(MOST_PASSES - earlier_passes, LEAST_PASSES)
        self._needed_at_rest = 1 if searched else UNSEARCHED_PASSES
        self._explained: deque[Array] = deque(maxlen=MOST_WINDOW + 1)
        self._overshoot = SAMPLE_OVERSHOOT if sampled else OVERSHOOT

    @property
    def done(self) -> bool:
        return self._passes_at_rest >= self._needed_at_rest or self._passes >= self._most_passes

    @property
    def settled(self) -> bool:
        return self.done and self._passes_at_rest > 0

    def record(self, reports: Mapping[int, Report]) -> None:
        groups = [report.explained for report in reports.values() if report.explained is not None]
        latest = np.array(groups, np.float64).sum(axis=0)
        # No block can judge this, since its loss may rise as another's falls.
        lost = self._explained[-1].sum() - latest.sum() if self._explained else 0.0
        braking = lost > self._overshoot * abs(latest.sum())
        self.plan = self._braking_plan if braking else self._usual_plan
        self._explained.append(latest)
        self._passes += 1
        if self._passes >= LEAST_PASSES:
            window = min(self._passes // 3, MOST_WINDOW)
            per_pass = SETTLED_PER_PASS * min(1, self._passes / GATHERING_PASSES)
            allowed = min(SETTLED, per_pass * window) * np.abs(latest)
            change = np.abs(latest - self._explained[-1 - window])
            at_rest = (change <= allowed + NEGLIGIBLE * np.abs(latest).mean()).all()
            self._passes_at_rest = self._passes_at_rest + 1 if at_rest and not braking else 0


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
        moving_modes = len(block.sizes) - self._private
        self._steps.pace = self._steps.replicated_pace = min(1, JOINT_PACE / moving_modes)

    def _probe(self, plan: Plan, factors: list[Array]) -> Probe:
        return self._prober.probe(factors)

    def _completed(self, report: Report, plan: Plan, probed: Sequence[Array]) -> Report:
        if not all(self._block.sizes):
            return report
        explained = self._explained(probed)
        activity = self._margins[self._block.slice_mode][: len(explained)]
        # Slices are in the order of their hashes, which stands in for that of their labels.
        orders = np.arange(len(explained)), np.argsort(activity, kind="stable")
        # A layer with fewer slices than there are groups must not always use the same ones.
        offset = np.random.default_rng(self._layer(self._block.slice_mode)).random()
        groups = ((orders[0] + offset) * GROUPS / len(explained)).astype(np.int64)
        sums = [np.bincount(groups, explained[order], GROUPS) for order in orders]
        return replace(report, explained=np.array(sums, np.float32))

    def _explained(self, probed: Sequence[Array]) -> Array:
        """For each slice, its gain on the null model less its ridge penalty, in the data's unit."""
        rows, *others = (
            scaled(probed[mode], 1 / by) for mode, by in zip(self._modes, self._scales, strict=True)
        )
        gram = np.prod([other.T @ other.astype(np.float64) for other in others], axis=0)
        gram += ridge_in_units(self._problem) * np.diag(np.diag(gram))
        explained = np.empty(len(rows))
        for run, chunk in self._chunker.chunks(len(rows)):
            agreement = 2 * chunk.nonzeros.sum_into_slices(chunk.x, others)
            explained[run] = row_dots(rows[run], agreement - rows[run] @ gram)
        return explained
