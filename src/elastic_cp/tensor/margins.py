"""The input's values summed over all but a few modes, such as the taps of each station in each hour."""

import functools
import math
import operator
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.calendar import (
    EPOCH,
    FROM_MONDAY,
    HOURS_A_DAY,
    HOURS_A_WEEK,
    DayHours,
    Numbering,
    Time,
    hours_of,
    joined_hours,
)
from elastic_cp.tensor.days.hours import QUARTER_S, hours_of_batch, hours_of_quarters
from elastic_cp.tensor.days.two_columns import compared_times
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.input.unknown.mode_match import with_own_widening
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.survey import encode_column
from elastic_cp.tensor.repeats import verdict
from elastic_cp.tensor.source import NOTHING_SEEN, Batch, Filter, InputOptions, Schema, Seen

if TYPE_CHECKING:
    from elastic_cp.tensor.stored.batches import Coded
    from elastic_cp.tensor.sums.cells import CellCounts

MOST_CELLS = 1 << 24
_HOUR_S = 3600


class Clock(msgspec.Struct, frozen=True):
    """Tells each row's time, for a margin that gets one more axis: the part of the week."""

    by: tuple[str, ...]
    """The margin's other modes."""
    days: str
    time: Time
    """A mode that tells the day, and what its labels are."""
    hours: str | None
    """A mode of the day's hours."""
    slots: int
    """Into how many equal parts the week is cut."""
    numbering: Numbering = FROM_MONDAY
    """Of `days`."""

    @property
    def modes(self) -> list[str]:
        """As a batch must begin."""
        return list(dict.fromkeys([*self.by, self.days, *filter(None, [self.hours])]))

    def read(self, batch: Batch) -> Array:
        """Each row's hour, counted from a Monday's midnight. With dates that is the Monday before 1970."""
        if self.days in batch.seconds:
            hours: Array = batch.seconds[self.days] // _HOUR_S + EPOCH.weekday() * HOURS_A_DAY
        else:
            hours = self._labelled(batch, self.days, self.time)
        if self.hours:
            hours = hours // HOURS_A_DAY * HOURS_A_DAY + self._labelled(batch, self.hours, "hour")
        return hours

    def _labelled(self, batch: Batch, mode: str, time: Time) -> Array:
        labels, codes = encode_column(batch.labels[self.modes.index(mode)])
        if (hours := hours_of(arrow := labels.to_arrow(), time, self.numbering)) is None:
            each = (arrow[row : row + 1] for row in range(len(arrow)))
            odd = (one[0] for one in each if hours_of(one, time, self.numbering) is None)
            raise InputError(f"the input has the {mode} {next(odd, arrow[0])}, which is no {time}")
        return hours.take(codes)


class Margin(msgspec.Struct, eq=False):
    """It grows as labels are met."""

    labels: list[Labels]
    sums: np.ndarray
    clock: Clock | None = None
    hours: "Margin | None" = None
    """With a clock: the sums for each of its hours."""
    squares: "Margin | None" = None
    """Where the values are amounts: the sums of their squares, in the same cells."""
    days: DayHours = ()
    seen: Seen = NOTHING_SEEN
    unknown: Unknown | None = None
    """Of a dataset: the list that its rows were read with."""
    columns: tuple[str, ...] = ()
    """Of the whole sum: the input's columns that are no modes. A list of outages may name them too."""
    applied: tuple[Filter, ...] | None = None
    """Of a dataset: the filters that its rows were added with."""

    @classmethod
    def empty(cls, modes: int, clock: Clock | None = None, options: InputOptions | None = None) -> "Margin":
        modes += clock is not None
        hours = cls.empty(1) if clock else None
        squares = cls.empty(modes) if options and options.value and options.value_is == "amount" else None
        return cls([Labels(np.empty(0, np.int64))] * modes, np.zeros((0,) * modes), clock, hours, squares)

    def add_batches(self, batches: Iterable[Batch]) -> None:
        """The batches' first modes are the margin's."""
        for batch in batches:
            self.seen |= msgspec.structs.replace(batch.seen, numerals=frozenset())
            if not len(batch.values):
                continue
            self.days = joined_hours(self.days + hours_of_batch(batch) + batch.seen.day_hours)
            columns = list(map(encode_column, batch.labels[: len(self.labels) - bool(self.clock)]))
            values = batch.values.astype(np.float64)
            if self.clock and self.hours:
                hours, codes = Labels(self.clock.read(batch)).encode()
                self.hours._add([(hours, codes)], values)
                slots, own = Labels(hours.values % HOURS_A_WEEK * self.clock.slots // HOURS_A_WEEK).encode()
                columns.append((slots, own.take(codes)))
            self._add(columns, values)
            if self.squares:
                self.squares._add(columns, np.square(values))

    def add_counts(self, counts: "CellCounts", schema: Schema) -> None:
        """The schema's first modes are the margin's."""
        days = joined_hours(self.days + (counts.hours() if schema.dated_mode else ()))
        self.add_batches(counts.batches(schema))
        self.days, self.seen = days, self.seen | counts.unsent.seen

    def add_stored(self, coded: "Coded") -> None:
        """As `add_batches`, but a label or a time is looked at once, and not once a row."""
        question, clock, dated = coded.question, self.clock, coded.question.schema.dated_mode
        modes, told = question.schema.modes, {clock.days, clock.hours} if clock else set()
        if not dated or any(
            own.name in told and question.column_of(own) != question.column_of(dated) for own in modes
        ):
            return self.add_batches([coded.batch()])
        self.seen |= msgspec.structs.replace(coded.seen, numerals=frozenset())
        if not len(values := coded.values.astype(np.float64)):
            return None

        def used(labels: Labels, codes: Array, rows: Array) -> tuple[Labels, Array]:
            places = np.zeros(len(rows), np.uint32)
            distinct, places[rows > 0] = labels.take(np.flatnonzero(rows)).encode()
            return distinct, places.take(codes)

        columns = []
        for mode in modes[: len(self.labels) - bool(clock)]:
            columns.append(used(coded.labels(mode), codes := coded.codes(mode), np.bincount(codes)))
        rows = np.bincount(codes := coded.codes(dated))
        amounts = np.bincount(codes, values) if question.schema.value else rows.astype(np.float64)
        times = coded.times(dated)[: len(rows)]
        self.days = joined_hours(self.days + hours_of_quarters(times // QUARTER_S, rows, amounts))
        if clock and self.hours:
            by_time = [coded.labels(own).slice(0, len(rows) * (own.name in told)).to_arrow() for own in modes]
            hours, some = (
                clock.read(Batch(by_time, amounts, seconds={clock.days: times})),
                np.flatnonzero(rows),
            )
            self.hours._add([used(Labels(hours), some, rows)], amounts[some])
            columns.append(used(Labels(hours % HOURS_A_WEEK * clock.slots // HOURS_A_WEEK), codes, rows))
        self._add(columns, values)
        if self.squares:
            self.squares._add(columns, np.square(values))
        return None

    def _add(self, columns: Sequence[tuple[Labels, Array]], values: Array) -> None:
        distinct, codes = zip(*columns, strict=True)
        cells = np.zeros(len(values), np.int64)
        for places, own, size in zip(self._places(distinct), codes, self.sums.shape, strict=True):
            call("margin_extend", cells, size, places, own, len(cells))
        call("margin_add", self.sums, cells, values, len(cells))

    @classmethod
    def total(cls, parts: Sequence["Margin"]) -> "Margin":
        whole = cls.empty(len(parts[0].labels))
        for part in filter(lambda part: part.sums.size, parts):
            cells = np.zeros((), np.int64)
            for places, size in zip(whole._places(part.labels), whole.sums.shape, strict=True):
                cells = np.add.outer(cells * size, places)
            call("margin_add", whole.sums, cells, part.sums, cells.size)
        if hours := [part.hours for part in parts if part.hours]:
            whole.clock, whole.hours = parts[0].clock, cls.total(hours)
        if squares := [part.squares for part in parts if part.squares]:
            whole.squares = cls.total(squares)
        whole.days = joined_hours(day for part in parts for day in part.days)
        whole.seen = functools.reduce(operator.or_, (part.seen for part in parts))
        return whole

    def _places(self, distinct: Sequence[Labels]) -> list[Array]:
        found = []
        for mode, (labels, known) in enumerate(zip(distinct, self.labels, strict=True)):
            places = labels.positions_in(known)
            new = np.flatnonzero(places < 0)
            places[new] = len(known) + np.arange(len(new))
            self.labels[mode] = (
                Labels.concatenate([known, labels.take(new)]) if len(known) else labels.take(new)
            )
            found.append(places)
        if (shape := tuple(map(len, self.labels))) != self.sums.shape:
            check_size(shape)
            self.sums = np.pad(
                self.sums, [(0, new - old) for new, old in zip(shape, self.sums.shape, strict=True)]
            )
        return found


def check_size(shape: Sequence[int]) -> None:
    if math.prod(shape) > MOST_CELLS:
        sizes = " x ".join(f"{size:,}" for size in shape)
        raise InputError(
            f"--by makes {sizes} cells, and at most {MOST_CELLS:,} can be compared; name shorter modes"
        )


def with_columns(margin: Margin, schema: Schema) -> Margin:
    read = (mode.source.lower() for mode in (*schema.filters, *schema.key))
    return msgspec.structs.replace(margin, columns=(*schema.others, *read))


def schema_for(by: Sequence[str], schema: Schema, options: InputOptions) -> Schema:
    """With the margin's modes first. Others are read only for dates, filters or repeats."""
    modes = {mode.name: mode for mode in schema.modes}
    if missing := [name for name in by if name not in modes]:
        raise InputError(f"the input has no mode {missing[0]!r}; it has {', '.join(modes)}")
    dated = [schema.dated_mode] if schema.dated_mode else compared_times(schema, options)
    names = dict.fromkeys([*by, *(mode.name for mode in dated)])
    needs_all = options.may_drop_rows or verdict.is_needed(schema, options)
    schema = with_own_widening(schema, options)
    return schema.led_by([modes[name] for name in names], only=not needs_all)
