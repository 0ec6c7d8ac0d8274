"""Quotes in delimited text: which cells span lines, and where a record starts if they may.

A group that repeats possessively is written `(?>...)*+`. After a failed round of a plain `(?:...)*+`, Python
before 3.11.5 goes on from the wrong place.
"""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.input.formats.lines import RecordStart

QUOTED = rb'"[^"]*+(?>""[^"]*+)*+"'
_SPACES_BEFORE_A_QUOTE = 64
_WITHIN_A_LINE = rb' *+"[^"\r\n]*+(?>""[^"\r\n]*+)*+"'
_LINE_END = re.compile(rb"[\r\n]")


def open_lines(text: bytes, delimiter: str) -> list[int]:
    """The offsets of the lines that end within quotes, if they begin outside them."""
    opened, mark = ' *"(?:[^"]|"")*', rf"\x{ord(delimiter):02x}"
    cell = f'{opened}"(?:[^"{mark}][^{mark}]*)?| *(?:[^" {mark}][^{mark}]*)?'
    return _lines_like(text, f"^(?:(?:{cell}){mark})*{opened}$")


def stray_quote(text: bytes, delimiter: str, width: int | None, *, is_trusted: bool) -> int | None:
    """The offset of the first quote that spans lines and cannot be taken to open a cell.

    Either it is closed in the middle of a cell, which no writer of CSV does, or its lines are just as well
    rows of `width` cells. If quotes are trusted, only ditto marks count so. `text` starts with a record.
    """
    mark = re.escape(delimiter).encode()
    ends = mark + rb"\r\n"
    passed = rb'(?:%b|(?! *+"))[^%b]*+%b' % (_WITHIN_A_LINE, ends, mark)
    spanning = re.compile(rb"(?>%b)*+(?!%b) *+(%b)" % (passed, _WITHIN_A_LINE, QUOTED))
    cell_end, at = re.compile(rb" *+(?:[%b]|\Z)" % ends), 0
    lone_quotes = re.compile(rb'" *+(?=[%b]).*[%b] *+"' % (ends, ends), re.DOTALL)
    for line in open_lines(text, delimiter):
        if line < at:
            continue
        at = line
        while found := spanning.match(text, at):
            if not (end := cell_end.match(text, found.end())):
                return found.start(1)
            is_doubted = not is_trusted or lone_quotes.fullmatch(found[1])
            if is_doubted and width is not None and _are_rows(text, line, found.end(), mark, width):
                return found.start(1)
            at = end.end()
            if not end[0].endswith(delimiter.encode()):
                break
    return None


def _are_rows(text: bytes, start: int, within_last: int, mark: bytes, width: int) -> bool:
    """Whether each of those lines has `width` cells by itself. `","` may be one cell, or two ditto marks."""
    end = _LINE_END.search(text, within_last)
    lines = filter(bytes.strip, text[start : end.start() if end else None].splitlines())
    cell = rb"(?:^|%b)(?:%b%b *+|[^%b]*+)(?=%b|$)"
    readings = [re.compile(cell % (mark, ditto, _WITHIN_A_LINE, mark, mark)) for ditto in (b"", b' *+" *+|')]
    return all(any(len(cells.findall(line)) == width for cells in readings) for line in lines)


def _lines_like(text: bytes, pattern: str) -> list[int]:
    """Their offsets."""
    content = np.frombuffer(text, np.uint8)
    is_end = (content == ord("\n")) | (content == ord("\r"))
    offsets = np.concatenate([[0], np.flatnonzero(is_end) + 1, [len(text)]], dtype=np.int64)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(text)]
    lines = pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)
    return list(offsets[:-1][as_numpy(pc.match_substring_regex(lines, pattern))].tolist())


def record_start(text: bytes, delimiter: str, reach: int, otherwise: RecordStart) -> int | None:
    """Finds a record's start without knowing whether `text` begins inside quotes.

    A quote beside an ordinary character settles it. After one, an odd run of quotes ends a quoted field or
    is a stray in a bare field: either way we are outside. Before one, and after a delimiter, it opens a
    field. If neither occurs we take it that we are outside, and the reader of the text before checks that,
    because its last quote must be closed. Spaces beside a quote are passed over.
    """
    if (first := text.find(b'"', 0, reach)) < 0:
        return otherwise(text)
    mark = re.escape(delimiter).encode()
    ends, gap = mark + rb"\r\n", rb" *+"
    plain = rb'[^"%b ]' % ends
    settling = re.compile(rb'%b%b"(?>"")*+(?=[^"])|(?=[%b]%b"%b%b)' % (plain, gap, ends, gap, gap, plain))
    if not (settled := settling.search(text, max(0, first - 1 - _SPACES_BEFORE_A_QUOTE), reach)):
        return otherwise(text)
    field = rb'(?:%b%b|(?!%b"))[^%b]*+' % (gap, QUOTED, gap, ends)
    rest = re.compile(rb"(?>%b%b)*+%b(?:\r\n|\r(?=.)|\n)" % (field, mark, field), re.DOTALL)
    found = rest.match(text, settled.end())
    return found.end() if found else None
