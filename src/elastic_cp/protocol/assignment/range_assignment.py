"""The coordinator's side of an assignment: which node works on which ranges in an epoch, and where it gets
them.

Rules:
- The layout in the ledger never changes. Blocks, dictionaries and versions are stored as it has them.
- An epoch's assignment gives every slice to one node. That node's ranges are one block of the *working*
layout, on which the search and the training run as on any other.
- Work moves only between epochs, so a node that still works on its old ranges is fenced off.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.model.control.controller import outlives_epochs
from elastic_cp.model.losses import loss_of
from elastic_cp.protocol.assignment import holdings
from elastic_cp.protocol.assignment import messages as m
from elastic_cp.protocol.assignment.holdings import Holdings
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.epochs.allocation import ROWS_A_NODE
from elastic_cp.protocol.epochs.messages import PeriodState
from elastic_cp.protocol.epochs.session import Span
from elastic_cp.protocol.epochs.view import View, by_node
from elastic_cp.protocol.load import copies, room
from elastic_cp.protocol.load.messages import SaveBlock
from elastic_cp.tensor.layout import needs, ranges
from elastic_cp.tensor.layout.ranges import Range, size_of

LEAST_ENTRIES = ROWS_A_NODE // 2
"""Of a block that is worth cutting up, and of one that is made for a new node."""
LEAST_GAIN = 1.2
"""How many times as fast an assignment must make the slowest node."""
CALM_S = 7.0
"""Failures that are closer together leave an assignment no time to pay."""
FEW_SLICES = 1 / 16
"""Of all. Under `elastic`, nodes that have second blocks and no more slices than this hold nobody up."""
MOST_FETCHED = 0.4
"""Of a share, while failures keep coming: all wait for the fetch and refit, and the epoch may be short."""


class Part(NamedTuple):
    """Of a stored block."""

    range: Range
    block: int
    """The working block that has it."""
    start: int
    """Its place there."""


@dataclass(frozen=True)
class Assignment:
    stored: Layout
    layout: Layout
    """The working one."""
    ranges: list[tuple[Range, ...]]
    """By working block."""
    parts: dict[int, list[Part]]
    """By stored block, in order."""
    holdings: Holdings
    shards: dict[int, Range]
    """The slices of each private shard of the stored layout."""
    piece: int = 0
    """As in `Sources`."""

    def parts_of(self, wanted: Range) -> list[Part]:
        """In order. A shard without slices has one empty part, which gives it its shape."""
        parts = self.parts[wanted.block]
        found = ((each, own) for each in parts if (own := each.range.within(wanted)))
        cut = [Part(own, each.block, each.start + own.start - each.range.start) for each, own in found]
        return cut or [Part(wanted, parts[0].block, 0)]

    def shards_of(self, wanted: Range) -> dict[int, Range]:
        """The part of it that each of those has, in order."""
        shards = self.stored.sharding.layer_shards(wanted.block, self.stored.problem.slice_mode)
        return {shard: part for shard in shards if (part := wanted.within(self.shards[shard]))}


def can_cut(view: View, layout: Layout) -> bool:
    """Not where the user has chosen the blocks."""
    is_chosen = bool(view.spec.grid) or layout.grid.bounds is not None
    is_plain = layout.problem.has_private_slices and layout.grid.threads == 1
    return is_plain and not is_chosen and all(holdings.sizes(layout))


def can_reassign(view: View) -> bool:
    """To gain time. Not where the blocks are small, or were cut for want of memory."""
    if (layout := view.writer.record.layout) is None or not can_cut(view, layout):
        return False
    is_large = 1 < min(layout.grid.blocks, len(view.workers)) <= most_workers(layout)
    return is_large and layout.sharding.per_layer[layout.problem.slice_mode] == 1


def is_put_off(view: View, layout: Layout) -> bool:
    """Whether the blocks stay whole for fear of more failures. Only whole ones can join late.

    Giving an assignment up has every node fetch and refit a block, so a mere burst of failures does not.
    """
    if not (outlives_epochs(layout.problem) and keeps_failing(view)):
        return False
    if any(opened.ranges for opened in view.opened.values()):
        return copies.are_all_stored(view) and any(CALM_S < age < 3 * CALM_S for age in _ages(view))
    return True


def stays_whole(view: View, layout: Layout) -> bool:
    """Whether the epoch begins without weighing an assignment, for which all workers would wait.

    A node with two blocks halves the pace of a small cluster, but holds nobody up in a large one.
    """
    if is_put_off(view, layout):
        return True
    if not outlives_epochs(layout.problem) or any(opened.ranges for opened in view.opened.values()):
        return False
    periods, blocks = _periods(view), layout.grid.blocks
    is_unplanned = _ages(view)[0] < CALM_S or not all(each.is_last for each in periods)
    is_slight = 2 * (blocks - len(view.workers)) <= FEW_SLICES * blocks
    return is_unplanned and (is_slight or any(each.is_last for each in periods))


def keeps_failing(view: View) -> bool:
    latest, before, *_ = _ages(view)
    return latest < CALM_S and before < latest + CALM_S


def _ages(view: View) -> list[float]:
    """Of the job's failures, from the latest on, and then two that are infinite."""
    time, events = view.cluster.host.wall_clock(), view.writer.record.events
    ages = sorted(time - each.time for each in events if each.kind == "failure")
    return [*ages[: view.writer.losses()], math.inf, math.inf]


def _periods(view: View) -> list[PeriodState]:
    """Of the workers that can go on."""
    return [each for opened in view.opened.values() for each in opened.periods.values() if each.goes_on]


def is_scored_whole(layout: Layout) -> bool:
    return not (loss_of(layout.problem).closed_form or layout.problem.settings.only_given)


def pace_of(view: View, node: Member) -> float:
    """As a share of the usual. A slow machine works only if the job has stalled without it."""
    members = view.cluster.members
    return members.speeds.paces.get(node) or members.slow.get(node.machine) or 1.0


def most_workers(layout: Layout) -> int:
    return layout.problem.totals.nnz // LEAST_ENTRIES


def private_shard(layout: Layout, block: int) -> int:
    return layout.sharding.layer_shards(block, layout.problem.slice_mode)[0]


async def place(view: View, layout: Layout, *, is_searching: bool) -> Assignment | None:
    """Places a loaded job's work and shards, or stalls it. None if the blocks stay whole.

    A search takes as long on any blocks, so they stay whole until its end.
    """
    holders = [node for node, opened in view.opened.items() if opened.ranges]
    if can_reassign(view) and (holders or not is_searching) and not stays_whole(view, layout):
        whole, found = await copies.places(view, layout), await holdings.find(view, layout)
        if _is_due(view, layout, whole, found) and _fits(view, layout, found):
            is_hurried = holdings.missing(layout, found) and view.writer.losses() > 1
            found = await with_the_missing(view, layout, whole, found)
            assigned = assigned_among(
                view.unburdened, view, layout, found, MOST_FETCHED if is_hurried else 1.0
            )
            return placed(view, layout, found, assigned, _memory(layout, assigned))
    await copies.place_blocks(view, layout, will_reassign=can_reassign(view) and is_searching)
    if holders:
        await view.each(holders, lambda _: m.DropRanges(view.epoch, is_assigned=False))
    return None


async def with_the_missing(view: View, layout: Layout, whole: list[Member], found: Holdings) -> Holdings:
    """Brings back the blocks of which some part is in no node's memory. `whole` has each one's node."""
    view.blocks, missing = whole, holdings.missing(layout, found)
    view.place_shards(layout.sharding)
    await copies.bring_back(view, layout, set(range(len(whole))).difference(missing))
    made = [(whole[block], (holdings.whole(layout, block),)) for block in missing]
    return sorted(found + made, key=lambda each: each[0] not in view.opened)


async def bring_back(view: View, layout: Layout) -> None:
    """Has each whole block in its node's memory. A machine that was left hands over those without a copy."""
    if not can_reassign(view) or any(opened.ranges for opened in view.opened.values()):
        return await copies.bring_back(view, layout)
    found = await holdings.find(view, layout)
    at_work = [(node, held) for node, held in found if node in view.workers]
    handed = set(holdings.missing(layout, at_work)).difference(holdings.missing(layout, found))
    await copies.bring_back(view, layout, handed)
    if handed:
        giving = holdings.Giving(view, found)

        def sources(block: int) -> m.Sources:
            return giving.sources(
                view.blocks[block], [holdings.whole(layout, block)], private_shard(layout, block)
            )

        takers = by_node(view.blocks, sorted(handed)).items()
        await giving.run(
            [(node, m.JoinRanges(view.epoch, {b: sources(b) for b in own})) for node, own in takers]
        )


async def hand_out(view: View, assignment: Assignment) -> None:
    """Has each working block in its node's memory."""
    giving, calls = holdings.Giving(view, assignment.holdings), []
    for block, (node, own) in enumerate(zip(view.blocks, assignment.ranges, strict=True)):
        sources = giving.sources(node, own, private_shard(assignment.layout, block), assignment.piece)
        calls.append((node, m.JoinRanges(view.epoch, {block: sources}, own)))
    await giving.run(calls)
    holders = (node for node, _ in assignment.holdings if node in view.opened)
    await view.each(holders, lambda _: m.DropRanges(view.epoch))


def saving(view: View, assignment: Assignment, save: SaveBlock) -> tuple[Member, Request[dict[int, Stored]]]:
    """The call that stores a block's copy."""
    node, sources = gathering(view, assignment, save.block)
    shards = assignment.stored.sharding.layer_shards(save.block, assignment.stored.problem.slice_mode)
    spans = [Span(shard, assignment.shards[shard].start, assignment.shards[shard].stop) for shard in shards]
    return node, m.SaveRanges(view.epoch, save, sources, spans)


def gathering(view: View, assignment: Assignment, block: int) -> tuple[Member, m.Sources]:
    """The node that puts a stored block together when it is needed whole, and from where."""
    node, holders = saver(view, assignment.parts[block]), view.blocks
    sources = (
        m.HeldRange(own, holders[at].address, holders[at].host != node.host)
        for own, at, _ in assignment.parts[block]
    )
    return node, m.Sources(tuple(sources), private_shard(assignment.stored, block), assignment.piece)


def saver(view: View, parts: Iterable[Part]) -> Member:
    return view.blocks[max(parts, key=lambda part: part.range.size).block]


def _speeds(workers: Sequence[Member], view: View, layout: Layout, found: Holdings) -> dict[Member, float]:
    holders = {node for node, _ in found}
    workers = sorted(placement.spread(workers), key=lambda node: node not in holders)
    return {node: pace_of(view, node) for node in workers[: most_workers(layout)]}


def _is_due(view: View, layout: Layout, whole: Sequence[Member], found: Holdings) -> bool:
    """Several blocks on one node are joined too, since each would exchange all the shared rows."""
    workers = set(view.workers)
    is_scattered = any(node not in workers or view.opened[node].ranges for node, _ in found)
    if is_scattered or len(set(whole)) < len(whole):
        return True
    longest = 1 / min(pace_of(view, node) for node in whole)
    return longest >= LEAST_GAIN * len(whole) / sum(_speeds(view.unburdened, view, layout, found).values())


def assigned_among(
    workers: Sequence[Member], view: View, layout: Layout, found: Holdings, most_fetched: float = 1.0
) -> dict[Member, tuple[Range, ...]]:
    held = holdings.by_holder(found)
    sizes, speeds = holdings.sizes(layout), _speeds(workers, view, layout, found)
    for node in speeds:
        speeds[node] *= min(1.0, most_fetched + size_of(held[node]) * len(speeds) / sum(sizes))
    return ranges.assignment(sizes, speeds, held)


def _memory(layout: Layout, assigned: Mapping[Member, Sequence[Range]]) -> list[needs.Memory]:
    """While a node joins its block it also has the parts, and it may have a whole one to hand out."""
    most, size = max(layout.memory, key=lambda each: each.kept), max(holdings.sizes(layout))

    def of(share: float) -> needs.Memory:
        fitting = max(most.fitting * max(share, 1), most.kept * (1 + share) + 1e6 * most.rows_mb / 2)
        fitting += is_scored_whole(layout) * (most.kept + most.fitting / 2) * max(share, 1)
        return replace(most, kept=int(most.kept * max(share, 1)), fitting=int(fitting))

    return [of(size_of(own) / size) for own in assigned.values()]


def _fits(view: View, layout: Layout, found: Holdings) -> bool:
    assigned = assigned_among(view.unburdened, view, layout, found)
    view.blocks = list(assigned)
    return bool(layout.memory) and len(assigned) > 1 and room.all_fits(view, _memory(layout, assigned))


def placed(
    view: View,
    stored: Layout,
    found: Holdings,
    assigned: Mapping[Member, tuple[Range, ...]],
    memory: Sequence[needs.Memory],
) -> Assignment:
    mode = stored.problem.slice_mode
    per_layer = tuple(1 if n == mode else own for n, own in enumerate(stored.sharding.per_layer))
    counts = tuple(len(assigned) if n == mode else 1 for n in range(len(stored.grid.counts)))
    sizes = tuple(map(size_of, assigned.values()))
    working = replace(
        stored,
        grid=replace(stored.grid, counts=counts),
        sharding=replace(stored.sharding, counts=counts, per_layer=per_layer),
        problem=replace(stored.problem, grid=counts),
        layer_sizes=tuple(sizes if n == mode else own for n, own in enumerate(stored.layer_sizes)),
    )
    view.blocks = list(assigned)
    room.memory_shortage(view, memory)
    view.place_shards(working.sharding)
    parts = defaultdict(list)
    for block, own in enumerate(assigned.values()):
        for at, each in enumerate(own):
            parts[each.block].append(Part(each, block, size_of(own[:at])))
    in_order = {block: sorted(own) for block, own in parts.items()}
    shards = {private_shard(stored, block): holdings.whole(stored, block) for block in in_order}
    return Assignment(stored, working, list(assigned.values()), in_order, found, shards)
