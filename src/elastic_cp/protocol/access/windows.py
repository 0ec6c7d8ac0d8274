"""How a client finds some days of a dataset, and reads its lists, without a job."""

import asyncio
import math
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from elastic_cp.errors import Stalled
from elastic_cp.model.block import Array
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import INVENTORY_TIMEOUT_S
from elastic_cp.protocol.core import label_files, stored_format
from elastic_cp.protocol.core.datasets import DatasetRecord, awaiting_reopen
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.core.tasks import first, now
from elastic_cp.protocol.jobs.messages import WhyUnready
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.protocol.windows.versions import existing, readable, tile_files, window_of
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.source import InputOptions

T = TypeVar("T")

READY_WITHIN_S, ASK_AGAIN_S = 15.0, 0.5


class FoundWindow(NamedTuple):
    record: DatasetRecord
    inputs: Inputs
    options: InputOptions
    """Completed from the dataset's."""
    inventory: Inventory


async def find_window(control: Control, name: str, given: InputOptions) -> FoundWindow:
    """Raises Unreachable if no running node has one of its files."""
    await _until_ready(control, name)
    record, _ = existing(name, await control.registry.dataset(name))
    inputs, options = window_of(name, record := await with_lists(control, record), given)
    files = [file for own in tile_files(inputs.sources) for file in own.named()]
    inventory = await _find(control, files)
    assert inputs.dataset is not None
    inputs = replace(inputs, dataset=replace(inputs.dataset, options=replace(record.options, unknown=None)))
    return FoundWindow(record, readable(inputs, inventory), options, inventory)


async def _until_ready(control: Control, name: str) -> None:
    """A restore may have undone erasures. If no leader answers, the record must show none."""
    deadline, why = now() + READY_WITHIN_S, None
    while (answer := await control.ask_leader(WhyUnready(name))) != "":
        why = answer or why
        if now() > deadline or not (why or await control.alive()):
            if why or existing(name, await control.registry.dataset(name))[0].is_unconfirmed:
                raise Stalled(why or awaiting_reopen(name))
            return
        await asyncio.sleep(ASK_AGAIN_S)


async def with_lists(control: Control, record: DatasetRecord) -> DatasetRecord:
    """The whole record of a bare one. Raises Unreachable if no running node has its lists."""
    options = record.options
    if record.lists:
        options = label_files.unpack(await _read(control, record.lists), label_files.Lists).put_in(options)
    if record.outages:
        options = replace(options, unknown=await read_whole(control, record.outages, Unknown))
    return replace(record, options=options)


async def until_whole(control: Control, record: DatasetRecord, timeout_s: float) -> DatasetRecord:
    """As `with_lists`, but it waits for their holders, and takes any later version."""
    deadline = now() + timeout_s
    while True:
        try:
            return await with_lists(control, record)
        except Unreachable as error:
            if now() > deadline:
                raise Stalled(str(error)) from None
        await asyncio.sleep(ASK_AGAIN_S)
        record, _ = existing(record.name, await control.registry.dataset(record.name))


async def read_whole(control: Control, file: Named, kind: type[T]) -> T:
    return stored_format.unpack(await _read(control, file), kind)


async def _read(control: Control, file: Named) -> Array:
    request, roll_call = Get(file.name, file.stored.checksum), RollCall(control.alive)
    for holder in (await _find(control, [file])).of(file.name):
        asking = ask(control.network, holder.address, request, math.inf)
        data: Array | None = await first(asking, roll_call.until_lost(holder.incarnation))
        if data is not None and stored_format.checksum(data) == request.checksum:
            return data
    raise _out_of_reach(file)


async def _find(control: Control, files: Sequence[Named]) -> Inventory:
    names, alive = [file.name for file in files], await control.alive()
    inventory = await Inventory.for_files(control.network, alive, names, INVENTORY_TIMEOUT_S)
    inventory.holders.update({name: inventory.damaged(name) for name in names if not inventory.of(name)})
    for file in (file for file in files if not inventory.of(file.name)):
        raise _out_of_reach(file)
    return inventory


def _out_of_reach(file: Named) -> Unreachable:
    holders = ", ".join(file.stored.holders)
    return Unreachable(
        f"no running node has a copy of a dataset's file, last held by {holders}. If the copies are damaged, "
        "within two minutes they are mended or `elastic-cp dataset show` says what to do"
    )
