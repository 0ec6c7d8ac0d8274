"""What each component looks like in one mode, reduced to what a page can show."""

from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.model.block import Array
from elastic_cp.tensor.factor_files import LABEL

DAYS = ("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun")
HOURS_A_DAY = 24
HOURS_A_WEEK = len(DAYS) * HOURS_A_DAY
TOP_LABELS = 6
MOVERS = 3
MOST_IN_A_MIX = 10
MOST_IN_A_SERIES = 750

Kind = Literal["week", "series", "mix", "top"]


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


def kind_of(result: ResultFolder, mode: str) -> Kind:
    size = result.shape[result.mode_index(mode)]
    if size > MOST_IN_A_SERIES:
        return "top"
    labels = result.labels(mode)
    name = mode.lower()
    if pa.types.is_integer(labels.type):
        least, most = pc.min(labels).as_py(), pc.max(labels).as_py()
        if "hour" in name and least >= 0 and most < HOURS_A_WEEK:
            return "week" if "week" in name or most > HOURS_A_DAY else "series"
        if name == "weekday" and least >= 0 and most < len(DAYS):
            return "series"
    if name == "date" or pa.types.is_temporal(labels.type):
        return "series"
    return "mix" if size <= MOST_IN_A_MIX and result.nonnegative else "top"


def profiles(result: ResultFolder, mode: str) -> list[Profile]:
    """One for each component."""
    kind = kind_of(result, mode)
    columns = _largest(result, mode) if kind == "top" else _in_order(result, mode, kind)
    previous = result.previous_factor(mode)
    if previous is None:
        return [Profile(mode, kind, labels, values) for labels, values in columns]
    changes = _changes(result, previous, mode, kind)
    return [Profile(mode, kind, *column, *change) for column, change in zip(columns, changes, strict=True)]


def _text(label: Any, mode: str, kind: Kind) -> str:
    if kind == "week":
        day, hour = divmod(label, HOURS_A_DAY)
        return f"{DAYS[day]} {hour:02d}:00"
    if kind == "series" and mode.lower() == "weekday" and isinstance(label, int):
        return DAYS[label]
    return str(label)


def _in_order(result: ResultFolder, mode: str, kind: Kind) -> list[tuple[list[str], list[float]]]:
    labels, matrix = result.labels(mode), result.matrix(mode)
    if kind == "week":
        week = np.zeros((HOURS_A_WEEK, result.rank))
        week[labels.to_numpy()] = matrix
        ordered, matrix = list(range(HOURS_A_WEEK)), week
    else:
        order = pc.sort_indices(labels)
        ordered, matrix = labels.take(order).to_pylist(), matrix[order.to_numpy()]
    texts = [_text(label, mode, kind) for label in ordered]
    return [(texts, column.tolist()) for column in matrix.T]


def _largest(result: ResultFolder, mode: str) -> list[tuple[list[str], list[float]]]:
    """Reads the factor a part at a time, since a mode may have more rows than fit in memory."""
    best: list[list[tuple[str, float]]] = [[] for _ in range(result.rank)]
    for labels, matrix in result.parts(mode):
        for leaders, column in zip(best, matrix.T, strict=True):
            to_beat = abs(leaders[-1][1]) if len(leaders) == TOP_LABELS else -1.0
            contenders = np.flatnonzero(np.abs(column) > to_beat)
            rows = contenders[_peaks(column[contenders], TOP_LABELS)]
            leaders += [(str(labels[row].as_py()), float(column[row])) for row in rows.tolist()]
            leaders.sort(key=lambda leader: -abs(leader[1]))
            del leaders[TOP_LABELS:]
    return [([label for label, _ in leaders], [value for _, value in leaders]) for leaders in best]


def _peaks(column: Array, count: int) -> list[int]:
    """The rows of the largest magnitudes, largest first."""
    negated = -np.abs(column)
    rows = np.argpartition(negated, count)[:count] if len(column) > count else np.arange(len(column))
    return [int(row) for row in rows[np.argsort(negated[rows], kind="stable")]]


def _changes(
    result: ResultFolder, previous: pa.Table, mode: str, kind: Kind
) -> list[tuple[float, tuple[tuple[str, float], ...]]]:
    """Rows are matched by label. A label that only one of the results has is zero in the other."""
    labels, old_labels = result.labels(mode), previous[LABEL].combine_chunks()
    if pa.types.is_boolean(labels.type) and pa.types.is_integer(old_labels.type):
        old_labels = old_labels.cast(pa.bool_())  # Nodes keep booleans as integers.
    texts, old_texts = labels.cast(pa.string()), old_labels.cast(pa.string())
    union = pa.concat_arrays([texts, old_texts]).unique()
    old_rows = pc.index_in(old_texts, value_set=union).to_numpy()
    matrix = result.matrix(mode)

    def name(row: int) -> str:
        return _text(labels[row].as_py(), mode, kind) if row < len(labels) else f"{union[row]} (gone)"

    changes = []
    for component in range(result.rank):
        now, before = np.zeros(len(union)), np.zeros(len(union))
        now[: len(labels)] = matrix[:, component]
        before[old_rows] = previous[result.components[component]].to_numpy()
        lengths = np.linalg.norm(now) * np.linalg.norm(before)
        movers = tuple((name(row), float(now[row] - before[row])) for row in _peaks(now - before, MOVERS))
        changes.append((float(now @ before / lengths) if lengths else 0.0, movers))
    return changes


def describe_week(values: list[float]) -> str:
    """A few words for a non-negative profile over the hours of the week, such as "Weekday mornings"."""
    week = np.reshape(values, (len(DAYS), HOURS_A_DAY))
    if week.sum() <= 0:
        return "Empty"
    week = week / week.sum()
    weekday, weekend_day = week[:5].sum() / 5, week[5:].sum() / 2
    days = "All-week"
    if max(weekday, weekend_day) > 1.5 * min(weekday, weekend_day):
        days = "Weekday" if weekday > weekend_day else "Weekend"
    by_hour = week.sum(axis=0)
    spans = {
        "mornings": by_hour[5:10].sum(),
        "middays": by_hour[10:16].sum(),
        "evenings": by_hour[16:20].sum(),
        "nights": by_hour[20:].sum() + by_hour[:5].sum(),
    }
    first, second, *_ = sorted(spans, key=lambda span: -spans[span])
    if spans[first] >= 0.6:
        return f"{days} {first}"
    if spans[first] + spans[second] >= 0.7:
        return f"{days} " + " and ".join(span for span in spans if span in (first, second))
    return f"{days}, all hours"
