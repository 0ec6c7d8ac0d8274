"""The hours that no comparison may take for ordinary ones, although the fit does."""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import date
from statistics import median_low

import numpy as np
import pyarrow as pa

from elastic_cp.client.changes.variation import TELLING
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import time_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, date_of, day_of, hours_of, weekday_of
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S, local_seconds
from elastic_cp.tensor.input.unknown.mode_match import matched
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions, Schema
from elastic_cp.tensor.sums.outages import with_passed_over
from elastic_cp.tensor.sums.tables import DAY, HOUR, Sums, Table

ODD_HOURS = "the clocks skipped or repeated, or that an end of the input may have cut short,"
FEW_HOURS = 0.04
"""Of a cell's: up to six of a week, and none of a day. An outage takes only some of their rows."""


def dates_between(ends: Collection[date]) -> list[date]:
    return list(map(date_of, range(day_of(min(ends)), day_of(max(ends)) + 1))) if ends else []


def clock_changes(dates: Collection[date], options: InputOptions) -> list[tuple[date, int]]:
    """The hours that the clocks skip or repeat, each with its service date."""
    if not (dates and options.timezone):
        return []
    days = np.array(list(map(day_of, dates)))
    around = np.unique(days[:, None] + np.arange(-1, 3))
    quarters = (around[:, None] * DAY_S + np.arange(0, DAY_S, QUARTER_S)).ravel()
    local = local_seconds(as_arrow(quarters).view(pa.timestamp("s", "UTC")), "date", None, options)
    hours = np.arange(HOURS_A_DAY)
    due = (days[:, None] + (hours < options.day_starts_s // HOUR_S)) * HOURS_A_DAY + hours
    seen = np.sort(local // HOUR_S)
    is_odd = seen.searchsorted(due, "right") - seen.searchsorted(due) != HOUR_S // QUARTER_S
    return [(date_of(int(days[row])), hour) for row, hour in np.argwhere(is_odd).tolist()]


def night_to_come(by_hour: Array, options: InputOptions) -> range:
    """The hours after midnight that the last service day lacks, as files of calendar days do.

    `by_hour` has the rows of each whole day of its weekday, since other nights may have other service.
    An hour that has a row, or is followed by one, was observed.
    """
    night = by_hour[:, : options.day_starts_s // HOUR_S]
    first = int(np.flatnonzero(night[-1]).max(initial=-1)) + 1
    if len(night) < 2 or median_low(night[:-1, first:].sum(axis=1)) < TELLING / 2:
        return range(0)
    return range(first, math.ceil(options.day_starts_s / HOUR_S))


def cut_short(hours: Array, usual: Array, first_hour: int, step: int, *, is_named: bool) -> list[int]:
    """The hours that an input's first day (`step` 1) or last (-1) lacks, up to one that it has in part.

    A named end is whole, but for the night that files of calendar days would not have.
    """
    order = np.roll(np.arange(HOURS_A_DAY), -first_hour)[::step]
    edge = order[: np.argmax(hours[order] > 0) + 1]
    due = usual * min(1, hours.sum() / max(usual.sum() - usual[edge[:-1]].sum(), 1))
    if is_named and (step > 0 or usual[edge := edge[edge < first_hour]].sum() < TELLING / 2):
        return []
    lacks = due[edge] - hours[edge]
    is_short = [
        own > 3 * math.sqrt(2 * its)
        for own, its in ((lacks.sum(), due[edge].sum()), (lacks[-1], due[edge[-1]]))
    ]
    return edge[(lacks > 0) & (usual[edge] >= 1)].tolist() if hours.any() and any(is_short) else []


def ordinary_cells(
    ends: Sequence[date],
    span: Sequence[date],
    result: ResultFolder,
    axes: Mapping[str, pa.Array],
    shape: Sequence[int],
    is_by_hour: bool,
    lists: Iterable[tuple[Schema | None, InputOptions]],
) -> tuple[Array, float]:
    """Where a period is folded into (the axes' cells, weekdays, hours): 0 for one with many odd hours.

    Those are of a clock change, or an outage of a column which is no mode may have touched them. Also gives
    the most that is `dimmed` of a day.
    """
    sizes, hours = [*map(len, axes.values())], None
    for (mode, texts), places in zip(axes.items(), np.indices(sizes, sparse=True), strict=True):
        if time_of(result, mode) == "hour" and (own := hours_of(texts, "hour")) is not None:
            hours = np.broadcast_to(own[places] % HOURS_A_DAY, sizes).ravel()
    days, dimmed = list(map(day_of, dates_between(ends))), 0.0
    is_odd = np.zeros((1 if hours is None else shape[0], DAYS_A_WEEK, HOURS_A_DAY), bool)
    for schema, options in lists:
        for odd, hour in clock_changes(dates_between(ends), options):
            if hours is not None:
                is_odd[hours == hour, odd.weekday()] = True
            elif is_by_hour:
                is_odd[:, odd.weekday(), hour] = True
        if not (schema and len(matched(schema, options, passed_over=True).weights)):
            continue
        times = {DAY: Labels(np.array(days)), HOUR: Labels(np.arange(HOURS_A_DAY))} if days else {}
        labels = times | {mode: Labels.from_arrow(own) for mode, own in axes.items()}
        blank = Sums(labels, (Table(tuple(labels), np.zeros([*map(len, labels.values())], bool)),))
        marked = with_passed_over(blank, schema, options, sorted(ends), span)
        dimmed = max([dimmed, *marked.dimmed.values()])
        for mode in axes:
            marked = marked.taken(mode, labels[mode].positions_in(marked.labels[mode]))
        if (marks := marked.tables[0].unknown) is not None:
            is_odd = is_odd.repeat(shape[0] // len(is_odd), axis=0)
            for day, own in zip(
                days or range(DAYS_A_WEEK), marks if days else [marks] * DAYS_A_WEEK, strict=True
            ):
                is_odd[:, weekday_of(day)] |= own.reshape(-1, shape[0]).T
    folded = tuple(at for at in (1, 2) if shape[at] == 1 or not is_odd.any())
    return np.asarray(is_odd.mean(folded, keepdims=True) <= FEW_HOURS, float), dimmed
