"""A node's share of a query's input, and how the answers for all shares are added up in a tree."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec

from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Refused, Request, Unreachable
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.load.messages import ReadOrder
from elastic_cp.protocol.query.held_rows import HeldRows
from elastic_cp.protocol.windows.parts import LocatedTiles, Parts
from elastic_cp.protocol.windows.scans import Scanner
from elastic_cp.tensor.repeats.superseded import NONE, Superseded
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.stored.window import Question

if TYPE_CHECKING:
    from elastic_cp.protocol.load.reader import Reader

T = TypeVar("T")

BRANCHES = 8


class Share(msgspec.Struct, frozen=True, array_like=True):
    """What one node is to read: pieces of files, or files of a dataset."""

    address: str
    pieces: tuple[ReadOrder, ...]
    tiles: tuple[LocatedTiles, ...]
    superseded: Superseded = NONE
    """Of its pieces' rows."""


@dataclass(frozen=True)
class QueryNode:
    """What a node answers queries with."""

    host: Host
    peers: Peers
    reader: "Reader"
    parts: Parts
    held: HeldRows

    def scanner(self, question: Question) -> Scanner:
        return Scanner(self.parts, self.host.threads, Pool(), question)

    async def read(
        self,
        share: Share,
        schema: Schema,
        options: InputOptions,
        loss: str,
        use: Callable[[Iterator[Placed]], T],
    ) -> T:
        """`use` is called in a thread, with all rows of the share's pieces."""
        return await self.reader.watched(
            "the input", lambda on_step: use(self.reader.placed(share.pieces, schema, options, on_step, loss))
        )

    async def call(self, address: str, request: Request[T]) -> T:
        """It does not insist, since the client begins the query again."""
        try:
            return await self.peers.call(address, request)
        except Unreachable as error:
            raise Refused("missing", str(error)) from None

    async def added_up(self, request: Request[T], shares: Sequence[Share], own: Awaitable[T]) -> T:
        """The answer to a request with these `shares`. The first is this node's, and the rest go on."""
        groups = filter(None, (shares[1 + branch :: BRANCHES] for branch in range(BRANCHES)))
        passed: list[Any] = [msgspec.structs.replace(request, shares=group) for group in groups]
        answers = await every([own, *(self.call(each.shares[0].address, each) for each in passed)])
        return await self.host.threads.compute(lambda: request.add(answers))
