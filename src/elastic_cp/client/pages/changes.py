"""The report's "What changed", largest first.

It gives amounts and not shares: on a holiday a group's share rises although its riders do as they always did.
"""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from datetime import date, timedelta

import numpy as np

from elastic_cp.client.changes.comparison import Change, Comparison
from elastic_cp.client.changes.period import CannotTell
from elastic_cp.client.pages.coverage import period
from elastic_cp.client.results.counts import HOUR_OF_DAY, WEEKDAY, Counted, counted
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, label_text, named, numbering_of, plural, time_of
from elastic_cp.client.results.shown_changes import shown_by
from elastic_cp.client.results.summary import Summary
from elastic_cp.tensor.days.calendar import DAY_NAMES, DAYS_A_WEEK
from elastic_cp.tensor.days.period import LEAST_HOURS_CUT
from elastic_cp.tensor.sums.tables import HOUR

_WITHOUT_DATES = re.compile(r"\d{4}-\d\d-\d\d")
_HOURS = "hours of the day"
MOST_OF_A_KIND = 4
MOST_NAMES = 20

Named = tuple[str, Change]


@dataclass(frozen=True)
class Group:
    heading: str
    changes: list[Named]
    of_components: bool = False

    @property
    def listed(self) -> list[Named]:
        return self.changes[:MOST_OF_A_KIND]

    @property
    def named(self) -> list[Named]:
        """The next, which get a name and a percentage."""
        return self.changes[MOST_OF_A_KIND:][:MOST_NAMES]


@dataclass(frozen=True)
class Names:
    heading: str
    names: list[str]
    """Busiest first."""

    @property
    def more(self) -> int:
        return max(0, len(self.names) - MOST_NAMES)


@dataclass
class Changes:
    """All but `why_not` is empty if nothing can be told."""

    why_not: str | None = None
    after: str | None = None
    before: str | None = None
    """The dates of each side, unless they are private or unknown."""
    days: tuple[int, int] = (0, 0)
    """How many each side has."""
    is_a_part: bool = False
    """Whether the later side is only the input's newest days."""
    total: Change | None = None
    moved_with_it: list[str] = field(default_factory=list)
    """The kinds of labels that share the total's change."""
    groups: list[Group] = field(default_factory=list)
    turnover: list[Names] = field(default_factory=list)
    compared: list[str] = field(default_factory=list)
    uncompared: list[str] = field(default_factory=list)
    """Kinds of labels, in the plural."""
    least: dict[str, float] = field(default_factory=dict)
    """By kind of label, about the smallest share by which one must change to be listed, up to 1."""
    needs_cards: bool = False
    unobserved: list[str] = field(default_factory=list)
    """The labels and days that only one side observed."""
    withheld: list[str] = field(default_factory=list)
    has_outages: bool = False
    has_odd_hours: bool = False
    unusual: list[str] = field(default_factory=list)
    """The earlier days that are left out."""
    may_be_cut: bool = False
    erased: float = 0.0
    has_incomplete_rows: bool = False
    is_from_warm_start: bool = False


def changes(result: ResultFolder, shown: Summary, hidden: Collection[str]) -> Changes | None:
    """`shown` lacks the dates that are kept back. None after a cold start that has no past of its own."""
    try:
        found = counted(result)
        whole = found.compared(None)
    except CannotTell as why:
        return (
            Changes(str(why) if shown.dates else _WITHOUT_DATES.sub("that date", str(why)))
            if shown.warm_start
            else None
        )
    if not shown.warm_start and len(whole.before_dates) < len(whole.after_dates):
        return None
    page = Changes(total=whole.total, days=(len(whole.after_dates), len(whole.before_dates)))
    if shown.dates and (len(found.sides.periods) == 1 or (shown.warm_start and shown.warm_start.dates)):
        page.after, page.before = period(list(whole.after_dates)), period(list(whole.before_dates))
    page.unobserved = _lacking_days(found, whole, are_shown=bool(page.after))
    page.has_outages = any(own.unknown is not None and own.unknown.any() for own in found.sides.sums.tables)
    page.is_from_warm_start = len(found.sides.periods) > 1
    origin = shown.warm_start if page.is_from_warm_start else None
    page.may_be_cut = shown.has_partial_days or bool(origin and origin.may_be_cut)
    page.may_be_cut |= any(lacking.bit_count() >= LEAST_HOURS_CUT for _, lacking in shown.weekday_hours)
    page.is_a_part = bool(found.sides.weeks[: len(found.sides.periods[0].dates)].any())
    page.unusual = [
        str(period([day])) if page.after else f"a {DAY_NAMES[day.weekday()]}" for day in found.sides.unusual
    ]
    page.needs_cards = found.needs_cards
    page.erased = found.sides.periods[-1].erased
    page.has_incomplete_rows = any(own.incomplete or own.undated for own in found.sides.periods)
    _add_components(page, shown)
    for mode in (mode for mode in result.modes if mode in found.modes and mode not in hidden):
        _add_labels(page, found, result, mode)
    timed = [mode for mode in result.modes if mode not in found.modes and time_of(result, mode)]
    timed = [mode for mode in timed if found.sides.since and has_the_dates(result, mode)]
    if timed and (page.after or set(timed).isdisjoint(hidden)):
        _add(page, "days", found.compared(WEEKDAY), DAY_NAMES)
        if HOUR in found.sides.sums.labels:
            page.has_odd_hours = bool(found.sides.odd_hours)
            try:
                by_hour = found.compared(HOUR_OF_DAY)
                _add(page, _HOURS, by_hour, [f"The hour from {hour:02d}:00" for hour in by_hour.labels])
            except CannotTell:  # A copy has no sums by hour and station, so an outage takes whole hours.
                page.uncompared.append(_HOURS)
    told = {*(mode for mode in found.modes if mode not in hidden), *timed * ("days" in page.compared)}
    page.uncompared += [plural(result, mode) for mode in result.modes if mode not in told]
    page.groups.sort(key=lambda group: -_size(group.changes[0]))
    return page


def _lacking_days(found: Counted, whole: Comparison, *, are_shown: bool) -> list[str]:
    """Of the later side."""
    since, until = found.sides.since, found.sides.until
    span: list[date] = (
        [since + timedelta(n) for n in range((until - since).days + 1)] if since and until else []
    )
    is_observed = found.sides.summed(None)[1][0]
    seen = [
        (day, week > 0)
        for day, week, own in zip(found.sides.dates, found.sides.weeks, is_observed, strict=False)
        if own
    ]
    after, before = (
        {day for day, is_past in seen if not is_past},
        {day.weekday() for day, is_past in seen if is_past},
    )
    lacking = [day for day in span if (day.weekday() in before) != (day in after)]
    if are_shown and len(span) > DAYS_A_WEEK:
        return [str(period([day])) for day in lacking]
    return [DAY_NAMES[day] for day in sorted({day.weekday() for day in lacking})]


def _add_components(page: Changes, shown: Summary) -> None:
    """As `result.json` has them, since a copy's coarser sums might divide otherwise."""
    if not shown.changes:
        page.uncompared.append("components")
        return
    listed = []
    for own in (own for own in shown.changes if own.listed):
        figures = (np.inf if each is None else each for each in (own.after, own.change, own.low, own.high))
        listed.append((f"c{own.component}", Change._make([own.before, *figures, True])))
    page.compared.append("components")
    if listed:
        page.groups.append(Group("Components", sorted(listed, key=_size, reverse=True), of_components=True))


def _add_labels(page: Changes, found: Counted, result: ResultFolder, mode: str) -> None:
    noun, time, numbering = plural(result, mode), time_of(result, mode), numbering_of(result, mode)
    try:
        shown = shown_by(result, found, mode)
    except CannotTell:
        page.uncompared.append(noun)
        return
    compared = shown.compared

    def name_of(label: str) -> str:
        return named(label_text(int(label) if time and label.isdecimal() else label, time, numbering), mode)

    names = [
        name_of(own) if shows else None for own, shows in zip(compared.labels, shown.is_shown, strict=True)
    ]
    if shown.note:
        page.withheld.append(shown.note + ". Some of those have changed" * shown.has_changed)
    if changed := [name_of(compared.labels[row]) for row in shown.changed]:
        page.turnover.append(Names(f"Changed {noun} whose counts are withheld", changed))
    listed = _add(page, noun, compared, names)
    page.unobserved += [
        name
        for name, is_compared in zip(names, compared.is_compared, strict=True)
        if name and not is_compared
    ]
    for word, side in () if time else (("New", "before"), ("Vanished", "after")):
        if own := [name for name, change in listed if not getattr(change, side)]:
            page.turnover.append(Names(f"{word} {noun}", own))


def _add(page: Changes, noun: str, compared: Comparison, names: Sequence[str | None]) -> list[Named]:
    """A label that may not be shown has no name, and its counts are not given."""
    figures = compared.before, compared.after, compared.change, compared.low, compared.high
    listed = [
        (name, Change._make([*(float(each[row]) for each in figures), True]))
        for row in np.flatnonzero(compared.listed).tolist()
        if (name := names[row])
    ]
    listed.sort(key=_size, reverse=True)
    page.compared.append(noun)
    page.least[noun] = float(np.clip(compared.least[np.array(names, bool)].min(initial=1), 0.01, 1))
    page.moved_with_it += [noun] * bool(compared.shared)
    if listed:  # `str.capitalize` would change a mode's name within the noun.
        page.groups.append(Group(noun[0].upper() + noun[1:], listed))
    return listed


def _size(own: Named) -> float:
    return abs(own[1].after - own[1].before)
