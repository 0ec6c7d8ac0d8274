"""Which of a dataset's files an add reads again. Each is known by its place in the notes.

Rules:
- A file that had rows in an unloaded week is read again, and only its rows of such weeks are stored.
- A row that is no longer stored must still supersede its key. So beside a file whose rows are to be stored,
  each later file that may have such a row is read again. With `--order COLUMN` no file is later, so only
  those that are known to have superseded some of its rows are.
- Under `--no-reverts`, so is a file before a late one, if it has lost rows to a file after that.
- A week is back once those files are read, once other files have given each day as many rows as it had, or
  on the user's word.
- After a drop is taken back, each file is read again when it is next named, for its rows of those days.
  A week in which it lost rows waits for that, or for the user's word.
- So it is after `--settled-before`, for the hashes of its rows that have lost.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from datetime import date
from itertools import product

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.add import file_order
from elastic_cp.protocol.changes.add.paths import feed_of, named_by
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.view import some
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.counts import UNDATED
from elastic_cp.tensor.source import BY_ADD, InputOptions
from elastic_cp.tensor.stored.columns import sunday_of, week_of
from elastic_cp.tensor.stored.range_rewrite import Plan


def without_week(dataset: DatasetRecord, week: int, added: Sequence[Added]) -> DatasetRecord:
    """The same object if it has nothing of that week."""
    if not (gone := {own.inputs for own in dataset.tile_files if week_of(own.first_day) == week}):
        return dataset
    between = set[int]().union(*(range(len(added))[slice(*own)] for own in gone))
    files = {at for at in between if (weeks := added[at].weeks) is None or week in weeks}
    rows = {day: rows for day, rows in dataset.rows_by_day.items() if week_of(day) == week}
    others = {day: rows for day, rows in dataset.unloaded_rows.items() if week_of(day) != week}
    return replace(
        dataset,
        tile_files=tuple(own for own in dataset.tile_files if week_of(own.first_day) != week),
        rows_by_day={day: count for day, count in dataset.rows_by_day.items() if day not in rows},
        unloaded=dataset.unloaded | {week: tuple(sorted(files.union(dataset.unloaded.get(week, ()))))},
        unloaded_rows=others if week in dataset.unloaded else others | rows,
    )


def undropped(dataset: DatasetRecord, notes: Notes, first: date | None) -> tuple[DatasetRecord, Notes]:
    """The same objects unless that day was dropped."""
    if not (first and dataset.before and first < dataset.before):
        return dataset, notes
    end, has_key = day_of(dataset.before), dataset.schema and dataset.schema.key
    added = [replace(own, lacks_before=max(own.lacks_before or end, end)) for own in notes.added]
    for at, own in enumerate(added):  # Once some files are back, their tiles may seem to have the others too.
        if own.undated_day is None and not has_key and _may_lack_undated(dataset, at, own, day_of(first)):
            last = sunday_of(max(own.weeks or [0])) if any(own.weeks or ()) else end
            added[at] = replace(own, undated_day=min(last, end - 1))
    unread = defaultdict[int, tuple[int, ...]](tuple)
    for at, own in enumerate(added):
        is_whole = dataset.cut_files is not None and at not in dataset.cut_files
        for week in {*own.cut_weeks, *(week for week in own.weeks or () if week <= week_of(end) - is_whole)}:
            if week_of(day_of(first)) <= week <= week_of(end - 1):
                unread[week] += (at,)
    unread |= {week: tuple(sorted({*own, *unread[week]})) for week, own in dataset.unrefilled.items()}
    return replace(dataset, before=first, cut_files=None, unrefilled=dict(unread)), replace(
        notes, added=tuple(added)
    )


def unguarded(notes: Notes, old: DatasetRecord, new: DatasetRecord) -> Notes:
    """The same object unless `--settled-before` has ended the question about some days."""
    if new.unhashed_before >= old.unhashed_before:
        return notes
    first = week_of(new.unhashed_before) - 1
    added = (
        replace(own, lacks_hashes=True) if max(own.weeks or [first]) >= first else own for own in notes.added
    )
    return replace(notes, added=tuple(added))


def to_refill(dataset: DatasetRecord, added: Sequence[Added], numbers: Collection[int]) -> dict[int, int]:
    """Those that lack rows since a drop was taken back, each with the first day that it has."""
    first = day_of(dataset.before or date.min)
    return {at: end for at in numbers if (end := added[at].lacks_before) and end > first}


def to_read(
    dataset: DatasetRecord,
    notes: Notes,
    new: Sequence[str],
    given: Collection[int],
    options: InputOptions,
    listed: Collection[str] = (),
) -> list[int]:
    """Of the `given` files, which are in already. `new` has the paths of those whose rows all count.

    A file that is not given, though its folder is `listed`, has been deleted. A fit of the folder would lack
    it too, so it holds up only a late file of its own feed.
    """
    added, lacking = notes.added, dataset.lacking
    restored = lacking.intersection(given).union(to_refill(dataset, added, given))
    unhashed = {at for at in given if added[at].lacks_hashes}
    if not ((new or restored) and dataset.schema and dataset.schema.key):
        return sorted(restored | unhashed)
    if dataset.reverts is False and to_refill(dataset, added, given) and not options.allow_overlap:
        _require_the_corrected(dataset, added, given)
    paths = [] if options.order == BY_ADD else list(new)
    paths = sorted([*paths, *(added[at].place for at in restored if not added[at].follows_earlier)])
    first_table = min((at for at in restored if added[at].is_table), default=len(added))
    first_of_feed = {feed_of(path): path for path in reversed(paths)}
    first_restored, is_named = min(restored, default=len(added)), named_by(listed)

    def preceded_by(at: int) -> str | None:
        """An input that is to be stored, and whose rows this one would supersede."""
        own = added[at]
        if at > (earlier := first_restored if own.follows_earlier else first_table):
            return added[earlier].name(earlier)
        if own.follows_earlier or not paths:
            return None
        is_deleted = at not in given and is_named(own.path)
        first = first_of_feed.get(feed_of(own.place), own.place) if is_deleted else paths[0]
        return first if first < own.place else None

    gone = incomplete(dataset, notes)
    if options.order_column:
        pairs = ((at, rival) for at in restored for rival in file_order.winners(added, at, by_column=True))
        rivals = {rival: added[at].name(at) for at, rival in pairs if rival in gone}
    else:
        rivals = {at: own for at in gone if (own := preceded_by(at))}
    if (absent := sorted(rivals.keys() - given)) and not options.allow_overlap:
        later = some([added[at].name(at) for at in absent])
        way = (
            "Add a week's tables again from the last back"
            if any(added[at].is_table for at in lacking.intersection(absent))
            else "Name those files in this add too"
            if restored
            else "Name those files in this add too; or say --order added once if later adds count"
        )
        raise InputError(
            f"{rivals[absent[0]]} comes before {later}, of which dataset {dataset.name} no longer has every "
            f"row, so it cannot tell which rows they correct. {way}; "
            "or say --allow-overlap if the rows that are gone correct none"
        )
    repeated = file_order.repeated_across(added, given, paths) if dataset.reverts is False else set()
    return sorted(restored | unhashed | repeated | (rivals.keys() & given))


def _require_the_corrected(dataset: DatasetRecord, added: Sequence[Added], given: Collection[int]) -> None:
    """The drop took their hashes, so only their rows tell an old copy from a correction."""
    first = week_of(day_of(dataset.before or date.min))
    for at, end in to_refill(dataset, added, {*range(len(added))} - {*given}).items():
        if added[at].is_corrected and any(first <= own <= week_of(end) for own in added[at].weeks or [first]):
            raise InputError(
                f"{added[at].name(at)} has rows that were corrected and then dropped, so only it can tell "
                "their old copies. Name all files of those days in this add, or say --allow-overlap"
            )


def incomplete(dataset: DatasetRecord, notes: Notes) -> set[int]:
    """The files that may have a row that supersedes its key, and is no longer stored."""
    may_be_any, count = notes.erases_outside_key(dataset), len(notes.added)
    return dataset.lacking.union(range(count if may_be_any else min(count, dataset.dropped_from)))


def with_weeks(files: Sequence[Added], written: Collection[tuple[int, int]]) -> tuple[Added, ...]:
    """`written` has numbers of files, each with a week in which a change has stored some of its rows."""
    noted = list(files)
    for at, week in written:
        if (weeks := noted[at].weeks) is not None and week not in weeks:
            noted[at] = replace(noted[at], weeks=tuple(sorted((*weeks, week))))
    return tuple(noted)


def with_cuts(files: Sequence[Added], cut: Collection[tuple[int, int]]) -> tuple[Added, ...]:
    """`cut` is as in the counts."""
    noted = list(files)
    for at, week in cut:
        noted[at] = replace(noted[at], cut_weeks=tuple(sorted({*noted[at].cut_weeks, week})))
    return tuple(noted)


def cut_files(
    dataset: DatasetRecord, before: date | None, cut: Collection[tuple[int, int]], count: int
) -> tuple[int, ...] | None:
    """After a change that keeps the days from `before`, of so many files. Earlier tiles have gone unread."""
    if before is None or before == dataset.before:
        return dataset.cut_files
    week = week_of(first := day_of(before))
    earlier = dataset.cut_files if dataset.before and week_of(day_of(dataset.before)) == week else ()
    gone = (own for own in dataset.tile_files if own.last_day < first and week_of(own.first_day) == week)
    files = {at for at, own in cut if own == week}.union(*(range(count)[slice(*own.inputs)] for own in gone))
    return None if earlier is None or not count else tuple(sorted(files.union(earlier)))


def weeks_to_store(
    dataset: DatasetRecord, numbers: Collection[int], added: Sequence[Added] = ()
) -> dict[int, list[int]]:
    weeks = {at: [week for week, own in dataset.unloaded.items() if at in own] for at in numbers}
    for at, end in to_refill(dataset, added, numbers if added else ()).items():
        day, first = added[at].undated_day, day_of(dataset.before or date.min)
        if _may_lack_undated(dataset, at, added[at], first) if day is None else first <= day < end:
            weeks[at].append(int(week_of(UNDATED)))
    return weeks


def _may_lack_undated(dataset: DatasetRecord, number: int, file: Added, first_day: int) -> bool:
    """Earlier releases noted no day for those rows. Without a key, any that are stored would count twice."""
    undated = (own.inputs for own in dataset.tile_files if week_of(own.first_day) == week_of(UNDATED))
    if dataset.schema and dataset.schema.key:
        return True
    is_kept = not file.weeks or max(file.weeks) >= week_of(first_day)
    return bool(is_kept) and not any(low <= number < high for low, high in undated)


def undated_days(again: Mapping[int, Collection[int]], added: Sequence[Added]) -> dict[int, int]:
    """Of the files whose rows without a time return, and are to be dropped as they were."""
    return {
        at: day for at, own in again.items() if week_of(UNDATED) in own and (day := added[at].undated_day)
    }


def as_read(files: Sequence[Added], stored: int, plan: Plan, last_day: int) -> list[Added]:
    """The first so many `files` were `stored` before the add, which has this last day."""
    noted = [*files[:stored], *(replace(own, undated_day=last_day) for own in files[stored:])]
    for at, weeks in plan.again.items():
        are_new = plan.ranks is None and week_of(UNDATED) in weeks  # With a key, stored ones keep their day.
        day = plan.undated_days.get(at, last_day) if are_new else noted[at].undated_day
        noted[at] = replace(noted[at], lacks_before=None, undated_day=day, lacks_hashes=False)
    return noted


def after(
    dataset: DatasetRecord, read: Collection[int], first_day: int | None, dropped_from: int
) -> DatasetRecord:
    """With what it knows of its files after a change. `dropped_from` is that of the rewritten rows."""
    ends, unloaded = [dataset.dropped_from, dropped_from], {}
    if first_day is not None:
        ends += (own.inputs[1] for own in dataset.tile_files if own.last_day < first_day)
    for week, own in dataset.unloaded.items():
        left = tuple(number for number in own if number not in read)
        if left and first_day is not None and week < week_of(first_day):
            ends.append(left[-1] + 1)
        elif left:
            unloaded[week] = left
    untouched = {week for week, own in unloaded.items() if own == dataset.unloaded[week]}
    rows = {
        day: count
        for day, count in dataset.unloaded_rows.items()
        if week_of(day) in untouched and (first_day is None or day >= first_day)
    }
    kept = (week for week in dataset.unrefilled if first_day is None or week >= week_of(first_day))
    unread = {week: left for week in kept if (left := tuple(sorted({*dataset.unrefilled[week]} - {*read})))}
    return replace(dataset, dropped_from=max(ends), unloaded=unloaded, unrefilled=unread, unloaded_rows=rows)


def without_refilled(
    dataset: DatasetRecord, earlier: Mapping[int, int], erased: Mapping[int, int], said: int | None
) -> DatasetRecord:
    """A week that has come back from a new export no longer waits for its old files.

    By day, it had the `earlier` rows before the add, which may be late ones, and the add has left out the
    `erased`. Only exact counts tell, since any surplus could stand for rows that are missing.
    """
    back, now, then = {said}, dataset.rows_by_day, dataset.unloaded_rows
    for late, gone in product(({}, earlier), ({}, erased)):
        differ = (day for day in then if then[day] != now.get(day, 0) - late.get(day, 0) + gone.get(day, 0))
        back |= {int(week_of(day)) for day in then} - {int(week_of(day)) for day in differ}
    return replace(
        dataset,
        unloaded={week: own for week, own in dataset.unloaded.items() if week not in back},
        unrefilled={week: own for week, own in dataset.unrefilled.items() if week != said},
        unloaded_rows={day: rows for day, rows in dataset.unloaded_rows.items() if week_of(day) not in back},
    )
