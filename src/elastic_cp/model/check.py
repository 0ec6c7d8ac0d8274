"""Tells whether a center that has come to rest is at an optimum, by synchronous steps that are taken back.

The tied rule rests wherever its weak pull balances the replicas' drift, which can be far from any optimum.
So can Huber without a search, and a log link's short steps. Their own losses cannot show that.
The center is put back afterwards, so the result is the method's own.
This is the controller's side, and `replica.WithSyncSteps` the worker's.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from elastic_cp.model.exchange import Plan, Report
from elastic_cp.model.progress import Progress

STEPS = 200
"""Passes, as in the meaning of "converged". Fewer would not do: the rule tends to rest near a saddle."""
TOLERATED_GAIN = 0.007
"""Of the gain over the null model. "Converged" allows 1%, and a probe is only a sample."""


class Check:
    def __init__(self, blocks: int, step: float) -> None:
        self.passed = False
        self._progress = Progress(blocks, [])
        self._training = Plan(barrier=True, as_sync=True, step=step)
        self.first_plan = replace(self._training, mark=True)

    def next_plan(self, reports: Mapping[int, Report], stopping: bool) -> Plan:
        """Another step, or the one that puts the center back."""
        progress = self._progress
        progress.record(reports)
        near = progress.losses[0] - min(progress.losses) < TOLERATED_GAIN * progress.gain
        self.passed = near and len(progress.losses) > STEPS
        if self.passed or not near or stopping:
            return replace(self._training, undo=True, probe=False)
        return self._training
