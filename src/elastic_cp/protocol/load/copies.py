"""The coordinator's care for loaded blocks: having them copied, and bringing them back after a failure."""

import asyncio
import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from typing import TypeAlias

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import placement, stored_format
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused, Request
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.core.stored import UNSAVED, Folder, Stored
from elastic_cp.protocol.core.tasks import Signal, both, every, first
from elastic_cp.protocol.epochs import durability, fallbacks, thin_links
from elastic_cp.protocol.epochs.view import Recover, Stall, View, some
from elastic_cp.protocol.listing.readers import is_at_hand, note_blind
from elastic_cp.protocol.load import grid_choice, load_steps, room, shuffle_steps
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.post import grouped
from elastic_cp.protocol.storage import inventory
from elastic_cp.protocol.storage.messages import AwaitCopies, Located
from elastic_cp.protocol.storage.replication import SLOW_COPY_S
from elastic_cp.protocol.windows import ranges, tile_copies
from elastic_cp.protocol.windows.versions import job_inputs, tile_files

COPY_AFTER_S = 3.0
"""The first exchanges gain most, so they get the links to themselves if the input outlives any machine."""
UNINSURED_SHARE, LONGEST_UNINSURED_S = 0.5, 30.0
"""Of the load's time, and at most: how long the fit runs before the blocks are copied."""
CROSSING_BYTES = 2.0
"""Between zones, for each nonzero. On a thin link, copies wait for as long as they would fill it."""
COPY_AGAIN_S = 10.0
ENTER_EVERY_S_A_NODE = 0.002
"""A large cluster's record is large, so it takes the copies in fewer writes."""
SPARE_COPIES_S = 30.0
"""How long the third copies may take, before others are made in their place."""

_Call: TypeAlias = tuple[Member, Request[dict[int, Stored]]]
Saving: TypeAlias = Callable[[m.SaveBlock], _Call]
"""Who stores a block that has been assigned out, and on which request."""


class NoRoom(Stall):
    """For the whole blocks."""


async def place_blocks(view: View, layout: Layout, *, will_reassign: bool = False) -> None:
    """Places the blocks and the shards of a loaded job, or stalls it."""
    view.blocks = await places(view, layout, will_reassign=will_reassign)
    if will_reassign and not room.all_fits(view, layout.memory):
        view.blocks = await places(view, layout, will_reassign=False)
    if reason := room.find_room(view, layout.memory):
        raise NoRoom(f"too few nodes are left for the job: {reason}")
    view.place_shards(layout.sharding)


async def places(view: View, layout: Layout, *, will_reassign: bool = True) -> list[Member]:
    """For the blocks, if they stay whole. A later assignment evens out those that must be rebuilt."""
    held = defaultdict(list)
    for node, opened in view.opened.items():
        for block in opened.blocks:
            held[block].append(node)
    for block, nodes in shuffle_steps.drafted(view)[layout.grid].items():
        held.setdefault(block, list(nodes))
    for node, opened in view.opened.items():
        for block in opened.periods:
            held.setdefault(block, [node])  # It has the block's counts, and was bringing it back.
    grid, stored = layout.grid, stored_on(view)
    files = tile_files((await job_inputs(view)).sources) if grid.in_hash_order else []
    on_disk = ranges.holders(view, files, grid.blocks) if files else stored
    if will_reassign:  # Then a block that cannot be fetched stays where it is.
        on_disk = {block: nodes for block, nodes in on_disk.items() if block in stored or block not in held}
    elif view.state == "stalled" and grid.blocks >= 2 * len(view.workers):  # No survivor moves.
        working = {
            b for opened in view.opened.values() for b, period in opened.periods.items() if period.goes_on
        }
        on_disk = {block: nodes for block, nodes in on_disk.items() if block not in working}
    grid_choice.place_again(view, grid, held, on_disk)
    has_spares = len(view.workers) > grid_choice.FEW_NODES and len(set(view.blocks)) == grid.blocks
    if will_reassign and not has_spares:
        built = {block for block, node in enumerate(view.blocks) if node in held.get(block, ())}
        left = (
            dict.fromkeys(stored, 1.0)
            | dict.fromkeys(built, grid_choice.BUILT_WEIGHT)
            | grid_choice.left_to_do(view, grid)
        )
        grid_choice.spread_the_lost(view, grid, left, files)
    return view.blocks


def are_all_stored(view: View) -> bool:
    """On live nodes. A dataset's tiles are its blocks' copies."""
    grid = _layout(view).grid
    return grid.in_hash_order or len(stored_on(view)) == grid.blocks


async def bring_back(view: View, layout: Layout, skipped: Collection[int] = ()) -> None:
    """Has each placed block in its node's memory: from a copy, or else from the input.

    Those that are `skipped` stay wherever they are.
    """
    wanted: dict[Member, dict[int, tuple[Located, ...] | None]] = {
        node: {block: None for block in view.opened[node].blocks if block in skipped} for node in view.members
    }
    lost, on_disk = [], stored_on(view)
    if (folder := layout.blocks) and view.inventory.unreadable:
        sources = (await job_inputs(view)).sources
        # Any other input may be gone for good, and then an unreadable copy is the last hope.
        if all(is_at_hand(view, source) for source in sources):
            on_disk = {
                block: each
                for block, each in on_disk.items()
                if all(view.inventory.can_read(folder, file) for file in _files(view, folder, block))
            }
    for block, node in enumerate(view.blocks):
        if block in view.opened[node].blocks:
            wanted[node][block] = None
        elif block in skipped:
            continue
        elif layout.blocks and block in on_disk:
            wanted[node][block] = tuple(
                view.inventory.locate(layout.blocks, file) for file in _files(view, layout.blocks, block)
            )
        else:
            lost.append(block)
    changing = [node for node in wanted if wanted[node] != dict.fromkeys(view.opened[node].blocks)]
    builders = {view.blocks[block] for block in lost}

    async def fetch(nodes: Iterable[Member]) -> None:
        await view.each(nodes, lambda node: m.FetchBlocks(view.epoch, wanted[node]))

    await fetch(node for node in changing if node in builders or not lost)
    if not lost:
        return
    fetched = asyncio.Event()

    async def store_the_others() -> None:
        await fetch(node for node in changing if node not in builders)
        fetched.set()
        if _has_failed(view) and not room.building_in_turn(view, layout.memory):
            await store(view, [block for block, node in enumerate(view.blocks) if block in wanted[node]])
        await asyncio.Event().wait()

    # The survivors have time for it, and another failure then need not cost another reading.
    await first(both(_rebuild(view, layout, lost), fetched.wait()), store_the_others())


async def _rebuild(view: View, layout: Layout, lost: list[int]) -> None:
    """Input that is gone or changed fails no job whose blocks are stored: their holders may only be late."""
    inputs = await job_inputs(view)
    try:
        try:
            await load_steps.rebuild(view, inputs, layout, lost)
        except Refused as refusal:
            if refusal.code == "unseen":
                await note_blind(view, inputs.sources, refusal)
                raise Recover(str(refusal)) from None
            raise InputError(str(refusal)) if refusal.code == "input" else refusal from None
    except InputError as error:
        files = [layout.blocks.files[block] if layout.blocks else UNSAVED for block in lost]
        if UNSAVED in files:
            raise
        reason = (
            f"no live node has a copy of block {lost[0]}, which was on {some(files[0].holders)}, "
            "and the input cannot take its place"
        )
        raise Stall(reason, quote=f"{reason} ({error})") from None


async def copy_blocks(view: View, layout: Layout, saving: Saving | None = None) -> None:
    """Runs beside the fit. Has the nodes let go of what loading needed, and then stores the blocks.

    On one host the input is as safe as a copy would be, and most jobs meet no failure. So there the blocks
    are stored only after one, in case more follow.
    """
    loaders = [node for node in view.members if layout.epoch == view.epoch.number or view.opened[node].drafts]
    has_failed = _has_failed(view)
    await view.each(loaders, lambda _: m.EndLoading(view.epoch, keeps_chunks=has_failed))
    if placement.share_a_host(view.members) and not has_failed:
        return
    if not has_failed:
        await _until_copies_pay(view, is_assigned=bool(saving))
    await store(view, range(layout.grid.blocks), saving)
    if has_failed:
        await view.each(loaders, lambda _: m.EndLoading(view.epoch))
    if not layout.loaded:
        await _say_loaded(view)


async def _until_copies_pay(view: View, *, is_assigned: bool) -> None:
    """They insure the load, and slow the fit. A fit that ends this soon is at risk for less long without."""
    record, members = view.writer.record, view.cluster.members
    after_s, thin_s = UNINSURED_SHARE * reading_s(record), 0.0
    if _layout(view).dataset or all(own.machines is None for own in (await job_inputs(view)).sources):
        after_s = max(after_s, COPY_AFTER_S)
        if not (layout := _layout(view)).grid.in_hash_order:
            thin_s = await thin_links.crossing_s(view, CROSSING_BYTES * layout.problem.totals.nnz)
    after_s += is_assigned * record.fit_seconds  # The assignment has dropped any copies that were under way.
    await first(
        asyncio.sleep(max(min(after_s, LONGEST_UNINSURED_S), thin_s) - record.fit_seconds),
        members.changed.until(lambda: any(map(members.roster.is_drained, members.alive()))),
    )


def reading_s(record: JobRecord) -> float:
    return sum(record.seconds.get(phase, 0.0) for phase in ("shuffle", "labels", "build"))


def _has_failed(view: View) -> bool:
    return any(event.kind == "failure" for event in view.writer.record.events)


def _layout(view: View) -> Layout:
    assert view.writer.record.layout is not None
    return view.writer.record.layout


def _files(view: View, folder: Folder, block: int) -> range:
    """Those of a block's runs of slices. Every block has as many."""
    return range(block, len(folder.files), _layout(view).grid.blocks)


def stored_on(view: View) -> dict[int, list[Member]]:
    """By block, for those that are stored on a live node."""
    if (folder := _layout(view).blocks) is None:
        return {}
    of = [
        [] if file == UNSAVED else view.inventory.of(folder.name(at)) for at, file in enumerate(folder.files)
    ]
    blocks = range(_layout(view).grid.blocks)
    return {block: of[block] for block in blocks if all(of[file] for file in _files(view, folder, block))}


async def store(view: View, blocks: Iterable[int], saving: Saving | None = None) -> None:
    """Those of the blocks that have no copy. Each is entered in the ledger without waiting for the rest."""
    layout, stored = _layout(view), stored_on(view)
    if layout.grid.in_hash_order:
        return  # A dataset's tiles are their copies.
    new_path = stored_format.folder_path(view.epoch, stored_format.LAST_STEP, "blocks")
    folder = layout.blocks or Folder(
        new_path, (UNSAVED,) * layout.grid.blocks * room.files_a_block(view, layout)
    )
    waiting = [block for block in blocks if block not in stored]
    made: list[dict[int, Stored]] = []
    arrived = Signal()

    def call(block: int, attempt: int) -> _Call:
        request = m.SaveBlock(view.epoch, folder.path, block, attempt, tuple(_files(view, folder, block)))
        return saving(request) if saving else (view.blocks[block], request)

    async def save(own: list[int]) -> None:
        for block in own:
            made.append(await _save_block(view, functools.partial(call, block)))
            arrived.notify()

    async def enter(count: int) -> None:
        while count:
            await arrived.until(lambda: made)
            new, count = {at: file for files in made for at, file in files.items()}, count - len(made)
            made.clear()
            await view.writer.write(functools.partial(_with_copies, folder, new))
            for at, file in new.items():
                view.inventory.holders[folder.name(at)] = [view.by_id[holder] for holder in file.holders]
            if count:
                await asyncio.sleep(len(view.members) * ENTER_EVERY_S_A_NODE)

    by_node = grouped(waiting, lambda block: call(block, 0)[0].address)
    await every([*map(save, by_node.values()), enter(len(waiting))])


async def _save_block(view: View, call: Callable[[int], _Call]) -> dict[int, Stored]:
    attempts = itertools.count()
    while True:
        try:
            return await view.call(*call(next(attempts)))
        except Refused as refusal:
            if refusal.code != "disk":
                raise
        await _leave_for_room(view, await fallbacks.measure(view.down, view.cluster.members))
        await asyncio.sleep(COPY_AGAIN_S)


async def _leave_for_room(view: View, free: fallbacks.Room) -> None:
    """Ends the epoch if the next would have other disks to try. That is no stall, since versions fit."""
    if view.turn_to(free):
        await view.writer.write(lambda record: view.writer.noted(record, "copying blocks to other disks"))
        raise Recover


def _with_copies(empty: Folder, made: dict[int, Stored], record: JobRecord) -> JobRecord:
    assert record.layout is not None
    files = (made.get(at, file) for at, file in enumerate((record.layout.blocks or empty).files))
    return _with_layout(record, blocks=Folder(empty.path, tuple(files)))


async def _say_loaded(view: View) -> None:
    """Waits for the third copies too. With two, losing 5 machines of 512 would take both in 4% of cases."""
    layout, peers, members = _layout(view), view.down, view.cluster.members
    folders = [layout.dictionaries, *filter(None, [layout.blocks])]
    waiting = AwaitCopies(tuple(folder.path for folder in folders))
    await every(ask(peers, node.address, waiting, SPARE_COPIES_S) for node in view.members)
    warm, lists = view.writer.record.warm_start, view.writer.record.lists
    folders += filter(None, [warm.rows if warm else None, lists])
    fixed = {name: file for folder in folders for name, file in folder.saved().items()}
    replica_holders = view.share.replica_holders
    while True:
        seen, files = view.writer.record, dict(fixed)
        for manifest in filter(None, (seen.latest, *seen.finals.values())):
            files |= manifest.shards.saved()
        holders = {holder for file in files.values() for holder in file.holders}
        # A warm start and lists were saved before the job had its nodes, so they may lie on others.
        others = [node for node in members.alive() if node.id in holders and node.id not in view.by_id]
        mended, complete = await inventory.repair(
            peers,
            files,
            [*view.members, *others],
            replica_holders,
            members.known(),
            members.patience_s,
            view.topology,
        )
        view.is_insured |= complete
        if complete and (seen.version or 0) >= view.short_version:
            break
        if complete:  # A newer version has not waited for its third copies.
            await asyncio.sleep(SLOW_COPY_S)
            continue
        free, size = await fallbacks.measure(peers, members), max(file.size for file in files.values())
        if len(
            {node.machine for node in replica_holders if free.get(node, 0) >= size}
        ) < placement.copy_count(replica_holders):
            await _leave_for_room(view, free)
        await asyncio.sleep(COPY_AGAIN_S)
    await tile_copies.until_complete(view)
    await members.changed.until(lambda: not durability.can_be_raised(view))  # Or the next epoch says it.
    text = f"loaded: every block is on {placement.copy_count(replica_holders)} machines"
    await view.writer.write(
        lambda record: view.writer.noted(
            _with_layout(inventory.with_holders(record, mended), loaded=True), text
        )
    )


def _with_layout(record: JobRecord, **changes: object) -> JobRecord:
    assert record.layout is not None
    return replace(record, layout=replace(record.layout, **changes))
