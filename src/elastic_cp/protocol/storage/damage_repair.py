"""The leader has damaged copies written anew: from a sound one, or from what is left of all.

No node deletes a copy for its damage, since it cannot know that another is sound.
"""

from collections.abc import Mapping, Sequence

from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.storage.inventory import InTurn, Inventory
from elastic_cp.protocol.storage.messages import Copy, Located, PieceTogether
from elastic_cp.tensor.stored.file_format import Span


async def mend(
    caller: Caller,
    files: Mapping[str, Stored],
    found: Inventory,
    usable: Sequence[Member],
    indexes: Mapping[str, Span],
) -> bool:
    """Returns whether a copy was written."""
    caller = InTurn(caller)

    async def succeeds(node: Member, request: Copy | PieceTogether) -> bool:
        try:
            await caller.call(node.address, request)
        except (Refused, Unreachable):
            return False
        return True

    async def mend_one(name: str, file: Stored) -> bool:
        def on(nodes: Sequence[Member]) -> Located:
            return Located(name, file.checksum, tuple(node.address for node in nodes))

        sound, spoilt, is_pieced = found.of(name), found.damaged(name), False
        if name in found.unreadable:
            sound, spoilt = [], [*spoilt, *sound]
        targets = [node for node in spoilt if node in usable]
        if not sound:
            sound = [targets.pop(0) if targets else usable[0]]
            is_pieced = await succeeds(sound[0], PieceTogether(on(spoilt), file.size, indexes.get(name)))
            if not is_pieced:
                return False
        return any(await every(succeeds(node, Copy(on(sound))) for node in targets)) or is_pieced

    return bool(usable) and any(await every(mend_one(*each) for each in files.items()))
