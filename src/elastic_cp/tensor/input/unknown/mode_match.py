"""What a list of unknown cells says of one tensor's modes.

Rules:
- A column counts if it is named like a mode. An empty cell there stands for all labels. `N/A` is refused.
- A row that names a label of another of the input's columns is passed over: no cell tells its share.
  Comparisons leave out all the cells that it may touch.
- Any other column holds remarks. But a row must then say enough without it, or a misspelled name would
  darken far more than was meant.
- Without a mode of hours nothing tells how busy a part of a day is. So a day within which a range begins or
  ends is wholly dark for that range's labels.
- Without a mode that tells the weekday nothing tells how busy a day is. So what a range has of a week is dark
  on every day of that week. Weeks begin with `--since`, or else on Monday.
"""

import functools
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text, text_array
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, DAYS_A_WEEK, TIME_PARTS, day_of, weekday_of
from elastic_cp.tensor.input.columns import cells, date_column, timestamps
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.unknown.declared import (
    FOREVER,
    NO_COLUMN,
    UNNAMED,
    WHOLE,
    WHOLE_DAYS,
    WHOLE_WEEKS,
    Rows,
)
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.forms import canonical
from elastic_cp.tensor.labelling.spellings import as_read, trimmed_if_padded
from elastic_cp.tensor.source import InputOptions, Mode, Schema

_WEEK_S = DAYS_A_WEEK * DAY_S
_TELL_THE_WEEKDAY = ("hour-of-week", "weekday", "date")


class Matched(NamedTuple):
    """The rows that can be used."""

    labels: dict[int, pa.Array]
    """By mode: distinct texts, spelled as the readers spell that mode's labels."""
    codes: dict[int, Array]
    """By mode: each row's place among them, or WHOLE."""
    times: Array
    """(2, rows), by the local clock."""
    weights: Array
    numbers: Array
    """Each row's in the list. Widening may make several rows of one."""
    notes: list[str]
    widenings: tuple[str, ...] = ()
    """A note on each rule that has made ranges longer."""
    cuts_days: bool = False
    """Whether a range that was widened began or ended within a day."""

    @property
    def is_timed(self) -> bool:
        return bool((abs(self.times) < FOREVER).any())

    def chosen(self, rows: Array) -> "Matched":
        """Without the modes in which these rows name no label."""
        codes = {mode: own[rows] for mode, own in self.codes.items() if (own[rows] != WHOLE).any()}
        times, weights, numbers = self.times[:, rows], self.weights[rows], self.numbers[rows]
        return self._replace(codes=codes, times=times, weights=weights, numbers=numbers)


@functools.lru_cache(maxsize=4)
def matched(schema: Schema, options: InputOptions, *, passed_over: bool = False) -> Matched:
    """Or instead the rows that are `passed_over`, as if they named only their labels of modes."""
    assert options.unknown
    rows, labels, codes, notes = options.unknown.rows(), {}, {}, []
    others = {*schema.others, *(mode.source.lower() for mode in (*schema.filters, *schema.key))}
    is_timed = (abs(rows.times) < FOREVER).any(axis=0)
    is_usable, said = (rows.weights < 1), is_timed.astype(int)
    remarks, is_passed_over = {}, np.zeros(len(is_usable), bool)
    for name, texts, own in zip(rows.columns, rows.labels, rows.codes, strict=True):
        markers = [code for code, text in enumerate(texts) if text.strip() in options.markers]
        own = np.where(np.isin(own, markers), WHOLE, own)
        if mode := schema.mode_called(name):
            for code in markers:
                raise InputError(
                    f"--unknown, column {name!r}: {texts[code]!r} may stand for every {name}, or for one "
                    "that nobody knows; empty the cell if all are meant, or remove its row"
                )
            coded, number = (
                spelled(text_array(texts), mode, options).dictionary_encode(),
                schema.modes.index(mode),
            )
            labels[number], codes[number] = (
                coded.dictionary,
                np.append(as_numpy(coded.indices), [WHOLE] * 2)[own],
            )
        elif name.lower() not in others:
            remarks[name] = own >= 0
            continue
        elif count := np.count_nonzero(own >= 0):
            notes.append(f"{count:,} of its rows had no effect, since {name} is not a mode")
            is_passed_over |= own >= 0
        said += own != NO_COLUMN
    if (unnamed := remarks.pop(UNNAMED, None)) is not None and (unnamed & (said == is_timed)).any():
        raise InputError(
            "--unknown has a column without a name, and none that is named like a mode; name or remove it"
        )
    for name in (name for name, is_filled in remarks.items() if (is_filled & (said < 2)).any()):
        raise InputError(
            f"--unknown has the column {name!r}, which is none of the modes "
            f"({', '.join(mode.name for mode in schema.modes)}), nor start, end or weight; "
            "rename or remove it"
        )
    if remarks:
        notes.append(f"its column{'s' * (len(remarks) > 1)} {', '.join(remarks)} had no effect")
    times, numbers = local_times(rows, options), np.arange(len(rows.weights))
    found = Matched(labels, codes, times, rows.weights, numbers, notes)
    found = found.chosen(is_usable & (is_passed_over == passed_over))
    if passed_over:  # No row is left out for these, so they keep their own times.
        return found
    (to_days, to_weeks), start_s = widening(schema, options), day_starts_s(schema, options)
    found = _on_whole_days(found, start_s) if to_days else found
    has_weeks = any(mode.time_part == "week" for mode in schema.modes)
    first_day = day_of(options.since) if options.since and not has_weeks else -weekday_of(0)
    return _on_every_weekday(found, first_day * DAY_S + start_s) if to_weeks else found


def widening(schema: Schema, options: InputOptions) -> tuple[bool, bool]:
    """Whether outages grow to whole days, and whether to every day of their weeks.

    Factors stored before edition 8 weigh every minute alike.
    """
    if schema.widening is not None:
        return schema.widening
    sources = schema.dated_mode.sources if schema.dated_mode else ()
    has_hours = any(mode.time_part in CLOCK_PARTS and mode.sources == sources for mode in schema.modes)
    has_weekdays = any(mode.time_part in _TELL_THE_WEEKDAY for mode in schema.modes)
    return options.reader_edition >= 8 and not has_hours, options.reader_edition >= 8 and not has_weekdays


def with_own_widening(schema: Schema, options: InputOptions) -> Schema:
    """For a sum over some of its modes, in which outages are to cover what they do in the fit."""
    return replace(schema, widening=widening(schema, options))


def _on_whole_days(rows: Matched, start_s: int) -> Matched:
    """A dark range grows to whole days. One with a weight keeps it for the days that it covers."""
    into_day = (rows.times - start_s) % DAY_S * (abs(rows.times) < FOREVER)
    if not into_day.any():
        return rows
    mornings, is_dark = rows.times - into_day, rows.weights == 0
    grown = np.array([mornings[0], mornings[1] + DAY_S * (into_day[1] > 0)])
    ends, cut = np.nonzero(into_day * ~is_dark)
    days = mornings[ends, cut] + np.array([[0], [DAY_S]])
    return rows.chosen(np.append(np.arange(len(is_dark)), cut))._replace(
        times=np.hstack([np.where(is_dark, grown, rows.times), days]),
        weights=np.append(rows.weights, np.zeros(len(cut))),
        widenings=(WHOLE_DAYS,),
        cuts_days=True,
    )


def _on_every_weekday(rows: Matched, start_s: int) -> Matched:
    """A range keeps its weight for the weeks that it covers. Its part of another week is dark every day."""
    into_week = (rows.times - start_s) % _WEEK_S * (abs(rows.times) < FOREVER)
    sides, cut = np.nonzero(into_week * (rows.times[0] < rows.times[1]))
    if not len(cut):
        return rows
    weeks = rows.times - into_week
    covered = np.array([weeks[0] + _WEEK_S * (into_week[0] > 0), weeks[1]])
    starts, ends = rows.times[:, cut].clip(week := weeks[sides, cut], week + _WEEK_S)
    # A part that runs past midnight reaches into the week from the day before it.
    copies = week + (starts - week) % DAY_S + DAY_S * np.arange(-1, DAYS_A_WEEK)[:, None]
    daily = np.array([copies, copies + ends - starts]).clip(week, week + _WEEK_S)
    is_long = ends - starts >= DAY_S
    daily[:, :, is_long] = week[is_long]
    daily[1, 0, is_long] += _WEEK_S
    times = np.hstack([covered, daily.reshape(2, -1)])
    origins = np.append(np.arange(len(rows.weights)), np.tile(cut, len(copies)))
    return (
        rows.chosen(origins)
        ._replace(
            times=times,
            weights=np.append(rows.weights, np.zeros(copies.size)),
            widenings=(*rows.widenings, WHOLE_WEEKS),
            cuts_days=rows.cuts_days or bool((into_week % DAY_S).any()),
        )
        .chosen(times[0] < times[1])
    )


def places(labels: pa.Array, among: pa.Array) -> Array:
    """Where each of a mode's labels is among distinct texts, or -1."""
    if pa.types.is_dictionary(labels.type):
        return places(labels.dictionary, among).take(as_numpy(labels.indices))
    if pa.types.is_integer(labels.type):
        coded = labels.dictionary_encode()
        return places(coded.dictionary.cast(pa.string()), among).take(as_numpy(coded.indices))
    found = pc.index_in(labels, among := among.cast(labels.type))
    if is_text(labels.type) and any(trimmed_if_padded(own) is not None for own in (labels, among)):
        found = pc.coalesce(found, pc.index_in(*map(pc.utf8_trim_whitespace, (labels, among))))
    return as_numpy(found.fill_null(as_arrow(np.array([-1], np.int32))[0]))


def modes_of_time(schema: Schema) -> list[int]:
    """Those that `start` and `end` stand for."""
    sources = schema.dated_mode.sources if schema.dated_mode else ()
    return [
        number
        for number, mode in enumerate(schema.modes)
        if (mode.time_part and mode.sources == sources) or mode.name in schema.same_dates
    ]


def day_starts_s(schema: Schema, options: InputOptions) -> int:
    """A dataset has service days also where no mode is made from its times."""
    return 0 if schema.dated_mode and not schema.dated_mode.has_service_days else options.day_starts_s


def masked_modes(schema: Schema, options: InputOptions) -> set[int]:
    """Those along which the cells' weights may differ."""
    if options.unknown is None:
        return set()
    rows = matched(schema, options)
    timed = *modes_of_time(schema), *map(schema.modes.index, date_column.other_times(schema))
    return {*rows.codes, *(timed if rows.is_timed else ())}


def local_times(rows: Rows, options: InputOptions) -> Array:
    if not rows.is_utc.any():
        return rows.times
    if not options.timezone:
        raise InputError(
            "--unknown: its times carry a zone; name the local one, as in --timezone Europe/London"
        )
    times = rows.times.copy()
    stamps = as_arrow(times[rows.is_utc]).view(pa.timestamp("s", "UTC"))
    times[rows.is_utc] = timestamps.local_seconds(stamps, "date", None, options)
    return times


def spelled(texts: pa.Array, mode: Mode, options: InputOptions) -> pa.Array:
    """As the mode has its labels. A text that cannot be one matches none."""
    if not len(texts):
        return texts
    try:
        if mode.time_part and TIME_PARTS[mode.time_part] is None:
            order = timestamps.shown_date_order(texts, [texts], options) or options.date_order
            seconds = timestamps.written_seconds(texts, order, options)[0]
            return decoded(timestamps.time_labels(seconds, mode.time_part))
        if mode.label_type == "bool":
            cells.truths(texts)
    except cells.BadCell as bad:
        raise InputError(f"--unknown, column {mode.name!r}: {bad}") from None
    if mode.kind == "integer" or not options.labels_as_written:
        left_out.refuse_rounded(f"--unknown, column {mode.name!r}", texts.to_pylist())
    own = canonical(texts, mode, options)
    return pc.coalesce(own, as_read(texts)) if own.null_count else own
