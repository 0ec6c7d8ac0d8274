"""Whether machines that are to go are the last to show a shared folder that some input lies in."""

from collections.abc import Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.listing.memory import Memory
from elastic_cp.protocol.listing.messages import ListInputs

ANSWER_WITHIN_S = 10.0
ASKED_FIRST = 2


async def needed(
    cluster: Cluster, patterns: tuple[str, ...], leaving: Sequence[Member], staying: Sequence[Member]
) -> set[str]:
    """The leaving machines that show a folder which no staying one does. Give a node of each machine."""
    memory, request = await Memory.read(cluster.registry), ListInputs(patterns, most_files=1)

    async def shown_by(node: Member) -> set[tuple[str, str]]:
        try:
            asking = ask(cluster.peers, node.address, memory.briefed(request, node.machine), ANSWER_WITHIN_S)
            listing = await cluster.members.while_alive(node, asking)
        except InputError:  # The job will be refused for that.
            return set()
        shared = (each for each in listing.folders if not each.folder.on) if listing else ()
        return {(each.folder.path, each.stamp.id) for each in shared if each.stamp.id or each.files}

    wanted = dict(zip(leaving, await every(map(shown_by, leaving)), strict=True))
    for asked in (staying[:ASKED_FIRST], staying[ASKED_FIRST:]):
        if any(wanted.values()):
            seen = set[tuple[str, str]]().union(*await every(map(shown_by, asked)))
            wanted = {node: folders - seen for node, folders in wanted.items()}
    return {node.machine for node, folders in wanted.items() if folders}
