"""The coordinator's side of writing a dataset's next files."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims, compaction, lost_files, write_pace
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.removal import dropped_days, erase_steps
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, TileFile
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.stored import Named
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
    shares, handout = enumerate(zip(view.blocks, files, strict=True)), await hand_out(view, view.blocks, plan)
    found = await view.calls(
        [(node, m.FindErased(view.epoch, block, handout, own)) for block, (node, own) in shares]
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
) -> tuple[list[TileFile], lost_files.Written, list[m.Rewritten]]:
    """The next version's files of tiles and of lost rows, and what each of the placed ranges said.

    The files `with_erased` are rewritten. In those that are to be `tombstoned`, such rows are only cancelled.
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
    handout = await hand_out(view, view.blocks, plan)
    requests = [
        m.Rewrite(epoch, block, handout, folder, *own, view.reading, dataset.open_folders, defers=defers)
        for block, own in enumerate(zip(*sources, strict=True))
    ]
    calls = (
        list(zip(view.blocks, requests, strict=True))
        if plan.form.pieces
        else write_pace.spread(view, requests)
    )
    replies = await first(view.calls(calls), write_pace.follow(view, calls, can_spread=not plan.form.pieces))
    replies = await _with_present_holders(view, dataset, replies)
    if plan.form.pieces:
        erase_steps.refuse_respelled(dataset, [reply.counts for reply in replies])
    files = [
        *await _with_cancelled(
            view, folder, kept, zip((node for node, _ in calls), replies, strict=True), defers
        ),
        *(f for r in replies for f in r.files),
    ]
    if defers:  # No listing shows them yet.
        new = (file for own in files for file in own.named() if file.name.startswith(folder))
        view.inventory.holders.update({own.name: [view.by_id[own.stored.holders[0]]] for own in new})
    hashes = (*lost.kept, *(own for reply in replies for own in reply.lost_files))
    forgotten = set(dataset.lost_files).difference(lost.kept, lost.replaced)
    return files, lost_files.Written(hashes, forgotten), replies


async def _with_present_holders(
    view: View, dataset: DatasetRecord, replies: list[m.Rewritten]
) -> list[m.Rewritten]:
    def named(reply: m.Rewritten) -> Iterable[Named]:
        return filter(None, [*(own.file for own in (*reply.files, *reply.lost_files)), *reply.lists.values()])

    def anew(reply: m.Rewritten) -> m.Rewritten:
        files, lost = (
            [replace(own, file=found[own.file.name]) for own in each]
            for each in (reply.files, reply.lost_files)
        )
        lists = {name: own and found[own.name] for name, own in reply.lists.items()}
        return replace(reply, files=files, lost_files=lost, lists=lists)

    try:
        found = await claims.found_again(
            view, [file for own in replies if own.is_earlier for file in named(own)]
        )
    except Recover:
        await claims.give_up(view, dataset)
        raise
    return [anew(own) if own.is_earlier else own for own in replies]


async def _with_cancelled(
    view: View,
    folder: str,
    kept: Sequence[TileFile],
    replies: Iterable[tuple[Member, m.Rewritten]],
    defers: bool,
) -> list[TileFile]:
    """The files that still have rows, each with its new list of those that are cancelled."""
    cancelling, uncounted, lists = defaultdict(list), Counter[str](), dict[str, Named | None]()
    for node, reply in replies:
        uncounted.update(reply.cancelled)
        lists |= reply.lists
        for name in reply.cancelled.keys() - reply.lists.keys():
            cancelling[name].append(node)

    def call(number: int, file: TileFile) -> tuple[Member, m.SaveCancelled]:
        nodes, name = cancelling[file.file.name], f"{folder}/cancelled-{number}"
        addresses = tuple(dict.fromkeys(node.address for node in nodes))
        return nodes[0], m.SaveCancelled(view.epoch, name, ranges.locate_tiles(view, file), addresses, defers)

    def with_list(file: TileFile) -> TileFile:
        rows = None if file.uncounted is None else file.uncounted + uncounted[file.file.name]
        return replace(file, cancelled=lists[file.file.name], uncounted=rows)

    if calls := [call(*own) for own in enumerate(kept) if own[1].file.name in cancelling]:
        lists |= zip((request.file.file.name for _, request in calls), await view.calls(calls), strict=True)
    changed = (with_list(own) for own in kept if lists.get(own.file.name))
    return [*(own for own in kept if own.file.name not in lists), *changed]


def rows_by_day(dataset: DatasetRecord, plan: Plan, replies: Sequence[m.Rewritten]) -> dict[int, int]:
    rows = _booked(dataset, plan, replies)
    return {day: rows[day] for day in sorted(+rows) if plan.first_day is None or day >= plan.first_day}


def dropped_rows(dataset: DatasetRecord, plan: Plan, replies: Sequence[m.Rewritten]) -> int:
    """Those of the dropped days, those that readers or filters left out, and those without a date."""
    days = _booked(dataset, plan, replies).items()
    early = sum(rows for day, rows in days if plan.first_day is not None and day < plan.first_day)
    if dropped_days.refiles(dataset, plan.form.schema):  # Rows may have a date in only one of the columns.
        early += dataset.rows - sum(reply.counts.refiled for reply in replies)
    unsent = replies[0].unsent
    return early + unsent.dropped - unsent.stored + sum(reply.counts.undated for reply in replies)


def _booked(dataset: DatasetRecord, plan: Plan, replies: Sequence[m.Rewritten]) -> Counter[int]:
    """By day, with the days that are dropped."""
    rows = Counter({} if dropped_days.refiles(dataset, plan.form.schema) else dataset.rows_by_day)
    for reply in replies:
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
