"""A node's side of an assignment: handing out ranges of what it holds, and joining its own into one block."""

import asyncio
import contextlib
import statistics
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.paging.paged import Paged, Run
from elastic_cp.model.paging.pool import Pool, Writer
from elastic_cp.protocol.assignment import messages as m
from elastic_cp.protocol.core.ports import Refused, Unreachable
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.memory_budget import LEAST_ROOM
from elastic_cp.protocol.epochs.session import HeldBlock, Session, Span
from elastic_cp.protocol.load.block_store import StoredBlock, joined_in_pages, save_runs
from elastic_cp.protocol.load.runs import Joiner, run_of
from elastic_cp.tensor.labelling.dictionary import Dictionary
from elastic_cp.tensor.layout.ranges import Range, place_in
from elastic_cp.tensor.values import VALUE_TYPES, value_bytes

ASKED_AT_ONCE = 2
"""Ranges, of one node."""


async def list_ranges(session: Session | None, _: m.ListRanges) -> tuple[tuple[Range, ...], ...]:
    return tuple(held.ranges for held in session.holdings()) if session else ()


async def get_range(session: Session | None, request: m.GetRange) -> StoredBlock:
    holdings = session.holdings() if session else []
    held = next((each for each in holdings if place_in(each.ranges, request.range) is not None), None)
    if session is None or held is None:
        raise Refused("missing", f"a node no longer has its part of block {request.range.block}")

    def cut() -> StoredBlock:
        part = _part(held, request.range)
        return StoredBlock.of(part) if request.squeeze else StoredBlock(part.block, part.margins, part.spans)

    async with session.giving if request.squeeze else contextlib.nullcontext():
        return await session.threads.quick(cut)


async def join_ranges(session: Session, request: m.JoinRanges) -> None:
    for block, sources in request.blocks.items():
        if sources.piece:  # Until the fit says what it needs.
            session.pool.room = min(session.pool.room, LEAST_ROOM * session.pool.budget)
        joined = await gathered(session, sources, keeps=True)
        if request.ranges:
            session.spare, session.blocks = session.holdings(), {}
            session.periods.clear()
        session.blocks[block] = replace(joined, ranges=request.ranges)
    if not request.ranges:
        session.spare = []


async def count_slices(session: Session, request: m.CountSlices) -> list[int]:
    load = session.store.load
    return [len((await load(each, Dictionary)).margins[request.mode]) for each in request.dictionaries]


async def drop_ranges(session: Session, request: m.DropRanges) -> None:
    session.spare = []
    if request.is_assigned:
        session.blocks = {index: held for index, held in session.blocks.items() if held.ranges}


async def put_off_copies(session: Session, _: m.PutOffCopies) -> None:
    session.copies_put_off.notify()


async def tell_pace(session: Session, _: m.GetPace) -> float | None:
    return statistics.median(session.paces) * len(session.blocks) if session.paces else None


async def save_ranges(session: Session, request: m.SaveRanges) -> dict[int, Stored]:
    """With the bytes that the whole block would give, since an earlier epoch's copy may yet land on them."""
    held = _in_shards(await gathered(session, request.sources), request.spans)
    values = held.block.values
    narrow = await session.threads.compute(
        lambda: values.astype(VALUE_TYPES[value_bytes([values])], copy=False)
    )
    return await save_runs(session, replace(held, block=replace(held.block, values=narrow)), request.save)


async def gathered(session: Session, sources: m.Sources, *, keeps: bool = False) -> HeldBlock:
    """With `keeps`, what has come need not come again if the epoch ends."""
    turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(ASKED_AT_ONCE))

    async def fetch(source: m.HeldRange) -> HeldBlock:
        request = m.GetRange(session.epoch.job, session.opened.layout_epoch, source.range, source.is_distant)
        try:
            async with turns[source.address]:
                stored = await session.peers.press(source.address, request)
        except Unreachable as error:  # The loss of a node outside the view ends no epoch.
            raise Refused("missing", f"a part of block {source.range.block} is out of reach") from error
        held = replace(await session.threads.quick(stored.held), ranges=(source.range,))
        if keeps and not sources.piece and source.address != session.host.me.address:
            session.spare.append(held)
        return held

    def join() -> HeldBlock:
        """A piece of the node's own keeps its whole block in memory, so only the largest stays in place."""
        own = (at for at, source in enumerate(sources.ranges) if source.address == session.host.me.address)
        for at in sorted(own, key=lambda at: len(parts[at].block.values))[:-1] if keeps else ():
            block = parts[at].block
            copy = replace(block, indices=block.indices.copy(), values=block.values.copy())
            parts[at] = replace(parts[at], block=copy)
        return _joined(parts, sources.shard)

    if sources.piece:
        pieces = [
            replace(each, range=own) for each in sources.ranges for own in each.range.in_pieces(sources.piece)
        ]
        return _in_one_shard(await joined_in_pages(session, pieces, fetch), sources.shard)
    parts = await every(map(fetch, sources.ranges))
    return await session.threads.quick(join)


def _part(held: HeldBlock, wanted: Range) -> HeldBlock:
    first = place_in(held.ranges, wanted)
    assert first is not None
    return run_of(held, first, first + wanted.size)


def _joined(parts: Sequence[HeldBlock], shard: int) -> HeldBlock:
    blocks, joiner = [each.block for each in parts], Joiner(parts[0])
    for part in parts:
        joiner.append(part)
    held = joiner.finish(
        _in_place([block.indices for block in blocks]) if blocks[1:] else blocks[0].indices,
        _in_place([block.values for block in blocks]) if blocks[1:] else blocks[0].values,
    )
    return _in_one_shard(held, shard)


def _in_one_shard(held: HeldBlock, shard: int) -> HeldBlock:
    return _in_shards(held, [Span(shard, 0, held.block.sizes[held.block.slice_mode])])


def _in_shards(held: HeldBlock, private: list[Span]) -> HeldBlock:
    spans = list(held.spans)
    spans[held.block.slice_mode] = private
    return replace(held, spans=spans)


def _in_place(arrays: list[Array]) -> Array:
    """End to end, as pages that are never spilled. Fresh memory for a copy can take longer than a pass."""
    pool, kind = Pool(), np.result_type(*arrays)
    runs = [Run(Writer(pool).page(each.astype(kind, copy=False)), kind, 0, len(each)) for each in arrays]
    return Paged(pool, runs, arrays[0][:0].astype(kind)).array
