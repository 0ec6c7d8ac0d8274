"""What the columns that are not fitted say about two files whose fitted entries are the same.

Two days of a timetable have the same stations, hours and counts, and only their dates set them apart. So a
landmark keeps its first and its last row's other cells. Rows that have neither, in a column of that name,
are other rows. Cells that are written in different forms prove nothing, nor does a running number.
Only hashes are kept, since a column may have been left out because it is private.
"""

import re
from collections import deque
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text, text_array
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Chunk, Table
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.source import MISSING, OtherCells, Schema
from elastic_cp.tensor.spellings import among

_MOST_READ = 32
_MOST_KEPT = 12
_NUMBERS = (pa.types.is_floating, pa.types.is_decimal)
"""Only their whole values count, since writers round fractions differently."""
_KINDS = (is_text, pa.types.is_integer, pa.types.is_date, pa.types.is_timestamp, pa.types.is_boolean)
_MIDNIGHT = "@"
_CLOCK = "a9:9:9"
"""The form of any other time after a date."""
_ANY_FORM = (0, 0)
_MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_DATE = re.compile(
    r"\d[-./]\d\d?[-./]\d|\d:\d"
    rf"|^(\d\d?[ -]?{_MONTH}|{_MONTH} \d\d?\b)[ ,-]*\d{{2,4}}($|[ :])"
    r"|^(19|20)\d\d[01]\d[0-3]\d($|[t _]|\d{4,6}$)"
    r"|^1[4-9]\d{8}(\d{3})?$",  # Seconds or milliseconds since 1970.
    re.IGNORECASE,
)
_NO_DATE = re.compile(r"(\d+\.){3}\d+|(\w\w[:-]){5}\w\w|\d\d?:\d\d ?- ?\d\d?:\d\d")
"""Addresses on a network, and bands of hours."""
_RESPELLINGS = (
    (r"^\s+|\s+$", ""),
    (r"(\.[0-9]*[1-9])0+\b|[.,]0+\b", r"\1"),
    (r"[ t]00:00:00$", _MIDNIGHT),
    (r"(\pL)[-_ ]+(\pL)", r"\1 \2"),
    (r"\b0+([0-9])", r"\1"),
    (r"([0-9]{12})[0-9]+", r"\1"),  # A spreadsheet keeps 15 digits, and may round the last.
    (r"^t(rue)?$", "1"),
    (r"^f(alse)?$", "0"),
)


def names_in(table: Table, schema: Schema) -> list[str]:
    """Those that are worth keeping cells of. The columns of folders come first."""
    fitted = {name.lower() for mode in schema.modes for name in (*mode.sources, schema.value) if name}
    names = [name for name in table.types if name.lower() not in fitted and _is_plain(table.types[name])]
    return sorted(names, key=lambda name: name in table.stored.types)[:_MOST_READ]


def cells_of(columns: Mapping[str, pa.Array], parts: Sequence[slice]) -> list[OtherCells]:
    """For each part of the rows. None may be empty.

    Of many columns, those like a date or a vehicle's number are kept: with digits, and alike at both ends.
    """
    ends = as_arrow(np.array([(part.start, part.stop - 1) for part in parts], np.int64).ravel())
    plain = {}
    for name, column in columns.items():
        with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
            (own := (column := decoded(column)).take(ends).cast(pa.string())).validate(full=True)
            plain[name.lower()] = column, own
    # All at once, since each call compiles its patterns anew.
    texts = _spelled(pa.concat_arrays([text_array([]), *(own for _, own in plain.values())]))
    shape = len(plain), len(parts), 2
    cells, forms = (_hashes(each(texts)).reshape(shape).tolist() for each in (_meanings, _forms))
    are_filled = as_numpy(pc.binary_length(texts)).reshape(shape)
    are_whole = as_numpy(pc.ascii_is_decimal(texts)).reshape(shape)
    digits = as_numpy(pc.match_substring_regex(texts, "[0-9]")).reshape(shape)
    has_digits = {name: own.any() for name, own in zip(plain, digits, strict=True)}
    found: list[OtherCells] = [()] * len(parts)
    for place, (name, (column, _)) in enumerate(plain.items()):
        rises = _rises(column)
        for at in np.flatnonzero(
            (are_whole if _is_number(column.type) else are_filled)[place].all(axis=1)
        ).tolist():
            if rises is None or not rises[parts[at].start : parts[at].stop - 1].all():
                found[at] += ((name, tuple(cells[place][at]), tuple(forms[place][at])),)
    ranked = (sorted(own, key=lambda each: (len(set(each[1])), not has_digits[each[0]])) for own in found)
    return [tuple(own[:_MOST_KEPT]) for own in ranked]


def at_ends(columns: Mapping[str, pa.Array], rows: np.ndarray, like: OtherCells) -> OtherCells:
    """The cells of the first and the last of those rows, in the columns that `like` has."""
    names = {name for name, _, _ in like}
    some = {name: cells.take(as_arrow(rows)) for name, cells in columns.items() if name.lower() in names}
    return cells_of(some, [slice(0, len(rows))])[0]


def with_dates(columns: Mapping[str, pa.Array]) -> set[str]:
    """The names of those that may tell when a file was exported, by their first cells."""
    found = set()
    for name, column in columns.items():
        with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError, UnicodeError):
            cell = "".join(filter(None, decoded(column[:1]).cast(pa.string()).to_pylist())).strip()
            if _DATE.search(cell) and not _NO_DATE.fullmatch(cell):
                found.add(name.lower())
    return found


def in_any_form(cells: OtherCells, but: Collection[str]) -> OtherCells:
    """As ids, which have many forms in one fleet: `7`, `E12`, a number plate, a UUID."""
    return tuple((name, hashes, _ANY_FORM) for name, hashes, _ in cells if name not in but)


class Piece:
    """The other columns of a piece that is searched. Each is read only once a landmark seems to be there."""

    def __init__(self, table: Table, piece: int) -> None:
        self._table, self._piece = table, piece
        self._names = {name.lower(): name for name, kind in table.types.items() if _is_plain(kind)}
        self._known: dict[str, tuple[np.ndarray, set[int]]] = {}
        self._readers: dict[str, _Reader] = {}

    def has_column(self, name: str) -> bool:
        return name.lower() in self._names

    def rules_out(self, cells: OtherCells) -> bool:
        return any(self._lacks(*each) for each in cells if each[0] in self._names)

    def rules_out_at(self, cells: OtherCells, end: int, rows: np.ndarray) -> bool:
        """Whether none of those rows is the landmark's first (`end` is 0) or its last (1)."""
        may_be = np.ones(len(rows), np.bool_)
        for name, wanted, forms in cells:
            if name in self._names and may_be.any() and self._lacks(name, (), forms):
                if name not in self._readers:
                    own = self._names[name]
                    chunks = self._table.chunks(self._piece, [own])
                    self._readers[name] = _Reader(chunks, own)
                found = _hashes(_meanings(_spelled(self._readers[name].cells_at(rows))))
                may_be &= found == np.uint64(wanted[end])
        return not may_be.any()

    def _lacks(self, name: str, wanted: Sequence[int], their_forms: Sequence[int]) -> bool:
        if name not in self._known:
            own, cells = self._names[name], text_array([])
            with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
                chunks = self._table.chunks(self._piece, [own])
                parts = [_spelled(pc.unique(decoded(chunk.columns[own]))) for chunk in chunks]
                cells = pc.unique(pa.concat_arrays([cells, *parts]))
            if _is_number(self._table.types[own]) and pc.any(pc.match_substring(cells, ".")).as_py():
                cells = text_array([])
            self._known[name] = _hashes(_meanings(cells)), _comparable_forms(cells)
        hashes, forms = self._known[name]
        return forms.issuperset(their_forms) and not any((hashes == np.uint64(each)).any() for each in wanted)


class _Reader:
    """One column of a piece, read once. It can be asked for rows up to a batch behind the last."""

    def __init__(self, chunks: Iterator[Chunk], name: str) -> None:
        self._chunks, self._name = chunks, name
        self._held: deque[pa.Array] = deque()
        self._start = self._stop = 0

    def cells_at(self, rows: np.ndarray) -> pa.Array:
        while self._stop <= rows.max():
            self._held.append(next(self._chunks).columns[self._name])
            self._stop += len(self._held[-1])
            while self._held and self._start + len(self._held[0]) <= rows.min() - BATCH_ROWS:
                self._start += len(self._held.popleft())
        return pa.concat_arrays([decoded(cells) for cells in self._held]).take(as_arrow(rows - self._start))


class Run:
    """The other columns of small files that are read together, which have so many `rows` each.

    Only ids of any form are compared. Whatever those leave in doubt is settled by reading the files singly.
    """

    def __init__(self, columns: Mapping[str, pa.Array], rows: Sequence[int]) -> None:
        self._files, self._known = np.arange(len(rows)), dict[OtherCells, set[int]]()
        self._columns: dict[str, tuple[np.ndarray, np.ndarray, np.ndarray]] = {}
        for name, column in columns.items():
            with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
                coded = pc.dictionary_encode(decoded(column), null_encoding="encode")
                texts = _meanings(_spelled(coded.dictionary))
                pairs = np.unique(np.repeat(self._files, rows) * len(texts) + as_numpy(coded.indices))
                files, codes = np.divmod(pairs, max(1, len(texts)))
                blank = np.setdiff1d(self._files, files[as_numpy(pc.binary_length(texts))[codes] > 0])
                self._columns[name.lower()] = _hashes(texts)[codes], files, blank

    def not_ruled_out(self, cells: OtherCells) -> set[int]:
        """The files' positions."""
        if cells not in self._known:
            left = set(self._files.tolist())
            for name, (first, last), forms in cells:
                if forms == _ANY_FORM and name in self._columns:
                    hashes, files, blank = self._columns[name]
                    having = files[(hashes == np.uint64(first)) | (hashes == np.uint64(last))]
                    left &= {*having.tolist(), *blank.tolist()}
            self._known[cells] = left
        return self._known[cells]


def names_for_a_run(table: Table, schema: Schema) -> list[str]:
    wanted = {name for mark in schema.landmarks for name, _, forms in mark.other_cells if forms == _ANY_FORM}
    return [name for name in names_in(table, schema) if name.lower() in wanted]


def _hashes(texts: pa.Array) -> np.ndarray:
    return Labels.from_arrow(texts).hashes()


def _is_plain(kind: pa.DataType) -> bool:
    return _is_number(kind) or any(test(kind) for test in _KINDS)


def _is_number(kind: pa.DataType) -> bool:
    return any(test(kind) for test in _NUMBERS)


def _spelled(cells: pa.Array) -> pa.Array:
    """Without what one writer adds and another leaves out. Missing cells are empty."""
    texts = cells.cast(pa.string())
    texts = pc.utf8_lower(pc.if_else(as_arrow(among(texts, MISSING)), text_array([""])[0], texts))
    for spelling, meaning in _RESPELLINGS:
        texts = pc.replace_substring_regex(texts, spelling, meaning)
    return texts


def _meanings(texts: pa.Array) -> pa.Array:
    return pc.utf8_rtrim(texts, _MIDNIGHT)


def _comparable_forms(texts: pa.Array) -> set[int]:
    """Their hashes. Midnight can be compared with a bare date and with any other time."""
    forms = set(pc.unique(_forms(texts)).to_pylist()) - {""}
    for form in list(forms):
        bare = form.removesuffix(_MIDNIGHT).removesuffix(_CLOCK)
        forms |= {bare, bare + _CLOCK} if form.endswith(_MIDNIGHT) else {bare + _MIDNIGHT}
    return {*_hashes(text_array(list(forms))).tolist(), *_ANY_FORM} if forms else set()


def _forms(texts: pa.Array) -> pa.Array:
    """`2025-3-17` has the form of `2024-12-1`, and `17-3-2025` has another."""
    for run, sign in (("[0-9]{4}([-/.])", r"Y\1"), ("[0-9]+", "9"), (r"[\p{Ll}\p{Lo} ]+", "a")):
        texts = pc.replace_substring_regex(texts, run, sign)
    return texts


def _rises(column: pa.Array) -> np.ndarray | None:
    """For whole numbers: whether each row's is below the next one's."""
    kind = column.type
    if not column.null_count and (is_text(kind) or pa.types.is_integer(kind) or _is_number(kind)):
        with suppress(pa.ArrowInvalid):
            return np.diff(as_numpy(column.cast(pa.int64()))) > 0
    return None
