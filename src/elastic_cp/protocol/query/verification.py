"""The query of `verify`: each range of the long mode's labels is summed on a node, with its factor's rows.

A dataset's files are cut by those same hashes, so there a node reads its range where it lies. Any other
input goes through the exchange first.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Protocol

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.query import exchange, keys
from elastic_cp.protocol.query.held_rows import Columns, Round, Sorted
from elastic_cp.protocol.query.scheduler import Query
from elastic_cp.protocol.query.shares import QueryNode, Share
from elastic_cp.protocol.windows.parts import LocatedTiles, rows_between
from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.input import access
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import Batch, InputOptions, Schema
from elastic_cp.tensor.stored.batches import ALL_HASHES, prefixes_of
from elastic_cp.tensor.stored.columns import Holding
from elastic_cp.tensor.stored.window import Question
from elastic_cp.tensor.verify.entries import UnknownLabel
from elastic_cp.tensor.verify.keys import without
from elastic_cp.tensor.verify.ranges import Model, NullModel, RangeSummer, RangeSums, Rows, range_of

SENT_AT_ONCE = 8
"""Ranges whose factor rows the client has in memory for their requests."""


class Reading(msgspec.Struct, frozen=True):
    schema: Schema
    options: InputOptions
    loss: str
    holding: Holding | None

    def question(self) -> Question:
        assert self.holding
        return Question(self.holding, self.schema, self.options, self.loss)


class ScatterRows(Request[None], frozen=True):
    share: Share
    reading: Reading
    long_mode: int
    firsts: np.ndarray
    """Each range's first hash."""
    wanted: Round


class Checked(msgspec.Struct, frozen=True):
    """None of these if the node cannot read the factor's files."""

    sums: RangeSums | None = None
    null_loss: float | None = None
    unknown_label: str | None = None


class CheckRange(Request[Checked], frozen=True):
    model: Model
    long: Rows | list[tuple[str, int]]
    """Or the row groups that have them."""
    null: NullModel | None
    """If given, only its loss is wanted."""
    reading: Reading
    range: int
    hashes: tuple[int, int]
    """The first and the last."""
    rows: int
    tiles: tuple[LocatedTiles, ...]
    wanted: Round | None
    """In the place of `tiles`."""


class LongFactor(Protocol):
    firsts: list[int]
    """Each range's first hash."""

    def groups(self, number: int) -> list[tuple[str, int]] | None:
        """None unless the nodes may be able to read that range's files."""

    async def rows(self, number: int) -> Rows: ...


@dataclass(frozen=True)
class Check:
    """The client's side."""

    query: Query
    reading: Reading
    model: Model
    long: LongFactor

    async def run(
        self, on_done: Callable[[float], None], null: Callable[[int], NullModel] | None = None
    ) -> list[Checked]:
        """For each range. Those that an earlier try finished are not read again. Raises UnknownLabel."""
        query, count = self.query, len(self.long.firsts)
        found: dict[int, Checked] = query.kept.setdefault((null is None, *self.long.firsts), {})
        room, holding = asyncio.Semaphore(SENT_AT_ONCE), self.reading.holding

        async def check(address: str, numbers: Sequence[int], wanted: Round | None) -> None:
            for number in (own for own in numbers if own not in found):
                hashes = self._hashes(number)
                tiles = () if wanted else tuple(map(query.located, self._sources(hashes)))
                ends, rows = (
                    (hashes[0], hashes[-1]),
                    query.rows * (hashes.stop - hashes.start) // ALL_HASHES.stop,
                )
                rest = null and null(number), self.reading, number, ends, rows, tiles, wanted
                groups = self.long.groups(number)
                own = (
                    await query.call(address, CheckRange(self.model, groups, *rest)) if groups else Checked()
                )
                if own == Checked():
                    async with room:
                        long = await self.long.rows(number)
                        own = await query.call(address, CheckRange(self.model, long, *rest))
                if own.unknown_label:
                    raise UnknownLabel(own.unknown_label)
                found[number] = own
                on_done(len(found) / count)

        long = self.model.modes[self.model.long_mode].source.lower()
        if holding and long == holding.schema.modes[holding.long_mode].source.lower():
            await every(check(address, own, None) for address, own in self._by_holder().items())
            return [found[number] for number in range(count)]
        nodes, firsts = (
            [node.address for node in query.lent or query.alive],
            np.array(self.long.firsts, np.uint64),
        )
        for wanted in exchange.rounds(query, count):
            async with exchange.holding(query, wanted):
                how = self.model.long_mode, firsts, wanted
                await every(
                    query.call(own.address, ScatterRows(own, self.reading, *how)) for own in query.shares
                )
                numbers = range(wanted.first, wanted.end)
                await every(check(own, numbers[at :: len(nodes)], wanted) for at, own in enumerate(nodes))
        return [found[number] for number in range(count)]

    def _hashes(self, number: int) -> range:
        return range(*[*self.long.firsts, ALL_HASHES.stop][number : number + 2])

    def _sources(self, hashes: range) -> list[Source]:
        low, high = prefixes_of(hashes)
        return [
            own for own in self.query.sources if own.tiles and own.tiles.low < high and low < own.tiles.high
        ]

    def _by_holder(self) -> dict[str, list[int]]:
        """Every node gets as many ranges, and those of which it has most."""
        query, found = self.query, defaultdict[str, list[int]](list)
        nodes = [node.address for node in query.lent or query.alive]
        most = -(-len(self.long.firsts) // len(nodes))
        for number in range(len(self.long.firsts)):
            held, ends = Counter[str](), prefixes_of(hashes := self._hashes(number))
            for source in self._sources(hashes):
                rows = round(rows_between(filter(None, [source.tiles]), *ends))
                held.update({node.address: rows for node in query.able(source)})
            query.used.update(held)
            free = (own for own in nodes if len(found[own]) < most)
            found[max(free, key=lambda own: (held[own], -len(found[own])))].append(number)
        return found


async def scatter_rows(node: QueryNode, request: ScatterRows) -> None:
    reading, found = request.reading, []

    def add(batch: Batch) -> None:
        if len(batch.values):
            columns = Columns([Labels.from_arrow(decoded(own)) for own in batch.labels], batch.values)
            found.append(
                Sorted.of(
                    columns, range_of(columns.labels[request.long_mode], request.firsts), request.wanted
                )
            )

    def add_all(rows: Iterator[Placed]) -> None:
        for own in rows:
            add(
                without(
                    own.batch,
                    Superseded.of(own.piece, own.rows()).positions,
                    request.share.superseded.positions,
                )
            )

    if reading.holding:
        await node.scanner(reading.question()).read(request.share.tiles, lambda rows: add(rows.batch()))
    else:
        await node.read(
            request.share, reading.schema, keys.read_by_arrow(reading.options), reading.loss, add_all
        )
    node.held.put(request.wanted.name, found)


async def check_range(node: QueryNode, request: CheckRange) -> Checked:
    model, compute, holding = request.model, node.host.threads.compute, request.reading.holding

    def read(groups: list[tuple[str, int]]) -> Rows:
        for path, _ in groups:
            access.check_allowed(path, node.host.data_folders)
        return Rows.read(groups, len(model.weights), model.modes[model.long_mode])

    try:
        long = own if isinstance(own := request.long, Rows) else await compute(lambda: read(own))
    except (InputError, OSError, pa.ArrowException):
        return Checked()
    summer = await compute(lambda: RangeSummer(model, long, request.rows))
    place = f"dataset:{holding.name}" if holding else "the input"

    def add(parts: list[Columns]) -> None:
        while parts:
            part = parts.pop()
            summer.add(Batch([labels.to_arrow() for labels in part.labels], part.values), place)

    try:
        if request.wanted:
            parts = await exchange.fetched(node, request.wanted, request.range)
            await compute(lambda: add(parts))
        else:
            scanner, hashes = (
                node.scanner(request.reading.question()),
                range(request.hashes[0], request.hashes[1] + 1),
            )
            await scanner.read(request.tiles, lambda rows: summer.add(rows.batch(), place), hashes)
    except UnknownLabel as error:
        return Checked(unknown_label=str(error))
    if null := request.null:
        return Checked(null_loss=await compute(lambda: summer.null_loss(null)))
    return Checked(await compute(summer.sums))
