"""Whether a job's blocks fit on the hosts that they were given to."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import KEPT_VERSIONS
from elastic_cp.protocol.epochs.messages import Opened
from elastic_cp.protocol.epochs.view import Hindrance, View
from elastic_cp.tensor import needs

VERSIONS_AT_ONCE = KEPT_VERSIONS + 2
"""With the best, and the one that is being written."""
POISSON_SHARE = 0.5
"""Of a version's bytes, what is stored under the Poisson loss, whose factors are mostly zeros."""
SQUEEZED_SHARE = 0.5
"""Of a block's bytes in memory, what its stored copy takes."""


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
    """Refuses a new job that is too large, unless nodes are missing that might make up for it.

    A disk is judged by its size. One that is only full is no fault of the job's, which waits for room.
    """
    wanted = _disk_bytes_a_host(view, by_block, shape)
    size, free = _room(view, lambda opened: opened.disk_bytes), _room(view, lambda opened: opened.free_bytes)
    need = f"it needs about {_amount(wanted)} of disk a host"
    reason = memory_shortage(view, by_block)
    if not reason and wanted > max(size, free):
        reason = f"{need}, and no two machines have disks of over {_amount(size)}"
    if reason:
        if len(view.members) < len(view.cluster.members.nodes):
            raise Hindrance(f"the job is too large for the nodes that can be used: {reason}")
        raise InputError(f"the job is too large for the cluster: {reason}")
    if 0 < free < wanted:  # Disks with nothing left refuse the first file, and say why.
        raise Hindrance(f"files cannot be saved on two machines ({need}, and no two have that much free)")


def _disk_bytes_a_host(view: View, by_block: Sequence[needs.Memory], shape: Sequence[int]) -> int:
    """At the job's peak, on the host with the most blocks."""
    *earlier, largest = view.writer.record.ranks
    versions = 2 if view.spec.assigns else VERSIONS_AT_ONCE
    stored = needs.version_bytes(shape, sum(earlier) + versions * largest)
    if view.spec.settings.is_poisson:
        stored = int(POISSON_SHARE * stored)
    if not (
        is_one_host := placement.share_a_host(view.members)
    ):  # There, blocks are copied only after a failure.
        stored += int(SQUEEZED_SHARE * sum(block.kept for block in by_block))
    most = max(Counter(node.host for node in view.blocks).values())
    copies = placement.copy_count(view.members)
    return min(stored * copies * most // len(view.blocks), stored * (copies if is_one_host else 1))


def _room(view: View, of: Callable[[Opened], int]) -> int:
    """What two machines have. Copies go round the others."""
    by_machine = {node.machine: of(opened) for node, opened in view.opened.items()}
    return min(heapq.nlargest(2, by_machine.values()))


def _amount(count: int) -> str:
    return f"{count / 1e9:.1f} GB" if count >= 1e9 else f"{math.ceil(count / 1e6)} MB"
