"""Which of a dataset's files an add reads again. Each is known by its place in the notes.

Rules:
- A file that had rows in an unloaded week is read again, and only its rows of such weeks are stored.
- A row that is no longer stored must still supersede its key. So beside a file whose rows are to be stored,
  each later-named file that may have such a row is read again.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.changes.ordering import THEN
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.view import some
from elastic_cp.tensor.stored.rewriting import week_of


def without_week(dataset: DatasetRecord, week: int, added: int) -> DatasetRecord:
    """`added` is the number of its files. The same object if it has nothing of that week."""
    if not (gone := [own for own in dataset.tile_files if week_of(own.first_day) == week]):
        return dataset
    files = {*dataset.unloaded.get(week, ())}.union(*(range(added)[slice(*own.inputs)] for own in gone))
    return replace(
        dataset,
        tile_files=tuple(own for own in dataset.tile_files if week_of(own.first_day) != week),
        rows_by_day={day: rows for day, rows in dataset.rows_by_day.items() if week_of(day) != week},
        unloaded=dataset.unloaded | {week: tuple(sorted(files))},
    )


def to_read(
    dataset: DatasetRecord, notes: Notes, new: Sequence[str], given: Collection[int], *, allow_overlap: bool
) -> list[int]:
    """Of the `given` files, which are in already. `new` has what the others sort as."""
    lacking = {number for own in dataset.unloaded.values() for number in own}
    restored = lacking.intersection(given)
    places = [(own.sorts_as, number) for number, own in enumerate(notes.added)]
    first = min([*((own, len(places)) for own in new), *(places[at] for at in restored)], default=None)
    if first is None or not (dataset.schema and dataset.schema.key):
        return sorted(restored)
    in_key = {column.source.lower() for column in dataset.schema.key}
    may_be_any = any(name.lower() not in in_key for name in notes.erased)
    rivals = {
        number
        for number, place in enumerate(places)
        if place >= first and (may_be_any or number < dataset.dropped_from or number in lacking)
    }
    if (absent := sorted(rivals.difference(given))) and not allow_overlap:
        names = [
            own.file.path if own.after is None else f"input {at} (a table)"
            for at, own in enumerate(notes.added, 1)
        ]
        own, later = [*names, first[0].rpartition(THEN)[2]][first[1]], some([names[at] for at in absent])
        has_tables = any(notes.added[at].after is not None for at in lacking.intersection(absent))
        way = (
            "Add a week's tables again from the last back"
            if has_tables
            else "Name those files in this add too"
        )
        raise InputError(
            f"{own} comes before {later}, of which dataset {dataset.name} no longer has every row, so it "
            f"cannot tell which rows they correct. {way}; "
            "or say --allow-overlap if the rows that are gone correct none"
        )
    return sorted(restored | rivals.intersection(given))


def weeks_to_store(dataset: DatasetRecord, numbers: Collection[int]) -> dict[int, list[int]]:
    return {at: [week for week, own in dataset.unloaded.items() if at in own] for at in numbers}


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
    return replace(dataset, dropped_from=max(ends), unloaded=unloaded)
