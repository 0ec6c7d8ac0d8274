"""Begins an epoch from the ledger: every block on a node, and every shard as of the latest saved version."""

import asyncio
import itertools
from collections import defaultdict

from msgspec.structs import replace

from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing, placement
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.records import Folder, JobRecord, Layout
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Stall, View, by_node, some
from elastic_cp.protocol.load import loading
from elastic_cp.protocol.load.listing import fixed_inputs

COPY_BLOCKS_AFTER_S = 3.0
"""The first exchanges gain most, so they get the links to themselves if the input outlives any machine."""
COPY_BLOCKS_AGAIN_S = 10.0


def require_files(view: View, layout: Layout) -> None:
    """Stalls the job unless live nodes have all that the center is restored from."""
    record = view.writer.record
    _require(view, layout.dictionaries, "the labels of shard")
    if record.latest:
        _require(view, record.latest.shards, f"version {record.latest.version} of shard")
    elif record.warm_start:
        _require(view, record.warm_start.rows, "the warm start's part")


async def restore(view: View, layout: Layout) -> None:
    in_memory = defaultdict(list)
    for node, opened in view.opened.items():
        for block in opened.blocks:
            in_memory[block].append(node)
    count, copies = layout.grid.blocks, layout.blocks
    on_disk = {block: view.inventory.of(copies.name(block)) for block in range(count)} if copies else {}
    view.blocks = placement.place_blocks(count, view.workers, in_memory, on_disk)
    if reason := loading.shortage(view, layout.problem.shape, layout.problem.totals.nnz, layout.grid):
        raise Stall(f"too few nodes are left for the job: {reason}")
    view.place_shards(layout.sharding)

    wanted: dict[Member, dict[int, m.Located | None]] = {node: {} for node in view.members}
    lost = []
    for block, node in enumerate(view.blocks):
        if node in in_memory[block]:
            wanted[node][block] = None
        elif copies and on_disk[block]:
            wanted[node][block] = view.inventory.locate(copies, block)
        else:
            lost.append(block)
    changing = [node for node in wanted if wanted[node] != dict.fromkeys(view.opened[node].blocks)]
    fetching = view.each(changing, lambda node: m.FetchBlocks(view.epoch, wanted[node]))
    if lost:
        await fetching
        await loading.rebuild(view, await fixed_inputs(view), layout, lost)
        await serve(view, layout)
    else:
        await every([fetching, serve(view, layout)])


async def serve(view: View, layout: Layout) -> None:
    latest, warm = view.writer.record.latest, view.writer.record.warm_start
    warm_rows = view.inventory.locate(warm.rows, 0) if warm and not latest else None
    shards = by_node(view.owners)

    def request(node: Member) -> m.Serve:
        orders = {
            shard: m.ShardOrder(
                view.inventory.locate(layout.dictionaries, shard),
                view.inventory.locate(latest.shards, shard) if latest else None,
            )
            for shard in shards[node]
        }
        needs_warm = not all(map(layout.sharding.is_private, orders)) or not layout.problem.is_private(
            layout.problem.slice_mode
        )
        return m.Serve(
            view.epoch,
            layout.problem,
            layout.schema,
            layout.sharding,
            orders,
            warm_rows if needs_warm else None,
        )

    await view.each(shards, request)


async def copy_blocks(view: View, layout: Layout) -> None:
    """Stores the blocks in the background, so that a lost one need not be rebuilt from the input."""
    if placement.share_a_host(view.members) or (layout.blocks and not view.inventory.missing(layout.blocks)):
        return
    if all(source.machines is None for source in (await fixed_inputs(view)).sources):
        await asyncio.sleep(COPY_BLOCKS_AFTER_S - view.writer.record.fit_seconds)
    path = packing.folder_path(view.epoch, packing.LAST_STEP, "blocks")
    for attempt in itertools.count():
        request = m.SaveBlocks(view.epoch, path, attempt)
        try:
            replies = await view.each(view.blocks, lambda _, request=request: request)  # type: ignore[misc]
            break
        except Refused as refusal:
            if refusal.code != "disk":
                raise
        await asyncio.sleep(COPY_BLOCKS_AGAIN_S)
    folder = view.folder(path, replies.values())

    def commit(record: JobRecord) -> JobRecord:
        assert record.layout is not None
        return replace(record, layout=replace(record.layout, blocks=folder))

    await view.writer.write(commit)


def _require(view: View, folder: Folder, what: str) -> None:
    if missing := view.inventory.missing(folder):
        holders = folder.files[missing[0]].holders
        more = f" (nor of {some(missing[1:])})" if len(missing) > 1 else ""
        raise Stall(f"no live node has a copy of {what} {missing[0]}, last held by {some(holders)}{more}")
