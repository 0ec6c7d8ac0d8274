"""An add's own steps: writing its plan, and choosing the ranges that its rows go to."""

from collections.abc import Awaitable, Sequence
from functools import partial
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.add import file_order, files_read_again, identity, row_identity
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.changes.verdicts import spellings
from elastic_cp.protocol.core.datasets import Changed, DatasetRecord, Recognized
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.epochs import job_lists
from elastic_cp.protocol.epochs.view import Superseded, View, some
from elastic_cp.protocol.listing import inputs as listing
from elastic_cp.protocol.load import grid_choice, row_checks, shuffle_steps
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.protocol.windows.versions import existing
from elastic_cp.tensor.input.batch_reader import merge_schemas
from elastic_cp.tensor.input.columns.agreement import Found
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import VOCABULARY_BYTES, VOCABULARY_LABELS, Survey, estimate_sizes
from elastic_cp.tensor.scatter.row_format import Settling
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.stored import facts, schemas
from elastic_cp.tensor.stored.columns import columns_of, stored_form

RECENT_FILES = 1000
SHORT_LABELS = 20_000
"""Where no column has more, any of them will do as the long one."""

Listed: TypeAlias = tuple[list[Source], set[Manifest]]
Listing: TypeAlias = Awaitable[Inputs | Listed]


async def listed(view: View) -> Inputs | Listed:
    """A change's files, unless the ledger has its plan. It needs no claim, and so can run beside that."""
    if not view.spec.inputs:
        return [], set()
    return await job_lists.inputs(view) or await listing.listed(view)


async def planned(
    view: View, dataset: DatasetRecord, notes: Notes, found: Listing
) -> tuple[Inputs | None, Notes, bool]:
    """The add's plan, or None if no file is to be read; the notes by it; and whether they need saving."""
    inputs: Inputs | None
    if isinstance(plan := await found, Inputs):
        inputs, recognized = plan, Recognized()
    else:
        inputs, recognized = await _write_plan(view, dataset, notes, *plan)
    if inputs:
        if not inputs.sources:  # The job has been deleted.
            raise Superseded
        if (inputs.dataset and inputs.dataset.version) != (dataset.version if dataset.exists else None):
            raise InputError(
                f"dataset {dataset.name} was deleted or changed under this add; add the files again"
            )
        if inputs.recognized is None:  # In format 3 the plan did not say which files are read again.
            known, read = enumerate(notes.added), {own.file.path for own in inputs.sources}
            inputs = replace(
                inputs, recognized=Recognized(again={own.path: at for at, own in known if own.path in read})
            )
        recognized = inputs.recognized or recognized
    paths = [own.file.path for own in (inputs.sources if inputs else ())]
    paths += [*recognized.paths.values(), *(path for pair in recognized.moves for path in pair)]

    def as_found() -> tuple[Notes, bool]:
        stored = notes.revealed(paths, dataset.salt)
        added = identity.relocated(stored.added, recognized)
        is_news = identity.is_news(stored.added, added, has_key=bool(view.spec.options.key))
        return replace(stored, added=added), is_news

    return inputs, *await view.cluster.host.threads.compute(as_found)


async def _write_plan(
    view: View, dataset: DatasetRecord, notes: Notes, sources: list[Source], claimed: set[Manifest]
) -> tuple[Inputs | None, Recognized]:
    """Writes none if there is nothing to read. An earlier epoch's may have landed meanwhile, and stands."""
    read, options = existing(dataset.name, dataset)[1] if dataset.exists else None, view.spec.options
    # The listing knows no options, so it takes a lone line for a header.
    empty = {own.file.path for own in sources if not (own.file.rows or (options.columns and own.file.size))}
    moves = (path for pair in (view.spec.change.moved if view.spec.change else ()) for path in pair)
    hidden, paths = notes.added, [*(own.file.path for own in sources), *moves]
    paths += await file_order.beside_hidden(view, notes, sources)
    notes = await view.going_through(sources, partial(notes.revealed, paths, dataset.salt))
    emptied = await identity.trimmed_to_nothing(
        view, dataset, notes, [s for s in sources if s.file.path in empty]
    )
    candidates = [own for own in sources if own.file.path not in empty]
    wanted, recognized = await _to_read(view, dataset, notes, candidates, emptied)
    if notes.added is not hidden:  # A later epoch has no listing, and gets the erased words from the plan.
        now = enumerate(zip(hidden, identity.relocated(notes.added, recognized), strict=True))
        listed = set(paths)
        revealed = {at: new.path for at, (old, new) in now if old.path != new.path and new.path in listed}
        recognized = replace(recognized, paths=revealed | recognized.paths)
    looked_at = empty | {source.file.path for source in wanted}
    found = await listing.described(
        view,
        [own for own in sources if own.file.path in looked_at],
        claimed,
        [own for own in sources if own.file.path not in looked_at],
    )
    has_rows = bool(wanted) and any(own.modes for _, own in found)
    passed_over = len(sources) - len(wanted) * has_rows
    begun = Changed(job=view.epoch.job, version=dataset.version, files_passed_over=passed_over)
    await view.writer.write(lambda record: replace(record, changed=begun))
    if not (found or read):
        raise InputError(f"{some([source.file.path for source in sources])}: there are no entries")
    schema = await view.going_through(found, lambda: _merged(dataset, notes, found, options))
    if read:
        if not has_rows:
            return await job_lists.inputs(view), recognized
        schema = schemas.for_adding(schema, _stored_columns(read.schema, notes), read.long_mode)
        schema = await spellings.with_stored_clocks(view, dataset, schema, notes.has_all_facts)
    inputs = listing.as_inputs(view, wanted, schema, read, recognized)
    return await job_lists.fix_inputs(view, inputs), recognized


def _merged(dataset: DatasetRecord, notes: Notes, found: Found, options: InputOptions) -> Schema:
    """The one schema of the files, which must agree with each other and with the stored ones."""
    schemas.refuse_dates_among_times(found, dataset.schema)
    if dataset.schema is None:
        schemas.refuse_unused_format(schema := merge_schemas(found, options), options)
        return schema
    with spellings.advice_for_later_adds(dataset):
        return facts.merged_with_stored(dataset.name, _stored_columns(dataset.schema, notes), found, options)


def _stored_columns(columns: Schema, notes: Notes) -> Schema:
    return columns if notes.has_all_facts else facts.with_precision(columns, by_minute=True)


async def _to_read(
    view: View, dataset: DatasetRecord, notes: Notes, sources: Sequence[Source], emptied: set[int]
) -> tuple[list[Source], Recognized]:
    """The new files, and those that are read again. The `emptied` are named, but have nothing to read."""
    options, is_table = view.spec.options, "from_memory" in view.spec.notes
    if is_table:
        named, recognized = await identity.of_table(view, dataset, notes.added, sources), Recognized()
        new = [] if named else list(sources)
    else:
        named, new, recognized = await identity.of_files(view, dataset, notes, sources)

    def choose() -> tuple[list[Source], Recognized]:
        now, paths = (
            replace(notes, added=identity.relocated(notes.added, recognized)),
            [own.file.path for own in new],
        )
        again = files_read_again.to_read(
            dataset, now, [] if is_table else paths, emptied.union(named), options, view.spec.inputs
        )
        numbers = {named[at].file.path: at for at in sorted({*again, *recognized.edited}) if at in named}
        lacking = dataset.lacking.union(files_read_again.to_refill(dataset, now.added, again))
        read = (replace(named[at], is_counted=at not in lacking) for at in numbers.values())
        return [*read, *new], replace(recognized, again=numbers)

    return await view.cluster.host.threads.compute(choose)


async def place(view: View, dataset: DatasetRecord, inputs: Inputs) -> tuple[Grid, dict[int, Labels]]:
    """The ranges that the rows go to, and the vocabularies with which they travel."""
    survey = None if dataset.exists else await grid_choice.survey(view, inputs)
    if not (survey or dataset.exists):
        raise row_checks.no_entries(view, inputs)
    long_mode = _choose_long_mode(inputs, survey) if survey else dataset.long_mode
    if survey:
        await row_identity.require_a_word(view, inputs, long_mode)
    rows = dataset.rows + shuffle_steps.rows_of(inputs)
    grid = grid_choice.place_ranges(
        view, inputs.schema, long_mode, dataset.tile_files, rows, dataset.lost_files
    )
    grid_choice.check_least_room(view, inputs, grid)
    if survey:
        return grid, grid_choice.vocabularies(view, grid, survey)
    return grid, {} if shuffle_steps.drafted(view)[grid] else await _stored_vocabularies(view, dataset)


def _choose_long_mode(inputs: Inputs, survey: Survey) -> int:
    schema, sizes = inputs.schema, estimate_sizes(survey, shuffle_steps.rows_of(inputs))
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
    columns, names = (
        columns_of(stored_form(dataset.schema, dataset.long_mode)),
        [m.name for m in dataset.schema.modes],
    )
    host, peers = view.cluster.host, view.cluster.peers
    listed = [at for at, column in enumerate(columns) if column.role == "label"]
    file = await Parts(host, peers, Store(host, peers)).open(ranges.locate_tiles(view, largest), listed)
    return {
        names.index(columns[at].name): own
        for at, own in file.lists.items()
        if own.text is not None and len(own) <= VOCABULARY_LABELS and len(own.text) <= VOCABULARY_BYTES
    }


def file_of_piece(inputs: Inputs | None, numbers: Sequence[int]) -> Array:
    pieces = [source.file.pieces for source in shuffle_steps.in_order(inputs)] if inputs else []
    return np.repeat(np.array(numbers, np.int64), pieces)
