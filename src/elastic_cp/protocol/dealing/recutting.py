"""A loaded job whose whole blocks have no room on the nodes that are left is cut into one block for each.

Every block has its own copies of the shared rows, which cannot be spilled. So one larger block may fit where
two do not. This is a deal like any other, except that entries and private rows come a piece at a time, and
may be spilled. See journal/bugs/a-loaded-job-is-not-cut-anew.md.
"""

import dataclasses
import itertools
import math

from msgspec.structs import replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.dealing import deal, holdings
from elastic_cp.protocol.dealing.messages import CountSlices
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import copies, placing, room
from elastic_cp.tensor.layout import needs, ranges
from elastic_cp.tensor.layout.ranges import Range, size_of


async def place(view: View, layout: Layout, *, is_searching: bool) -> deal.Deal | None:
    """As `deal.place`. The job stalls only if the new cut has no room either."""
    try:
        return await deal.place(view, layout, is_searching=is_searching)
    except copies.NoRoom:
        if not deal.can_cut(view, layout) or (dealt := await _cut_anew(view, layout)) is None:
            raise
        return dealt


async def _cut_anew(view: View, layout: Layout) -> deal.Deal | None:
    whole, sizes = view.blocks, holdings.sizes(layout)
    found = await holdings.find(view, layout)
    held = holdings.by_holder(found)
    roomy = sorted(placement.spread(placing.roomy(view, layout.memory)), key=lambda node: node not in held)
    if len(workers := roomy[: layout.grid.blocks]) < 2:
        return None
    dealt = ranges.deal(sizes, dict.fromkeys(workers, 1.0), held)
    view.blocks, memory = list(dealt), [_memory(layout, size_of(own) / max(sizes)) for own in dealt.values()]
    if len(dealt) < 2 or room.memory_shortage(view, memory):
        return None
    others = itertools.cycle(dealt)
    whole = [node if node in dealt else next(others) for node in whole]
    found = await deal.with_the_missing(view, layout, whole, found)
    shards = await _private_shards(view, layout, whole)
    placed = deal.placed(view, layout, found, dealt, memory)
    piece = math.ceil(max(sizes) / room.pieces_a_block(view, layout))
    return dataclasses.replace(placed, shards=shards, piece=piece)


def _memory(layout: Layout, share: float) -> needs.Memory:
    """Of a block that has so many times the slices of the largest stored one."""
    most, share = max(layout.memory, key=lambda each: each.fitting), max(share, 1)
    shared = min(needs.shared_rows_bytes(layout.problem), most.fitting)
    fitting = shared + (most.fitting - shared) * share
    fitting += deal.is_scored_whole(layout) * (most.fitting - shared) / 2 * math.ceil(share)
    return replace(most, kept=int(most.kept * share), fitting=int(fitting), rows_mb=int(most.rows_mb * share))


async def _private_shards(view: View, layout: Layout, whole: list[Member]) -> dict[int, Range]:
    """Only their dictionaries say where one ends and the next begins."""
    mode, found = layout.problem.slice_mode, dict[int, Range]()
    shards = [layout.sharding.layer_shards(block, mode) for block in range(len(whole))]

    def counting(own: range) -> CountSlices:
        return CountSlices(
            view.epoch, mode, tuple(view.inventory.locate(layout.dictionaries, s) for s in own)
        )

    counts = await view.calls(list(zip(whole, map(counting, shards), strict=True)))
    for block, (own, sizes) in enumerate(zip(shards, counts, strict=True)):
        bounds = itertools.pairwise(itertools.accumulate(sizes, initial=0))
        found |= {shard: Range(block, *ends) for shard, ends in zip(own, bounds, strict=True)}
    return found
