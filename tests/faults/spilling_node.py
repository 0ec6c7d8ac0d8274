"""A recorded node with so little room that a tiny job takes the paths of a large one."""

import dataclasses
from pathlib import Path

from elastic_cp.cluster.processes import parent
from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.model.paging.pool import Pools
from elastic_cp.protocol.load import room
from elastic_cp.protocol.load.messages import FetchBlocks
from elastic_cp.protocol.train.messages import ScoreBlock
from tests.faults.recorded_node import RecordedNode

ENTRY = (__file__,)
BUDGET_BYTES = 100_000


class SpillingNode(RecordedNode):
    def __init__(self, host, *arguments):
        self._pools = Pools(SpillFolder(Path(host.me.data_dir, "scratch")), BUDGET_BYTES, 1)
        room._least_budget, room.all_fits, room.WHOLE_BLOCK_SHARE = (
            lambda _: BUDGET_BYTES,
            lambda *_: False,
            0,
        )
        super().__init__(dataclasses.replace(host, pools=self._pools), *arguments)

    async def handle(self, request):
        reply = await super().handle(request)
        if isinstance(request, FetchBlocks):
            self._tap.write("fetched", files=[len(files) for files in request.blocks.values() if files])
        if isinstance(request, ScoreBlock):
            self._tap.write("spilled", bytes=self._pools.of(request.epoch.job).spilled_bytes)
        return reply


if __name__ == "__main__":
    parent.main(SpillingNode)
