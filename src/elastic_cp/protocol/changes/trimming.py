"""Whether a file that has changed since its add still has just the rows that the dataset has of it.

Users remove erased riders from their input files. What was removed is gone, so only the rows can tell.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import date
from functools import partial

import numpy as np

from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.changes.speller import stored_steps
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.handouts import Handout, hand_out, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.inputs import describe
from elastic_cp.protocol.listing.readers import in_turns
from elastic_cp.protocol.load.repeats import SumRows
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import LocatedTiles, Parts
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored import facts, schemas, sums
from elastic_cp.tensor.stored.columns import columns_of, stored_form
from elastic_cp.tensor.stored.reading import Portion


class SumStoredRows(Request[np.ndarray], frozen=True):
    """Of one range, for each of some added files."""

    epoch: Epoch
    block: int
    form: RowFormat
    files: tuple[LocatedTiles, ...]
    added: int
    numbers: Handout


async def with_their_rows(
    view: View, dataset: DatasetRecord, notes: Notes, changed: Mapping[int, Source]
) -> set[int]:
    """Those of the files, by number."""
    assert dataset.schema
    read, stored = await both(
        _of_files(view, dataset, dataset.schema, notes, list(changed.values())),
        _of_tiles(view, dataset, dataset.schema, len(notes.added), list(changed)),
    )
    return {at for at, ours, theirs in zip(changed, read, stored, strict=True) if ours == theirs}


async def _of_files(
    view: View, dataset: DatasetRecord, columns: Schema, notes: Notes, sources: Sequence[Source]
) -> list[int]:
    options, shares = view.spec.options, defaultdict(list)
    schema = facts.merged_with_stored(dataset.name, columns, await describe(view, sources), options)
    schema = facts.with_precision(schemas.for_adding(schema, columns, dataset.long_mode), by_minute=False)
    dated_by = columns.modes.index(columns.dated_mode) if columns.dated_mode else None
    first_day = day_of(dataset.before or date.min)
    absent = sums.Absent(notes.erased, dataset.salt, dated_by, first_day, tuple(dataset.unloaded))
    pieces = [(source, piece) for source in sources for piece in range(source.file.pieces)]
    for node, piece in zip(in_turns(view, [source for source, _ in pieces]), pieces, strict=True):
        shares[node].append(piece)
    totals = dict.fromkeys((source.name for source in sources), 0)
    found = await view.each(shares, lambda node: SumRows(tuple(shares[node]), schema, options, absent))
    for node, own in found.items():
        for (source, _), total in zip(shares[node], own.tolist(), strict=True):
            totals[source.name] += total
    return [total % 2**64 for total in totals.values()]


async def _of_tiles(
    view: View, dataset: DatasetRecord, columns: Schema, added: int, numbers: list[int]
) -> list[int]:
    first, last, nodes = min(numbers), max(numbers), view.workers
    files = [own for own in dataset.tile_files if own.inputs[0] <= last and first < own.inputs[1]]
    await ranges.find(view, (file for own in files for file in own.named()))
    form, asked = stored_form(columns, dataset.long_mode, len(nodes)), await hand_out(view, nodes, numbers)
    located = await ranges.located_by_range(view, files, len(nodes))
    calls = [
        (nodes[at], SumStoredRows(view.epoch, at, form, own, added, asked)) for at, own in enumerate(located)
    ]
    return list(np.sum(await view.calls(calls), axis=0).tolist())


async def sum_stored_rows(session: Session, parts: Parts, request: SumStoredRows) -> np.ndarray:
    totals, columns = np.zeros(request.added, np.uint64), list(range(len(columns_of(request.form))))
    files = await every(parts.open(own, columns) for own in request.files)

    def add(portions: Sequence[Portion], low: int, high: int) -> None:
        for file, portion in zip(files, portions, strict=True):
            for cut in portion.cuts(low, high):
                sums.add_cut(totals, request.form, file, cut)

    async for step in stored_steps(parts, request, files, columns):
        await session.threads.compute(partial(add, *step))
    return totals[await received(session, request.numbers, list[int])]
