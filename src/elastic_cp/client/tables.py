"""Data in memory becomes a Parquet file, so that it is checked and loaded like any other input."""

import itertools
import json
import math
import os
import sys
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import ArrayLike

from elastic_cp.client.input_names import paths_in
from elastic_cp.client.odd_columns import stand_in, writable
from elastic_cp.client.scratch import working_folder
from elastic_cp.client.snapshots import is_a, snapshot_of
from elastic_cp.errors import InputError
from elastic_cp.tensor.source import PART_KEY, RANGES_KEY, VALUE_KEY

_ROWS_A_GROUP = 250_000
_ROWS_A_FILE = 10_000_000
_BYTES_A_FILE = 1 << 29
"""In memory. An upload takes files of twice that."""


@dataclass(frozen=True)
class Coordinates:
    """A sparse tensor as 0-based `indices`, (entries, modes), and `values`. The labels are the indices."""

    indices: ArrayLike
    values: ArrayLike
    shape: Sequence[int] | None = None
    """Every index below the size gets a row. By default, the size is one more than the largest index."""
    names: Sequence[str] | None = None
    """Of the modes: by default `mode1`, `mode2`, ..."""

    def to_arrow(self) -> pa.Table:
        if np.ma.is_masked(self.indices) or np.ma.is_masked(self.values):
            raise InputError(
                "some entries are masked, and a cell cannot be missing; one left out counts as 0"
            )
        indices, values = np.asarray(self.indices), np.asarray(self.values).ravel()
        if not values.size:
            raise InputError("the input has no entries")
        if indices.ndim != 2 or len(indices) != len(values) or indices.dtype.kind not in "iu":
            raise InputError(
                f"indices must be integers, one row for each of the {len(values):,} values and one column a "
                f"mode, not {indices.dtype} of shape {indices.shape}"
            )
        order = indices.shape[1]
        names = [f"mode{mode + 1}" for mode in range(order)] if self.names is None else self.names
        shape = np.maximum(indices.max(axis=0), 0).astype(object) + 1 if self.shape is None else self.shape
        if not len(shape) == len(names) == len({*names} - {"value"}) == order:
            raise InputError(
                f"{order} modes need {order} sizes, and {order} distinct names other than 'value'"
            )
        ranges = {name: [0, int(size)] for name, size in zip(names, shape, strict=True)}
        if max(shape) - 1 > np.iinfo(indices.dtype).max:  # The unused indices become labels of this type too.
            indices = indices.astype(np.int64)
        columns = dict(zip(names, indices.T, strict=True))
        return pa.table({**columns, "value": values}, metadata={RANGES_KEY: json.dumps(ranges)})


@contextmanager
def as_paths(data: Any, parent: Path | None = None) -> Iterator[list[str]]:
    """Paths that hold the data for as long as the block lasts."""
    if (paths := paths_in(data)) is not None:
        yield paths
        return
    name, parts = snapshot_of(data) or ("table", _lazy_parts(data))
    with working_folder(parent or Path(tempfile.gettempdir())) as scratch:
        (folder := scratch / "input").mkdir()
        try:
            if parts is None:
                _write_table(as_table(data), folder)
            else:
                _write_parts(parts, folder, name)
        except pa.ArrowNotImplementedError as error:
            raise InputError(f"the data cannot be made into a table: {error}") from error
        if not any(folder.iterdir()):
            raise InputError("the input has no entries")
        yield [os.path.abspath(folder)]


def _write_table(table: pa.Table, folder: Path) -> None:
    rows = max(1, min(_ROWS_A_FILE, _BYTES_A_FILE * table.num_rows // (table.nbytes or 1)))
    digits = len(str(table.num_rows // rows))  # Under a key, the order of the names decides.
    for number, start in enumerate(range(0, table.num_rows, rows)):
        part = table.slice(start, rows)
        part = _as_part(part, number) if table.num_rows > rows else part
        pq.write_table(part, folder / f"table-{number:0{digits}}.parquet", row_group_size=_ROWS_A_GROUP)


def _write_parts(parts: Iterator[pa.Table], folder: Path, name: str) -> None:
    """It holds one row group at a time."""
    files = itertools.groupby(_with_files(_row_groups(parts)), lambda each: (each[0], each[1].schema))
    for number, ((_, schema), own) in enumerate(files):
        marked = _as_part(pa.Table.from_batches([], schema), number).schema
        with pq.ParquetWriter(folder / f"{name}-{number:06}.parquet", marked) as file:
            for _, group in own:
                file.write_table(group)


def _with_files(groups: Iterator[pa.Table]) -> Iterator[tuple[int, pa.Table]]:
    """Each with the number of its file."""
    file = rows = size = 0
    for group in groups:
        if rows and (rows >= _ROWS_A_FILE or size + group.nbytes > _BYTES_A_FILE):
            file, rows, size = file + 1, 0, 0
        rows, size = rows + len(group), size + group.nbytes
        yield file, group


def _as_part(table: pa.Table, number: int) -> pa.Table:
    return table.replace_schema_metadata((table.schema.metadata or {}) | {PART_KEY: str(number)})


def _row_groups(parts: Iterator[pa.Table]) -> Iterator[pa.Table]:
    """Of one size, so that the same rows give the same files, however they come."""
    for _, alike in itertools.groupby(filter(len, parts), lambda part: part.schema):
        held = None
        for part in alike:
            held = part if held is None else pa.concat_tables([held, part])
            while len(held) >= _ROWS_A_GROUP:
                yield held[:_ROWS_A_GROUP].combine_chunks()
                held = held[_ROWS_A_GROUP:]
        if held:
            yield held.combine_chunks()


def _lazy_parts(data: Any) -> Iterator[pa.Table] | None:
    """None for data that is in memory already."""
    if is_a(data, "polars", "LazyFrame") and hasattr(data, "collect_batches"):
        return _read(lambda: data.collect_batches(chunk_size=_ROWS_A_GROUP))
    if _is_a_scan(data):
        return _read(data.to_batches)
    if isinstance(data, pa.RecordBatchReader):
        return _read(lambda: data)
    if is_a(data, "duckdb", "DuckDBPyRelation"):
        return _read(lambda: pa.RecordBatchReader.from_stream(data))
    return None


def _read(batches: Callable[[], Iterable[Any]]) -> Iterator[pa.Table]:
    try:
        yield from map(as_table, batches())
    except (InputError, MemoryError):
        raise
    except Exception as error:  # Each library has its own errors.
        raise InputError(f"the data cannot be read: {error}") from error


def _is_a_scan(data: Any) -> bool:
    return is_a(data, "pyarrow.dataset", "Dataset") or is_a(data, "pyarrow.dataset", "Scanner")


def as_table(data: Any) -> pa.Table:
    if is_a(data, "polars", "LazyFrame"):
        data = data.collect()
    elif _is_a_scan(data):
        data = data.to_table()
    elif isinstance(data, np.ndarray):
        data = _from_numpy(data)
    elif is_a(data, "scipy.sparse", "sparray") or is_a(data, "scipy.sparse", "spmatrix"):
        entries = data.tocoo()
        data = Coordinates(np.column_stack(entries.coords), _as_values(entries.data), entries.shape)
    elif is_a(data, "pyttb", "sptensor"):
        data = Coordinates(data.subs, data.vals, data.shape)
    elif isinstance(data, tuple) and len(data) in (2, 3):
        data = Coordinates(*data)
    elif is_a(data, "pandas", "Series"):
        # Any other name may be that of the ids which were counted, and later input would sum those.
        name = "count" if data.name == "count" and "count" not in data.index.names else "value"
        table = as_table(data.to_frame(name))
        return table.replace_schema_metadata(table.schema.metadata | {VALUE_KEY: name})
    try:
        if isinstance(data, Coordinates):
            return data.to_arrow()
        if is_a(data, "pandas", "DataFrame"):
            return writable(_from_pandas(data))
        if isinstance(data, Mapping):
            return writable(pa.table({name: _column(name, cells) for name, cells in data.items()}))
        if is_a(data, "polars", "DataFrame"):
            return _from_polars(data)
        if isinstance(data, pa.Table | pa.RecordBatch):
            return writable(data if isinstance(data, pa.Table) else pa.Table.from_batches([data]))
        if hasattr(data, "__arrow_c_stream__"):
            return writable(pa.table(data))
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
        cause = "; ".join(map(str, error.args))
        raise InputError(f"the data cannot be made into a table: {cause}") from error
    raise InputError(
        f"cannot fit a {type(data).__name__}; give paths, a pandas, Polars or Arrow table, Coordinates, "
        "a NumPy or SciPy array, or a pyttb sptensor"
    )


def _from_numpy(array: np.ndarray) -> Coordinates | dict[str, np.ndarray]:
    """Records are a table. Any other array is the tensor itself."""
    if array.dtype.names:
        return {name: array[name] for name in array.dtype.names}
    if array.ndim < 2 or array.dtype.kind not in "biuf":
        raise InputError(
            f"an array needs real numbers along two or more axes, not {array.dtype} of shape {array.shape}"
        )
    cells = np.ma.masked_array(np.asarray(array), np.ma.getmask(array))  # No `matrix`, whose rows stay rows.
    indices = np.nonzero(cells.filled(1))
    return Coordinates(np.column_stack(indices), _as_values(cells[indices]), array.shape)


def _as_values(cells: np.ndarray) -> np.ndarray:
    return cells.astype(np.float64) if cells.dtype.kind in "bf" else cells


def _from_polars(frame: Any) -> pa.Table:
    """Polars hands a column of Python objects to Arrow as their addresses."""

    def converted(cells: Any) -> Any:
        if is_a(cells.dtype, "polars", "Object"):
            return _column(cells.name, cells)
        try:
            return pa.table(cells.to_frame()).column(0)
        except pa.ArrowInvalid as error:
            return stand_in(len(cells), f"{cells.dtype}: {error}")

    return writable(pa.table(list(map(converted, frame.iter_columns())), frame.columns))


def _column(name: object, cells: Any) -> Any:
    """Python objects of several types, such as 611 beside 'TRAM1', become text."""
    if isinstance(cells, pa.Array | pa.ChunkedArray):
        return cells
    if isinstance(cells, Mapping | Set | str | bytes):
        raise InputError(f"the column {name!r} is a {type(cells).__name__}; give a list or an array of cells")
    if isinstance(cells, Iterator) or is_a(getattr(cells, "dtype", None), "polars", "Object"):
        cells = list(cells)
    try:
        return _converted(cells)
    except MemoryError:
        raise
    except Exception as error:  # The cells' own methods may raise anything.
        return stand_in(len(cells), error)


def _converted(cells: Any) -> pa.Array:
    if isinstance(cells, np.ndarray) and not cells.dtype.isnative:
        cells = cells.astype(cells.dtype.newbyteorder("="))
    if isinstance(cells, np.ndarray) and cells.dtype.kind in "mM":
        cells = _in_plain_unit(cells)
    elif _has_numpy_times(cells):
        cells = [
            _in_plain_unit(cell) if type(cell) in (np.datetime64, np.timedelta64) else cell for cell in cells
        ]
    try:
        if _is_plain(column := pa.array(cells), cells):
            return column
    except (pa.ArrowInvalid, pa.ArrowTypeError, OverflowError):
        if isinstance(cells, np.ndarray) and cells.ndim != 1:
            raise
    return pa.array([None if _is_missing(cell) else _text(cell) for cell in cells], pa.string())


def _has_numpy_times(cells: Any) -> bool:
    """As Python objects."""
    are_objects = isinstance(cells, Collection) and str(getattr(cells, "dtype", "object")) == "object"
    return are_objects and not {np.datetime64, np.timedelta64}.isdisjoint(map(type, cells))


def _in_plain_unit(times: Any) -> Any:
    """Arrow ignores the 900 in `M8[900s]`, and has no hours or minutes."""
    unit = np.datetime_data(times.dtype)[0]
    return (
        times
        if unit == "generic"
        else times.astype(f"{times.dtype.kind}8[{'s' if unit in ('h', 'm') else unit}]")
    )


def _text(cell: object) -> str | None:
    """An object whose only text is its address says nothing of what it stands for, so it counts as empty."""
    kind: Any = type(cell)
    return None if kind.__str__ is object.__str__ and kind.__repr__ is object.__repr__ else str(cell)


def _is_missing(cell: object) -> bool:
    of_pandas = type(cell).__name__ in ("NAType", "NaTType")
    return cell is None or of_pandas or (isinstance(cell, float | np.floating) and math.isnan(cell))


def _is_plain(column: pa.Array, cells: Any) -> bool:
    """Arrow reads all objects as it does the first: a local time as UTC, and a number as a time in 1970."""
    if getattr(cells, "dtype", np.dtype("O")) != np.dtype("O"):
        return True
    if not pa.types.is_temporal(column.type):
        return not pa.types.is_struct(column.type)
    present = itertools.compress(cells, column.is_valid().to_pylist())
    return len({str(getattr(cell, "tzinfo", type(cell))) for cell in present}) == 1


def _from_pandas(frame: Any) -> pa.Table:
    """The index comes first, as after a groupby. The reader knows a level without a name of its own."""
    if len(twice := frame.columns[frame.columns.duplicated()]):
        raise InputError(f"the table has two columns named {twice[0]!r}")
    levels, ahead = frame.index, {}
    frame = frame.reset_index(drop=True)
    only_numbers_rows = levels.names == [None] and levels.dtype.kind in "iu"
    for number, name in enumerate([] if only_numbers_rows else levels.names):
        cells = levels.get_level_values(number).to_series(index=frame.index)
        if name is not None and name not in frame.columns and name not in ahead:
            ahead[name] = cells
        elif name is None or name not in frame.columns or not cells.equals(frame[name]):
            ahead[f"__index_level_{number}__"] = cells
    for position, (name, cells) in enumerate(ahead.items()):
        frame.insert(position, name, cells)
    for name in frame.columns:
        try:
            if (plain := _plain_series(cells := frame[name])) is not cells:
                frame[name] = plain
        except MemoryError:
            raise
        except Exception as error:  # The cells' own methods may raise anything.
            frame[name] = sys.modules["pandas"].arrays.ArrowExtensionArray(stand_in(len(frame), error))
    table = pa.Table.from_pandas(frame, preserve_index=False)
    axes = [{"name": str(name)} for name in frame.columns.names if name is not None]
    described = {"index_columns": list(map(str, ahead)), "column_indexes": axes}
    return table.replace_schema_metadata({"pandas": json.dumps(table.schema.pandas_metadata | described)})


def _plain_series(cells: Any) -> Any:
    """In a form that Arrow takes. Raises an error if there is none."""
    if is_a(cells.dtype, "pandas", "SparseDtype"):
        cells = cells.sparse.to_dense()
    if isinstance(kind := cells.dtype, np.dtype) and not kind.isnative:
        cells = cells.astype(kind.newbyteorder("="))
    if _has_numpy_times(cells):
        return _converted(cells).to_pandas()
    # Arrow would keep a period as a bare ordinal, and an interval as a pair of numbers.
    if _holds_spans(kind):
        return cells.astype("category").cat.rename_categories(str)
    if _holds_objects(kind) and not _converts(cells):
        cells = cells.astype(object).map(_text, na_action="ignore")
        pa.array(cells, from_pandas=True)
    pa.array(cells.iloc[:1], from_pandas=True)
    return cells


def _holds_objects(kind: Any) -> bool:
    return bool(
        (kind.categories.dtype if is_a(kind, "pandas", "CategoricalDtype") else kind) == np.dtype("O")
    )


def _converts(cells: Any) -> bool:
    try:
        return _is_plain(pa.array(cells, from_pandas=True), cells)
    except (pa.ArrowException, OverflowError):
        return False


def _holds_spans(kind: Any) -> bool:
    if is_a(kind, "pandas", "CategoricalDtype"):
        kind = kind.categories.dtype
    return is_a(kind, "pandas", "PeriodDtype") or is_a(kind, "pandas", "IntervalDtype")
