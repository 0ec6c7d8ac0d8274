"""What changed since the warm start, largest first.

It gives amounts and not shares: on a holiday a group's share rises although its riders do as they always did.
"""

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
"""Of a Poisson count and of its sampling. A change is worth a sentence only if it passes both."""
MOST_OF_A_KIND = 4
MOST_NAMES = 20


@dataclass(frozen=True)
class Change:
    name: str
    now: float
    before: float
    standard_error: float = 0.0

    @property
    def by(self) -> float:
        return self.now - self.before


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
    compared: list[str]
    uncompared: list[str]
    """In the plural."""
    earlier_period: str | None


def changes(result: ResultFolder, compared: Sequence[Comparison]) -> Changes | None:
    if (origin := result.summary.warm_start) is None:
        return None
    now, before = result.weights, np.array(origin.weights)
    turnover = [each for mode in compared for each in _turnover(mode, np.abs(now), np.abs(before))]
    total, groups, uncompared = None, [], {mode: plural(mode) for mode in result.modes}
    if counted := [
        Change(result.components[c.component], c.after, c.before, c.standard_error)
        for c in result.summary.changes
    ]:
        groups.append(Group("Components", _largest(counted), True))
    if result.summary.has_counts and origin.has_counts:
        total = Change("", now.sum(), before.sum())
        for mode in (each for each in compared if each.mode != "date"):  # Every date is new.
            groups += _groups(mode, mode.now @ now, mode.before @ before)
            del uncompared[mode.mode]
    return Changes(
        total,
        sorted((each for each in groups if each.changes), key=lambda each: -abs(each.changes[0].by)),
        turnover,
        [each.heading.lower() for each in groups],
        [*["components"] * (not counted), *uncompared.values()],
        period(origin.dates),
    )


def _groups(mode: Comparison, now: Array, before: Array) -> Iterator[Group]:
    if mode.kind != "week":
        rows = np.flatnonzero(_matters(now, before))
        rows = rows[np.argsort(-np.abs(now - before)[rows])[:MOST_OF_A_KIND]]
        found = [Change(named(mode.name(row), mode.mode), now[row], before[row]) for row in rows.tolist()]
        yield Group(plural(mode.mode).capitalize(), found)
        return
    days, hours = np.divmod(np.concatenate([mode.labels, mode.gone]).astype(int), HOURS_A_DAY)
    hour_names = [f"The hour from {hour:02d}:00" for hour in range(HOURS_A_DAY)]
    for heading, names, places in (("Days", DAY_NAMES, days), ("Hours of the day", hour_names, hours)):
        sums = (np.bincount(places, each, len(names)) for each in (now, before))
        yield Group(heading, _largest(list(map(Change, names, *sums))))


def _matters(now: Array | float, before: Array | float, standard_error: float = 0.0) -> Array:
    noise = LEAST_DEVIATIONS * np.sqrt(now + before + standard_error**2)
    return np.asarray(np.abs(now - before) > np.maximum(LEAST_CHANGE * before, noise))


def _largest(found: list[Change]) -> list[Change]:
    found = [each for each in found if _matters(each.now, each.before, each.standard_error)]
    return sorted(found, key=lambda each: -abs(each.by))[:MOST_OF_A_KIND]


def _turnover(mode: Comparison, weights: Array, old_weights: Array) -> Iterator[Turnover]:
    if mode.kind in ("week", "series"):
        return
    now, before = np.abs(mode.now) @ weights, np.abs(mode.before) @ old_weights
    for word, there, absent in (("New", now, before), ("Vanished", before, now)):
        rows = np.flatnonzero((there > 0) & (absent == 0))
        names = [mode.name(row) for row in rows[np.argsort(-there[rows])][:MOST_NAMES].tolist()]
        if names:
            yield Turnover(f"{word} {plural(mode.mode)}", names, len(rows) - len(names))
