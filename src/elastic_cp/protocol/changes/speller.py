"""A node's part in the search of a dataset's rows for one label or key in two spellings."""

from collections.abc import AsyncIterator, Collection, Sequence
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.handouts import Handout, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.windows.parts import LocatedTiles, Parts, rows_between
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.numerals import of_key, signs_in
from elastic_cp.tensor.labelling.pairs import Doubt, Probes, Search, probed
from elastic_cp.tensor.labelling.styles import of_precision
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import INSTANT, Numerals
from elastic_cp.tensor.stored.columns import FILE, columns_of, each
from elastic_cp.tensor.stored.keys import keys_of
from elastic_cp.tensor.stored.matching import compared_columns
from elastic_cp.tensor.stored.reading import Portion, steps
from elastic_cp.tensor.stored.rewriting import STEP_ROWS
from elastic_cp.tensor.stored.rows import bounds

ROWS_READ_AT_ONCE = 1 << 21


class ShowSigns(Request[frozenset[Numerals]], frozen=True):
    """Those that the readers of a range's rows would report."""

    epoch: Epoch
    block: int
    form: RowFormat
    files: tuple[LocatedTiles, ...]


class ShowPrecision(Request[np.ndarray], frozen=True):
    """For each added file, a bit: whether some of its keys' times are finer than the doubt's tick."""

    epoch: Epoch
    block: int
    form: RowFormat
    files: tuple[LocatedTiles, ...]
    doubt: Doubt
    added: int


class Sought(msgspec.Struct, frozen=True):
    searches: tuple[Search, ...]
    probes: tuple[Probes, ...]
    """What the first step gave."""
    are_precise: dict[int, np.ndarray]
    """What `ShowPrecision` gave, by the place of a search for times that were cut."""


class SearchSpellings(Request[list[Probes]], frozen=True):
    """The first step of each search, or the second. A key's spellings lie in one range, and need only one."""

    epoch: Epoch
    block: int
    form: RowFormat
    files: tuple[LocatedTiles, ...]
    step: int
    sought: Handout


async def show_signs(session: Session, parts: Parts, request: ShowSigns) -> frozenset[Numerals]:
    schema, signs = request.form.schema, set[Numerals]()

    def note(mode: int | None, cells: Sequence[pa.Array]) -> None:
        for column, own in zip(schema.key if mode is None else [schema.modes[mode]], cells, strict=False):
            if column.time_part == INSTANT:
                signs.add(Numerals(of_key(column), style=of_precision(as_numpy(own))))
            elif column.kind == "text" and not (column.time_part or column.as_hex):
                signs.update(signs_in(of_key(column) if mode is None else column.name, own.cast(pa.string())))

    wanted = [*range(len(schema.modes)), *[None] * bool(schema.key)]
    async for mode, cells in _cells(session, parts, request, wanted):
        await session.threads.compute(partial(note, mode, cells))
    return frozenset(replace(own, are_apart=False) for own in signs)  # Stored rows mix their writers.


async def show_precision(session: Session, parts: Parts, request: ShowPrecision) -> np.ndarray:
    is_precise, doubt = np.zeros(request.added, np.bool_), request.doubt
    async for _, cells in _cells(session, parts, request, [None]):
        is_precise[as_numpy(cells[-1])[as_numpy(cells[doubt.column]) % doubt.tick != 0]] = True
    return np.packbits(is_precise)


async def search_spellings(session: Session, parts: Parts, request: SearchSpellings) -> list[Probes]:
    sought = await received(session, request.sought, Sought)
    found = [Probes()] * len(sought.searches)

    def look(at: int, cells: Sequence[pa.Array]) -> None:
        if (search := sought.searches[at]).mode is not None:
            found[at] |= probed(search, [cells], sought.probes[at] if request.step else None)
            return
        offered = keys = cells[:-1]
        if at in sought.are_precise:
            is_cut = as_arrow(np.unpackbits(sought.are_precise[at])[as_numpy(cells[-1])] == 0)
            offered = [own.filter(is_cut) for own in keys]
        if len(offered[0]):
            search.refuse(replace(search, most=len(keys[0])).collect(offered), keys)

    async for mode, cells in _cells(session, parts, request, {search.mode for search in sought.searches}):
        for at in (at for at, search in enumerate(sought.searches) if search.mode == mode):
            await session.threads.compute(partial(look, at, cells))
    return found


async def _cells(
    session: Session,
    parts: Parts,
    request: ShowSigns | ShowPrecision | SearchSpellings,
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
        for file, portion in zip(files, portions, strict=True):
            for cut in portion.cuts(low, high):
                rows[long_mode] += [[cut.labels.to_arrow()]] if long_mode in wanted else []
                if None in wanted:
                    rows[None].append(
                        [*keys_of(form, file, cut), as_arrow(each(cut.numbers(FILE), cut.size))]
                    )
        return {at: list(map(pa.concat_arrays, zip(*own, strict=True))) for at, own in rows.items() if own}

    ends, tiles = bounds(request.block, form.grid.blocks), [own.tiles for own in request.files]
    if not (long_mode in wanted or None in wanted):
        return
    for span in steps(*ends, rows_between(tiles, *ends), ROWS_READ_AT_ONCE):
        located = zip(request.files, files, strict=True)
        portions = await every(parts.portion(*own, keyed, *span) for own in located)
        for step in steps(*span, rows_between(tiles, *span), STEP_ROWS):
            for own in (await session.threads.compute(partial(unpacked, portions, *step))).items():
                yield own
