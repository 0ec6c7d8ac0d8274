"""Whether a file that has changed since its add still has just the rows that the dataset has of it.

Users remove erased riders from their input files. What was removed is gone, so only the rows can tell.
With a key it may also have rows that would change nothing: superseded ones whose keys later files have, and
dropped or erased ones whose keys no stored row has. Of a key that it has twice, the last row counts.
Its rows of an unloaded week are not compared, since the add stores them as they are now.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import date
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.add import file_order, files_read_again
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.changes.verdicts.stored_ranges import Cuts, OfRange, ask_ranges, visit_rows
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.epochs.handouts import Handout, hand_out, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.inputs import describe
from elastic_cp.protocol.listing.readers import in_turns
from elastic_cp.protocol.load.repeats import SumRows
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.days.calendar import date_of, day_of
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored import facts, key_sums, schemas, sums
from elastic_cp.tensor.stored.columns import columns_of, stored_form
from elastic_cp.tensor.stored.key_sums import Wanted
from elastic_cp.tensor.stored.sums import Fate

ALL_CELLS, FEWEST_CELLS = 640_000, 1 << 12
"""In the tables that all nodes send for one file, and in each."""


class Summed(msgspec.Struct, frozen=True):
    numbers: list[int]
    """Of added files."""
    wanted: Wanted | None = None
    """If so, the answer is one table of `key_sums` for all those files."""


class SumStoredRows(Request[np.ndarray], OfRange, frozen=True):
    """For each of some added files."""

    added: int
    summed: Handout


async def with_their_rows(
    view: View,
    dataset: DatasetRecord,
    notes: Notes,
    changed: Mapping[int, Source],
    named: Mapping[int, Source],
) -> set[int]:
    """Those of the files, by number. The add has all the `named`."""
    same, ends = set(), files_read_again.to_refill(dataset, notes.added, changed)
    for end in {ends.get(at) for at in changed}:
        files = {at: source for at, source in changed.items() if ends.get(at) == end}
        own = await _comparison(
            view, replace(dataset, before=date_of(end)) if end else dataset, notes, [*files.values()]
        )
        read, stored = await both(own.of_files([*files.values()]), own.of_tiles(Summed([*files])))
        for (at, source), ours, theirs in zip(files.items(), read, stored, strict=True):
            if ours == theirs or await own.by_key(at, source, named):
                same.add(at)
    return same


async def _comparison(
    view: View, dataset: DatasetRecord, notes: Notes, sources: Sequence[Source]
) -> "_Comparison":
    columns = dataset.schema
    assert columns
    schema = facts.merged_with_stored(dataset.name, columns, await describe(view, sources), view.spec.options)
    schema = facts.with_precision(schemas.for_adding(schema, columns, dataset.long_mode), by_minute=False)
    return _Comparison(view, dataset, notes, columns, schema)


class _Comparison:
    def __init__(
        self, view: View, dataset: DatasetRecord, notes: Notes, columns: Schema, schema: Schema
    ) -> None:
        """The dataset has the `columns`, and the files are read by the `schema`."""
        self._view, self._dataset, self._added = view, dataset, notes.added
        self._columns, self._schema, self._compute = columns, schema, view.cluster.host.threads.compute
        self._incomplete = files_read_again.incomplete(dataset, notes)
        dated_by = columns.modes.index(columns.dated_mode) if columns.dated_mode else None
        first_day = day_of(dataset.before or date.min)
        self._absent = sums.Absent(notes.erased, dataset.salt, dated_by, first_day, tuple(dataset.unloaded))

    async def by_key(self, number: int, source: Source, named: Mapping[int, Source]) -> bool:
        """Whether it has just that file's rows. More keys than a table gives up go in shares."""
        if not self._columns.key:
            return False
        cells = min(source.file.rows, key_sums.MOST_CELLS, ALL_CELLS // len(self._view.workers))
        surplus = await self._surplus([number], source, Wanted(cells := max(cells, FEWEST_CELLS)))
        shares = max(1, -(-key_sums.size(surplus) // (2 * cells)))
        for share in range(shares):
            if shares > 1:
                surplus = await self._surplus([number], source, Wanted(cells, (share, shares)))
            if not await self._is_explained(number, source, surplus, named):
                return False
        return True

    async def _surplus(self, numbers: list[int], source: Source, wanted: Wanted) -> Array:
        (read,), stored = await both(self.of_files([source], wanted), self.of_tiles(Summed(numbers, wanted)))
        return np.asarray(read - stored)

    async def _is_explained(
        self, number: int, source: Source, surplus: Array, named: Mapping[int, Source]
    ) -> bool:
        """`surplus` has the file's rows, less those that the dataset has of that file."""
        cells = surplus.shape[-1]

        async def stored_in(files: list[int], keys: Array) -> Array:
            if not (files and len(keys)):
                return key_sums.empty(cells)
            return await self.of_tiles(Summed(files, Wanted(cells, keys=keys)))

        if (keys := await self._compute(lambda: key_sums.keys_in(surplus))) is None:
            return False
        if not len(keys):
            return True
        weeks = tuple(week for week, own in self._dataset.unloaded.items() if number in own)
        listed, own = await both(self._listed(source, keys, weeks), stored_in([number], keys))
        if not (idle := await self._compute(lambda: _idle_rows(listed, own, surplus))):
            return False
        is_due = ~np.isin(idle[2], [Fate.UNLOADED, *[Fate.VOID] * bool(weeks)])
        keys, _, fates = (own[is_due] for own in idle)
        has_dropped = number < self._dataset.dropped_from
        may_be_absent = np.isin(fates, [Fate.ABSENT, *[Fate.VOID] * has_dropped])
        # Nothing tells an unloaded week's keys. But an incomplete file is read again to meet them.
        may_be_absent &= number in self._incomplete or not self._dataset.unloaded
        by_column = bool(self._columns.order)
        later = await self._compute(partial(file_order.winners, self._added, number, by_column=by_column))
        # A row that had left met no rival, so any file that follows may have its key.
        following = await self._compute(
            partial(file_order.following, self._added, number, by_column=by_column)
        )
        others = sorted({*range(len(self._added))} - {*later, *following})
        theirs = await stored_in(later, keys)
        taken = await self._compute(lambda: key_sums.keys_in(theirs))
        if taken is None or (await stored_in(others, keys[may_be_absent])).any():
            return False
        unexplained = keys[~(key_sums.are_among(keys, taken) | may_be_absent)]
        # The rows that superseded them may be gone too, and are then sought in the later files.
        for at in sorted(self._incomplete.intersection(named, later)):
            if len(unexplained):
                unexplained = np.setdiff1d(unexplained, (await self._listed(named[at], unexplained))[1])
        return not len(unexplained)

    async def _listed(self, source: Source, keys: Array, unloaded_weeks: tuple[int, ...] = ()) -> Array:
        """As `sums.listed` has them."""
        absent = replace(self._absent, unloaded_weeks=unloaded_weeks)
        _, found = await self._read([source], absent, Wanted(0, keys=keys))
        return np.concatenate(list(found.values()), axis=1)

    async def of_files(self, sources: Sequence[Source], wanted: Wanted | None = None) -> list[Array]:
        """With `wanted`, of only one."""
        (shares, found), terms = await self._read(sources, self._absent, wanted), defaultdict(list)
        for node, own in found.items():
            for (source, _), term in zip(shares[node], [own] if wanted else own, strict=False):
                terms[source.name].append(term)
        return await self._compute(
            lambda: [np.asarray(np.sum(terms[own.name], 0, np.uint64)) for own in sources]
        )

    async def _read(
        self, sources: Sequence[Source], absent: sums.Absent, wanted: Wanted | None
    ) -> tuple[Mapping[Member, list[tuple[Source, int]]], Mapping[Member, Array]]:
        """Each reader's pieces, and its answer."""
        view, shares = self._view, defaultdict(list)
        pieces = [(source, piece) for source in sources for piece in range(source.file.pieces)]
        for node, piece in zip(in_turns(view, [source for source, _ in pieces]), pieces, strict=True):
            shares[node].append(piece)
        asked = self._schema, view.spec.options, absent, wanted
        return shares, await view.each(shares, lambda node: SumRows(tuple(shares[node]), *asked))

    async def of_tiles(self, summed: Summed) -> Array:
        view, first, last, nodes = self._view, min(summed.numbers), max(summed.numbers), self._view.workers
        files = [own for own in self._dataset.tile_files if own.inputs[0] <= last and first < own.inputs[1]]
        form = stored_form(self._columns, self._dataset.long_mode, len(nodes))
        request = partial(SumStoredRows, added=len(self._added), summed=await hand_out(view, nodes, summed))
        found = await ask_ranges(view, files, form, request, nodes)
        return await self._compute(lambda: np.asarray(np.sum(found, axis=0)))


def _idle_rows(listed: Array, own: Array, surplus: Array) -> tuple[Array, Array, Array] | None:
    """The last `listed` row of each key that the file does not hold in the dataset, by rising keys.

    The table `own` has its stored rows of the listed keys. None unless those are their keys' last, and all
    the others make up the `surplus`.
    """
    _, keys, rows, fates, _ = listed[:, np.lexsort(listed[[0, 4, 1]])]
    if (held := key_sums.keys_in(own)) is None or not len(keys):
        return None
    is_last, is_held = np.append(keys[1:] != keys[:-1], True), key_sums.are_among(keys, held)
    others, idle = ~(is_last & is_held), is_last & ~is_held
    if not np.array_equal(key_sums.of(keys[others], rows[others], own.shape[-1]), surplus):
        return None
    return keys[idle], rows[idle], fates[idle]


async def sum_stored_rows(session: Session, parts: Parts, request: SumStoredRows) -> np.ndarray:
    summed, columns = await received(session, request.summed, Summed), range(len(columns_of(request.form)))
    totals, wanted = np.zeros(request.added, np.uint64), summed.wanted
    table = key_sums.empty(wanted.cells if wanted else 0)

    def add(cuts: Cuts) -> None:
        for file, cut in cuts:
            (rows, keys, _), numbers = sums.of_cut(request.form, file, cut)
            np.add.at(totals, numbers, rows)
            if wanted:
                taken = np.flatnonzero(np.isin(numbers, summed.numbers))
                taken = taken[wanted.among(keys[taken])]
                key_sums.add(table, keys[taken], rows[taken])

    await visit_rows(session, parts, request, list(columns), add)
    return table if wanted else totals[summed.numbers]
