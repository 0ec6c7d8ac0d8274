"""The quickest repair: every machine sends and receives about as many bytes, since the busiest sets the time.

It pays no heed to the files' homes, and so is only for when machines vanish.
See journal/machines-that-go-and-come.md.
"""

import asyncio
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.core.watchdog import SLOWEST_BYTES_PER_S
from elastic_cp.protocol.core.watched_disk import SILENT_S, GetDiskWait
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.storage.inventory import Inventory, in_parts, scattered
from elastic_cp.protocol.storage.messages import Copy, ListFolders

ASK_DISK_EVERY_S = 1.0


class Transfer(NamedTuple):
    name: str
    sender: Member
    target: Member


def plan(
    files: Mapping[str, Stored], found: Inventory, usable: Sequence[Member], topology: Topology
) -> Iterator[Transfer]:
    """One more copy of each file, on a machine that lacks it. The largest are placed first."""
    moved, sent, can_be_used = Counter[str](), Counter[str](), set(usable)
    for name, file in files.items():
        for holder in found.of(name):
            moved[holder.machine] += file.size // len(found.of(name))
    for name in sorted(files, key=lambda name: -files[name].size):
        holders = found.of(name)
        machines = {holder.machine for holder in holders}
        others = [node for node in scattered(name, usable) if node.machine not in machines]
        if not (holders and others):
            continue
        others.sort(key=lambda node: moved[node.machine])
        target = next((node for node in others if topology.are_spread([*holders, node])), others[0])
        sender = min(
            holders, key=lambda node: (node not in can_be_used, node.zone != target.zone, sent[node.machine])
        )
        moved[target.machine] += files[name].size
        sent[sender.machine] += files[name].size
        yield Transfer(name, sender, target)


async def copy_once(
    caller: Caller,
    files: Mapping[str, Stored],
    found: Inventory,
    usable: Sequence[Member],
    topology: Topology,
    on_copy: Callable[[str, Member], None],
) -> None:
    """A node gets one file at a time, since the next loss could not call the rest back.

    If a disk refuses or stands still, its files go to the others, and those that it was to send are left.
    """
    turns = defaultdict[Member, asyncio.Lock](asyncio.Lock)
    targets, hung = list(usable), set[Member]()

    async def copy(name: str, sender: Member, target: Member) -> bool:
        """False if another target should be tried."""
        source = found.source(name, files[name])
        source = replace(source, last=tuple(each for each in source.addresses if each != sender.address))
        async with turns[target]:
            if target in targets and sender not in hung:
                try:
                    watches = (_until_hung(caller, end, name, files[name].size) for end in (sender, target))
                    at_fault = await first(caller.call(target.address, Copy(source)), *watches)
                except (Refused, Unreachable) as error:
                    if isinstance(error, Refused) and error.code != "disk":
                        return True
                    at_fault = target
                if at_fault is None:
                    on_copy(name, target)
                    return True
                targets.remove(target) if at_fault == target else hung.add(sender)
        return sender in hung

    for part in in_parts(files):
        while transfers := list(plan(part, found, targets, topology)):
            are_done = await every(itertools.starmap(copy, transfers))
            part = {
                own.name: part[own.name] for own, done in zip(transfers, are_done, strict=True) if not done
            }


async def _until_hung(caller: Caller, node: Member, name: str, size: int) -> Member:
    """A listing gives the disk something to answer."""
    folder, _, own = name.rpartition("/")
    while True:
        await asyncio.sleep(ASK_DISK_EVERY_S)
        await ask(caller, node.address, ListFolders((folder,), starts=(own,)), ASK_DISK_EVERY_S)
        wait = await ask(caller, node.address, GetDiskWait(), ASK_DISK_EVERY_S)
        if wait and max(wait.silent_s, wait.writing_s - size / SLOWEST_BYTES_PER_S) >= SILENT_S:
            return node
