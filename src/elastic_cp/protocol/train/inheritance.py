"""Gives a block's new worker the counts that the center holds for it, so that they stay in the center once.

The center is the sum of the blocks' counts. Those of the lost blocks are therefore the center less the
others'. Each row of that is shared by size among the heirs that hold the row. Whatever the shares, the sum
stays exact.
"""

import asyncio
import functools
import itertools
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Counts
from elastic_cp.model.problem import Problem
from elastic_cp.model.subsets import Subsets, moved
from elastic_cp.model.training.touched_rows import thinned_modes
from elastic_cp.protocol.core import tree
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.messages import Exchange
from elastic_cp.protocol.epochs.periods import Period
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.layers import Layers
from elastic_cp.protocol.train.live_center import Start

Holders: TypeAlias = tuple[tuple[str, int], ...]
"""Addresses and blocks."""
ROWS_AT_ONCE = 1 << 21
"""Of the terms that are on their way to one sum."""


class Heir(NamedTuple):
    address: str
    block: int
    size: int


class GetSubsets(Request[Subsets], frozen=True):
    """The rows that a block holds."""

    epoch: Epoch
    problem: Problem
    block: int


class AddCounts(Request[dict[int, np.ndarray]], frozen=True):
    """To the first of the holders. The sum of their counts as of the epoch's start."""

    epoch: Epoch
    holders: Holders
    subsets: Subsets = msgspec.field(default_factory=dict)
    """The rows that are wanted."""


class GetLostCounts(Request[dict[int, np.ndarray]], frozen=True):
    """To one node, which works them out once. An heir that holds only some rows works out its own."""

    epoch: Epoch
    holders: Holders
    """Of all other blocks."""
    reads: tuple[tuple[str, m.Read], ...]
    """Of the shared rows that the epoch starts from, in order."""
    mass: np.ndarray


class Inherit(Request[None], frozen=True):
    epoch: Epoch
    block: int
    after: Exchange
    address: str
    source: AddCounts | None
    lost: GetLostCounts | None
    """It asks that address for one of these two."""
    problem: Problem
    heirs: tuple[Heir, ...]
    """Those that share these counts."""


async def hand_over(view: View, layout: Layout, start: Start, blocks_back: asyncio.Event) -> None:
    """The coordinator's side. Afterwards each late block's counts are on its node."""
    late, snapshot, sharding = start.late, start.snapshot, layout.sharding
    if not (late and snapshot.course) or (mass := snapshot.course.running.mass) is None:
        return  # The next step takes whole counts.
    if thinned_modes(layout.problem):
        await blocks_back.wait()  # Their entries say which rows they hold.

    def heir(block: int) -> Heir:
        return Heir(
            view.blocks[block].address, block, 1 + layout.layer_sizes[layout.problem.slice_mode][block]
        )

    def call(block: int, address: str, source: AddCounts | GetLostCounts, *heirs: Heir) -> Inherit:
        after = Exchange(snapshot.lineages[block], snapshot.sequences[block])
        if isinstance(source, AddCounts):
            return Inherit(view.epoch, block, after, address, source, None, layout.problem, heirs)
        return Inherit(view.epoch, block, after, address, None, source, layout.problem, heirs)

    calls = [
        call(block, holder.address, AddCounts(view.epoch, ((holder.address, block),)), heir(block))
        for block, holder in late.counted.items()
        if holder != view.blocks[block]
    ]
    if lost := late.lost:
        reads = tuple(
            (view.owners[shard].address, m.Read(view.epoch, shard, lost[0], snapshot.sequences[lost[0]]))
            for shard in sorted(sharding.shards_of(lost[0]))
            if not sharding.is_private(shard)
        )
        holders = sorted(late.counted.items(), key=lambda each: (each[1].machine, each[1].id))
        asking = GetLostCounts(
            view.epoch, tuple((node.address, block) for block, node in holders), reads, mass
        )
        heirs = list(map(heir, lost))
        calls += [call(block, heirs[0].address, asking, *heirs) for block in lost]
    await view.calls([(view.blocks[each.block], each) for each in calls])


async def inherit(session: Session, request: Inherit) -> None:
    subsets, source = (
        await session.subsets_of(request.problem, request.block),
        request.source or request.lost,
    )
    assert source is not None
    if not subsets:
        counts = await session.peers.insist(request.address, source)
    elif isinstance(source, AddCounts):
        counts = await session.peers.insist(request.address, replace(source, subsets=subsets))
    else:
        layers = Layers(session.blocks[request.block].spans, subsets)
        counts = await get_lost_counts(session, source, layers)
    shares = await _shares(session, request, subsets)
    own = await session.threads.quick(lambda: {mode: shares(mode) * rows for mode, rows in counts.items()})
    session.periods.drop(request.block)
    session.periods.by_block[request.block] = Period(request.after, own, None, subsets)


async def _shares(session: Session, request: Inherit, subsets: Subsets) -> Callable[[int], Array]:
    """By mode, the block's share of each of its rows' counts, among the heirs that hold that row."""
    heirs, modes = request.heirs, thinned_modes(request.problem)
    asked = heirs if modes else ()
    held = await every(
        session.peers.insist(each.address, GetSubsets(request.epoch, request.problem, each.block))
        for each in asked
    )
    size, total = sum(each.size for each in heirs if each.block == request.block), sum(e.size for e in heirs)

    def shares(mode: int) -> Array:
        lacking = [(heir.size, own[mode]) for heir, own in zip(asked, held, strict=True) if mode in own]
        if not lacking:
            return np.array(size / total, np.float32)
        totals = np.full(lacking[0][1].size, total)
        for its_size, subset in lacking:
            totals -= its_size * ~subset.flags()
        own = size / np.maximum(totals, 1)
        return moved(own.astype(np.float32)[:, None], None, subsets.get(mode))

    return shares


async def get_subsets(session: Session, request: GetSubsets) -> Subsets:
    return await session.subsets_of(request.problem, request.block)


async def get_lost_counts(session: Session, request: GetLostCounts, layers: Layers | None = None) -> Counts:
    """At every row, or at those of one block's `layers`."""
    reads = {
        read.shard: (address, replace(read, subsets=layers.by_shard[read.shard]) if layers else read)
        for address, read in request.reads
    }
    reading = every(session.peers.insist(*each) for each in reads.values())
    shards, others = await both(reading, _sum_of(session, request.holders, layers.subsets if layers else {}))

    def lost(mode: int) -> Array:
        if layers:
            center = layers.joined(dict(zip(reads, shards, strict=True)), mode)
        else:
            center = np.concatenate([rows[mode] for rows in shards if mode in rows])
        counts = center * request.mass - others.get(mode, 0)
        session.numerics.require_no_deficit(
            counts, request.mass.sum(), "what the center holds of lost blocks"
        )
        return np.asarray(np.maximum(counts, 0), np.float32)

    return await session.threads.quick(lambda: {mode: lost(mode) for mode in sorted(set().union(*shards))})


async def add_counts(session: Session, request: AddCounts) -> Counts:
    (_, block), *others = request.holders
    (counts, held), wanted = session.first_counts[block], request.subsets
    own = await session.soon(
        lambda: {mode: moved(rows, held.get(mode), wanted.get(mode)) for mode, rows in counts.items()},
        sum(counts[mode].nbytes for mode in counts.keys() & {*held, *wanted}),
    )
    return await _sum_of(session, tuple(others), wanted, own) if others else own


async def _sum_of(session: Session, holders: Holders, subsets: Subsets, own: Counts | None = None) -> Counts:
    """Each node and then neighbours add theirs up first. Large terms are fetched a few at a time."""
    nodes = [tuple(own) for _, own in itertools.groupby(holders, lambda holder: holder[0])]
    terms = nodes if len(nodes) > 1 else [(holder,) for holder in holders]
    size = 1 if len(terms) <= tree.WIDEST else math.ceil(math.sqrt(len(terms)))
    groups = [tuple(itertools.chain(*terms[at : at + size])) for at in range(0, len(terms), size)]
    rows = sum(subset.count for subset in subsets.values())
    at_once, total = max(2, ROWS_AT_ONCE // (rows + 1)), dict[int, Array]()

    def add(terms: Sequence[Counts]) -> None:
        for term in terms:
            for mode, counts in term.items():
                if mode in total:
                    total[mode] += counts
                else:
                    total[mode] = counts.astype(np.float64)

    for first in range(0, max(len(groups), 1), at_once):
        sums = await every(
            session.peers.insist(each[0][0], AddCounts(session.epoch, each, subsets))
            for each in groups[first : first + at_once]
        )
        await session.threads.quick(functools.partial(add, [own, *sums] if own and not first else sums))
    return await session.threads.quick(lambda: {mode: own.astype(np.float32) for mode, own in total.items()})
