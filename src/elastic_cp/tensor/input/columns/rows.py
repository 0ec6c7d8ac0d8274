"""One batch's rows on their way from a chunk, and the way back to their places in the file."""

import copy
import dataclasses
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor import empty_cells
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_bytes, is_text
from elastic_cp.tensor.days import counts, two_columns
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, PARTS_OF_A_DAY
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.input.columns import cells, date_column, order, samples, selection
from elastic_cp.tensor.input.columns.timestamps import (
    DAY_S,
    HOUR_S,
    are_few_with_seconds,
    are_moved_midnights,
    local_seconds,
    on_service_days,
    read_instants,
    repeated_quarters,
    time_labels,
    with_clock,
)
from elastic_cp.tensor.input.formats.table import BATCH_ROWS, Chunk, Table
from elastic_cp.tensor.input.unknown.darkness import darkness_of
from elastic_cp.tensor.labelling import filtered_users
from elastic_cp.tensor.labelling.forms import halves
from elastic_cp.tensor.labelling.labels import TRIAL_LABELS, coded_if_repeated
from elastic_cp.tensor.labelling.numerals import OF_DATES, OF_MARKER, OF_THE_VALUE, of_half, of_key, signs_in
from elastic_cp.tensor.labelling.spellings import (
    kinds_if_bare,
    tidied,
    without_idle_zeros,
    without_odd_zeros,
    words_of,
)
from elastic_cp.tensor.labelling.styles import of_precision, of_repeated_quarter
from elastic_cp.tensor.layout.survey import encode_column
from elastic_cp.tensor.source import (
    INSTANT,
    Batch,
    Filter,
    IncompleteRows,
    InputOptions,
    Mode,
    Numerals,
    Schema,
    Seen,
)

T = TypeVar("T")

_MOST_FLAWS = 100
"""So many kinds of flawed cells in a column of a batch's incomplete rows can be stored as empty."""
_TRIAL_TIMES = 100
"""If none of so many cells across a batch is a time, the rest are not tried, since that is slow."""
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
    """`also` names the columns for `Batch.others`, which has the dropped rows too."""
    names = [name for mode in (*schema.modes, *schema.key, *schema.filters) for name in mode.sources]
    names += [schema.value] if schema.value else []
    ordering = table.find(schema.order.source) if schema.order else None
    names += schema.dating_column.sources if schema.dating_column else ()
    unfitted = {mode.source: table.find(mode.source) for mode in schema.unfitted_dates}
    own = {name: table.find(name) for name in names}
    for name, zone in table.stored.clock_zones.items():
        if cause := name in own.values() and zones.disagreement(zone, options.zone_rules):
            raise InputError(f"{table.path}, column {name!r}: {cause}")
    # A row of another day may correct one of these.
    may_skip = (options.since or options.until) and not (schema.key or schema.rival_dates or unfitted)
    dated = schema.dated_mode if may_skip else None
    if dated and options.drop_incomplete and table.may_have_nulls(piece, own[dated.source]):
        dated = None  # Such a row counts in any period.
    if dated and (rows := table.rows_if_outside(piece, own[dated.source], options.since, options.until)):
        yield Batch(_no_labels(schema.modes), np.empty(0), rows, np.empty(0, np.intp))
        return
    if options.exact_labels and options.spelling_edition >= 7:
        table.stored.untrimmed = {own[name] for name in _only_labels(schema)}
    others = {name: table.find(name) for name in also}
    for chunk in table.chunks(
        piece,
        list(dict.fromkeys([*own.values(), *others.values(), *unfitted.values(), *filter(None, [ordering])])),
    ):
        named = Chunk({name: chunk.columns[own[name]] for name in names}, chunk.place)
        for start in range(0, len(named.columns[names[0]]), BATCH_ROWS):
            some = _Rows(table, named, start, options)
            some.unfitted = {
                name: chunk.columns[at][start : start + BATCH_ROWS] for name, at in unfitted.items()
            }
            batch = some.batch(schema, first_bad)
            if ordering and schema.order:
                cells_of_order = Chunk({schema.order.source: chunk.columns[ordering]}, chunk.place)
                found = _Rows(table, cells_of_order, start, options).order(schema.order, batch.keyed_at)
                batch = dataclasses.replace(batch, order=found)
            yield dataclasses.replace(
                batch, others={name: chunk.columns[others[name]][start : start + BATCH_ROWS] for name in also}
            )
            del some, batch
        del chunk, named  # The next can then take their memory.


def _only_labels(schema: Schema) -> set[str]:
    """The columns that are read as text, and as nothing else."""
    modes = *schema.modes, *schema.key, *schema.filters
    parsed = (mode for mode in modes if mode.time_part or mode.as_hex or mode.kind != "text")
    return {mode.source for mode in modes} - {
        schema.value,
        *(name for mode in parsed for name in mode.sources),
    }


def _no_labels(modes: Sequence[Mode]) -> list[pa.Array]:
    return [pa.nulls(0, pa.int64() if mode.kind == "integer" else pa.string()) for mode in modes]


def _reading_of(mode: Mode) -> object:
    """What decides how a column of times is parsed."""
    part = mode.time_part
    return mode.sources, mode.date_order, mode.whole_days, part in CLOCK_PARTS, part in PARTS_OF_A_DAY


class _Labels(Sequence[pa.Array]):
    """A batch's. Those of a time wait as seconds and a part until they are used, which a load never does."""

    def __init__(self, columns: list[pa.Array | tuple[np.ndarray, str]]) -> None:
        self._columns = columns

    def __len__(self) -> int:
        return len(self._columns)

    def __getitem__(self, at: int | slice) -> Any:
        if isinstance(at, slice):
            return [self[each] for each in range(len(self))[at]]
        if isinstance(column := self._columns[at], tuple):
            self._columns[at] = time_labels(*column)
        return self._columns[at]


class _Rows:
    def __init__(self, table: Table, chunk: Chunk, start: int, options: InputOptions) -> None:
        self._table, self._chunk, self._start, self._options = table, chunk, start, options
        self._columns = {name: column[start : start + BATCH_ROWS] for name, column in chunk.columns.items()}
        self._count = len(next(iter(self._columns.values())))
        self._kept: np.ndarray | None = None
        self._seconds: dict[str, np.ndarray] = {}
        self._known_labels: dict[Mode, pa.Array] = {}
        self._known_times: dict[object, np.ndarray] = {}
        self._zoned: dict[str, bool] = {}
        self._midnights: dict[str, bool | None] = {}
        self._bare: dict[str, tuple[pa.Array, np.ndarray]] = {}
        """The columns that are bare, each as it was scanned, with its `byte_kinds`."""
        self._markers: set[str] = set()
        """In an add: those for which rows were dropped."""
        self._dated: Mode | None = None
        self._hours: np.ndarray | None = None
        """Those with rows before the filters, if they were counted and each row has one."""
        self._lacking: list[np.ndarray] = []
        """The positions of the rows that an empty cell has kept out."""
        self._flawed: np.ndarray | None = None
        """After an error, the rows that have that flaw, if they are known."""
        self._flawed_row: int | None = None
        self.unfitted: dict[str, pa.Array] = {}
        """The schema's `unfitted_dates`, with all the rows that were read."""

    def batch(self, schema: Schema, first_bad: FirstBad) -> Batch:
        self._tidy([*schema.modes, *schema.key])
        options, rows_read = self._options, self._count
        self._dated = schema.dated_mode or schema.dating_column
        whole = self._with(self._columns)
        self._drop_incomplete([mode.source for mode in schema.key], None)
        seen = whole._without_keys(self._lacking.pop()) if self._lacking else Seen()
        keys, keyed_at = (
            list(map(self._labels, schema.key)) if self._count else _no_labels(schema.key),
            self._kept,
        )
        for column in schema.key if self._count else ():
            seen |= self._signs(column, of_key(column))
        has_void = options.keeps_times and options.may_drop_rows and schema.key and self._count
        timed = [mode for mode in schema.modes if has_void and mode.time_part and not mode.undated]
        keyed_seconds = {mode.name: self._times_or_zeros(mode) for mode in timed}
        if (options.since or options.until) and (dated := schema.dated_mode or schema.dating_column):
            # First, so that flaws in the rows of other days stop nobody.
            self._drop_incomplete(dated.sources, None)
            if self._count:
                for other in schema.unfitted_dates:
                    seen |= self._beside(dated, other)
                self._keep(self._within_period(dated, schema))
                seen |= self._days_seen(dated, schema) if schema.dating_column else Seen()
        seen |= self._before_filters()
        seen |= self._filter(schema) if schema.filters and self._count else Seen()
        self._drop_incomplete(
            self._columns.keys() - {date_column.may_be_empty(schema, options)}, schema.value
        )
        lists = (
            name
            for name, listed in options.leave_out
            if (mode := schema.mode_called(name)) and self._leave_out(mode, listed)
        )
        seen |= Seen(lists=frozenset(lists))
        # A dataset stores dark rows too, and a pass over the keys has no modes.
        if options.unknown and self._count and schema.modes and not options.keeps_times:
            seen |= Seen(dark_rows=self._leave_out_dark(schema))
        if self._count and not options.keeps_times:
            seen |= self._dates_seen(schema)
        seen |= Seen(numerals=frozenset(Numerals(OF_MARKER + each) for each in self._markers))
        incomplete = None
        if schema.modes and self._lacking:
            at = np.sort(np.concatenate(self._lacking), kind="stable")
            incomplete, of_those = whole._incomplete(at, schema, first_bad)
            seen |= of_those
        dropped = rows_read - self._count, self._kept
        if not self._count:
            seen |= self._signs_of_dates(schema)
            return Batch(
                _no_labels(schema.modes),
                np.empty(0),
                *dropped,
                seen,
                {},
                keys,
                keyed_at,
                keyed_seconds=keyed_seconds,
                incomplete=incomplete,
            )
        labels = _Labels(
            [
                (self._clocked(mode), mode.time_part) if mode.time_part else self._labels(mode)
                for mode in schema.modes
            ]
        )
        values = self._values(schema.value, first_bad)
        if schema.value and not options.thousands:
            marks = cells.marks_of_values(self._columns[schema.value])
            seen |= Seen(numerals=frozenset(Numerals(OF_THE_VALUE, style=ord(mark)) for mark in marks))
        seen |= self._signs_of_dates(schema)
        for mode in schema.modes:
            seen |= self._signs(mode, mode.name)
        dated_by = schema.dated_mode.name if schema.dated_mode else None
        return Batch(
            labels,
            values,
            *dropped,
            seen,
            self._seconds,
            keys,
            keyed_at,
            dated_by,
            keyed_seconds=keyed_seconds,
            incomplete=incomplete,
        )

    def order(self, mode: Mode, keyed_at: np.ndarray | None) -> np.ndarray:
        with self._column(mode.source) as column:
            return order.numbers(column, mode, self._options)[slice(None) if keyed_at is None else keyed_at]

    def _before_filters(self) -> Seen:
        """Counts each day's rows, for a named period. An add does so for those of later fits."""
        options = self._options
        is_due = options.keeps_times or (options.since and options.until)
        is_filtered = options.where or options.leave_out or (options.unknown and not options.keeps_times)
        may_lack_times = options.keeps_times and options.drop_incomplete
        if not (self._dated and self._count and is_due and (is_filtered or may_lack_times)):
            return Seen()
        by_hour, by_day = counts.tallied(self._dated_seconds() // HOUR_S), Counter[int]()
        for hour, rows in by_hour.items():
            by_day[hour * HOUR_S // DAY_S] += rows
        self._hours = None if counts.UNDATED in by_day else np.fromiter(by_hour, np.int64)
        return Seen(counts=DayCounts(unfiltered=dict(by_day)))

    def _without_keys(self, at: np.ndarray) -> Seen:
        days = self._with(self._columns, at)._days()
        is_due = selection.within_period(days * DAY_S, self._options) | (days == counts.UNDATED)
        return Seen(counts=DayCounts(counts.tallied(counts.marks(days[is_due], True))))

    def _incomplete(self, at: np.ndarray, schema: Schema, first_bad: FirstBad) -> tuple[IncompleteRows, Seen]:
        """Of the rows at these positions, those that no filter leaves out by a cell that they have."""
        some = self._with(self._columns, at)
        is_dropped = ~some._filled(self._needed(schema), schema.value)
        may_pass, passes, seen = some._verdicts(schema)
        if not self._options.keeps_times:
            marks = counts.marks(some._days(), is_dropped & self._options.drop_incomplete)[may_pass]
            return IncompleteRows(at[may_pass], marks), seen | Seen(counts=DayCounts(counts.tallied(marks)))
        marks = counts.marks(some._days(), False)[may_pass & ~passes]
        stored, signs = self._to_store(at[passes], schema, first_bad)
        return stored, seen | signs | Seen(counts=DayCounts(counts.tallied(marks)))

    def _needed(self, schema: Schema) -> set[str | None]:
        """The columns in which an empty cell drops its row."""
        timed = (mode for mode in (*schema.filters, schema.dating_column) if mode and mode.time_part)
        names = {schema.value, *(name for mode in (*schema.modes, *timed) for name in mode.sources)}
        return names - {date_column.may_be_empty(schema, self._options)}

    def _filled(self, names: Collection[str | None], value: str | None = None) -> np.ndarray:
        is_filled = np.ones(self._count, np.bool_)
        for name in filter(None, names):
            empty = cells.missing_cells(self._columns[name], self._options, nan_is_empty=name != value)
            is_filled &= True if empty is None else ~empty
        return is_filled

    def _verdicts(self, schema: Schema) -> tuple[np.ndarray, np.ndarray, Seen]:
        """Whether each row may pass the filters and lists, whatever its empty cells held; and if it does."""
        may_pass, passes = np.ones((2, self._count), np.bool_)
        for number, mode in enumerate(schema.filters):
            apart = self._with(mode.sources)
            apart._tidy([mode])
            own, is_sound = apart._of_sound_cells(
                mode.sources, partial(_Rows._selected, number=number, mode=mode)
            )
            may_pass[is_sound] &= own.is_kept if own else True
            if mode.time_part or self._options.where[number].keeps:
                passes &= is_sound
        used = set()
        for name, listed in self._options.leave_out:
            if called := schema.mode_called(name):
                read = partial(_Rows._listed, mode=called, listed=listed)
                is_listed, is_sound = self._of_sound_cells(called.sources, read)
                if is_listed is not None and is_listed.any():
                    may_pass[is_sound] &= ~is_listed
                    used.add(name)
        return may_pass, passes & may_pass, Seen(lists=frozenset(used))

    def _to_store(self, at: np.ndarray, schema: Schema, first_bad: FirstBad) -> tuple[IncompleteRows, Seen]:
        some, voids = self._with(self._columns, at), np.zeros(len(at), np.int32)
        labels: list[pa.Array | tuple[np.ndarray, str]] = []
        seconds, seen = {}, Seen()
        for number, mode in enumerate(schema.modes):
            if mode.time_part:
                times, is_sound = some._of_sound_cells(mode.sources, partial(_Rows._clocked, mode=mode))
                seconds[mode.name] = np.zeros(len(at), np.int64)
                seconds[mode.name][is_sound] = 0 if times is None else times
                labels.append((seconds[mode.name], mode.time_part))
            else:
                found, is_sound = some._of_sound_cells(mode.sources, partial(_Rows._with_signs, mode=mode))
                own, signs = found or (*_no_labels([mode]), Seen())
                labels.append(empty_cells.spread(own, is_sound))
                seen |= signs
            voids[~is_sound] |= empty_cells.bit_of(number)
        values = np.ones(len(at), np.uint8)
        if schema.value:  # Only the whole column tells how its numbers are written.
            read = partial(_Rows._values, name=schema.value, first_bad=first_bad)
            numbers, is_sound = self._of_sound_cells([schema.value], read)
            values = np.zeros(self._count, np.uint8 if numbers is None else numbers.dtype)
            values[is_sound] = 0 if numbers is None else numbers
            values = values[at]
            voids[~is_sound[at]] |= empty_cells.NO_VALUE
        return IncompleteRows(at, voids, Batch(_Labels(labels), values, seconds=seconds)), seen

    def _with_signs(self, mode: Mode) -> tuple[pa.Array, Seen]:
        return self._labels(mode), self._signs(mode, mode.name)

    def _of_sound_cells(
        self, names: Sequence[str], read: Callable[["_Rows"], T]
    ) -> tuple[T | None, np.ndarray]:
        """With the rows that were read. In an incomplete row, such as a footer, a flawed cell is empty."""
        is_sound, flaws = self._filled(names), 0
        while is_sound.any():
            some = self._with(names, at := np.flatnonzero(is_sound))
            try:
                return read(some), is_sound
            except InputError:
                if some._flawed_row is None or (flaws := flaws + 1) > _MOST_FLAWS:
                    raise
                cell = some._columns[names[0]]
                is_alike = as_numpy(pc.is_in(decoded(cell), decoded(cell[some._flawed_row :][:1])))
                is_sound[at[is_alike if some._flawed is None else some._flawed]] = False
        return None, is_sound

    def _with(self, names: Collection[str], at: np.ndarray | None = None) -> "_Rows":
        """A copy with these columns and rows, which notes nothing here."""
        some = copy.copy(self)
        some._columns = {name: self._columns[name] for name in names}
        some._known_labels, some._seconds, some._zoned, some._midnights = {}, {}, {}, {}
        some._known_times = dict(self._known_times)
        if at is not None and len(at) < self._count:
            some._take(at)
        return some

    def _signs(self, mode: Mode, name: str) -> Seen:
        if mode.time_part == INSTANT:
            instants, is_local = as_numpy(self._labels(mode)), self._options.timezone and not mode.undated
            has_seconds = any(are_few_with_seconds(self._columns[own]) for own in mode.sources)
            styles = [of_precision(instants, has_seconds=has_seconds)]
            for quarter in repeated_quarters(instants, self._options) if is_local else ():
                styles.append(of_repeated_quarter(*quarter, zoned=self._zoned[mode.source]))
            return Seen(numerals=frozenset(Numerals(name, style=style) for style in styles))
        if mode.kind != "text" or mode.time_part or mode.as_hex or self._options.exact_labels:
            return Seen()
        if len(mode.derived_from) > 1:
            ends = enumerate(halves(words_of(self._labels(mode)).cast(pa.string())))
            return Seen(
                numerals=frozenset(own for at, end in ends for own in signs_in(of_half(name, at), end))
            )
        labels, (scanned, kinds) = self._labels(mode), self._bare.get(mode.source, (None, None))
        is_bare, kinds = scanned is not None, kinds if labels is scanned else None
        return Seen(numerals=signs_in(name, labels, is_bare=is_bare, kinds=kinds))

    def _signs_of_dates(self, schema: Schema) -> Seen:
        """Whoever asks for a column's hours has said that it holds instants."""
        clocked = {mode.source for mode in (*schema.modes, *schema.filters) if mode.time_part in CLOCK_PARTS}
        told = (
            (name, own) for name, own in self._midnights.items() if own is not None and name not in clocked
        )
        return Seen(numerals=frozenset(Numerals(OF_DATES + name, style=int(own)) for name, own in told))

    def _tidy(self, modes: Sequence[Mode]) -> None:
        for name in {mode.source for mode in modes if not (mode.time_part or mode.as_hex)}:
            if not is_text(words_of(column := self._columns[name]).type):
                continue
            if self._options.labels_as_written:
                with self._column(name):
                    cells.require_utf8(column)
                continue
            if (kinds := kinds_if_bare(words_of(column))) is not None:
                self._bare[name] = column, kinds
                continue
            if len(column) > TRIAL_LABELS and is_text(column.type) and not column.null_count:
                column = coded_if_repeated(column)  # So each check looks at a station once.
            is_typed, trims_zeros = name not in self._table.stored.untyped, self._options.trims_zero_bytes
            with self._column(name):
                self._columns[name] = cells.tidy_labels(column, padded=is_typed, trims_zeros=trims_zeros)

    def _filter(self, schema: Schema) -> Seen:
        """Every `--where` sees the same rows, so that one cannot hide another's labels."""
        options, dated = self._options, schema.dated_mode or schema.dating_column
        timed = (mode for mode, own in zip(schema.filters, options.where, strict=True) if own.time_part)
        self._drop_incomplete([name for mode in timed for name in mode.sources], None)
        if dated and self._hours is not None:
            seen = selection.days_seen(self._hours * HOUR_S, dated, schema, options)
        else:
            seen = self._days_seen(dated, schema) if dated else Seen()
        used = {schema.value, *(name for mode in (*schema.modes, *schema.key) for name in mode.sources)}
        is_kept, may_pass = np.ones((2, self._count), np.bool_)
        for number, mode in enumerate(schema.filters):
            own, empty = self._passing(number, mode)
            may_pass &= own.is_kept if empty is None else own.is_kept | empty
            if filtered_users.is_counted(options.where[number]):
                seen |= self._users(options.where[number], mode, own.is_kept, schema)
            seen, is_kept = seen | own.seen, is_kept & own.is_kept
            if dated and mode.source == dated.source and not mode.time_part:  # As with 20250311.
                due = self._apart(dated, own.is_kept)._days_seen(dated, schema).touched_days
                seen |= Seen(skipped_days=seen.touched_days - due)
        if (is_undecided := may_pass & ~is_kept).any():
            self._lacking.append(self._positions(is_undecided))
        used.update(dated.sources if dated else ())
        self._columns = {name: column for name, column in self._columns.items() if name in used}
        self._keep(is_kept)
        return seen

    def _users(self, own: Filter, column: Mode, is_kept: np.ndarray, schema: Schema) -> Seen:
        """Any other mode may turn out to be the riders. A flawed label is refused later, if it is kept."""
        seen, rows = Seen(), filtered_users.some_of(is_kept == own.keeps)
        for mode in (mode for mode in schema.modes if not mode.time_part and mode.source != column.source):
            some = copy.copy(self)
            some._columns = {name: self._columns[name] for name in (*mode.sources, *column.sources)}
            some._known_labels, some._seconds, is_some = {}, {}, np.bincount(rows, minlength=self._count) > 0
            for each in some._columns.values():
                empty = cells.missing_cells(each, self._options, nan_is_empty=True)
                is_some &= True if empty is None else ~empty
            some._keep(is_some)
            with suppress(InputError):
                if some._count:
                    places, (labels, codes) = (
                        filtered_users.places_in(own, some._labels(column)),
                        encode_column(some._labels(mode)),
                    )
                    hashes = labels.hashes()[codes][places >= 0]
                    seen |= Seen(users=filtered_users.marks(own, mode.source, places[places >= 0], hashes))
        return seen

    def _days_seen(self, dated: Mode, schema: Schema) -> Seen:
        """A flawed time is refused later, and only if its row is kept."""
        if not self._count:
            return Seen()
        empty = cells.missing_cells(self._columns[dated.source], self._options, nan_is_empty=True)
        if empty is None and dated.clock_column:
            empty = cells.missing_cells(self._columns[dated.clock_column], self._options, nan_is_empty=True)
        if empty is not None and empty.any():
            return self._apart(dated, ~empty)._days_seen(dated, schema)
        try:
            times = self._times(replace(dated, time_part="date"))
        except InputError:
            return Seen()
        return selection.days_seen(times, dated, schema, self._options)

    def _within_period(self, dated: Mode, schema: Schema) -> np.ndarray:
        is_kept = selection.within_period(self._times(replace(dated, time_part="date")), self._options)
        for rival in (mode for mode in schema.modes if mode.name in schema.rival_dates):
            seconds = self._times_or_zeros(replace(rival, time_part="date"))
            if (selection.within_period(seconds, self._options) != is_kept)[seconds != 0].any():
                raise date_column.doubt(schema, self._options)
        return is_kept

    def _beside(self, dated: Mode, other: Mode) -> Seen:
        alone = _Rows(self._table, Chunk(self.unfitted, self._chunk.place), 0, self._options)
        seconds = alone._times_or_zeros(other)[slice(None) if self._kept is None else self._kept]
        own = self._times(replace(dated, time_part="date"))
        filled = slice(None) if seconds.all() else seconds != 0
        return date_column.compared(own[filled], other, seconds[filled], self._options)

    def _times_or_zeros(self, mode: Mode) -> np.ndarray:
        """A flawed time is refused later, and only if its row is kept."""
        is_filled, some = self._filled(mode.sources), np.zeros(self._count, np.bool_)
        some[np.flatnonzero(is_filled)[:: np.count_nonzero(is_filled) // _TRIAL_TIMES + 1]] = True
        tried = self._sound_times(mode, some)
        return self._sound_times(mode, is_filled) if tried.any() else tried

    def _sound_times(self, mode: Mode, wanted: np.ndarray) -> np.ndarray:
        """The others are 0. Each try leaves out the cells that have one kind of flaw."""
        seconds, wanted = np.zeros(self._count, np.int64), wanted.copy()
        while wanted.any():
            apart = self._apart(mode, wanted)
            with suppress(InputError):
                seconds[wanted] = apart._times(mode)
                break
            wanted[wanted.copy()] = False if apart._flawed is None else ~apart._flawed
        return seconds

    def _apart(self, mode: Mode, is_kept: np.ndarray | None = None) -> "_Rows":
        apart = copy.copy(self)
        apart._columns = {name: self._columns[name] for name in mode.sources}
        apart._known_labels, apart._seconds = {}, {}
        if is_kept is not None:
            apart._keep(is_kept)
        return apart

    def _passing(self, number: int, mode: Mode) -> tuple[selection.Selected, np.ndarray | None]:
        """An empty cell has none of the labels. The column is read apart, since it may be the value too."""
        apart = self._apart(mode)
        apart._tidy([mode])
        empty = cells.missing_cells(apart._columns[mode.source], self._options, nan_is_empty=True)
        if empty is not None:
            apart._keep(~empty)
        is_kept, seen = np.full(self._count, not self._options.where[number].keeps), Seen()
        if apart._count:
            is_kept[slice(None) if empty is None else ~empty], seen = apart._selected(number, mode)
        return selection.Selected(is_kept, seen), empty

    def _selected(self, number: int, mode: Mode) -> selection.Selected:
        """Of a copy that has only the filter's filled cells."""
        column, chosen = self._columns[mode.source], self._options.where[number]
        if pa.types.is_floating(column.type) and not mode.time_part:
            self._columns[mode.source] = pc.replace_substring_regex(column.cast(pa.string()), "^-0$", "0")
        labels = self._labels(mode)
        if mode.time_part and chosen.day_starts:
            seconds = selection.on_its_days(self._times(mode), mode, chosen, self._options)
            labels = time_labels(seconds, mode.time_part)
        with self._column(mode.source):
            return selection.passing(number, mode, labels, self._options)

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
        if self._options.missing is None:
            for name in sorted(gaps.keys() - {value}):
                if self._table.find(name) not in self._table.untyped:
                    self._refuse_markers(name, gaps[name])
        for name, rows in gaps.items() if self._options.keeps_times else ():
            self._markers |= cells.markers_among(self._columns[name].filter(as_arrow(rows)), self._options)
        are_lost = np.logical_or.reduce(list(gaps.values()))
        self._lacking.append(self._positions(are_lost))
        self._keep(~are_lost)

    def _positions(self, wanted: np.ndarray) -> np.ndarray:
        """Among the rows that were read."""
        return np.flatnonzero(wanted) if self._kept is None else self._kept[wanted]

    def _days(self) -> np.ndarray:
        return np.asarray(self._dated_seconds() // DAY_S)

    def _dated_seconds(self) -> np.ndarray:
        """0 for a row without a date."""
        if not (self._dated and self._count):
            return np.zeros(self._count, np.int64)
        dated = replace(self._dated, time_part="date")
        known = self._known_times.get(_reading_of(dated))
        return self._times_or_zeros(dated) if known is None else known

    def _refuse_markers(self, name: str, gaps: np.ndarray) -> None:
        """A format that has nulls of its own needs no word for them, so that may be a real label."""
        column = self._columns[name]
        blank = cells.empty_cells(column, (), nan_is_empty=True)
        if (marked := gaps if blank is None else gaps & ~blank).any():
            marker = column[row := int(marked.argmax())].as_py()
            advice = f"say --missing '' to keep it as a label, or --missing {marker} to drop its rows"
            raise self._error(row, name, f"{marker!r} may be a real label or a missing one; {advice}")

    def _leave_out(self, mode: Mode, listed: str) -> bool:
        if not self._count:
            return False
        self._keep(~(rows := self._listed(mode, listed)))
        return bool(rows.any())

    def _listed(self, mode: Mode, listed: str) -> np.ndarray:
        labels = self._labels(mode)
        with self._column(mode.source):
            return selection.listed("--leave-out", mode, listed, labels, self._options)

    def _leave_out_dark(self, schema: Schema) -> int:
        darkness, dated = darkness_of(schema, self._options), schema.dated_mode or schema.dating_column
        codes = {mode: darkness.codes(mode, self._labels(schema.modes[mode])) for mode in darkness.modes}
        seconds = self._times(dated) if dated and darkness.is_timed else None
        if len(dark := darkness.covers(self._count, codes, seconds)):
            self._keep(np.bincount(dark, minlength=self._count) == 0)
        return len(dark)

    def _dates_seen(self, schema: Schema) -> Seen:
        dated = schema.dated_mode or schema.dating_column
        if not (dated and (others := two_columns.compared_times(schema, self._options))):
            return Seen()
        if name := date_column.may_be_empty(schema, self._options):
            empty = cells.missing_cells(self._columns[name], self._options, nan_is_empty=True)
            if empty is not None and empty.any():
                own = np.zeros(0, np.int64) if empty.all() else self._apart(dated, ~empty)._times(dated)
                return two_columns.dates_seen_with_gaps(schema, own, empty, list(map(self._times, others)))
        return two_columns.dates_seen(schema, [self._times(mode) for mode in (dated, *others)])

    def _keep(self, wanted: np.ndarray) -> None:
        if not wanted.all():
            self._take(np.flatnonzero(wanted))

    def _take(self, rows: np.ndarray) -> None:
        self._columns = {name: column.take(as_arrow(rows)) for name, column in self._columns.items()}
        self._kept, self._count = rows if self._kept is None else self._kept[rows], len(rows)
        self._known_labels.clear()
        self._seconds.clear()
        self._known_times = {how: seconds[rows] for how, seconds in self._known_times.items()}

    def _times(self, mode: Mode) -> np.ndarray:
        """Local seconds. A column is parsed once for all the parts that demand the same of it."""
        assert mode.time_part
        part, options = mode.time_part, self._options
        if (how := _reading_of(mode)) not in self._known_times:
            with self._column(mode.source) as column:
                if mode.clock_column:
                    column = with_clock(column, self._columns[mode.clock_column], self._rules_for(column))
                seconds = local_seconds(column, part, mode.date_order, options)
                if mode.whole_days and (timed := seconds % DAY_S != 0).any():
                    advice = f"say {mode.source}:date in --modes to fit days, or write every cell with a time"
                    raise cells.BadCell(int(timed.argmax()), f"a time of day among dates; {advice}")
                if part not in CLOCK_PARTS:
                    self._midnights[mode.source] = are_moved_midnights(column, mode.date_order, options)
            self._known_times[how] = on_service_days(seconds, options) if mode.has_service_days else seconds
        return self._known_times[how]

    def _clocked(self, mode: Mode) -> np.ndarray:
        """The times, which are noted for the batch too."""
        seconds = self._times(mode)
        self._seconds[mode.name] = seconds // 60 * 60 if mode.by_minute else seconds
        return seconds

    def _labels(self, mode: Mode) -> pa.Array:
        if mode not in self._known_labels:
            self._known_labels[mode] = self._read_labels(mode)
        return self._known_labels[mode]

    def _read_labels(self, mode: Mode) -> pa.Array:
        with self._column(mode.source) as column:
            if mode.time_part == INSTANT:
                read = read_instants(column, mode.date_order, self._options, undated=mode.undated)
                self._zoned[mode.source] = read.zoned
                return as_arrow(read.nanoseconds)
            if mode.time_part is not None:
                return time_labels(self._clocked(mode), mode.time_part)
            if mode.as_hex and not is_bytes(self._table.types[self._table.find(mode.source)]):
                return cells.hex_digits(column)
            if mode.label_type == "bool":
                column = cells.truths(column)
            first_index = self._table.first_index
            is_bounded = mode.declared is not None or first_index is not None
            if mode.kind == "integer" and column.type == pa.int32() and not is_bounded:
                return column  # Widening it would cost a tenth of the loading.
            is_stored = mode.kind == "integer" and self._options.keeps_times and not is_bounded
            if is_stored and is_text(words_of(column).type):
                return cells.stored_integers(column, self._options)
            if mode.kind == "integer" or first_index is not None:
                column = cells.integer_labels(column)
            if mode.declared is not None:
                cells.check_range(column, *mode.declared)
            elif first_index is not None:
                cells.check_range(column, first_index, None)
            if mode.kind == "integer":
                return column
            if zones.zone_of(column.type):
                column = zones.as_text(column, self._rules_for(column))
            texts = cells.text_labels(column, hexadecimal=mode.as_hex)
            if self._options.spelling_edition >= 7 and not self._options.exact_labels:
                texts = without_odd_zeros(texts)
            if not (self._options.labels_as_written or mode.source in self._bare):
                is_raw = is_bytes(column.type) and not mode.as_hex
                elsewhere = samples.spread_rows(self._table, self._table.find(mode.source))
                texts = tidied(texts, trims_zeros=self._options.trims_zero_bytes) if is_raw else texts
                texts = cells.one_spelling(texts, elsewhere)
            if not (self._options.exact_labels or mode.as_hex):
                cells.refuse_cut_ids(texts)
            if mode.pads_hours:
                texts = pc.replace_substring_regex(texts.cast(pa.string()), r"^(\d:\d\d:\d\d)$", r"0\1")
            if mode.unpads_hours:
                texts = pc.replace_substring_regex(texts.cast(pa.string()), r"^0(\d:\d\d:\d\d)$", r"\1")
            return without_idle_zeros(texts) if self._options.strip_zeros and not mode.as_hex else texts

    def _rules_for(self, column: pa.Array) -> zones.ZoneRules | None:
        """For spelling its cells, which may have a zone."""
        rules, zone = self._options.zone_rules, zones.zone_of(column.type)
        if cause := zone and zones.disagreement(zone, rules):
            raise cells.BadCell(0, cause)
        return rules

    def _values(self, name: str | None, first_bad: FirstBad) -> np.ndarray:
        if name is None:
            return np.ones(self._count, np.uint8)
        with self._column(name) as column:
            likely = self._table.decimal_comma_likely or cells.has_decimal_comma(column)
            # A dataset that e85b66e began has not noted whether its values had decimal commas.
            likely |= self._options.keeps_times and self._options.spelling_edition < 7
            values = cells.values(column, self._options.thousands, decimal_comma_likely=likely)
            if (bad := first_bad(values)) is not None:
                raise cells.BadCell(*bad)
            return values

    @contextmanager
    def _column(self, name: str) -> Iterator[pa.Array]:
        try:
            yield self._columns[name]
        except cells.BadCell as bad:
            self._flawed, self._flawed_row = bad.alike, bad.row
            raise self._error(bad.row, name, str(bad)) from None
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
            raise self._error(0, name, cells.unusable(self._columns[name], error)) from None

    def _error(self, row: int, name: str, cause: str) -> InputError:
        return InputError(f"{self.place(row)}, column {name!r}: {cause}")

    def place(self, row: int) -> str:
        row = self._start + (row if self._kept is None else int(self._kept[row]))
        return f"{self._table.path}, {self._chunk.place(row)}"
