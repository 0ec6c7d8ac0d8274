"""A result's patterns on the labels of some sums, for dividing those among its components."""

from collections.abc import Callable, Mapping

import numpy as np
import pyarrow as pa

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.division import Patterns
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, time_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK, Time, hours_of
from elastic_cp.tensor.factor_files import LABEL, matched
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.tables import HOUR

Rows = tuple[pa.Array, Array]
_HOURS_SPANNED: dict[Time, int] = {"hour-of-week": 1, "weekday": HOURS_A_DAY, "date": HOURS_A_DAY}


def own_patterns(result: ResultFolder, labels: Mapping[str, Labels], is_dated: bool) -> Patterns:
    def rows_of(mode: str) -> Rows | None:
        return (result.labels(mode), result.matrix(mode))

    return _patterns(result, result.weights, rows_of, labels, is_dated)


def earlier_patterns(result: ResultFolder, labels: Mapping[str, Labels], is_dated: bool) -> Patterns | None:
    """Those of its warm start, if it has kept all that its own have."""
    origin = result.summary.warm_start
    if not (origin and origin.has_counts and len(origin.weights) == result.rank):
        return None
    if not any(map(result.previous_factor, result.exported_modes)):
        return None
    found = _patterns(
        result, np.array(origin.weights), lambda mode: earlier_rows(result, mode), labels, is_dated
    )
    return found if found.rows.keys() >= labels.keys() & set(result.exported_modes) else None


def earlier_rows(result: ResultFolder, mode: str) -> Rows | None:
    if (table := result.previous_factor(mode)) is None:
        return None
    columns = [as_numpy(table[name].combine_chunks()) for name in result.components]
    return table[LABEL].combine_chunks(), np.column_stack(columns)


def _patterns(
    result: ResultFolder,
    weights: Array,
    rows_of: Callable[[str], Rows | None],
    labels: Mapping[str, Labels],
    is_dated: bool,
) -> Patterns:
    times, rows = np.ones((HOURS_A_WEEK, result.rank)), {}
    for mode in result.exported_modes:
        time = time_of(result, mode) if is_dated and mode not in labels else None
        if not (mode in labels or (time and has_the_dates(result, mode))) or not (found := rows_of(mode)):
            continue
        if time:
            times *= _by_hour(*found, time) if time in _HOURS_SPANNED or HOUR in labels else 1.0
        else:
            places = matched(labels[mode], label_tables.as_texts(found[0]))
            rows[mode] = np.vstack([found[1], np.zeros(result.rank)])[places]
    times /= times.sum(axis=0).clip(1e-300)
    return Patterns(weights / weights.sum(), times.reshape(DAYS_A_WEEK, HOURS_A_DAY, -1), rows)


def _by_hour(labels: pa.Array, matrix: Array, time: Time) -> Array:
    """Over the hours of a week, in any scale."""
    week = np.zeros((HOURS_A_WEEK, matrix.shape[1]))
    if time in ("hour", "15min"):
        np.add.at(week, as_numpy(labels.cast(pa.int64())) // (4 if time == "15min" else 1), matrix)
        return np.tile(week[:HOURS_A_DAY], (DAYS_A_WEEK, 1))
    if (hours := hours_of(labels, time)) is None:
        return week + 1
    for later in range(_HOURS_SPANNED[time]):
        np.add.at(week, (hours + later) % HOURS_A_WEEK, matrix)
    return week
