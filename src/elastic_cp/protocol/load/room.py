"""Whether a job's blocks fit on the hosts that they were given to."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core import bounds, placement
from elastic_cp.protocol.core.records import KEPT_VERSIONS, Layout, Manifest
from elastic_cp.protocol.epochs.messages import Opened
from elastic_cp.protocol.epochs.view import Hindrance, NoRoom, TooLarge, View
from elastic_cp.protocol.load import block_placement
from elastic_cp.protocol.load.block_placement import host_memory
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import Grid, Sharding

VERSIONS_AT_ONCE = KEPT_VERSIONS + 2
"""With the best, and the one that is being written."""
POISSON_SHARE, POISSON_NUMBERS_A_ROW = 0.5, 5
"""Poisson factors are mostly zeros. Stored versions took 7 to 84% of their size, which nothing foretells, so
a new job is judged by the lesser of these."""
SQUEEZED_SHARE = 0.5
"""Of a block's bytes in memory, what its stored copy takes."""
FILES_A_BUDGET = 32
"""Private rows and copies of blocks are cut into files of which so many would fill a node's memory."""
WHOLE_BLOCK_SHARE = 0.25
"""Of a node's memory. A smaller block is stored in one file."""
BUNDLE_BYTES = 400e6
"""Of a host's memory, for each bundle of input that it reads or sends at once."""


def bundles_at_once(view: View) -> dict[str, int]:
    return {host: int(has / BUNDLE_BYTES) for host, has in host_memory(view).items()}


def _by_host(view: View, by_block: Sequence[needs.Memory]) -> dict[str, list[list[needs.Memory]]]:
    """For each of a host's nodes, what its blocks need."""
    by_host: dict[str, dict[str, list[needs.Memory]]] = defaultdict(dict)
    for node in view.members:
        by_host[node.host][node.id] = []
    for node, memory in zip(view.blocks, by_block, strict=False):
        by_host[node.host][node.id].append(memory)
    return {host: list(nodes.values()) for host, nodes in by_host.items()}


def memory_shortage(view: View, by_block: Sequence[needs.Memory], *, spills: bool = True) -> str | None:
    """Why the hosts' memory cannot hold what the placed blocks cannot spill, if so. Else it is reserved."""
    by_host, reserved = _by_host(view, by_block), {}
    for host, has in host_memory(view).items():
        wanted = least = needs.host_bytes(by_host[host], has)
        if wanted > has and spills:
            least = block_placement.least_bytes(
                by_host[host], has, in_turn=view.writer.record.layout is not None
            )
        if least > has and any(by_host[host]):
            return f"it needs {_amount(least)} of memory on {host}, which has {_amount(has, math.floor)}"
        reserved[host] = min(wanted, has)
    view.reserve(reserved)
    return None


def find_room(view: View, by_block: Sequence[needs.Memory]) -> str | None:
    """As `memory_shortage`, once the blocks that lack room have been placed where there is some."""
    view.blocks = block_placement.best(view, by_block)
    return memory_shortage(view, by_block)


def building_in_turn(view: View, by_block: Sequence[needs.Memory]) -> set[str]:
    """The hosts that have no room to build all their blocks at once."""
    by_host, memory = _by_host(view, by_block), host_memory(view).items()
    return {
        host for host, has in memory if block_placement.least_bytes(by_host[host], has, in_turn=False) > has
    }


def cut_for_spilling(
    view: View, grid: Grid, sharding: Sharding, layer_rows: Sequence[int], rows: int
) -> Sharding:
    """Where the job may not fit, private rows get many small shards, which are saved and exported in turn.

    `rows` are the input's.
    """
    mode, settings, each = grid.slice_mode, view.spec.settings, rows // grid.blocks
    is_shared_out = grid.blocks == 1 and (sharding.count > 1 or len(view.workers) > 1)
    if grid.counts[mode] < grid.blocks or is_shared_out:
        return sharding
    extent = needs.Extent(each, each, 4, tuple(layer_rows), (0,) * len(layer_rows))
    if all_fits(view, [needs.block_memory(extent, grid, settings)] * grid.blocks):
        return sharding
    count = _files(view, 4 * settings.rank * layer_rows[mode] / _least_budget(view), grid)
    per_layer = (
        count if parts == grid.blocks else own
        for parts, own in zip(grid.counts, sharding.per_layer, strict=True)
    )
    return replace(sharding, per_layer=tuple(per_layer))


def all_fits(view: View, by_block: Sequence[needs.Memory]) -> bool:
    by_host = _by_host(view, by_block)
    return all(needs.fitting_bytes(by_host[host]) <= has for host, has in host_memory(view).items())


def files_a_block(view: View, layout: Layout) -> int:
    """A copy is in memory while it is made, sent or fetched, so that of a large block is cut up."""
    share = _block_share(view, layout)
    return _files(view, share, layout.grid) if share > WHOLE_BLOCK_SHARE else 1


def pieces_a_block(view: View, layout: Layout) -> int:
    """In which its entries go to a node that may have to spill them."""
    return max(1, math.ceil(_block_share(view, layout) * FILES_A_BUDGET))


def _block_share(view: View, layout: Layout) -> float:
    return max((each.kept for each in layout.memory), default=0) / _least_budget(view)


def _least_budget(view: View) -> int:
    return min(node.memory_bytes for node in view.blocks)


def _files(view: View, share: float, grid: Grid) -> int:
    """For something of each block that takes this share of a node's memory."""
    most = bounds.most_blocks(len(view.writer.record.ranks)) // grid.blocks
    return max(1, min(math.ceil(share * FILES_A_BUDGET), most))


def _require_room_for_spills(view: View, by_block: Sequence[needs.Memory], is_loaded: bool) -> None:
    disks = {node.host: opened for node, opened in view.opened.items()}
    is_begun, memory = is_loaded or block_placement.is_begun(view), host_memory(view)
    for host, nodes in _by_host(view, by_block).items():
        blocks, free = [each for node in nodes for each in node], disks[host].free_bytes
        wanted = block_placement.spillable_bytes(blocks, is_loaded=is_loaded) - memory[host]
        has = _amount(memory[host], math.floor)
        need = f"beside {has} of memory it needs at least {_amount(wanted)} of disk on {host}"
        if wanted > (size := max(disks[host].disk_bytes, free)):
            _refuse(view, f"{need}, which holds {_amount(size, math.floor)}")
        if wanted > free and not is_begun:
            raise NoRoom(f"{need}, which does not have that much free")


def check_room(
    view: View, by_block: Sequence[needs.Memory], shape: Sequence[int], entries: int | None = None
) -> None:
    """Refuses a new job that is too large, unless nodes are missing that might make up for it.

    A disk is judged by its size. One that is only full is no fault of the job's, which waits for room.
    Blocks count once their `entries` are known, since any part of the rows may be repeats.
    """
    by_block = block_placement.settle(view, by_block, are_built=entries is not None)
    if reason := memory_shortage(view, by_block):
        reason += ". Labels, shared rows and buffers cannot be spilled; fewer nodes need less"
        _refuse(view, reason, for_good=_is_short_with_all(view, by_block))
    _require_room_for_spills(view, by_block, entries is not None)

    def version_bytes(rank: int) -> int:
        if not view.spec.settings.is_poisson:
            return needs.version_bytes(shape, rank)
        a_row = min(POISSON_SHARE * rank, POISSON_NUMBERS_A_ROW)
        return int(4 * sum(min(rows * a_row, entries or math.inf) for rows in shape))

    *earlier, largest = map(version_bytes, view.writer.record.ranks)
    wanted = _require_disks(view, sum(earlier) + _at_once(view) * largest, by_block if entries else ())
    if 0 < _room(view, lambda opened: opened.free_bytes) < wanted:
        # Disks with nothing left refuse the first file, and say why.
        raise NoRoom(
            f"files cannot be saved on two machines ({_need(wanted)}, and no two have that much free)"
        )


async def check_refusal(view: View, layout: Layout, weigh: Callable[[], Awaitable[int]]) -> None:
    """The disks have refused a version. Ends a job for which even empty ones would be too small.

    `weigh` gives the stored size of that version, for a job that has saved none.
    """
    record = view.writer.record
    kept = sum(_stored_bytes(final) for final in record.finals.values())
    a_version = _stored_bytes(record.latest) if record.latest else await weigh()
    _require_disks(view, kept + _at_once(view) * a_version, layout.memory)


def _stored_bytes(manifest: Manifest) -> int:
    return sum(file.size for file in manifest.shards.files)


def _at_once(view: View) -> int:
    return 2 if view.spec.assigns else VERSIONS_AT_ONCE


def _require_disks(view: View, versions_bytes: int, by_block: Sequence[needs.Memory]) -> int:
    """Returns the need at the job's peak, on the host with the most blocks."""
    stored, is_one_host = versions_bytes, placement.share_a_host(view.members)
    if not is_one_host:  # There, blocks are copied only after a failure.
        stored += int(SQUEEZED_SHARE * sum(block.kept for block in by_block))
    most = max(Counter(node.host for node in view.blocks).values())
    copies = placement.copy_count(view.members)
    wanted = min(stored * copies * most // len(view.blocks), stored * (copies if is_one_host else 1))
    size = _room(view, lambda opened: max(opened.disk_bytes, opened.free_bytes))
    if wanted > size:
        _refuse(view, f"{_need(wanted)}, and the disks hold {_amount(size, math.floor)}")
    return wanted


def _is_short_with_all(view: View, by_block: Sequence[needs.Memory]) -> bool:
    """Whether a whole host would lack memory even if its need fell in proportion to the nodes not in use.

    It is taken to be as well equipped as the best, since that could take its blocks.
    """
    everyone, by_host = view.cluster.members.known(), _by_host(view, by_block)
    part, nodes = len(set(view.blocks)) / len(everyone), Counter(node.host for node in everyone)
    most = max(node.memory_bytes for node in everyone)
    return any(
        part * block_placement.least_bytes(by_host[host], has, in_turn=False) > most * nodes[host]
        for host, has in host_memory(view).items()
        if len(by_host[host]) == nodes[host]
    )


def _refuse(view: View, reason: str, *, for_good: bool = False) -> None:
    has_idle_workers = len(view.workers) < sum(node.works for node in view.usable)
    if not for_good and (has_idle_workers or len(view.members) < len(view.cluster.members.nodes)):
        raise Hindrance(f"the job is too large for the nodes that can be used: {reason}")
    raise TooLarge(f"the job is too large for the cluster: {reason}")


def _need(count: int) -> str:
    return f"it needs about {_amount(count)} of disk a host"


def _room(view: View, of: Callable[[Opened], int]) -> int:
    """What two machines have. Copies go round the others."""
    by_machine = {node.machine: of(opened) for node, opened in view.opened.items()}
    return min(heapq.nlargest(2, by_machine.values()))


def _amount(count: int, rounded: Callable[[float], int] = math.ceil) -> str:
    """A need is rounded up and the room for it down, so that the two never read alike."""
    return f"{rounded(count / 1e8) / 10} GB" if count >= 1e9 else f"{rounded(count / 1e6)} MB"
