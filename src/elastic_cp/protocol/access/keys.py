"""Settling the keys of an input that is summed. A sum is no job, so a failure begins it again.

Each node scatters the keys of its own pieces and keeps the chunks. When it is first asked for superseded
rows, it fetches its block of keys from all the others and settles it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Refused, Request, T, Unreachable
from elastic_cp.protocol.core.tasks import Scope, every
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.load.messages import ReadOrder
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.settled import Settled
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.chunks import Chunk, split
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions

KEPT_S = 3600.0
"""For a client that never says that it is done."""


class ScatterKeys(Request[None], frozen=True):
    name: str
    form: RowFormat
    options: InputOptions
    orders: tuple[ReadOrder, ...]
    holders: tuple[str, ...]
    """The address for each block of keys. These are all the nodes that read."""


class GetKeys(Request[list[Chunk]], frozen=True):
    name: str
    block: int


class GetSettled(Request[Superseded], frozen=True):
    name: str
    pieces: tuple[int, ...]


class DropKeys(Request[None], frozen=True):
    name: str


@dataclass
class _Held:
    request: ScatterKeys
    scope: Scope = field(default_factory=Scope)
    chunks: dict[int, list[Chunk]] = field(default_factory=lambda: defaultdict(list))


async def call_once(peers: Peers, address: str, request: Request[T]) -> T:
    try:
        return await peers.call(address, request)
    except Unreachable as error:
        raise Refused("missing", str(error)) from None


class KeysOfSums:
    def __init__(self, host: Host, peers: Peers, reader: Reader) -> None:
        self._host, self._peers, self._reader = host, peers, reader
        self._held: dict[str, _Held] = {}

    async def scatter(self, request: ScatterKeys) -> None:
        def read(on_step: OnStep) -> None:
            for placed in self._reader.placed(request.orders, request.form.schema, request.options, on_step):
                for block, chunk in split([placed], request.form, squeeze=True).items():
                    held.chunks[block].append(chunk)

        held = self._held.setdefault(request.name, _Held(request))
        try:
            await held.scope.once("scatter", lambda: self._reader.watched("the input", read))
        finally:
            asyncio.get_running_loop().call_later(KEPT_S, self._drop, request.name)

    async def get_keys(self, request: GetKeys) -> list[Chunk]:
        return self._named(request.name).chunks[request.block]

    async def get_settled(self, request: GetSettled) -> Superseded:
        held = self._named(request.name)
        settled = await held.scope.once("settle", lambda: self._settle(held.request))
        return settled.of_pieces(request.pieces)

    async def drop(self, request: DropKeys) -> None:
        self._drop(request.name)

    async def superseded(self, name: str, orders: Sequence[ReadOrder]) -> Superseded:
        request, holders = (
            GetSettled(name, tuple(each.number for each in orders)),
            self._named(name).request.holders,
        )
        return Superseded.union(await every(call_once(self._peers, holder, request) for holder in holders))

    async def _settle(self, asked: ScatterKeys) -> Settled:
        block = asked.holders.index(self._host.me.address)
        builder = BlockBuilder(asked.form, block)
        for holder in (*asked.holders[block:], *asked.holders[:block]):
            chunks = await call_once(self._peers, holder, GetKeys(asked.name, block))
            await self._host.threads.compute(lambda: builder.add(*chunks))  # noqa: B023
        return await self._host.threads.compute(builder.superseded)

    def _named(self, name: str) -> _Held:
        if name not in self._held:
            raise Refused("missing", f"{self._host.me.id} no longer has the input's keys")
        return self._held[name]

    def _drop(self, name: str) -> None:
        if held := self._held.pop(name, None):
            held.scope.close()
