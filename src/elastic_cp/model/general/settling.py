"""The end of a Gaussian fit: passes of `sync`, until no group of slices is still gaining.

The whole loss cannot tell that. Near an optimum it changes with the square of the shared rows' error, and a
group's loss with the error itself. And of quiet slices, the model may explain a millionth of what it does of
the others. Local steps also rest a little off the optimum, which synchronous ones do not.
"""

from collections import deque
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan, Report
from elastic_cp.model.general.arithmetic import row_dots
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.units import scaled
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


class Settling:
    """The controller's side."""

    def __init__(self, caution: float) -> None:
        self.plan = Plan(barrier=True, as_sync=True, step=caution, caution=caution)
        self.settled = False
        self._passes = 0
        self._explained: deque[Array] = deque(maxlen=MOST_WINDOW + 1)

    @property
    def done(self) -> bool:
        return self.settled or self._passes >= MOST_PASSES

    def record(self, reports: Mapping[int, Report]) -> None:
        groups = [report.explained for report in reports.values() if report.explained is not None]
        latest = np.array(groups, np.float64).sum(axis=0)
        self._explained.append(latest)
        self._passes += 1
        if self._passes >= LEAST_PASSES:
            window = min(self._passes // 3, MOST_WINDOW)
            per_pass = SETTLED_PER_PASS * min(1, self._passes / GATHERING_PASSES)
            allowed = min(SETTLED, per_pass * window) * np.abs(latest)
            change = np.abs(latest - self._explained[-1 - window])
            self.settled = bool((change <= allowed + NEGLIGIBLE * np.abs(latest).mean()).all())


class SettlingReplica(GeneralReplica):
    def _completed(self, report: Report, plan: Plan, probed: Sequence[Array]) -> Report:
        if not (plan.as_sync and all(self._block.sizes)):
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
        """For each slice, the null model's loss less the model's, in the data's unit."""
        rows, *others = (
            scaled(probed[mode], 1 / by) for mode, by in zip(self._modes, self._scales, strict=True)
        )
        gram = np.prod([other.T @ other.astype(np.float64) for other in others], axis=0)
        explained = np.empty(len(rows))
        for run, chunk in self._chunker.chunks(len(rows)):
            agreement = 2 * chunk.nonzeros.sum_into_slices(chunk.x, others)
            explained[run] = row_dots(rows[run], agreement - rows[run] @ gram)
        return explained
