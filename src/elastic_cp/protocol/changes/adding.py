"""An add's own steps: fixing its new files, bringing their rows to the ranges, and judging them."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.changes import notes as notes_of
from elastic_cp.protocol.changes import ordering, rereading
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.spellings import stored_lists
from elastic_cp.protocol.core.datasets import Changed, DatasetRecord
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import Superseded, View, some
from elastic_cp.protocol.listing import inputs as listing
from elastic_cp.protocol.load import gridding, judging, shuffling
from elastic_cp.protocol.windows.versions import existing
from elastic_cp.tensor.input.reading import merge_schemas
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import VOCABULARY_BYTES, VOCABULARY_LABELS, Survey, estimate_sizes
from elastic_cp.tensor.repeats.verdict import DEVIATIONS, SUSPECT_SHARE
from elastic_cp.tensor.scatter.row_format import Settling
from elastic_cp.tensor.stored import schemas
from elastic_cp.tensor.stored.columns import stored_form
from elastic_cp.tensor.stored.rewriting import Counts

RECENT_FILES = 1000
SHORT_LABELS = 20_000
"""Where no column has more, any of them will do as the long one."""


async def fixed_files(view: View, dataset: DatasetRecord, notes: Notes) -> tuple[Inputs | None, Notes]:
    """None if no file is new. The notes lack only the new files themselves."""
    read = existing(dataset.name, dataset)[1] if dataset.exists else None
    if inputs := await view.cluster.registry.inputs(view.writer.record):
        if not inputs.sources:  # The job has been deleted.
            raise Superseded
        if (inputs.dataset and inputs.dataset.version) != (read and read.version):
            raise InputError(
                f"dataset {dataset.name} was deleted or changed under this add; add the files again"
            )
        return inputs, ordering.with_paths(notes, dict(inputs.moved))
    sources, claimed = await listing.listed(view)
    new, old, notes = await notes_of.new_among(view, dataset.name, notes, sources)
    named = [] if "from_memory" in view.spec.notes else [source.file.path for source in new]
    allow_overlap = view.spec.options.allow_overlap
    present, moved = dict[int, str](), dict[int, str]()
    if view.spec.options.key and view.spec.change and "from_memory" not in view.spec.notes:
        present = {number: source.file.path for number, source in old.items()}
        moved = ordering.new_paths(notes.added, present, view.spec.change.moved)
        notes = ordering.with_paths(notes, moved)
        places = ordering.places(notes.added, named)
        new = [replace(source, place=places.get(source.file.path)) for source in new]
        named = [places.get(path, path) for path in named]
    again = rereading.to_read(dataset, notes, named, old, allow_overlap=allow_overlap)
    new = [*(old[number] for number in again), *new]
    paths = {source.file.path for source in new}
    found = await listing.described(
        view, new, claimed, [own for own in sources if own.file.path not in paths]
    )
    begun = Changed(job=view.epoch.job, version=dataset.version, files_passed_over=len(sources) - len(new))
    await view.writer.write(lambda record: replace(record, changed=begun))
    if not (found or read):
        raise InputError(f"{some([source.file.path for source in sources])}: there are no entries")
    if read and not any(own.modes for _, own in found):
        return None, notes
    schemas.refuse_dates_among_times(found, dataset.schema)
    options = replace(view.spec.options, day_starts=None) if read else view.spec.options  # That is settled.
    schema = merge_schemas([*notes.described, *found], options)
    schema = replace(schema, is_one_table=all(own.is_one_table for _, own in found))
    if read and (schema.value or "").lower() != (read.schema.value or "").lower():
        has = f"its values in {read.schema.value!r}" if read.schema.value else "no values, and counts rows"
        theirs = f"the column {schema.value!r}" if schema.value else "no such column"
        raise InputError(f"dataset {dataset.name} has {has}, but {found[0][0].path} has {theirs}")
    notes = replace(notes, described=(*notes.described, *(own for own in found if own[1].modes))[-1:])
    if read:
        schema = schemas.for_adding(schema, read.schema, read.long_mode)
    else:
        schemas.refuse_unused_format(schema, view.spec.options)
    return await listing.fix(view, new, schema, read, tuple(present), tuple(moved.items())), notes


async def place(view: View, dataset: DatasetRecord, inputs: Inputs) -> tuple[Grid, dict[int, Labels]]:
    """The ranges that the rows go to, and the vocabularies with which they travel."""
    survey = None if dataset.exists else await gridding.survey(view, inputs)
    if not (survey or dataset.exists):
        raise judging.no_entries(view, inputs)
    long_mode = _choose_long_mode(inputs, survey) if survey else dataset.long_mode
    rows = dataset.rows + shuffling.rows_of(inputs)
    grid = gridding.place_ranges(view, inputs.schema, long_mode, dataset.tile_files, rows)
    gridding.check_least_room(view, inputs, grid)
    if survey:
        return grid, gridding.vocabularies(view, grid, survey)
    return grid, {} if shuffling.drafted(view)[grid] else await _stored_vocabularies(view, dataset)


def _choose_long_mode(inputs: Inputs, survey: Survey) -> int:
    schema, sizes = inputs.schema, estimate_sizes(survey, shuffling.rows_of(inputs))
    labelled = sorted(
        (at for at, mode in enumerate(schema.modes) if not mode.time_part), key=lambda at: -sizes[at]
    )
    if not labelled:
        raise InputError("a dataset needs a column of labels, such as cards, beside its times")
    for at in labelled if sizes[labelled[0]] <= SHORT_LABELS else labelled[:1]:
        if stored_form(schema, at).settling != Settling.ADD_EQUALS:
            return at
    longest = schema.modes[labelled[0]].source
    key = ",".join([longest, *(column.source for column in schema.key)])
    raise InputError(f"a dataset's key must include its long column, {longest!r}; say --key {key}")


async def _stored_vocabularies(view: View, dataset: DatasetRecord) -> dict[int, Labels]:
    """The short lists of the largest recent file, in place of a survey."""
    at_hand = [own for own in dataset.tile_files if all(view.inventory.of(file.name) for file in own.named())]
    if not (at_hand and dataset.schema):
        return {}
    largest = max(at_hand[-RECENT_FILES:], key=lambda own: own.rows)
    _, lists = await stored_lists(view, dataset.schema, dataset.long_mode, largest)
    return {
        mode: own
        for mode, own in lists.items()
        if own.text is not None and len(own) <= VOCABULARY_LABELS and len(own.text) <= VOCABULARY_BYTES
    }


def file_of_piece(inputs: Inputs | None, numbers: Sequence[int]) -> Array:
    pieces = [source.file.pieces for source in shuffling.in_order(inputs)] if inputs else []
    return np.repeat(np.array(numbers, np.int64), pieces)


def ranks(files: Sequence[Added]) -> Array:
    return np.argsort(sorted(range(len(files)), key=lambda at: files[at].sorts_as)).astype(np.int32)


def refuse_stored_rows(name: str, inputs: Inputs, counts: Sequence[Counts]) -> None:
    """The earlier files may be gone, so only the stored columns can be compared."""
    pieces, shared = shuffling.pieces_of(inputs), Counter[int]()
    for own in counts:
        shared.update(own.equal_to_stored)
    for piece, rows in shared.most_common():
        file = pieces[piece][0].file
        if rows > max(SUSPECT_SHARE * file.rows, min(DEVIATIONS**2, file.rows - 1)):
            raise InputError(
                f"{file.path}: {rows:,} of its rows equal rows that dataset {name} has, "
                "in every column that it keeps, and would count twice. Say --allow-overlap if all count; "
                "or begin a dataset with --key, in which the last of each key counts"
            )
