"""Which ranges are in the nodes' memory, and who gives each to whom."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import TypeAlias

from elastic_cp.protocol.assignment import messages as m
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.listing.readers import is_at_hand
from elastic_cp.protocol.load import copies
from elastic_cp.protocol.nodes.speeds import PLAINLY_SLOW
from elastic_cp.protocol.windows.versions import job_inputs
from elastic_cp.tensor.layout.ranges import Range, Stock

HANDING_S_AN_ENTRY = 50e-9
"""Of a starved node's processor."""
PIECES = 16
"""Of a block that comes from a machine which was left, and may yet be lost."""

Holdings: TypeAlias = list[tuple[Member, tuple[Range, ...]]]
"""The blocks in the nodes' memory, the better sources first."""


def sizes(layout: Layout) -> tuple[int, ...]:
    """Each block's slices."""
    return layout.layer_sizes[layout.problem.slice_mode]


def whole(layout: Layout, block: int) -> Range:
    return Range(block, 0, sizes(layout)[block])


def by_holder(holdings: Holdings) -> dict[Member, list[Range]]:
    held: dict[Member, list[Range]] = defaultdict(list)
    for node, own in holdings:
        held[node] += own
    return held


def missing(layout: Layout, holdings: Holdings) -> list[int]:
    """The blocks of which some part is not among these."""
    stock = Stock.of_blocks(sizes(layout))
    for _, held in holdings:
        stock.take(held)
    return sorted({each.block for each in stock.left()})


async def find(view: View, layout: Layout) -> Holdings:
    """A machine that is slow, or was left since it stops, counts only for blocks that have no copy."""
    members, found, left = view.cluster.members, Holdings(), Holdings()
    for node, opened in view.opened.items():
        own = [*((whole(layout, block),) for block in opened.blocks), *opened.ranges]
        (left if members.is_slow(node) and node not in view.workers else found).extend(
            (node, each) for each in own
        )
    unstored = set(missing(layout, found)).difference(copies.stored_on(view))
    if layout.grid.in_hash_order or not unstored:
        return found
    least_speed = await _least_speed(view, layout)

    def is_in_time(node: Member) -> bool:
        return members.slow.get(node.machine, 1.0) >= least_speed

    async def ask_outside(node: Member) -> None:
        asking = ask(view.cluster.peers, node.address, request, members.patience_s)
        left.extend((node, held) for held in await members.while_alive(node, asking) or ())

    request = m.ListRanges(view.epoch.job, layout.epoch)
    outside = (node for node in members.alive() if node not in view.opened and is_in_time(node))
    await every(
        ask_outside(node) for node in outside if members.is_slow(node) or members.roster.is_drained(node)
    )
    wanted = ((node, each) for node, held in left for each in held if each.block in unstored)
    return found + [(node, _in_pieces(layout, each)) for node, each in wanted if is_in_time(node)]


async def _least_speed(view: View, layout: Layout) -> float:
    """Below it the input is read again sooner than a block is handed out."""
    if not (view.cluster.members.slow and (reading_s := copies.reading_s(view.writer.record))):
        return 0.0
    can_read = all(is_at_hand(view, source) for source in (await job_inputs(view)).sources)
    handing_s = HANDING_S_AN_ENTRY * layout.problem.totals.nnz / len(view.workers)
    return can_read * min(handing_s / reading_s, PLAINLY_SLOW)


def _in_pieces(layout: Layout, held: Range) -> tuple[Range, ...]:
    return held.in_pieces(math.ceil(sizes(layout)[held.block] / PIECES))


class Giving:
    def __init__(self, view: View, holdings: Holdings) -> None:
        self._view = view
        self._by_block = defaultdict(list)
        for node, held in holdings:
            for each in held:
                self._by_block[each.block].append((node, each))
        self._givers: dict[Member, None] = {}

    def sources(self, node: Member, ranges: Iterable[Range], shard: int, piece: int = 0) -> m.Sources:
        found = []
        for wanted in ranges:
            stock, parts = Stock([wanted]), []
            for giver, held in sorted(self._by_block[wanted.block], key=lambda each: each[0] != node):
                for part in stock.take([held]):
                    self._givers[giver] = None
                    parts.append(m.HeldRange(part, giver.address, giver.host != node.host))
            found += sorted(parts, key=lambda each: each.range)
        return m.Sources(tuple(found), shard, piece)

    async def run(self, calls: Sequence[tuple[Member, m.JoinRanges]]) -> None:
        """The loss of a giver ends the epoch, also if it is outside the view."""
        view = self._view

        async def lose(giver: Member) -> list[None]:
            await view.cluster.members.while_alive(giver, asyncio.Event().wait())
            raise Recover(f"lost {giver.id}")

        await first(view.calls(calls), *(lose(giver) for giver in self._givers if giver not in view.opened))
