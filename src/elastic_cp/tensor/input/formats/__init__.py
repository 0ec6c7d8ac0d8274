"""The file formats, chosen by a file's suffix."""

import os

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.formats.coordinates import CoordinateTable, has_sptensor_header
from elastic_cp.tensor.input.formats.delimited import DelimitedTable
from elastic_cp.tensor.input.formats.lines import codec_of
from elastic_cp.tensor.input.formats.parquet import ParquetTable
from elastic_cp.tensor.input.formats.table import Table

_FORMATS: dict[str, type[ParquetTable | DelimitedTable | CoordinateTable]] = {
    ".parquet": ParquetTable,
    ".parq": ParquetTable,
    ".pq": ParquetTable,
    ".csv": DelimitedTable,
    ".tsv": DelimitedTable,
    ".tns": CoordinateTable,
    ".sptensor": CoordinateTable,
}
_PLAIN_TEXT = (".txt", ".dat")
"""Read only when asked for by name, since a folder's README.txt is no table."""
_UNREAD_ARCHIVES = (".xz", ".zip", ".lz4", ".7z")


def suffix_of(path: str) -> str:
    """The suffix under any compression suffix, in lower case."""
    name = path.lower()
    if codec_of(name) or name.endswith(_UNREAD_ARCHIVES):
        name = os.path.splitext(name)[0]
    return os.path.splitext(name)[1]


def is_table(path: str, pattern: str) -> bool:
    """Whether a file that a folder or a glob turned up is meant as input."""
    suffix = suffix_of(path)
    return suffix in _FORMATS or (suffix in _PLAIN_TEXT and suffix == suffix_of(pattern))


def open_table(path: str) -> Table:
    suffix = suffix_of(path)
    if path.lower().endswith(_UNREAD_ARCHIVES):
        raise InputError(f"{path}: unpack it first; only .gz, .bz2 and .zst files are read compressed")
    if suffix in _PLAIN_TEXT:
        return CoordinateTable(path) if has_sptensor_header(path) else DelimitedTable(path)
    if suffix not in _FORMATS:
        known = ", ".join([*_FORMATS, *_PLAIN_TEXT])
        raise InputError(f"{path}: the format is chosen by the name, which must end in one of {known}")
    return _FORMATS[suffix](path)
