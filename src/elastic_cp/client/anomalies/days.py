"""Which days of the week some input covers."""

import warnings

import numpy as np

from elastic_cp.client.anomalies.scores import LEAST_SCORE, plain_scores
from elastic_cp.client.results.modes import DAY_NAMES
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array


class DaysLeftOut(UserWarning):
    """The input has none, or only part, of some days, which are therefore not judged."""


def covered(seen: Array, model: Array) -> Array:
    """The days that the input has whole, from arrays of (days, hours). It may begin or end within one."""
    has_day, gaps = np.asarray(seen.any(axis=1)), dict[int, str]()
    for day, name in enumerate(DAY_NAMES[: len(seen)]):
        if not has_day[day]:
            gaps |= {day: name} if model[day].sum() >= 1 else {}
            continue
        first, last = np.flatnonzero(seen[day])[[0, -1]].tolist()
        level = seen[day].sum() / max(model[day, first : last + 1].sum(), seen[day].sum())
        for neighbour, empty, words in (
            (day - 1, model[day, :first], f"before {first:02d}:00"),
            (day + 1, model[day, last + 1 :], f"after {last + 1:02d}:00"),
        ):
            is_edge = not (0 <= neighbour < len(seen) and has_day[neighbour])
            if is_edge and plain_scores(np.zeros(()), level * empty.sum()) >= LEAST_SCORE:
                gaps[day] = f"{name} {words}"
    has_day[list(gaps)] = False
    note = f"the input has nothing on {', '.join(gaps.values())}"
    if not has_day.any():
        raise InputError(f"{note}; anomalies need at least one whole day")
    if gaps:
        warnings.warn(f"{note}; only whole days are judged", DaysLeftOut, 4)
    return has_day
