"""How much of each cell of a margin was observed, by a list of `--unknown`."""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.anomalies.periods import Axis, Period
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, numbering_of
from elastic_cp.client.results.observed import UNOBSERVED, folding_of, own_doubts_at
from elastic_cp.client.results.outage_lists import WEEK, listed
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK, Time, day_of, hours_of
from elastic_cp.tensor.days.period import day_shares, period_of
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.input.unknown.cell_weights import Folding
from elastic_cp.tensor.margins import Clock, Margin
from elastic_cp.tensor.source import InputOptions, Mode, Schema

SLIGHT = 0.01
"""Of one week's cell."""


def observed(
    result: ResultFolder, options: InputOptions, margin: Margin, axes: Sequence[Axis], like: Period
) -> Array:
    """In the shape of the cells of `like`, the result's model. Other modes' labels weigh as they do there."""
    schema, options = listed(result, options, margin)
    if schema is None:
        return np.ones((1, 1, 1))
    parts = day_shares(margin.days, period_of(margin.days, options, margin.seen))
    return _observed(result, schema, options, sorted(dict(margin.days)), parts, margin.clock, axes, like)


def exact(shares: Array, period: Period) -> Array:
    """Without the cells that an outage cut. Of several weeks, it may take some whole and leave the rest."""
    weeks = np.maximum(period.weekdays, 1)
    weeks = weeks[:, None] if period.cells.shape[1] > 1 else weeks.max()
    is_whole = np.isclose(shares * weeks, np.round(shares * weeks), atol=SLIGHT)
    return np.asarray(shares * (is_whole | (shares > 1 - SLIGHT * weeks)))


def _observed(
    result: ResultFolder,
    schema: Schema,
    options: InputOptions,
    days: list[int],
    parts: Sequence[tuple[int, float]],
    clock: Clock | None,
    axes: Sequence[Axis],
    like: Period,
) -> Array:
    folding = Folding(schema, options, days, parts)
    folding.require_one_time()
    if not folding.modes:
        return np.ones((1, 1, 1))
    numbers = {axis.mode: number for number, axis in enumerate(axes)}

    def labels_of(mode: Mode) -> pa.Array:
        if mode.name in numbers:
            return axes[numbers[mode.name]].texts
        if mode.time_part and (days or mode.name == WEEK):
            own = days or [seconds // (3600 * HOURS_A_DAY) for seconds in folding.period]
            hours = np.arange(min(own) * HOURS_A_DAY, (max(own) + 1) * HOURS_A_DAY, 0.25)
            return decoded(time_labels((hours * 3600).astype(np.int64), mode.time_part)).unique()
        return result.labels(mode.name)

    labels = {number: labels_of(schema.modes[number]) for number in folding.modes}
    found, day, hour = folding.folded(labels), len(axes), len(axes) + 1
    times: dict[str | None, Time] = {clock.hours: "hour", clock.days: clock.time} if clock else {}
    times[WEEK] = "hour-of-week"
    lost, indices = 1 - found.weights, {}
    for (number, own), rows in zip(labels.items(), found.cells.T, strict=True):
        name = schema.modes[number].name
        time = times.get(name)
        if name in numbers:
            indices[numbers[name]] = rows
        elif time and (hours := hours_of(own, time, numbering_of(result, name))) is not None:
            hours %= HOURS_A_WEEK
            lost = lost / np.bincount(hours)[hours[rows]]
            indices |= {} if time == "hour" else {day: hours[rows] // HOURS_A_DAY}
            indices |= {hour: hours[rows] % HOURS_A_DAY} if time.startswith("hour") else {}
        elif schema.modes[number].time_part:
            lost = lost / len(own)
        else:
            lost = lost * (result.matrix(name) @ result.weights / result.weights.sum())[rows]
    shape = [*(len(axis.labels) for axis in axes), DAYS_A_WEEK, HOURS_A_DAY]
    shares = np.ones([size if axis in indices else 1 for axis, size in enumerate(shape)])
    np.subtract.at(
        shares, tuple(indices.get(axis, np.zeros(len(lost), int)) for axis in range(len(shape))), lost
    )
    return _as_cells(shares.clip(0), shape, like)


def known(result: ResultFolder, axes: Sequence[Axis], clock: Clock | None, like: Period) -> Array:
    """Whether each cell of `like` lies outside the labels and weekdays that the result did not observe.

    Of such a label, the cells that no outage touched are known all the same.
    """
    shape = [*(len(axis.labels) for axis in axes), DAYS_A_WEEK, HOURS_A_DAY]
    labels, week = np.ones(1, bool), np.ones(shape[-2:], bool)
    for axis in axes:
        labels = np.outer(labels, own_doubts_at(result, axis.mode, axis.texts) < UNOBSERVED).ravel()
    times: dict[str | None, Time] = {clock.hours: "hour", clock.days: clock.time} if clock else {}
    for mode in (mode for mode in result.exported_modes if mode in times):
        if (
            hours := hours_of(own := result.labels(mode), times[mode], numbering_of(result, mode))
        ) is not None:
            days, hours = np.divmod(
                hours[own_doubts_at(result, mode, own) >= UNOBSERVED] % HOURS_A_WEEK, HOURS_A_DAY
            )
            week[
                slice(None) if times[mode] == "hour" else days,
                hours if "hour" in times[mode] else slice(None),
            ] = False
    if clock and result.summary.weekdays and has_the_dates(result, clock.days):
        week[np.array(result.summary.weekdays) == 0] = False
    if like.cells.shape[2] == 1:
        week = week.min(axis=1, keepdims=True) if like.cells.shape[1] > 1 else np.ones((1, 1), bool)
    cells = labels[:, None, None]
    return np.asarray((cells if labels.all() else cells | _untouched(result, axes, clock, like)) & week)


def _untouched(result: ResultFolder, axes: Sequence[Axis], clock: Clock | None, like: Period) -> Array:
    """The cells that lie between their labels' outages. A stripped result has no list, and knows of none."""
    schema, options = listed(result, msgspec.convert(result.summary.options, InputOptions), None)
    if schema is None or folding_of(summary := result.summary) is None:
        return np.zeros((1, 1, 1), bool)
    parts = [(day_of(date), share) for date, share in summary.day_shares]
    shares = _observed(result, schema, options, list(map(day_of, summary.dates)), parts, clock, axes, like)
    is_whole = np.isclose(shares, 1)
    return np.asarray(is_whole & ~is_whole.all(axis=(1, 2), keepdims=True))


def _as_cells(shares: Array, shape: list[int], like: Period) -> Array:
    """Where days or hours are not told apart, they weigh as they do in the whole model."""
    folded = tuple(axis for axis in (-2, -1) if like.cells.shape[axis] == 1)
    week = like.timeline.week() + 1e-30 if like.timeline else np.ones(shape[-2:])
    shares = (shares * week).sum(folded, keepdims=True) / week.sum(folded, keepdims=True)
    return np.broadcast_to(shares, [*shape[:-2], *like.cells.shape[1:]]).reshape(like.cells.shape)
