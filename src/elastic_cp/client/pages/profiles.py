"""What each component looks like in one mode, reduced to what a page can show."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import pyarrow.compute as pc

from elastic_cp.client.results.comparison import Comparison
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import shown_as
from elastic_cp.client.results.modes import Kind, hours_at, kind_of, label_text, numbering_of, time_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import HOURS_A_WEEK

TOP_LABELS = 6
MOVERS = 3
_PANEL_ORDER = ("top", "week", "series", "mix")


@dataclass(frozen=True)
class Profile:
    """One column of one factor: every row for a small mode, the largest rows for a large one."""

    mode: str
    kind: Kind
    labels: list[str]
    values: list[float]
    similarity: float | None = None
    """The cosine with the same component of the warm start."""
    movers: tuple[tuple[str, float], ...] = ()
    """The labels whose values changed most since the warm start, and by how much."""


def signs_of(result: ResultFolder, mode: str) -> Array:
    """What turns each column's large entries positive. A fit leaves pairs of signs to chance."""
    if result.nonnegative:
        return np.ones(result.rank)
    leanings = result.map_parts(mode, lambda rows: (rows * np.abs(rows)).sum(axis=0, dtype=np.float64))
    return np.where(np.sum(leanings, axis=0) < 0, -1.0, 1.0)


def profiles_by_component(
    result: ResultFolder, signs: Mapping[str, Array], compared: Mapping[str, Comparison]
) -> list[list[Profile]]:
    """Each one's profiles in the modes that `signs` has, in the order of a page's panels."""
    by_mode = [profiles(result, mode, own, compared.get(mode)) for mode, own in signs.items()]
    by_mode.sort(key=lambda columns: _PANEL_ORDER.index(columns[0].kind))
    return [[columns[number] for columns in by_mode] for number in range(result.rank)]


def profiles(result: ResultFolder, mode: str, signs: Array, compared: Comparison | None) -> list[Profile]:
    """One for each component, times its sign."""
    kind = kind_of(result, mode)
    columns = _largest(result, mode) if kind == "top" else _in_order(result, mode, kind)
    compared = None if compared and compared.are_all_new else compared
    cosines = compared.cosines() if compared else np.empty(0)
    return [
        Profile(
            mode, kind, labels, [sign * value for value in values], *_change(compared, cosines, number, sign)
        )
        for number, (sign, (labels, values)) in enumerate(zip(signs.tolist(), columns, strict=True))
    ]


def _in_order(result: ResultFolder, mode: str, kind: Kind) -> list[tuple[list[str], list[float]]]:
    labels, matrix, time = result.labels(mode), result.matrix(mode), time_of(result, mode)
    if kind == "week":
        week = np.zeros((HOURS_A_WEEK, result.rank))
        week[hours_at(result, mode)] = matrix
        texts, matrix = [label_text(hour, time) for hour in range(HOURS_A_WEEK)], week
    else:
        weekdays = hours_at(result, mode) if time == "weekday" else None
        order = pc.sort_indices(labels).to_numpy() if weekdays is None else np.argsort(weekdays)
        numbering, matrix = numbering_of(result, mode), matrix[order]
        texts = [label_text(label, time, numbering) for label in shown_as(result, mode, labels.take(order))]
    return [(texts, column.tolist()) for column in matrix.T]


def _largest(result: ResultFolder, mode: str) -> list[tuple[list[str], list[float]]]:
    """Reads the factor a part at a time, since a mode may have more rows than fit in memory."""
    best: list[list[tuple[str, float]]] = [[] for _ in range(result.rank)]
    for labels, matrix in result.parts(mode):
        for leaders, column in zip(best, matrix.T, strict=True):
            to_beat = abs(leaders[-1][1]) if len(leaders) == TOP_LABELS else -1.0
            contenders = np.flatnonzero(np.abs(column) > to_beat)
            rows = contenders[_peaks(column[contenders], TOP_LABELS)]
            leaders += zip(
                map(str, shown_as(result, mode, labels.take(rows))), column[rows].tolist(), strict=True
            )
            leaders.sort(key=lambda leader: -abs(leader[1]))
            del leaders[TOP_LABELS:]
    return [([label for label, _ in leaders], [value for _, value in leaders]) for leaders in best]


def _peaks(column: Array, count: int) -> list[int]:
    """The rows of the largest magnitudes, largest first."""
    negated = -np.abs(column)
    rows = np.argpartition(negated, count)[:count] if len(column) > count else np.arange(len(column))
    return [int(row) for row in rows[np.argsort(negated[rows], kind="stable")]]


def _change(
    compared: Comparison | None, cosines: Array, component: int, sign: float
) -> tuple[float | None, tuple[tuple[str, float], ...]]:
    if compared is None:
        return None, ()
    now, before = sign * compared.now[:, component], sign * compared.before[:, component]
    movers = tuple(
        (compared.name(row) + (" (gone)" if row >= len(compared.labels) else ""), now[row] - before[row])
        for row in _peaks(now - before, MOVERS)
    )
    return float(cosines[component]), movers
