"""What each component looks like in one mode, reduced to what a page can show."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import shown_as
from elastic_cp.client.results.imputed_shares import Filling
from elastic_cp.client.results.modes import Kind, hours_at, kind_of, label_text, numbering_of, time_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.days.calendar import HOURS_A_WEEK

TOP_LABELS = 6
_Column = tuple[list[str], list[float], list[float]]
_PANEL_ORDER = ("top", "week", "series", "mix")


@dataclass(frozen=True)
class Profile:
    """One column of one factor: every row for a small mode, the largest rows for a large one."""

    mode: str
    kind: Kind
    labels: list[str]
    values: list[float]
    filled: list[float]
    """The part of each value that was not observed."""

    @property
    def hatched(self) -> list[bool]:
        """A station that is dark throughout takes a like part of all hours, which marks none of them."""
        filled = np.array(self.filled)
        return list(((filled >= 0.5) | (filled >= np.quantile(filled, 0.1) + 0.05)).tolist())


def signs_of(result: ResultFolder, mode: str) -> Array:
    """What turns each column's large entries positive. A fit leaves pairs of signs to chance."""
    if result.nonnegative:
        return np.ones(result.rank)
    leanings = result.map_parts(mode, lambda rows: (rows * np.abs(rows)).sum(axis=0, dtype=np.float64))
    return np.where(np.sum(leanings, axis=0) < 0, -1.0, 1.0)


def profiles_by_component(
    result: ResultFolder, signs: Mapping[str, Array], filling: Filling | None = None
) -> list[list[Profile]]:
    """Each one's profiles in the modes that `signs` has, in the order of a page's panels."""
    filling = filling or Filling(result)
    by_mode = [profiles(result, mode, own, filling) for mode, own in signs.items()]
    by_mode.sort(key=lambda columns: _PANEL_ORDER.index(columns[0].kind))
    return [[columns[number] for columns in by_mode] for number in range(result.rank)]


def profiles(result: ResultFolder, mode: str, signs: Array, filling: Filling) -> list[Profile]:
    """One for each component, times its sign."""
    kind = kind_of(result, mode)
    columns = _largest(result, mode, filling) if kind == "top" else _in_order(result, mode, kind, filling)
    return [
        Profile(mode, kind, labels, [sign * value for value in values], filled)
        for sign, (labels, values, filled) in zip(signs.tolist(), columns, strict=True)
    ]


def _in_order(result: ResultFolder, mode: str, kind: Kind, filling: Filling) -> list[_Column]:
    labels, matrix, time = result.labels(mode), result.matrix(mode), time_of(result, mode)
    numbering = numbering_of(result, mode)
    if kind == "week":
        week = np.zeros((HOURS_A_WEEK, result.rank))
        week[hours_at(result, mode)] = matrix
        labels = text_array([str(numbering.label(hour, time)) for hour in range(HOURS_A_WEEK)]).cast(
            labels.type
        )
        texts, matrix = [label_text(hour, time) for hour in range(HOURS_A_WEEK)], week
    else:
        weekdays = hours_at(result, mode) if time == "weekday" else None
        order = as_numpy(pc.sort_indices(labels)) if weekdays is None else np.argsort(weekdays)
        labels, matrix = labels.take(as_arrow(order)), matrix[order]
        texts = [label_text(label, time, numbering) for label in shown_as(result, mode, labels)]
    pairs = zip(matrix.T, filling.at(mode, labels).T, strict=True)
    return [(texts, values.tolist(), filled.tolist()) for values, filled in pairs]


def _largest(result: ResultFolder, mode: str, filling: Filling) -> list[_Column]:
    """Reads the factor a part at a time, since a mode may have more rows than fit in memory."""
    best: list[list[tuple[pa.Array, float]]] = [[] for _ in range(result.rank)]
    for labels, matrix in result.parts(mode):
        for leaders, column in zip(best, matrix.T, strict=True):
            to_beat = abs(leaders[-1][1]) if len(leaders) == TOP_LABELS else -1.0
            contenders = np.flatnonzero(np.abs(column) > to_beat)
            rows = contenders[_peaks(column[contenders], TOP_LABELS)]
            leaders += ((labels.slice(row, 1), float(column[row])) for row in rows)
            leaders.sort(key=lambda leader: -abs(leader[1]))
            del leaders[TOP_LABELS:]
    labels = pa.concat_arrays([label for leaders in best for label, _ in leaders])
    texts = np.reshape(np.array(list(map(str, shown_as(result, mode, labels))), object), (result.rank, -1))
    filled = filling.at(mode, labels).reshape(*texts.shape, -1)
    return [
        (texts[number].tolist(), [value for _, value in leaders], filled[number, :, number].tolist())
        for number, leaders in enumerate(best)
    ]


def _peaks(column: Array, count: int) -> list[int]:
    """The rows of the largest magnitudes, largest first."""
    negated = -np.abs(column)
    rows = np.argpartition(negated, count)[:count] if len(column) > count else np.arange(len(column))
    return [int(row) for row in rows[np.argsort(negated[rows], kind="stable")]]
