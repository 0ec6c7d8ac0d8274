"""Notes the mounts below a machine's data folders as they come, so that each is missed if it goes."""

import asyncio
import os
from collections.abc import Collection, Iterable
from typing import Never

from elastic_cp import objects
from elastic_cp.protocol.core.ports import Host
from elastic_cp.protocol.core.records import Mounts
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import every
from elastic_cp.tensor.input.access import is_within

LOOK_EVERY_S = 2.0


async def watch_mounts(host: Host) -> None:
    """Each folder is watched by itself, since following its links can hang."""
    await every(_watch(host, each.path) for each in host.declared.folders if not objects.is_url(each.path))


async def _watch(host: Host, folder: str) -> Never:
    seen, declared = set[str](), {each.path for each in host.declared.folders}
    while True:
        points = host.mounts().keys() - declared
        if points - seen:
            real = await host.threads.mounted(lambda: os.path.realpath(folder))
            if new := points_below([real], points - seen):
                await note_mounts(Registry(host.ledger), host.me.machine, new)
        seen = points
        await asyncio.sleep(LOOK_EVERY_S)


def points_below(folders: Collection[str], points: Iterable[str]) -> set[str]:
    below = (point for point in points if any(is_within(point, each) for each in folders))
    return set(filter(str.isprintable, below)).difference(folders)


async def forget_mounts(registry: Registry, machine: str, points: Collection[str]) -> None:
    def without(note: Mounts) -> Mounts:
        return Mounts(sources={point: own for point, own in note.sources.items() if point not in points})

    await registry.change_mounts(machine, without)


async def note_mounts(registry: Registry, machine: str, points: Iterable[str]) -> None:
    """From now on they are missed if they are bare."""
    new = dict.fromkeys(sorted(points), "")
    await registry.change_mounts(machine, lambda note: Mounts(sources=note.sources | new))
