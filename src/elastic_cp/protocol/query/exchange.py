"""How a query brings together the rows of a key or of a cell, where they lie on several nodes.

Each reader sorts its rows by range and holds them. Whichever node takes a range fetches it from all readers.
If they would not fit in memory, the input is read once for each round of ranges.
"""

import asyncio
import contextlib
import math
import secrets
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple, Never

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.ports import Refused, Request, Unreachable
from elastic_cp.protocol.core.tasks import beside, every, few_at_a_time
from elastic_cp.protocol.query.scheduler import PAUSE_S, Query
from elastic_cp.protocol.query.shares import QueryNode
from elastic_cp.tensor.labelling.labels import Labels

ROWS_A_RANGE = 6_000_000
ROW_BYTES, SHARE_OF_MEMORY = 64, 0.25
HELD_S = 30.0
"""After the client was last heard."""
FETCHES_AT_ONCE = 16


class Columns(msgspec.Struct, frozen=True, eq=False):
    labels: list[Labels]
    values: np.ndarray

    @staticmethod
    def joined(parts: Sequence["Columns"]) -> "Columns":
        labels = zip(*(part.labels for part in parts), strict=True)
        return Columns(list(map(Labels.concatenate, labels)), np.concatenate([part.values for part in parts]))


class Round(msgspec.Struct, frozen=True):
    """The ranges from `first` to `end`, whose rows the readers hold under one name."""

    name: str
    first: int
    end: int
    readers: tuple[str, ...]


class GetRows(Request[list[Columns]], frozen=True):
    name: str
    range: int


class HoldRows(Request[None], frozen=True):
    """Says how much longer the rows are needed."""

    name: str
    seconds: float


class Sorted(NamedTuple):
    columns: Columns
    ranges: Array

    @staticmethod
    def of(columns: Columns, ranges: Array, wanted: Round) -> "Sorted":
        rows = np.flatnonzero((wanted.first <= ranges) & (ranges < wanted.end))
        ranges = ranges.astype(np.min_scalar_type(wanted.end))
        rows = rows[np.argsort(ranges[rows], kind="stable")]
        return Sorted(Columns([own.take(rows) for own in columns.labels], columns.values[rows]), ranges[rows])


class HeldRows:
    """A node's, by the name of their round."""

    def __init__(self) -> None:
        self._held: dict[str, list[Sorted]] = {}
        self._ends: dict[str, asyncio.TimerHandle] = {}

    def put(self, name: str, rows: list[Sorted]) -> None:
        self._held[name] = rows
        self._hold(name, HELD_S)

    async def hold(self, request: HoldRows) -> None:
        self._hold(request.name, request.seconds)

    def of_range(self, request: GetRows) -> list[Columns]:
        if (held := self._held.get(request.name)) is None:
            raise Refused("missing", "a node no longer has the rows that it read")
        parts = []
        for columns, ranges in held:
            if (first := ranges.searchsorted(request.range)) < (
                end := ranges.searchsorted(request.range, "right")
            ):
                labels = [own.slice(int(first), int(end)) for own in columns.labels]
                parts.append(Columns(labels, columns.values[first:end]))
        return [Columns.joined(parts)] if parts else []

    def _hold(self, name: str, seconds: float) -> None:
        def end() -> None:
            del self._held[name], self._ends[name]

        if name in self._ends:
            self._ends[name].cancel()
        if name in self._held:
            self._ends[name] = asyncio.get_running_loop().call_later(seconds, end)


async def get_rows(node: QueryNode, request: GetRows) -> list[Columns]:
    return await node.host.threads.quick(lambda: node.held.of_range(request))


async def fetched(node: QueryNode, wanted: Round, number: int) -> list[Columns]:
    """One range's rows, from all readers."""
    turn, request = number % len(wanted.readers), GetRows(wanted.name, number)
    calls = (node.call(own, request) for own in wanted.readers[turn:] + wanted.readers[:turn])
    return [own for found in await few_at_a_time(calls, FETCHES_AT_ONCE) for own in found]


def range_count(query: Query) -> int:
    """A multiple of the nodes, so that they end together."""
    nodes = len(query.lent or query.shares)
    return nodes * max(1, math.ceil(query.rows / ROWS_A_RANGE / nodes))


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
