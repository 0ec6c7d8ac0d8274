"""A node's shards in one epoch: restoring them, applying steps to them, and saving them."""

import asyncio
import functools

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Rule
from elastic_cp.model.problem import Problem
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Norms
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.train.owner import Owner, Part, Rows, Shard
from elastic_cp.tensor.dictionary import Dictionary
from elastic_cp.tensor.factor_files import EarlierRows

INLINE_MERGE_BYTES = 4 << 20
"""Merging this much holds up the event loop for under a millisecond, which a thread would cost too."""


class _Restored(msgspec.Struct):
    problem: Problem
    owners: dict[int, Owner]


class Serving:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._restored: _Restored | None = None
        self._step = 0
        self._stepped = session.scope.signal()
        self._applying = asyncio.Lock()

    async def serve(self, request: m.Serve) -> None:
        earlier: dict[str, EarlierRows] | None = None
        if request.warm_start:
            earlier = await self._session.store.load(request.warm_start, dict[str, EarlierRows])

        async def restore(shard: int, order: m.ShardOrder) -> Owner:
            if order.rows:
                return Owner(await self._session.store.load(order.rows, Shard), self._session.scope)
            dictionary = await self._session.store.load(order.dictionary, Dictionary)
            rows = await self._session.threads.compute(lambda: self._first_rows(request, dictionary, earlier))
            return Owner(
                Shard(rows, dict.fromkeys(request.sharding.blocks_of(shard), 0)), self._session.scope
            )

        owners = await every(restore(shard, order) for shard, order in request.shards.items())
        self._restored = _Restored(request.problem, dict(zip(request.shards, owners, strict=True)))

    async def stage(self, request: m.Stage) -> None:
        self._state().owners[request.shard].stage(request.block, request.sequence, request.part)

    async def read(self, request: m.Read) -> Rows:
        return await self._state().owners[request.shard].read(request.block, request.sequence)

    async def read_pinned(self, request: m.ReadPinned) -> Rows:
        return (await self._state().owners[request.shard].pinned(request.step)).rows

    async def apply(self, request: m.Apply) -> None:
        async def apply_to(owner: Owner) -> None:
            if exchanges := owner.own(request.exchanges):
                parts = await owner.parts(exchanges)
                merge = functools.partial(self._merge, request.rule, owner.rows, parts)
                small = len(parts) * sum(rows.nbytes for rows in owner.rows.values()) <= INLINE_MERGE_BYTES
                owner.advance(exchanges, merge() if small else await self._session.threads.quick(merge))
            if request.pin:
                owner.pin(request.step)
            elif request.unpin:
                owner.unpin()

        await self._stepped.until(lambda: self._step >= request.after)
        async with self._applying:
            if request.step > self._step:
                for owner in self._state().owners.values():
                    await apply_to(owner)
                self._step = request.step
                self._stepped.notify()

    async def save(self, request: m.SaveShards) -> dict[int, m.SavedShard]:
        async def save_one(index: int, owner: Owner) -> m.SavedShard:
            shard = await owner.pinned(request.step)
            storing = self._session.scope.spawn(self._session.save(f"{request.folder}/{index}", shard))
            norms = await self._session.threads.compute(
                lambda: {mode: _norms(rows) for mode, rows in shard.rows.items()}
            )
            return m.SavedShard(await storing, norms)

        owners = self._state().owners
        saved = await every(save_one(index, owner) for index, owner in owners.items())
        return dict(zip(owners, saved, strict=True))

    def _state(self) -> _Restored:
        if self._restored is None:
            raise Refused("stale", "the node serves no shard in this epoch")
        return self._restored

    def _merge(self, rule: Rule, rows: Rows, parts: list[Part]) -> Rows:
        merged = dict(rows)
        for mode, center in rows.items():
            if proposals := [part[mode] for part in parts if mode in part]:
                merged[mode] = self._session.numerics.merge(
                    self._state().problem, rule, mode, center, proposals
                )
        return merged

    def _first_rows(
        self, request: m.Serve, dictionary: Dictionary, earlier: dict[str, EarlierRows] | None
    ) -> Rows:
        problem = request.problem
        rows = {}
        for mode, labels in dictionary.labels.items():
            matched = None
            if earlier is not None and mode != problem.slice_mode:
                matched = np.full((len(labels), problem.settings.rank), np.nan, np.float32)
                if known := earlier.get(request.schema.modes[mode].name):
                    known.fill(matched, labels)
            margins = dictionary.margins[mode]
            rows[mode] = self._session.numerics.initial_rows(problem, mode, margins, labels.hashes(), matched)
        return rows


def _norms(rows: Array) -> Norms:
    squares = np.einsum("ij,ij->j", rows, rows, dtype=np.float64)
    return Norms(tuple(rows.sum(axis=0, dtype=np.float64).tolist()), tuple(squares.tolist()))
