"""What changed since the warm start, largest first.

Amounts lead, and shares follow: on a holiday a group's share rises although its riders do as they always did.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.pages.coverage import period
from elastic_cp.client.results.comparison import Comparison
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import DAY_NAMES, HOURS_A_DAY, named, plural
from elastic_cp.model.block import Array

LEAST_CHANGE = 0.05
LEAST_DEVIATIONS = 5.0
"""Of a Poisson count. A change is worth a sentence only if it passes both."""
MOST_OF_A_KIND = 4
MOST_NAMES = 20


@dataclass(frozen=True)
class Change:
    name: str
    now: float
    before: float

    @property
    def by(self) -> float:
        return self.now - self.before

    @property
    def matters(self) -> bool:
        noise = LEAST_DEVIATIONS * math.sqrt(self.now + self.before)
        return abs(self.by) > max(LEAST_CHANGE * self.before, noise)


@dataclass(frozen=True)
class Group:
    heading: str
    changes: list[Change]
    of_components: bool = False


@dataclass(frozen=True)
class Turnover:
    """Labels that have come or gone, busiest first."""

    heading: str
    names: list[str]
    more: int


@dataclass(frozen=True)
class Changes:
    total: Change | None
    """None unless the weights are counts."""
    groups: list[Group]
    """The one with the largest change first."""
    turnover: list[Turnover]
    uncompared: list[str]
    """In the plural."""
    earlier_period: str | None


def changes(result: ResultFolder, compared: Sequence[Comparison]) -> Changes | None:
    if (origin := result.summary.warm_start) is None:
        return None
    now, before = result.weights, np.array(origin.weights)
    turnover = [each for mode in compared for each in _turnover(mode, np.abs(now), np.abs(before))]
    names = {each.mode for each in compared}
    uncompared = [plural(mode) for mode in result.modes if mode not in names]
    if result.summary.loss_name != "poisson":
        return Changes(None, [], turnover, uncompared, period(origin.dates))
    counted = [Change(result.components[c.component], c.after, c.before) for c in result.summary.changes]
    groups = [Group("Components", _largest(counted), True)]
    if not counted:
        uncompared.insert(0, "components")
    for mode in compared:
        amounts = mode.now @ now, mode.before @ before
        if mode.kind == "week":
            days = np.concatenate([mode.labels.to_numpy(), mode.gone.to_numpy()]).astype(int) // HOURS_A_DAY
            by_day = (np.bincount(days, each, len(DAY_NAMES)) for each in amounts)
            groups.append(Group("Days", _largest(list(map(Change, DAY_NAMES, *by_day)))))
        elif mode.mode != "date":  # Every date is new.
            groups.append(Group(plural(mode.mode).capitalize(), _largest_labels(mode, *amounts)))
    groups = sorted((each for each in groups if each.changes), key=lambda each: -abs(each.changes[0].by))
    return Changes(Change("", now.sum(), before.sum()), groups, turnover, uncompared, period(origin.dates))


def _largest(found: list[Change]) -> list[Change]:
    return sorted((each for each in found if each.matters), key=lambda each: -abs(each.by))[:MOST_OF_A_KIND]


def _largest_labels(mode: Comparison, now: Array, before: Array) -> list[Change]:
    rows = np.argsort(-np.abs(now - before))[:1000].tolist()
    return _largest([Change(named(mode.name(row), mode.mode), now[row], before[row]) for row in rows])


def _turnover(mode: Comparison, weights: Array, old_weights: Array) -> Iterator[Turnover]:
    if mode.kind in ("week", "series"):
        return
    now, before = np.abs(mode.now) @ weights, np.abs(mode.before) @ old_weights
    for word, there, absent in (("New", now, before), ("Vanished", before, now)):
        rows = np.flatnonzero((there > 0) & (absent == 0))
        names = [mode.name(row) for row in rows[np.argsort(-there[rows])][:MOST_NAMES].tolist()]
        if names:
            yield Turnover(f"{word} {plural(mode.mode)}", names, len(rows) - len(names))
