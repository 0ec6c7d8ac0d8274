"""How a query brings together the rows of a key or of a cell, where they lie on several nodes.

Each reader sorts its rows by range and holds them. Whichever node takes a range fetches it from all readers.
If they would not fit in memory, the input is read once for each round of ranges.
"""

import asyncio
import contextlib
import math
import secrets
from collections.abc import AsyncIterator, Callable
from typing import Never

from elastic_cp.protocol.core.ports import Refused, Unreachable
from elastic_cp.protocol.core.tasks import beside, every, few_at_a_time
from elastic_cp.protocol.query.held_rows import HELD_S, Columns, GetRows, HoldRows, Round
from elastic_cp.protocol.query.scheduler import PAUSE_S, Query
from elastic_cp.protocol.query.shares import QueryNode

ROWS_A_RANGE = 6_000_000
ROW_BYTES, SHARE_OF_MEMORY = 64, 0.25
FETCHES_AT_ONCE = 16
MOST_SENT_BYTES = 8 << 30
"""For all ranges together, unless their rows would then fill over half of a node's memory."""


async def get_rows(node: QueryNode, request: GetRows) -> list[Columns]:
    return await node.host.threads.quick(lambda: node.held.of_range(request))


async def fetch(node: QueryNode, wanted: Round, number: int, take: Callable[[list[Columns]], object]) -> None:
    """Gives one range's rows to `take`, in a thread, as each reader's arrive."""

    async def of(reader: str) -> None:
        found = await node.call(reader, GetRows(wanted.name, number))
        await node.host.threads.compute(lambda: take(found))

    turn = number % len(wanted.readers)
    await few_at_a_time(map(of, wanted.readers[turn:] + wanted.readers[:turn]), FETCHES_AT_ONCE)


def range_count(query: Query, bytes_a_range: int = 1) -> int:
    """A multiple of the nodes, so that they end together, unless the client would send each too much."""
    nodes, room = len(query.lent or query.shares), min(node.memory_bytes for node in query.alive) / 2
    most = max(MOST_SENT_BYTES // bytes_a_range, math.ceil(ROW_BYTES * query.rows / room), 1)
    return min(nodes * max(1, math.ceil(query.rows / ROWS_A_RANGE / nodes)), most)


def rounds(query: Query, ranges: int) -> list[Round]:
    room, needed = {node.address: SHARE_OF_MEMORY * node.memory_bytes for node in query.alive}, 1.0
    for share in query.shares:
        rows = sum(own.source.file.rows / own.source.file.pieces for own in share.pieces)
        needed = max(
            needed, ROW_BYTES * (rows + sum(own.tiles.rows for own in share.tiles)) / room[share.address]
        )
    step, readers = math.ceil(ranges / math.ceil(needed)), tuple(share.address for share in query.shares)
    return [Round(secrets.token_hex(8), at, min(at + step, ranges), readers) for at in range(0, ranges, step)]


@contextlib.asynccontextmanager
async def holding(query: Query, wanted: Round) -> AsyncIterator[None]:
    """Has the readers hold the rows of that round, and no longer."""

    async def tell(address: str, seconds: float) -> None:
        with contextlib.suppress(Refused, Unreachable, TimeoutError):
            await asyncio.wait_for(query.call(address, HoldRows(wanted.name, seconds)), PAUSE_S)

    async def keep_telling() -> Never:
        while True:
            await asyncio.sleep(HELD_S / 6)
            await every(tell(own, HELD_S) for own in wanted.readers)

    try:
        with beside(keep_telling()):
            yield
    finally:
        await every(tell(own, 0.0) for own in wanted.readers)
