"""How many of each weekday a model's sums stand for.

A date that was wholly unknown counts, unless the dates are a mode, which has no row for it.
"""

import msgspec
import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, time_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, day_of, days_of, weekdays_of
from elastic_cp.tensor.input.unknown.cell_weights import Folding
from elastic_cp.tensor.source import InputOptions


def counted_weekdays(result: ResultFolder) -> Array:
    counts = np.array(result.summary.weekdays)
    for mode in result.exported_modes:
        is_dated = time_of(result, mode) == "date" and has_the_dates(result, mode)
        if is_dated and (own := days_of(result.labels(mode))) is not None:
            return np.asarray(counts - np.bincount(weekdays_of(_dark(result, own)), minlength=DAYS_A_WEEK))
    return counts


def _dark(result: ResultFolder, labelled: Array) -> Array:
    """The dates without a row, but for those that `--where` has emptied."""
    summary, days = result.summary, list(map(day_of, result.summary.dates))
    options, empty = msgspec.convert(summary.options, InputOptions), np.setdiff1d(days, labelled).astype(int)
    if not (options.where and len(empty)):
        return empty
    if not summary.unknown_in:
        return empty[:0]
    if not (options.unknown and options.unknown.packed) or set(result.modes) != set(result.exported_modes):
        raise InputError(
            f"{result.location} was fitted with --where and --unknown, and the list that --per-week then "
            "needs was stripped from it; use the whole result"
        )
    folding = Folding(summary.unknown_in, options, days)
    labels = {mode: result.labels(result.modes[mode]) for mode in folding.modes}
    return np.intersect1d(empty, folding.folded(labels).named_days).astype(int)
