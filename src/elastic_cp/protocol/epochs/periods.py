"""What a node's workers have done since their last exchanges. It outlives an epoch, and a period runs on."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from elastic_cp.model.block import Array
from elastic_cp.model.control.tally import Tallier, Tally
from elastic_cp.model.exchange import Counts, Plan, Proposal, Report
from elastic_cp.model.subsets import Subsets
from elastic_cp.model.training.replica import Replica
from elastic_cp.protocol.core.tasks import Scope, Signal
from elastic_cp.protocol.epochs.messages import Exchange


class Outcome(NamedTuple):
    proposals: list[Proposal | None]
    report: Report
    tally: Tally


@dataclass
class Worker:
    replica: Replica
    tallier: Tallier
    scope: Scope
    plan: Plan | None = None
    """Of the period. None after the last exchange."""
    refitting: "asyncio.Task[list[Array]] | None" = None
    """The rows to start from, if the block's private ones were lost."""
    training: "asyncio.Task[Outcome] | None" = None
    is_hurried: bool = False


@dataclass
class Period:
    after: Exchange
    """The block's last."""
    counts: Counts
    """The block's part of the center as of that exchange."""
    worker: Worker | None = None
    subsets: Subsets = field(default_factory=dict)
    """The rows that the counts are of."""

    def stop(self) -> None:
        if self.worker:
            self.worker.scope.close()
        self.worker = None


@dataclass
class Periods:
    by_block: dict[int, Period] = field(default_factory=dict)
    _joining: int = 0
    _joined: Signal = field(default_factory=Signal)

    @contextlib.contextmanager
    def giving_way(self, is_joining: bool) -> Iterator[None]:
        """Around a late block's first work. The fit gains more from it than from the node's other periods."""
        self._joining += is_joining
        try:
            yield
        finally:
            self._joining -= is_joining
            self._joined.notify()

    async def until_none_joins(self) -> None:
        await self._joined.until(lambda: not self._joining)

    def keep_only(self, wanted: Callable[[Period], bool]) -> None:
        for block in [block for block, period in self.by_block.items() if not wanted(period)]:
            self.drop(block)

    def clear(self) -> None:
        self.keep_only(lambda _: False)

    def drop(self, block: int) -> None:
        if period := self.by_block.pop(block, None):
            period.stop()
