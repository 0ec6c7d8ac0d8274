"""Text files as pieces, and pieces as blocks of whole records."""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.csv as arrow_csv

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.formats.table import count_pieces

HEAD_BYTES = 1 << 18
LONGEST_RECORD_BYTES = 1 << 17
BLOCK_BYTES = 1 << 24
SMALL_BLOCK_BYTES = 1 << 20
SMALLEST_PIECE_BYTES = 1 << 20
LARGEST_PIECE_BYTES = 1 << 26

_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
_USUAL_COMPRESSION = 4
_LINE = re.compile(rb"[^\r\n]*(?:\r\n?|\n)|[^\r\n]+")
_BOM = b"\xef\xbb\xbf"

RecordStart = Callable[[bytes], int | None]
"""Given text from an arbitrary place in a file, the offset of a record's start; None if there is none."""


def codec_of(path: str) -> str | None:
    return _CODECS.get(os.path.splitext(path)[1].lower())


@contextmanager
def open_bytes(path: str, offset: int = 0) -> Iterator[pa.NativeFile]:
    """The file's content, decompressed. Only a plain file can be opened at an offset."""
    try:
        with pa.OSFile(path) as raw:
            raw.seek(offset)
            codec = codec_of(path)
            yield pa.CompressedInputStream(raw, codec) if codec else raw
    except (pa.ArrowException, OSError) as error:
        raise InputError(f"{path}: cut off, damaged or unreadable ({error})") from None


class TextFile:
    def __init__(self, path: str) -> None:
        self.path = path
        self.size = os.path.getsize(path)
        with open_bytes(path) as stream:
            self.head: bytes = stream.read(HEAD_BYTES)
        self.is_short = len(self.head) < HEAD_BYTES
        self.newline = b"\r" if self.head.count(b"\r") > 2 * self.head.count(b"\n") else b"\n"
        if b"\0" in self.head:
            raise InputError(f"{path}: not UTF-8 text (it may be UTF-16, or binary); save it as UTF-8")
        self.pieces = (
            1 if codec_of(path) else count_pieces(self.size, SMALLEST_PIECE_BYTES, LARGEST_PIECE_BYTES)
        )

    def first_lines(self) -> Iterator[tuple[str, int]]:
        """The whole lines of the head, each with the offset of its end."""
        end = len(_BOM) if self.head.startswith(_BOM) else 0
        for line in _LINE.finditer(self.head, end):
            if line.end() < len(self.head) or self.is_short:
                yield self.decode(line[0], line.start()), line.end()
            elif len(line[0]) > LONGEST_RECORD_BYTES:
                raise self._too_long(line.start())

    def estimate_rows(self, start: int) -> int:
        """From the length of the first lines. It is 0 only if nothing but blanks follows `start`."""
        body = self.head[start:]
        if self.is_short:
            return sum(1 for line in body.splitlines() if line.strip(b" \t,;|"))
        size = max(self.size * (_USUAL_COMPRESSION if codec_of(self.path) else 1), HEAD_BYTES)
        return max(1, body.count(self.newline) * (size - start) // max(1, len(body)))

    def after_newline(self, text: bytes) -> int | None:
        return text.find(self.newline) + 1 or None

    def blocks(
        self, piece: int, first_record: int, record_start: RecordStart, *, small: bool = False
    ) -> Iterator[tuple[int, bytes]]:
        """A piece's text in blocks of whole records, each with its offset in the content."""
        size = SMALL_BLOCK_BYTES if small else BLOCK_BYTES
        if codec_of(self.path):
            yield from self._compressed_blocks(first_record, record_start, size)
            return
        with open_bytes(self.path) as stream:

            def boundary(offset: int) -> int:
                if offset <= first_record:
                    return first_record
                return offset + self._cut(
                    stream.read_at(2 * LONGEST_RECORD_BYTES, offset), offset, record_start
                )

            start, end = (boundary(index * self.size // self.pieces) for index in (piece, piece + 1))
            while start < end:
                stop = min(end, boundary(start + size)) if start + size < end else end
                yield start, stream.read_at(stop - start, start)
                start = stop

    def _compressed_blocks(
        self, start: int, record_start: RecordStart, size: int
    ) -> Iterator[tuple[int, bytes]]:
        with open_bytes(self.path) as stream:
            stream.read(start)
            left = b""
            while body := left + stream.read(size):
                ahead = stream.read(2 * LONGEST_RECORD_BYTES)
                cut = self._cut(ahead, start + len(body), record_start)
                yield start, body + ahead[:cut]
                start, left = start + len(body) + cut, ahead[cut:]

    def _cut(self, ahead: bytes, offset: int, record_start: RecordStart) -> int:
        cut = record_start(ahead)
        if cut is None and len(ahead) == 2 * LONGEST_RECORD_BYTES:
            raise self._too_long(offset)
        return len(ahead) if cut is None else cut

    def _too_long(self, offset: int) -> InputError:
        cause = f"the row is longer than {LONGEST_RECORD_BYTES >> 10} KiB, or a quote is never closed"
        return self.error(offset, 0, cause)

    def decode(self, text: bytes, offset: int) -> str:
        try:
            return text.decode()
        except UnicodeDecodeError as error:
            raise self.error(offset + error.start, 0, "not UTF-8 text; save the file as UTF-8") from None

    def place(self, offset: int, lines_later: int) -> str:
        """Counts lines from the top of the file, which only an error needs."""
        line = 1 + lines_later
        with open_bytes(self.path) as stream:
            for start in range(0, offset, BLOCK_BYTES):
                line += stream.read(min(BLOCK_BYTES, offset - start)).count(self.newline)
        return f"line {line:,}"

    def error(self, offset: int, lines_later: int, cause: str) -> InputError:
        return InputError(f"{self.path}, {self.place(offset, lines_later)}: {cause}")


def parse_block(
    block: bytes, names: list[str], types: dict[str, pa.DataType], syntax: arrow_csv.ParseOptions
) -> dict[str, pa.Array]:
    """The columns named in `types`. No spelling stands for a null."""
    # Arrow would drop a byte-order mark from the start of every block, and refuses an empty one.
    if not block or block.startswith(_BOM):
        block = b"\n" + block
    table = arrow_csv.read_csv(
        pa.BufferReader(block),
        arrow_csv.ReadOptions(use_threads=False, block_size=len(block) + 1, column_names=names),
        syntax,
        arrow_csv.ConvertOptions(column_types=types, include_columns=list(types), null_values=[]),
    )
    return {name: _whole(table.column(name)) for name in types}


def _whole(column: pa.ChunkedArray) -> pa.Array:
    if column.num_chunks == 1:
        return column.chunk(0)
    return pa.concat_arrays([pa.nulls(0, column.type), *column.chunks])
