"""Summing a margin of some input on the nodes. It is no job: nothing is stored, and a failure restarts it.

It borrows its nodes from the leader, by the rules for jobs. The sums come back through a tree, since a margin
may be as large as 16 MB on each of hundreds of nodes.
"""

import asyncio
import contextlib
import itertools
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.access import input_discovery
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.keys import DropKeys, KeysOfSums, ScatterKeys, call_once
from elastic_cp.protocol.access.windows import FoundWindow, find_window
from elastic_cp.protocol.core.datasets import named_by
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.epochs.allocation import Borrow
from elastic_cp.protocol.listing import manifests
from elastic_cp.protocol.listing.inputs import refuse_twins
from elastic_cp.protocol.listing.messages import Describe, HashInput
from elastic_cp.protocol.listing.reads import fault_text, machine_at_fault
from elastic_cp.protocol.load.messages import ReadOrder
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.protocol.load.repeats import SampleRows, sample_rows
from elastic_cp.protocol.nodes.roll_call import CHECK_NODES_S
from elastic_cp.protocol.windows.local import local_codes
from elastic_cp.tensor import margins
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.input.batch_reader import merge_schemas
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.margins import Clock, Margin
from elastic_cp.tensor.repeats import superseded, verdict
from elastic_cp.tensor.repeats.counts import CellSample, share_of
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions, Schema, Seen
from elastic_cp.tensor.stored.file_reader import NO_ROWS
from elastic_cp.tensor.stored.precedence import options_of_result
from elastic_cp.tensor.stored.window import Question

BRANCHES = 8
TRIES = 4
PAUSE_S = 3.0
ASK_AGAIN_S = 0.25


class Share(msgspec.Struct, frozen=True, array_like=True):
    """The pieces that one node is to read."""

    address: str
    pieces: tuple[ReadOrder, ...]


class SumBy(Request[tuple[Margin, CellSample]], frozen=True):
    """The first share is the callee's. It passes the others on, and adds up all that comes back."""

    shares: tuple[Share, ...]
    schema: Schema
    options: InputOptions
    modes: int
    """How many of the schema's first modes the margin has."""
    clock: Clock | None = None
    loss: str = "poisson"
    """It says which values are allowed."""
    sampled_share: float = 0.0
    keys: str | None = None
    """The name under which the input's keys were scattered."""


async def sum_on_nodes(
    control: Control,
    patterns: Sequence[str],
    options: InputOptions,
    modes: Sequence[str],
    by: Sequence[str],
    clock: Clock | None = None,
    loss: str = "poisson",
) -> Margin:
    """`modes` are all of the result's, whose `options` these are."""
    name, asked_at = f"sum-{secrets.token_hex(3)}", control.wall_clock()
    faulty: set[str] = set()

    async def until_one_is_lost(used: Collection[str], borrow: Borrow | None = None) -> Any:
        while {node.address for node in await control.alive() if node in alive}.issuperset(used):
            await asyncio.sleep(CHECK_NODES_S)
            if borrow:
                await control.ask_leader(borrow)
        raise Unreachable("a node was lost")

    async def attempt() -> Margin:
        if dataset := named_by(tuple(patterns)):
            window = await find_window(
                control, dataset, replace(options, modes=options.modes or tuple(modes))
            )
            return await on_loan(
                window.inputs.sources, partial(_sum_window, control, window, by, clock, loss)
            )
        listed = input_discovery.whole_input(control, patterns, nodes, faulty)
        sources, claimed = await first(listed, until_one_is_lost([node.address for node in alive]))
        sources = sorted(sources, key=lambda source: source.file.path)
        return await on_loan(sources, partial(add_up, sources, claimed))

    async def on_loan(
        sources: Sequence[Source], work: Callable[[tuple[Share, ...]], Awaitable[Margin]]
    ) -> Margin:
        borrow = Borrow(name, asked_at, sources)
        try:
            while (loan := await control.ask_leader(borrow)) and loan.workers is None:
                await asyncio.sleep(ASK_AGAIN_S)
            if loan is None:
                raise Unreachable("no answer from the coordinator")
            shares = _shares(sources, loan.workers or (), alive, faulty)
            return await first(work(shares), until_one_is_lost([s.address for s in shares], borrow))
        finally:
            await control.ask_leader(replace(borrow, seconds=0))

    async def add_up(sources: list[Source], claimed: set[Manifest], shares: tuple[Share, ...]) -> Margin:
        readers = {order.source.name: share.address for share in shares for order in share.pieces}
        await manifests.check(
            patterns,
            sources,
            claimed,
            options,
            lambda source: _able(source, alive, faulty),
            lambda node, request: control.network.call(node.address, request),
        )
        if not (options.key or options.allow_overlap):
            await refuse_twins(sources, lambda s: control.network.call(readers[s.name], HashInput(s)))

        async def describe(share: Share) -> list[tuple[Source, Schema | None]]:
            sources = tuple(order.source for order in share.pieces if order.piece == 0)
            schemas = await control.network.call(share.address, Describe(sources, options))
            return list(zip(sources, schemas, strict=True))

        described = itertools.chain(*await every(map(describe, shares)))
        found = sorted(
            ((source.file, own) for source, own in described if own), key=lambda pair: pair[0].path
        )
        whole = merge_schemas(found, options, modes)
        schema = margins.schema_for(clock.modes if clock else by, whole, options)
        request = SumBy(shares, schema, options, len(by), clock, loss)
        if schema.key:
            return margins.with_columns(await _sum_by_key(control, request, sources), whole)
        return margins.with_columns(await _sum_unless_repeated(control, request, sources, readers), whole)

    for _ in range(TRIES):
        nodes = await control.nodes()
        alive = [node.member for node in nodes if node.alive]
        try:
            return await attempt()
        except (Refused, Unreachable) as error:
            if isinstance(error, Refused) and error.code == "input":
                raise InputError(str(error)) from None
            if isinstance(error, Refused) and (machine := machine_at_fault(error)):
                faulty.add(machine)
            failure = error
        await asyncio.sleep(PAUSE_S)
    raise ElasticError(f"the nodes could not read the input: {failure}")


async def _sum_window(
    control: Control,
    window: FoundWindow,
    by: Sequence[str],
    clock: Clock | None,
    loss: str,
    shares: tuple[Share, ...],
) -> Margin:
    """Keys and repeats were settled when the rows were added."""
    filters = InputOptions(
        allow_overlap=True, leave_out=window.options.leave_out, unknown=window.options.unknown
    )
    schema = margins.schema_for(clock.modes if clock else by, window.inputs.schema, filters)
    request = SumBy(shares, schema, window.options, len(by), clock, loss)
    margin, _ = await control.network.call(shares[0].address, request)
    window.options.require_matches(margin.seen, has_entries=bool(margin.sums.any()))
    closed = frozenset(map(day_of, window.options.closed or ()))
    margin.seen |= Seen(days=closed, skipped_days=closed)
    margin.unknown = window.options.unknown
    if stored := window.inputs.dataset:
        margin.seen |= Seen(counts=stored.counts)
        margin.applied = options_of_result(InputOptions(), stored.options, stored.schema).where
    return margins.with_columns(margin, window.inputs.schema)


async def _sum_by_key(control: Control, request: SumBy, sources: Sequence[Source]) -> Margin:
    name, call, shares = secrets.token_hex(8), control.network.call, request.shares
    holders = tuple(share.address for share in shares)
    pieces, rows = sum(each.file.pieces for each in sources), sum(each.file.rows for each in sources)
    form = RowFormat.for_keys(request.schema, len(holders), pieces, rows)

    async def drop(address: str) -> None:
        with contextlib.suppress(Refused, Unreachable, TimeoutError):
            await asyncio.wait_for(call(address, DropKeys(name)), PAUSE_S)

    try:
        await every(
            call(own.address, ScatterKeys(name, form, request.options, own.pieces, holders)) for own in shares
        )
        return (await call(holders[0], replace(request, keys=name)))[0]
    finally:
        await every(map(drop, holders))


async def _sum_unless_repeated(
    control: Control, request: SumBy, sources: Sequence[Source], readers: Mapping[str, str]
) -> Margin:
    files, schema, options = [source.file for source in sources], request.schema, request.options
    share = share_of(sum(file.rows for file in files))
    request = replace(request, sampled_share=share * verdict.is_needed(schema, options))
    margin, cells = await control.network.call(request.shares[0].address, request)
    orders = verdict.orders(files, cells.equals(), schema, options)
    while orders:
        sampling = SampleRows(tuple((sources[order.file], order) for order in orders), schema, options)
        found = await sample_rows(sampling, lambda source: [readers[source.name]], control.network.call)
        orders = verdict.refuse_repeats(files, found, schema)
    return margin


def _able(source: Source, alive: Sequence[Member], faulty: Collection[str]) -> list[Member]:
    able = [node for node in alive if not source.machines or node.machine in source.machines]
    able = [node for node in able if not source.upload or node.id in source.upload.stored.holders]
    if source.upload and not able:
        raise Unreachable("a node was lost")
    return [node for node in able if node.machine not in faulty] or able


def _shares(
    sources: Sequence[Source], lent: Sequence[Member], alive: Sequence[Member], faulty: Collection[str]
) -> tuple[Share, ...]:
    """A file that no lent node has is read where it is."""
    pieces: dict[str, list[ReadOrder]] = defaultdict(list)
    borrowed, numbers = set(lent), itertools.count()
    for source in sources:
        able = _able(source, alive, faulty)
        able = [node for node in able if node in borrowed] or able
        for piece in range(source.file.pieces):
            pieces[min(able, key=lambda node: len(pieces.get(node.address, ()))).address].append(
                ReadOrder(source, piece, next(numbers), 0)
            )
    if not pieces:
        raise InputError("the input has no entries")
    return tuple(Share(address, tuple(own)) for address, own in pieces.items())


class Summer:
    """A node's side."""

    def __init__(self, host: Host, peers: Peers, reader: Reader, keys: KeysOfSums) -> None:
        self._host, self._peers, self._reader, self._keys = host, peers, reader, keys

    async def sum_by(self, request: SumBy) -> tuple[Margin, CellSample]:
        others = request.shares[1:]
        groups = filter(None, (others[branch::BRANCHES] for branch in range(BRANCHES)))
        delegated = (
            call_once(self._peers, group[0].address, replace(request, shares=group)) for group in groups
        )
        sums, samples = zip(*await every([self._sum_own(request), *delegated]), strict=True)
        return await self._host.threads.compute(lambda: (Margin.total(sums), CellSample.union(samples)))

    async def _sum_own(self, request: SumBy) -> tuple[Margin, CellSample]:
        orders = request.shares[0].pieces
        replaced = await self._keys.superseded(request.keys, orders) if request.keys else superseded.NONE

        def read(on_step: OnStep) -> tuple[Margin, CellSample]:
            margin, samples = Margin.empty(request.modes, request.clock, request.options), []
            for source, piece in ((order.source, order.piece) for order in orders):
                if source.tiles and source.holding:
                    on_step(source.name)
                    question = Question(source.holding, request.schema, request.options, request.loss)
                    gone = cancelled[source.name] if source.tiles.cancelled else NO_ROWS
                    for coded in local_codes(
                        self._host.disk.path(source.name), source.tiles, gone, question, piece
                    ):
                        margin.add_stored(coded)
            for placed in self._reader.placed(
                () if stored else orders, request.schema, request.options, on_step, request.loss
            ):
                margin.add_batches([replaced.removed_from(placed).batch])
                if request.sampled_share:
                    samples.append(CellSample.of(placed, request.schema, request.sampled_share))
            return margin, CellSample.union(samples)

        # A dataset's parts have checksums of their own, so a whole file is checked only after a failure.
        stored = list({order.source.name: order.source for order in orders if order.source.tiles}.values())
        lists = await every(self._reader.check_upload(replace(own, upload=None)) for own in stored)
        cancelled: dict[str, Any] = {own.name: rows for own, rows in zip(stored, lists, strict=True)}
        try:
            return await self._reader.watched("the input", read)
        except Refused as error:
            if not stored or error.code != "missing":
                raise
            for source in stored:
                with contextlib.suppress(Refused):
                    await self._reader.check_upload(source)
            raise Refused("unseen", fault_text(InputError(error), self._host.me.machine)) from None
