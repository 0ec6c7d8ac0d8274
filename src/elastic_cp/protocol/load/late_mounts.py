"""Mounts that come after a node's start, and so are not in its `Member`.

A job does without an absent machine only if its mounts show that it shared the others' folder. So one node of
each machine notes new mounts in the ledger. One that goes stays noted, since it may have held input.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import Never

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Host, Member
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.load.messages import Listing

LOOK_EVERY_S = 2.0


async def keep_noting(host: Host, mount_table: Callable[[], object]) -> Never:
    registry, noted, table = Registry(host.ledger), dict(host.me.disks), object()
    while True:
        before, table = table, mount_table()
        if table != before:
            await host.threads.mounted(lambda: host.unmounted([]))  # So that a new one will be missed.
            disks = noted | dict(await host.threads.mounted(host.disks))
            if disks != noted:
                await registry.note_mounts(replace(host.me, disks=tuple(sorted(disks.items()))))
                noted = disks
        await asyncio.sleep(LOOK_EVERY_S)


async def as_last_seen(
    registry: Registry, known: Sequence[Member], answers: Mapping[str, Listing]
) -> Sequence[Member]:
    """With the noted mounts, if some machine has given no list. A note ends with the start that wrote it."""
    if all(node.machine in answers and not answers[node.machine].trouble for node in known):
        return known
    starts = {node.incarnation for node in known}
    noted = {each.machine: each.disks for each in await registry.noted_mounts() if each.incarnation in starts}
    return [replace(node, disks=noted.get(node.machine, node.disks)) for node in known]
