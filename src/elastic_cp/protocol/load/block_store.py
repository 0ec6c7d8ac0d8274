"""A node's part in storing its blocks, and in bringing them back."""

import asyncio
import copy
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Never, TypeVar

import msgspec
import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.paging.paged import Appender, rows_a_page
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.memory_budget import room_for_fetching
from elastic_cp.protocol.epochs.session import HeldBlock, Session, Span
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.runs import Joiner, run_of
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.tensor.blocks.block_compression import expand_block, squeeze_block

T = TypeVar("T")

FETCHED_AT_ONCE = 4
"""Blocks. Their holders are busy training, so one at a time would leave the node waiting."""


class StoredBlock(msgspec.Struct, frozen=True):
    block: Block
    margins: list[np.ndarray]
    spans: list[list[Span]]
    squeezed: list[np.ndarray] | None = None
    """The block's entries. In older files the block has them itself."""

    @staticmethod
    def of(held: HeldBlock) -> "StoredBlock":
        block, squeezed = squeeze_block(held.block)
        return StoredBlock(block, held.margins, held.spans, squeezed)

    def held(self) -> HeldBlock:
        if self.squeezed is None:
            return HeldBlock(self.block, self.margins, self.spans)
        # Copies, since a view would keep the whole file in memory.
        block, margins = copy.deepcopy((self.block, self.margins))
        return HeldBlock(expand_block(block, self.squeezed), margins, self.spans)


class Keeping:
    def __init__(self, session: Session) -> None:
        self._session = session

    async def save_block(self, request: m.SaveBlock) -> dict[int, Stored]:
        return await save_runs(self._session, self._session.blocks[request.block], request)

    async def fetch_blocks(self, request: m.FetchBlocks) -> None:
        blocks = self._session.blocks
        for index in blocks.keys() - request.blocks.keys():
            del blocks[index]
            self._session.periods.drop(index)
        is_tight = any(files and files[1:] for files in request.blocks.values())
        turns = asyncio.Semaphore(1 if is_tight else FETCHED_AT_ONCE)

        async def fetch(index: int, files: Sequence[Located]) -> None:
            async with turns:
                blocks[index] = await (self._fetch_runs(files) if files[1:] else self._fetch(files[0]))

        await every(fetch(index, files) for index, files in request.blocks.items() if files is not None)
        if request.spills and self._session.pool.budget < math.inf:
            await self._session.scope.once("spill", partial(self._session.spill_blocks, 0))

    async def _fetch(self, file: Located) -> HeldBlock:
        stored = await self._session.store.load(file, StoredBlock)
        return await self._session.threads.quick(stored.held)

    async def _fetch_runs(self, files: Sequence[Located]) -> HeldBlock:
        session, pool = self._session, self._session.pool
        pool.room = room_for_fetching(pool, [held.block for held in session.blocks.values()])
        return await joined_in_pages(session, files, self._fetch)


async def joined_in_pages(
    session: Session, runs: Sequence[T], fetch: Callable[[T], Awaitable[HeldBlock]]
) -> HeldBlock:
    """Fetches one run of slices at a time."""
    pool, first = session.pool, await fetch(runs[0])
    joiner, page_rows = Joiner(first), rows_a_page(pool, first.block.indices)
    indices, values = (Appender(pool, like, page_rows) for like in (first.block.indices, first.block.values))

    def append(run: HeldBlock) -> None:
        indices.append(run.block.indices)
        values.append(run.block.values)
        joiner.append(run)

    await session.threads.quick(partial(append, first))
    for each in runs[1:]:
        await session.threads.quick(partial(append, await fetch(each)))
    return await session.threads.quick(lambda: joiner.finish(indices.finish(), values.finish()))


async def save_runs(session: Session, held: HeldBlock, request: m.SaveBlock) -> dict[int, Stored]:
    async def save() -> dict[int, Stored]:
        saved = {}
        for place, file in enumerate(request.files):
            stored = await session.threads.compute(partial(_stored_run, held, place, len(request.files)))
            saved[file] = await session.save(f"{request.folder}/{file}", stored)
        return saved

    async def put_off() -> Never:
        await session.copies_put_off.wait()
        raise Refused("disk", "the copy has been put off")

    return await first(save(), put_off())


def _stored_run(held: HeldBlock, place: int, runs: int) -> StoredBlock:
    """One of so many runs of slices, with about equal entries."""
    block = held.block
    cuts = np.searchsorted(block.starts, len(block.values) * np.arange(runs) // runs).tolist()
    return StoredBlock.of(run_of(held, *[*cuts, block.sizes[block.slice_mode]][place : place + 2]))
