"""What a Parquet column means where its stored type does not say: INT96 times, UUIDs and pandas' types."""

import base64
import json
import re
from collections.abc import Callable
from contextlib import suppress
from datetime import date
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.tensor.arrays import as_hex, as_numpy, decoded, is_bytes, text_array
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.source import InputOptions

INDEX_LEVEL = re.compile(r"__index_level_(\d+)__")
_WRITERS_ZONE = b"writer.time.zone"
_UTC_WRITERS = (b"org.apache.spark.", _WRITERS_ZONE)
"""Footer keys of Spark and Hive, whose INT96 holds UTC. Impala and Trino write the local clock."""
_MARKS_EVERY_CLOCK = re.compile(r"fastparquet|parquet-cpp(-arrow)? version (1?\d|2[01])\.")
_TICKS_A_DAY = {
    "days": 1,
    "milliseconds": 864 * 10**5,
    "microseconds": 864 * 10**8,
    "nanoseconds": 864 * 10**11,
}
_PERIOD_UNITS = {"Y-DEC": "Y", "A-DEC": "Y", "M": "M", "D": "D", "h": "h", "H": "h", "min": "m", "T": "m"}


class Meaning(NamedTuple):
    kind: pa.DataType
    convert: Callable[[pa.Array], pa.Array]
    zone: str | None = None
    """On whose clock it puts the times."""


def meanings(footer: pq.FileMetaData, schema: pa.Schema, options: InputOptions) -> dict[str, Meaning]:
    """For the columns that must be converted. INT96 must be read in microseconds."""
    found, rules = {}, options.zone_rules
    utc = pa.timestamp("us", "UTC")
    # Hive and Trino take a time to be in the writer's zone, which so turns it back into the table's clock.
    zone = (footer.metadata or {}).get(_WRITERS_ZONE, b"").decode(errors="replace")
    for name in _utc_int96(footer):
        found[name] = _on_clock_of(zone, rules) if zone else Meaning(utc, lambda column: column.view(utc))
    for field in schema:
        stored = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        if is_bytes(stored):
            found[field.name] = Meaning(field.type, _text_if_it_is)
        if pa.types.is_decimal(stored) and stored.bit_width < 128:  # Few of Arrow's functions take these.
            wide = pa.decimal128(stored.precision, stored.scale)
            found[field.name] = Meaning(wide, partial(_as_type, wide))
        if meaning := of_extension(field):
            found[field.name] = meaning
    return found


def of_extension(field: pa.Field) -> Meaning | None:
    extension, details = _extension(field)
    if extension == "arrow.uuid":
        return Meaning(pa.string(), lambda column: as_hex(_storage(column), (8, 12, 16, 20)))
    return _periods(json.loads(details)["freq"], field.type) if extension == "pandas.period" else None


def date_span(statistics: pq.Statistics | None) -> tuple[int, int] | None:
    """The ordinals of the first and the last date in a column of dates or timestamps, if they are stated."""
    if statistics is None or not statistics.has_min_max:
        return None
    logical = json.loads(statistics.logical_type.to_json())
    if logical["Type"] not in ("Date", "Timestamp"):
        return None
    ticks, epoch = _TICKS_A_DAY[logical.get("timeUnit", "days")], date(1970, 1, 1).toordinal()
    return epoch + statistics.min_raw // ticks, epoch + statistics.max_raw // ticks


def utc_clocks(footer: pq.FileMetaData) -> list[str]:
    """The columns whose times of day are marked as UTC, by a writer that does not mark them all."""
    if _MARKS_EVERY_CLOCK.match(footer.created_by or ""):
        return []
    columns = map(footer.schema.column, range(footer.num_columns))
    kinds = {column.path: json.loads(column.logical_type.to_json()) for column in columns}
    return [name for name, kind in kinds.items() if kind["Type"] == "Time" and kind["isAdjustedToUTC"]]


def index_levels(schema: pa.Schema) -> dict[str, str]:
    """New names for those levels of a pandas index that have no name of their own, but hold labels."""
    levels = _pandas(schema).get("index_columns", [])
    return {
        field.name: f"level_{found[1]}"
        for field in schema
        if (found := INDEX_LEVEL.fullmatch(field.name))
        and (len(levels) > 1 or not pa.types.is_integer(field.type))
        and f"level_{found[1]}" not in schema.names
    }


def wide_by(schema: pa.Schema) -> str | None:
    """The name of pandas' axis of columns, which only a pivoted table has."""
    axes = _pandas(schema).get("column_indexes", [])
    return next((str(axis["name"]) for axis in axes if axis.get("name") is not None), None)


def _on_clock_of(zone: str, rules: zones.ZoneRules | None) -> Meaning:
    zoned = pa.timestamp("us", re.sub("^(GMT|UTC)(?=[-+])", "", zone))
    return Meaning(pa.timestamp("us"), lambda column: zones.on_own_clock(column.view(zoned), rules), zoned.tz)


def _as_type(kind: pa.DataType, column: pa.Array) -> pa.Array:
    return decoded(column).cast(kind)


def _text_if_it_is(column: pa.Array) -> pa.Array:
    """Impala stores text as plain bytes."""
    column = decoded(column).cast(pa.binary())
    try:
        return column.cast(pa.string())
    except pa.ArrowInvalid:
        return column


def _pandas(schema: pa.Schema) -> dict[str, Any]:
    with suppress(ValueError):
        if isinstance(found := schema.pandas_metadata, dict):
            return found
    return {}


def _utc_int96(footer: pq.FileMetaData) -> list[str]:
    columns = map(footer.schema.column, range(footer.num_columns))
    names = [column.path for column in columns if column.physical_type == "INT96"]
    keys = footer.metadata or {}
    if not names or any(key.startswith(_UTC_WRITERS) for key in keys):
        return names
    if written := keys.get(b"ARROW:schema"):
        schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(written)))
        return [field.name for field in schema if field.name in names and getattr(field.type, "tz", None)]
    return []


def _extension(field: pa.Field) -> tuple[str, bytes]:
    """An extension is a type once its package has been imported, and metadata until then."""
    if isinstance(field.type, pa.ExtensionType):
        return field.type.extension_name, field.type.__arrow_ext_serialize__()
    if isinstance(field.type, pa.BaseExtensionType):
        return field.type.extension_name, b""
    keys = field.metadata or {}
    return keys.get(b"ARROW:extension:name", b"").decode(), keys.get(b"ARROW:extension:metadata", b"")


def _storage(column: pa.Array) -> pa.Array:
    return column.storage if isinstance(column, pa.ExtensionArray) else column


def _periods(frequency: str, stored: pa.DataType) -> Meaning:
    """Spelled as pandas prints them. Other frequencies get a type that cannot be a label."""

    def spell(ordinal: int) -> str:
        if frequency == "Q-DEC":
            return f"{1970 + ordinal // 4}Q{ordinal % 4 + 1}"
        if frequency == "W-SUN":
            monday = np.datetime64(7 * ordinal - 10, "D")
            return f"{monday}/{monday + 6}"
        unit = _PERIOD_UNITS[frequency]
        return str(np.datetime64(ordinal * 60, "m") if unit == "h" else np.array(ordinal, f"M8[{unit}]"))

    def convert(column: pa.Array) -> pa.Array:
        coded = _storage(column).dictionary_encode()
        words = [spell(ordinal).replace("T", " ") for ordinal in as_numpy(coded.dictionary).tolist()]
        return pa.DictionaryArray.from_arrays(coded.indices, text_array(words))

    if frequency not in (*_PERIOD_UNITS, "Q-DEC", "W-SUN"):
        return Meaning(pa.struct([(f"period[{frequency}]", stored)]), _storage)
    return Meaning(pa.string(), convert)
