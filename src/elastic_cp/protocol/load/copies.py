"""The coordinator's care for loaded blocks: having them copied, and bringing them back after a failure."""

import asyncio
import itertools
from collections import defaultdict

from msgspec.structs import replace

from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing, placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Folder, JobRecord, Layout
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Stall, View
from elastic_cp.protocol.load import loading, room, shuffling
from elastic_cp.protocol.load.listing import fixed_inputs
from elastic_cp.protocol.storage import inventory

COPY_AFTER_S = 3.0
"""The first exchanges gain most, so they get the links to themselves if the input outlives any machine."""
COPY_AGAIN_S = 10.0
SPARE_COPIES_S = 30.0
"""How long the third copies may take, before others are made in their place."""


def place_blocks(view: View, layout: Layout) -> None:
    """Places the blocks and the shards of a loaded job, or stalls it."""
    held = defaultdict(list)
    for node, opened in view.opened.items():
        for block in opened.blocks:
            held[block].append(node)
    for block, nodes in shuffling.drafted(view)[layout.grid].items():
        held.setdefault(block, list(nodes))
    count, copies = layout.grid.blocks, layout.blocks
    on_disk = {block: view.inventory.of(copies.name(block)) for block in range(count)} if copies else {}
    view.blocks = placement.place_blocks(count, view.workers, held, on_disk)
    if reason := room.memory_shortage(view, layout.memory):
        raise Stall(f"too few nodes are left for the job: {reason}")
    view.place_shards(layout.sharding)


async def bring_back(view: View, layout: Layout) -> None:
    """Has each placed block in its node's memory: from a copy, or else from the input."""
    wanted: dict[Member, dict[int, m.Located | None]] = {node: {} for node in view.members}
    lost = []
    for block, node in enumerate(view.blocks):
        if block in view.opened[node].blocks:
            wanted[node][block] = None
        elif layout.blocks and view.inventory.of(layout.blocks.name(block)):
            wanted[node][block] = view.inventory.locate(layout.blocks, block)
        else:
            lost.append(block)
    changing = [node for node in wanted if wanted[node] != dict.fromkeys(view.opened[node].blocks)]
    await view.each(changing, lambda node: m.FetchBlocks(view.epoch, wanted[node]))
    if lost:
        await loading.rebuild(view, await fixed_inputs(view), layout, lost)


async def copy_blocks(view: View, layout: Layout) -> None:
    """Runs beside the fit. Has the nodes let go of what loading needed, and then stores the blocks.

    On one host the input is as safe as a copy would be, and most jobs meet no failure. So there the blocks
    are stored only after one, in case more follow.
    """
    await view.each(
        (node for node in view.members if layout.epoch == view.epoch.number or view.opened[node].drafts),
        lambda _: m.EndLoading(view.epoch),
    )
    has_failed = any(event.kind == "failure" for event in view.writer.record.events)
    if placement.share_a_host(view.members) and not has_failed:
        return
    if not layout.blocks or view.inventory.missing(layout.blocks):
        if not has_failed and all(source.machines is None for source in (await fixed_inputs(view)).sources):
            await asyncio.sleep(COPY_AFTER_S - view.writer.record.fit_seconds)
        folder = await _save_blocks(view)
        await view.writer.write(lambda record: _with_layout(record, blocks=folder))
    if not layout.loaded:
        await _say_loaded(view)


async def _save_blocks(view: View) -> Folder:
    path = packing.folder_path(view.epoch, packing.LAST_STEP, "blocks")
    for attempt in itertools.count():
        request = m.SaveBlocks(view.epoch, path, attempt)
        try:
            replies = await view.each(view.blocks, lambda _, request=request: request)  # type: ignore[misc]
            break
        except Refused as refusal:
            if refusal.code != "disk":
                raise
        await asyncio.sleep(COPY_AGAIN_S)
    return view.folder(path, replies.values())


async def _say_loaded(view: View) -> None:
    """Waits for the third copies too. With two, losing 5 machines of 512 would take both in 4% of cases."""
    layout, peers, members = view.writer.record.layout, view.cluster.peers, view.cluster.members
    assert layout is not None and layout.blocks is not None
    folders = (layout.dictionaries, layout.blocks)
    waiting = m.AwaitCopies(tuple(folder.path for folder in folders))
    await every(ask(peers, node.address, waiting, SPARE_COPIES_S) for node in view.members)
    files = {folder.name(index): file for folder in folders for index, file in enumerate(folder.files)}
    while True:
        mended, complete = await inventory.repair(
            peers, files, view.members, view.members, members.patience_s
        )
        if complete:
            break
        await asyncio.sleep(COPY_AGAIN_S)
    text = f"loaded: every block is on {placement.copy_count(view.members)} machines"
    await view.writer.write(
        lambda record: view.writer.noted(
            _with_layout(inventory.with_holders(record, mended), loaded=True), text
        )
    )


def _with_layout(record: JobRecord, **changes: object) -> JobRecord:
    assert record.layout is not None
    return replace(record, layout=replace(record.layout, **changes))
