"""Refuses a fit's or later add's new option, if the stored rows would have been read otherwise under it."""

from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.stored_ranges import OfRange, ask_ranges, stored_steps
from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile, VersionRead
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.protocol.windows.versions import as_said, tile_files
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.input.columns.cells import missing_cells
from elastic_cp.tensor.labelling.numerals import OF_THE_VALUE
from elastic_cp.tensor.source import InputOptions, Numerals
from elastic_cp.tensor.stored.columns import VALUE, VOID, as_values, columns_of, each, stored_form
from elastic_cp.tensor.stored.keys import keys_of
from elastic_cp.tensor.stored.matching import compared_columns
from elastic_cp.tensor.stored.reading import Cut, OpenFile, Portion


class FindMarkers(Request[list[str]], OfRange, frozen=True):
    """Gives the columns in which the range has a cell that these options call missing."""

    options: InputOptions


async def refuse(view: View, dataset: DatasetRecord) -> None:
    await _refuse(view, view.spec.options, dataset, dataset.tile_files)


async def refuse_of_fit(view: View, inputs: Inputs) -> None:
    """Only the command's own words count, and only the weeks that it reads."""
    if inputs.dataset and view.spec.assigns is None and (said := as_said(view)).reader_edition >= 7:
        own = {
            field: getattr(said, field) for field in ("missing", "thousands") if field not in said.borrowed
        }
        options = replace(inputs.dataset.options, **{field: word for field, word in own.items() if word})
        await _refuse(view, options, inputs.dataset, tile_files(inputs.sources))


async def _refuse(
    view: View, options: InputOptions, dataset: DatasetRecord | VersionRead, files: Sequence[TileFile]
) -> None:
    stored, nodes = dataset.options, view.workers
    if dataset.schema is None:
        return
    mark = None if stored.thousands else options.thousands
    if mark and Numerals(OF_THE_VALUE, style=ord(mark)) in dataset.seen.numerals:
        raise _too_late(dataset, f"values in which {mark!r} was read as the decimal mark", "--thousands")
    if {*options.markers} - {*stored.markers, ""}:
        form = stored_form(dataset.schema, dataset.long_mode, len(nodes))
        request = partial(FindMarkers, options=replace(options, unknown=None, where=(), leave_out=()))
        found = await ask_ranges(view, files, form, request, nodes)
        for name in sorted(name for names in found for name in names):
            raise _too_late(dataset, f"rows whose {name} would count as missing", "--missing")


def _too_late(dataset: DatasetRecord | VersionRead, what: str, flag: str) -> InputError:
    return InputError(
        f"dataset {dataset.name} has stored {what}; omit {flag}, or add the files to a new dataset with it"
    )


async def find_markers(session: Session, parts: Parts, request: FindMarkers) -> list[str]:
    schema, columns, found = request.form.schema, columns_of(request.form), set[str]()
    listed = [at for at, own in enumerate(columns) if own.role == "label"]
    keyed = compared_columns(columns, has_key=True) if schema.key else []
    wanted = sorted({VALUE, VOID, *listed, *keyed})
    files = await every(parts.open(own, wanted) for own in request.files)

    def cells_of(file: OpenFile, cut: Cut) -> Iterator[tuple[str, pa.Array]]:
        """Of the rows that count."""
        counts = each(cut.numbers(VOID), cut.size) == 0
        rows = np.flatnonzero(counts if cut.is_live is None else counts & cut.is_live)
        places = np.repeat(np.arange(len(cut.labels)), cut.lengths)
        coded = [(schema.modes[request.form.grid.slice_mode].name, cut.labels, places)]
        coded += ((columns[at].name, file.lists[at], each(cut.numbers(at), cut.size)) for at in listed)
        for name, labels, codes in coded:
            yield name, labels.take(np.unique(codes[rows])).to_arrow()
        if schema.key:
            for column, cells in zip(schema.key, keys_of(request.form, cut), strict=True):
                yield column.name, cells.take(as_arrow(rows))
        if schema.value:
            yield schema.value, as_arrow(as_values(each(cut.numbers(VALUE), cut.size)[rows], cut.value_type))

    def look(portions: Sequence[Portion], low: int, high: int) -> None:
        for file, portion in zip(files, portions, strict=True):
            for name, cells in (own for cut in portion.cuts(low, high) for own in cells_of(file, cut)):
                if len(cells) and missing_cells(cells, request.options, nan_is_empty=False) is not None:
                    found.add(name)

    async for step in stored_steps(session, parts, request, files, wanted):
        await session.threads.compute(partial(look, *step))
    return sorted(found)
