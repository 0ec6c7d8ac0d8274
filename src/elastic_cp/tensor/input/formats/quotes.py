"""Quotes in delimited text: where a record starts, and whether a quote has swallowed rows.

A quote that opens a cell and is not meant to runs on to the next quote, many rows below. So a quoted cell
that spans lines is believed only if it ends where a cell ends, and if its lines are not rows by themselves.
A quoted cell within one line can lose no row, and is not judged.
"""

import math
import re
from collections.abc import Iterable, Iterator
from functools import cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.input.formats.lines import RecordStart

_SPACES_BEFORE_A_QUOTE = 64
_MOST_ROWS_BY_CHANCE = 2


class _Patterns(NamedTuple):
    up_to_spanning: re.Pattern[bytes]
    """Passes over a line's cells up to a quoted one that spans lines, which is its group."""
    left_open: str
    """For Arrow: a line that ends within quotes, if it begins outside them."""
    cell_end: re.Pattern[bytes]
    line_end: re.Pattern[bytes]
    lone_cell: re.Pattern[bytes]
    """A cell and its delimiter, in a line that is read by itself."""
    doubled: re.Pattern[bytes]
    """A quote that was doubled within a cell, as few rows have. Not an empty cell, nor after a `\\`."""


@cache
def _patterns(delimiter: str) -> _Patterns:
    mark = re.escape(delimiter).encode()
    ends = mark + rb"\r\n"
    bare = rb'(?! *+")[^%b]*+' % ends
    within_a_line = rb' *+"[^"\r\n]*+(?:""[^"\r\n]*+)*+"'
    passed = rb"(?:%b[^%b]*+|%b)%b" % (within_a_line, ends, bare, mark)
    opened, own = ' *"(?:[^"]|"")*', rf"\x{ord(delimiter):02x}"
    return _Patterns(
        re.compile(rb'(?:%b)*+(?!%b) *+("[^"]*+(?:""[^"]*+)*+")' % (passed, within_a_line)),
        f'^(?:(?:{opened}"(?:[^"{own}][^{own}]*)?| *(?:[^" {own}][^{own}]*)?){own})*{opened}$',
        re.compile(rb"[ ]*+(?:[%b]|\Z)" % ends),
        re.compile(rb"[\r\n]|\Z"),
        re.compile(rb"(%b *+|[^%b]*+)%b" % (within_a_line, mark, mark)),
        re.compile(rb'[^"\\ %b]""|""[^" %b]' % (ends, ends)),
    )


def swallowing_quote(text: bytes, head: bytes, delimiter: str, width: int) -> int | None:
    """The offset of the first quote that seems to take in rows of `width` cells.

    `text` starts with a record, and so does `head`, the start of the file. Where either has a cell that
    plainly holds line breaks, the writer quotes its cells, and one or two lines may look like rows by chance.
    """
    doubted, are_usual = None, False
    for start, rows in _spanning_cells(text, delimiter, width):
        if rows > _MOST_ROWS_BY_CHANCE:
            return start
        are_usual |= not rows
        doubted = start if rows and doubted is None else doubted
    if doubted is None or are_usual or not all(rows for _, rows in _spanning_cells(head, delimiter, width)):
        return None
    return doubted


def _spanning_cells(text: bytes, delimiter: str, width: int) -> Iterator[tuple[int, float]]:
    """Each one's offset, and the rows that it seems to hold: any number if text follows its last quote."""
    patterns, at, mark = _patterns(delimiter), 0, delimiter.encode()
    for line in _lines_like(text, patterns.left_open):
        if line < at:
            continue
        at = line
        while found := patterns.up_to_spanning.match(text, at):
            start, stop = found.span(1)
            if not (end := patterns.cell_end.match(text, stop)):
                yield start, math.inf
                return
            rows, last = 0.0, patterns.line_end.search(text, stop)
            is_wide = found[1].count(mark) >= width - 1
            if last and at == line and is_wide:
                rows = _count_rows(text[line:start], text[start : last.start()], patterns, mark, width)
            yield start, rows
            at = end.end()
            if not end[0].endswith(mark):
                break


def _lines_like(text: bytes, pattern: str) -> list[int]:
    """Their offsets."""
    content = np.frombuffer(text, np.uint8)
    is_end = (content == ord("\n")) | (content == ord("\r"))
    offsets = np.concatenate([[0], np.flatnonzero(is_end) + 1, [len(text)]], dtype=np.int64)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(text)]
    lines = pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)
    return list(offsets[:-1][as_numpy(pc.match_substring_regex(lines, pattern))].tolist())


def _count_rows(before: bytes, rest: bytes, patterns: _Patterns, mark: bytes, width: int) -> float:
    """The later lines that are made like the first, if that and the last are wide enough for rows.

    A line with a doubled quote is no row. One in the first line also vouches for a few that follow.
    A cell of two lines whose quote shields a delimiter is believed unless all the cells agree in kind.
    Two quotes that are whole cells of one column are ditto marks, and count as any number of rows.
    """
    cell, lines = patterns.lone_cell, (before + rest).splitlines()
    column = len(cell.findall(before))
    first, *later = (cell.findall(line + mark) for line in lines)
    if len(later[-1]) < width or len(first) < width:
        return 0
    has_marks, last = len(first) > width, later[-1]
    are_dittos = (
        len(first) == len(last) == width > column and first[column].strip() == last[column].strip() == b'"'
    )
    if are_dittos and all(map(_are_alike, first, last)):
        return math.inf
    del first[column : column + 1 + len(first) - width]
    plain = (row for row, line in zip(later, lines[1:], strict=True) if not patterns.doubled.search(line))
    others = [row[:column] + row[column + 1 :] for row in plain if len(row) == width]
    rows = sum(all(map(_are_alike, first, row)) for row in others)
    if rows > _MOST_ROWS_BY_CHANCE:
        return rows
    if has_marks and len(lines) == 2 and others and list(map(_kind, first)) != list(map(_kind, others[0])):
        return 0
    return 0 if patterns.doubled.search(lines[0], len(before) + 1) else rows


def has_line_like(lines: Iterable[bytes], row: bytes, delimiter: str) -> bool:
    """Whether one of the lines, read by itself, is made like the row."""
    cells, *others = (
        _patterns(delimiter).lone_cell.findall(line + delimiter.encode()) for line in (row, *lines)
    )
    return any(len(own) >= len(cells) and all(map(_are_alike, cells[:-1], own)) for own in others)


def _kind(cell: bytes) -> tuple[bool, bool]:
    """Whether it has letters, and digits."""
    return bool(re.search(rb"[A-Za-z\x80-\xff]", cell)), bool(re.search(rb"[0-9]", cell))


def _are_alike(one: bytes, other: bytes) -> bool:
    """Prose has a space after its commas, and words where a row has numbers."""
    if not (one.strip() and other.strip()):
        return True
    differ = {_kind(one), _kind(other)} == {(True, False), (False, True)}
    return one.startswith(b" ") == other.startswith(b" ") and not differ


def record_start(
    text: bytes, delimiter: str, reach: int, otherwise: RecordStart, *, spaced: bool
) -> int | None:
    """Finds a record's start without knowing whether `text` begins inside quotes.

    A quote beside an ordinary character settles it. After one, an odd run of quotes ends a quoted field or
    is a stray in a bare field: either way we are outside. Before one, and after a delimiter, it opens a
    field. If neither occurs we take it that we are outside, and the reader of the text before checks that,
    because its last quote must be closed. With `spaced`, spaces beside a quote are passed over.
    """
    if (first := text.find(b'"', 0, reach)) < 0:
        return otherwise(text)
    mark = re.escape(delimiter).encode()
    ends, gap = mark + rb"\r\n", rb" *+" * spaced
    plain = rb'[^"%b%b]' % (ends, b" " * spaced)
    settling = re.compile(rb'%b%b"(?:"")*+(?=[^"])|(?=[%b]%b"%b%b)' % (plain, gap, ends, gap, gap, plain))
    if not (settled := settling.search(text, max(0, first - 1 - spaced * _SPACES_BEFORE_A_QUOTE), reach)):
        return otherwise(text)
    field = rb'(?:%b"(?:[^"]|"")*+"|(?!%b"))[^%b]*+' % (gap, gap, ends)
    rest = re.compile(rb"(?:%b%b)*+%b(?:\r\n|\r(?=.)|\n)" % (field, mark, field), re.DOTALL)
    found = rest.match(text, settled.end())
    return found.end() if found else None
