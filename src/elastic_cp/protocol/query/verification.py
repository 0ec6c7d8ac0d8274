"""The query of `verify`: each range of the long mode's labels is summed on a node, with its factor's rows.

A dataset's files are cut by those same hashes, so there a node reads its range where it lies. Any other
input goes through the exchange first.
"""

import asyncio
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.core.ports import Refused, Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.query import exchange, keys
from elastic_cp.protocol.query.held_rows import HELD_S, Columns, Round, Sorted
from elastic_cp.protocol.query.scheduler import Query
from elastic_cp.protocol.query.shares import QueryNode, Share
from elastic_cp.protocol.windows.parts import LocatedTiles, rows_between
from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.audit.findings import Audit
from elastic_cp.tensor.input import access
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.source import Batch, InputOptions, Schema
from elastic_cp.tensor.stored.batches import ALL_HASHES, Coded, prefixes_of
from elastic_cp.tensor.stored.columns import Holding
from elastic_cp.tensor.stored.window import Question
from elastic_cp.tensor.verify.entries import UnknownLabel
from elastic_cp.tensor.verify.keys import without
from elastic_cp.tensor.verify.ranges import Groups, Model, NullModel, RangeSummer, RangeSums, Rows, range_of

SENT_AT_ONCE = 8
"""Ranges whose factor rows the client has in memory, until their nodes have them. All nodes sum at once."""

Form: TypeAlias = Callable[[], Awaitable[Rows | Groups]]


class Reading(msgspec.Struct, frozen=True):
    schema: Schema
    options: InputOptions
    loss: str
    holding: Holding | None

    def question(self) -> Question:
        assert self.holding
        return Question(self.holding, self.schema, self.options, self.loss)


class ScatterRows(Request[Audit], frozen=True):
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
    audit: Audit = Audit()


class Order(msgspec.Struct, frozen=True):
    model: Model
    long: Rows | Groups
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


class PutOrder(Request[None], frozen=True):
    """The node holds it for the next request, so the client need not while the range is summed."""

    name: str
    order: Order


class CheckRange(Request[Checked], frozen=True):
    name: str


class LongFactor(Protocol):
    firsts: list[int]
    """Each range's first hash."""

    def forms(self, number: int) -> Iterable[Form]:
        """Each is sent if the node could not read the one before it. The last are the rows themselves."""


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

        async def put(address: str, number: int, form: Form, wanted: Round | None) -> str:
            async with room:
                name, hashes = secrets.token_hex(8), self._hashes(number)
                tiles = () if wanted else tuple(map(query.located, self._sources(hashes)))
                rows = query.rows * (hashes.stop - hashes.start) // ALL_HASHES.stop
                where = number, (hashes[0], hashes[-1]), rows, tiles, wanted
                order = Order(self.model, await form(), null and null(number), self.reading, *where)
                await query.call(address, PutOrder(name, order))
            return name

        async def check(address: str, numbers: Sequence[int], wanted: Round | None) -> None:
            for number in numbers:
                for form in self.long.forms(number):
                    own = await query.call(address, CheckRange(await put(address, number, form, wanted)))
                    if own != Checked():
                        break
                if own.unknown_label:
                    raise UnknownLabel(own.unknown_label)
                found[number] = own
                query.note_progress()
                on_done(len(found) / count)

        def left(numbers: range) -> list[int]:
            return [own for own in numbers if own not in found]

        long = self.model.modes[self.model.long_mode].source.lower()
        if holding and long == holding.schema.modes[holding.long_mode].source.lower():
            by_holder = self._by_holder(left(range(count)))
            await every(check(address, own, None) for address, own in by_holder.items())
            query.require_read(Audit.total(own.audit for own in found.values()), in_ranges=True)
            return [found[number] for number in range(count)]
        nodes, firsts = (
            [node.address for node in query.lent or query.alive],
            np.array(self.long.firsts, np.uint64),
        )
        for wanted in exchange.rounds(query, count):
            if not (numbers := left(range(wanted.first, wanted.end))):
                continue
            async with exchange.holding(query, wanted):
                how = self.model.long_mode, firsts, wanted
                sent = (query.call(own.address, ScatterRows(own, self.reading, *how)) for own in query.shares)
                query.require_read(Audit.total(await every(sent)))
                await every(check(own, numbers[at :: len(nodes)], wanted) for at, own in enumerate(nodes))
        return [found[number] for number in range(count)]

    def _hashes(self, number: int) -> range:
        return range(*[*self.long.firsts[number : number + 2], ALL_HASHES.stop][:2])

    @cached_property
    def _file_ends(self) -> Array:
        return np.array(
            [(own.tiles.low, own.tiles.high) if own.tiles else (0, 0) for own in self.query.sources]
        )

    def _sources(self, hashes: range) -> list[Source]:
        (low, high), (lows, highs) = prefixes_of(hashes), self._file_ends.T
        return [self.query.sources[int(at)] for at in np.flatnonzero((lows < high) & (low < highs))]

    def _by_holder(self, numbers: Sequence[int]) -> dict[str, list[int]]:
        """Every node gets as many ranges, and those of which it has most."""
        query = self.query
        found = {node.address: list[int]() for node in query.lent or query.alive}
        most, free = -(-len(numbers) // len(found)), dict.fromkeys(found)
        for number in numbers:
            held, ends = Counter[str](), prefixes_of(hashes := self._hashes(number))
            for source in self._sources(hashes):
                rows = round(rows_between(filter(None, [source.tiles]), *ends))
                held.update({node.address: rows for node in query.able(source)})
            query.used.update(held)
            holders = [own for own in held if own in free]
            address = max(holders or free, key=lambda own: (held[own], -len(found[own])))
            found[address].append(number)
            if len(found[address]) == most:
                del free[address]
        return found


async def scatter_rows(node: QueryNode, request: ScatterRows) -> Audit:
    reading, found, audits = request.reading, [], []

    def add(batch: Batch) -> None:
        audits.append(batch.seen.audit)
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
    return Audit.total(audits)


async def put_order(orders: dict[str, Order], request: PutOrder) -> None:
    orders[request.name] = request.order
    asyncio.get_running_loop().call_later(HELD_S, orders.pop, request.name, None)


async def check_range(node: QueryNode, orders: dict[str, Order], named: CheckRange) -> Checked:
    if (request := orders.pop(named.name, None)) is None:
        raise Refused("missing", "a node no longer has the factor rows that it was sent")
    model, compute, holding = request.model, node.host.threads.compute, request.reading.holding

    def read(groups: Groups) -> Rows:
        for path in (own for own, _ in groups if isinstance(own, str)):
            access.check_allowed(path, node.host.data_folders)
        return Rows.read(groups, len(model.weights), model.modes[model.long_mode])

    try:
        long = own if isinstance(own := request.long, Rows) else await compute(lambda: read(own))
    except (InputError, OSError, pa.ArrowException):
        return Checked()
    summer = await compute(lambda: RangeSummer(model, long, request.rows))
    place = f"dataset:{holding.name}" if holding else "the input"
    audits: list[Audit] = []

    def add_stored(rows: Coded) -> None:
        audits.append(rows.seen.audit)
        summer.add(rows.batch(), place)

    def add(parts: list[Columns]) -> None:
        for part in parts:
            summer.add(Batch([labels.to_arrow() for labels in part.labels], part.values), place)

    async def gather() -> None:
        audits.clear()
        if request.wanted:
            return await exchange.fetch(node, request.wanted, request.range, add)
        hashes = range(request.hashes[0], request.hashes[1] + 1)
        await node.scanner(request.reading.question()).read(request.tiles, add_stored, hashes)

    try:
        await gather()
        if summer.gathered.has_summed_too_soon:
            summer.begin_again()
            await gather()
    except UnknownLabel as error:
        return Checked(unknown_label=str(error))
    if null := request.null:
        return Checked(null_loss=await compute(lambda: summer.null_loss(null)), audit=Audit.total(audits))
    return Checked(await compute(summer.sums), audit=Audit.total(audits))
