"""A node's shards in one epoch: restoring them, applying steps to them, and saving them."""

import asyncio
import contextlib
import functools
from collections import defaultdict

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Rule
from elastic_cp.model.paging.paged import Appender, is_paged, paged
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.tournament import WIDE_ROWS
from elastic_cp.model.sparse_rows import SparseRows
from elastic_cp.model.subsets import Subsets, taken
from elastic_cp.model.training.fixed_rows import held_rows
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Epoch, Refused, Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.timeline import span
from elastic_cp.protocol.epochs.memory_budget import LEAST_ROOM
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.search.warm_rows import rows_for
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.earlier_version import begin_to_continue, continued_rows
from elastic_cp.protocol.train.owner import (
    Owner,
    Proposals,
    Rows,
    Shard,
    StoredShard,
    in_memory,
    size_of,
)
from elastic_cp.protocol.train.previews import PackShards
from elastic_cp.protocol.train.relay import Relay
from elastic_cp.protocol.train.terms import Terms
from elastic_cp.tensor.factor_files import EarlierRows, earlier_rows, is_respelled
from elastic_cp.tensor.labelling.dictionary import Dictionary, joined
from elastic_cp.tensor.labelling.labels import Labels

PAGED_SHARDS_AT_ONCE = 2
"""That are in memory while they are restored or saved."""


class ReadToSave(Request[StoredShard], frozen=True):
    """Part of an assigned block's pinned rows, for the node that saves their stored shard."""

    epoch: Epoch
    read: m.ReadPinned


class _Restored(msgspec.Struct):
    problem: Problem
    owners: dict[int, Owner]
    terms: dict[int, Terms]
    assigned: m.AssignmentOrder | None = None


class Serving:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._restored: _Restored | None = None
        self._relays: dict[int, Relay] = defaultdict(lambda: Relay(session))
        self._step = 0
        self._stepped = session.scope.signal()
        self._applying = asyncio.Lock()
        self._paged: set[int] = set()
        self._turns = asyncio.Semaphore(PAGED_SHARDS_AT_ONCE)

    async def serve(self, request: m.Serve) -> None:
        self._session.continued.clear()

        async def rows_of(shard: int, order: m.ShardOrder) -> Rows:
            if order.kept_by:
                address, block = order.kept_by
                recall = m.Recall(request.epoch, block, shard, order.run)
                return await self._session.peers.insist(address, recall)
            if order.run and not order.rows:
                whole, run = await self._session.dictionary(order.dictionary), order.run
                labels = whole.labels[run.mode].take(np.arange(run.start, run.stop))
                part = replace(whole, labels={run.mode: labels}, margins=run.of(whole.margins))
                return await self._session.threads.compute(lambda: self._first_rows(request, part, {}))
            if order.run:
                return order.run.of(await rows_of(shard, replace(order, run=None)))
            if order.rows:
                return (await self._session.store.load(order.rows, Shard)).rows
            dictionary = await self._session.dictionary(order.dictionary)
            if order.earlier and shard not in self._paged:
                begin_to_continue(self._session, shard, order.earlier, dictionary)
            elif order.earlier and (rows := await continued_rows(self._session, order.earlier, dictionary)):
                return rows
            matched = await self._matched(request, dictionary.labels) if request.warm_start else {}
            return await self._session.threads.compute(lambda: self._first_rows(request, dictionary, matched))

        async def restore(shard: int, order: m.ShardOrder) -> Owner:
            sequences = dict(zip(request.sharding.blocks_of(shard), order.sequences, strict=True))
            session, mode = self._session, request.problem.slice_mode
            async with self._turn(shard):
                rows = await rows_of(shard, order)
                if shard in self._paged:
                    rows[mode] = await session.threads.compute(lambda: paged(session.pool, rows[mode]))
            return Owner(Shard(rows, sequences), session.scope)

        async def join_in_pages(assigned: m.AssignmentOrder) -> Rows:
            session, mode = self._session, request.problem.slice_mode
            pages = Appender(session.pool, np.empty((0, request.problem.settings.rank), np.float32))
            for each in assigned.parts:
                rows = (await rows_of(assigned.shard, each))[mode]
                await session.threads.compute(functools.partial(pages.append, rows))
            return {mode: pages.finish()}

        async def join(assigned: m.AssignmentOrder) -> Owner:
            if assigned.spills:
                self._paged.update(assigned.saves)
                rows = await join_in_pages(assigned)
            else:
                rows = await self._joined(
                    await every(rows_of(assigned.shard, each) for each in assigned.parts)
                )
            sequences = dict.fromkeys(request.sharding.blocks_of(assigned.shard), assigned.sequence)
            return Owner(Shard(rows, sequences), self._session.scope)

        self._choose_paged(request)
        restoring = {shard: restore(shard, order) for shard, order in request.shards.items()}
        if request.assigned:
            restoring[request.assigned.shard] = join(request.assigned)
        owners = dict(zip(restoring, await every(restoring.values()), strict=True))
        relays = {shard: order.relays for shard, order in request.shards.items()}
        terms = {shard: Terms(self._session, relays.get(shard, ())) for shard in owners}
        self._restored = _Restored(request.problem, owners, terms, request.assigned)

    async def refitted(self, request: m.Refitted) -> None:
        self._state().owners[request.shard].replace_rows(request.rows)

    async def stage(self, request: m.Stage) -> None:
        holder = self._owner(request.shard) or self._relays[request.shard]
        holder.stage(request.block, request.sequence, request.part)

    async def collect(self, request: m.Collect) -> Proposals:
        return await self._relays[request.shard].collect(request)

    async def read(self, request: m.Read) -> Rows:
        holder = self._owner(request.shard) or self._relays[request.shard]
        return await self._taken(await holder.read(request.block, request.sequence), request.subsets)

    async def relay_read(self, request: m.RelayFirst | m.RelayPinned) -> Rows:
        rows = await self._relays[request.read.shard].read_shared(request)
        return await self._taken(rows, request.read.subsets)

    async def read_pinned(self, request: m.ReadPinned) -> Rows:
        rows = (await self._state().owners[request.shard].pinned(request.step)).rows
        return request.run.of(rows) if request.run else await self._taken(rows, request.subsets)

    async def _taken(self, rows: Rows, subsets: Subsets) -> Rows:
        return await self._session.soon(lambda: taken(rows, subsets), sum(rows[n].nbytes for n in subsets))

    async def apply(self, request: m.Apply) -> None:
        async def apply_to(shard: int, owner: Owner) -> None:
            if (exchanges := owner.own(request.exchanges)) or request.rule.mass is not None:
                with span("apply", shard=shard, step=request.step, exchanges=len(exchanges)):
                    proposals = await self._proposals(shard, request, exchanges)
                    merge = functools.partial(self._merge, request.rule, owner.rows, proposals)
                    size = size_of(proposals) or sum(
                        owner.rows[n].nbytes for n in self._rescaled(request.rule, owner.rows)
                    )
                    owner.advance(exchanges, await self._session.soon(merge, size))
            owner.admit(request.admitted)
            if request.pin:
                owner.pin(request.step, request.sequences)
            elif request.unpin:
                owner.unpin()

        self._session.first_files.clear()
        await self._stepped.until(lambda: self._step >= request.after)
        async with self._applying:
            if request.step > self._step:
                for shard, owner in self._state().owners.items():
                    await apply_to(shard, owner)
                self._step = request.step
                self._stepped.notify()

    async def save(self, request: m.SaveShards) -> m.SavedShards:
        session, opened = self._session, self._session.opened

        async def save_one(index: int) -> m.SavedShards:
            async with self._turn(index):
                data, norms = await self._packed(index, request.step, keep=request.is_previewed)
                name, holders = f"{request.folder}/{index}", opened.replica_holders
                saving = session.store.save_bytes(name, data, holders, opened.copies, session.scope)
                return m.SavedShards({index: await session.scope.run(saving)}, norms)

        return request.add(await every(map(save_one, self._stored_shards())))

    async def pack(self, request: PackShards) -> m.SavedShards:
        async def pack_one(index: int) -> m.SavedShards:
            data, norms = await self._packed(index, request.step, keep=True)
            name, session = f"{request.folder}/{index}", self._session
            stored = await session.store.keep_bytes_in_memory(name, data, session.scope)
            return m.SavedShards({index: stored}, norms)

        return request.add(await every(map(pack_one, self._stored_shards())))

    async def weigh(self, request: m.WeighShards) -> int:
        return sum([len((await self._packed(index, request.step))[0]) for index in self._stored_shards()])

    async def _packed(self, index: int, step: int, *, keep: bool = False) -> tuple[Array, Rows]:
        """A stored shard's file and its norms. With `keep` they are made once, and last with the epoch."""

        async def pack() -> tuple[Array, Rows]:
            stored = await self._pinned(index, step)
            return await self._session.threads.compute(lambda: (stored_format.pack(stored), stored.norms()))

        return await (self._session.scope.once(("packed", index, step), pack) if keep else pack())

    async def read_to_save(self, request: ReadToSave) -> StoredShard:
        return await self._stored(Shard(await self.read_pinned(request.read), {}))

    def _stored_shards(self) -> list[int]:
        """Those that this node saves, as the layout in the ledger numbers them."""
        owners, assigned = self._state().owners, self._state().assigned
        return sorted({*owners} - {assigned.shard} | {*assigned.saves}) if assigned else list(owners)

    async def _pinned(self, stored_shard: int, step: int) -> StoredShard:
        session, state = self._session, self._state()
        if not (state.assigned and (parts := state.assigned.saves.get(stored_shard))):
            return await self._stored(await state.owners[stored_shard].pinned(step))
        pieces = await every(
            session.peers.insist(
                address, ReadToSave(session.epoch, m.ReadPinned(session.epoch, shard, step, run))
            )
            for address, shard, run in parts
        )
        if not any(each.rows for each in pieces):
            mode = state.problem.slice_mode
            return StoredShard({}, {}, {mode: SparseRows.joined([each.sparse[mode] for each in pieces])})
        dense = await session.threads.quick(
            lambda: [Shard(each.rows, {}, each.sparse).rows for each in pieces]
        )
        return await self._stored(Shard(await self._joined(dense), {}))

    async def _joined(self, parts: list[Rows]) -> Rows:
        if len(parts) == 1:
            return parts[0]
        return await self._session.threads.quick(
            lambda: {mode: np.concatenate([np.asarray(rows[mode]) for rows in parts]) for mode in parts[0]}
        )

    async def _stored(self, shard: Shard) -> StoredShard:
        whole = replace(shard, rows=await in_memory(shard.rows, self._session.threads))
        size = sum(rows.nbytes for rows in whole.rows.values())
        return await self._session.soon(functools.partial(StoredShard.of, whole), size)

    def _choose_paged(self, request: m.Serve) -> None:
        """Private slices' rows, if they were cut into shards for that, or their block is paged."""
        session, problem, sharding = self._session, request.problem, request.sharding
        if not problem.has_private_slices:
            return
        mode, pool = problem.slice_mode, session.pool
        for block in {sharding.blocks_of(s)[0] for s in request.shards if mode in sharding.modes_of(s)}:
            shards, held = sharding.layer_shards(block, mode), session.blocks.get(block)
            is_tight = len(shards) > 1 or (held is not None and is_paged(held.block.indices))
            if is_tight and request.shards.keys() >= set(shards):
                self._paged.update(shards)
                if held is None:
                    pool.room = min(pool.room, LEAST_ROOM * pool.budget)

    def _turn(self, shard: int) -> contextlib.AbstractAsyncContextManager[None]:
        return self._turns if shard in self._paged else contextlib.nullcontext()

    def _state(self) -> _Restored:
        if self._restored is None:
            raise Refused("stale", "the node serves no shard in this epoch")
        return self._restored

    def _owner(self, shard: int) -> Owner | None:
        """No worker starts before every shard is served, so a node that is not the owner is a relay."""
        return self._restored.owners.get(shard) if self._restored else None

    async def _proposals(self, shard: int, step: m.Apply, exchanges: dict[int, int]) -> Proposals:
        state, me, named = self._state(), self._session.host.me.address, tuple(exchanges.items())
        collect = m.Collect(step.epoch, shard, step.step, me, state.problem, step.rule, named, ())
        return await state.terms[shard].of_step(collect, state.owners[shard].parts)

    def _merge(self, rule: Rule, rows: Rows, proposals: Proposals) -> Rows:
        merge, problem = self._session.numerics.merge, self._state().problem
        proposals = {mode: [] for mode in self._rescaled(rule, rows)} | proposals
        return rows | {mode: merge(problem, rule, mode, rows[mode], each) for mode, each in proposals.items()}

    def _rescaled(self, rule: Rule, rows: Rows) -> set[int]:
        """The modes whose rows are shares of the components' counts, and so change with every step."""
        return set() if rule.mass is None else rows.keys() - {self._state().problem.slice_mode}

    async def first_rows(self, request: m.GetFirstRows) -> dict[str, EarlierRows]:
        session, earlier = self._session, await self._session.first_rows(request.file)
        if not request.labels:
            return earlier
        wanted = {name: mode for name, mode in earlier.items() if name in request.labels}
        return await rows_for(session, wanted, request.pieces, request.labels, WIDE_ROWS)

    async def _matched(self, request: m.Serve, labels: dict[int, Labels]) -> Rows:
        """A shard's earlier rows. A fixed mode's, and a respelled label's, depend on the other shards."""
        session, problem = self._session, request.problem
        names = {mode: request.schema.modes[mode].name for mode in labels if mode != problem.slice_mode}

        def rows(mode: int, of: Labels) -> Array:
            return earlier_rows(known, names[mode], of, problem.settings.rank, problem.assigning)

        def by_name(wanted: dict[int, Labels]) -> dict[str, Labels]:
            return {name: wanted[mode] for mode, name in names.items() if mode in wanted}

        async def known_of(wanted: dict[int, Labels]) -> dict[str, EarlierRows]:
            assert request.warm_start is not None
            asking = m.GetFirstRows(request.epoch, request.warm_start, request.warm_pieces, by_name(wanted))
            return await session.peers.insist(request.warm_from or session.host.me.address, asking)

        def alone() -> Rows:
            return {
                mode: rows(mode, labels[mode])
                for mode, name in names.items()
                if not (request.dictionaries and name in known)
                or not (mode in problem.fixed or is_respelled(labels[mode], known[name].labels))
            }

        def among(whole: Dictionary) -> Rows:
            matched = {mode: rows(mode, each) for mode, each in whole.labels.items()}
            for mode in matched.keys() & problem.fixed:
                matched[mode] = held_rows(problem, matched[mode], whole.margins[mode])
            return {mode: own[labels[mode].positions_in(whole.labels[mode])] for mode, own in matched.items()}

        known = await known_of(labels) if names else {}
        found = await session.threads.compute(alone)
        if len(found) < len(names):
            shards = await every(session.dictionary(each) for each in request.dictionaries)
            whole = await session.threads.compute(lambda: joined(shards, list(names.keys() - found.keys())))
            known = await rows_for(session, await known_of({}), request.warm_pieces, by_name(whole.labels))
            found |= await session.threads.compute(lambda: among(whole))
        return found

    def _first_rows(self, request: m.Serve, dictionary: Dictionary, matched: Rows) -> Rows:
        problem = replace(request.problem, warm=True)  # The search has made every start a warm one.
        initial_rows = self._session.numerics.initial_rows
        return {
            mode: initial_rows(problem, mode, dictionary.margins[mode], labels.hashes(), matched.get(mode))
            for mode, labels in dictionary.labels.items()
        }
