"""Has new nodes fetch their ranges while training goes on.

The next assignment leaves them what they then hold.
"""

import contextlib
from collections.abc import Sequence

from elastic_cp.protocol.assignment import holdings
from elastic_cp.protocol.assignment import range_assignment as reassigning
from elastic_cp.protocol.assignment.messages import JoinRanges, PutOffCopies
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View


async def prefetch(
    view: View, assignment: reassigning.Assignment | None, new: Sequence[Member], fetched: holdings.Holdings
) -> None:
    """Adds to what earlier ones have `fetched`. One that fails, or may lack the memory, is passed over."""
    layout, peers, members = view.writer.record.layout, view.cluster.peers, view.cluster.members
    assert layout is not None
    held = (
        assignment.ranges
        if assignment
        else [(holdings.whole(layout, block),) for block in range(len(view.blocks))]
    )
    found: holdings.Holdings = [*zip(view.blocks, held, strict=True), *fetched]
    assigned, giving = (
        reassigning.assigned_among([*view.unburdened, *new], view, layout, found),
        holdings.Giving(view, found),
    )
    least_bytes = min(node.memory_bytes for node in view.blocks) * min(
        1, len(set(view.blocks)) / len(assigned)
    )

    async def fetch(node: Member) -> None:
        request = JoinRanges(view.epoch, {0: giving.sources(node, assigned[node], 0)}, assigned[node])
        with contextlib.suppress(Refused, Unreachable):
            await peers.call(node.address, view.opening(node))
            await peers.call(node.address, request)
            fetched.append((node, assigned[node]))

    served = {*view.opened, *(node for node, _ in fetched)}
    able = (node for node in new if node in assigned and node.memory_bytes >= least_bytes)
    await view.each(view.blocks, lambda _: PutOffCopies(view.epoch))
    await every(members.while_alive(node, fetch(node)) for node in able if node not in served)
    await view.each(view.blocks, lambda _: PutOffCopies(view.epoch))
