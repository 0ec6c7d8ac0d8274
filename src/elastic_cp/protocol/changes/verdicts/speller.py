"""A node's part in the search of a dataset's rows for one label or key in two spellings."""

import operator
from collections.abc import AsyncIterator, Collection, Sequence
from functools import partial, reduce

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.verdicts.stored_ranges import OfRange, stored_steps
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.handouts import Handout, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.numerals import of_key, signs_in
from elastic_cp.tensor.labelling.pairs import Probes, Search, probed
from elastic_cp.tensor.labelling.styles import of_precision
from elastic_cp.tensor.source import INSTANT, Numerals
from elastic_cp.tensor.stored.columns import FILE, columns_of, each
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, Portion
from elastic_cp.tensor.stored.keys import keys_of
from elastic_cp.tensor.stored.row_matcher import compared_columns


class ShowSigns(Request[frozenset[Numerals]], OfRange, frozen=True):
    """Those that the readers of a range's rows would report."""


class FindPaddedHours(Request[list[int]], OfRange, frozen=True):
    """The columns of the key in which a range has a time like `06:07:04`."""


class Sought(msgspec.Struct, frozen=True):
    searches: tuple[Search, ...]
    probes: tuple[Probes, ...]
    """What the first step gave."""


class SearchSpellings(Request[list[Probes]], OfRange, frozen=True):
    """The first step of each search, or the second. A key's spellings lie in one range, and need only one."""

    step: int
    sought: Handout


def merged(replies: Sequence[Sequence[Probes]]) -> tuple[Probes, ...]:
    return tuple(reduce(operator.or_, own) for own in zip(*replies, strict=True))


async def show_signs(session: Session, parts: Parts, request: ShowSigns) -> frozenset[Numerals]:
    schema, signs = request.form.schema, set[Numerals]()

    def note(mode: int | None, cells: Sequence[pa.Array]) -> None:
        for column, own in zip(schema.key if mode is None else [schema.modes[mode]], cells, strict=False):
            if column.time_part == INSTANT:
                signs.add(Numerals(of_key(column), style=of_precision(as_numpy(own))))
            elif column.kind == "text" and not (column.time_part or column.as_hex):
                signs.update(signs_in(of_key(column) if mode is None else column.name, own.cast(pa.string())))

    wanted = [*range(len(schema.modes)), *[None] * bool(schema.key)]
    async for mode, cells in stored_cells(session, parts, request, wanted):
        await session.threads.compute(partial(note, mode, cells))
    return frozenset(replace(own, are_apart=False) for own in signs)  # Stored rows mix their writers.


async def find_padded_hours(session: Session, parts: Parts, request: FindPaddedHours) -> list[int]:
    found = set[int]()

    def look(cells: Sequence[pa.Array]) -> None:
        texts = ((at, own.cast(pa.string())) for at, own in enumerate(cells[:-1]))
        found.update(at for at, own in texts if pc.any(pc.match_substring_regex(own, r"^0\d:")).as_py())

    async for _, cells in stored_cells(session, parts, request, [None]):
        await session.threads.compute(partial(look, cells))
    return sorted(found)


async def search_spellings(session: Session, parts: Parts, request: SearchSpellings) -> list[Probes]:
    sought = await received(session, request.sought, Sought)
    found = [Probes()] * len(sought.searches)

    def look(at: int, cells: Sequence[pa.Array]) -> None:
        if (search := sought.searches[at]).mode is not None:
            found[at] |= probed(search, [cells], sought.probes[at] if request.step else None)
            return
        search.refuse(replace(search, most=len(cells[0])).collect(cells[:-1]), cells[:-1])

    async for mode, cells in stored_cells(
        session, parts, request, {search.mode for search in sought.searches}
    ):
        for at in (at for at, search in enumerate(sought.searches) if search.mode == mode):
            await session.threads.compute(partial(look, at, cells))
    return found


async def stored_cells(
    session: Session,
    parts: Parts,
    request: OfRange,
    wanted: Collection[int | None],
) -> AsyncIterator[tuple[int | None, list[pa.Array]]]:
    """Parts of the wanted modes' labels. Under None: all keys of some long labels, and last their files."""
    form, columns = request.form, columns_of(request.form)
    names, long_mode = [mode.name for mode in form.schema.modes], form.grid.slice_mode
    listed = {at: names.index(own.name) for at, own in enumerate(columns) if own.role == "label"}
    listed = {at: mode for at, mode in listed.items() if mode in wanted}
    keyed = [FILE, *compared_columns(columns, has_key=True)] if None in wanted else []
    files = await every(parts.open(own, [*listed, *keyed]) for own in request.files)
    for file in files:
        for at, mode in listed.items():
            yield mode, [file.lists[at].to_arrow()]

    def unpacked(portions: Sequence[Portion], low: int, high: int) -> dict[int | None, list[pa.Array]]:
        rows: dict[int | None, list[list[pa.Array]]] = {long_mode: [], None: []}
        for portion in portions:
            for cut in portion.cuts(low, high):
                rows[long_mode] += [[cut.labels.to_arrow()]] if long_mode in wanted else []
                if None in wanted:
                    rows[None].append([*keys_of(form, cut), as_arrow(each(cut.numbers(FILE), cut.size))])
        return {at: list(map(pa.concat_arrays, zip(*own, strict=True))) for at, own in rows.items() if own}

    if long_mode in wanted or None in wanted:
        async for step in stored_steps(session, parts, request, files, keyed):
            for own in (await session.threads.compute(partial(unpacked, *step))).items():
                yield own


async def labels_by_row(
    session: Session, parts: Parts, request: OfRange, mode: int
) -> AsyncIterator[tuple[Labels, Array, Array]]:
    """In parts: some of the mode's labels, and for each row its place among them, and its file."""
    name, columns = request.form.schema.modes[mode].name, columns_of(request.form)
    listed = [at for at, own in enumerate(columns) if own.role == "label" and own.name == name]
    files = await every(parts.open(own, [*listed, FILE]) for own in request.files)

    def of_cut(file: OpenFile, cut: Cut) -> tuple[Labels, Array, Array]:
        owners = each(cut.numbers(FILE), cut.size)
        if listed:
            return file.lists[listed[0]], each(cut.numbers(listed[0]), cut.size), owners
        return cut.labels, np.repeat(np.arange(len(cut.labels)), cut.lengths), owners

    def unpacked(portions: Sequence[Portion], low: int, high: int) -> list[tuple[Labels, Array, Array]]:
        pairs = zip(files, portions, strict=True)
        return [of_cut(file, cut) for file, portion in pairs for cut in portion.cuts(low, high)]

    async for step in stored_steps(session, parts, request, files, [*listed, FILE]):
        for own in await session.threads.compute(partial(unpacked, *step)):
            yield own
