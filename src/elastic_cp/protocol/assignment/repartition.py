"""A loaded job whose whole blocks have no room on the nodes that are left is cut into one block for each.

Every block has its own copies of the shared rows, which cannot be spilled. So one larger block may fit where
two do not. This is an assignment like any other, except that entries and private rows come a piece at a time,
and may be spilled. See journal/bugs/a-loaded-job-is-not-cut-anew.md.
"""

import dataclasses
import itertools
import math

from msgspec.structs import replace

from elastic_cp.protocol.assignment import holdings, range_assignment
from elastic_cp.protocol.assignment.messages import CountSlices
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import block_placement, copies, room
from elastic_cp.tensor.layout import needs, ranges
from elastic_cp.tensor.layout.ranges import Range, size_of


async def place(view: View, layout: Layout, *, is_searching: bool) -> range_assignment.Assignment | None:
    """As `assignment.place`. The job stalls only if the new cut has no room either."""
    try:
        return await range_assignment.place(view, layout, is_searching=is_searching)
    except copies.NoRoom:
        if not range_assignment.can_cut(view, layout) or (assigned := await _cut_anew(view, layout)) is None:
            raise
        return assigned


async def _cut_anew(view: View, layout: Layout) -> range_assignment.Assignment | None:
    whole, sizes = view.blocks, holdings.sizes(layout)
    found = await holdings.find(view, layout)
    held = holdings.by_holder(found)
    roomy = sorted(
        placement.spread(block_placement.roomy(view, layout.memory)), key=lambda node: node not in held
    )
    if len(workers := roomy[: layout.grid.blocks]) < 2:
        return None
    assigned = ranges.assignment(sizes, dict.fromkeys(workers, 1.0), held)
    view.blocks, memory = (
        list(assigned),
        [_memory(layout, size_of(own) / max(sizes)) for own in assigned.values()],
    )
    if len(assigned) < 2 or room.memory_shortage(view, memory):
        return None
    others = itertools.cycle(assigned)
    whole = [node if node in assigned else next(others) for node in whole]
    found = await range_assignment.with_the_missing(view, layout, whole, found)
    shards = await _private_shards(view, layout, whole)
    placed = range_assignment.placed(view, layout, found, assigned, memory)
    piece = math.ceil(max(sizes) / room.pieces_a_block(view, layout))
    return dataclasses.replace(placed, shards=shards, piece=piece)


def _memory(layout: Layout, share: float) -> needs.Memory:
    """Of a block that has so many times the slices of the largest stored one."""
    most, share = max(layout.memory, key=lambda each: each.fitting), max(share, 1)
    shared = min(needs.shared_rows_bytes(layout.problem), most.fitting)
    fitting = shared + (most.fitting - shared) * share
    fitting += range_assignment.is_scored_whole(layout) * (most.fitting - shared) / 2 * math.ceil(share)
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
