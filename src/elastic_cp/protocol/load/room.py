"""Whether a job's blocks fit on the hosts that they were given to."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs.view import Hindrance, View
from elastic_cp.tensor import needs


def host_memory(view: View) -> Counter[str]:
    memory: Counter[str] = Counter()
    for node in view.members:
        memory[node.host] += node.memory_bytes
    return memory


def memory_shortage(view: View, by_block: Sequence[needs.Memory], twins: Sequence[Member] = ()) -> str | None:
    """Why the placed blocks do not fit in their hosts' memory, if they do not. Else it is reserved."""
    by_host: dict[str, dict[str, list[needs.Memory]]] = defaultdict(dict)
    for node in view.members:
        by_host[node.host][node.id] = []
    for node, memory in zip([*view.blocks, *twins], [*by_block, *by_block], strict=False):
        by_host[node.host][node.id].append(memory)
    reserved = {}
    for host, has in host_memory(view).items():
        reserved[host] = wanted = needs.host_bytes(list(by_host[host].values()), has)
        if wanted > has:
            return f"it needs {wanted / 1e9:.1f} GB of memory on {host}, which has {has / 1e9:.1f} GB"
    view.reserve(reserved)
    return None


def check_room(view: View, by_block: Sequence[needs.Memory], shape: Sequence[int]) -> None:
    """Refuses a new job that is too large, unless nodes are missing that might make up for it."""
    if reason := memory_shortage(view, by_block) or _disk_shortage(view, shape):
        if len(view.members) < len(view.cluster.members.nodes):
            raise Hindrance(f"the job is too large for the nodes that can be used: {reason}")
        raise InputError(f"the job is too large for the cluster: {reason}")


def _disk_shortage(view: View, shape: Sequence[int]) -> str | None:
    # A full disk is a fault, and no fault of the job's: copies go elsewhere, or the job stalls for room.
    free = max(opened.free_bytes for opened in view.opened.values())
    stored = needs.version_bytes(shape, sum(view.writer.record.ranks)) * placement.copy_count(view.members)
    wanted = stored * max(Counter(node.host for node in view.blocks).values()) // len(view.blocks)
    if 0 < free < wanted:
        return f"it needs about {wanted / 1e9:.1f} GB of disk a host, and none has over {free / 1e9:.1f} GB"
    return None
