"""Whether a file that has changed since its add still has just the rows that the dataset has of it.

Users remove erased riders from their input files. What was removed is gone, so only the rows can tell.
With a key it may also have rows that would change nothing: superseded ones whose keys later files have, and
dropped or erased ones whose keys no stored row has.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import date
from functools import partial

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.stored_ranges import OfRange, ask_ranges, stored_steps
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.handouts import Handout, hand_out, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.inputs import describe
from elastic_cp.protocol.listing.readers import in_turns
from elastic_cp.protocol.load.repeats import SumRows
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored import facts, key_sums, schemas, sums
from elastic_cp.tensor.stored.columns import columns_of, stored_form
from elastic_cp.tensor.stored.reading import Portion

ALL_CELLS, FEWEST_CELLS = 1 << 20, 1 << 12
"""In the tables that all nodes send for one file, and in each."""


class Summed(msgspec.Struct, frozen=True):
    numbers: list[int]
    """Of added files."""
    cells: int = 0
    """If there are any, the answer is one table of `key_sums` for all those files."""
    keys: np.ndarray | None = None
    """The rising hashes of the only ones that the table takes."""


class SumStoredRows(Request[np.ndarray], OfRange, frozen=True):
    """For each of some added files."""

    added: int
    summed: Handout


async def with_their_rows(
    view: View, dataset: DatasetRecord, notes: Notes, changed: Mapping[int, Source]
) -> set[int]:
    """Those of the files, by number, up to the first that has other rows."""
    assert dataset.schema
    columns, sources = dataset.schema, list(changed.values())
    schema = facts.merged_with_stored(dataset.name, columns, await describe(view, sources), view.spec.options)
    schema = facts.with_precision(schemas.for_adding(schema, columns, dataset.long_mode), by_minute=False)
    comparison = _Comparison(view, dataset, notes, columns, schema)
    read, stored = await both(comparison.of_files(sources), comparison.of_tiles(Summed(list(changed))))
    same = set()
    for (at, source), ours, theirs in zip(changed.items(), read, stored, strict=True):
        if ours != theirs and not await comparison.differs_only_in_idle_rows(at, source):
            break
        same.add(at)
    return same


class _Comparison:
    def __init__(
        self, view: View, dataset: DatasetRecord, notes: Notes, columns: Schema, schema: Schema
    ) -> None:
        """The dataset has the `columns`, and the files are read by the `schema`."""
        self._view, self._dataset, self._added = view, dataset, notes.added
        self._columns, self._schema, self._compute = columns, schema, view.cluster.host.threads.compute
        dated_by = columns.modes.index(columns.dated_mode) if columns.dated_mode else None
        first_day = day_of(dataset.before or date.min)
        self._absent = sums.Absent(notes.erased, dataset.salt, dated_by, first_day, tuple(dataset.unloaded))

    async def differs_only_in_idle_rows(self, number: int, source: Source) -> bool:
        if not self._columns.key:
            return False
        cells = min(source.file.rows, key_sums.MOST_CELLS, ALL_CELLS // len(self._view.workers))
        cells = max(cells, FEWEST_CELLS)

        async def stored_in(numbers: list[int], keys: Array) -> Array:
            is_due = numbers and len(keys)
            return await self.of_tiles(Summed(numbers, cells, keys)) if is_due else key_sums.empty(cells)

        (read,), stored = await both(self.of_files([source], cells), self.of_tiles(Summed([number], cells)))
        # Nothing tells the keys of an unloaded week.
        (kept,) = [read] if self._dataset.unloaded else await self.of_files([source], cells, supersede=False)
        lost, absent = await self._compute(lambda: [*map(key_sums.keys_in, (kept - stored, read - kept))])
        if lost is None or absent is None:
            return False
        winners = await self._compute(lambda: _winners(self._added, number))
        if not key_sums.have_the_same_keys(kept - stored, await stored_in(winners, lost)):
            return False
        return not (await stored_in(sorted({*range(len(self._added))} - {*winners}), absent)).any()

    async def of_files(
        self, sources: Sequence[Source], cells: int = 0, *, supersede: bool = True
    ) -> list[Array]:
        """With `cells`, of only one."""
        view, shares, terms = self._view, defaultdict(list), defaultdict(list)
        pieces = [(source, piece) for source in sources for piece in range(source.file.pieces)]
        for node, piece in zip(in_turns(view, [source for source, _ in pieces]), pieces, strict=True):
            shares[node].append(piece)
        asked = (
            self._schema,
            view.spec.options,
            msgspec.structs.replace(self._absent, supersede=supersede),
            cells,
        )
        found = await view.each(shares, lambda node: SumRows(tuple(shares[node]), *asked))
        for node, own in found.items():
            for (source, _), term in zip(shares[node], [own] if cells else own, strict=False):
                terms[source.name].append(term)
        return await self._compute(
            lambda: [np.asarray(np.sum(terms[own.name], 0, np.uint64)) for own in sources]
        )

    async def of_tiles(self, summed: Summed) -> Array:
        view, first, last, nodes = self._view, min(summed.numbers), max(summed.numbers), self._view.workers
        files = [own for own in self._dataset.tile_files if own.inputs[0] <= last and first < own.inputs[1]]
        form = stored_form(self._columns, self._dataset.long_mode, len(nodes))
        request = partial(SumStoredRows, added=len(self._added), summed=await hand_out(view, nodes, summed))
        found = await ask_ranges(view, files, form, request, nodes)
        return await self._compute(lambda: np.asarray(np.sum(found, axis=0)))


def _winners(files: Sequence[Added], number: int) -> list[int]:
    """The later files that may have the keys that this one has lost."""
    found, due, place = {number}, [number], files[number].sorted_as
    while due and len(found) < len(files):
        rivals = files[due.pop()].lost_to
        due += (new := set(range(len(files)) if rivals is None else rivals) - found)
        found |= new
    return sorted(at for at in found if (at > number if files[at].is_table else files[at].sorted_as > place))


async def sum_stored_rows(session: Session, parts: Parts, request: SumStoredRows) -> np.ndarray:
    summed, columns = await received(session, request.summed, Summed), range(len(columns_of(request.form)))
    totals, table = np.zeros(request.added, np.uint64), key_sums.empty(summed.cells)
    files = await every(parts.open(own, list(columns)) for own in request.files)

    def add(portions: Sequence[Portion], low: int, high: int) -> None:
        for file, portion in zip(files, portions, strict=True):
            for cut in portion.cuts(low, high):
                (rows, keys), numbers = sums.of_cut(request.form, file, cut)
                np.add.at(totals, numbers, rows)
                if summed.cells:
                    taken = np.flatnonzero(np.isin(numbers, summed.numbers))
                    taken = (
                        taken if summed.keys is None else taken[key_sums.are_among(keys[taken], summed.keys)]
                    )
                    key_sums.add(table, keys[taken], rows[taken])

    async for step in stored_steps(session, parts, request, files, list(columns)):
        await session.threads.compute(partial(add, *step))
    return table if summed.cells else totals[summed.numbers]
