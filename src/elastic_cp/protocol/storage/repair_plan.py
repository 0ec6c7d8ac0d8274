"""The quickest repair: every machine sends and receives about as many bytes, since the busiest sets the time.

It pays no heed to the files' homes, and so is only for when machines vanish.
See journal/machines-that-go-and-come.md.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.storage.inventory import InTurn, Inventory, copy_to, in_parts, scattered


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
    sound: set[tuple[str, Member]],
) -> None:
    """One try for each file. A node gets one at a time, since the next loss could not call the rest back."""
    in_turn = InTurn(caller, at_once=1)

    async def copy(transfer: Transfer) -> None:
        source = found.source(transfer.name, files[transfer.name])
        others = tuple(address for address in source.addresses if address != transfer.sender.address)
        await copy_to(in_turn, transfer.target, replace(source, last=others), sound)

    for part in in_parts(files):
        await every(map(copy, plan(part, found, usable, topology)))
