"""A node's part in loading once its blocks have their rows: agreeing on the labels, and finishing its blocks.

Blocks offer their labels to the shards' owners. An owner merges a shard's offers when it has them all, and
hands the dictionary out while it is still saving it. Both ways lead through the mesh.
"""

import asyncio
import functools
import itertools
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.session import HeldBlock, Session, Span
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.load.post import Post, grouped
from elastic_cp.protocol.load.shuffler import Shuffler
from elastic_cp.protocol.windows.shared import SHARE_IN_USE
from elastic_cp.tensor.blocks.builder import Built
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.blocks.tile_opener import Tally
from elastic_cp.tensor.labelling.dictionary import Dictionary, common_labels, merge_offers
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.scatter.receipts import Unsent


class Labeller:
    def __init__(self, session: Session, shuffler: Shuffler, drafts: Drafts) -> None:
        self._session = session
        self._shuffler = shuffler
        self._drafts = drafts
        self._offers: dict[int, dict[int, m.Offered]] = defaultdict(dict)
        """By shard and block."""
        self._dictionaries: dict[int, Dictionary] = {}
        """Those merged here, and those fetched for this node or its peers."""
        self._fetching: dict[int, asyncio.Task[None]] = {}
        self._changed = session.scope.signal()
        self._ended = self._has_opened_ranges = False

    @functools.cached_property
    def _post(self) -> Post[m.Offered]:
        wrap, plan = functools.partial(m.Offers, self._session.epoch), self._shuffler.plan
        return Post(self._session, plan.mesh, lambda each: each.owner, wrap, plan.shunned)

    async def take_offers(self, request: m.Offers) -> None:
        self._refuse_if_ended()
        for each in self._post.own(request.offers):
            if each.shard not in self._dictionaries:
                self._offers[each.shard].setdefault(each.block, each)
        self._changed.notify()
        await self._post.pass_on(request.offers)

    async def save_dictionaries(self, request: m.SaveDictionaries) -> dict[int, m.SavedDictionary]:
        plan, session = self._shuffler.plan, self._session

        async def save(shard: int) -> m.SavedDictionary:
            blocks, received = request.sharding.blocks_of(shard), self._offers[shard]
            await self._changed.until(lambda: len(received) == len(blocks))
            offers = [received[block].offer for block in blocks]

            def merge() -> tuple[Dictionary, dict[int, bool], dict[int, bytes]]:
                merged = merge_offers(plan.form.schema, plan.form.grid, request.sharding, shard, offers)
                if (
                    request.expected
                    and stored_format.checksum(stored_format.pack(merged)) != request.expected[shard]
                ):
                    raise InputError("the input has other labels than when it was first read")
                integers = {mode: labels.all_plain_integers() for mode, labels in merged.labels.items()}
                return merged, integers, common_labels(merged, plan.form.grid, blocks, offers)

            dictionary, integers, common = await session.threads.compute(merge)
            self._dictionaries[shard] = dictionary
            self._changed.notify()
            del self._offers[shard]
            stored = await session.save(f"{request.folder}/{shard}", dictionary)
            rows = {mode: len(labels) for mode, labels in dictionary.labels.items()}
            used = {mode: int(np.count_nonzero(own)) for mode, own in dictionary.margins.items()}
            return m.SavedDictionary(stored, rows, integers, common, used)

        return dict(zip(request.shards, await every(map(save, request.shards)), strict=True))

    async def get_dictionaries(self, request: m.GetDictionaries) -> dict[int, Dictionary]:
        """Fetches each that another node owns only once, however many ask for it."""
        self._refuse_if_ended()
        session, owners = self._session, request.owners

        async def fetch(address: str, shards: list[int]) -> None:
            self._dictionaries |= await self._ask(address, owners, shards)

        remote = [shard for shard in owners if owners[shard] != session.host.me.address]
        new = [shard for shard in remote if shard not in self._fetching]
        for address, shards in grouped(new, owners.__getitem__).items():
            self._fetching |= dict.fromkeys(shards, session.scope.spawn(fetch(address, shards)))
        for fetching in [self._fetching[shard] for shard in remote]:
            await session.scope.outcome(fetching)
        await self._changed.until(lambda: self._ended or owners.keys() <= self._dictionaries.keys())
        self._refuse_if_ended()
        return {shard: self._dictionaries[shard] for shard in owners}

    async def build(self, request: m.Build) -> m.BuiltBlocks:
        session, sharding, owners = self._session, request.sharding, request.owners

        def offers_of(block: int, draft: Draft) -> list[m.Offered]:
            with draft.whole() as builder:
                return [m.Offered(owners[s], s, block, own) for s, own in builder.offers(sharding).items()]

        await self._shuffler.whole_drafts()
        with span("offer"):
            for block, draft in list(self._drafts.by_block.items()):
                await self._post.send(
                    await session.threads.compute(functools.partial(offers_of, block, draft))
                )
        if request.only_offers:
            return m.BuiltBlocks([], Tally.total([]), Unsent(), None)
        with span("fetch dictionaries"):
            plan, me = self._shuffler.plan, session.host.me.address
            by_hop = grouped(owners, lambda shard: plan.mesh.next_hop(me, owners[shard], plan.shunned))
            replies = await every(self._ask(address, owners, shards) for address, shards in by_hop.items())
        found = {shard: own for reply in replies for shard, own in reply.items()}
        session.dictionaries = {f"{request.folder}/{shard}": own for shard, own in found.items()}
        self._has_opened_ranges = plan.opens_ranges
        return await self._finish(list(self._drafts.by_block), sharding, found, {}, m.Unobserved())

    async def rebuild(self, request: m.Rebuild) -> None:
        files = request.dictionaries
        loaded = await every(self._session.store.load(file, Dictionary) for file in files.values())
        await self._finish(
            request.blocks,
            request.sharding,
            dict(zip(files, loaded, strict=True)),
            request.expected,
            request.unobserved,
        )
        for block in request.blocks:
            del self._drafts.by_block[block]

    async def measure_baseline(self, request: m.MeasureBaseline) -> list[Baseline]:
        await self._session.make_room_for(request.problem)
        if request.unobserved.only_given or request.unobserved.mask is not None:
            for index, held in list(self._session.blocks.items()):
                apply = functools.partial(request.unobserved.applied_to, index, held.block)
                self._session.blocks[index] = replace(held, block=await self._session.threads.compute(apply))
        measure, blocks = self._session.numerics.baseline, list(self._session.blocks.items())
        return await self._session.threads.compute(
            lambda: [measure(request.problem, index, held.block, held.margins) for index, held in blocks]
        )

    async def end_loading(self, request: m.EndLoading) -> None:
        self._ended = True
        for drafts in (self._drafts, self._drafts.of_keys):
            drafts.clear(keeps_chunks=request.keeps_chunks)
        for held in (self._dictionaries, self._offers, self._session.dictionaries):
            held.clear()
        self._changed.notify()
        host = self._session.host
        # A dataset's opening frees little, and training would have to ask for those pages again.
        if not self._has_opened_ranges or host.resident_bytes() > SHARE_IN_USE * host.me.memory_bytes:
            host.release_memory()

    def _refuse_if_ended(self) -> None:
        if self._ended:
            raise Refused("stale", "loading has ended")

    async def _ask(self, address: str, owners: Mapping[int, str], shards: list[int]) -> dict[int, Dictionary]:
        request = m.GetDictionaries(self._session.epoch, {shard: owners[shard] for shard in shards})
        return await self._session.peers.insist(address, request)

    async def _finish(
        self,
        blocks: Sequence[int],
        sharding: Sharding,
        dictionaries: dict[int, Dictionary],
        expected: Mapping[int, int],
        unobserved: m.Unobserved,
    ) -> m.BuiltBlocks:
        session = self._session

        async def finish_one(index: int, draft: Draft) -> m.BuiltBlocks:
            own = {shard: dictionaries[shard] for shard in sharding.shards_of(index)}

            def finish() -> tuple[Built, int]:
                with draft.whole() as builder:
                    built, hashed = builder.finish(own, sharding), builder.content_hash(expected.get(index))
                return replace(built, block=unobserved.applied_to(index, built.block)), hashed

            built, hashed = await session.threads.compute(finish)
            # Checked before the block is held, since the next epoch takes over whatever is.
            if hashed != expected.get(index, hashed):
                raise InputError(
                    f"the input has changed since it was first read: block {index} was lost, and reading it "
                    "again gave other entries. A file was rewritten, or its copies on two machines differ; "
                    "`restart` fits the input as it is now"
                )
            session.blocks[index] = HeldBlock(built.block, *_layers(sharding, index, own))
            block = m.BuiltBlock(
                index, hashed, built.totals, built.extent, built.has_two_times, built.checksums
            )
            rows_read = None if self._has_opened_ranges else draft.receipts.rows
            return m.BuiltBlocks([block], built.tally, draft.receipts.unsent, rows_read)

        with span("finish"):
            return m.BuiltBlocks.total([await finish_one(at, self._drafts.by_block[at]) for at in blocks])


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
