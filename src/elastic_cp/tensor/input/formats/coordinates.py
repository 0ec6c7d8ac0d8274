"""Lines of indices and a value: FROSTT's `.tns`, and `sptensor` as pyttb and GenTen write it."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.input.formats.lines import TextFile, parse_block
from elastic_cp.tensor.input.formats.table import Chunk, Table
from elastic_cp.tensor.source import InputOptions

_COMMENT = re.compile(r"(?:#|//)[^\r\n]*")
_COMMENT_BYTES = re.compile(_COMMENT.pattern.encode())
_FIRST_INDEX = {"indices-start-at-zero": 0, "indices-start-at-one": 1}
_DENSE = ("tensor", "ktensor", "ttensor", "matrix")
_ONE_KIND_OF_SPACE = bytes.maketrans(b"\t\v\f\r", b"   \n")
_SIZES = (
    "this looks like a header of sizes, which FROSTT files do not have; "
    "remove it, and give the sizes with --shape"
)
_LINES_COMPARED, _FEWEST_COMPARED = 1000, 4
_SPACE, _NEWLINE = b" \n"

_Line = tuple[list[str], int]
"""A line's words, and the offset of its end."""


def holds_coordinates(text: TextFile) -> bool:
    """Whether a file whose suffix does not say begins with a header word, or with numbers between spaces."""
    lines = _first_lines(text)
    words, end = next(lines, ([""], 0))
    if words[0] == "sptensor" or (len(words) == 1 and words[0] in _DENSE):
        return True
    return b"\t" not in text.head[:end] and all(re.fullmatch(r"[-+]?[0-9][-+.0-9eE]*", w) for w in words)


class CoordinateTable(Table):
    def __init__(self, text: TextFile, options: InputOptions) -> None:
        super().__init__(path := text.path)
        self._text = text
        self._sizes: list[int] = []
        self._count: int | None = None
        self._stated_first = options.first_index
        self._start = 0
        self.first_index = 1 if options.first_index is None else options.first_index
        lines = _first_lines(self._text)
        words, end = next(lines, ([], 0))
        if words[:1] == ["sptensor"]:
            self._read_header(words[1:], end, lines)
            order = len(self._sizes)
            self.first_index = 0
        else:
            if not words and not self._text.is_short:
                raise InputError(f"{path}: no entries among the first 256 KiB of comments")
            self._refuse_other_headers([(words, end), *islice(lines, 2)])
            self._start = _start_of_line(self._text, end)
            order = len(words) - 1
        self.types = {f"mode{number}": pa.int64() for number in range(1, order + 1)}
        self.types["value"] = pa.float64()
        self.rows = self._text.estimate_rows(self._start) if words else 0
        if self._count is not None:
            self.rows = self._count or self.rows
        self.pieces = self._text.pieces

    def _refuse_other_headers(self, lines: list[_Line]) -> None:
        (first, end), widths = lines[0], [len(words) for words, _ in lines]
        if len(first) == 1 and first[0] in _DENSE:
            cause = f"this is a dense `{first[0]}` file, and only `sptensor` is read"
            raise self._text.error(end - 1, 0, cause)
        if len(widths) == 3 and widths[0] <= 2 and widths[0] < widths[2]:
            raise self._text.error(end - 1, 0, _SIZES)

    def _refuse_sizes_with_a_count(self) -> None:
        """As Matrix Market has them: as wide as an entry, whose value is the number of all the others."""
        (first, end), *below = islice(_first_lines(self._text), _LINES_COMPARED)
        if len(below) < _FEWEST_COMPARED or not all(re.fullmatch("[0-9]{1,18}", word) for word in first):
            return
        *sizes, count = map(int, first)
        indices = ((word, size) for words, _ in below for word, size in zip(words, sizes, strict=False))
        are_sizes = all(word.isdecimal() and int(word) <= size for word, size in indices)
        if are_sizes and count >= len(below) and self._entries() == count + 1:
            raise self._text.error(end - 1, 0, _SIZES)

    def _read_header(self, flags: list[str], end: int, lines: Iterator[_Line]) -> None:
        for flag in flags:
            if flag not in _FIRST_INDEX:
                raise self._text.error(end - 1, 0, f"unknown word {flag!r} after sptensor")
            self._stated_first = _FIRST_INDEX[flag]

        def numbers(how_many: int, what: str) -> list[int]:
            words, self._start = next(lines, ([], len(self._text.head)))
            if len(words) != how_many or not all(re.fullmatch("[0-9]{1,18}", word) for word in words):
                raise self._text.error(self._start - 1, 0, f"the sptensor header should give {what} here")
            return [int(word) for word in words]

        (order,) = numbers(1, "the number of modes")
        self._sizes = numbers(order, f"{order} sizes")
        (self._count,) = numbers(1, "the number of entries")

    def ranges(self) -> dict[str, tuple[int, int]]:
        if not self._sizes:
            return {}
        first = self._find_first_index() if self._stated_first is None else self._stated_first
        return {name: (first, size) for name, size in zip(self.types, self._sizes, strict=False)}

    def _find_first_index(self) -> int:
        """pyttb counts from 1 and GenTen from 0 under the same header, so the entries must tell."""
        names = list(self.types)[:-1]
        for piece in range(self.pieces):
            for chunk in self.chunks(piece, names, small=True):
                columns = [_indices(column) for column in chunk.columns.values()]
                if any((column == 0).any() for column in columns):
                    return 0
                if any((column == size).any() for column, size in zip(columns, self._sizes, strict=True)):
                    return 1
        # Both readings give the same entries under the same labels, and as many unused indices.
        return 0 if b"//" in self._text.head else 1

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        if piece == 0 and (not small or self._text.is_short):
            self._check_count()
        for offset, block in self._blocks(piece, small):
            self._text.refuse_zeros(offset, block)
            yield Chunk(self._parse(offset, block, names), partial(self._place, offset, block))

    def _blocks(self, piece: int, small: bool = False) -> Iterator[tuple[int, bytes]]:
        return self._text.blocks(piece, self._start, self._text.after_newline, small=small)

    def _entries(self) -> int:
        return sum(_count_entries(block) for piece in range(self.pieces) for _, block in self._blocks(piece))

    def _check_count(self) -> None:
        if self._count is None:
            if self.rows:
                self._refuse_sizes_with_a_count()
        elif (found := self._entries()) != self._count:
            raise InputError(
                f"{self.path}: the header announces {self._count:,} entries, but the file has {found:,}"
            )

    def _parse(self, offset: int, block: bytes, names: Sequence[str]) -> dict[str, pa.Array]:
        def parse(text: bytes, types: dict[str, pa.DataType], delimiter: str = " ") -> dict[str, pa.Array]:
            syntax = arrow_csv.ParseOptions(delimiter=delimiter, quote_char=False)
            columns = parse_block(text, list(self.types), types, syntax)
            return {name: columns[name] for name in names}

        with suppress(pa.ArrowInvalid):
            return parse(block, self.types, "\t" if b"\t" in block else " ")
        tidy = _tidied(block)
        with suppress(pa.ArrowInvalid):
            return parse(tidy, self.types)
        # As text, `2.0e+00` can still become an index, and a bad word is reported with its column.
        with suppress(pa.ArrowInvalid):
            return parse(tidy, dict.fromkeys(self.types, pa.string()))
        self._text.decode(block, offset)
        line, fields = next(entry for entry in _entry_lines(block) if entry[1] != len(self.types))
        cause = f"{fields} fields where {len(self.types)} are expected; the line is ragged or cut off"
        raise self._text.error(offset, line, cause)

    def _place(self, offset: int, block: bytes, row: int) -> str:
        line, _ = next(islice(_entry_lines(block), row, None))
        return self._text.place(offset, line)


def _first_lines(text: TextFile) -> Iterator[_Line]:
    for line, end in text.first_lines():
        if words := _COMMENT.sub("", line).split():
            yield words, end


def _start_of_line(text: TextFile, end: int) -> int:
    return next((stop - len(line.encode()) for line, stop in text.first_lines() if stop == end), 0)


def _entry_lines(block: bytes) -> Iterator[tuple[int, int]]:
    """Each entry's line within the block, and its number of fields."""
    for number, line in enumerate(block.splitlines()):
        if words := _COMMENT_BYTES.sub(b"", line).split():
            yield number, len(words)


def _tidied(block: bytes) -> bytes:
    """The same entries without comments, and with exactly one space between fields."""
    if b"#" in block or b"/" in block:
        block = _COMMENT_BYTES.sub(b"", block)
    text = np.frombuffer(b"\n" + block.translate(_ONE_KIND_OF_SPACE) + b"\n", np.uint8)
    space = text == _SPACE
    text = text[~(space & np.roll(space | (text == _NEWLINE), 1))]
    return bytes(text[~((text == _SPACE) & np.roll(text == _NEWLINE, -1))].data)


def _count_entries(block: bytes) -> int:
    def first_bytes(lines: bytes) -> np.ndarray:
        text = np.frombuffer(lines, np.uint8)
        return np.append(text[:1], text[1:][text[:-1] == _NEWLINE])

    first = first_bytes(block)
    if len(first) > 1 and ((first >= ord("0")) & (first <= ord("9"))).all():
        return len(first)
    return int(np.count_nonzero(first_bytes(_tidied(block)) != _NEWLINE))


def _indices(column: pa.Array) -> np.ndarray:
    try:
        return as_numpy(column.cast(pa.float64(), safe=False))
    except pa.ArrowInvalid:
        return np.empty(0)  # Reading the piece will report the word and its line.
