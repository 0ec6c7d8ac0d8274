"""Where a new epoch finds a center that is newer than the latest version: in the memory of its workers.

Each worker keeps the rows that it last read, which are all as of one step, with the coordinator's snapshot of
that step. Where a block holds only the rows that it touches, each shard is also kept whole by a few workers.

Rules:
- Every shared shard comes from one step of one epoch, and that step descends from the latest version.
- A block's private rows are kept if they are as of its last exchange up to that step. Any others are refitted
  to the shared rows before the block trains, and no version is saved until then.
- A worker goes on with its period if that follows the block's last exchange up to that step. The other blocks
  are late: they get new workers, while those train on.
- Nothing is resumed from an epoch that ended by going back to a version.
"""

import dataclasses
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.assignment.range_assignment import Assignment
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.epochs.messages import AsOf, Exchange
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import room
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.routes import Routes
from elastic_cp.tensor.layout.ranges import Range, Stock, place_in


class Holder(NamedTuple):
    node: Member
    block: int
    position: AsOf


class KeptRange(NamedTuple):
    range: Range
    holder: Holder | None
    start: int
    """Its place in the holder's rows, or else in the stored block's."""


class Late(NamedTuple):
    """The blocks of an epoch whose other workers go on."""

    blocks: list[int]
    counted: dict[int, Member]
    """The node that has a block's counts, for all blocks but the lost."""

    @property
    def lost(self) -> list[int]:
        return [block for block in self.blocks if block not in self.counted]


@dataclass(frozen=True)
class Start:
    """What an epoch's training starts from."""

    snapshot: m.Snapshot
    sources: dict[int, Holder]
    """By shard, for those that come from memory."""
    unfitted: dict[int, tuple[m.Run, ...]]
    """By block, the private rows that are to be refitted."""
    ranges: dict[int, list[KeptRange]] = field(default_factory=dict)
    """By assigned block, where its private rows come from, in order."""
    late: Late | None = None
    """None if all workers start anew."""
    routes: Routes | None = None
    """Once the owners have been told them."""

    @property
    def is_fresh(self) -> bool:
        """Whether the center is yet to get its first rows."""
        return self.snapshot.step == 0 and not self.sources


def from_the_ledger(record: JobRecord, layout: Layout, assignment: Assignment | None = None) -> Start:
    if latest := record.latest:
        snapshot = m.Snapshot(latest.step, latest.sequences, latest.controller, latest.bytes_exchanged)
    else:
        snapshot = m.Snapshot(0, (0,) * layout.grid.blocks, None, 0)
    return Start(_for_blocks(snapshot, layout), {}, {}, _kept_ranges(assignment, []) if assignment else {})


def may_be_kept(view: View) -> bool:
    """Whether some worker has rows that training might go on from."""
    kept = (each for opened in view.opened.values() for each in opened.positions.values())
    return any(each.epoch > view.writer.record.rolled_back_in and can_go_on_from(each, view) for each in kept)


async def newest(view: View, layout: Layout, assignment: Assignment | None = None) -> Start:
    """From the newest step of which all shared rows are left, or else from the ledger."""
    record, sharding = view.writer.record, layout.sharding
    holders = [
        Holder(node, block, position)
        for node, opened in view.opened.items()
        if not (
            assignment and view.cluster.members.is_slow(node)
        )  # Its rows are refitted sooner than it sends them.
        for block, position in opened.positions.items()
        if position.epoch > record.rolled_back_in
    ]
    holders.sort(key=lambda each: each.position.has_shared)
    by_step = defaultdict(list)
    for holder in holders:
        if can_go_on_from(holder.position, view) or (not assignment and _is_latest(holder, view)):
            by_step[holder.position.epoch, holder.position.step].append(holder)
    shared = [shard for shard in range(sharding.count) if not sharding.is_private(shard)]
    for _, alike in sorted(by_step.items(), reverse=True):
        if (sources := _sources(view, shared, alike)) is None:
            continue
        encoded = await view.call(alike[0].node, m.RecallSnapshot(view.epoch, alike[0].block))
        snapshot = m.Snapshot.unpacked(encoded)
        exact = {
            each.block: each for each in holders if each.position.exchange == _last(snapshot, each.block)
        }
        if assignment:
            others = [each for _, group in sorted(by_step.items(), reverse=True) for each in group]
            kept = _kept_ranges(assignment, [*exact.values(), *others])
            return Start(_for_blocks(snapshot, layout), sources, _unfitted(assignment, kept, exact), kept)
        if alike[0].position.ranges:  # The blocks are whole again, and take only its shared rows.
            snapshot, exact = replace(_for_blocks(snapshot, layout), course=None), {}
        others = [each for _, group in sorted(by_step.items()) for each in group if not each.position.ranges]
        near = {each.block: each for each in others} | exact
        private = {s: sharding.blocks_of(s)[0] for s in range(sharding.count) if sharding.is_private(s)}
        lost, mode = set(private.values()) - exact.keys(), layout.problem.slice_mode
        if not lost or layout.problem.has_private_slices:  # No other mode's rows can be refitted.
            sources |= {shard: near[block] for shard, block in private.items() if block in near}
            sizes = layout.layer_sizes[mode]
            if _is_latest(alike[0], view) and not view.inventory.missing(record.manifests[-1].shards):
                sources, lost = {s: own for s, own in sources.items() if private.get(s) not in lost}, set()
            start = Start(snapshot, sources, {block: (m.Run(mode, 0, sizes[block]),) for block in lost})
            if (start := _with_the_survivors(view, layout, start)).late or can_go_on_from(
                alike[0].position, view
            ):
                return start
    return from_the_ledger(record, layout, assignment)


def _is_latest(holder: Holder, view: View) -> bool:
    """Whether it has the latest version's own rows. They are resumed for the periods that follow them."""
    latest, position = view.writer.record.latest, holder.position
    if (
        not (latest and latest.repeats is None and position.has_shared and view.opened[holder.node].periods)
        or position.ranges
    ):
        return False
    return position.step == latest.step and position.epoch >= latest.epoch


def _last(snapshot: m.Snapshot, block: int) -> Exchange | None:
    """An assignment may have had other blocks."""
    return (
        Exchange(snapshot.lineages[block], snapshot.sequences[block])
        if block < len(snapshot.lineages)
        else None
    )


def _with_the_survivors(view: View, layout: Layout, start: Start) -> Start:
    """A block whose counts go to another node begins a new lineage, in which no earlier worker goes on."""
    snapshot = start.snapshot
    if snapshot.course is None or not room.all_fits(view, layout.memory):
        return start
    if snapshot.has_ended:
        snapshot = replace(snapshot, unfinished=tuple(sorted({*snapshot.unfinished, *start.unfitted})))
    counted: dict[int, Member] = {}
    working = set()
    for node, opened in view.opened.items():
        for block, period in opened.periods.items():
            if period.after == _last(snapshot, block) and (
                node == view.blocks[block] or block not in counted
            ):
                counted[block] = node
                if (
                    node == view.blocks[block]
                    and period.goes_on
                    and period.is_last == snapshot.has_finished(block)
                ):
                    working.add(block)
    late = Late([block for block in range(len(view.blocks)) if block not in working], counted)
    if not (working or snapshot.has_ended):
        return start
    lineages = tuple(
        own if counted.get(block) == view.blocks[block] or snapshot.has_finished(block) else view.epoch.number
        for block, own in enumerate(snapshot.lineages)
    )
    return dataclasses.replace(start, snapshot=replace(snapshot, lineages=lineages), late=late)


def _for_blocks(snapshot: m.Snapshot, layout: Layout) -> m.Snapshot:
    """Another number of blocks go on from the mean number of exchanges."""
    sequences, count = snapshot.sequences, layout.grid.blocks
    if len(sequences) == count:
        return snapshot
    return replace(snapshot, sequences=(math.ceil(sum(sequences) / len(sequences)),) * count)


def _kept_ranges(assignment: Assignment, holders: list[Holder]) -> dict[int, list[KeptRange]]:
    """Each slice's row comes from the first of the holders that has it."""
    sizes, by_block = assignment.stored.layer_sizes[assignment.stored.problem.slice_mode], defaultdict(list)
    for holder in holders:
        held = holder.position.ranges or (Range(holder.block, 0, sizes[holder.block]),)
        for each in held:
            by_block[each.block].append(KeptRange(each, holder, place_in(held, each) or 0))

    def sources(wanted: Range) -> list[KeptRange]:
        stock = Stock([wanted])
        found = [
            KeptRange(part, kept.holder, kept.start + part.start - kept.range.start)
            for kept in by_block[wanted.block]
            for part in stock.take([kept.range])
        ]
        found += [KeptRange(part, None, part.start) for part in stock.left()]
        return sorted(found, key=lambda each: each.range)

    return {
        block: [kept for each in own for kept in sources(each)] for block, own in enumerate(assignment.ranges)
    }


def _unfitted(
    assignment: Assignment, kept: dict[int, list[KeptRange]], exact: dict[int, Holder]
) -> dict[int, tuple[m.Run, ...]]:
    found: dict[int, tuple[m.Run, ...]] = defaultdict(tuple)
    for block, own in kept.items():
        stop = 0
        for part, holder, _ in own:
            stop += part.size
            if holder is None or exact.get(holder.block) != holder:
                found[block] += (m.Run(assignment.stored.problem.slice_mode, stop - part.size, stop),)
        if assignment.piece and block in found:  # Only a whole block is refitted page by page.
            found[block] = (m.Run(assignment.stored.problem.slice_mode, 0, stop),)
    return dict(found)


def can_go_on_from(position: AsOf, view: View) -> bool:
    """The latest version's own step counts too, if a part of that version is lost."""
    record = view.writer.record
    if not position.has_shared:
        return False
    if (latest := record.latest) and position.step == latest.step and position.epoch >= latest.epoch:
        return is_newer(position, record) or bool(view.inventory.missing(latest.shards))
    return is_newer(position, record)


def is_newer(position: AsOf, record: JobRecord) -> bool:
    """An epoch starts from the latest version or a descendant, so its later steps descend from it too."""
    latest = record.latest
    return latest is None or (position.epoch >= latest.epoch and position.step > latest.step)


def _sources(view: View, shards: list[int], alike: list[Holder]) -> dict[int, Holder] | None:
    """For each shard the holder nearest to its owner, or None if some shard has none."""
    assert view.writer.record.layout is not None
    by_block = {holder.block: holder for holder in alike}
    sources = {}
    for shard in shards:
        blocks = by_block if alike[0].position.ranges else view.writer.record.layout.sharding.blocks_of(shard)
        able = [by_block[block] for block in blocks if block in by_block]
        able = [each for each in able if (own := each.position.whole_shards) is None or shard in own]
        if not able:
            return None
        owner = view.owners[shard]
        peers = set(view.mesh.peers(owner.address))
        sources[shard] = max(able, key=lambda each: (each.node.id == owner.id, each.node.address in peers))
    return sources
