"""Lays a margin of the input beside a result's, and lists the cells that are far apart."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.anomalies.days import covered
from elastic_cp.client.anomalies.scores import (
    DAYS,
    LEAST_DAY_SCORE,
    cell_scores,
    day_levels,
    least_score,
    scores,
)
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.modes import HOURS_A_WEEK, kind_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.factor_files import require_a_match
from elastic_cp.tensor.margins import MOST_CELLS, Margin, check_size

WEEKDAY = "weekday"


class Anomaly(msgspec.Struct, frozen=True):
    labels: dict[str, Any]
    """None stands for all of a mode's. A day that is unusual as a whole has only a `weekday`."""
    observed: float
    expected: float
    score: float
    """In standard deviations of an ordinary cell, whichever the direction."""


@dataclass(frozen=True)
class _Axis:
    labels: list[Any]
    """The result's, and then those that only the input has."""
    places: Array
    """Of the input's labels."""
    rows: Callable[[ResultFolder], Array]
    """A result's, with zeros for the labels that it does not know."""


def modes_behind(result: ResultFolder, by: Sequence[str]) -> list[str]:
    """The result's mode for each name. `weekday` can be had from the hours of the week."""
    if result.summary.loss_name != "poisson":
        raise InputError(
            f"{result.location} has the {result.summary.loss_name} loss, and anomalies need poisson"
        )
    weeks = [mode for mode in result.exported_modes if kind_of(result, mode) == "week"]
    modes = [weeks[0] if name == WEEKDAY and name not in result.modes and weeks else name for name in by]
    for mode in modes:
        result.files(mode)
    if not modes or len(set(modes)) < len(modes):
        raise InputError(f"--by takes one or more different modes, of {', '.join(result.exported_modes)}")
    check_size([result.shape[result.mode_index(mode)] for mode in modes])
    return modes


def with_days(result: ResultFolder, by: Sequence[str]) -> list[str]:
    """`by`, with `weekday` where it can be had: only days tell a holiday or a short input from an outage."""
    modes = modes_behind(result, by)
    weeks = [mode for mode in result.exported_modes if _is_week(result, mode)]
    if not weeks or set(weeks) & set(modes):
        return list(by)
    cells = math.prod(result.shape[result.mode_index(mode)] for mode in (*modes, weeks[0]))
    return [*by, WEEKDAY] if 2 * cells <= MOST_CELLS else list(by)


def findings(results: Sequence[ResultFolder], by: Sequence[str], margin: Margin) -> list[Anomaly]:
    """Worst first. `margin` is `with_days`. Where the results tell no days apart, all is one day."""
    if not margin.sums.size:
        raise InputError("the input has no entries")
    names = with_days(result := results[0], by)
    modes = modes_behind(result, names)
    axes = [_axis(result, mode, labels.to_arrow()) for mode, labels in zip(modes, margin.labels, strict=True)]
    observed = np.zeros([len(axis.labels) for axis in axes])
    np.add.at(observed, np.ix_(*(axis.places for axis in axes)), margin.sums)
    week = next((number for number, mode in enumerate(modes) if _is_week(result, mode)), None)

    def by_day(counts: Array) -> Array:
        if week is None:
            return counts.reshape(-1, 1, 1)
        return np.moveaxis(counts, week, -1).reshape(-1, DAYS, counts.shape[week] // DAYS)

    seen, model = by_day(observed), _median([by_day(_expected(each, axes)) for each in results])
    is_covered = covered(seen.sum(axis=0), model.sum(axis=0))[:, None]
    seen, model = seen * is_covered, model * is_covered
    daily = seen.sum(axis=2, keepdims=True), model.sum(axis=2, keepdims=True)
    levels, of_days = day_levels(daily[0][..., 0], daily[1][..., 0])
    is_unusual = of_days >= LEAST_DAY_SCORE
    anomalies = [
        Anomaly(
            dict.fromkeys(by) | ({} if week is None else {WEEKDAY: day}),
            float(seen[:, day].sum()),
            float(model[:, day].sum()),
            float(of_days[day]),
        )
        for day in np.flatnonzero(is_unusual).tolist()
    ]

    if len(names) > len(by):
        scaled = daily[1][..., 0] @ levels
        seen, model = seen[:, model.any(axis=(0, 2))].sum(axis=(1, 2)), model.sum(axis=(1, 2))
        found = scores(seen, scaled, model)
    elif week is None or names[week] == WEEKDAY:
        seen, model = daily
        found = cell_scores(seen, model, levels, is_unusual)
    else:
        # At a quiet station no one hour of an outage stands out, so a day lends its score to its worst hour.
        found = cell_scores(seen, model, levels, is_unusual)
        lent = cell_scores(daily[0], daily[1], levels, is_unusual)
        worst = ((seen - model) * np.sign(daily[0] - daily[1])).argmax(axis=2, keepdims=True)
        np.put_along_axis(found, worst, np.maximum(lent, np.take_along_axis(found, worst, 2)), 2)

    order = sorted(range(len(by)), key=lambda number: number == week)
    shape = [-1 if number == week else len(axes[number].labels) for number in order]
    seen, model, found = (each.reshape(shape).transpose(np.argsort(order)) for each in (seen, model, found))
    anomalies += [
        Anomaly(
            {name: axis.labels[row] for name, axis, row in zip(by, axes, cell, strict=False)},
            float(seen[cell]),
            float(model[cell]),
            float(found[cell]),
        )
        for cell in map(tuple, np.argwhere(found >= least_score(found.size)))
    ]
    return sorted(anomalies, key=lambda anomaly: -anomaly.score)


def _median(models: list[Array]) -> Array:
    """Of arrays of (labels, days, hours), for each day over those that have it."""
    days = [[each[:, day] for each in models if each[:, day].any()] for day in range(models[0].shape[1])]
    return np.stack([np.median(each or [0 * models[0][:, 0]], axis=0) for each in days], axis=1)


def _expected(result: ResultFolder, axes: list[_Axis]) -> Array:
    rows = [each for number, axis in enumerate(axes) for each in (axis.rows(result), [number + 1, 0])]
    return np.asarray(np.einsum(result.weights, [0], *rows, list(range(1, len(axes) + 1)), optimize=True))


def _is_week(result: ResultFolder, mode: str) -> bool:
    kind = kind_of(result, mode)
    return kind == "week" or (
        mode == WEEKDAY and kind == "series" and pa.types.is_integer(result.labels(mode).type)
    )


def _axis(result: ResultFolder, mode: str, seen: pa.Array) -> _Axis:
    def labels_of(result: ResultFolder) -> pa.Array:
        labels = result.labels(mode)
        return labels.cast(pa.int64()) if pa.types.is_boolean(labels.type) else labels

    if _is_week(result, mode):
        size = HOURS_A_WEEK if kind_of(result, mode) == "week" else DAYS
        known, labels = pa.array(range(size)), list(range(size))
        if ((places := rows_among(seen, known)) == ABSENT).any():
            raise InputError(
                f"the input has the {mode} {seen[int(places.argmin())]}; it must be from 0 to {size - 1}"
            )
    else:
        require_a_match(mode, places := rows_among(seen, own := labels_of(result)))
        new = seen.filter(is_new := places == ABSENT)
        places[is_new] = len(own) + np.arange(len(new))
        known = pa.concat_arrays([each.cast(pa.large_string()) for each in (own, new)])
        labels = result.labels(mode).to_pylist() + new.to_pylist()

    def rows(result: ResultFolder) -> Array:
        require_a_match(mode, found := rows_among(labels_of(result), known))
        summed = np.zeros((len(labels), result.rank))
        np.add.at(summed, found[found != ABSENT], result.matrix(mode)[found != ABSENT])
        return summed

    return _Axis(labels, places, rows)
