"""How many of each weekday a model's sums stand for.

Rules:
- A date that `--where` has left without rows counts, as a zero, unless it was left out by its date. Only
  `--since` and `--until` tell it from a date whose file is missing.
- A date that was wholly unknown counts, unless the dates are a mode, which has no row for it.
"""

import msgspec
import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, time_of
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.calendar import DAYS_A_WEEK, day_of, days_of, weekdays_of
from elastic_cp.tensor.input.columns import selection
from elastic_cp.tensor.input.columns.timestamps import DAY_S, time_labels
from elastic_cp.tensor.source import InputOptions, Mode

_OF_WHOLE_DAYS = ("date", "weekday", "week", "month")


def counted_weekdays(result: ResultFolder) -> Array:
    summary = result.summary
    counts, days = np.array(summary.weekdays), np.array([*map(day_of, summary.dates)], int)
    emptied = _by_weekday(_emptied_days(result, days))
    for mode in result.exported_modes:
        is_dated = time_of(result, mode) == "date" and has_the_dates(result, mode)
        if is_dated and (own := days_of(result.labels(mode))) is not None:
            return np.asarray(counts + emptied - _by_weekday(np.setdiff1d(days, own)))
    return np.asarray(counts + emptied)


def _emptied_days(result: ResultFolder, days: Array) -> Array:
    """Only of the weekdays that have rows."""
    options = msgspec.convert(result.summary.options, InputOptions)
    by_date = _filters_by_date(result.summary, options)
    if len(by_date) == len(options.where):
        return days[:0]
    if not len(days) or any(options.where[number].listed is None for number in by_date):
        raise InputError(
            f"{result.location} was fitted with --where, and the dates that --per-week then needs were "
            "stripped from it; use the whole result"
        )
    first = day_of(options.since) if options.since else days.min()
    last = day_of(options.until) if options.until else days.max()
    empty = np.setdiff1d(np.arange(first, last + 1), [*days, *map(day_of, options.closed or ())])
    empty = empty[np.isin(weekdays_of(empty), weekdays_of(days))]
    for number, mode in by_date.items():
        if len(empty):
            labels = time_labels(empty * DAY_S, str(mode.time_part))
            empty = empty[selection.passing(number, mode, labels, options).is_kept]
    if len(empty) and not (options.since and options.until):
        raise InputError(
            f"{result.location} has dates without rows, and --per-week cannot tell whether --where emptied "
            "them or they were missing; fit it with --since and --until"
        )
    return empty


def _filters_by_date(summary: Summary, options: InputOptions) -> dict[int, Mode]:
    """By the number of each `--where` that keeps or leaves out whole dates."""
    columns = {summary.made_from(mode)[0].lower().partition("+")[0] for mode in summary.date_sources}
    order = summary.reading().date_order
    return {
        number: Mode(name=own.name, kind="text", label_type="string", time_part=part, date_order=order)
        for number, own in enumerate(options.where)
        if (part := own.time_part) in _OF_WHOLE_DAYS
        and own.name.rpartition(":")[0].lower().partition("+")[0] in columns
    }


def _by_weekday(days: Array) -> Array:
    return np.bincount(weekdays_of(days), minlength=DAYS_A_WEEK)
