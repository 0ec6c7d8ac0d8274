"""Text files as pieces, and pieces as blocks of whole records."""

import re
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

import pyarrow as pa
import pyarrow.csv as arrow_csv

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.formats import damage
from elastic_cp.tensor.input.formats.table import count_pieces

HEAD_BYTES = 1 << 18
LONGEST_RECORD_BYTES = 1 << 17
BLOCK_BYTES = 1 << 24
SMALL_BLOCK_BYTES = 1 << 20
SMALLEST_PIECE_BYTES = 1 << 20
LARGEST_PIECE_BYTES = 1 << 26

_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
_MAGICS = {
    "gzip": rb"\x1f\x8b",
    "bz2": rb"BZh[1-9](1AY&SY|\x17rE8P\x90)",
    "zstd": rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18",
}
_MAGIC_BYTES = 10
_UNREAD_MAGICS = {
    b"PK\3\4": "a zip archive or a workbook",
    b"\xfd7zXZ": "an xz archive",
    b"7z\xbc\xaf": "a 7z archive",
    b"\4\x22\x4d\x18": "an lz4 archive",
}
_REQUEST_BYTES = 1 << 22
_USUAL_COMPRESSION = 4
_LINE = re.compile(rb"[^\r\n]*(?:\r\n?|\n)|[^\r\n]+")
PARQUET_MAGIC = b"PAR1"
BOM = b"\xef\xbb\xbf"

RecordStart = Callable[[bytes], int | None]
"""Given text from an arbitrary place in a file, the offset of a record's start; None if there is none."""


def codec_of(path: str) -> str | None:
    return _CODECS.get(path[path.rfind(".") :].lower())


def open_stored(path: str) -> pa.NativeFile:
    return objects.open_object(path) if objects.is_url(path) else pa.OSFile(path)


def first_bytes(path: str, content: bytes | None) -> bytes:
    """As many as PARQUET_MAGIC has."""
    if content is not None:
        return content[: len(PARQUET_MAGIC)]
    with open_stored(path) as raw:
        return bytes(raw.read(len(PARQUET_MAGIC)))


def _codec_shown_by(start: bytes) -> str | None:
    """Names mislead: exporters leave `.gz` out, and browsers unpack a file but keep its name."""
    return next((codec for codec, magic in _MAGICS.items() if re.match(magic, start)), None)


@contextmanager
def _reading(path: str, content: bytes | None) -> Iterator[pa.NativeFile]:
    with (
        damage.reported(path, lambda: "cut off, damaged or unreadable"),
        open_stored(path) if content is None else pa.BufferReader(content) as raw,
    ):
        yield raw


@contextmanager
def open_bytes(path: str, content: bytes | None = None) -> Iterator[pa.NativeFile]:
    """The file's content, decompressed."""
    with _reading(path, content) as raw:
        codec = _codec_shown_by(raw.read(_MAGIC_BYTES))
        raw.seek(0)
        yield pa.CompressedInputStream(_buffered(raw, path), codec) if codec else raw


def _buffered(raw: pa.NativeFile, path: str) -> pa.NativeFile:
    """A codec reads 64 KiB at a time, each of which would be a request."""
    return pa.BufferedInputStream(raw, _REQUEST_BYTES) if objects.is_url(path) else raw


def decompressed(path: str, content: bytes) -> bytes:
    if not _codec_shown_by(content):
        return content
    with open_bytes(path, content) as stream:
        return bytes(stream.read())


class TextFile:
    def __init__(self, path: str, text: bytes | None = None) -> None:
        """With `text`, the file is not read, and is one piece."""
        self.path, self._in_memory = path, text
        self._compressed = False
        if text is None:
            with _reading(path, None) as stream:
                self.size: int = stream.size()
                text = stream.read(HEAD_BYTES)
            if _codec_shown_by(text):
                self._compressed = True
                with self._open() as stream:
                    text = stream.read(HEAD_BYTES)
        else:
            self.size = len(text)
        self.head = text[:HEAD_BYTES]
        self.is_short = len(self.head) < HEAD_BYTES
        self.newline = b"\r" if self.head.count(b"\r") > 2 * self.head.count(b"\n") else b"\n"
        for kind in (kind for magic, kind in _UNREAD_MAGICS.items() if self.head.startswith(magic)):
            raise InputError(
                f"{path}: it is {kind}; unpack it or save it as text, or use gzip, bzip2 or zstd"
            )
        if b"\0" in self.head:
            raise InputError(
                f"{path}: not UTF-8 text (it may be UTF-16, binary or damaged: it has zero bytes); "
                "save it as UTF-8"
            )
        whole = self._compressed or self._in_memory is not None
        self.pieces = 1 if whole else count_pieces(self.size, SMALLEST_PIECE_BYTES, LARGEST_PIECE_BYTES)

    @staticmethod
    def of(path: str, content: bytes | None) -> "TextFile":
        """`content` is as stored. If compressed it is read as a stream, since it may swell without bound."""
        whole = content is not None and len(content) <= SMALLEST_PIECE_BYTES and not _codec_shown_by(content)
        return TextFile(path, content if whole else None)

    def _open(self) -> AbstractContextManager[pa.NativeFile]:
        return open_bytes(self.path) if self._compressed else _reading(self.path, self._in_memory)

    def first_lines(self) -> Iterator[tuple[str, int]]:
        """The whole lines of the head, each with the offset of its end."""
        end = len(BOM) if self.head.startswith(BOM) else 0
        for line in _LINE.finditer(self.head, end):
            if line.end() < len(self.head) or self.is_short:
                yield self.decode(line[0], line.start()), line.end()
            elif len(line[0]) > LONGEST_RECORD_BYTES:
                raise self._too_long(line.start())

    def estimate_rows(self, start: int) -> int:
        """From the length of the first lines. It is 0 only if nothing but blanks follows `start`."""
        body = self.head[start:]
        if self.is_short:
            return sum(map(bool, body.translate(None, b" \t,;|").splitlines()))
        size = max(self.size * (_USUAL_COMPRESSION if self._compressed else 1), HEAD_BYTES)
        return max(1, body.count(self.newline) * (size - start) // max(1, len(body)))

    def after_newline(self, text: bytes) -> int | None:
        return text.find(self.newline) + 1 or None

    def blocks(
        self, piece: int, first_record: int, record_start: RecordStart, *, small: bool = False
    ) -> Iterator[tuple[int, bytes]]:
        """A piece's text in blocks of whole records, each with its offset in the content."""
        size = SMALL_BLOCK_BYTES if small else BLOCK_BYTES
        if self._compressed:
            yield from self._compressed_blocks(first_record, record_start, size)
            return
        with self._open() as stream:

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
        with self._open() as stream:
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
            self.refuse_zeros(offset, ahead)
            raise self._too_long(offset)
        return len(ahead) if cut is None else cut

    def refuse_zeros(self, offset: int, text: bytes) -> None:
        if (at := text.find(b"\0")) >= 0:
            cause = "the text has zero bytes, as a crash or a broken copy leaves in place of rows"
            raise self.error(offset + at, 0, f"{cause}; copy or export the file again")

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
        with self._open() as stream:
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
    if not block or block.startswith(BOM):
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
