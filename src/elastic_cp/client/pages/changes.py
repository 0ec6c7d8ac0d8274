"""What changed since the warm start, largest first.

It gives amounts and not shares: on a holiday a group's share rises although its riders do as they always did.
Where the periods have other numbers of some weekday, the earlier amounts are first scaled to this one's days.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np

from elastic_cp.client.pages.coverage import period
from elastic_cp.client.results.changes import matters
from elastic_cp.client.results.comparison import Comparison
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import mode_of_days, named, plural
from elastic_cp.client.results.overlap import Overlap, overlap
from elastic_cp.client.results.periods import Periods, extremes, periods
from elastic_cp.client.results.summary import Origin, Summary
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAY_NAMES, DAYS_A_WEEK, HOURS_A_DAY

MOST_OF_A_KIND = 4
MOST_NAMES = 20


@dataclass(frozen=True)
class Change:
    name: str
    now: float
    before: float
    standard_error: float = 0.0
    scale: float = 1.0
    """What the earlier count was multiplied by, and its noise with it."""
    filled: float = 0.0
    """How much of the two counts may be the models' filling."""

    def matters(self, worth: float) -> bool:
        return bool(matters(self.now, self.before, self.scale, self.standard_error, self.filled, worth=worth))

    @property
    def by(self) -> float:
        """Of the two as a page prints them."""
        return round(self.now) - round(self.before)


@dataclass(frozen=True)
class Group:
    heading: str
    changes: list[Change]
    of_components: bool = False
    is_scaled: bool = False
    """`before` is what the earlier period would have had on this one's days."""

    @property
    def listed(self) -> list[Change]:
        return self.changes[:MOST_OF_A_KIND]

    @property
    def named(self) -> list[Change]:
        """The next, which get a name and a percentage."""
        return self.changes[MOST_OF_A_KIND:][:MOST_NAMES]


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
    total_is_exact: bool
    """It is the inputs' own, and no sum of weights."""
    periods: Periods
    by_component: dict[str, float]
    doubtful: list[str]
    """The components whose change may come of the calendar. They have no figure."""
    groups: list[Group]
    """The one with the largest change first."""
    turnover: list[Turnover]
    compared: list[str]
    uncompared: list[str]
    """In the plural."""
    earlier_period: str | None
    overlap: Overlap


def changes(result: ResultFolder, shown: Summary, compared: Sequence[Comparison]) -> Changes | None:
    if (origin := shown.warm_start) is None:
        return None
    found = _changes(result, origin, compared, periods(result, shown))
    if found.periods.are_countable:
        return found
    least, most = (
        _changes(result, origin, compared, own) if own else None for own in extremes(result, shown)
    )
    return _borne_out(found, least, most)


def _borne_out(plain: Changes, least: Changes | None, most: Changes | None) -> Changes:
    """The falls below the least that the calendar can give, and the rises above the most.

    The other changes get no all-clear. Those of components have been judged so already.
    """
    real = {
        (group.heading, each.name, is_a_rise)
        for bound, is_a_rise in ((least, False), (most, True))
        for group in (bound.groups if bound else [])
        for each in group.changes
        if (each.by > 0) == is_a_rise
    }
    groups = [
        replace(g, changes=[c for c in g.changes if g.of_components or (g.heading, c.name, c.by > 0) in real])
        for g in plain.groups
    ]
    return replace(
        plain,
        groups=[each for each in groups if each.changes],
        compared=plain.compared if groups == plain.groups and not plain.doubtful else [],
    )


def _changes(result: ResultFolder, origin: Origin, compared: Sequence[Comparison], days: Periods) -> Changes:
    summary, of_days = result.summary, mode_of_days(result)
    nouns = {mode: plural(result, mode) for mode in result.modes}
    now, before = result.weights, np.array(origin.weights)
    growth, worth = days.scales(result.rank), summary.event_worth
    turnover = [
        each for mode in compared for each in _turnover(mode, nouns[mode.mode], np.abs(now), np.abs(before))
    ]
    total, groups, uncompared = None, [], dict(nouns)
    both, wholes = overlap(result), (now.sum(), before.sum())
    now, before = both.kept() * [now, before]
    totals = [
        (own or whole) * (part.sum() / (whole or 1))
        for own, whole, part in zip((summary.full_total, origin.total), wholes, (now, before), strict=True)
    ]
    counted = [
        Change(
            result.components[c.component],
            c.after,
            c.expected,
            c.standard_error,
            c.expected / (c.before or 1),
        )
        for c in summary.changes
        if c.after is not None and c.expected is not None
    ]
    doubtful = [result.components[c.component] for c in summary.changes if c.after is None]
    if counted:
        heading = "Other components" if doubtful else "Components"
        groups.append(Group(heading, _largest(counted, worth), True, days.is_scaled))
    if summary.has_counts and origin.has_counts and both.is_known and both.is_read_alike:
        total = Change("", totals[0], totals[1], filled=both.doubts() @ now)
        for mode in compared:
            if mode.mode == of_days and (hours := mode.hours()) is not None:
                filled = both.filled(mode, now, np.outer(days.scales_at(hours), before))
                groups += _by_time(mode, hours, mode.now @ now, mode.before @ before, filled, days, worth)
            elif mode.are_all_new:
                continue
            else:
                filled = both.filled(mode, now, before * growth)
                found = _by_label(
                    mode, mode.now @ now, mode.before @ (before * growth), mode.before @ before, filled, worth
                )
                groups.append(Group(_capital(nouns[mode.mode]), found, is_scaled=days.is_scaled))
            del uncompared[mode.mode]
    return Changes(
        total,
        None not in (summary.total, origin.total) and summary.unknown_in is None and not both.modes,
        days,
        {each.name: each.by for each in counted},
        doubtful,
        sorted((each for each in groups if each.changes), key=lambda each: -abs(each.changes[0].by)),
        turnover,
        [each.heading[0].lower() + each.heading[1:] for each in groups],
        [*["components"] * (not summary.changes), *uncompared.values()],
        period(origin.dates),
        both,
    )


def _capital(noun: str) -> str:
    """`str.capitalize` would change a mode's name within it."""
    return noun[0].upper() + noun[1:]


def _by_label(
    mode: Comparison, now: Array, before: Array, unscaled: Array, filled: Array, worth: float
) -> list[Change]:
    rows = np.flatnonzero(matters(now, before, _ratios(before, unscaled), filled=filled, worth=worth))
    rows = rows[np.argsort(-np.abs(now - before)[rows])]
    return [Change(named(mode.name(row), mode.mode), now[row], before[row]) for row in rows.tolist()]


def _by_time(
    mode: Comparison, hours: Array, now: Array, before: Array, filled: Array, days: Periods, worth: float
) -> Iterator[Group]:
    weekdays = hours // HOURS_A_DAY % DAYS_A_WEEK
    amounts = now, before * days.scales_at(hours), before, filled

    def largest(names: Sequence[str], places: Array) -> list[Change]:
        now, before, unscaled, filled = (np.bincount(places, each, len(names)) for each in amounts)
        figures = zip(names, now, before, _ratios(before, unscaled), filled, strict=True)
        return _largest([Change(name, own, old, 0.0, *rest) for name, own, old, *rest in figures], worth)

    def for_one_date(change: Change) -> Change:
        """A weekday that one period lacks keeps its sum."""
        count = days.now[DAY_NAMES.index(change.name)]
        is_in_both = days.is_scaled and min(change.now, change.before) >= 0.5
        return Change(f"A {change.name}", change.now / count, change.before / count) if is_in_both else change

    if days.are_countable:
        yield Group("Days", list(map(for_one_date, largest(DAY_NAMES, weekdays))))
    if mode.time == "hour-of-week":
        names = [f"The hour from {hour:02d}:00" for hour in range(HOURS_A_DAY)]
        yield Group("Hours of the day", largest(names, hours % HOURS_A_DAY), is_scaled=days.is_scaled)


def _ratios(scaled: Array, unscaled: Array) -> Array:
    return np.asarray(np.divide(scaled, unscaled, out=np.ones(len(scaled)), where=unscaled > 0))


def _largest(found: list[Change], worth: float) -> list[Change]:
    return sorted((each for each in found if each.matters(worth)), key=lambda each: -abs(each.by))


def _turnover(mode: Comparison, noun: str, weights: Array, old_weights: Array) -> Iterator[Turnover]:
    if mode.time or mode.are_all_new:
        return
    now, before = np.abs(mode.now) @ weights, np.abs(mode.before) @ old_weights
    for word, there, absent in (("New", now, before), ("Vanished", before, now)):
        rows = np.flatnonzero((there > 0) & (absent == 0))
        busiest = rows[np.argsort(-there[rows])][:MOST_NAMES]
        names = [named(mode.name(row), mode.mode) for row in busiest.tolist()]
        if names:
            yield Turnover(f"{word} {noun}", names, len(rows) - len(names))
