"""A node's part in loading: reading pieces, passing entries to their blocks, and building its own blocks.

A load lives within one epoch. If it is interrupted, the next epoch starts it again from nothing, so no
piece is ever counted from two attempts.
"""

import asyncio
import itertools
import math
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.epochs.session import HeldBlock, Session, Span
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.tensor import shuffle
from elastic_cp.tensor.builder import BlockBuilder, content_hash
from elastic_cp.tensor.dictionary import Dictionary, Offer, merge_offers
from elastic_cp.tensor.grid import Sharding
from elastic_cp.tensor.source import Batch
from elastic_cp.tensor.survey import Survey, survey

SPLIT_ROWS = 2_000_000
MOST_DIRECT_PEERS = 64
"""Past this, entries travel in two stages, so that a node talks to about twice the root of the peers."""


def first_hops(destinations: Iterable[str], me: str) -> dict[str, str]:
    """For each destination, the address to send its entries to."""
    addresses = sorted(set(destinations))
    if len(addresses) <= MOST_DIRECT_PEERS:
        return {address: address for address in addresses}
    width = math.isqrt(len(addresses) - 1) + 1
    place = addresses.index(me) if me in addresses else sum(me.encode())
    rows = [addresses[start : start + width] for start in range(0, len(addresses), width)]
    return {address: row[place % len(row)] for row in rows for address in row}


class Loader:
    def __init__(self, session: Session, reader: Reader) -> None:
        self._session = session
        self._reader = reader
        self._prepared: m.Prepare | None = None
        self._builders: dict[int, BlockBuilder] = {}
        self._adding = asyncio.Lock()
        self._first_hops: dict[str, str] = {}
        self._offers: dict[int, dict[int, Offer]] = defaultdict(dict)
        self._offers_closed = False

    async def survey_piece(self, request: m.SurveyPiece) -> Survey | None:
        def first_batch(_: OnStep) -> Survey | None:
            batches = self._reader.batches(
                request.source, request.piece, request.schema, request.options, request.loss
            )
            return next((survey(batch, request.schema) for batch in batches if len(batch.values)), None)

        await self._check_upload(request.source)
        return await self._reader.watched(request.source.name, first_batch)

    async def prepare(self, request: m.Prepare) -> None:
        me = self._session.host.me.address
        binary = loss_named(request.loss).binary
        self._builders = {
            block: BlockBuilder(request.schema, request.grid, block, binary)
            for block, address in request.destinations.items()
            if address == me
        }
        self._first_hops = first_hops(request.destinations.values(), me)
        self._prepared = request

    async def shuffle(self, request: m.Shuffle) -> m.Shuffled:
        plan = self._plan()
        for source, _ in request.pieces:
            await self._check_upload(source)
        unread = deque(
            (source.name, self._reader.batches(source, piece, plan.schema, plan.options, plan.loss))
            for source, piece in request.pieces
        )
        rows = dropped = 0

        def split_next(on_step: OnStep) -> dict[int, shuffle.Chunk] | None:
            nonlocal rows, dropped
            taken = _take(unread, SPLIT_ROWS, on_step)
            rows += sum(len(batch.values) for batch in taken)
            dropped += sum(batch.dropped for batch in taken)
            return shuffle.split(taken, plan.schema, plan.grid) if taken else None

        for serial in itertools.count():
            chunks = await self._reader.watched("the input", split_next, plan.read_patience_s)
            if chunks is None:
                break
            parcels = [
                m.Parcel(block, chunk) for block, chunk in chunks.items() if block in plan.destinations
            ]
            await self._send((request.bundle, serial), parcels, relayed=True)
        return m.Shuffled(rows, dropped)

    async def deliver(self, request: m.Deliver) -> None:
        session = self._session

        async def add(parcel: m.Parcel) -> None:
            # Chunks wait here and not in threads, since each thread keeps memory of its own.
            async with self._adding:
                await session.threads.compute(lambda: self._builders[parcel.block].add(parcel.chunk))

        async def add_once(parcel: m.Parcel) -> None:
            await session.scope.once(("chunk", request.name, parcel.block), lambda: add(parcel))

        destinations, me = self._plan().destinations, session.host.me.address
        mine = [parcel for parcel in request.parcels if destinations[parcel.block] == me]
        onward = [parcel for parcel in request.parcels if destinations[parcel.block] != me]
        await every([*map(add_once, mine), self._send(request.name, onward, relayed=False)])

    async def count_labels(self, _: m.CountLabels) -> tuple[int, ...]:
        counts = [builder.label_counts() for builder in self._builders.values()]
        return tuple(map(max, zip(*counts, strict=True)))

    async def send_offers(self, request: m.SendOffers) -> None:
        session = self._session

        async def send(block: int, builder: BlockBuilder) -> None:
            offers = await session.threads.compute(lambda: builder.offers(request.sharding))
            by_owner: dict[str, dict[int, Offer]] = defaultdict(dict)
            for shard, offer in offers.items():
                by_owner[request.owners[shard]][shard] = offer
            await every(
                session.peers.insist(address, m.Offers(session.epoch, block, some))
                for address, some in by_owner.items()
            )

        for block, builder in self._builders.items():
            await send(block, builder)

    async def take_offers(self, request: m.Offers) -> None:
        if not self._offers_closed:
            for shard, offer in request.offers.items():
                self._offers[shard].setdefault(request.block, offer)

    async def save_dictionaries(self, request: m.SaveDictionaries) -> dict[int, m.SavedDictionary]:
        plan, session = self._plan(), self._session
        self._offers_closed = True

        async def save(shard: int) -> m.SavedDictionary:
            received = self._offers.pop(shard)
            offers = [received[block] for block in request.sharding.blocks_of(shard)]

            def merge() -> tuple[Dictionary, dict[int, bool]]:
                merged = merge_offers(plan.schema, plan.grid, request.sharding, shard, offers)
                return merged, {mode: labels.all_plain_integers() for mode, labels in merged.labels.items()}

            dictionary, integers = await session.threads.compute(merge)
            stored = await session.save(f"{request.folder}/{shard}", dictionary)
            rows = {mode: len(labels) for mode, labels in dictionary.labels.items()}
            return m.SavedDictionary(stored, rows, integers)

        return dict(zip(request.shards, await every(map(save, request.shards)), strict=True))

    async def build(self, request: m.Build) -> list[m.BuiltBlock]:
        session = self._session
        loaded = await every(session.store.load(file, Dictionary) for file in request.dictionaries.values())
        dictionaries = dict(zip(request.dictionaries, loaded, strict=True))

        async def build_one(index: int) -> m.BuiltBlock:
            builder = self._builders.pop(index)
            own = {shard: dictionaries[shard] for shard in request.sharding.shards_of(index)}
            built = await session.threads.compute(lambda: builder.finish(own, request.sharding))
            hashed = await session.threads.compute(lambda: content_hash(built.block))
            # Checked before the block is held, since the next epoch takes over whatever is.
            if hashed != request.expected.get(index, hashed):
                raise InputError(
                    f"the input has changed since it was first read: block {index} was lost, and reading it "
                    "again gave other entries. A file was rewritten, or its copies on two machines differ; "
                    "`restart` fits the input as it is now"
                )
            session.blocks[index] = HeldBlock(built.block, *_layers(request.sharding, index, own))
            return m.BuiltBlock(index, hashed, built.totals, built.repeats)

        return [await build_one(index) for index in list(self._builders)]

    async def measure_baseline(self, request: m.MeasureBaseline) -> list[Baseline]:
        measure, blocks = self._session.numerics.baseline, list(self._session.blocks.items())
        return await self._session.threads.compute(
            lambda: [measure(request.problem, index, held.block, held.margins) for index, held in blocks]
        )

    def _plan(self) -> m.Prepare:
        if self._prepared is None:
            raise Refused("stale", "the node is not loading in this epoch")
        return self._prepared

    async def _check_upload(self, source: Source) -> None:
        if source.upload:
            await self._session.scope.once(source.upload.name, lambda: self._reader.check_upload(source))

    async def _send(self, name: tuple[int, int], parcels: list[m.Parcel], *, relayed: bool) -> None:
        by_address: dict[str, list[m.Parcel]] = defaultdict(list)
        for parcel in parcels:
            address = self._plan().destinations[parcel.block]
            by_address[self._first_hops[address] if relayed else address].append(parcel)
        await every(
            self._session.peers.insist(address, m.Deliver(self._session.epoch, name, tuple(some)))
            for address, some in by_address.items()
        )


def _take(unread: deque[tuple[str, Iterator[Batch]]], rows: int, on_step: OnStep) -> list[Batch]:
    """`unread` has each piece's path and its remaining batches."""
    taken = []
    while unread and rows > 0:
        path, batches = unread[0]
        on_step(path)
        if (batch := next(batches, None)) is None:
            unread.popleft()
        else:
            taken.append(batch)
            rows -= len(batch.values)
    return taken


def _layers(
    sharding: Sharding, block: int, dictionaries: dict[int, Dictionary]
) -> tuple[list[np.ndarray], list[list[Span]]]:
    """For each of a block's layers, its margins and where each shard's rows lie in it."""
    margins, spans = [], []
    for mode in range(len(sharding.counts)):
        shards = sharding.layer_shards(block, mode)
        pieces = [dictionaries[shard].margins[mode] for shard in shards]
        stops = itertools.accumulate(map(len, pieces))
        margins.append(np.concatenate(pieces))
        spans.append(
            [
                Span(shard, stop - len(piece), stop)
                for shard, piece, stop in zip(shards, pieces, stops, strict=True)
            ]
        )
    return margins, spans
