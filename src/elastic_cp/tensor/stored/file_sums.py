"""A file's rows counted by day, hour and label, so that a fit which takes the whole file need not count them.

Rules:
- The tables are those that a window of `PLANNED_DAYS` keeps.
- They count every row, also a void or cancelled one.
- A file has them only where they take little room. A fit that they do not serve counts the rows itself.
"""

import ctypes
import functools
import math
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.calendar import HOURS_A_DAY
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.columns import QUARTERS_A_DAY, Column, described, each
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Axes, planned
from elastic_cp.tensor.sums.tally import HOUR_BITS, NativeSums, native_tables

PLANNED_DAYS = 56
LEAST_ROWS_A_CELL, MOST_SHARE = 4, 0.0125
"""The share is of the file's bytes."""

Places = dict[str, tuple[int, Array]]
"""By axis, its column, and the place on it of each of the file's codes. A column's axis has its number."""


class _Stored(msgspec.Struct, array_like=True):
    dated: int
    tables: list[tuple[Axes, list[int], list[bytes]]]
    """Each with its shape, and its cells' lowest bytes under zstd, then their next bytes, and so on."""


def _places(columns: Sequence[Column], lists: Mapping[int, Labels], dated: int) -> Places:
    """Of the columns that have been read."""
    places = {str(at): (at, np.arange(len(own))) for at, own in lists.items() if columns[at].role == "label"}
    if dated not in lists:
        return places
    hours = np.divmod(lists[dated].values // (QUARTERS_A_DAY // HOURS_A_DAY), HOURS_A_DAY)
    times = ((dated, np.unique(own, return_inverse=True)[1]) for own in hours)
    return dict(zip(TIME, times, strict=True)) | places


def counted(file: OpenFile, data: Array, dated: int) -> Array | None:
    """The packed sums of a file, from its bytes up to them."""
    index, rows = file.index, file.index.tiles["rows"].tolist()
    places = _places(index.columns, file.lists, dated)
    sizes = {axis: int(own.max()) + 1 for axis, (_, own) in places.items()}
    plan = planned(sizes | {DAY: PLANNED_DAYS, HOUR: HOURS_A_DAY}, has_outages=False)
    if LEAST_ROWS_A_CELL * sum(math.prod(map(sizes.__getitem__, axes)) for axes in plan) > sum(rows):
        return None
    labelled, by_tile = [axis for axis in places if axis not in TIME], []
    for column in (dated, *map(int, labelled)):
        span = index.span(column, range(len(rows)))
        parts = zip(span.split(data[span.offset :]), index.parts(column).tolist(), strict=True)
        by_tile.append([described(part, 0, *entry[2:]) for part, entry in parts])
    shapes = {axes: [sizes[axis] for axis in axes] for axes in plan}
    tables = {axes: (np.zeros(own, np.uint32), np.zeros(own, np.uint8)) for axes, own in shapes.items()}
    stamps = (places[DAY][1] << HOUR_BITS | places[HOUR][1]).astype(np.uint32)
    its_tables = native_tables(tables, {axis: at for at, axis in enumerate(labelled)})
    sums, stored = NativeSums(len(plan), False, address(stamps), address(its_tables)), _Stored(dated, [])
    for columns, size in zip(np.array(by_tile, np.int64).swapaxes(0, 1), rows, strict=True):
        call("sums_count", columns, len(labelled), size, ctypes.byref(sums))
    for axes, (cells, low_bytes) in tables.items():
        cells = (cells := (cells + low_bytes).ravel()).astype(np.min_scalar_type(cells.max()))
        planes = cells.view(np.uint8).reshape(len(cells), -1).T
        stored.tables.append(
            (
                axes,
                shapes[axes],
                [pa.Codec("zstd", 1).compress(own.tobytes(), asbytes=True) for own in planes],
            )
        )
    packed = np.frombuffer(msgspec.msgpack.encode(stored), np.uint8)
    return packed if len(packed) <= MOST_SHARE * len(data) else None


def add_file(file: OpenFile, places: Places, tables: Mapping[Axes, Array]) -> bool:
    """Adds all the file's rows to a job's tables, whose axes have these `places`, if its sums serve."""
    if file.sums is None or () in tables:
        return False
    stored = msgspec.msgpack.decode(file.sums.data, type=_Stored)
    if DAY in places and stored.dated != places[DAY][0]:
        return False
    theirs, names, rows = _places(file.index.columns, file.lists, stored.dated), {}, {}
    for axis, (column, own) in places.items():
        if (name := axis if axis in TIME else str(column)) in theirs:
            (moved := np.zeros(theirs[name][1].max() + 1, np.int64))[theirs[name][1]] = own
            if np.array_equal(moved[theirs[name][1]], own):  # The job's days may begin at another hour.
                names[axis], rows[axis] = name, moved
    wanted = {axes: tuple(names.get(axis, "") for axis in axes) for axes in tables}
    sources = {
        axes: next((own for own in stored.tables if {*its} <= {*own[0]}), None)
        for axes, its in wanted.items()
    }
    if not all(sources.values()) or len(set(names.values())) < len(names):
        return False
    for (axes, cells), (own_axes, shape, planes) in zip(
        tables.items(), filter(None, sources.values()), strict=True
    ):
        strides = {name: math.prod(cells.shape[at + 1 :]) for at, name in enumerate(wanted[axes])}
        offsets = {name: rows[axis] * strides[name] for axis, name in zip(axes, wanted[axes], strict=True)}
        *outer, inner = (
            offsets.get(name, np.zeros(size, np.int64)) for name, size in zip(own_axes, shape, strict=True)
        )
        firsts = functools.reduce(np.add.outer, outer, np.zeros(1, np.int64)).ravel()
        for byte, packed in enumerate(planes):
            plane = np.frombuffer(pa.Codec("zstd").decompress(packed, math.prod(shape)), np.uint8)
            places_of_cells = firsts, len(firsts), inner, len(inner)
            call(
                "sums_add_bytes",
                plane,
                1 << 8 * byte,
                *places_of_cells,
                cells,
                int(cells.dtype == np.float64),
            )
    return True


def subtract_rows(cut: Cut, rows: Array, places: Places, tables: Mapping[Axes, Array]) -> None:
    """Takes some rows of a file that was added out of the tables again."""
    codes = {column: each(cut.numbers(column, rows), len(rows)) for column, _ in places.values()}
    found = {axis: own[codes[column]] for axis, (column, own) in places.items()}
    for axes, cells in tables.items():
        at = np.ravel_multi_index([found[axis] for axis in axes], cells.shape)
        np.subtract.at(cells.reshape(-1), at, cells.dtype.type(1))
