"""One batch's rows on their way from a chunk, and the way back to their places in the file."""

import dataclasses
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from datetime import date
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor import left_out
from elastic_cp.tensor.arrays import as_arrow, as_numpy, is_bytes, is_text
from elastic_cp.tensor.input.columns import cells, listed_dates, samples
from elastic_cp.tensor.input.columns.timestamps import DAY_S, instants, local_seconds, time_labels, with_clock
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Chunk, Table
from elastic_cp.tensor.numerals import signs_in
from elastic_cp.tensor.source import INSTANT, Batch, InputOptions, Mode, Schema, Seen
from elastic_cp.tensor.spellings import TWO_SPELLINGS, tidied, without_idle_zeros, words_of

FirstBad = Callable[[np.ndarray], tuple[int, str] | None]
"""A loss's data check: the position of the first value that it does not allow, and why."""


def batches(
    table: Table,
    piece: int,
    schema: Schema,
    options: InputOptions,
    first_bad: FirstBad,
    also: Sequence[str] = (),
) -> Iterator[Batch]:
    """`also` names the columns for `Batch.others`."""
    names = [name for mode in (*schema.modes, *schema.key) for name in mode.sources]
    names += [schema.value] if schema.value else []
    own = {name: table.find(name) for name in names}
    # A row of another day may correct one of these.
    dated = schema.dated_mode if (options.since or options.until) and not schema.key else None
    if dated and (rows := table.rows_if_outside(piece, own[dated.source], options.since, options.until)):
        yield Batch(_no_labels(schema.modes), np.empty(0), rows, np.empty(0, np.intp))
        return
    others = {name: table.find(name) for name in also}
    for chunk in table.chunks(piece, list(dict.fromkeys([*own.values(), *others.values()]))):
        named = Chunk({name: chunk.columns[own[name]] for name in names}, chunk.place)
        for start in range(0, len(named.columns[names[0]]), BATCH_ROWS):
            some = _Rows(table, named, start, options)
            batch = some.batch(schema, first_bad)
            yield dataclasses.replace(
                batch, others={name: some.kept_of(chunk.columns[others[name]]) for name in also}
            )


def _no_labels(modes: Sequence[Mode]) -> list[pa.Array]:
    return [pa.nulls(0, pa.int64() if mode.kind == "integer" else pa.string()) for mode in modes]


def _outside(days: pa.Array, options: InputOptions) -> np.ndarray:
    first, last = str(options.since or date.min), str(options.until or date.max)
    outside = np.array([not first <= day <= last for day in days.dictionary.to_pylist()])
    return outside.take(as_numpy(days.indices))


class _Rows:
    def __init__(self, table: Table, chunk: Chunk, start: int, options: InputOptions) -> None:
        self._table, self._chunk, self._start, self._options = table, chunk, start, options
        self._columns = {name: column[start : start + BATCH_ROWS] for name, column in chunk.columns.items()}
        self._count = len(next(iter(self._columns.values())))
        self._kept: np.ndarray | None = None
        self._wary = options.reader_edition >= 5
        self._seconds: dict[str, np.ndarray] = {}
        self._known_labels: dict[Mode, pa.Array] = {}

    def batch(self, schema: Schema, first_bad: FirstBad) -> Batch:
        for name in {
            mode.source for mode in (*schema.modes, *schema.key) if not (mode.time_part or mode.as_hex)
        }:
            if is_text(words_of(self._columns[name]).type) and not self._options.labels_as_written:
                self._columns[name] = tidied(
                    self._columns[name], padded=name not in self._table.stored.untyped
                )
        options, rows_read = self._options, self._count
        self._drop_incomplete([mode.source for mode in schema.key], None)
        keys, keyed_at = (
            list(map(self._labels, schema.key)) if self._count else _no_labels(schema.key),
            self._kept,
        )
        if (options.since or options.until) and (dated := schema.dated_mode):
            # First, so that flaws in the rows of other days stop nobody.
            self._drop_incomplete(dated.sources, None)
            self._leave_out(replace(dated, time_part="date"), lambda days: _outside(days, options))
        self._drop_incomplete(self._columns, schema.value)
        lists = frozenset(
            name
            for name, listed in options.leave_out
            if (mode := schema.mode_called(name))
            and self._leave_out(mode, partial(self._listed, mode, listed))
        )
        dropped = rows_read - self._count, self._kept
        if not self._count:
            return Batch(
                _no_labels(schema.modes), np.empty(0), *dropped, Seen(lists=lists), {}, keys, keyed_at
            )
        labels = list(map(self._labels, schema.modes))
        values = self._values(schema.value, first_bad)
        signs = (
            signs_in(mode, own)
            for mode, own in zip(schema.modes, labels, strict=True)
            if self._wary
            and mode.kind == "text"
            and not (mode.time_part or mode.as_hex or options.exact_labels)
        )
        seen = Seen(lists, frozenset(filter(None, signs)))
        dated_by = schema.dated_mode.name if schema.dated_mode else None
        return Batch(labels, values, *dropped, seen, self._seconds, keys, keyed_at, dated_by)

    def kept_of(self, column: pa.Array) -> pa.Array:
        """Of a column of the chunk."""
        own = column[self._start : self._start + BATCH_ROWS]
        return own if self._kept is None else own.take(as_arrow(self._kept))

    def _drop_incomplete(self, names: Collection[str], value: str | None) -> None:
        gaps = {
            name: empty
            for name, column in self._columns.items()
            if name in names
            and (empty := cells.missing_cells(column, self._options, nan_is_empty=name != value)) is not None
        }
        if not gaps:
            return
        if not self._options.drop_incomplete:
            name = min(gaps, key=lambda name: int(gaps[name].argmax()))
            row, what = int(gaps[name].argmax()), "value" if name == value else "label"
            cause = f"the {what} is empty; --drop-incomplete leaves such rows out and counts them"
            marker = self._columns[name][row].as_py()
            if marker not in (None, "") and (self._options.missing or not isinstance(marker, float)):
                cause = cause.replace("is empty", f"is missing ({marker})")
                cause += "" if name == value else ". If it is a real label, say --missing ''"
            raise self._error(row, name, cause)
        if self._options.missing is None and self._options.reader_edition >= 3:
            for name in sorted(gaps.keys() - {value}):
                if self._table.find(name) not in self._table.untyped:
                    self._refuse_markers(name, gaps[name])
        self._keep(~np.logical_or.reduce(list(gaps.values())))

    def _refuse_markers(self, name: str, gaps: np.ndarray) -> None:
        """A format that has nulls of its own needs no word for them, so that may be a real label."""
        column = self._columns[name]
        blank = cells.empty_cells(column, (), nan_is_empty=True)
        if (marked := gaps if blank is None else gaps & ~blank).any():
            marker = column[row := int(marked.argmax())].as_py()
            advice = f"say --missing '' to keep it as a label, or --missing {marker} to drop its rows"
            raise self._error(row, name, f"{marker!r} may be a real label or a missing one; {advice}")

    def _listed(self, mode: Mode, listed: str, labels: pa.Array) -> np.ndarray:
        """As between two files, `007` and `7` are one id or two only once the user has said which."""
        options = self._options
        found = left_out.among(labels, listed, but_for_zeros=options.strip_zeros)
        if self._wary and mode.time_part == "date":
            listed_dates.require_dates(mode.name, listed)
            ways = listed_dates.among(labels, listed, mode.date_order, is_stated=options.date_order_is_stated)
            found |= np.all(ways, axis=0)
            cause = "may be a date of --leave-out; write those like 2024-01-31, or say --date-order"
            with self._column(mode.source):
                cells.refuse(labels, np.any(ways, axis=0) & ~found, cause)
        if options.reader_edition >= 3 and not (options.strip_zeros or options.exact_labels):
            cause = f"and one in the list of --leave-out {TWO_SPELLINGS}. --strip-zeros joins them"
            with self._column(mode.source):
                cells.refuse(labels, left_out.among(labels, listed, but_for_zeros=True) & ~found, cause)
        if options.reader_edition >= 5 and not options.exact_labels:
            found |= left_out.among_as_uuids(labels, listed)
            cause = f"and one in the list of --leave-out differ only in case, and {TWO_SPELLINGS}"
            with self._column(mode.source):
                cells.refuse(labels, left_out.among_but_for_case(labels, listed) & ~found, cause)
        return found

    def _leave_out(self, mode: Mode, unwanted: Callable[[pa.Array], np.ndarray]) -> bool:
        if not (self._count and (rows := unwanted(self._labels(mode))).any()):
            return False
        self._keep(~rows)
        return True

    def _keep(self, wanted: np.ndarray) -> None:
        rows = np.flatnonzero(wanted)
        self._columns = {name: column.take(as_arrow(rows)) for name, column in self._columns.items()}
        self._kept, self._count = rows if self._kept is None else self._kept[rows], len(rows)
        self._known_labels.clear()
        self._seconds.clear()

    def _labels(self, mode: Mode) -> pa.Array:
        if mode not in self._known_labels:
            self._known_labels[mode] = self._read_labels(mode)
        return self._known_labels[mode]

    def _read_labels(self, mode: Mode) -> pa.Array:
        with self._column(mode.source) as column:
            if mode.time_part == INSTANT:
                return as_arrow(instants(column, mode.date_order, self._options))
            if mode.time_part is not None:
                if mode.clock_column:
                    column = with_clock(column, self._columns[mode.clock_column])
                seconds = local_seconds(column, mode.time_part, mode.date_order, self._options)
                if mode.whole_days and (timed := seconds % DAY_S != 0).any():
                    advice = f"say {mode.source}:date in --modes to fit days, or write every cell with a time"
                    raise cells.BadCell(int(timed.argmax()), f"a time of day among dates; {advice}")
                self._seconds[mode.name] = seconds // 60 * 60 if mode.by_minute else seconds
                return time_labels(seconds, mode.time_part)
            if self._wary and mode.as_hex and not is_bytes(self._table.types[self._table.find(mode.source)]):
                return cells.hex_digits(column)
            if mode.label_type == "bool":
                column = cells.truths(column)
            first_index = self._table.first_index
            is_bounded = mode.declared is not None or first_index is not None
            if mode.kind == "integer" and column.type == pa.int32() and not is_bounded:
                return column  # Widening it would cost a tenth of the loading.
            if mode.kind == "integer" or first_index is not None:
                column = cells.integer_labels(column)
            if mode.declared is not None:
                cells.check_range(column, *mode.declared)
            elif first_index is not None:
                cells.check_range(column, first_index, None)
            if mode.kind == "integer":
                return column
            texts = cells.text_labels(column, hexadecimal=mode.as_hex)
            if not self._options.labels_as_written:
                is_raw = is_bytes(column.type) and not mode.as_hex
                elsewhere = samples.spread_rows(self._table, self._table.find(mode.source))
                texts = tidied(texts) if is_raw else texts
                texts = cells.one_spelling(texts, wary=self._wary, elsewhere=elsewhere)
            return without_idle_zeros(texts) if self._options.strip_zeros and not mode.as_hex else texts

    def _values(self, name: str | None, first_bad: FirstBad) -> np.ndarray:
        if name is None:
            return np.ones(self._count, np.uint8)
        with self._column(name) as column:
            likely = self._table.decimal_comma_likely or (self._wary and cells.has_decimal_comma(column))
            values = cells.values(column, self._options.thousands, decimal_comma_likely=likely)
            if (bad := first_bad(values)) is not None:
                raise cells.BadCell(*bad)
            return values

    @contextmanager
    def _column(self, name: str) -> Iterator[pa.Array]:
        try:
            yield self._columns[name]
        except cells.BadCell as bad:
            raise self._error(bad.row, name, str(bad)) from None
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
            raise self._error(0, name, cells.unusable(self._columns[name], error)) from None

    def _error(self, row: int, name: str, cause: str) -> InputError:
        return InputError(f"{self.place(row)}, column {name!r}: {cause}")

    def place(self, row: int) -> str:
        row = self._start + (row if self._kept is None else int(self._kept[row]))
        return f"{self._table.path}, {self._chunk.place(row)}"
