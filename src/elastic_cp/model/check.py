"""Tells whether a center is at an optimum by trying it: synchronous passes, which are then taken back.

No test of the drift sees beyond a saddle, and after any wait the way out may begin with the next pass. So a
center is marked as the candidate, and the passes that define "converged" are taken from it. If they change
little, the candidate is put back and is the result. Otherwise they are kept, and lead to the next candidate.
This is the controller's side, and `replica.WithSyncSteps` the worker's.
"""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model import groups
from elastic_cp.model.block import Array
from elastic_cp.model.ending import GATHERING_PASSES, Ending
from elastic_cp.model.exchange import Plan, Report
from elastic_cp.model.progress import Progress
from elastic_cp.model.stages import Memory

MOST_PASSES = 2000
"""After so many, there is no further candidate."""


class Limits(NamedTuple):
    passes: int
    overall: float
    """What they may gain, as a part of the candidate's gain over the null model."""
    group: float
    """The same for a group of slices, in either direction."""


LIMITS = Limits(200, 0.007, 0.12)
"""The meaning of "converged" allows 1% and 25%, and a probe is only a sample."""


class Check(Ending):
    """An epoch's first passes are kept. So even recoveries that cut every trial short lead to an end."""

    def __init__(
        self, blocks: int, sync: Plan, memory: Memory, limits: Limits = LIMITS, own: Plan | None = None
    ) -> None:
        """With `own`, the method's own plan, no pass of `sync` is kept, and the first candidate decides."""
        super().__init__(own or sync, memory)
        self._sync, self._own, self._limits = sync, own, limits
        self._trial = Progress(blocks, [])
        """The losses from the candidate on."""
        self._candidate_groups: Array | None = None

    @property
    def provisional(self) -> bool:
        return bool(self._trial.losses)

    def stop(self) -> None:
        if self.provisional:
            self._put_back()

    def _judge(self, reports: Mapping[int, Report]) -> None:
        if self.plan.undo:
            self._trial.restart()
            self.done = True
        elif not (self.plan.mark or self.provisional):
            self._go_on()
        elif self._holds(reports):
            self.plan = self._sync
            if len(self._trial.losses) > self._limits.passes:
                self.converged = True
                self._put_back()
        elif self._own:
            self._put_back()
        else:
            self._go_on()

    def _holds(self, reports: Mapping[int, Report]) -> bool:
        """Whether the passes from the candidate are still within the limits."""
        trial, explained = self._trial, groups.total(reports)
        trial.record(reports)
        if self.plan.mark:
            self._candidate_groups = explained
        near = trial.losses[0] - min(trial.losses) < self._limits.overall * trial.gain
        if explained is None or self._candidate_groups is None:
            return near
        return near and groups.within(self._limits.group, self._candidate_groups, explained)

    def _go_on(self) -> None:
        """Keeps the center as it is."""
        self._trial.restart()
        self.done = self.passes >= MOST_PASSES
        gathered = self._own_passes >= GATHERING_PASSES
        self.plan = replace(self._sync, mark=True) if gathered else self._own or self._sync

    def _put_back(self) -> None:
        self.plan = replace(self._sync, undo=True, probe=False)
