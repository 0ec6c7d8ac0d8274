"""Refuses a fit's or later add's new option, if the stored rows would have been read otherwise under it."""

import shlex
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.verdicts.stored_ranges import Cuts, OfRange, ask_ranges, visit_rows
from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile, VersionRead
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.protocol.windows.versions import as_said, tile_files
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.empty_cells import IS_VOID, NO_VALUE, bit_of
from elastic_cp.tensor.input.columns.cells import missing_cells
from elastic_cp.tensor.labelling.numerals import OF_MARKER, OF_THE_VALUE
from elastic_cp.tensor.source import INSTANT, InputOptions, Numerals
from elastic_cp.tensor.stored.columns import VALUE, VOID, as_values, columns_of, each, stored_form
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile
from elastic_cp.tensor.stored.keys import keys_of
from elastic_cp.tensor.stored.marked_times import MarkedTimes, marked_instants
from elastic_cp.tensor.stored.row_matcher import compared_columns


class FindMarkers(Request[list[str]], OfRange, frozen=True):
    """Gives the columns in which the range has a cell that these options call missing."""

    options: InputOptions


async def refuse(view: View, dataset: DatasetRecord) -> None:
    stored, mark, is_sure = (
        dataset.options,
        view.spec.options.thousands,
        view.spec.change and view.spec.change.yes,
    )
    has_values = dataset.schema and dataset.schema.value
    if mark and has_values and stored.spelling_edition < 7 and not (stored.thousands or is_sure):
        raise InputError(
            f"dataset {dataset.name} was begun by a release that noted no decimal marks, and may have read "
            f"1{mark}200 as 1.2. If its files had no such value, say --yes once beside --thousands; or else "
            "add them to a new dataset"
        )
    await _refuse(view, view.spec.options, dataset, dataset.tile_files)


async def refuse_of_fit(view: View, inputs: Inputs) -> None:
    """Only the command's own words count, and only the weeks that it reads."""
    if inputs.dataset and view.spec.assigns is None:
        said = as_said(view)
        own = {
            field: getattr(said, field) for field in ("missing", "thousands") if field not in said.borrowed
        }
        options = replace(
            inputs.dataset.options, **{field: word for field, word in own.items() if word is not None}
        )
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
    if lost := [each for each in _dropped_for(dataset) if each not in options.markers]:
        words = shlex.quote(",".join(filter(None, (*options.markers, *lost))))
        has = "has" if stored.spelling_edition >= 7 else "was begun by an earlier release, and may have"
        raise InputError(
            f"dataset {dataset.name} {has} dropped rows for a cell like {lost[0]!r}, which would not count "
            f"as missing; say --missing {words}, or add the files to a new dataset"
        )
    if new := tuple(each for each in options.markers if each not in (*stored.markers, "")):
        form = stored_form(dataset.schema, dataset.long_mode, len(nodes))
        request = partial(
            FindMarkers, options=replace(options, missing=new, unknown=None, where=(), leave_out=())
        )
        found = await ask_ranges(view, files, form, request, nodes)
        for name in sorted(name for names in found for name in names):
            raise _too_late(dataset, f"rows whose {name} would count as missing", "--missing")


def _dropped_for(dataset: DatasetRecord | VersionRead) -> list[str]:
    """The markers. Readers before the seventh edition noted none."""
    stored = dataset.options
    may_be_any = stored.drop_incomplete and stored.spelling_edition < 7
    markers = filter(None, stored.markers)
    return [each for each in markers if may_be_any or Numerals(OF_MARKER + each) in dataset.seen.numerals]


def _too_late(dataset: DatasetRecord | VersionRead, what: str, flag: str) -> InputError:
    return InputError(
        f"dataset {dataset.name} has stored {what}; omit {flag}, or add the files to a new dataset with it"
    )


async def find_markers(session: Session, parts: Parts, request: FindMarkers) -> list[str]:
    schema, columns, found = request.form.schema, columns_of(request.form), set[str]()
    listed = [at for at, own in enumerate(columns) if own.role == "label"]
    keyed = compared_columns(columns, has_key=True) if schema.key else []
    quarters = {own.name: at for at, own in enumerate(columns) if own.role == "quarter"}
    marked = {quarters[own.name]: MarkedTimes(own, request.options) for own in schema.modes if own.time_part}
    timed = {at: own for at, own in marked.items() if own}
    instants = {own: marked_instants(own, request.options) for own in schema.key if own.time_part == INSTANT}
    bits = {mode.name: bit_of(at) for at, mode in enumerate(schema.modes)}
    wanted = sorted({VALUE, VOID, *listed, *keyed, *timed, *(at + 1 for at in timed)})

    def has_marker(cells: pa.Array) -> bool:
        return len(cells) > 0 and missing_cells(cells, request.options, nan_is_empty=False) is not None

    def verdicts(file: OpenFile, cut: Cut) -> Iterator[tuple[str, bool]]:
        """Whether each column has a marker in the filled cells of the rows that count."""
        voids = each(cut.numbers(VOID), cut.size)
        rows = np.flatnonzero((voids & IS_VOID == 0) & (cut.is_live is None or cut.is_live))

        def filled(name: str) -> Array:
            return np.asarray(rows[voids[rows] & bits[name] == 0])

        places = np.repeat(np.arange(len(cut.labels)), cut.lengths)
        coded = [(schema.modes[request.form.grid.slice_mode].name, cut.labels, places)]
        coded += ((columns[at].name, file.lists[at], each(cut.numbers(at), cut.size)) for at in listed)
        for name, labels, codes in coded:
            yield name, has_marker(labels.take(np.unique(codes[filled(name)])).to_arrow())
        for at, times in timed.items():
            seconds = file.lists[at].values.take(each(cut.numbers(at), cut.size)) * QUARTER_S
            yield columns[at].name, times.are_among((seconds + cut.numbers(at + 1))[filled(columns[at].name)])
        for column, cells in zip(schema.key, keys_of(request.form, cut) if schema.key else (), strict=True):
            if column in instants:
                yield column.name, bool(np.isin(as_numpy(cells)[rows], instants[column]).any())
            else:
                yield column.name, has_marker(cells.take(as_arrow(rows)))
        if schema.value:
            values = as_values(
                each(cut.numbers(VALUE), cut.size)[rows[voids[rows] & NO_VALUE == 0]], cut.value_type
            )
            yield schema.value, has_marker(as_arrow(values))

    def look(cuts: Cuts) -> None:
        found.update(name for own in cuts for name, is_marked in verdicts(*own) if is_marked)

    await visit_rows(session, parts, request, wanted, look)
    return sorted(found)
