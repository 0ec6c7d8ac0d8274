"""Brings one of a job's stored files to a client, from whichever node has a sound copy.

It has no time limit. The network notices a dead path, a holder its hung disk, and the leader a pause.
"""

import asyncio
import math
import weakref
from collections.abc import Iterable
from functools import partial

import numpy as np

from elastic_cp.errors import ElasticError
from elastic_cp.model.block import Array
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import first, now
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.tensor.earlier_pieces import fetched
from elastic_cp.tensor.factor_files import EarlierRows

INVENTORY_TIMEOUT_S = 5.0
_PAUSE_S = 0.25
_LISTING_LASTS_S = 2.0


class ExportStalled(ElasticError):
    """No copy of some file that the export needs can be reached."""


class _Listing:
    def __init__(self) -> None:
        self.asking, self.members, self.at = asyncio.Lock(), list[Member](), -math.inf


_listings = weakref.WeakKeyDictionary[Control, _Listing]()


async def lately_alive(control: Control) -> list[Member]:
    """For a first try. An export's many downloads share one listing, which is large on a large cluster."""
    async with (listing := _listings.setdefault(control, _Listing())).asking:
        if now() - listing.at > _LISTING_LASTS_S:
            listing.members, listing.at = await control.alive(), now()
        return listing.members


async def warm_rows(control: Control, record: JobRecord, patience: Patience) -> dict[str, EarlierRows]:
    """The rows that the job started from, by mode. They are waited for, as a version's own are."""
    warm, what = record.warm_start, f"the rows that job {record.id} was warm-started from"
    assert warm

    async def piece(number: int) -> Array:
        data = await fetch(control, record.id, warm.rows, warm.piece_files[number], what, patience)
        return stored_format.unpack(data, np.ndarray)

    data = await fetch(control, record.id, warm.rows, 0, what, patience)
    return {
        name: await fetched(mode, np.arange(len(mode.labels)), piece) if mode.piece_rows else mode
        for name, mode in stored_format.unpack(data, dict[str, EarlierRows]).items()
    }


async def fetch(
    control: Control, job: str, folder: Folder, index: int, what: str, patience: Patience
) -> Array:
    """`what` names the file to the user."""
    stored, name = folder.files[index], folder.name(index)
    alive = partial(patience.with_ledger, control.alive)

    async def from_any(holders: Iterable[Member]) -> Array | None:
        roll_call = RollCall(alive)
        for holder in holders:
            asking = ask(control.network, holder.address, Get(name, stored.checksum), math.inf)
            data: Array | None = await first(asking, roll_call.until_lost(holder.incarnation))
            if data is not None and stored_format.checksum(data) == stored.checksum:
                return data
        return None

    members = await patience.with_ledger(partial(lately_alive, control))
    holders = [member for member in members if member.id in stored.holders]
    has_searched = False
    while (data := await from_any(holders)) is None:
        await patience.with_ledger(partial(control.job, job))  # Raises if it has been deleted.
        if has_searched and patience.has_run_out:
            raise ExportStalled(f"no copy of {what} can be reached")
        await asyncio.sleep(_PAUSE_S * has_searched)
        found = await Inventory.take(control.network, await alive(), [folder.path], INVENTORY_TIMEOUT_S)
        holders, has_searched = list(found.of(name)), True
    return data
