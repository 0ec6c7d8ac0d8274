"""Tables of taps with one more column, `odd`, of every type that their library has."""

import datetime
import decimal
import enum
import uuid

import deltalake
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 1200
PLAIN = {
    "card": [100 + n % 40 for n in range(ROWS)],
    "station": ["ABC"[n % 600 // 200] for n in range(ROWS)],
    "time": [f"2025-03-{3 + n % 5:02} 08:00:{n % 600 // 40:02}" for n in range(ROWS)],
    "trip": [f"T{n}" for n in range(ROWS)],
    "zone": [n % 7 for n in range(ROWS)],
    "value": [1] * ROWS,
}
"""Only `trip` and `zone` tell the second half from the first, so the check for repeats reads every column."""
DUCKDB = {
    "interval": "to_minutes(card)",
    "intervals": "[to_days(card), null]",
    "union": "union_value(n := card)::UNION(n BIGINT, s VARCHAR)",
    "struct": "{'a': card, 'b': {'c': to_months(card::int)}}",
    "map": "map([card], [station])",
    "array": "[card, card]::BIGINT[2]",
    "hugeint": "card::HUGEINT * 1000000000000000000000000000000000000",
    "uhugeint": "card::UHUGEINT",
    "bignum": "card::BIGNUM",
    "bit": "'0101'::BIT",
    "blob": "'\\xff\\x00'::BLOB",
    "uuid": "uuid()",
    "json": "'{\"a\": 1}'::JSON",
    "timetz": "'08:00:00+02'::TIMETZ",
    "end_of_day": "'24:00:00'::TIME",
    "infinite_time": "'infinity'::TIMESTAMPTZ",
    "infinite_date": "'-infinity'::DATE",
    "enum": "station::ENUM('A', 'B', 'C')",
    "enums": "[station::ENUM('A', 'B', 'C')]",
    "null": "null",
    "variant": "card::VARIANT",
    "geometry": "'POINT(1 2)'::GEOMETRY",
}


class Hostile:
    def __str__(self):
        raise RuntimeError("it has no text")

    __repr__ = __str__
    __hash__ = None


OBJECTS = {
    "object": object(),
    "hostile": Hostile(),
    "complex": 1j,
    "set": {1, "a"},
    "dict": {1: "a", "b": [2]},
    "empty_dict": {},
    "mixed_list": [1, "a"],
    "list_of_empty_dicts": [{}],
    "tuple": (1, None),
    "huge": 10**5000,
    "surrogate": "\ud800",
    "bytes": b"\xff",
    "matrix": np.eye(2),
    "decimal_nan": decimal.Decimal("NaN"),
    "decimal_infinite": decimal.Decimal("Infinity"),
    "long_decimal": decimal.Decimal("1e-200"),
    "uuid": uuid.UUID(int=7),
    "longest_span": datetime.timedelta.max,
    "zoned_clock": datetime.time(8, tzinfo=datetime.UTC),
    "odd_zone": datetime.datetime(2025, 3, 3, tzinfo=datetime.timezone(datetime.timedelta(seconds=7))),
    "offset": pd.DateOffset(months=1),
    "enum": enum.Enum("Kind", "A").A,
    "function": len,
    "frame": pd.DataFrame({"a": [1]}),
    "picoseconds": np.datetime64(1, "ps"),
}
NUMPY = [
    "complex128",
    "longdouble",
    "float16",
    "m8[M]",
    "M8[Y]",
    "M8[ps]",
    "V4",
    "S3",
    ">i4",
    "i4,f4",
    "(2,)i4",
]

_NOT_IN_PARQUET = (
    "interval sparse_union dense_union run_ends empty_struct no_bytes coded_lists coded_intervals "
    "coded_nulls coded_structs negative_scale far_seconds opaque struct_of_views"
)
_IN_DELTA = "views struct_of_views binary_view pairs_with_nulls map nulls date64 tensor json uuid"


def _extension(kind, storage):
    return pa.ExtensionArray.from_storage(kind, storage)


def arrow_columns():
    numbers, texts = pa.array(range(ROWS)), pa.array(["x"] * ROWS)
    codes, places = pa.array([0, 1] * (ROWS // 2), pa.int8()), pa.array(range(ROWS), pa.int32())
    spans = pa.array([(1, 2, 3)] * ROWS, pa.month_day_nano_interval())
    pairs = pa.array([[1, 2]] * ROWS, pa.list_(pa.int32(), 2))
    deep = numbers
    for _ in range(70):
        deep = pa.StructArray.from_arrays([deep], ["a"])
    return {
        "interval": spans,
        "sparse_union": pa.UnionArray.from_sparse(codes, [numbers, texts]),
        "dense_union": pa.UnionArray.from_dense(codes, places, [numbers, texts]),
        "run_ends": pa.RunEndEncodedArray.from_arrays([ROWS], ["x"]),
        "empty_struct": pa.array([{}] * ROWS, pa.struct([])),
        "deep_struct": deep,
        "list_view": pa.array([[1]] * ROWS, pa.list_view(pa.int8())),
        "views": pa.array([["x"]] * ROWS, pa.list_(pa.string_view())),
        "struct_of_views": pa.StructArray.from_arrays([texts.cast(pa.string_view())], ["a"]),
        "binary_view": texts.cast(pa.binary_view()),
        "pairs_with_nulls": pa.array([[1, 2], None] * (ROWS // 2), pa.list_(pa.int32(), 2)),
        "empty_lists": pa.array([[]] * ROWS, pa.list_(pa.int32(), 0)),
        "no_bytes": pa.array([b""] * ROWS, pa.binary(0)),
        "map": pa.array([[("a", 1)]] * ROWS, pa.map_(pa.string(), pa.int8())),
        "coded_lists": pa.DictionaryArray.from_arrays(codes, pa.array([[1], [2]])),
        "coded_intervals": pa.DictionaryArray.from_arrays(codes, spans),
        "coded_nulls": pa.DictionaryArray.from_arrays(codes, pa.nulls(2)),
        "coded_structs": pa.DictionaryArray.from_arrays(codes, pa.array([{"a": 1}, None])),
        "nulls": pa.nulls(ROWS),
        "half": pa.array(np.ones(ROWS, np.float16)),
        "decimal32": pa.array([decimal.Decimal(1)] * ROWS, pa.decimal32(3)),
        "decimal256": pa.array([decimal.Decimal(10**70)] * ROWS, pa.decimal256(76)),
        "negative_scale": pa.array([decimal.Decimal(100)] * ROWS, pa.decimal128(3, -2)),
        "far_seconds": pa.array([2**62] * ROWS, pa.timestamp("s")),
        "far_times": pa.array([2**63 - 1] * ROWS, pa.timestamp("us", "Europe/Paris")),
        "far_dates": pa.array([2**31 - 1] * ROWS, pa.date32()),
        "far_clocks": pa.array([2**31 - 1] * ROWS, pa.time32("s")),
        "date64": pa.array([1] * ROWS, pa.date64()),
        "durations": pa.array([-(2**63)] * ROWS, pa.duration("s")),
        "unknown_zone": numbers.cast(pa.timestamp("s", "Mars/Olympus")),
        "not_utf8": pa.array([b"\xff"] * ROWS).view(pa.string()),
        "tensor": _extension(pa.fixed_shape_tensor(pa.int32(), [2]), pairs),
        "json": _extension(pa.json_(), texts),
        "bool8": _extension(pa.bool8(), codes),
        "uuid": _extension(pa.uuid(), pa.array([bytes(16), None] * (ROWS // 2), pa.binary(16))),
        "opaque": _extension(pa.opaque(spans.type, "span", "vendor"), spans),
        "opaque_text": _extension(pa.opaque(texts.type, "name", "vendor"), texts),
    }


def pandas_columns():
    days = pd.period_range("2025-03-03", periods=ROWS, freq="D")
    return {
        "sparse": pd.arrays.SparseArray(np.arange(ROWS)),
        "complex": np.ones(ROWS, complex),
        "longdouble": np.ones(ROWS, np.longdouble),
        "swapped": np.ones(ROWS, ">i4"),
        "periods": days.asfreq("2Q-JUN"),
        "intervals": pd.interval_range(0, ROWS),
        "coded_tuples": pd.Categorical([(1, "a"), (2, "b")] * (ROWS // 2)),
        "coded_mixed": pd.Categorical([1, "1"] * (ROWS // 2)),
        "coded_complex": pd.Categorical([1j, 2j] * (ROWS // 2)),
        "no_categories": pd.Categorical([None] * ROWS),
    }


def polars_columns():
    numbers = pl.Series(range(ROWS))
    return {
        "int128": numbers.cast(pl.Int128),
        "uint128": numbers.cast(pl.UInt128),
        "lists_of_int128": pl.Series([[1]] * ROWS, dtype=pl.List(pl.Int128)),
        "empty_struct": pl.Series([{}] * ROWS, dtype=pl.Struct([])),
        "struct_of_text": pl.Series([{"a": "x"}] * ROWS),
        "lists_of_categories": pl.Series([["x"]] * ROWS, dtype=pl.List(pl.Categorical)),
        "array": pl.Series([[1, 2], None] * (ROWS // 2), dtype=pl.Array(pl.Int8, 2)),
        "null": pl.Series([None] * ROWS),
        "objects": pl.Series([object()] * ROWS, dtype=pl.Object),
        "hostile": pl.Series([Hostile()] * ROWS, dtype=pl.Object),
    }


def _objects(cell):
    cells = np.empty(ROWS, object)
    cells.fill(cell)
    return cells


def _relation(expression):
    return duckdb.connect().from_arrow(pa.table(PLAIN)).project(f"*, {expression} as odd")


def _records(kind):
    records = np.zeros(ROWS, [*((name, np.array(own).dtype) for name, own in PLAIN.items()), ("odd", kind)])
    for name, cells in PLAIN.items():
        records[name] = cells
    return records


def _frame(cells):
    return pd.DataFrame(PLAIN).assign(odd=cells)


def _table(cells):
    return pa.table(PLAIN | {"odd": cells})


def _polars(cells):
    return pl.DataFrame(PLAIN | {"odd": cells})


def _delta(cells):
    deltalake.write_deltalake("taps", _table(cells))
    return "taps"


def _written(write):
    """It makes a Parquet file in the working folder."""

    def make(cells):
        write(cells, "taps.parquet")
        return "taps.parquet"

    return make


def _without(columns, names):
    return {name: cells for name, cells in columns.items() if name not in names.split()}


def sources():
    """By name: a function that makes the table, and its argument."""
    arrow, polars = arrow_columns(), polars_columns()
    objects = {name: _objects(cell) for name, cell in OBJECTS.items()}
    kinds = {
        "duckdb": (_relation, DUCKDB),
        "arrow": (_table, arrow),
        "stream": (lambda cells: _table(cells).to_reader(50), arrow),
        "pandas-arrow": (lambda cells: _frame(pd.arrays.ArrowExtensionArray(cells)), arrow),
        "pandas": (_frame, pandas_columns()),
        "pandas-objects": (lambda cells: _frame(pd.Series(cells, dtype=object)), objects),
        "dict": (lambda cells: PLAIN | {"odd": list(cells)}, objects),
        "records": (_records, {kind: kind for kind in NUMPY}),
        "polars": (_polars, polars),
        "lazy": (lambda cells: _polars(cells).lazy(), polars),
        "parquet-duckdb": (_written(lambda own, path: _relation(own).write_parquet(path)), DUCKDB),
        "parquet-arrow": (
            _written(lambda own, path: pq.write_table(_table(own), path)),
            _without(arrow, _NOT_IN_PARQUET),
        ),
        "parquet-polars": (
            _written(lambda own, path: _polars(own).write_parquet(path)),
            _without(polars, "empty_struct objects hostile"),
        ),
        "delta": (_delta, {name: arrow[name] for name in _IN_DELTA.split()}),
    }
    return {
        f"{source}-{name}": (make, cells)
        for source, (make, own) in kinds.items()
        for name, cells in own.items()
    }
