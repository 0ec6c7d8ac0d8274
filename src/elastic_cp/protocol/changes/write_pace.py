"""Keeps a change's writing from waiting for one machine. See journal/a-change-keeps-its-work.md."""

import asyncio
import heapq
import itertools
import statistics
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple, Never, TypeAlias

from msgspec.structs import replace

from elastic_cp.protocol.assignment.reassignment import fixed_cost_s
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.protocol.nodes.heartbeats import TICK_S
from elastic_cp.protocol.nodes.speeds import described
from elastic_cp.protocol.windows import progress, ranges
from elastic_cp.protocol.windows.parts import LocatedTiles
from elastic_cp.tensor.stored.columns import week_of

Call: TypeAlias = tuple[Member, m.Rewrite]


class Share(NamedTuple):
    node: Member
    block: int
    part: int
    """From 1, if it has only one of the range's weeks."""
    files: tuple[LocatedTiles, ...]


def spread(view: View, by_range: Sequence[tuple[LocatedTiles, ...]]) -> list[Share]:
    """For a change without new rows. The weeks of a range whose home is away go to many nodes."""
    begun = {block for blocks in shuffle_steps.drafted(view).values() for block in blocks}
    shares, parts, load = [], list[tuple[Share, float]](), Counter[Member]()
    for block, (node, home) in enumerate(zip(view.blocks, ranges.homes_of(view, len(by_range)), strict=True)):
        if node == home or block in begun or len(weeks := _by_week(by_range[block])) < 2:
            shares.append(Share(node, block, 0, by_range[block]))
            load[node] += block not in begun
        else:
            parts += ((Share(node, block, at, own), 1 / len(weeks)) for at, own in enumerate(weeks, 1))
    takers = sorted(
        (float(load[node]), at, node) for at, node in enumerate(placement.spread(view.unburdened))
    )
    for share, weight in parts:
        has, at, node = takers[0]
        heapq.heapreplace(takers, (has + weight, at, node))
        shares.append(share._replace(node=node))
    return shares


def in_parts(view: View, requests: Sequence[m.Rewrite]) -> list[Call]:
    def of(share: Share) -> m.Rewrite:
        request = replace(requests[share.block], replaced=share.files, part=share.part)
        return replace(request, tombstoned=(), replaced_lost=()) if share.part > 1 else request

    return [(own.node, of(own)) for own in spread(view, [request.replaced for request in requests])]


def _by_week(files: Sequence[LocatedTiles]) -> list[tuple[LocatedTiles, ...]]:
    files = sorted(files, key=lambda own: own.tiles.first_day)
    return [tuple(own) for _, own in itertools.groupby(files, lambda own: week_of(own.tiles.first_day))]


async def follow(view: View, calls: Sequence[Call], *, can_spread: bool) -> Never:
    """Shows the progress. Ends the epoch if others would write a slow machine's ranges before it has."""
    members, asking, view.writer.done = view.cluster.members, m.GetWritePace(view.epoch), 0.0
    nodes = list(dict.fromkeys(node for node, _ in calls))
    while True:
        await asyncio.sleep(TICK_S if members.slow else progress.ASK_EVERY_S)
        passed_over = view.cluster.allocation.passed_over(view.epoch.job)
        slow, quick = [n for n in nodes if n in passed_over], [n for n in nodes if n not in passed_over]
        asked = quick[:: max(1, len(quick) // progress.NODES_ASKED)]
        paces = await every(view.call(node, asking) for node in asked)
        done = statistics.fmean([own.share for own in paces] or [0.0])
        view.writer.done = min(done, 0.99)  # Some that were not asked are still at work.
        if not slow:
            continue
        usual_s = statistics.median([own.seconds / own.share for own in paces if own.share] or [0.0])
        parts = (
            max(len(_by_week(request.replaced)) for node, request in calls if node in slow)
            if can_spread
            else 1
        )
        moving_s = fixed_cost_s(view) + usual_s * (1 - done + 1 / max(1, parts))
        found = await every(
            ask(view.cluster.peers, node.address, asking, progress.ASK_EVERY_S) for node in slow
        )
        for node, own in zip(slow, found, strict=True):
            speed = members.slow.get(node.machine, 1.0)
            if own is None or (1 - own.share) * usual_s / speed > moving_s:
                text = f"moving work to other nodes, since {described(node.machine, speed)}"
                await view.writer.write(lambda record: view.writer.noted(record, text))  # noqa: B023
                raise Recover
