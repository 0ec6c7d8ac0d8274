"""Chooses a job's rows from a dataset's tiles, and opens a block from them."""

import functools
import operator
from collections.abc import Iterable, Sequence
from datetime import date

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.audit.auditor import Auditor
from elastic_cp.tensor.bindings import PADDING_BYTES, RANGES_WORDS, call
from elastic_cp.tensor.days import counts, two_columns
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.empty_cells import IS_VOID, NO_VALUE, SPAN, bit_of
from elastic_cp.tensor.input.columns import date_column, derived, selection
from elastic_cp.tensor.input.columns.timestamps import DAY_S, on_service_days, time_labels
from elastic_cp.tensor.input.unknown.darkness import darkness_of
from elastic_cp.tensor.labelling import filtered_users
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.labelling.riders import riders_among
from elastic_cp.tensor.scatter.receipts import Unsent
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import LEAST_RIDERS, Filter, InputOptions, Mode, Schema, Seen
from elastic_cp.tensor.stored.columns import (
    VALUE,
    VOID,
    Column,
    Holding,
    as_values,
    columns_of,
    each,
    stored_form,
    undated_bit,
)
from elastic_cp.tensor.stored.file_reader import Cut, OpenFile, common_codes
from elastic_cp.tensor.stored.lookup_check import LookupCheck
from elastic_cp.tensor.tiles.tile import Tile

LEFT_OUT = 2**32 - 1
_NO_FIELD = -1
_VALUE_RANGES = {4: (0, 2**32 - 1), 8: (-(2**63), 2**63 - 1)}


class Question(msgspec.Struct, frozen=True, dict=True):
    """What a job asks of a dataset."""

    dataset: Holding
    schema: Schema
    options: InputOptions
    loss: str

    @property
    def stored(self) -> Schema:
        return self.dataset.schema

    @property
    def dated(self) -> Mode | None:
        return self.schema.dated_mode or self.stored.dated_mode

    @functools.cached_property
    def columns(self) -> tuple[Column, ...]:
        return columns_of(stored_form(self.stored, self.dataset.long_mode))

    @functools.cached_property
    def sifted(self) -> set[int | None]:
        """The columns by which rows may be left out."""
        options = self.options
        dated = self.dated if options.since or options.until or options.where else None
        return {self.column_of(mode) for mode in (*self._choosing, dated) if mode}

    @functools.cached_property
    def sifted_pairs(self) -> list[Mode]:
        return [mode for mode in self._choosing if len(mode.derived_from) > 1]

    @property
    def _choosing(self) -> list[Mode]:
        listed = (self.schema.mode_called(name) for name, _ in self.options.leave_out)
        return [*self.schema.filters, *filter(None, listed)]

    @functools.cached_property
    def rivals(self) -> list[int]:
        """The columns of dates that must agree on which rows are of the period."""
        modes = date_column.dated_columns(self._doubted).values() if self.schema.rival_dates else ()
        columns = [column for mode in modes if (column := self.column_of(mode)) is not None]
        if len(columns) < len(modes):
            raise self.doubt()
        return columns

    @functools.cached_property
    def unfitted(self) -> list[int]:
        """The columns of the schema's `unfitted_dates`, if it has any, after the dated one."""
        return self._after_the_dated(self.schema.unfitted_dates)

    @functools.cached_property
    def other_times(self) -> list[int]:
        """Likewise for the modes that outages or the period may have to follow."""
        return self._after_the_dated(two_columns.compared_times(self.schema, self.options))

    def _after_the_dated(self, modes: Sequence[Mode]) -> list[int]:
        dated = self.dated
        return [self.column_of(mode) or 0 for mode in (dated, *modes)] if dated and modes else []

    def doubt(self) -> InputError:
        return date_column.doubt(self._doubted, self.options)

    @property
    def _doubted(self) -> Schema:
        return self.schema if date_column.dated_columns(self.schema) else self.stored

    @functools.cached_property
    def read_columns(self) -> list[int]:
        wanted = {
            VOID,
            VALUE if self.schema.value else VOID,
            *self.sifted,
            *self.rivals,
            *self.unfitted,
            *self.other_times,
            *(
                column
                for mode in (*self.schema.modes, *self.sifted_pairs)
                for column in self.columns_of(mode)
            ),
            *self.dark_clock,
            self.column_of(self.counted_riders) if self.counted_riders else None,
        }
        return sorted(column for column in wanted if column is not None)

    @functools.cached_property
    def counted_riders(self) -> Mode | None:
        """Their column, unless the size of one of the job's modes will tell their number."""
        riders = riders_among(self.stored, self.dataset.long_mode)
        return riders if riders and (riders.declared or not self.schema.mode_called(riders.source)) else None

    @functools.cached_property
    def dark_clock(self) -> tuple[int, ...]:
        """The columns of the quarters and of the seconds within them, if ranges of time are dark."""
        if not (self.options.unknown and darkness_of(self.schema, self.options).is_timed):
            return ()
        dated = self.dated
        return (quarters, quarters + 1) if dated and (quarters := self.column_of(dated)) else ()

    @functools.cached_property
    def needed(self) -> int:
        """The bits of the cells without which a row is dropped."""
        modes = (*self.schema.modes, *(own for own in self.schema.filters if own.time_part))
        if self.dated and (self.options.since or self.options.until or self.dark_clock):
            modes = (*modes, self.dated)
        bits = {self.bit_of(column) for mode in modes for column in self.columns_of(mode)}
        return sum(bits) + NO_VALUE * bool(self.schema.value)

    @functools.cached_property
    def filtered(self) -> int:
        """The bits of those without which it fails a filter."""
        pairs = zip(self.schema.filters, self.options.where, strict=True)
        return sum({self.bit_of(at) for mode, own in pairs if own.keeps for at in self.columns_of(mode)})

    @property
    def column_of_days(self) -> int | None:
        """As in files, rows have days only if the job has asked for a column of dates."""
        has_days = self.schema.dated_mode or self.options.since or self.options.until or self.other_times
        return self.column_of(self.dated) if self.dated and has_days else None

    def bit_of(self, column: int | None) -> int:
        """It says that a row's cell is empty. The columns are as `column_of` gives them."""
        names = [mode.name for mode in self.stored.modes]
        return bit_of(self.dataset.long_mode if column is None else names.index(self.columns[column].name))

    def column_of(self, mode: Mode) -> int | None:
        """That of its labels or quarters, or of those that it is looked up by. None for the long column."""
        return self.columns_of(mode)[0]

    def columns_of(self, mode: Mode) -> list[int | None]:
        """Two for a pair."""
        coded = {
            own.name.lower(): at for at, own in enumerate(self.columns) if own.role in ("label", "quarter")
        }
        return [coded.get(name.lower()) for name in mode.derived_from or [mode.source]]

    def sources_of(self, mode: Mode) -> list[Mode]:
        """The stored columns that it is derived from."""
        return [own for name in mode.derived_from if (own := self.stored.mode_called(name))]

    def paired(self, mode: Mode, halves: Iterable[tuple[Array, Labels]]) -> tuple[Array, pa.Array]:
        """Takes each row's code and the labels by code for both of its columns, and gives its own."""
        both = zip(halves, self.sources_of(mode), strict=True)
        ends = ((codes, derived.as_labels(_cells(labels, own), own)) for (codes, labels), own in both)
        return derived.paired(*((codes, derived.spelled(*own, self.options)) for codes, own in ends))

    def labels_of(self, mode: Mode, stored: Labels) -> Labels:
        """From those of its one column. They differ if it is looked up."""
        if not mode.derived_from:
            return stored
        column = self.sources_of(mode)[0]
        return Labels.from_arrow(derived.of_stored(mode, _cells(stored, column), column, self.options))

    def first_of(self, mode: Mode, stored: Labels) -> object:
        """The first of its one column's labels, as a lookup's table would have it."""
        column = self.sources_of(mode)[0]
        return derived.as_labels(_cells(stored, column), column)[0][0].as_py()


def _cells(labels: Labels, column: Mode) -> pa.Array:
    """Quarters become seconds."""
    return as_arrow(labels.values * QUARTER_S) if column.time_part else labels.to_arrow()


class Window:
    """Gives the labels of some files common codes, and leaves out the rows that are not wanted."""

    def __init__(self, question: Question, files: Sequence[OpenFile]) -> None:
        self.seen, self.kept, self._dropped = Seen(), 0, 0
        self.lists: dict[int, Labels] = {}
        """By column. Quarters are on the job's calendar."""
        self.question, self._files = question, files
        self.codes: list[dict[int, Array]] = [{} for _ in files]
        """By file and column: for each of the file's own codes the common one, or LEFT_OUT."""
        self._are_kept: dict[int, Array] = {}
        self._seconds: list[dict[int, Array]] = [{} for _ in files]
        """Likewise its time, for the columns of dates that are compared."""
        self._counted: list[list[tuple[Filter, int, Array]]] = [[] for _ in files]
        """By file: the filters whose riders are counted, their columns, and each code's place in them."""
        for index in question.read_columns:
            if (column := question.columns[index]).role in ("label", "quarter"):
                labels, (_, *codes) = common_codes(
                    [column.no_labels(), *(file.lists[index] for file in files)]
                )
                self.lists[index] = labels = self._on_its_calendar(column, labels)
                if index in (*question.rivals, *question.unfitted, *question.other_times):
                    for tables, own in zip(self._seconds, codes, strict=True):
                        tables[index] = labels.values[own] * QUARTER_S
                for each_filter in filter(filtered_users.is_counted, question.options.where):
                    if column.role == "label" and each_filter.name.lower() == column.name.lower():
                        places = filtered_users.places_in(each_filter, labels.to_arrow())
                        for counted, own in zip(self._counted, codes, strict=True):
                            counted.append((each_filter, index, places[own]))
                is_kept = self._wanted(column.name, labels) if index in question.sifted else None
                if is_kept is not None:
                    self._are_kept[index] = is_kept
                for tables, own in zip(self.codes, codes, strict=True):
                    tables[index] = (
                        own if is_kept is None else np.where(is_kept[own], own, np.uint32(LEFT_OUT))
                    )
        self._sifting = [
            [at for at, own in tables.items() if (own == LEFT_OUT).any()] for tables in self.codes
        ]

        columns = ((mode, question.columns_of(mode)) for mode in question.schema.modes)
        self._auditor = Auditor(
            {mode.name: (at, self.labels_of(mode)) for mode, (at, *second) in columns if at and not second},
            self.codes,
            self._sifting,
            undated_bit(question.stored),
            has_values=bool(question.schema.value),
        )
        self._lookups = LookupCheck(
            question.schema,
            question.options,
            question.column_of,
            question.labels_of,
            question.first_of,
            self.lists,
        )
        self._darkness = darkness_of(question.schema, question.options) if question.options.unknown else None
        self._sifts_rows = bool(self._darkness or None in question.sifted or question.sifted_pairs)
        self._dark_codes: dict[int, Array] = {}
        if (emptied := question.options.emptied) and (dated := question.stored.dated_mode):
            noons = np.array(list(map(day_of, emptied))) * DAY_S + DAY_S // 2
            self.seen |= selection.days_seen(noons, dated, question.schema, question.options)

    def labels_of(self, mode: Mode) -> Labels:
        """By common code, for a mode that is made from one short column."""
        listed = self.lists[self.question.column_of(mode) or 0]
        if mode.time_part:
            return Labels.from_arrow(time_labels(listed.values * QUARTER_S, mode.time_part))
        return self.question.labels_of(mode, listed)

    def take_unsent(self) -> Unsent:
        """Its counts are of the rows since the last call."""
        unsent = Unsent(self._dropped, 0, replace(self.seen, audit=self._auditor.take()))
        self._dropped, self.seen = 0, self.seen.without_counts()
        return unsent

    def kept_labels(self, column: int) -> Labels:
        """Its labels by code, with one that is kept in the place of each that is left out."""
        labels, is_kept = self.lists[column], self._are_kept.get(column)
        if is_kept is None or is_kept.all():
            return labels
        return labels.take(np.where(is_kept, np.arange(len(labels)), is_kept.argmax()))

    def may_leave_out(self, file: int) -> bool:
        """Whether the question could take away any share of its rows."""
        return bool(self._sifting[file]) or self._sifts_rows

    def tile(self, file: int, cut: Cut, fields: Sequence[int | None]) -> Tile | None:
        """`fields` has the column of each field of the body, as `fields_for` gives them."""
        has_values = self.question.schema.value is not None
        _, _, bits, least = cut.packed[VALUE] if has_values else (0, 0, 0, 1)
        value_type = cut.value_type if has_values else 1
        ends = [_VALUE_RANGES.get(value_type) or (least, least + (1 << bits) - 1)]
        ends += [(0, 0 if column is None else len(self.lists[column]) - 1) for column in fields[1:]]
        ranges = np.zeros(RANGES_WORDS, np.int64)
        ranges[: 2 + 2 * len(ends)] = functools.reduce(operator.add, ends, (len(ends), value_type))
        stride = sum(-(-(greatest - least).bit_length() // 8) for least, greatest in ends)
        records = np.empty(cut.size * stride + PADDING_BYTES, np.uint8)
        is_kept, rows = self._sift(file, cut, fields, ranges, records)
        if rows == cut.size:
            return Tile(cut.labels, cut.lengths, rows, ranges, records)
        lengths = np.add.reduceat(is_kept, offsets_of(cut.lengths)[:-1], dtype=np.uint32)
        used = np.flatnonzero(lengths)
        return Tile(cut.labels.take(used), lengths[used], rows, ranges, records) if rows else None

    def rows(self, file: int, cut: Cut) -> Array:
        """Those that are wanted."""
        nothing = np.zeros(RANGES_WORDS, np.int64), np.empty(PADDING_BYTES, np.uint8)
        return np.flatnonzero(self._sift(file, cut, (), *nothing)[0])

    def marks(self, file: int, cut: Cut) -> tuple[Array | None, int]:
        """The rows that are kept unless a code leaves them out, or None for all; and how many are live."""
        is_kept, live = self._marks(file, cut)
        if (riders := self.question.counted_riders) and len(self.seen.riders) < LEAST_RIDERS:
            self._count_riders(file, cut, is_kept, self.question.column_of(riders))
        self._auditor.add(file, cut, is_kept, live)
        if self._lookups.is_needed:
            is_wanted, codes = (
                np.ones(cut.size, np.bool_) if is_kept is None else is_kept.copy(),
                self.codes[file],
            )
            by_column = {
                at: own.take(each(cut.numbers(at), cut.size), mode="clip") for at, own in codes.items()
            }
            for own in by_column.values():
                is_wanted &= own != LEFT_OUT
            self._lookups.refuse_lacking(cut, by_column, is_wanted, self.question.bit_of)
        return is_kept, live

    def _marks(self, file: int, cut: Cut) -> tuple[Array | None, int]:
        question, has_void = self.question, cut.packed[VOID][2:] != (0, 0)
        self._count_users(file, cut)
        if cut.is_live is None and not (has_void or self._sifts_rows or self._seconds[file]):
            return None, cut.size
        is_kept = np.ones(cut.size, np.bool_) if cut.is_live is None else cut.is_live.copy()
        voids = cut.numbers(VOID)
        if has_void:
            is_kept &= voids & IS_VOID == 0
        live = int(np.count_nonzero(is_kept))
        if None in question.sifted:
            is_wanted = self._wanted(question.stored.modes[question.dataset.long_mode].name, cut.labels)
            is_kept &= np.repeat(is_wanted, cut.lengths) | (voids & question.bit_of(None) != 0)
        for pair in question.sifted_pairs:
            is_empty = voids & sum(map(question.bit_of, question.columns_of(pair))) != 0
            is_kept &= self._wanted_pairs(pair, file, cut) | is_empty
        if has_void and len(
            lacking := np.flatnonzero(is_kept & (voids & (question.needed | question.filtered) != 0))
        ):
            self._count_incomplete(file, cut, lacking)
            is_kept[lacking] = False
        seconds = {at: own.take(each(cut.numbers(at), cut.size)) for at, own in self._seconds[file].items()}
        self._compare_periods(seconds, is_kept & (voids & sum(map(question.bit_of, seconds)) == 0))
        if self._darkness:
            dark = self._dark(file, cut)
            self.seen |= Seen(dark_rows=int(np.count_nonzero(is_kept[dark])))
            is_kept[dark] = False
        if question.other_times:
            rows = np.flatnonzero(is_kept)
            for at in self._sifting[file]:
                rows = rows[self.codes[file][at].take(each(cut.numbers(at), cut.size)[rows]) != LEFT_OUT]
            own, *others = (seconds[at][rows] for at in question.other_times)
            is_empty = each(voids, cut.size)[rows] & question.bit_of(question.other_times[0]) != 0
            self.seen |= (
                two_columns.dates_seen_with_gaps(question.schema, own[~is_empty], is_empty, others)
                if is_empty.any()
                else two_columns.dates_seen(question.schema, [own, *others])
            )
        return is_kept, live

    def _wanted_pairs(self, pair: Mode, file: int, cut: Cut) -> Array:
        def half(column: int | None) -> tuple[Array, Labels]:
            if column is None:
                return np.repeat(np.arange(len(cut.labels)), cut.lengths), cut.labels
            return each(cut.numbers(column), cut.size), self._files[file].lists[column]

        question = self.question
        codes, labels = question.paired(pair, map(half, question.columns_of(pair)))
        is_wanted, seen = selection.kept(pair, labels, question.schema, question.options)
        self.seen |= seen
        return is_wanted.take(codes)

    def _count_incomplete(self, file: int, cut: Cut, rows: Array) -> None:
        """Those of these rows that no filled cell leaves out."""
        question, codes = self.question, self.codes[file]
        voids = each(cut.numbers(VOID, rows), len(rows))
        for at in self._sifting[file]:
            is_wanted = codes[at].take(each(cut.numbers(at, rows), len(rows))) != LEFT_OUT
            is_wanted |= voids & question.bit_of(at) != 0
            rows, voids = rows[is_wanted], voids[is_wanted]
        days, is_due = np.full(len(rows), counts.UNDATED), np.ones(len(rows), np.bool_)
        if dated := question.column_of_days:
            own, is_dated = each(cut.numbers(dated, rows), len(rows)), voids & question.bit_of(dated) == 0
            days[is_dated] = self.lists[dated].values[codes[dated][own[is_dated]]] * QUARTER_S // DAY_S
            if question.bit_of(dated) == undated_bit(question.stored):
                last_days = self._files[file].lists[dated].values[own] * QUARTER_S // DAY_S
                is_due = is_dated | self._reach_the_period(last_days, voids // SPAN)
        marks = counts.marks(days, voids & question.needed != 0)
        self.seen |= Seen(counts=DayCounts(counts.tallied(marks[is_due])))

    def _reach_the_period(self, last_days: Array, spans: Array) -> Array:
        """Of the adds of some rows without a date. An add that had no date spans 0 days, and reaches any."""
        options = self.question.options
        margin = options.day_starts_s != self.question.dataset.day_starts_s
        first, last = day_of(options.since or date.min) - margin, day_of(options.until or date.max) + margin
        return np.asarray((spans == 0) | ((first <= last_days) & (last_days - spans < last)))

    def _compare_periods(self, seconds: dict[int, Array], is_kept: Array) -> None:
        question, options = self.question, self.question.options
        chosen = [selection.within_period(seconds[at], options) for at in question.rivals]
        if any(((own != chosen[0]) & is_kept).any() for own in chosen[1:]):
            raise question.doubt()
        for at, mode in zip(question.unfitted[1:], question.schema.unfitted_dates, strict=True):
            self.seen |= date_column.compared(
                seconds[question.unfitted[0]][is_kept], mode, seconds[at][is_kept], options
            )

    def count(self, live: int, kept: int) -> None:
        self.kept += kept
        self._dropped += live - kept

    def _sift(
        self, file: int, cut: Cut, fields: Sequence[int | None], ranges: Array, records: Array
    ) -> tuple[Array, int]:
        question, codes, found = self.question, self.codes[file], np.zeros(1, np.int64)
        marked, live = self.marks(file, cut)
        is_kept = np.ones(cut.size, np.bool_) if marked is None else marked
        sifting = self._sifting[file]
        places = [(own, at) for at, own in enumerate(fields) if own is not None and own in cut.packed]
        places += [(own, _NO_FIELD) for own in sifting if own not in fields]
        sources = [
            (*cut.packed[column], address(codes.get(column)), field, column in sifting)
            for column, field in places
        ]
        call(
            "stored_records",
            np.array(sources, np.int64),
            len(sources),
            cut.size,
            ranges,
            is_kept,
            records,
            found,
        )
        self.count(live, int(found[0]))
        if question.schema.value and found[0]:
            values = as_values(each(cut.numbers(VALUE), cut.size)[is_kept], cut.value_type)
            if bad := loss_named(question.loss).first_bad(values):
                raise InputError(
                    f"dataset:{question.dataset.name}, column {question.schema.value!r}: {bad[1]}"
                )
        return is_kept, int(found[0])

    def _count_riders(self, file: int, cut: Cut, is_kept: Array | None, column: int | None) -> None:
        """As a rule the first cut has enough."""
        rows, codes = np.arange(cut.size) if is_kept is None else np.flatnonzero(is_kept), self.codes[file]
        for at in self._sifting[file]:
            rows = rows[codes[at].take(each(cut.numbers(at, rows), len(rows)), mode="clip") != LEFT_OUT]
        rows = rows[each(cut.numbers(VOID, rows), len(rows)) & self.question.bit_of(column) == 0]
        if not len(rows):
            return
        if column is None:
            labels, owners = cut.labels, np.searchsorted(offsets_of(cut.lengths), rows, "right") - 1
        else:
            labels, owners = (
                self.lists[column],
                codes[column].take(each(cut.numbers(column, rows), len(rows))),
            )
        self.seen |= Seen(riders=frozenset(labels.take(np.unique(owners)[:LEAST_RIDERS]).hashes().tolist()))

    def _count_users(self, file: int, cut: Cut) -> None:
        riders = self.question.stored.modes[self.question.dataset.long_mode].source
        for own, column, places in self._counted[file]:
            if not (is_due := filtered_users.are_undecided(own, riders, self.seen.users)[places]).any():
                continue
            rows = np.flatnonzero(is_due.take(codes := each(cut.numbers(column), cut.size), mode="clip"))
            unusable = IS_VOID | self.question.bit_of(None) | self.question.bit_of(column)
            is_live = each(cut.numbers(VOID, rows), len(rows)) & unusable == 0
            if len(
                rows := rows[filtered_users.some_of(is_live & (cut.is_live is None or cut.is_live[rows]))]
            ):
                owners = np.searchsorted(offsets_of(cut.lengths), rows, "right") - 1
                hashes = cut.labels.take(owners).hashes()
                self.seen |= Seen(users=filtered_users.marks(own, riders, places[codes[rows]], hashes))

    def _dark(self, file: int, cut: Cut) -> Array:
        """The rows that `--unknown` leaves out, and nothing else does."""
        question, darkness, codes = self.question, self._darkness, {}
        assert darkness

        def common(column: int, rows: Array | None = None) -> Array:
            count = cut.size if rows is None else len(rows)
            return self.codes[file][column].take(each(cut.numbers(column, rows), count))

        for mode in darkness.modes:
            if len((own := question.schema.modes[mode]).derived_from) > 1:
                raise InputError(f"--unknown cannot name the labels of the pair {own.name} in a dataset")
            if (column := question.column_of(question.schema.modes[mode])) is None:
                heads = question.labels_of(question.schema.modes[mode], cut.labels)
                codes[mode] = np.repeat(darkness.codes(mode, heads.to_arrow()), cut.lengths)
                continue
            if mode not in self._dark_codes:
                self._dark_codes[mode] = darkness.codes(mode, self.labels_of(own).to_arrow())
            codes[mode] = self._dark_codes[mode].take(common(column), mode="clip")
        seconds = None
        if question.dark_clock:
            quarters, within = question.dark_clock
            seconds = (self.lists[quarters].values * QUARTER_S).take(common(quarters), mode="clip")
            seconds += cut.numbers(within)
        dark = darkness.covers(cut.size, codes, seconds)
        for column in filter(None, question.sifted):
            dark = dark[common(column, dark) != LEFT_OUT] if len(dark) else dark
        return dark

    def _on_its_calendar(self, column: Column, labels: Labels) -> Labels:
        mode = self.question.stored.mode_called(column.name)
        if column.role != "quarter" or mode is None or mode.undated or mode.whole_days:
            return labels
        seconds = labels.values * QUARTER_S
        if mode.has_service_days:
            seconds += (seconds % DAY_S < self.question.dataset.day_starts_s) * DAY_S
        return Labels(on_service_days(seconds, self.question.options) // QUARTER_S)

    def _wanted(self, name: str, labels: Labels) -> Array:
        question, options = self.question, self.question.options
        mode = replace(next(own for own in question.stored.modes if own.name == name), clock_column=None)
        cells = _cells(labels, mode)
        if labels.text is None or (is_label := np.diff(labels.values) > 0).all():
            is_kept, seen = selection.kept(mode, cells, question.schema, options)
        else:  # No list has the reserved text, whatever its hash.
            is_kept = ~is_label
            is_kept[is_label], seen = selection.kept(
                mode, cells.filter(as_arrow(is_label)), question.schema, options
            )
        dated = question.dated
        blocks_cannot_tell = options.where or (
            options.since and options.until and not question.schema.dated_mode
        )
        if blocks_cannot_tell and dated and dated.source.lower() == name.lower():
            seen |= selection.days_seen(labels.values * QUARTER_S, mode, question.schema, options)
        self.seen |= seen
        return is_kept


def fields_for(question: Question, form: RowFormat) -> list[int | None]:
    modes = form.schema.modes
    return [
        VALUE,
        *(None if own.mode is None else question.column_of(modes[own.mode]) for own in form.body[1:]),
    ]
