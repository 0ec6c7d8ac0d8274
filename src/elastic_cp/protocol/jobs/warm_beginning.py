"""A warm start's check and its first center, begun as soon as the blocks are built.

They run beside the saving of the sums and the layout. Neither writes to the ledger or to a disk, so an epoch
that ends meanwhile leaves nothing of them. See journal/a-head-start-for-the-window.md.
"""

import asyncio

from msgspec.structs import replace

from elastic_cp.protocol.core.records import Found, Layout
from elastic_cp.protocol.core.tasks import Scope
from elastic_cp.protocol.epochs.handouts import FAN_OUT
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
        """While the blocks are built. The first nodes pass the file on, since it has few holders."""
        view, warm, sharding = self._view, self._view.writer.record.warm_start, self._view.sharding
        if warm and sharding and len(view.blocks) > 1 and warm.rows.files[0].size <= MOST_FETCHED_BYTES:
            (searchers,) = teams.choose(view, (), [view.writer.record.rank])
            owners = (node for shard, node in enumerate(view.owners) if not sharding.is_private(shard))
            nodes = list(dict.fromkeys([*owners, *(own.node for own in searchers)]))
            sources = {node: nodes[at // FAN_OUT].address for at, node in enumerate(nodes[FAN_OUT:])}
            file = view.inventory.locate(warm.rows, 0)
            self._scope.spawn(
                view.each(nodes, lambda node: FetchFirstRows(view.epoch, file, sources.get(node)))
            )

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

    def note_loaded(self) -> None:
        """The layout is in the ledger. A refresh may then commit its add."""
        self._scope.spawn(self._write_beside_training())

    async def _write_beside_training(self) -> None:
        """The workers' orders go first, since the leader has one core."""
        writer = self._view.writer
        if self.checked and (found := await self.checked).standings.done:
            await writer.defer(lambda record: replace(record, searches={record.rank: found}))
            await self.is_training.wait()
            await asyncio.sleep(SENDING_S * len(self._view.blocks))
        if writer.uncommitted:
            writer.uncommitted.loaded.set()

    def close(self) -> None:
        self._scope.close()
