"""Lays a margin of the input beside a result's, and lists the cells that are far apart."""

import functools
import math
import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.anomalies.scores import DAYS, day_scores, least_score, scores, week_scores
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.modes import DAY_NAMES, HOURS_A_WEEK, kind_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.factor_files import require_a_match
from elastic_cp.tensor.margins import MOST_CELLS, Margin, check_size

WEEKDAY = "weekday"


class DaysLeftOut(UserWarning):
    """The input has nothing on some days, which are therefore not judged."""


class Anomaly(msgspec.Struct, frozen=True):
    labels: dict[str, Any]
    """Of a day that is unusual as a whole, only `weekday`."""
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
    """Worst first. A cell is expected to have its median over the results. `margin` is `with_days`."""
    if not margin.sums.size:
        raise InputError("the input has no entries")
    names = with_days(result := results[0], by)
    modes = modes_behind(result, names)
    seen_labels = [labels.to_arrow() for labels in margin.labels]
    axes = list(map(functools.partial(_axis, result), names, modes, seen_labels))
    expected = np.median([_expected(each, axes) for each in results], axis=0)
    observed = np.zeros_like(expected)
    np.add.at(observed, np.ix_(*(axis.places for axis in axes)), margin.sums)

    anomalies: list[Anomaly] = []
    week = next((number for number, mode in enumerate(modes) if _is_week(result, mode)), None)
    if week is None:
        found = scores(observed, expected)
    else:
        shape = np.moveaxis(expected, week, -1).shape
        seen, model = (
            np.moveaxis(each, week, -1).reshape(-1, DAYS, shape[-1] // DAYS) for each in (observed, expected)
        )
        days, anomalies = _ordinary_days(seen.sum(axis=(0, 2)), model.sum(axis=(0, 2)))
        model *= (seen.sum(axis=(0, 2)) / np.maximum(model.sum(axis=(0, 2)), 1e-9))[:, None]
        if len(names) > len(by):
            observed, expected = (
                each[:, days].sum(axis=(1, 2)).reshape(shape[:-1]) for each in (seen, model)
            )
            found = scores(observed, expected)
        else:
            found = np.zeros_like(seen)
            if len(days):
                found[:, days] = week_scores(seen[:, days], model[:, days], days)
            found, expected = (np.moveaxis(each.reshape(shape), -1, week) for each in (found, model))
    anomalies += [
        Anomaly(
            {name: axis.labels[row] for name, axis, row in zip(by, axes, cell, strict=False)},
            float(observed[cell]),
            float(expected[cell]),
            float(found[cell]),
        )
        for cell in map(tuple, np.argwhere(found >= least_score(found.size)))
    ]
    return sorted(anomalies, key=lambda anomaly: -anomaly.score)


def _ordinary_days(observed: Array, expected: Array) -> tuple[Array, list[Anomaly]]:
    """The days whose cells can be judged, and the unusual ones. On a holiday every cell is unusual."""
    found = day_scores(observed, expected)
    is_unusual = found >= least_score(DAYS)
    if empty := [DAY_NAMES[day] for day in np.flatnonzero((observed == 0) & (expected >= 1))]:
        warnings.warn(f"the input has nothing on {', '.join(empty)}; that is not judged", DaysLeftOut, 4)
    return np.flatnonzero((observed > 0) & ~is_unusual), [
        Anomaly({WEEKDAY: day}, float(observed[day]), float(expected[day]), float(found[day]))
        for day in np.flatnonzero((observed > 0) & is_unusual).tolist()
    ]


def _expected(result: ResultFolder, axes: list[_Axis]) -> Array:
    rows, expected = [axis.rows(result) for axis in axes], np.zeros([len(axis.labels) for axis in axes])
    for component, weight in enumerate(result.weights):
        expected += functools.reduce(np.multiply.outer, [each[:, component] for each in rows], weight)
    return expected


def _is_week(result: ResultFolder, mode: str) -> bool:
    kind = kind_of(result, mode)
    return kind == "week" or (
        mode == WEEKDAY and kind == "series" and pa.types.is_integer(result.labels(mode).type)
    )


def _axis(result: ResultFolder, name: str, mode: str, seen: pa.Array) -> _Axis:
    def labels_of(result: ResultFolder) -> pa.Array:
        labels = result.labels(mode)
        return labels.cast(pa.int64()) if pa.types.is_boolean(labels.type) else labels

    step = 1
    if _is_week(result, mode):
        size = HOURS_A_WEEK if kind_of(result, mode) == "week" else DAYS
        step = size // DAYS if name == WEEKDAY else 1
        known, labels = pa.array(range(size)), list(range(size // step))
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
        np.add.at(summed, found[found != ABSENT] // step, result.matrix(mode)[found != ABSENT])
        return summed

    return _Axis(labels, places // step, rows)
