"""Many small delimited files, read as one table.

A file costs some milliseconds before its first row, which a few hundred rows do not repay. Files that begin
alike are therefore joined below one header. Whoever meets an error in the joined table reads the files one by
one, so that the message names the right file and line.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.files import SMALL_BYTES, small_contents
from elastic_cp.tensor.input.formats import DELIMITED, open_table, suffix_of
from elastic_cp.tensor.input.formats.delimited import DelimitedTable
from elastic_cp.tensor.input.formats.lines import TextFile, decompressed
from elastic_cp.tensor.source import InputFile, InputOptions

T = TypeVar("T")

FEWEST_JOINED = 16
_MOST_JOINED = 500
"""A run is one step to the watch on reads that hang, so it must be short on a slow network too."""
_MOST_JOINED_BYTES = 1 << 22
_BYTES_A_ROW = 32
"""Compressed files count by their rows, so that a run is one batch."""


def runs(items: Sequence[T], file_of: Callable[[T], InputFile | None]) -> Iterator[Sequence[T]]:
    """The items in order, each alone or in a run that is worth joining. Without a file, one stays alone."""
    start = 0
    while start < len(items):
        stop, size, first = start, 0, file_of(items[start])
        while stop < min(len(items), start + _MOST_JOINED) and size < _MOST_JOINED_BYTES:
            file = file_of(items[stop])
            if not (first and file and _is_small(file) and file.partitions == first.partitions):
                break
            stop, size = stop + 1, size + max(file.size, _BYTES_A_ROW * file.rows)
        stop = stop if stop - start >= FEWEST_JOINED else start + 1
        yield items[start:stop]
        start = stop


def joined(files: Sequence[InputFile], options: InputOptions) -> tuple[DelimitedTable, list[int]]:
    """The table, and each file's lines in it. Raises InputError also if sound files do not begin alike."""
    contents = dict(zip(files, small_contents(files), strict=True))
    first = next((file for file in files if file.rows), files[0])
    table = open_table(first.path, options, contents[first])
    if not isinstance(table, DelimitedTable) or not table.heading:
        raise InputError(f"{first.path} has no header")
    heading, parts, lines = table.heading, [], []
    for file, content in contents.items():
        text = decompressed(file.path, content)
        # A quote that one file leaves open must not be closed by the next.
        if not text.startswith(heading) or text.count(b'"') % 2 or b"\0" in text:
            raise InputError(f"{file.path} cannot be joined to {first.path}")
        parts.append(text[len(heading) :].rstrip(b"\r\n"))
        lines.append(len(parts[-1].splitlines()))
    whole = DelimitedTable(TextFile(first.path, heading + b"\n".join([*parts, b""])), options)
    if (whole.heading, whole.types) != (heading, table.types):
        raise InputError(f"the files after {first.path} change its header")
    whole.files = len(files)
    return whole, lines


def _is_small(file: InputFile) -> bool:
    return file.size <= SMALL_BYTES and suffix_of(file.path) in DELIMITED
