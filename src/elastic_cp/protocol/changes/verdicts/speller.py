"""A node's part in the search of a dataset's rows for one label or key in two spellings."""

import operator
from collections.abc import Callable, Collection, Sequence
from functools import partial, reduce

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.protocol.changes.verdicts.stored_ranges import Cuts, OfRange, visit_rows
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.handouts import Handout, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.numerals import of_key, signs_in
from elastic_cp.tensor.labelling.pairs import Probes, Search, probed
from elastic_cp.tensor.labelling.styles import of_precision
from elastic_cp.tensor.source import INSTANT, Numerals
from elastic_cp.tensor.stored.columns import FILE, columns_of, each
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
    await visit_cells(session, parts, request, wanted, note)
    return frozenset(replace(own, are_apart=False) for own in signs)  # Stored rows mix their writers.


async def find_padded_hours(session: Session, parts: Parts, request: FindPaddedHours) -> list[int]:
    found = set[int]()

    def look(_: int | None, cells: Sequence[pa.Array]) -> None:
        texts = ((at, own.cast(pa.string())) for at, own in enumerate(cells[:-1]))
        found.update(at for at, own in texts if pc.any(pc.match_substring_regex(own, r"^0\d:")).as_py())

    await visit_cells(session, parts, request, [None], look)
    return sorted(found)


async def search_spellings(session: Session, parts: Parts, request: SearchSpellings) -> list[Probes]:
    sought = await received(session, request.sought, Sought)
    found = [Probes()] * len(sought.searches)

    def look(mode: int | None, cells: Sequence[pa.Array]) -> None:
        for at, search in enumerate(sought.searches):
            if search.mode is None and mode is None:
                search.refuse(replace(search, most=len(cells[0])).collect(cells[:-1]), cells[:-1])
            elif search.mode == mode:
                found[at] |= probed(search, [cells], sought.probes[at] if request.step else None)

    await visit_cells(session, parts, request, {search.mode for search in sought.searches}, look)
    return found


async def visit_cells(
    session: Session,
    parts: Parts,
    request: OfRange,
    wanted: Collection[int | None],
    look: Callable[[int | None, Sequence[pa.Array]], None],
) -> None:
    """Parts of the wanted modes' labels. Under None: all keys of some long labels, and last their files."""
    form, columns = request.form, columns_of(request.form)
    names, long_mode = [mode.name for mode in form.schema.modes], form.grid.slice_mode
    listed = {at: names.index(own.name) for at, own in enumerate(columns) if own.role == "label"}
    listed = {at: mode for at, mode in listed.items() if mode in wanted}
    for file in await every(parts.open(own, [*listed]) for own in request.files if listed):
        for at, mode in listed.items():
            await session.threads.compute(partial(look, mode, [file.lists[at].to_arrow()]))

    def of_step(cuts: Cuts) -> None:
        rows: dict[int | None, list[list[pa.Array]]] = {long_mode: [], None: []}
        for _, cut in cuts:
            rows[long_mode] += [[cut.labels.to_arrow()]] if long_mode in wanted else []
            if None in wanted:
                rows[None].append([*keys_of(form, cut), as_arrow(each(cut.numbers(FILE), cut.size))])
        for mode in filter(rows.get, rows):
            look(mode, list(map(pa.concat_arrays, zip(*rows[mode], strict=True))))

    if long_mode in wanted or None in wanted:
        keyed = [FILE, *compared_columns(columns, has_key=True)] if None in wanted else []
        await visit_rows(session, parts, request, keyed, of_step)
