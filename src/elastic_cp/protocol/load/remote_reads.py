"""Has quick nodes read the files that only slow machines have.

To send a file's bytes takes a fraction of the time to read its rows. The borrower keeps them on its disk
until the shuffle ends, and reads them as it would an upload.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import PurePath

from msgspec.structs import replace

from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Source, Upload
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.storage.messages import Put, Remove

FILES_IN_MEMORY = 16
"""A file travels whole, so a node must have room for this many."""


def can_lend(source: Source, nodes: Sequence[Member]) -> bool:
    is_small = all(FILES_IN_MEMORY * source.file.size <= node.memory_bytes for node in nodes)
    return source.machines is not None and is_small


class Borrowing:
    """The coordinator's side."""

    def __init__(self, view: View, *, is_allowed: bool) -> None:
        self._view, self._is_slow = view, view.cluster.members.is_slow
        quick = [
            node
            for node in placement.spread(view.unburdened)
            if not self._is_slow(node) and node.machine not in view.blind.lagging
        ]
        self._bytes = Counter(dict.fromkeys(quick if is_allowed else (), 0))
        self._folder = stored_format.folder_path(view.epoch, stored_format.LAST_STEP, "borrowed")
        self._loans: dict[str, tuple[Member, Member, str]] = {}
        """By path: the borrower, the lender and the copy's name."""
        self._copies: dict[str, Source] = {}
        self._turns: dict[Member, asyncio.Lock] = defaultdict(asyncio.Lock)

    def readers(self, source: Source, able: Sequence[Member]) -> Sequence[Member]:
        """Those that have the file, or else its borrower."""
        if not (self._bytes and all(map(self._is_slow, able))):
            return able
        node, number = min(self._bytes, key=self._bytes.__getitem__), len(self._loans)
        has_room = 2 * (self._bytes[node] + source.file.size) < self._view.opened[node].free_bytes
        if not (has_room and can_lend(source, [node, *able])):
            return able
        self._bytes[node] += source.file.size
        name = f"{self._folder}/{number}-{PurePath(source.name).name}"
        self._loans[source.name] = node, able[number % len(able)], name
        return [node]

    async def at_hand(self, request: m.Shuffle) -> m.Shuffle:
        """With the copies in the place of borrowed files."""
        for order in request.orders:
            if order.source.name in self._loans and order.source.name not in self._copies:
                await self._copy(order.source)
        orders = (
            replace(each, source=self._copies.get(each.source.name, each.source)) for each in request.orders
        )
        return replace(request, orders=tuple(orders)) if self._copies else request

    async def end(self) -> None:
        down, timeout_s = self._view.down, self._view.cluster.members.patience_s
        requests = {node.address: Remove(node.incarnation, (self._folder,)) for node in +self._bytes}
        await every(ask(down, *each, timeout_s) for each in requests.items())

    async def _copy(self, source: Source) -> None:
        view, (node, lender, name) = self._view, self._loans[source.name]
        async with self._turns[lender]:
            if source.name in self._copies:
                return
            try:
                stored = await view.call(node, m.BorrowFile(view.epoch, source, lender.address, name))
            except Refused as refusal:
                if refusal.code != "disk":
                    raise
                view.blind.lagging.add(node.machine)
                raise Recover from None
            self._copies[source.name] = replace(source, upload=Upload(source.file, name, stored))


async def borrow(session: Session, drafts: Drafts, request: m.BorrowFile) -> Stored:
    me = session.host.me
    lent = await session.peers.insist(request.lender, m.LendFile(request.epoch, request.source))
    await session.store.put(Put(me.incarnation, request.name, lent.checksum, lent.data))
    for own in (drafts, drafts.of_keys):
        own.notes.borrowed[request.name] = lent.stamp
    return Stored(lent.checksum, len(lent.data), (me.id,))
