"""A table for people, as one Parquet or CSV file that appears whole or not at all."""

import itertools
import os
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from elastic_cp.client.results.staging_folder import check_file, replacing
from elastic_cp.client.results.synced import written
from elastic_cp.errors import InputError, require_local
from elastic_cp.tensor.arrays import is_text

_FORMULA = r"^(\s*[=+\-@]|[\t\r])"


def check_table_file(out: str | os.PathLike[str], mark: str) -> Path:
    """A file is replaced only if it is a table with the column `mark`, as an earlier one of its kind is."""
    require_local(out)
    if (path := Path(out)).suffix not in (".csv", ".parquet"):
        raise InputError(f"{path}: name a file that ends in .csv or .parquet")
    check_file(path, partial(_has_column, mark), f"table with the column {mark!r}")
    return path


def write_table_file(out: str | os.PathLike[str], parts: Iterable[pa.Table], mark: str) -> None:
    """There is at least one part."""
    path = check_table_file(out, mark)
    is_csv = path.suffix == ".csv"
    first = next(tables := map(_for_spreadsheets, parts) if is_csv else iter(parts))
    parquet = partial(pq.ParquetWriter, compression="zstd", use_dictionary=False)
    kind = pyarrow.csv.CSVWriter if is_csv else parquet
    with replacing(path) as draft, written(draft) as file, kind(file, first.schema) as writer:
        for table in itertools.chain([first], tables):
            writer.write_table(table)


def _for_spreadsheets(table: pa.Table) -> pa.Table:
    """An apostrophe keeps them from running a text as a formula."""

    def inert(texts: pa.ChunkedArray) -> pa.ChunkedArray:
        return pc.replace_substring_regex(texts, _FORMULA, r"'\1") if is_text(texts.type) else texts

    return pa.table(list(map(inert, table.columns)), inert(pa.array(table.column_names)).to_pylist())


def _has_column(name: str, path: Path) -> bool:
    with suppress(OSError, pa.ArrowException, UnicodeError):
        schema = pyarrow.csv.open_csv(path).schema if path.suffix == ".csv" else pq.read_schema(path)
        return name in schema.names
    return False
