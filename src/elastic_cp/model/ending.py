"""What the stages Settle and Check have in common: passes that wait for every block, and then a judgement."""

from collections.abc import Mapping

from elastic_cp.model.exchange import Plan, Report
from elastic_cp.model.stages import Memory

GATHERING_PASSES = 30
"""Until momentum has built up over so many, a slow drift shows only a part of its rate. No version has it."""


class Ending:
    """The controller's side, for one epoch."""

    def __init__(self, plan: Plan, memory: Memory) -> None:
        self.plan = plan
        self.done = self.converged = False
        self._memory = memory
        self._own_passes = 0

    @property
    def passes(self) -> int:
        """With those that were saved before a recovery."""
        return self._memory.settling_passes

    @property
    def provisional(self) -> bool:
        """Whether the center after the latest pass may yet be taken back."""
        return False

    def record(self, reports: Mapping[int, Report]) -> None:
        self._memory.settling_passes += 1
        self._own_passes += 1
        self._judge(reports)

    def stop(self) -> None:
        """The time is up, so a center that is provisional must be put back."""

    def _judge(self, reports: Mapping[int, Report]) -> None:
        """Sets the next plan, or `done`."""
        raise NotImplementedError
