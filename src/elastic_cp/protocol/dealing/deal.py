"""The coordinator's side of a deal: which node works on which ranges in an epoch, and where it gets them.

Rules:
- The layout in the ledger never changes. Blocks, dictionaries and versions are stored as it has them.
- An epoch's deal gives every slice to one node. That node's ranges are one block of the *working* layout, on
  which the search and the training run as on any other.
- Work moves only between epochs, so a node that still works on its old ranges is fenced off.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from elastic_cp.model.losses import loss_of
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.dealing import messages as m
from elastic_cp.protocol.epochs.allocation import ROWS_A_NODE
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.load import copies, room
from elastic_cp.protocol.load.messages import SaveBlock
from elastic_cp.tensor import needs, ranges
from elastic_cp.tensor.ranges import Range, Stock, size_of

LEAST_ENTRIES = ROWS_A_NODE // 2
"""Of a block that is worth cutting up, and of one that is made for a new node."""
LEAST_GAIN = 1.2
"""How many times as fast a deal must make the slowest node."""

Holdings: TypeAlias = list[tuple[Member, tuple[Range, ...]]]
"""The blocks in the nodes' memory, the better sources first."""


class Part(NamedTuple):
    """Of a stored block."""

    range: Range
    block: int
    """The working block that has it."""
    start: int
    """Its place there."""


@dataclass(frozen=True)
class Deal:
    stored: Layout
    layout: Layout
    """The working one."""
    ranges: list[tuple[Range, ...]]
    """By working block."""
    parts: dict[int, list[Part]]
    """By stored block, in order."""
    holdings: Holdings


def can_deal(view: View) -> bool:
    """A sampled score depends on the blocks, and `verify` could not repeat it on others."""
    if (layout := view.writer.record.layout) is None or view.spec.grid:
        return False
    problem, blocks = layout.problem, layout.grid.blocks
    return (
        problem.has_private_slices
        and 1 < blocks <= problem.totals.nnz // LEAST_ENTRIES
        and layout.alike
        and all(_sizes(layout))
        and layout.grid.threads == layout.sharding.per_layer[problem.slice_mode] == 1
        and (loss_of(problem).closed_form or problem.settings.only_given)
    )


def most_workers(layout: Layout) -> int:
    return layout.problem.totals.nnz // LEAST_ENTRIES


def private_shard(layout: Layout, block: int) -> int:
    return layout.sharding.layer_shards(block, layout.problem.slice_mode)[0]


async def place(view: View, layout: Layout) -> Deal | None:
    """Places a loaded job's work and shards, or stalls it. None if the blocks stay whole."""
    if can_deal(view):
        whole, holdings = await copies.places(view, layout), await _holdings(view, layout)
        if _is_due(view, layout, whole, holdings) and _fits(view, layout, _dealt(view, layout, holdings)):
            view.blocks, missing = whole, _missing(layout, holdings)
            view.place_shards(layout.sharding)
            await copies.bring_back(view, layout, missing)
            made = [(whole[block], (Range(block, 0, _sizes(layout)[block]),)) for block in missing]
            return _placed(view, layout, made + holdings)
    await copies.place_blocks(view, layout)
    if holders := [node for node, opened in view.opened.items() if opened.ranges]:
        await view.each(holders, lambda _: m.DropRanges(view.epoch, is_dealt=False))
    return None


async def hand_out(view: View, deal: Deal) -> None:
    """Has each working block in its node's memory."""
    members, by_block = view.cluster.members, defaultdict(list)
    for node, held in deal.holdings:
        for each in held:
            by_block[each.block].append((node, each))
    givers: dict[Member, None] = {}

    def sources(node: Member, wanted: Range) -> list[m.HeldRange]:
        stock, found = Stock([wanted]), []
        for giver, held in sorted(by_block[wanted.block], key=lambda each: each[0] != node):
            for part in stock.take([held]):
                givers[giver] = None
                found.append(m.HeldRange(part, giver.address, giver.host != node.host))
        return sorted(found, key=lambda each: each.range)

    def request(block: int, node: Member) -> m.JoinRanges:
        own, shard = deal.ranges[block], private_shard(deal.layout, block)
        found = itertools.chain(*(sources(node, each) for each in own))
        return m.JoinRanges(view.epoch, block, shard, own, tuple(found))

    async def lose(giver: Member) -> list[None]:
        await members.while_alive(giver, asyncio.Event().wait())
        raise Recover(f"lost {giver.id}")

    calls = [(node, request(block, node)) for block, node in enumerate(view.blocks)]
    await first(view.calls(calls), *(lose(giver) for giver in givers if giver not in view.opened))
    holders = (node for node, _ in deal.holdings if node in view.opened)
    await view.each(holders, lambda _: m.DropRanges(view.epoch))


def saving(view: View, deal: Deal, save: SaveBlock) -> tuple[Member, Request[dict[int, Stored]]]:
    """The call that stores a block's copy, from its parts."""
    parts = deal.parts[save.block]
    node, holders = saver(view, parts), [view.blocks[part.block] for part in parts]
    sources = (
        m.HeldRange(part.range, holder.address, holder.host != node.host)
        for part, holder in zip(parts, holders, strict=True)
    )
    return node, m.SaveRanges(view.epoch, save, private_shard(deal.stored, save.block), tuple(sources))


def saver(view: View, parts: Iterable[Part]) -> Member:
    return view.blocks[max(parts, key=lambda part: part.range.size).block]


def _sizes(layout: Layout) -> tuple[int, ...]:
    return layout.layer_sizes[layout.problem.slice_mode]


def _missing(layout: Layout, holdings: Holdings) -> list[int]:
    stock = Stock.of_blocks(_sizes(layout))
    for _, held in holdings:
        stock.take(held)
    return sorted({each.block for each in stock.left()})


async def _holdings(view: View, layout: Layout) -> Holdings:
    """A machine that was left for being slow, or for stopping, is asked if a block has no copy."""
    members, sizes, found = view.cluster.members, _sizes(layout), Holdings()
    for node, opened in view.opened.items():
        found += [(node, (Range(block, 0, sizes[block]),)) for block in opened.blocks]
        found += [(node, held) for held in opened.ranges]
    if layout.grid.in_hash_order or copies.stored_on(view).keys() >= set(_missing(layout, found)):
        return found
    others = [
        node
        for node in members.alive()
        if node not in view.opened
        and (members.is_slow(node) or members.roster.is_drained(node))
        and node not in members.suspects()
    ]
    request = m.ListRanges(view.epoch.job, layout.epoch)
    listed = await every(ask(view.cluster.peers, n.address, request, members.patience_s) for n in others)
    return found + [(node, held) for node, own in zip(others, listed, strict=True) for held in own or ()]


def _speeds(view: View, layout: Layout, holdings: Holdings) -> dict[Member, float]:
    holders = {node for node, _ in holdings}
    workers = sorted(placement.spread(view.workers), key=lambda node: node not in holders)
    return {node: view.cluster.members.speeds.pace(node) for node in workers[: most_workers(layout)]}


def _is_due(view: View, layout: Layout, whole: Sequence[Member], holdings: Holdings) -> bool:
    """Several blocks on one node are joined too, since each would exchange all the shared rows."""
    is_scattered = any(node not in view.opened or view.opened[node].ranges for node, _ in holdings)
    if is_scattered or len(set(whole)) < len(whole):
        return True
    longest = 1 / min(map(view.cluster.members.speeds.pace, whole))
    return longest >= LEAST_GAIN * len(whole) / sum(_speeds(view, layout, holdings).values())


def _dealt(view: View, layout: Layout, holdings: Holdings) -> dict[Member, tuple[Range, ...]]:
    held: dict[Member, list[Range]] = defaultdict(list)
    for node, own in holdings:
        held[node] += own
    return ranges.deal(_sizes(layout), _speeds(view, layout, holdings), held)


def _memory(layout: Layout, dealt: Mapping[Member, Sequence[Range]]) -> list[needs.Memory]:
    """While a node joins its block it also has the parts, and it may have a whole one to hand out."""
    most, size = max(layout.memory, key=lambda each: each.kept), max(_sizes(layout))

    def of(share: float) -> needs.Memory:
        fitting = max(most.fitting * max(share, 1), most.kept * (1 + share) + 1e6 * most.rows_mb / 2)
        return replace(most, kept=int(most.kept * max(share, 1)), fitting=int(fitting))

    return [of(size_of(own) / size) for own in dealt.values()]


def _fits(view: View, layout: Layout, dealt: Mapping[Member, Sequence[Range]]) -> bool:
    view.blocks = list(dealt)
    return bool(layout.memory) and len(dealt) > 1 and room.all_fits(view, _memory(layout, dealt))


def _placed(view: View, stored: Layout, holdings: Holdings) -> Deal:
    dealt, mode = _dealt(view, stored, holdings), stored.problem.slice_mode
    counts = tuple(len(dealt) if n == mode else 1 for n in range(len(stored.grid.counts)))
    sizes = tuple(map(size_of, dealt.values()))
    working = replace(
        stored,
        grid=replace(stored.grid, counts=counts),
        sharding=replace(stored.sharding, counts=counts),
        problem=replace(stored.problem, grid=counts),
        layer_sizes=tuple(sizes if n == mode else own for n, own in enumerate(stored.layer_sizes)),
    )
    view.blocks = list(dealt)
    room.memory_shortage(view, _memory(stored, dealt))
    view.place_shards(working.sharding)
    parts = defaultdict(list)
    for block, own in enumerate(dealt.values()):
        for at, each in enumerate(own):
            parts[each.block].append(Part(each, block, size_of(own[:at])))
    in_order = {block: sorted(own) for block, own in parts.items()}
    return Deal(stored, working, list(dealt.values()), in_order, holdings)
