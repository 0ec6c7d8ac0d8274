"""Gives a block's new worker the counts that the center holds for it, so that they stay in the center once.

The center is the sum of the blocks' counts. Those of the lost blocks are therefore the center less the
others', and each inherits a share of that by its size. Whatever the shares, the sum stays exact.
"""

import math
from collections.abc import Sequence
from typing import TypeAlias

import numpy as np

from elastic_cp.model.exchange import Counts
from elastic_cp.protocol.core import tree
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.messages import Exchange
from elastic_cp.protocol.epochs.periods import Period
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.live_center import Start

Holders: TypeAlias = tuple[tuple[str, int], ...]
"""Addresses and blocks."""


class AddCounts(Request[dict[int, np.ndarray]], frozen=True):
    """To the first of the holders. The sum of their counts as of the epoch's start."""

    epoch: Epoch
    holders: Holders


class GetLostCounts(Request[dict[int, np.ndarray]], frozen=True):
    """To one node, which works them out once."""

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
    share: float


async def hand_over(view: View, layout: Layout, start: Start) -> None:
    """The coordinator's side. Afterwards each late block's counts are on its node."""
    late, snapshot, sharding = start.late, start.snapshot, layout.sharding
    if not (late and snapshot.course) or (mass := snapshot.course.running.mass) is None or snapshot.has_ended:
        return  # The next step takes whole counts, or no step follows.

    def call(block: int, address: str, source: AddCounts | GetLostCounts, share: float) -> Inherit:
        after = Exchange(snapshot.lineages[block], snapshot.sequences[block])
        if isinstance(source, AddCounts):
            return Inherit(view.epoch, block, after, address, source, None, share)
        return Inherit(view.epoch, block, after, address, None, source, share)

    calls = [
        call(block, holder.address, AddCounts(view.epoch, ((holder.address, block),)), 1.0)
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
        sizes = {block: 1 + layout.layer_sizes[layout.problem.slice_mode][block] for block in lost}
        address, total = view.blocks[lost[0]].address, sum(sizes.values())
        calls += [call(block, address, asking, size / total) for block, size in sizes.items()]
    await view.calls([(view.blocks[each.block], each) for each in calls])


async def inherit(session: Session, request: Inherit) -> None:
    source = request.source or request.lost
    assert source is not None
    counts, share = await session.peers.insist(request.address, source), np.float32(request.share)
    own = await session.threads.quick(lambda: {mode: share * rows for mode, rows in counts.items()})
    session.periods.drop(request.block)
    session.periods.by_block[request.block] = Period(request.after, own)


async def get_lost_counts(session: Session, request: GetLostCounts) -> Counts:
    reading = every(session.peers.insist(*each) for each in request.reads)
    shards, others = await both(reading, _sum_of(session, request.holders))

    def rest(mode: int) -> np.ndarray:
        center = np.concatenate([rows[mode] for rows in shards if mode in rows])
        return np.asarray(np.maximum(center * request.mass - others.get(mode, 0), 0), np.float32)

    return await session.threads.quick(lambda: {mode: rest(mode) for mode in sorted(set().union(*shards))})


async def add_counts(session: Session, request: AddCounts) -> Counts:
    (_, block), *others = request.holders
    own = session.first_counts[block]
    return await _added(session, [own, await _sum_of(session, tuple(others))]) if others else own


async def _sum_of(session: Session, holders: Holders) -> Counts:
    """Neighbours add theirs up first, as in the tree."""
    size = 1 if len(holders) <= tree.WIDEST else math.ceil(math.sqrt(len(holders)))
    groups = [holders[at : at + size] for at in range(0, len(holders), size)]
    terms = await every(session.peers.insist(own[0][0], AddCounts(session.epoch, own)) for own in groups)
    return await _added(session, terms)


async def _added(session: Session, terms: Sequence[Counts]) -> Counts:
    def add(mode: int) -> np.ndarray:
        first, *others = (term[mode] for term in terms if mode in term)
        return np.asarray(sum(others, first.astype(np.float64)), np.float32)

    return await session.threads.quick(lambda: {mode: add(mode) for mode in set().union(*terms)})
