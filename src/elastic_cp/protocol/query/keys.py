"""Finds the superseded rows of a query's files, by the settling of `verify`. Only hashes of keys travel."""

from collections.abc import Iterator

import msgspec
import numpy as np

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.query import exchange
from elastic_cp.protocol.query.held_rows import Columns, Round, Sorted
from elastic_cp.protocol.query.scheduler import Query
from elastic_cp.protocol.query.shares import QueryNode, Share
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.verify import keys
from elastic_cp.tensor.verify.entries import ByArrow


class ScatterKeys(Request[None], frozen=True):
    share: Share
    schema: Schema
    options: InputOptions
    loss: str
    by_arrow: bool
    ranges: int
    wanted: Round


class SettleKeys(Request[Superseded], frozen=True):
    wanted: Round
    range: int


async def settle(query: Query, schema: Schema, loss: str, *, by_arrow: bool = False) -> int:
    """Enters the superseded rows in the query's shares, and returns their number."""
    if not schema.key:
        return 0
    found, ranges, count = list[Superseded](), exchange.range_count(query), len(query.shares)

    async def settle_on(wanted: Round, at: int) -> None:
        numbers = range(wanted.first + at, wanted.end, count)
        found.extend([await query.call(wanted.readers[at], SettleKeys(wanted, own)) for own in numbers])

    for wanted in exchange.rounds(query, ranges):
        async with exchange.holding(query, wanted):
            requests = (
                ScatterKeys(own, schema, query.options, loss, by_arrow, ranges, wanted)
                for own in query.shares
            )
            await every(query.call(own.share.address, own) for own in requests)
            await every(settle_on(wanted, at) for at in range(count))
    whole = Superseded.union(found)
    query.shares = tuple(
        msgspec.structs.replace(own, superseded=whole.of_pieces(order.number for order in own.pieces))
        for own in query.shares
    )
    return len(whole.positions)


def read_by_arrow(options: InputOptions) -> InputOptions:
    return ByArrow(**msgspec.structs.asdict(options))


async def scatter_keys(node: QueryNode, request: ScatterKeys) -> None:
    def sorted_keys(rows: Iterator[Placed]) -> list[Sorted]:
        found = []
        for placed in rows:
            digests, positions = keys.of_batch(
                placed.batch, Superseded.of(placed.piece, placed.rows()).positions
            )
            columns = Columns([Labels(own.view(np.int64)) for own in digests.T.copy()], positions)
            found.append(Sorted.of(columns, digests[:, 1] % np.uint64(request.ranges), request.wanted))
        return found

    options = read_by_arrow(request.options) if request.by_arrow else request.options
    node.held.put(
        request.wanted.name,
        await node.read(request.share, request.schema, options, request.loss, sorted_keys),
    )


async def settle_keys(node: QueryNode, request: SettleKeys) -> Superseded:
    parts: list[Columns] = []
    await exchange.fetch(node, request.wanted, request.range, parts.extend)

    def settled() -> Superseded:
        records = [np.column_stack([*(own.values for own in part.labels), part.values]) for part in parts]
        return Superseded(keys.all_but_the_last([own.view(np.uint64) for own in records]))

    return await node.host.threads.compute(settled)
