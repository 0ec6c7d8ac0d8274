"""Lays a margin of the input beside a result's, and lists the cells that are far apart."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.anomalies.scores import least_score, scores
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.modes import DAYS, HOURS_A_DAY, HOURS_A_WEEK, kind_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.margins import Margin, check_size

WEEKDAY = "weekday"


class Anomaly(msgspec.Struct, frozen=True):
    labels: dict[str, Any]
    observed: float
    expected: float
    score: float
    """In standard deviations of an ordinary cell, whichever the direction."""


@dataclass(frozen=True)
class _Axis:
    labels: list[Any]
    rows: Array
    """The result's, and zeros for labels that it does not know."""
    places: Array
    """Of the input's labels."""
    is_week: bool = False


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


def findings(result: ResultFolder, by: Sequence[str], margin: Margin) -> list[Anomaly]:
    """Worst first."""
    if not margin.sums.size:
        raise InputError("the input has no entries")
    names = zip(by, modes_behind(result, by), margin.labels, strict=True)
    axes = [_axis(result, name, mode, labels.to_arrow()) for name, mode, labels in names]
    expected = np.zeros([len(axis.labels) for axis in axes])
    for component, weight in enumerate(result.weights):
        expected += functools.reduce(np.multiply.outer, [axis.rows[:, component] for axis in axes], weight)
    observed = np.zeros_like(expected)
    np.add.at(observed, np.ix_(*(axis.places for axis in axes)), margin.sums)

    week_axis = next((number for number, axis in enumerate(axes) if axis.is_week), None)
    found = scores(observed, expected, week_axis)
    anomalies = [
        Anomaly(
            {name: axis.labels[row] for name, axis, row in zip(by, axes, cell, strict=True)},
            float(observed[cell]),
            float(expected[cell]),
            float(found[cell]),
        )
        for cell in map(tuple, np.argwhere(found >= least_score(found.size)))
    ]
    return sorted(anomalies, key=lambda anomaly: -anomaly.score)


def _axis(result: ResultFolder, name: str, mode: str, seen: pa.Array) -> _Axis:
    labels, matrix = result.labels(mode), result.matrix(mode)
    is_hours = kind_of(result, mode) == "week"
    if is_hours or (
        mode == WEEKDAY and kind_of(result, mode) == "series" and pa.types.is_integer(labels.type)
    ):
        size = HOURS_A_WEEK if is_hours else len(DAYS)
        places = rows_among(seen, pa.array(range(size)))
        if (places == ABSENT).any():
            raise InputError(
                f"the input has the {mode} {seen[int(places.argmin())]}; it must be from 0 to {size - 1}"
            )
        step = HOURS_A_DAY if is_hours and name != mode else 1
        rows = np.zeros((size // step, result.rank))
        np.add.at(rows, labels.to_numpy() // step, matrix)
        return _Axis(list(range(len(rows))), rows, places // step, is_week=True)
    places = rows_among(seen, labels.cast(pa.int64()) if pa.types.is_boolean(labels.type) else labels)
    is_new = places == ABSENT
    places[is_new] = len(labels) + np.arange(is_new.sum())
    rows = np.pad(matrix.astype(np.float64), [(0, int(is_new.sum())), (0, 0)])
    return _Axis(labels.to_pylist() + seen.filter(is_new).to_pylist(), rows, places)
