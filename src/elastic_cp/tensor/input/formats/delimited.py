"""CSV and TSV files, also as spreadsheets save them. Every column arrives as text."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import dropwhile, islice
from typing import Literal, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.input.formats import quotes, unquoted
from elastic_cp.tensor.input.formats.headers import HeaderFinder
from elastic_cp.tensor.input.formats.lines import BOM, LONGEST_RECORD_BYTES, TextFile, parse_block
from elastic_cp.tensor.input.formats.table import Chunk, Table
from elastic_cp.tensor.labelling.spellings import trimmed
from elastic_cp.tensor.source import InputOptions

_UNNAMED = "(unnamed {})"
NAME_THE_COLUMNS = "add a row of column names, or give the names with --columns"
_RULE = re.compile(r"\s*[-=]{2,}(\s*[\t;,|+]\s*[-=]+)+\s*")
"""Database shells draw one below the header."""
_DELIMITERS = "\t;,|"
_LINES_LOOKED_AT = 100
_NOT_CLOSED = "a quote is never closed, or the file is cut off"
_SWALLOWS = (
    "a quote opens a cell here and is not closed on its line, so the rows below would be lost in that cell. "
    'Remove it, or write it twice within quotes, as in "36"""; in Spark, write with escape=\'"\''
)
_SAY_MULTILINE = "If quoted cells hold line breaks, say --multiline"
_HEADER_AGAIN = (
    "the header appears again; pass the files that were joined here separately. "
    f"If the first row is no header, {NAME_THE_COLUMNS}"
)


def is_unnamed(name: str) -> bool:
    return name.startswith(_UNNAMED.partition("{")[0])


class _Record(NamedTuple):
    fields: list[str]
    start: int
    end: int
    """Both in lines."""

    @property
    def filled(self) -> int:
        return sum(1 for field in self.fields if field.strip())


class DelimitedTable(Table):
    heading = b""
    """All that comes before the first row of data."""

    def __init__(self, text: TextFile, options: InputOptions) -> None:
        super().__init__(text.path)
        self._text, self._multiline = text, options.multiline
        self._trusts_quotes, self._decodes_natively = options.trust_quotes, options.decodes_natively
        self._trusts_lone_quotes = options.trust_lone_quotes
        self.types, self.rows, self.pieces = {}, 0, 1
        lines = list(islice(text.first_lines(), 3 * _LINES_LOOKED_AT))
        self._delimiter, header = self._find_header([line for line, _ in lines])
        if header is None:
            return
        self._header_text = "".join(line for line, _ in lines[header.start : header.end]).encode()
        self._names = [
            field.strip() or _UNNAMED.format(position) for position, field in enumerate(header.fields, 1)
        ]
        first_row = header.end
        if options.columns and not self._is_headed_by(options.columns, header):
            first_row, self._header_text = header.start, b""
        elif lines[first_row:] and _RULE.fullmatch(lines[first_row][0]):
            first_row += 1
        self._names = list(options.columns or self._names)
        below = islice(
            self._records((line for line, _ in lines[first_row:]), self._delimiter), _LINES_LOOKED_AT
        )
        self._names, self._spare = _with_empty_ends(self._names, [record.fields for record in below])
        name, times = Counter(self._names).most_common(1)[0]
        if times > 1:
            cause = f"two columns are named {name!r}; {NAME_THE_COLUMNS}"
            raise text.error(0, header.start, cause)
        self._start = lines[first_row - 1][1] if first_row else 0
        self.heading = text.head[: self._start]
        self.untyped = [name for name in self._names if name not in self._spare]
        self.types = dict.fromkeys(self.untyped, pa.string())
        self.rows, self.pieces = text.estimate_rows(self._start), text.pieces
        self.decimal_comma_likely = self._delimiter == ";"
        if first_row == 0 and text.head.startswith(BOM):
            self._start = len(BOM)
        self._headers = HeaderFinder(list(self.untyped))
        if b'"' in self.heading:
            self._refuse_swallowed_rows(0, self.heading.replace(BOM, b" " * len(BOM)))

    def _is_headed_by(self, names: Sequence[str], first: _Record) -> bool:
        if len(names) != len(first.fields):
            cause = f"{len(first.fields)} fields, but --columns has {len(names)} names"
            raise self._text.error(0, first.start, cause)
        return [name.lower() for name in names] == [name.lower() for name in self._names]

    def _records(self, lines: Iterable[str], delimiter: str) -> Iterator[_Record]:
        """Those that are not empty."""
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
        start = 0
        try:
            for fields in reader:
                if "".join(fields).strip():
                    yield _Record(fields, start, reader.line_num)
                start = reader.line_num
        except csv.Error:
            yield _Record(["a field too long for the csv module"], start, reader.line_num)

    def _find_header(self, lines: list[str]) -> tuple[str, _Record | None]:
        """The delimiter that cuts most rows alike, and the first row that is not a title."""

        def regularity(delimiter: str) -> tuple[bool, int, int]:
            widths = Counter(len(record.fields) for record in records[delimiter] if len(record.fields) > 1)
            width, times = (widths.most_common(1) or [(1, 0)])[0]
            return width > 1, times, width

        text = "".join(lines)
        present = [delimiter for delimiter in _DELIMITERS if delimiter in text] or [","]
        records = {d: list(islice(self._records(lines, d), _LINES_LOOKED_AT)) for d in present}
        delimiter = max(present, key=regularity)
        header = _below_titles(records[delimiter])
        if header is None and (records[delimiter] or not self._text.is_short):
            raise InputError(
                f"{self.path}: found no row of two or more column names "
                "separated by commas, semicolons, tabs or bars"
            )
        return delimiter, header

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        if not self.types:
            return
        for offset, block in self._text.blocks(piece, self._start, self._record_start, small=small):
            self._text.refuse_zeros(offset, block)
            written = self._cut(offset, block, [*names, *self._spare])
            for name in self._spare:
                self._refuse_filled(offset, block, trimmed(written.pop(name)))
            columns = {name: trimmed(column) for name, column in written.items()}
            self._refuse_second_header(offset, block, columns)
            if self._headers.may_be_in(columns.values()):
                self._refuse_respelled_header(offset, block)
            has_blanks = _blank_rows(columns).any()
            columns |= {name: column for name, column in written.items() if name in self.untrimmed}
            if has_blanks:
                # Only the other columns can tell an empty row from an incomplete one.
                blank = _blank_rows(self._parse(offset, block, self._names))
                columns = {name: column.filter(as_arrow(~blank)) for name, column in columns.items()}
            yield Chunk(columns, partial(self._place, offset, block))

    def _refuse_filled(self, offset: int, block: bytes, spare: pa.Array) -> None:
        if (is_filled := as_numpy(pc.binary_length(spare)) > 0).any():
            row = int(is_filled.argmax())
            row -= int(_blank_rows(self._parse(offset, block, self._names))[:row].sum())
            cause = f"more than the header's {len(self.untyped)} fields are filled; the line is ragged"
            raise InputError(f"{self.path}, {self._place(offset, block, row)}: {cause}")

    def _record_start(self, text: bytes) -> int | None:
        otherwise = self._text.after_newline
        if not self._multiline:
            return otherwise(text)
        return quotes.record_start(text, self._delimiter, LONGEST_RECORD_BYTES, otherwise)

    def _parse(self, offset: int, block: bytes, names: Sequence[str]) -> dict[str, pa.Array]:
        return {name: trimmed(column) for name, column in self._cut(offset, block, names).items()}

    def _cut(self, offset: int, block: bytes, names: Sequence[str]) -> dict[str, pa.Array]:
        quoted = b'"' in block
        if not block.isascii():
            self._text.decode(block, offset)
        places, is_native = list(map(self._names.index, names)), self._decodes_natively and not quoted
        if is_native and (cut := unquoted.columns_of(block, self._delimiter, len(self._names), places)):
            return dict(zip(names, cut, strict=True))
        text = self._usual_quotes(offset, block) if quoted else block
        syntax = arrow_csv.ParseOptions(
            delimiter=self._delimiter,
            quote_char='"' if quoted else False,
            newlines_in_values=quoted,
            invalid_row_handler=self._skip_if_blank,
        )
        # Arrow accepts a quote that is still open at the end. It would swallow this extra row.
        extra = "\n" + self._delimiter.join("x" * len(self._names)) + "\n"
        types = dict.fromkeys([*names, self._names[-1]] if quoted else names, pa.string())
        try:
            columns = parse_block(text + extra.encode() if quoted else text, self._names, types, syntax)
        except pa.ArrowInvalid as error:
            self._refuse_swallowed_rows(offset, block)
            raise self._ragged(offset, block, str(error)) from None
        if quoted and len(columns[self._names[-1]]) - 1 != _count_lines(block):
            self._refuse_swallowed_rows(offset, block)
        if quoted and columns[self._names[-1]][-1:].to_pylist() != ["x"]:
            raise self._ragged(offset, block, _NOT_CLOSED)
        return {name: columns[name][:-1] if quoted else columns[name] for name in names}

    def _refuse_swallowed_rows(self, offset: int, block: bytes) -> None:
        if not self._multiline:
            for line in quotes.open_lines(block, self._delimiter):
                is_closed = block.count(b'"', line) > 1
                cause = _SWALLOWS if is_closed else _NOT_CLOSED
                raise self._text.error(offset + line, 0, f"{cause}. {_SAY_MULTILINE}")
            return
        width = None if self._trusts_lone_quotes else len(self._names)
        at = quotes.stray_quote(block, self._delimiter, width, is_trusted=self._trusts_quotes)
        if at is not None:
            advice = f"fit with --trust{'-lone' * self._trusts_quotes}-quotes, or use Parquet"
            raise self._text.error(offset + at, 0, f"{_SWALLOWS}. If those lines are one cell, {advice}")

    def _usual_quotes(self, offset: int, block: bytes) -> bytes:
        """Without the spaces before opening quotes, which Arrow would take for the start of a bare cell."""
        ends = re.escape(self._delimiter).encode() + rb"\r\n"
        if b"\\" in block:
            escaped = rb'(?<![^%b]) *"[^"\\]*+(?>(?:""|\\[^"])[^"\\]*+)*+\\"(?! *[%b]|"|$)' % (ends, ends)
            if found := re.search(escaped, block):
                cause = 'a quote is escaped as \\", and only "" is read; in Spark, write with escape=\'"\''
                raise self._text.error(offset + found.start(), 0, cause)
        # Compared as pairs of bytes, since `in` is slow where quotes are frequent.
        pairs = (np.frombuffer(block, np.uint16, (len(block) - at) // 2, at) for at in (0, 1))
        if not any((some == np.frombuffer(b' "', np.uint16)).any() for some in pairs):
            return block
        return re.sub(rb"(?<![^%b]) *(%b)" % (ends, quotes.QUOTED), rb"\1", block)

    def _skip_if_blank(self, row: arrow_csv.InvalidRow) -> Literal["skip", "error"]:
        return "error" if row.text.strip('" \t' + self._delimiter) else "skip"

    def _refuse_second_header(self, offset: int, block: bytes, columns: dict[str, pa.Array]) -> None:
        # Comparing one column is faster than searching the text, and does not hold the GIL.
        name, column = list(columns.items())[-1]
        if not self._header_text:
            return
        if name != self._names[0] and not pc.any(pc.equal(column, text_array([name])[0])).as_py():
            return
        at = block.find(self._header_text)
        while at > 0 and not block.endswith((b"\n", b"\r", BOM), 0, at):
            at = block.find(self._header_text, at + 1)
        if at >= 0:
            raise self._text.error(offset + at, 0, _HEADER_AGAIN)

    def _refuse_respelled_header(self, offset: int, block: bytes) -> None:
        columns = self._parse(offset, block, self._names)
        if (row := self._headers.find(list(columns.values()))) is not None:
            row -= int(_blank_rows(columns)[:row].sum())
            raise InputError(f"{self.path}, {self._place(offset, block, row)}: {_HEADER_AGAIN}")

    def _filled_records(self, offset: int, block: bytes) -> Iterator[_Record]:
        lines = io.StringIO(self._text.decode(block, offset), newline="")
        return self._records(lines, self._delimiter)

    def _place(self, offset: int, block: bytes, row: int) -> str:
        record = next(islice(self._filled_records(offset, block), row, None))
        return self._text.place(offset, record.start)

    def _ragged(self, offset: int, block: bytes, otherwise: str) -> InputError:
        # The block may begin within a cell, whose opening quote only the reader of the piece before sees.
        line, advice = 0, f". {_SAY_MULTILINE}" * (b'"' in block and not self._multiline)
        for record in self._filled_records(offset, block):
            line = record.start
            if len(record.fields) != len(self._names):
                usual = "the first rows have" if self._spare else "the header has"
                cause = f"{len(record.fields)} fields where {usual} {len(self._names)}"
                return self._text.error(offset, line, f"{cause}; the line is ragged or cut off{advice}")
        return self._text.error(offset, line, _NOT_CLOSED if b'"' in block else otherwise)


def _below_titles(records: list[_Record]) -> _Record | None:
    """The header. A title of one cell is plain to see; a wider one only above a row of words over numbers."""

    def has_numbers(record: _Record) -> bool:
        return any(field.strip()[:1].isdigit() for field in record.fields)

    rows = [record for record in records if record.filled > 1]
    if not rows:
        return None
    usual = Counter(row.filled for row in rows).most_common(1)[0][0]
    full, *below = dropwhile(lambda row: row.filled != usual, rows)
    return full if not has_numbers(full) and below and all(map(has_numbers, below)) else rows[0]


def _with_empty_ends(names: list[str], rows: list[list[str]]) -> tuple[list[str], list[str]]:
    """A name for each field of the rows, and those of them that are beyond the header and must be empty.

    Some writers end the header with a delimiter, or all the rows. If only some rows are wider, their cells
    may be shifted.
    """
    if len(widths := set(map(len, rows))) != 1:
        return names, []
    (width,) = widths
    if width < len(names):
        return names[:width] if all(map(is_unnamed, names[width:])) else names, []
    if any(field.strip() for row in rows for field in row[len(names) :]):
        return names, []
    spare = [_UNNAMED.format(position) for position in range(len(names) + 1, width + 1)]
    return [*names, *spare], spare


def _count_lines(block: bytes) -> int:
    """Those that are not empty, whatever ends them."""
    text = np.frombuffer(block, np.uint8)
    is_end = text == ord("\n")
    if b"\r" in block:
        is_end |= text == ord("\r")
    return int(np.count_nonzero(is_end[:-1] < is_end[1:])) + (not is_end[-1])


def _blank_rows(columns: dict[str, pa.Array]) -> np.ndarray:
    first, *others = columns.values()
    blank: np.ndarray = as_numpy(pc.binary_length(first)) == 0
    for column in others:
        if blank.any():
            blank &= as_numpy(pc.binary_length(column)) == 0
    return blank
