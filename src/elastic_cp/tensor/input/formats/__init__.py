"""The file formats. Parquet is known by its content, and text by its suffix."""

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.formats.coordinates import CoordinateTable, holds_coordinates
from elastic_cp.tensor.input.formats.delimited import DelimitedTable
from elastic_cp.tensor.input.formats.lines import PARQUET_MAGIC, TextFile, codec_of, first_bytes
from elastic_cp.tensor.input.formats.parquet import ParquetTable
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import InputOptions

DELIMITED = (".csv", ".tsv")
PARQUET = (".parquet", ".parq", ".pq")
_COORDINATES = (".tns", ".sptensor")
TABLE_SUFFIXES = (*PARQUET, *DELIMITED, *_COORDINATES)
PLAIN_TEXT = (".txt", ".dat")
_UNREAD_ARCHIVES = (".xz", ".zip", ".lz4", ".7z", ".tar", ".tgz", ".rar")
_LEAVE_OUT = "If it is not input, name the files that are, as in 'FOLDER/*.parquet' or 'FOLDER/*.csv'"
_LINES_OF_A_HEADING = 8


def suffix_of(path: str) -> str:
    """The suffix under any compression suffix, in lower case."""
    name = path[path.rfind("/") + 1 :].lower()
    if codec_of(name) or name.endswith(_UNREAD_ARCHIVES):
        name = name[: name.rfind(".")]
    return name[dot:] if (dot := name.rfind(".")) > 0 else ""


def table_suffix(path: str) -> str:
    """The same if it names a format. Parquet may have any name, such as `taps.2025-03-03`."""
    return suffix if (suffix := suffix_of(path)) in (*TABLE_SUFFIXES, *PLAIN_TEXT) else ""


def open_table(path: str, options: InputOptions, content: bytes | None = None) -> Table:
    """`content` is that of a file that has been read already, as stored."""
    if (text := _text_in(path, content)) is None:
        return ParquetTable(path, options)
    return CoordinateTable(text, options) if _is_coordinates(text) else DelimitedTable(text, options)


def extent(path: str, options: InputOptions, content: bytes | None = None) -> tuple[int, int]:
    """A file's rows and pieces. Where delimited text has its header depends on options, and hardly counts."""
    table: Table
    if (text := _text_in(path, content)) is None:
        table = ParquetTable(path, options)
    elif _is_coordinates(text):
        table = CoordinateTable(text, options)
    elif (lines := text.estimate_rows(0)) > _LINES_OF_A_HEADING:
        return lines - 1, text.pieces
    else:
        try:
            table = DelimitedTable(text, options)
        except InputError:
            return lines, text.pieces
    return table.rows, table.pieces


def _text_in(path: str, content: bytes | None) -> TextFile | None:
    """None for Parquet."""
    suffix, packed = suffix_of(path), path.lower().endswith(_UNREAD_ARCHIVES)
    if (suffix in PARQUET and not packed) or (start := first_bytes(path, content)) == PARQUET_MAGIC:
        return None
    if packed:
        raise InputError(
            f"{path}: unpack it first; only .gz, .bz2 and .zst files are read compressed. {_LEAVE_OUT}"
        )
    if suffix not in (known := (*DELIMITED, *_COORDINATES, *PLAIN_TEXT)) and start:
        raise InputError(
            f"{path}: not Parquet, and the name of a text file must end in one of {', '.join(known)}. "
            f"{_LEAVE_OUT}"
        )
    return TextFile.of(path, content)


def _is_coordinates(text: TextFile) -> bool:
    suffix = suffix_of(text.path)
    return suffix in _COORDINATES or (suffix in PLAIN_TEXT and holds_coordinates(text))
