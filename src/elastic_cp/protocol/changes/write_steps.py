"""The coordinator's side of writing a dataset's next files."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims, compaction, lost_files, write_pace
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.removal import dropped_days, erase_steps
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, TileFile
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.epochs.handouts import hand_out
from elastic_cp.protocol.epochs.view import Recover, View
from elastic_cp.protocol.windows import ranges
from elastic_cp.tensor.audit.findings import require_equal
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.counts import last_usual_day
from elastic_cp.tensor.input.columns import date_column
from elastic_cp.tensor.stored.range_rewrite import Plan


async def find_erased(view: View, dataset: DatasetRecord, plan: Plan, change: Change) -> tuple[set[str], int]:
    """The names of the files that an erasure must rewrite, and how many of its labels none of them has."""
    if not change.erases:
        return set(), 0
    files = await ranges.located_by_range(view, dataset.tile_files, len(view.blocks))
    shares = write_pace.spread(view, files)
    handout = await hand_out(view, (own.node for own in shares), plan)
    found = await view.calls(
        [(node, m.FindErased(view.epoch, block, handout, own, part)) for node, block, part, own in shares]
    )
    absent = await view.cluster.host.threads.compute(
        lambda: erase_steps.count_absent(dataset, change, [own.met for own in found])
    )
    return {name for own in found for name in own.files}, absent


async def write(
    view: View,
    dataset: DatasetRecord,
    plan: Plan,
    *,
    with_erased: Collection[str],
    matches: bool,
    tombstoned: Collection[str] = (),
    erases: bool = False,
    defers: bool = False,
    has_rows: asyncio.Event | None = None,
) -> tuple[list[TileFile], lost_files.Written, m.Rewritten]:
    """The next version's files of tiles and of lost rows, and what the placed ranges said together.

    The files `with_erased` are rewritten. In those that are to be `tombstoned`, such rows are only cancelled.
    An add makes its requests ready during the shuffle, and sends them once it `has_rows`.
    """
    epoch, folder, count = view.epoch, dataset.claim_folder, len(view.blocks)
    plan = replace(plan, stored_rows=dataset.rows, refiles=dropped_days.refiles(dataset, plan.form.schema))
    plan = replace(plan, last_day=last_usual_day(dataset.rows_by_day, plan.today) or plan.first_day or 0)
    replaced, kept, others = await view.cluster.host.threads.compute(
        lambda: _sorted_out(view, dataset, plan, with_erased)
    )
    kept = [replace(own, is_tombstoned=True) if own.file.name in tombstoned else own for own in kept]
    lost = lost_files.sorted_out(dataset, plan, view.inventory.of, erases=erases, lacks_room=bool(tombstoned))
    sources = (
        await ranges.located_by_range(view, replaced, count),
        await ranges.located_by_range(view, others if matches else (), count),
        await ranges.located_by_range(view, [own for own in kept if own.file.name in tombstoned], count),
        await ranges.located_by_range(view, [*lost.kept, *lost.replaced] if plan.form.pieces else (), count),
        await ranges.located_by_range(view, lost.replaced, count),
    )
    handout = await hand_out(view, view.blocks if plan.form.pieces else view.workers, plan)
    requests = [
        m.Rewrite(epoch, block, handout, folder, *own, view.reading, dataset.open_folders, defers=defers)
        for block, own in enumerate(zip(*sources, strict=True))
    ]
    calls = (
        list(zip(view.blocks, requests, strict=True))
        if plan.form.pieces
        else write_pace.in_parts(view, requests)
    )
    if has_rows:
        await has_rows.wait()
    reply = await first(view.total(calls), write_pace.follow(view, calls, can_spread=not plan.form.pieces))
    if reply.earlier:
        reply = await _with_present_holders(view, dataset, reply)
    if plan.form.pieces:
        erase_steps.refuse_respelled(dataset, reply.counts)
    files = [*await _with_cancelled(view, folder, kept, reply, defers), *reply.files]
    if defers:  # No listing shows them yet.
        new = (file for own in files for file in own.named() if file.name.startswith(folder))
        view.inventory.holders.update({own.name: [view.by_id[own.stored.holders[0]]] for own in new})
    hashes = (*lost.kept, *reply.lost_files)
    forgotten = set(dataset.lost_files).difference(lost.kept, lost.replaced)
    return files, lost_files.Written(hashes, forgotten), reply


async def _with_present_holders(view: View, dataset: DatasetRecord, reply: m.Rewritten) -> m.Rewritten:
    def anew(files: list[TileFile]) -> list[TileFile]:
        return [replace(own, file=found.get(own.file.name, own.file)) for own in files]

    try:
        found = await claims.found_again(view, reply.earlier)
    except Recover:
        await claims.give_up(view, dataset)
        raise
    lists = {name: own and found.get(own.name, own) for name, own in reply.lists.items()}
    return replace(reply, files=anew(reply.files), lost_files=anew(reply.lost_files), lists=lists)


async def _with_cancelled(
    view: View, folder: str, kept: Sequence[TileFile], reply: m.Rewritten, defers: bool
) -> list[TileFile]:
    """The files that still have rows, each with its new list of those that are cancelled."""
    cancelling, lists = defaultdict(list), dict(reply.lists)
    for name, node in reply.unlisted:
        cancelling[name].append(view.by_id[node])

    def call(number: int, file: TileFile) -> tuple[Member, m.SaveCancelled]:
        nodes, name = cancelling[file.file.name], f"{folder}/cancelled-{number}"
        addresses = tuple(dict.fromkeys(node.address for node in nodes))
        return nodes[0], m.SaveCancelled(view.epoch, name, ranges.locate_tiles(view, file), addresses, defers)

    def with_list(file: TileFile) -> TileFile:
        rows = None if file.uncounted is None else file.uncounted + reply.cancelled[file.file.name]
        return replace(file, cancelled=lists[file.file.name], uncounted=rows)

    if calls := [call(*own) for own in enumerate(kept) if own[1].file.name in cancelling]:
        lists |= zip((request.file.file.name for _, request in calls), await view.calls(calls), strict=True)
    changed = (with_list(own) for own in kept if lists.get(own.file.name))
    return [*(own for own in kept if own.file.name not in lists), *changed]


def rows_by_day(dataset: DatasetRecord, plan: Plan, reply: m.Rewritten) -> dict[int, int]:
    rows = _booked(dataset, plan, reply)
    return {day: rows[day] for day in sorted(+rows) if plan.first_day is None or day >= plan.first_day}


def dropped_rows(dataset: DatasetRecord, plan: Plan, reply: m.Rewritten) -> int:
    """Those of the dropped days, those that readers or filters left out, and those without a date."""
    days = _booked(dataset, plan, reply).items()
    early = sum(rows for day, rows in days if plan.first_day is not None and day < plan.first_day)
    if dropped_days.refiles(dataset, plan.form.schema):  # Rows may have a date in only one of the columns.
        early += dataset.rows - reply.counts.refiled
    return early + reply.unsent.dropped - reply.unsent.stored + reply.counts.undated


def _booked(dataset: DatasetRecord, plan: Plan, reply: m.Rewritten) -> Counter[int]:
    """By day, with the days that are dropped."""
    rows = Counter({} if dropped_days.refiles(dataset, plan.form.schema) else dataset.rows_by_day)
    rows.update(reply.counts.rows_by_day)
    require_equal("the rows that were taken from days that lacked them", (-rows).total(), 0)
    return rows


def _sorted_out(
    view: View, dataset: DatasetRecord, plan: Plan, with_erased: Collection[str]
) -> tuple[list[TileFile], list[TileFile], list[TileFile]]:
    """The files that are replaced, those that are kept, and the latter with those that are dropped whole."""
    files = dataset.tile_files
    replaced = {own for own in files if plan.refiles or own.file.name in with_erased}
    if (first_day := plan.first_day) is not None and not plan.refiles:
        if not date_column.is_in_doubt(plan.form.schema):  # Otherwise their other dates must be looked at.
            files = tuple(own for own in files if own.last_day >= first_day)
        is_new = dataset.before is None or first_day > day_of(dataset.before)
        replaced.update(own for own in files if own.first_day < first_day and (is_new or not own.is_undated))
    if plan.form.pieces:
        due = compaction.due(files)
        replaced.update(own for own in due if all(view.inventory.of(file.name) for file in own.named()))
    return (
        [own for own in files if own in replaced],
        [own for own in files if own not in replaced],
        [own for own in dataset.tile_files if own not in replaced],
    )
