"""The marks on those cells of some sums which `--unknown` touches, however slightly.

An outage that names a label of a mode which a table lacks touches that table's cells for all such labels.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import HOURS_A_DAY
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S, time_labels
from elastic_cp.tensor.input.unknown.declared import WHOLE
from elastic_cp.tensor.input.unknown.mode_match import Matched, day_starts_s, matched, modes_of_time, places
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Sums, joined


def with_outages(sums: Sums, schema: Schema, options: InputOptions, period: tuple[int, int] | None) -> Sums:
    """`period` is in local seconds, where outages have times. The modes' labels must be texts."""
    rows = matched(schema, options)
    if period:
        rows = rows.chosen((rows.times[0] < period[1]) & (rows.times[1] > period[0]))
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
    marks = [np.zeros(table.values.shape, bool) for table in sums.tables]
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
