"""A result's folder `sums`: one Parquet file for each table, with a row for each cell that is not empty."""

from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp.client.results.factor import damage_named
from elastic_cp.client.results.layout import PARTS, SUMS
from elastic_cp.client.results.synced import write_files
from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Busiest, Sums, Table, joined

SUM, UNKNOWN = "%sum", "%unknown"
_FACTS = b"elastic_cp.sums"


class _Facts(msgspec.Struct):
    tables: int
    axes: list[str]
    own_axes: list[str]
    days: list[int]
    """Also those without a row."""
    withheld: dict[str, float]
    busiest: Busiest = {}
    dimmed: dict[int, float] = {}


def write_sums(result: Path, whose: str, sums: Sums) -> None:
    write_files(result, sum_files(whose, sums))


def sum_files(whose: str, sums: Sums) -> dict[str, bytes]:
    """By their paths within a result. The labels of its modes must be texts."""
    files: dict[str, bytes] = {}
    if not sums.labels:
        return files
    days = sums.labels[DAY].values.tolist() if DAY in sums.labels else []
    for number, table in enumerate(sums.tables):
        own_facts = _Facts(
            len(sums.tables),
            list(sums.labels),
            list(table.axes),
            days,
            sums.withheld,
            sums.busiest,
            sums.dimmed,
        )
        facts = {_FACTS: msgspec.json.encode(own_facts)}
        unknown = np.zeros(table.values.shape, bool) if table.unknown is None else table.unknown
        is_listed = (table.values != 0) | unknown
        columns = {}
        for axis, places in zip(table.axes, np.indices(is_listed.shape, np.int32, sparse=True), strict=True):
            labels, codes = sums.labels[axis], as_arrow(np.broadcast_to(places, is_listed.shape)[is_listed])
            if axis in (DAY, HOUR):
                own = as_arrow(labels.values.astype(np.int32)).take(codes)
                columns[axis] = own.view(pa.date32()) if axis == DAY else own
            else:
                columns[axis] = pa.DictionaryArray.from_arrays(codes, labels.to_arrow())
        values = table.values[is_listed]
        # Programs may read this column from every Parquet file of a result.
        first = next(
            (columns[axis] for axis in table.axes if axis not in TIME), pa.nulls(len(values), pa.string())
        )
        columns = {LABEL: first} | columns
        columns[SUM] = as_arrow(values if values.dtype.kind == "f" else values.astype(np.int64))
        columns[UNKNOWN] = as_arrow(unknown[is_listed])
        sink, rows = pa.BufferOutputStream(), pa.table(columns, metadata=facts)
        pq.write_table(rows, sink, len(values) or None, compression="zstd", write_statistics=False)
        files[f"{SUMS}/{whose}/part-{number:06d}.parquet"] = bytes(sink.getvalue())
    return files


def read_sums(result: Path, whose: str) -> Sums | None:
    return _sums_in(result, {path: path for path in sorted((result / SUMS / whose).glob(PARTS))})


def unwritten_sums(files: Mapping[str, bytes], whose: str) -> Sums | None:
    """What `read_sums` will find once these files are written."""
    own = (name for name in sorted(files) if name.startswith(f"{SUMS}/{whose}/"))
    return _sums_in(Path(), {Path(name): pa.BufferReader(files[name]) for name in own})


def _sums_in(result: Path, sources: Mapping[Path, Path | pa.BufferReader]) -> Sums | None:
    if not sources:
        return None
    parts = []
    for path, source in sources.items():
        with damage_named(path):
            table = pq.ParquetFile(source).read()
        try:
            facts = msgspec.json.decode((table.schema.metadata or {})[_FACTS], type=_Facts)
            parts.append(_dense(table, facts))
        except (KeyError, ValueError, msgspec.DecodeError, pa.ArrowException):
            raise InputError(f"{path} is damaged: it is no table of sums") from None
    if facts.tables != len(parts):
        raise InputError(f"{result / SUMS} is damaged: it has {len(parts)} of {facts.tables} tables")
    labels = {
        axis: joined(axis, [part.labels[axis] for part in parts if axis in part.labels])
        for axis in facts.axes
    }
    tables = tuple(part.among(labels).tables[0] for part in parts)
    return Sums(labels, tables, facts.withheld, facts.busiest, facts.dimmed)


def _dense(table: pa.Table, facts: _Facts) -> Sums:
    labels, places = {}, []
    for axis in facts.own_axes:
        column = table[axis].combine_chunks()
        if axis in (DAY, HOUR):
            own = as_numpy(column.view(pa.int32()))
            labels[axis] = Labels(
                np.array(facts.days, np.int64) if axis == DAY else np.flatnonzero(np.bincount(own))
            )
            places.append(labels[axis].values.searchsorted(own))
        else:
            coded = pc.dictionary_encode(column)
            labels[axis] = Labels.from_arrow(coded.dictionary)
            places.append(as_numpy(coded.indices))
    shape = tuple(map(len, labels.values()))
    sums, is_unknown = (as_numpy(table[name].combine_chunks()) for name in (SUM, UNKNOWN))
    cells = np.ravel_multi_index(places, shape) if len(sums) else np.zeros(0, int)
    values, unknown = (
        np.zeros(shape, np.float64 if sums.dtype.kind == "f" else np.uint64),
        np.zeros(shape, bool),
    )
    values.ravel()[cells], unknown.ravel()[cells[is_unknown]] = sums, True
    return Sums(labels, (Table(tuple(labels), values, unknown if is_unknown.any() else None),))
