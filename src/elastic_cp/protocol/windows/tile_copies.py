"""Tiles stand for the copies of a fit's blocks, so the fit is `loaded` only once they have theirs."""

import asyncio

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.windows.versions import job_inputs, tile_files

LOOK_EVERY_S = 5.0


async def until_complete(view: View) -> None:
    """The dataset's repair makes them. Nothing is asked if the epoch has already found enough."""
    members, copies = view.cluster.members, placement.copy_count(view.share.replica_holders)

    async def wanting(names: list[str], found: Inventory) -> list[str]:
        alive = set(members.alive())
        return await view.cluster.host.threads.quick(
            lambda: [
                name
                for name in names
                if len({node.machine for node in found.of(name) if node in alive}) < copies
            ]
        )

    if view.writer.record.pin is None:
        return
    tiles = tile_files((await job_inputs(view)).sources)
    names, found = [file.name for own in tiles for file in own.named()], view.inventory
    while names := await wanting(names, found):
        await asyncio.sleep(LOOK_EVERY_S)
        found = await Inventory.for_files(view.down, members.alive(), names, 2 * members.patience_s)
