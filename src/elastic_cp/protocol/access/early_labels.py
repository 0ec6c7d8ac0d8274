"""Fetches the long mode's labels while a warm start trains. As text they are a third of its result.

Rules:
- A file keeps rows with the same zeros together. Last week's zeros are nearly as good, and are known early.
- A client holds Parquet's column chunks. A node renders each file whole, and leaves out of its answer only
  those bytes whose checksum the client has named. So nothing here can make a file wrong.
- Nobody waits for it, and nothing is tried twice.
"""

import contextlib
from collections.abc import Collection
from typing import NamedTuple

from elastic_cp.model.block import Array
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import lately_alive
from elastic_cp.protocol.access.shard_renderer import EarlierFiles, RenderLabels
from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.records import JobRecord, Layout, Spec
from elastic_cp.protocol.core.tasks import Signal, few_at_a_time
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.train.earlier_version import earlier_job, get_of

AT_ONCE = 64
"""A node answers between its passes."""


class HeldLabels(NamedTuple):
    """One shard's."""

    earlier: EarlierFiles
    chunks: dict[int, Array]
    """By checksum."""


class EarlyLabels:
    def __init__(self, control: Control, omit: Collection[str], most_bytes: int) -> None:
        self._control, self._omit, self._room = control, omit, most_bytes
        self._loaded: tuple[Spec, Layout] | None = None
        self._changed = Signal()
        self.held: dict[int, HeldLabels] = {}

    def heed(self, record: JobRecord) -> None:
        if record.spec and record.layout and not record.ended:
            self._loaded = record.spec, record.layout
            self._changed.notify()

    async def run(self) -> None:
        await self._changed.until(lambda: self._loaded is not None)
        assert self._loaded
        with contextlib.suppress(LedgerUnavailable):
            await self._fetch(*self._loaded)

    async def _fetch(self, spec: Spec, layout: Layout) -> None:
        control, mode = self._control, layout.schema.modes[layout.grid.slice_mode]
        is_regrouped = layout.problem.settings.loss == "poisson" and mode.name not in self._omit
        if not (self._room and is_regrouped and mode.kind == "text"):
            return
        before, members = await earlier_job(control.registry, spec, layout), await lately_alive(control)
        if not (before and before.layout and before.latest) or placement.share_a_host(members):
            return
        rows, labels, own = before.latest.shards, before.layout.dictionaries, layout.dictionaries
        alive = {member.id: member.address for member in members}

        async def fetch(shard: int) -> None:
            holders = (each.files[shard].holders for each in (rows, labels))
            node = next(
                filter(set(alive).intersection(*holders).__contains__, own.files[shard].holders), None
            )
            if node and self._room > 0:
                earlier = EarlierFiles(get_of(rows, shard), get_of(labels, shard))
                dictionary = Located(own.name(shard), own.files[shard].checksum, (alive[node],))
                request = RenderLabels(dictionary, mode.label_type, earlier)
                if chunks := await ask(control.network, alive[node], request, None):
                    self._room -= sum(map(len, chunks))
                    self.held[shard] = HeldLabels(earlier, {stored_format.checksum(c): c for c in chunks})

        shards = filter(layout.sharding.is_private, range(layout.sharding.count))
        await few_at_a_time(map(fetch, shards), AT_ONCE)
