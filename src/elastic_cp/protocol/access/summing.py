"""Summing a margin of some input on the nodes. It is no job: nothing is stored, and a failure restarts it.

It borrows its nodes from the leader, by the rules for jobs. The sums come back through a tree, since a margin
may be as large as 16 MB on each of hundreds of nodes.
"""

import asyncio
import itertools
import secrets
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.access import finding
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host, Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.epochs.allocation import Borrow
from elastic_cp.protocol.listing import manifests
from elastic_cp.protocol.listing.inputs import refuse_twins
from elastic_cp.protocol.listing.messages import Describe, HashInput
from elastic_cp.protocol.listing.reads import machine_at_fault
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.protocol.nodes.roll_call import CHECK_NODES_S
from elastic_cp.tensor import margins
from elastic_cp.tensor.input.overlaps import refuse_scattered
from elastic_cp.tensor.input.reading import merge_schemas
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.margins import Clock, Margin
from elastic_cp.tensor.source import InputOptions, Schema

BRANCHES = 8
TRIES = 4
PAUSE_S = 3.0
ASK_AGAIN_S = 0.25


class Share(msgspec.Struct, frozen=True, array_like=True):
    """The pieces that one node is to read."""

    address: str
    pieces: tuple[tuple[Source, int], ...]


class SumBy(Request[Margin], frozen=True):
    """The first share is the callee's. It passes the others on, and adds up all that comes back."""

    shares: tuple[Share, ...]
    schema: Schema
    options: InputOptions
    modes: int
    """How many of the schema's first modes the margin has."""
    clock: Clock | None = None


async def sum_on_nodes(
    control: Control,
    patterns: Sequence[str],
    options: InputOptions,
    modes: Sequence[str],
    by: Sequence[str],
    clock: Clock | None = None,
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
        listed = finding.whole_input(control, patterns, nodes, faulty)
        sources, claimed = await first(listed, until_one_is_lost([node.address for node in alive]))
        borrow = Borrow(name, asked_at, sources)
        try:
            while (loan := await control.ask_leader(borrow)) and loan.workers is None:
                await asyncio.sleep(ASK_AGAIN_S)
            if loan is None:
                raise Unreachable("no answer from the coordinator")
            shares = _shares(sources, loan.workers or (), alive, faulty)
            return await first(
                add_up(sources, claimed, shares), until_one_is_lost([s.address for s in shares], borrow)
            )
        finally:
            await control.ask_leader(replace(borrow, seconds=0))

    async def add_up(sources: list[Source], claimed: set[Manifest], shares: tuple[Share, ...]) -> Margin:
        readers = {source.name: share.address for share in shares for source, _ in share.pieces}
        await manifests.check(
            patterns,
            sources,
            claimed,
            options,
            lambda source: _able(source, alive, faulty),
            lambda node, request: control.network.call(node.address, request),
        )
        await refuse_twins(sources, lambda s: control.network.call(readers[s.name], HashInput(s)))

        async def describe(share: Share) -> list[tuple[Source, Schema | None]]:
            sources = tuple(source for source, piece in share.pieces if piece == 0)
            schemas = await control.network.call(share.address, Describe(sources, options))
            return list(zip(sources, schemas, strict=True))

        described = itertools.chain(*await every(map(describe, shares)))
        found = sorted(
            ((source.file, own) for source, own in described if own), key=lambda pair: pair[0].path
        )
        schema = margins.schema_for(
            clock.modes if clock else by, merge_schemas(found, options, modes), options
        )
        total = await control.network.call(shares[0].address, SumBy(shares, schema, options, len(by), clock))
        refuse_scattered(schema, total.sightings)
        return total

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


def _able(source: Source, alive: Sequence[Member], faulty: Collection[str]) -> list[Member]:
    able = [node for node in alive if not source.machines or node.machine in source.machines]
    return [node for node in able if node.machine not in faulty] or able


def _shares(
    sources: Sequence[Source], lent: Sequence[Member], alive: Sequence[Member], faulty: Collection[str]
) -> tuple[Share, ...]:
    """A file that no lent node has is read where it is."""
    pieces: dict[str, list[tuple[Source, int]]] = defaultdict(list)
    borrowed = set(lent)
    for source in sources:
        able = _able(source, alive, faulty)
        able = [node for node in able if node in borrowed] or able
        for piece in range(source.file.pieces):
            pieces[min(able, key=lambda node: len(pieces.get(node.address, ()))).address].append(
                (source, piece)
            )
    if not pieces:
        raise InputError("the input has no entries")
    return tuple(Share(address, tuple(own)) for address, own in pieces.items())


class Summer:
    """A node's side."""

    def __init__(self, host: Host, peers: Peers, reader: Reader) -> None:
        self._host, self._peers, self._reader = host, peers, reader

    async def sum_by(self, request: SumBy) -> Margin:
        own, *others = request.shares
        groups = filter(None, (tuple(others[branch::BRANCHES]) for branch in range(BRANCHES)))

        def read(on_step: OnStep) -> Margin:
            margin = Margin.empty(request.modes, request.clock)
            for source, piece in own.pieces:
                on_step(source.name)
                for batch in self._reader.batches(source, piece, request.schema, request.options, "poisson"):
                    margin.add_batches([batch])
                    on_step(source.name)
            return margin

        async def delegate(group: tuple[Share, ...]) -> Margin:
            try:
                return await self._peers.call(group[0].address, replace(request, shares=group))
            except Unreachable as error:
                raise Refused("missing", str(error)) from None

        parts = await every([self._reader.watched("the input", read), *map(delegate, groups)])
        return await self._host.threads.compute(lambda: Margin.total(parts))
