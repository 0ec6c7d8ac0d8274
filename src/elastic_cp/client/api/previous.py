"""What the result of a warm start keeps of the earlier result, for its report."""

import asyncio
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import numpy as np

from elastic_cp.client.results.folder import previous_file
from elastic_cp.client.results.synced import write_synced
from elastic_cp.errors import Stalled
from elastic_cp.model.block import Array
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.exporting import INVENTORY_TIMEOUT_S
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Folder, JobRecord
from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.tensor import factor_files, left_out
from elastic_cp.tensor.factor_files import EarlierRows

_FETCH_TIMEOUT_S = 30.0
_PAUSE_S = 0.25


async def keep_previous(
    control: Control, record: JobRecord, modes: list[str], folder: Path, patience: Patience
) -> None:
    """Writes the rows that the job started from. They are waited for, as the version's own are."""
    assert record.spec and record.warm_start
    if not modes:
        return
    options, data = record.spec.options, await _fetch(control, record.id, record.warm_start.rows, patience)
    for mode, earlier in packing.unpack(data, dict[str, EarlierRows]).items():
        if mode in modes:
            labels, rows = earlier.labels, earlier.rows
            for listed in (listed for name, listed in options.leave_out if name == mode):
                found = left_out.among(labels.to_arrow(), listed, but_for_zeros=options.strip_zeros)
                labels, rows = labels.take(kept := np.flatnonzero(~found)), rows[kept]
            if not len(labels):
                continue
            rank, label_type = rows.shape[1], "int64" if labels.text is None else "string"
            (path := previous_file(folder, mode)).parent.mkdir(exist_ok=True)
            write_synced(
                path, factor_files.render(labels, label_type, rows, np.ones(rank), tuple(range(rank)))
            )


async def _fetch(control: Control, job: str, rows: Folder, patience: Patience) -> Array:
    (stored,), name, alive = rows.files, rows.name(0), partial(patience.with_ledger, control.alive)

    async def from_any(holders: Iterable[Member]) -> Array | None:
        roll_call = RollCall(alive)
        for holder in holders:
            asking = ask(control.network, holder.address, Get(name, stored.checksum), _FETCH_TIMEOUT_S)
            data: Array | None = await first(asking, roll_call.until_lost(holder.incarnation))
            if data is not None and packing.checksum(data) == stored.checksum:
                return data
        return None

    holders = [member for member in await alive() if member.id in stored.holders]
    has_searched = False
    while (data := await from_any(holders)) is None:
        await patience.with_ledger(partial(control.job, job))  # Raises if it has been deleted.
        if has_searched and patience.has_run_out:
            raise Stalled(f"no copy of the rows that job {job} was warm-started from can be reached")
        await asyncio.sleep(_PAUSE_S * has_searched)
        found = await Inventory.take(control.network, await alive(), [rows.path], INVENTORY_TIMEOUT_S)
        holders, has_searched = list(found.of(name)), True
    return data
