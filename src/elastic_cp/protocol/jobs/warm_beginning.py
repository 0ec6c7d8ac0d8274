"""A warm start's check and its first center, begun as soon as the blocks are built.

They run beside the saving of the sums and the layout. Neither writes to the ledger or to a disk, so an epoch
that ends meanwhile leaves nothing of them. See journal/a-head-start-for-the-window.md.
"""

import asyncio
from collections.abc import Callable

from elastic_cp.protocol.core.records import Found, Layout
from elastic_cp.protocol.core.tasks import Scope
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import room
from elastic_cp.protocol.search import generation_steps, teams
from elastic_cp.protocol.search.messages import FetchFirstRows
from elastic_cp.protocol.train import epoch_start, live_center
from elastic_cp.protocol.train.live_center import Start
from elastic_cp.tensor.layout.grid import is_narrow

MOST_FETCHED_BYTES = 16 << 20
SENDING_S = 2e-4
"""In which the leader sends one block its order to train, with some to spare."""


class WarmBeginning:
    def __init__(self, view: View) -> None:
        self._view, self._scope = view, Scope()
        self.checked: asyncio.Task[Found] | None = None
        self._served: asyncio.Task[Start] | None = None
        self.is_training = asyncio.Event()

    def fetch_rows(self) -> None:
        """While the blocks are built. So many nodes take a while to get one file from its few holders."""
        view, warm, sharding = self._view, self._view.writer.record.warm_start, self._view.sharding
        if warm and sharding and len(view.blocks) > 1 and warm.rows.files[0].size <= MOST_FETCHED_BYTES:
            (searchers,) = teams.choose(view, (), [view.writer.record.rank])
            nodes = [own.node for own in searchers]
            nodes += (node for shard, node in enumerate(view.owners) if not sharding.is_private(shard))
            request = FetchFirstRows(view.epoch, view.inventory.locate(warm.rows, 0))
            self._scope.spawn(view.each(nodes, lambda _: request))

    def begin(self, layout: Layout) -> None:
        """Only where the check is likely to find nothing to search for."""
        view, record, earlier = self._view, self._view.writer.record, self._view.spec.earlier
        problem = (layout := layout.at_rank(record.rank)).problem
        is_likely = earlier and earlier.is_settled and problem.warm and not problem.fixed
        if not (is_likely and generation_steps.is_due(view, layout)):
            return
        if is_narrow(problem.shape, problem.settings.rank) and room.all_fits(view, layout.memory):
            self.checked = self._scope.spawn(generation_steps.check(view, layout))
            start = live_center.from_the_ledger(record, layout)
            self._served = self._scope.spawn(epoch_start.serve(view, layout, start, is_early=True))

    async def served(self) -> Start | None:
        return await self._served if self._served else None

    def then(self, work: Callable[[], None]) -> None:
        """Puts the leader's other work off until the nodes have theirs."""

        async def in_turn(checked: asyncio.Task[Found]) -> None:
            if (await checked).standings.done:
                await self.is_training.wait()
                await asyncio.sleep(SENDING_S * len(self._view.blocks))
            work()

        if self.checked:
            self._scope.spawn(in_turn(self.checked))
        else:
            work()

    def close(self) -> None:
        self._scope.close()
