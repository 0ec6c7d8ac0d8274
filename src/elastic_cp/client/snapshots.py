"""The current rows of a Delta or an Iceberg table, as its own library reads them, deletes applied."""

import importlib
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import pyarrow as pa

from elastic_cp import objects
from elastic_cp.client.lake_names import Lake, lake_named
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.input.lakes import SNAPSHOT_KEY

_FILES_AT_ONCE = 4
"""PyIceberg holds in memory all the files that it is asked for together."""


class Snapshot(NamedTuple):
    name: str
    """With its version."""
    parts: Iterator[pa.Table]


def snapshot_of(data: Any) -> Snapshot | None:
    """None unless `data` names such a table, or is one as its library has opened it."""
    if lake := lake_named(data):
        with _explained(lake.place):
            data = _delta_table(lake) if lake.kind == "delta" else _iceberg_table(lake)
    if is_a(data, "deltalake", "DeltaTable"):
        return Snapshot(f"delta-version-{data.version()}", _marked(data.table_uri, _delta_batches(data)))
    if is_a(data, "pyiceberg.table", "Table"):
        name = f"iceberg-snapshot-{data.metadata.current_snapshot_id}"
        return Snapshot(name, _marked(data.location(), _iceberg_batches(data)))
    return None


def is_a(data: object, package: str, name: str) -> bool:
    """Without importing the package, which is optional."""
    return package in sys.modules and isinstance(data, getattr(sys.modules[package], name))


def _delta_table(lake: Lake) -> Any:
    library, settings = _library("deltalake", "delta", lake), {}
    if objects.is_url(lake.place):
        names = (
            "aws_endpoint_url",
            "aws_region",
            "aws_access_key_id",
            "aws_secret_access_key",
            "aws_session_token",
        )
        settings = _named(names, server := objects.server())
        settings["aws_allow_http"] = str(server.endpoint.startswith("http:")).lower()
        settings["aws_skip_signature"] = str(not server.key_id).lower()
    return library.DeltaTable(lake.place, storage_options=settings)


def _iceberg_table(lake: Lake) -> Any:
    if lake.kind == "catalog":
        catalog, _, name = lake.place.partition(".")
        return _library("pyiceberg.catalog", "iceberg", lake).load_catalog(catalog).load_table(name)
    names = ("s3.endpoint", "s3.region", "s3.access-key-id", "s3.secret-access-key", "s3.session-token")
    settings = _named(names, objects.server()) if objects.is_url(lake.place) else {}
    settings["py-io-impl"] = "pyiceberg.io.pyarrow.PyArrowFileIO"
    if objects.is_url(lake.place) and "s3.access-key-id" not in settings:
        settings["s3.anonymous"] = "true"
    return _library("pyiceberg.table", "iceberg", lake).StaticTable.from_metadata(lake.place, settings)


def _named(names: tuple[str, ...], server: objects.Server) -> dict[str, str]:
    return {name: value for name, value in zip(names, server, strict=True) if value}


def _library(module: str, extra: str, lake: Lake) -> Any:
    try:
        return importlib.import_module(module)
    except ImportError:
        raise InputError(f"{lake.place}: to read this table, run pip install 'elastic-cp[{extra}]'") from None


def _delta_batches(table: Any) -> Iterator[pa.RecordBatch]:
    yield from pa.RecordBatchReader.from_stream(table.scan())


def _iceberg_batches(table: Any) -> Iterator[pa.RecordBatch]:
    from pyiceberg.io.pyarrow import ArrowScan

    files = list((scan := table.scan()).plan_files())
    reader = ArrowScan(scan.table_metadata, scan.io, scan.projection(), scan.row_filter)
    for start in range(0, len(files), _FILES_AT_ONCE):
        yield from reader.to_record_batches(files[start : start + _FILES_AT_ONCE])


def _marked(place: str, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.Table]:
    with _explained(place):
        for batch in batches:
            yield pa.table(batch.columns, batch.schema.names, metadata={SNAPSHOT_KEY: place})


@contextmanager
def _explained(place: str) -> Iterator[None]:
    try:
        yield
    except (ElasticError, MemoryError):
        raise
    except Exception as error:  # Neither library's errors have a base of their own.
        cause = str(error).strip() or type(error).__name__
        raise InputError(f"{place} cannot be read as a table of Delta Lake or Iceberg: {cause}") from error
