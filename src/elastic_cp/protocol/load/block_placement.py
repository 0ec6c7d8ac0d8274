"""Finds a placing of a job's blocks for which the hosts have room. See journal/placing-by-room.md.

Rules:
- Blocks are first placed evenly, and near their copies. Only those that lack room there are moved.
- If no placing of a load's blocks fits, the tensor is cut anew: for all workers, or for those of the hosts
  that had room. Only when no such cut is left to try is the job too large.
- Once a job is loaded, a node needs room to build only one block. It spills the others meanwhile.
- A disk that is full, or has refused spills, is avoided until it is emptied, but only if the others have
  ample room. Else the job waits for it, and fills no further disks.
"""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import astuple, replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.epochs import fallbacks
from elastic_cp.protocol.epochs.allocation import Lessons
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.tensor.layout import needs

LEAST_TILE_SHARE = 0.4
"""Of the estimate for tiles. Sorted integers take about this much, and raw taps all of it or more."""
AMPLE = 3
"""Times all that blocks could spill. Their copies and versions need the disk too."""


def host_memory(view: View) -> Counter[str]:
    memory: Counter[str] = Counter()
    for node in view.members:
        memory[node.host] += node.memory_bytes
    return memory


def spillable_bytes(blocks: Sequence[needs.Memory], *, is_loaded: bool) -> int:
    """The least that they take of a host's memory and disk together."""
    fitting = sum(each.kept * is_loaded + each.rows_mb * 1e6 / 2 for each in blocks)
    return int(max(fitting, LEAST_TILE_SHARE * 1e6 * sum(each.tiles_mb for each in blocks)))


def least_bytes(nodes: Sequence[Sequence[needs.Memory]], has_bytes: int, *, in_turn: bool) -> int:
    """The peak of a host's nodes if they spill all they can. `in_turn`: each builds one block at a time."""

    def of(blocks: Sequence[needs.Memory]) -> list[needs.Memory]:
        least = sorted((each.least() for each in blocks), key=lambda each: -each.building)
        if in_turn:
            least[1:] = (replace(each, building=0) for each in least[1:])
        return least

    return needs.host_bytes(list(map(of, nodes)), has_bytes)


def is_begun(view: View) -> bool:
    """Then the job's own spills may be what fills a disk."""
    return any(opened.drafts or opened.key_drafts for opened in view.opened.values())


def settle(view: View, by_block: Sequence[needs.Memory], *, are_built: bool) -> Sequence[needs.Memory]:
    """Gives a load's blocks room if there is any, and returns the best figures for their needs.

    Ends the epoch if the tensor must be cut anew, or if blocks that are built must move.
    """
    known, count = _lessons(view).needs, len(by_block)
    if are_built or count not in known:
        known[count] = by_block
    placed = best(view, known[count])
    if is_given_up(view, count) or (are_built and placed != view.blocks):
        raise Recover
    view.blocks = placed
    return known[count]


def best(view: View, by_block: Sequence[needs.Memory]) -> list[Member]:
    """Each block's node. They stay as they are placed if no placing fits."""
    if not by_block:  # The oldest stored layouts do not say what their blocks need.
        return view.blocks
    if _is_ample(view, by_block, max(Counter(view.blocks).values())):
        return view.blocks
    for spares_disks in (True, False):
        hosts = _Hosts(view, by_block, spares_disks=spares_disks)
        if placed := hosts.moved(view.blocks) or hosts.afresh():
            return placed
    return view.blocks


def has_no_room(view: View, count: int) -> bool:
    """Whether so many blocks are known to fit in no placing."""
    if (by_block := _lessons(view).needs.get(count)) is None:
        return False
    is_ample = _is_ample(view, by_block, math.ceil(count / len(view.workers)))
    return not is_ample and _Hosts(view, by_block, spares_disks=True).afresh() is None


def _is_ample(view: View, by_block: Sequence[needs.Memory], a_node: int) -> bool:
    """Whether all nodes have the memory for so many of the largest. It spares a whole placing."""
    largest = needs.Memory(*map(max, zip(*map(astuple, by_block), strict=True)))
    nodes = Counter(node.host for node in view.members)
    kinds = {(nodes[host], has) for host, has in host_memory(view).items()}
    fit = (needs.host_bytes([[largest] * a_node] * count, has) <= has for count, has in kinds)
    return not _lessons(view).failed_spills and all(fit)


def is_given_up(view: View, count: int) -> bool:
    """Whether a cut into so many blocks is to make way for another."""
    return not view.spec.grid and has_no_room(view, count) and bool(workers_to_cut_for(view))


def workers_to_cut_for(view: View) -> list[Member]:
    """Empty if every cut is known not to fit."""
    lessons = _lessons(view)
    choices = itertools.chain([view.workers], (roomy(view, by_block) for by_block in lessons.needs.values()))
    for workers in filter(None, choices):
        if (count := lessons.cuts.get(_ids(workers))) is None or not has_no_room(view, count):
            return workers
    return []


def roomy(view: View, by_block: Sequence[needs.Memory]) -> list[Member]:
    """The workers that could each take the largest block."""
    return _Hosts(view, by_block, spares_disks=True).roomy()


def note_cut(view: View, workers: Sequence[Member], count: int) -> None:
    _lessons(view).cuts[_ids(workers)] = count


def _ids(nodes: Iterable[Member]) -> frozenset[str]:
    return frozenset(node.id for node in nodes)


def _lessons(view: View) -> Lessons:
    """A refusal is reported an epoch late, so it is judged by the room that the disk had then."""
    lessons = view.cluster.allocation.lessons(view.epoch.job)
    if lessons.epoch == view.epoch.number:
        return lessons
    lessons.epoch, failed = view.epoch.number, lessons.failed_spills
    for node, opened in view.opened.items():
        free = opened.free_bytes
        if opened.could_not_spill or node.id in failed:
            failed[node.id] = min(free, failed.get(node.id, free), lessons.free_bytes.get(node.id, free))
            if fallbacks.has_grown(free, failed[node.id]):
                del failed[node.id]
        lessons.free_bytes[node.id] = free
    return lessons


class _Hosts:
    """What the view's hosts have room for, of blocks with these needs."""

    def __init__(self, view: View, by_block: Sequence[needs.Memory], *, spares_disks: bool) -> None:
        self._view, self._by_block, self._memory = view, by_block, host_memory(view)
        self._nodes = Counter(node.host for node in view.members)
        has_spills = view.writer.record.layout or is_begun(view)
        self._disk_bytes = {
            node.host: max(opened.free_bytes, opened.disk_bytes if has_spills else 0)
            for node, opened in view.opened.items()
        }
        self._avoided = self._without_disks() if spares_disks else set()

    def roomy(self) -> list[Member]:
        """Those of the hosts that could give each of their workers the largest block."""
        largest = max(range(len(self._by_block)), key=self._size)
        by_host: dict[str, list[tuple[Member, int]]] = defaultdict(list)
        for node in (workers := self._view.workers):
            by_host[node.host] += [] if node.id in self._avoided else [(node, largest)]
        able = {node for own in by_host.values() if self._fit(own) for node, _ in own}
        return [node for node in workers if node in able]

    def afresh(self) -> list[Member] | None:
        return self.moved(placement.place_blocks(len(self._by_block), self._view.workers, {}, {}))

    def moved(self, placed: Sequence[Member]) -> list[Member] | None:
        """A host keeps what it has room for. The rest go to the least busy nodes with room, largest first."""
        placed, by_host, homeless = list(placed), defaultdict(list), []
        for block, node in enumerate(placed):
            by_host[node.host].append((node, block))
        for own in by_host.values():
            own.sort(key=lambda pair: not self._holds(*pair))
            homeless += [block for node, block in own if node.id in self._avoided]
            own[:] = [(node, block) for node, block in own if node.id not in self._avoided]
            while not self._fit(own):
                homeless.append(own.pop()[1])
        if not homeless:
            return placed
        load = Counter(node for own in by_host.values() for node, _ in own)
        order = [node for node in placement.spread(self._view.workers) if node.id not in self._avoided]
        takers = sorted((load[node], at) for at, node in enumerate(order))
        for block in sorted(homeless, key=self._size, reverse=True):
            # A node that has had no room for one is not asked again, so the work does not square.
            while takers and not self._can_take(
                [*by_host[(node := order[takers[0][1]]).host], (node, block)]
            ):
                heapq.heappop(takers)
            if not takers:
                return None
            placed[block] = node
            by_host[node.host].append((node, block))
            heapq.heapreplace(takers, (takers[0][0] + 1, takers[0][1]))
        return placed

    def _without_disks(self) -> set[str]:
        view, failed = self._view, _lessons(self._view).failed_spills
        largest = max(self._by_block, key=lambda own: spillable_bytes([own], is_loaded=True))
        each, by_host = len(self._by_block) / len(view.workers), Counter(node.host for node in view.workers)
        full = {
            host
            for host, own in by_host.items()
            if not self._has_disk(host, [largest] * math.ceil(each * own))
        }
        others = [node for node in view.workers if node.id not in failed and node.host not in full]
        if not others:
            return set()
        a_block = AMPLE * (largest.kept + 1e6 * (largest.tiles_mb + largest.rows_mb))
        a_node, by_host = (
            a_block * math.ceil(len(self._by_block) / len(others)),
            Counter(own.host for own in others),
        )
        is_ample = all(a_node * by_host[node.host] <= view.opened[node].free_bytes for node in others)
        return set(_ids(view.workers) - _ids(others)) if is_ample else set()

    def _has_disk(self, host: str, blocks: Sequence[needs.Memory]) -> bool:
        return spillable_bytes(blocks, is_loaded=False) - self._memory[host] <= self._disk_bytes[host]

    def _can_take(self, placed: Sequence[tuple[Member, int]]) -> bool:
        blocks = [self._by_block[block] for _, block in placed]
        return self._has_disk(placed[0][0].host, blocks) and self._fit(placed)

    def _fit(self, placed: Sequence[tuple[Member, int]]) -> bool:
        """Blocks on the nodes of one host."""
        if not placed:
            return True
        host, by_node = placed[0][0].host, defaultdict(list)
        for node, block in placed:
            by_node[node.id].append(self._by_block[block])
        has, idle = self._memory[host], self._nodes[host] - len(by_node)
        is_loaded = self._view.writer.record.layout is not None
        return least_bytes([*by_node.values(), *[()] * idle], has, in_turn=is_loaded) <= has

    def _holds(self, node: Member, block: int) -> bool:
        opened = self._view.opened[node]
        return block in opened.blocks or bool(opened.drafts and block in opened.drafts.receipts)

    def _size(self, block: int) -> int:
        least = self._by_block[block].least()
        return max(least.building, least.kept + least.fitting)
