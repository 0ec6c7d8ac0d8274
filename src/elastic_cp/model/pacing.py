"""Measures how long periods and exchanges take, and decides how long a step waits for late blocks."""

import bisect
import itertools
import math
import statistics
from collections.abc import Mapping

from elastic_cp.model.exchange import Plan, Report

QUORUM = 0.75
"""Once this part of the blocks is ready, the rest get a grace and no more."""
GRACE = 0.25
"""As a part of the time that the quorum took."""
PATIENCE = 4
"""Without a quorum, the first block to be ready waits this many usual rounds."""
DEADLINE = 1.5
"""A period is cut off at this many times its usual time."""
LEAST_DEADLINE_S = 0.01
SMOOTHING = 0.5


class Pacing:
    def __init__(self, blocks: int) -> None:
        self.pass_s: float | None = None
        """The usual time for a pass."""
        self.exchange_s = 0.0
        """What a round takes beyond the median worker's period."""
        self.passes = 0.0
        """The median worker's period."""
        self.behind: set[int] = set()
        """Blocks whose latest period was slow."""
        self._blocks = blocks
        self._period_s = 0.0
        self._sealed_at: float | None = None
        self._first_at: float | None = None
        self._quorum_at: float | None = None

    def seal_at(self, ready: int, now: float, plan: Plan) -> float:
        if self._first_at is None:
            self._first_at = now
        if self._quorum_at is None and ready >= QUORUM * self._blocks:
            self._quorum_at = now
        if ready == self._blocks:
            return now
        if plan.barrier or self._sealed_at is None:
            return math.inf
        usual_s = self._period_s + self.exchange_s
        if self._quorum_at is None:
            return self._first_at + PATIENCE * max(usual_s, self._first_at - self._sealed_at)
        cut_off_at = self._sealed_at + self.exchange_s + (plan.seconds or 0.0)
        return max(self._quorum_at, cut_off_at) + GRACE * (self._quorum_at - self._sealed_at)

    def record(self, reports: Mapping[int, Report], now: float, plan: Plan) -> None:
        """Called at each step."""
        training = not plan.refit and not plan.surveyors
        speeds = {block: r.seconds / (r.passes * plan.sample) for block, r in reports.items() if r.entries}
        if training and speeds and 2 * len(reports) >= self._blocks:
            self.pass_s = _smooth(self.pass_s, _usual(speeds, reports))
            self.passes = plan.sample * statistics.median(report.passes for report in reports.values())
            self._period_s = statistics.median(report.seconds for report in reports.values())
            if self._sealed_at is not None and self._quorum_at is not None:
                beyond_s = max(0.0, self._quorum_at - self._sealed_at - self._period_s)
                # A slow round has a passing cause, such as a save, and must not stretch later deadlines.
                self.exchange_s = min(beyond_s, _smooth(self.exchange_s or None, beyond_s))
        if training and self.pass_s is not None:
            self.behind -= speeds.keys()
            self.behind |= {block for block, pass_s in speeds.items() if pass_s > 3 * self.pass_s}
        self._sealed_at, self._first_at, self._quorum_at = now, None, None

    def deadline_s(self, passes: float) -> float | None:
        if self.pass_s is None:
            return None
        return max(DEADLINE * passes * self.pass_s, 0.5 * self.exchange_s, LEAST_DEADLINE_S)


def _usual(pass_s: Mapping[int, float], reports: Mapping[int, Report]) -> float:
    """The time for a pass of the slowest block among the quickest that hold a quorum of the nonzeros."""
    # Every worker waits for this, and np.quantile takes longer than the rest of a step.
    order = sorted(pass_s, key=lambda block: pass_s[block])
    held = list(itertools.accumulate(reports[block].entries / reports[block].passes for block in order))
    return pass_s[order[bisect.bisect_left(held, QUORUM * held[-1])]]


def _smooth(old: float | None, new: float) -> float:
    return new if old is None else old + SMOOTHING * (new - old)
