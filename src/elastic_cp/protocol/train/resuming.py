"""Where a new epoch finds a center that is newer than the latest version: in the memory of its workers.

Each worker keeps the rows that it last read, which are all as of one step, with the coordinator's snapshot of
that step.

Rules:
- Every shared shard comes from one step of one epoch, and that step descends from the latest version.
- A block's private rows are kept if they are as of its last exchange up to that step. Any others are refitted
  to the shared rows before the block trains, and no version is saved until then.
- Nothing is resumed from an epoch that ended by going back to a version.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.epochs.messages import AsOf
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train import messages as m


class Holder(NamedTuple):
    node: Member
    block: int
    position: AsOf


@dataclass(frozen=True)
class Start:
    """What an epoch's training starts from."""

    snapshot: m.Snapshot
    sources: dict[int, Holder]
    """By shard, for those that come from memory."""
    unfitted: frozenset[int]
    """The blocks whose private rows are to be refitted."""

    @property
    def is_fresh(self) -> bool:
        """Whether the center is yet to get its first rows."""
        return self.snapshot.step == 0 and not self.sources


def from_the_ledger(record: JobRecord, layout: Layout) -> Start:
    if latest := record.latest:
        snapshot = m.Snapshot(latest.step, latest.sequences, latest.controller, latest.bytes_exchanged)
    else:
        snapshot = m.Snapshot(0, (0,) * layout.grid.blocks, None, 0)
    return Start(snapshot, {}, frozenset())


async def newest(view: View, layout: Layout) -> Start:
    """From the newest step of which all shared rows are left, or else from the ledger."""
    record, sharding = view.writer.record, layout.sharding
    holders = [
        Holder(node, block, position)
        for node, opened in view.opened.items()
        for block, position in opened.positions.items()
        if position.epoch > record.rolled_back_in
    ]
    by_step = defaultdict(list)
    for holder in holders:
        if is_newer(holder.position, record):
            by_step[holder.position.epoch, holder.position.step].append(holder)
    shared = [shard for shard in range(sharding.count) if not sharding.is_private(shard)]
    for (epoch, _), alike in sorted(by_step.items(), reverse=True):
        if (sources := _sources(view, shared, alike)) is None:
            continue
        encoded = await view.call(alike[0].node, m.RecallSnapshot(view.epoch, alike[0].block))
        snapshot = m.Snapshot.unpacked(encoded)
        exact = {
            each.block: each
            for each in holders
            if (each.position.epoch, each.position.sequence) == (epoch, snapshot.sequences[each.block])
        }
        near = {each.block: each for _, group in sorted(by_step.items()) for each in group} | exact
        private = {s: sharding.blocks_of(s)[0] for s in range(sharding.count) if sharding.is_private(s)}
        unfitted = frozenset(set(private.values()) - exact.keys())
        if not unfitted or layout.problem.has_private_slices:  # No other mode's rows can be refitted.
            sources |= {shard: near[block] for shard, block in private.items() if block in near}
            return Start(snapshot, sources, unfitted)
    return from_the_ledger(record, layout)


def is_newer(position: AsOf, record: JobRecord) -> bool:
    """An epoch starts from the latest version or a descendant, so its later steps descend from it too."""
    latest = record.latest
    return latest is None or (position.epoch >= latest.epoch and position.step > latest.step)


def _sources(view: View, shards: list[int], alike: list[Holder]) -> dict[int, Holder] | None:
    """For each shard the holder nearest to its owner, or None if some shard has none."""
    assert view.sharding is not None
    by_block = {holder.block: holder for holder in alike}
    sources = {}
    for shard in shards:
        able = [by_block[block] for block in view.sharding.blocks_of(shard) if block in by_block]
        if not able:
            return None
        owner = view.owners[shard]
        peers = set(view.mesh.peers(owner.address))
        sources[shard] = max(able, key=lambda each: (each.node.id == owner.id, each.node.address in peers))
    return sources
