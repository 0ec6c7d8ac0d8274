"""An earlier period's counts from the sums that its result carries, for when its input cannot be read."""

import dataclasses
from collections.abc import Sequence

import numpy as np

from elastic_cp.client.anomalies.periods import Axis, Period
from elastic_cp.client.anomalies.question import Question
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.kept_sums import whole_days
from elastic_cp.client.results.layout import OWN
from elastic_cp.client.results.modes import has_the_dates, time_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, weekdays_of
from elastic_cp.tensor.sums.tables import DAY, HOUR


def stored(
    result: ResultFolder, asked: Question, axes: Sequence[Axis], model: Period
) -> tuple[Period, Array] | None:
    """In the cells of its `model`, with the part of each that was observed. None if no table has them.

    Where the table lacks the hours and none are asked for, a day's count is spread as the model's is.
    """
    clock = asked.clock
    if clock and not (clock.slots > 1 and model.weekdays.any() and has_the_dates(result, clock.days)):
        return None
    if (sums := whole_days(result) if clock else result.sums(OWN)) is None:
        return None
    names = [
        HOUR if axis.mode not in sums.labels and time_of(result, axis.mode) == "hour" else axis.mode
        for axis in axes
    ]
    names += [DAY] * bool(clock)
    hours = [HOUR] * (model.cells.shape[2] > 1 and sums.is_whole(*names, HOUR))
    if (asked.is_by_hour and not hours) or not (
        sums.is_whole(*names) and (table := sums.table(*names, *hours))
    ):
        return None
    places = [
        axis.places(text_array([str(label) for label in sums.labels[name].to_list()]))
        for axis, name in zip(axes, table.axes, strict=False)
    ]
    shape = [len(axis.labels) + 1 for axis in axes]
    if clock:
        places, shape = [*places, weekdays_of(sums.labels[DAY].values)], [*shape, DAYS_A_WEEK]
    if len(table.axes) > len(names):
        places, shape = [*places, sums.labels[HOUR].values], [*shape, HOURS_A_DAY]

    def folded(values: Array) -> Array:
        cells = np.zeros(shape)
        np.add.at(cells, np.ix_(*places), values)
        return cells[(slice(-1),) * len(axes)].reshape(*model.cells.shape[:2], -1)

    is_unknown = np.zeros(table.values.shape, bool) if table.unknown is None else table.unknown
    cells, dark = folded(table.values * ~is_unknown), folded(is_unknown)
    days = np.bincount(places[len(axes)], minlength=DAYS_A_WEEK)[:, None] if clock else np.ones((1, 1))
    if not (has_hours := cells.shape == model.cells.shape):
        cells = cells * (usual := model.cells + 1e-9) / usual.sum(axis=2, keepdims=True)
    part = (days - dark).clip(0) / (np.maximum(model.weekdays, 1)[:, None] if clock else 1)
    is_lacking = np.zeros(shape[: len(axes)], bool)
    for at, name in enumerate(names[: len(axes)]):
        if name in sums.withheld:  # A copy's sums may lack a label that its factor has.
            fitted = axes[at].places(result.labels(name).cast("string"))
            np.moveaxis(is_lacking, at, 0)[np.setdiff1d(fitted, places[at])] = True
    part = part * ~is_lacking[(slice(-1),) * len(axes)].reshape(-1, 1, 1)
    return dataclasses.replace(model, cells=cells, is_counted=True, has_counted_hours=has_hours), part
