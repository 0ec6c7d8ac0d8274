"""The client's side of any query: it finds the input, borrows nodes from the leader, and gives them shares.

Rules:
- A query is no job. It needs no ledger record and no disk, and a failure begins it again.
- A new try may keep what earlier ones found, but only of the same files or the same version of a dataset.
- It ends after `TRIES` failures, but a try that leaves more kept than any before it begins that count anew.
- It pins no version of a dataset. One record names all its files, so a change can only make it begin again.
- Nodes are borrowed by the rules for jobs.
"""

import asyncio
import itertools
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Never, TypeVar

from msgspec.structs import replace

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.access import input_discovery
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.windows import FoundWindow, find_window
from elastic_cp.protocol.core import row_counts
from elastic_cp.protocol.core.datasets import named_by
from elastic_cp.protocol.core.ports import Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.allocation import Borrow
from elastic_cp.protocol.listing import manifests
from elastic_cp.protocol.listing.messages import Describe
from elastic_cp.protocol.listing.reads import machine_at_fault
from elastic_cp.protocol.load.messages import ReadOrder
from elastic_cp.protocol.nodes.roll_call import CHECK_NODES_S
from elastic_cp.protocol.query.shares import Share
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.protocol.windows.versions import tile_files
from elastic_cp.tensor.audit.findings import Audit
from elastic_cp.tensor.input.batch_reader import merge_schemas
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.source import InputOptions, Schema

T = TypeVar("T")

TRIES, PAUSE_S, ASK_AGAIN_S = 4, 3.0, 0.25
_PIECES = "pieces"


@dataclass
class Query:
    """One try at a query, with the input that it has found."""

    control: Control
    patterns: Sequence[str]
    options: InputOptions
    """Completed from the dataset's, if the input is one."""
    alive: list[Member]
    faulty: set[str]
    """The machines that have failed to read a file."""
    sources: Sequence[Source] = ()
    """Their order numbers the pieces, and so decides between the rows of a key."""
    manifests: set[Manifest] = field(default_factory=set)
    window: FoundWindow | None = None
    lent: Sequence[Member] = ()
    used: set[str] = field(default_factory=set)
    """The addresses whose loss ends this try."""
    kept: dict[Hashable, Any] = field(default_factory=dict)
    """For the work's own use. Tries share it if they read the same input."""

    def note_progress(self) -> None:
        """Says that one more piece of the work has been kept."""
        self.kept[_PIECES] = self.kept.get(_PIECES, 0) + 1

    @cached_property
    def rows(self) -> int:
        return sum(source.file.rows for source in self.sources)

    def require_read(self, audit: Audit, *, in_ranges: bool = False) -> None:
        """Holds a pass over a dataset's files against its record."""
        if window := self.window:
            files, rows = tile_files(self.sources), window.record.rows_by_day
            row_counts.require_read(audit, files, rows, self.options, in_ranges=in_ranges)

    async def call(self, address: str, request: Request[T]) -> T:
        self.used.add(address)
        return await self.control.network.call(address, request)

    @cached_property
    def _places(self) -> dict[str, int]:
        return {node.id: at for at, node in enumerate(self.alive)}

    def able(self, source: Source) -> list[Member]:
        """The nodes that can read it by themselves."""
        able = self.alive
        if source.upload:
            places = {self._places[own] for own in source.upload.stored.holders if own in self._places}
            able = [able[at] for at in sorted(places)]
        able = [node for node in able if not source.machines or node.machine in source.machines]
        if source.upload and not able:
            raise Unreachable("a node was lost")
        return [node for node in able if node.machine not in self.faulty] or able

    def located(self, source: Source) -> LocatedTiles:
        assert self.window
        assert source.tiles
        inventory, listed = self.window.inventory, source.tiles.cancelled
        file = inventory.source(source.tiles.file.name, source.tiles.file.stored)
        return LocatedTiles(
            source.tiles, file, inventory.source(listed.name, listed.stored) if listed else None
        )

    @cached_property
    def shares(self) -> tuple[Share, ...]:
        return self.shares_of(self.sources)

    def shares_of(self, sources: Sequence[Source]) -> tuple[Share, ...]:
        """Each piece, or each whole file of a dataset, goes to the least busy node that has it."""
        pieces, tiles = defaultdict[str, list[ReadOrder]](list), defaultdict[str, list[LocatedTiles]](list)
        load, lent, numbers = defaultdict[str, int](int), set(self.lent), itertools.count()
        for source in sources:
            able = self.able(source)
            addresses = [node.address for node in [node for node in able if node in lent] or able]
            for piece in range(1 if source.tiles else source.file.pieces):
                address = min(addresses, key=lambda own: load.get(own, 0))
                load[address] += source.file.rows if source.tiles else 1
                if source.tiles:
                    tiles[address].append(self.located(source))
                else:
                    pieces[address].append(ReadOrder(source, piece, next(numbers), 0))
        if not load:
            raise InputError("the input has no entries")
        self.used.update(load)
        return tuple(Share(address, tuple(pieces[address]), tuple(tiles[address])) for address in load)

    async def check_manifests(self) -> None:
        found = self.patterns, self.sources, self.manifests, self.options
        await manifests.check(*found, self.able, lambda node, own: self.call(node.address, own))

    async def schema(self, modes: Sequence[str], *, is_refit: bool = False) -> Schema:
        """Of the files. `modes` are those of the result that asks."""

        async def describe(share: Share) -> list[tuple[Source, Schema | None]]:
            sources = tuple(order.source for order in share.pieces if order.piece == 0)
            return list(
                zip(sources, await self.call(share.address, Describe(sources, self.options)), strict=True)
            )

        described = itertools.chain(*await every(map(describe, self.shares)))
        found = sorted(
            ((source.file, own) for source, own in described if own), key=lambda pair: pair[0].path
        )
        return merge_schemas(found, self.options, modes, is_refit=is_refit)


async def run_query(
    control: Control,
    patterns: Sequence[str],
    options: InputOptions,
    work: Callable[[Query], Awaitable[T]],
    *,
    borrows: bool = True,
) -> T:
    """Work that reads only a few rows as a rule need not borrow, and so waits for no job."""
    name, asked_at, faulty = f"query-{secrets.token_hex(3)}", control.wall_clock(), set[str]()
    kept = defaultdict[Hashable, dict[Hashable, Any]](dict)

    async def until_one_is_lost(query: Query, used: set[str], borrow: Borrow | None = None) -> Never:
        while {node.address for node in await control.alive() if node in query.alive} >= used:
            await asyncio.sleep(CHECK_NODES_S)
            if borrow:
                await control.ask_leader(borrow)
        raise Unreachable("a node was lost")

    async def attempt() -> T:
        nodes = await control.nodes()
        query = Query(control, patterns, options, [node.member for node in nodes if node.alive], faulty)
        if dataset := named_by(tuple(patterns)):
            query.window = window = await find_window(control, dataset, options)
            query.sources, query.options = window.inputs.sources, window.options
            files = (file for own in tile_files(query.sources) for file in own.named())
            query.kept = kept[window.record.version, *(file.stored.checksum for file in files)]
            query.alive = await control.alive()  # It may have waited for some.
        else:
            listing = input_discovery.whole_input(control, patterns, nodes, faulty)
            everyone = {node.address for node in query.alive}
            sources, query.manifests = await first(listing, until_one_is_lost(query, everyone))
            query.sources = sorted(sources, key=lambda source: source.file.path)
            query.kept = kept[tuple(source.file for source in query.sources)]
        if not borrows:
            return await first(work(query), until_one_is_lost(query, query.used))
        borrow = Borrow(name, asked_at, query.sources)
        try:
            while (loan := await control.ask_leader(borrow)) and loan.workers is None:
                await asyncio.sleep(ASK_AGAIN_S)
            if loan is None:
                raise Unreachable("no answer from the coordinator")
            query.lent = [node for node in loan.workers or () if node in query.alive]
            return await first(work(query), until_one_is_lost(query, query.used, borrow))
        finally:
            await control.ask_leader(replace(borrow, seconds=0))

    def most_kept() -> int:
        return max((own.get(_PIECES, 0) for own in kept.values()), default=0)

    failures = 0
    while failures < TRIES:
        before = most_kept()
        try:
            return await attempt()
        except (Refused, Unreachable) as error:
            if isinstance(error, Refused) and error.code == "input":
                raise InputError(str(error)) from None
            if isinstance(error, Refused) and (machine := machine_at_fault(error)):
                faulty.add(machine)
            failure = error
        failures = 1 if most_kept() > before else failures + 1
        await asyncio.sleep(PAUSE_S)
    raise ElasticError(f"the nodes could not read the input: {failure}")
