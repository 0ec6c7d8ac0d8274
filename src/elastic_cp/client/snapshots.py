"""The current rows of a Delta or an Iceberg table, as its own library reads them, deletes applied."""

import importlib
import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa

from elastic_cp import objects
from elastic_cp.client.delta_files import current_rows
from elastic_cp.client.interrupts import interruptibly
from elastic_cp.client.lake_names import METADATA, VERSION_HINT, Lake, lake_named
from elastic_cp.client.odd_columns import writable
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.input.lakes import SNAPSHOT_KEY

_FILES_AT_ONCE = 4
"""PyIceberg holds in memory all the files that it is asked for together."""
_AUTHORITIES, _ENVIRONMENT = "SSL_CERT_FILE", threading.Lock()
DELTA_VERSION = "delta-version-"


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
        batches = current_rows(data, lake.place.rstrip("/") if lake else None)
        return Snapshot(f"{DELTA_VERSION}{data.version()}", _marked(data.table_uri, batches))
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
        objects.is_prefix(lake.place)  # It tells a wrong setting, for which the library would wait too.
        settings = _named(names, server := objects.server())
        settings["aws_allow_http"] = str(server.endpoint.startswith("http:")).lower()
        settings["aws_skip_signature"] = str(not server.key_id).lower()
        patience = {"max_retries": "1000000", "retry_timeout": f"{min(objects.patience_s(), 1e9):.0f}s"}
        settings |= patience | {"backoff_config.max_backoff": "4s"}
    with _trusting(objects.authorities() if settings else None):
        return interruptibly(lambda: library.DeltaTable(lake.place, storage_options=settings))


@contextmanager
def _trusting(bundle: str | None) -> Iterator[None]:
    """deltalake has no option for it, and reads this variable when it opens a table."""
    if bundle is None:
        yield
        return
    with _ENVIRONMENT:
        before, os.environ[_AUTHORITIES] = os.environ.get(_AUTHORITIES), bundle
        try:
            yield
        finally:
            del os.environ[_AUTHORITIES]
            os.environ.update({} if before is None else {_AUTHORITIES: before})


def _iceberg_table(lake: Lake) -> Any:
    if lake.kind == "catalog":
        catalog, _, name = lake.place.partition(".")
        return _library("pyiceberg.catalog", "iceberg", lake).load_catalog(catalog).load_table(name)
    library = _library("pyiceberg.table", "iceberg", lake)
    from elastic_cp.client.iceberg_files import PATIENCE, Files

    settings = {"py-io-impl": f"{Files.__module__}.{Files.__name__}", PATIENCE: str(objects.patience_s())}
    place = lake.place if lake.place.endswith(METADATA) else _hinted(lake.place, Files(settings))
    return library.StaticTable.from_metadata(place, settings)


def _hinted(folder: str, files: Any) -> str:
    """The metadata file that the folder's hint names. It may be compressed."""
    with files.new_input(f"{folder}/{VERSION_HINT}").open() as file:
        hint = file.read().decode("utf-8-sig").strip().removesuffix(METADATA)
    places = [f"{folder}/metadata/{'v' * hint.isdecimal()}{hint}{kind}{METADATA}" for kind in ("", ".gz")]
    return next((place for place in places if files.new_input(place).exists()), places[0])


def _named(names: tuple[str, ...], server: objects.Server) -> dict[str, str]:
    return {name: value for name, value in zip(names, server, strict=True) if value}


def _library(module: str, extra: str, lake: Lake) -> Any:
    try:
        return importlib.import_module(module)
    except ImportError:
        raise InputError(f"{lake.place}: to read this table, run pip install 'elastic-cp[{extra}]'") from None


def _iceberg_batches(table: Any) -> Iterator[pa.RecordBatch]:
    from pyiceberg.io.pyarrow import ArrowScan

    from elastic_cp.client.iceberg_files import Files

    try:
        files = list(interruptibly((scan := table.scan()).plan_files))
        reader = ArrowScan(scan.table_metadata, scan.io, scan.projection(), scan.row_filter)
        for start in range(0, len(files), _FILES_AT_ONCE):
            batches = reader.to_record_batches(files[start : start + _FILES_AT_ONCE])
            while (batch := interruptibly(partial(next, batches, None))) is not None:
                yield batch
    finally:
        if isinstance(table.io, Files):
            table.io.end()


def _marked(place: str, batches: Iterator[pa.RecordBatch]) -> Iterator[pa.Table]:
    with _explained(place):
        for batch in batches:
            yield writable(pa.table(batch.columns, batch.schema.names, metadata={SNAPSHOT_KEY: place}))


@contextmanager
def _explained(place: str) -> Iterator[None]:
    try:
        yield
    except (ElasticError, MemoryError):
        raise
    except Exception as error:  # Neither library's errors have a base of their own.
        if objects.is_url(place):
            with suppress(OSError), objects.patience(0):
                objects.is_prefix(place.rstrip("/"))  # Raises Stalled if it is the server that has failed.
        cause = str(error).strip() or type(error).__name__
        raise InputError(f"{place} cannot be read as a table of Delta Lake or Iceberg: {cause}") from error
