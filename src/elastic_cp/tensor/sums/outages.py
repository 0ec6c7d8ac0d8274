"""The marks on those cells of some sums which `--unknown` touches, however slightly.

An outage that names a label of a mode which a table lacks touches that table's cells for all such labels.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy, text_array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, day_of
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns.derived import column_with, looked_up, spelled
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S, time_labels
from elastic_cp.tensor.input.lookups import giving
from elastic_cp.tensor.input.unknown.declared import FOREVER, WHOLE
from elastic_cp.tensor.input.unknown.mode_match import Matched, day_starts_s, matched, modes_of_time, places
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.forms import ARROW, halves
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Sums, joined

LEAST_WEIGHT = 0.5
"""An outage that may have taken more of every label leaves nothing to compare."""
PEAK = 3
"""How many times its share of the time an outage may have had of the counts."""
_WEEK_S = DAYS_A_WEEK * DAY_S


def with_outages(
    sums: Sums,
    schema: Schema,
    options: InputOptions,
    ends: Sequence[date],
    span: Sequence[date] = (),
    other: Sums | None = None,
) -> Sums:
    """`ends` are the period's first and last date, if those are known. The modes' labels must be texts.

    `span` has the dates that it is compared with. A route that was dark throughout is known only from their
    sums, the `other` ones.
    """
    sums = _marked(sums, matched(schema, options), schema, options, ends)
    return with_passed_over(sums, schema, options, ends, span, other)


def with_passed_over(
    sums: Sums,
    schema: Schema,
    options: InputOptions,
    ends: Sequence[date],
    span: Sequence[date] = (),
    other: Sums | None = None,
) -> Sums:
    """Marks what a fit does not: a station's outage in its district, its routes, or else in all labels.

    One that lasts through all compared dates takes as much from each, and marks nothing.
    """
    assert options.unknown
    rows, listed = matched(schema, options, passed_over=True), options.unknown.rows()
    start, end = _seconds_of(sorted([*ends, *span]) if ends else (), schema, options)
    rows = rows.chosen((rows.times[0] > start) | (rows.times[1] < end))
    for column, texts, codes in zip(listed.columns, listed.labels, listed.codes, strict=True):
        if schema.mode_called(column) or not (codes[rows.numbers] >= 0).any():
            continue
        for own in options.where:
            if own.listed and (labels := _given(own.name, column, text_array(texts), options)) is not None:
                is_kept = np.append(left_out.among(labels, own.listed) == own.keeps, [True] * 2)
                rows = rows.chosen(is_kept[codes[rows.numbers]])
        for number, mode in enumerate(schema.modes):
            if mode.name in sums.labels and number not in rows.codes:
                known = [own.labels[mode.name] for own in (sums, other) if own and mode.name in own.labels]
                labels = joined(mode.name, known).to_arrow()
                found = _touched(mode.source, labels, column, text_array(texts), options)
                rows = _narrowed(rows, number, codes, *found) if found else rows
    sums, rows = _dimmed(sums, rows, _seconds_of(ends, schema, options), day_starts_s(schema, options))
    return _marked(sums, rows, schema, options, ends)


def _dimmed(sums: Sums, rows: Matched, period: tuple[int, int], start_s: int) -> tuple[Sums, Matched]:
    """Where marks on all labels would leave little, it notes what part they may lack. Gives the other rows.

    That is so without days, and for a slight outage of over half a week. A period without ends is a week.
    """
    is_wide = np.all([rows.weights < 1, *(own == WHOLE for own in rows.codes.values())], axis=0)
    if DAY in sums.labels:
        is_wide &= (rows.weights >= LEAST_WEIGHT) & (rows.times[1] - _WEEK_S // 2 > rows.times[0])
        days = sums.labels[DAY].values.tolist()
        periods = {day: (day * DAY_S + start_s, (day + 1) * DAY_S + start_s) for day in days}
    else:
        periods = {0: period}
    dimmed, lost = dict(sums.dimmed), 1 - rows.weights[is_wide]
    for day, (start, end) in periods.items():
        seconds = np.diff(rows.times[:, is_wide].clip(start, end).astype(float), axis=0)[0]
        share = PEAK * (lost @ seconds) / (end - start if end < FOREVER else _WEEK_S)
        if (share := float(min(share, lost[seconds > 0].max(initial=0)))) > 1 - LEAST_WEIGHT:
            return sums, rows
        if share > dimmed.get(day, 0):
            dimmed[day] = share
    return replace(sums, dimmed=dimmed), rows.chosen(~is_wide)


def _given(name: str, column: str, texts: pa.Array, options: InputOptions) -> pa.Array | None:
    """What `name` has for these labels of a column, if it is that column or is looked up by it."""
    if (lookup := giving(name, options.lookup)) and lookup.column.lower() == column.lower():
        return looked_up(lookup, name, texts, column_with(texts), options)
    return spelled(texts, column_with(texts), options) if name.lower() == column.lower() else None


def _touched(
    name: str, labels: pa.Array, column: str, texts: pa.Array, options: InputOptions
) -> tuple[pa.Array, Array] | None:
    """Of a mode that is made from the column: labels, each with the place among `texts` that touches it."""
    if (groups := _given(name, column, texts, options)) is not None:
        return groups, np.where(as_numpy(pc.binary_length(groups)) > 0, np.arange(len(texts)), -1)
    for at, half in enumerate(name.split("+") if all(ARROW in own for own in labels.to_pylist()) else ()):
        if (ends := _given(half.strip(), column, texts, options)) is not None:
            return labels, places(halves(labels.cast(pa.string()))[at], ends)
    return None


def _narrowed(rows: Matched, mode: int, codes: Array, labels: pa.Array, touched_by: Array) -> Matched:
    """With a row for each label of the mode that a row's code touches."""
    coded, members = labels.dictionary_encode(), defaultdict[int, list[int]](list)
    for label, code in zip(coded.indices.to_pylist(), touched_by.tolist(), strict=True):
        members[code].append(label)
    each = [members[code] if code >= 0 else [WHOLE] for code in codes[rows.numbers].tolist()]
    rows = rows.chosen(np.repeat(np.arange(len(each)), list(map(len, each))))
    own = np.array([label for its in each for label in its], int)
    return rows._replace(labels=rows.labels | {mode: coded.dictionary}, codes=rows.codes | {mode: own})


def _seconds_of(ends: Sequence[date], schema: Schema, options: InputOptions) -> tuple[int, int]:
    if not ends:
        return -FOREVER, FOREVER
    first, last = day_of(ends[0]), day_of(ends[-1])
    return first * DAY_S + day_starts_s(schema, options), (last + 1) * DAY_S + day_starts_s(schema, options)


def _marked(sums: Sums, rows: Matched, schema: Schema, options: InputOptions, ends: Sequence[date]) -> Sums:
    start, end = _seconds_of(ends, schema, options)
    rows = rows.chosen((rows.times[0] < end) & (rows.times[1] > start))
    if not len(rows.weights):
        return sums
    axes = {schema.modes[mode].name: mode for mode in rows.codes if schema.modes[mode].name in sums.labels}
    # A label or an hour that was dark throughout has no rows, and yet another period may have it.
    wider = {HOUR: Labels(np.arange(HOURS_A_DAY))}
    codes = {}
    for axis, mode in axes.items():
        listed, own = rows.labels[mode].cast(pa.large_string()), rows.codes[mode]
        used = listed.take(np.unique(own[own != WHOLE]))
        absent = used.filter(places(used, sums.labels[axis].to_arrow()) < 0)
        wider[axis] = joined(axis, [sums.labels[axis], Labels.from_arrow(absent)])
        codes[axis] = np.append(places(listed, wider[axis].to_arrow()), WHOLE)[own]
    sums = sums.among(wider)
    marks = [np.zeros(t.values.shape, bool) if t.unknown is None else t.unknown.copy() for t in sums.tables]
    for members, hours in _by_time(rows, sums, schema, options):
        for table, unknown in zip(sums.tables, marks, strict=True):
            times = hours.any(axis=tuple(at for at, axis in enumerate(TIME) if axis not in table.axes))
            modes = [axis for axis in table.axes if axis not in TIME]
            named = [codes[axis][members] if axis in codes else [WHOLE] for axis in modes]
            cells = tuple(slice(None) if own[0] == WHOLE else np.asarray(own)[None] for own in named)
            unknown.reshape(times.size, *map(sums.sizes.__getitem__, modes))[
                np.flatnonzero(times)[:, None], *cells
            ] = True
    return replace(
        sums, tables=tuple(replace(t, unknown=own) for t, own in zip(sums.tables, marks, strict=True))
    )


def _by_time(
    rows: Matched, sums: Sums, schema: Schema, options: InputOptions
) -> Iterator[tuple[Array, Array]]:
    """Rows that have the same times and name labels of the same modes, with their (days, hours)."""
    days = sums.labels[DAY].values if DAY in sums.labels else np.zeros(0, np.int64)
    on_days = (days[:, None] * DAY_S + np.arange(0, DAY_S, QUARTER_S)).ravel()
    starts = on_days + (on_days % DAY_S < day_starts_s(schema, options)) * DAY_S
    timed = {
        mode: places(time_labels(on_days, schema.modes[mode].time_part or ""), rows.labels[mode])
        for mode in modes_of_time(schema)
        if mode in rows.codes and schema.modes[mode].name not in sums.labels and len(days)
    }
    keys = [
        *rows.times,
        *(rows.codes[mode] for mode in timed),
        *(own == WHOLE for own in rows.codes.values()),
    ]
    groups = defaultdict[tuple[int, ...], list[int]](list)
    for row, key in enumerate(np.transpose(keys).tolist()):
        groups[tuple(key)].append(row)
    for (start, end, *labels), members in groups.items():
        is_touched = (starts < end) & (starts + QUARTER_S > start)
        for of_quarters, label in zip(timed.values(), labels, strict=False):
            is_touched &= (of_quarters == label) | (label == WHOLE)
        hours = is_touched.reshape(len(days), HOURS_A_DAY, HOUR_S // QUARTER_S).any(axis=2)
        yield np.array(members), np.asarray(hours if DAY in sums.labels else [[True]])
