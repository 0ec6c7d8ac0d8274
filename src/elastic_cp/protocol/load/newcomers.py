"""Ends a shuffle's epoch for machines that have joined, if the load will end sooner with them."""

import asyncio
from collections.abc import Callable
from typing import Never

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.epochs.view import Recover, View, some
from elastic_cp.protocol.nodes.heartbeats import TICK_S

KEPT_GRID_SHARE = 0.75
"""A load goes on with its grid unless that has less than this share of the blocks it could have now."""
LATER_SHARE = 1.6
"""What sorting, building and the search take, over what the shuffle does. They need a block on every node."""
EPOCH_S = 0.5
"""What a new epoch costs, with the bundles that were under way."""
LONGEST_GATHERING_S = 1.0


async def leave_for_newcomers(view: View, share_done: Callable[[], float]) -> Never:
    """`share_done` is of the reading that was left when this epoch began."""
    members, began = view.cluster.members, now()
    while True:
        await members.changed.until(lambda: _newcomers(view))
        gathered_at = now() + LONGEST_GATHERING_S
        while now() < gathered_at:  # Machines come in groups.
            generation = members.generation
            await asyncio.sleep(TICK_S)
            if members.generation == generation:
                break
        new, done = _newcomers(view), share_done()
        if _gain(len(view.workers) / (len(view.workers) + len(new)), done) * (now() - began) > EPOCH_S * done:
            break
    text = f"giving work to {some(sorted({node.machine for node in new}))}"
    await view.writer.write(lambda record: view.writer.noted(record, text))
    raise Recover


def _gain(old_share: float, done: float) -> float:
    """Over the shuffle's time on the old nodes, which are `old_share` of all."""
    if old_share < KEPT_GRID_SHARE:
        return (1 + LATER_SHARE) * (1 - old_share) - done
    return (1 - done) * (1 - old_share)


def _newcomers(view: View) -> list[Member]:
    """A job that has left nodes to others would not get these either."""
    members, known = view.cluster.members, set(view.usable)
    if sum(node.works and not members.is_slow(node) for node in known) > len(view.workers):
        return []
    return [
        node for node in members.usable() if node.works and node not in known and not members.is_slow(node)
    ]
