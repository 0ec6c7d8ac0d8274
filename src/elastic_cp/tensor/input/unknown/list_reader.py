"""Reads the list of `--unknown`, in the formats and spellings that the input may have."""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_bytes, is_text, plain_text, text_array
from elastic_cp.tensor.input.columns import cells, timestamps
from elastic_cp.tensor.input.formats import open_table, suffix_of
from elastic_cp.tensor.input.formats.delimited import is_unnamed
from elastic_cp.tensor.input.formats.lines import BOM, TextFile, open_bytes
from elastic_cp.tensor.input.formats.table import Chunk, Table
from elastic_cp.tensor.input.unknown.declared import FOREVER, SAID, UNNAMED, WHOLE, Rows, Unknown
from elastic_cp.tensor.source import InputOptions

_START, _END, _WEIGHT = _SPECIAL = "start", "end", "weight"


def read_list(given: "str | os.PathLike[str] | pa.Table", options: InputOptions) -> Unknown:
    """Of the `options`, only those count that say how times and missing cells are written."""
    if isinstance(given, pa.Table):
        columns = {name: given[name].combine_chunks() for name in given.column_names}
        return _List("--unknown", given.column_names, [Chunk(columns, "row {}".format)], options).read()
    try:
        table = _opened(objects.absolute(given), replace(options, columns=None, multiline=True))
        chunks = [each for piece in range(table.pieces) for each in table.chunks(piece, list(table.types))]
    except OSError as error:
        raise InputError(f"--unknown: cannot read {given}: {error.strerror or error}") from None
    except InputError as error:
        raise InputError(f"--unknown {error}") from None
    if not table.types:
        raise InputError(
            f"--unknown {table.path}: the file is empty; a list of no outages still has its header"
        )
    return _List(f"--unknown {table.path}", table.types, chunks, options).read()


def _opened(path: str, options: InputOptions) -> Table:
    """The readers need two columns, so a list of one gets a second."""
    if suffix_of(path) in (".csv", ".tsv", ".txt"):
        text = TextFile.of(path, None)
        if text.head.strip() and set(text.head).isdisjoint(b",;\t|"):
            with open_bytes(path) as file:
                whole = text.decode(file.read().removeprefix(BOM), 0)
            header, *lines = filter(None, map(str.strip, re.split("[\r\n]", whole)))
            content = "".join([f"{header},{_WEIGHT}\n", *(f"{line},0\n" for line in lines)])
            return open_table(f"{path}.csv", options, content.encode())
    return open_table(path, options)


class _List:
    def __init__(self, name: str, columns: Iterable[str], chunks: list[Chunk], options: InputOptions) -> None:
        self._name, self._chunks, self._options = name, chunks, options
        self._lengths = [len(next(iter(chunk.columns.values()), ())) for chunk in chunks]
        self._count = sum(self._lengths)
        modes = {mode.strip().lower() for mode in options.modes or ()}
        named = [own for own in columns if not is_unnamed(own) and not own.startswith("__index_level_")]
        self._special = {own.lower(): own for own in named if own.lower() in set(_SPECIAL) - modes}
        self._others = tuple(own for own in named if own not in self._special.values())
        self._unnamed = [own for own in columns if own not in named]

    def read(self) -> Unknown:
        if (_START in self._special) != (_END in self._special):
            raise InputError(f"{self._name}: it needs both of the columns `start` and `end`, or neither")
        labels, codes = [], np.full((len(self._others), self._count), WHOLE)
        for name, out in zip(self._others, codes, strict=True):
            with self._cells(name) as (column, rows):
                coded = _as_text(column).dictionary_encode()
                labels.append(coded.dictionary.to_pylist())
                out[rows] = as_numpy(coded.indices)
        columns = self._others
        if any(map(self._may_hold_labels, self._unnamed)):
            columns, labels, codes = (*columns, UNNAMED), [*labels, ["?"]], np.pad(codes, ((0, 1), (0, 0)))
        listed = Rows(columns, labels, codes, *self._times(), self._weights()).from_origin(SAID)
        return replace(Unknown.of(listed), written_by=self._written_by())

    def _written_by(self) -> tuple[str, ...]:
        """A list that has no outage this week may have any spelling."""
        if _START not in self._special:
            return ()
        options, columns = self._options, [self._filled(self._special[name])[0] for name in (_START, _END)]
        some = [own.filter(as_arrow(rows)) for own in columns for rows in _alike(own)]
        follows = {"date_order": timestamps.follows_order, "time_format": timestamps.follows_format}
        return tuple(
            name
            for name, test in follows.items()
            if getattr(options, name) and (not self._count or any(test(own, options) for own in some))
        )

    def _may_hold_labels(self, name: str) -> bool:
        """Unless it is empty, or numbers the rows."""
        texts = list(map(str, self._filled(name)[0].to_pylist()))
        return all(texts != list(map(str, range(first, first + len(texts)))) for first in (0, 1))

    def _times(self) -> tuple[Array, Array]:
        times, is_utc = np.repeat([[-FOREVER], [FOREVER]], self._count, 1), np.zeros((2, self._count), bool)
        if _START not in self._special:
            return times, is_utc
        names, options = [self._special[_START], self._special[_END]], self._options
        texts = [own for name in names if is_text((own := self._filled(name)[0]).type) and len(own)]
        shown = timestamps.shown_date_order(texts[0], texts, options) if texts else None
        for side, name in enumerate(names):
            for chosen in _alike(self._filled(name)[0]):
                with self._cells(name, chosen) as (column, rows):
                    found = timestamps.written_seconds(column, shown or options.date_order, options)
                    times[side, rows], is_utc[side, rows] = found
        starts, ends = times
        is_empty = (ends < starts) | ((ends == starts) & (starts % timestamps.DAY_S == 0))
        for row in np.flatnonzero(is_empty & (is_utc[0] == is_utc[1]))[:1]:
            cause = "it is not after the start; the end is excluded, so a whole day ends on the next date"
            raise self._error(row, names[1], cause)
        return times, is_utc

    def _weights(self) -> Array:
        weights = np.zeros(self._count)
        if _WEIGHT in self._special:
            with self._cells(self._special[_WEIGHT]) as (column, rows):
                if len(rows):
                    is_comma = cells.has_decimal_comma(column)
                    weights[rows] = own = cells.values(column, None, decimal_comma_likely=is_comma)
                    cells.refuse(
                        column, ~((own >= 0) & (own <= 1)), "is no share that was observed, from 0 to 1"
                    )
        return weights

    def _filled(self, name: str) -> tuple[pa.Array, Array]:
        """A column's cells that are not empty, and their rows."""
        if not self._count:
            return pa.nulls(0, pa.string()), np.zeros(0, int)
        column = pa.concat_arrays([plain_text(decoded(chunk.columns[name])) for chunk in self._chunks])
        empty = cells.missing_cells(column, self._options, nan_is_empty=True)
        if empty is None:
            return column, np.arange(self._count)
        for row, cell in zip(np.flatnonzero(empty), column.filter(as_arrow(empty)).to_pylist(), strict=True):
            if str(cell).startswith("#"):
                raise self._error(row, name, f"{cell!r} is a formula's error; correct it, or empty the cell")
        if name in self._others:  # What `N/A` means depends on whether the column is a mode.
            blank = cells.empty_cells(column, (), nan_is_empty=True)
            empty = np.zeros_like(empty) if blank is None else blank
        return column.filter(as_arrow(~empty)), np.flatnonzero(~empty)

    @contextmanager
    def _cells(self, name: str, chosen: Any = slice(None)) -> Iterator[tuple[pa.Array, Array]]:
        column, rows = self._filled(name)
        try:
            yield column.take(as_arrow(np.arange(len(rows))[chosen])), rows[chosen]
        except cells.BadCell as bad:
            raise self._error(rows[chosen][bad.row], name, str(bad)) from None
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
            raise self._error(0, name, cells.unusable(column, error)) from None

    def _error(self, row: int | np.integer[Any], name: str, cause: str) -> InputError:
        number = int(np.searchsorted(np.cumsum(self._lengths), row, "right"))
        place = self._chunks[number].place(int(row) - sum(self._lengths[:number]))
        return InputError(f"{self._name}, {place}, column {name!r}: {cause}")


def _alike(times: pa.Array) -> list[Array]:
    """The rows with a zone, with a local time, and with only a date. A list that people keep mixes them."""
    has_clock, has_zone = np.ones(len(times), bool), np.zeros(len(times), bool)
    if is_text(times.type):
        has_clock = as_numpy(pc.match_substring(times, ":"))
        has_zone = as_numpy(pc.match_substring_regex(times, r":[0-9.]+ ?(Z|UTC|[-+][0-9:]+)\s*$"))
    return [rows for rows in (has_zone, has_clock & ~has_zone, ~has_clock) if rows.any()]


def _as_text(column: pa.Array) -> pa.Array:
    if column.type == pa.uuid():
        return text_array(list(map(str, column.to_pylist())))
    if pa.types.is_floating(column.type) and not (as_numpy(column) % 1).any():
        column = cells.integer_labels(column)
    if is_bytes(column.type):
        with suppress(cells.BadCell):
            return cells.text_labels(column)
        return cells.text_labels(column, hexadecimal=True)
    return column.cast(pa.string())
