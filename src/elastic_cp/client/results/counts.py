"""A result's observed counts as the comparison takes them. The report, `changes` and `track` ask here.

Rules:
- The later side is the newest week. A longer period that shares no date with its warm start is taken whole.
- The warm start's sums give the earlier side only if both inputs were read alike.
- Dates that stand for months, or that are the riders' own, are no calendar. Such periods are compared whole.
"""

import contextlib
import functools
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, timedelta

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.client.changes.comparison import Comparison, compare, tail_of_cards
from elastic_cp.client.changes.period import CannotTell, Period
from elastic_cp.client.changes.verdict import MOST_OF_A_CARD
from elastic_cp.client.changes.weeks import week_numbers
from elastic_cp.client.results import renamed
from elastic_cp.client.results.division import Divided, Patterns, divided
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.kept_sums import facing, whole_days
from elastic_cp.client.results.layout import EARLIER
from elastic_cp.client.results.lengths import require_like_lengths
from elastic_cp.client.results.odd_hours import clock_changes
from elastic_cp.client.results.patterns import earlier_patterns, own_patterns
from elastic_cp.client.results.privacy import how_to_show
from elastic_cp.client.results.readings import MOSTLY_SLIGHT
from elastic_cp.client.results.sides import OF_PERIODS, Observed, Sides
from elastic_cp.client.results.summary import (
    FORMAT_WITH_SUMS,
    Change,
    DatasetVersion,
    Origin,
    Summary,
)
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAY_NAMES, DAYS_A_WEEK, date_of, day_of
from elastic_cp.tensor.days.incomplete import Incomplete
from elastic_cp.tensor.input.columns.timestamps import HOUR_S
from elastic_cp.tensor.labelling.subjects import is_among
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Sums

COMPONENT, WEEKDAY, HOUR_OF_DAY = "%component", "%weekday", HOUR
"""What can be compared besides a mode's labels. The % may be left out unless a mode has that name."""
SLIGHT = 0.05
"""By so much may the totals differ where an option that usually takes a few rows has changed."""
NOTABLE_TAIL = 1.5


@dataclass(frozen=True)
class Counted:
    sides: Sides
    patterns: Sequence[Patterns]
    """Of one fit, or of two with the earlier first. Empty where components are no shares of counts."""
    worth: float | None
    """Of an event, where the values are amounts."""
    lacks_cards: bool
    """Whether the input has them and the modes do not, so that nobody has counted the busiest."""
    fitted: tuple[Sequence[date], Sequence[float]] = ((), ())
    """The ends and the weights of the first patterns' fit, which has divided those rows by their riders."""

    @property
    def modes(self) -> list[str]:
        return [axis for axis in self.sides.sums.labels if axis not in TIME]

    @property
    def tables(self) -> int:
        """How many a report shows: one for each mode, and those of components, patterns, days and hours."""
        return len(self.modes) + 4

    def compared(self, by: str | None, tables: int | None = None) -> Comparison:
        """None gives the total alone. Raises `CannotTell`."""
        sides, squares = self.sides, self.worth
        labels: Sequence[object]
        by = by if by is None or by in self.modes else f"%{by.removeprefix('%')}"
        if by and by == self._longest:
            return (tables is None and self.finest) or self._by_labels(by, tables)
        if by and by in self.modes:
            return self._by_labels(by, tables)
        if by == COMPONENT:
            sums, variances, observed, *_ = self.divided
            return self._compared(range(len(sums)), sums, observed, variances, tables, COMPONENT)
        if by == HOUR_OF_DAY and HOUR in sides.sums.labels:
            labels, (sums, observed) = sides.sums.labels[HOUR].to_list(), sides.summed(HOUR)
        elif by == WEEKDAY and sides.since:
            labels, (sums, observed) = DAY_NAMES, sides.summed(None)
            sums = sums * (sides.slots == np.arange(DAYS_A_WEEK)[:, None])
        elif by is None:
            labels, (sums, observed) = [None], sides.summed(None)
        else:
            raise CannotTell(f"the result has no sums by {by[1:]} on both sides; give the input")
        return self._compared(labels, sums, np.broadcast_to(observed, sums.shape), squares, tables)

    def grouped(self, mode: str, names: Sequence[str], rows: Array) -> Comparison:
        """By the groups of a mode's labels. `rows` has each label's place among their names.

        So that a group has the same members on both sides, one that missed a day is left out of that weekday.
        """
        (sums, observed), slots = self.sides.summed(mode), self.sides.slots
        counts = np.stack([observed[:, slots == slot].all(axis=1) for slot in slots], axis=1)
        totals, members = np.zeros((2, len(names), len(slots)))
        np.add.at(totals, rows, sums * counts)
        np.add.at(members, rows, counts)
        return self._compared(names, totals, members > 0, self.worth, None)

    def _compared(
        self,
        labels: Sequence[object],
        sums: Array,
        observed: Array,
        squares: Array | float | None,
        tables: int | None,
        mode: str | None = None,
    ) -> Comparison:
        overlap = mode == COMPONENT
        counts, *earlier = self.sides.counts(labels, sums, observed, squares, None if overlap else mode)

        def finer() -> Comparison | None:
            return None if mode and mode == self._longest else self.finest

        return compare(
            counts,
            earlier,
            since=self.sides.since,
            until=self.sides.until,
            tables=tables or self.tables,
            finer=finer,
            overlap=overlap,
            tail=self.tail,
        )

    @functools.cached_property
    def finest(self) -> Comparison | None:
        """By the mode with most labels, whose variation the others borrow while weeks are few."""
        if self._longest:
            with contextlib.suppress(CannotTell):
                return self._by_labels(self._longest, None)
        return None

    @functools.cached_property
    def tail(self) -> float:
        """Of the mode that shows it best, since a card is on few stations and on many hours."""
        sides, tails = self.sides, [1.0]
        for mode in self.modes * self.lacks_cards:
            with contextlib.suppress(CannotTell):
                labels = sides.sums.labels[mode].to_list()
                counts, *earlier = sides.counts(labels, *sides.summed(mode), self.worth)
                tails.append(tail_of_cards(counts, earlier, since=sides.since, until=sides.until))
        return max(tails)

    @property
    def needs_cards(self) -> bool:
        return self.tail >= NOTABLE_TAIL

    @property
    def _longest(self) -> str | None:
        return max(self.modes, key=self.sides.sums.sizes.__getitem__, default=None)

    def _by_labels(self, mode: str, tables: int | None) -> Comparison:
        sums, observed = self.sides.summed(mode)
        return self._compared(
            self.sides.sums.labels[mode].to_list(), sums, observed, self.worth, tables, mode
        )

    @functools.cached_property
    def divided(self) -> Divided:
        if not self.patterns:
            raise CannotTell("components are compared only under the poisson loss without a ridge")
        self.compared(None)  # Refuses sides that share no day.
        how = self.worth or 1.0, self.tables, MOST_OF_A_CARD * self.needs_cards
        sides, patterns = renamed.joined(self.sides, self.patterns)
        found = divided(sides, patterns, *how)
        if len(self.patterns) > 1 and (found.is_changed.any() or found.unexplained):
            # The later fit has drawn its components anew, so only the earlier patterns tell their sizes.
            found = divided(sides, patterns[:1], *how)._replace(is_changed=found.is_changed)
        ends, weights = self.fitted
        is_fitted = (
            [ends[0] <= day <= ends[-1] for day in sides.dates] if ends and sides.dates else sides.weeks > 0
        )
        return found.scaled(np.array(is_fitted), np.array(weights))


def counted(result: ResultFolder, since: date | None = None, until: date | None = None) -> Counted:
    """Raises `CannotTell`."""
    summary, origin, own = result.summary, result.summary.warm_start, observed_by(result)
    earlier = _handed_on(result, origin) if origin else None
    if own.period.dates:
        first, last = ends_of(summary, own.period)
        dates = earlier.period.dates if earlier else ()
        is_apart = bool(dates) and (dates[-1] < first or dates[0] > last or dates[0] >= first)
        until = until or last
        since = since or (
            first if is_apart and until == last else max(first, until - timedelta(DAYS_A_WEEK - 1))
        )
    elif since or until:
        raise CannotTell("the result has no dates, so --since and --until choose nothing; omit them")
    if not (earlier or (since and own.period.dates and own.period.dates[0] < since)):
        raise CannotTell(_why_no_past(summary))
    if origin and earlier and not own.period.dates:
        require_like_lengths(summary, origin)
    if since and until and not earlier:
        own = _with_erased_days(own, summary, since, until)
    sides = sides_of(own, earlier, since, until)
    patterns = _blended(result, sides)
    fitted = (
        (origin.dates, origin.weights)
        if origin and patterns[1:]
        else (summary.ends, summary.weights * bool(sides.dates))
    )
    found = Counted(sides, patterns, _worth(summary), bool(summary.unfitted_cards), fitted)
    if origin and len(sides.periods) > 1:
        require_read_alike(found, origin.read_differently, origin.unchecked)
    return found


def require_read_alike(found: Counted, differing: Sequence[str], unchecked: Sequence[str]) -> None:
    """Takes the options that differ, and those whose lists were stripped."""
    options = [*differing, *unchecked]
    if options and not (
        MOSTLY_SLIGHT.issuperset(options) and abs(found.compared(None).total.change) <= SLIGHT
    ):
        raise CannotTell(
            f"the two periods {'were' if differing else 'may have been'} read differently, by "
            f"{', '.join(options)}{'' if differing else ', whose list was stripped'}; fit both with the same "
            "options, or with --read-alike if their rows are of the same kinds all the same"
        )


def counted_against(
    result: ResultFolder, later: Observed, since: date | None, until: date | None, its: Summary | None = None
) -> Counted:
    """Another period's sums against the result's own, in its patterns. `its` is that period's summary."""
    own = observed_by(result)
    own = own._replace(period=replace(own.period, is_whole=True))
    if its:
        both = facing([(later.sums, its.ends), (own.sums, result.summary.ends)], [its, result.summary])
        later, own = (
            Observed(sums, replace(each.period, dimmed=_dimmed(sums)))
            for sums, each in zip(both, (later, own), strict=True)
        )
        own = _with_erased(own, result.summary.dataset, its)
        if not own.period.dates:
            require_like_lengths(its, result.summary)
    sides = sides_of(later, own, since, until)
    return Counted(
        sides, _own_patterns(result, sides), _worth(result.summary), bool(result.summary.unfitted_cards)
    )


def sides_of(later: Observed, earlier: Observed | None, since: date | None, until: date | None) -> Sides:
    """Numbered days or weeks are summed over beside dates, and where they have moved on."""
    if earlier and bool(earlier.period.dates) != bool(later.period.dates):
        raise CannotTell("only one of the periods has dates, so their days cannot be matched")
    if later.period.dates and not any(
        since and until and since <= day <= until for day in later.period.dates
    ):
        raise CannotTell(f"there is no whole day from {since} to {until}; name a period that has one")
    moved = [axis for axis in later.sums.labels if axis not in TIME and is_among(axis, OF_PERIODS)]
    if earlier and not later.period.dates:
        known = {axis: set(own.to_list()) for axis, own in earlier.sums.labels.items()}
        moved = [axis for axis in moved if set(later.sums.labels[axis].to_list()) != known.get(axis)]
    later = Observed(later.sums.without(moved), later.period)
    earlier = earlier and Observed(earlier.sums.without(moved), earlier.period)
    return Sides.of(later, earlier, *((since, until) if later.period.dates else (None, None)))


def observed_by(result: ResultFolder) -> Observed:
    summary = result.summary
    if summary.only_given:
        raise CannotTell("the fit has --absent unknown, so its sums are of whichever cells were given")
    if (sums := whole_days(result)) is None:
        raise CannotTell(
            "an earlier release made this result, and kept no sums of the observed rows; fit it again"
            if summary.format < FORMAT_WITH_SUMS
            else "this copy has no sums of the observed rows, as when its mode of dates is private; use the "
            f"whole result, or fit with {how_to_show(map(summary.names.asked_as, summary.date_sources))}"
            if set(summary.date_sources) & set(summary.omitted_modes)
            else "this copy has no sums of the observed rows; use the whole result"
        )
    are_counts = summary.loss_name == "poisson" or summary.value_is == "count"
    if not are_counts or any(table.values.min(initial=0) < 0 for table in sums.tables):
        raise CannotTell("the values are not known to be counts; if they are, fit with --value-is count")
    if DAY in sums.labels and not len(sums.labels[DAY]):
        raise CannotTell("no date is known to be a whole day; name the period with --since and --until")
    return Observed(sums, _period(sums, summary.incomplete, summary, summary.ends))


def ends_of(summary: Summary, period: Period) -> tuple[date, date]:
    """Of a dated period. A named end counts even if it was closed."""
    named = [msgspec.convert(summary.options.get(name), date | None) for name in ("since", "until")]
    return (named[0], named[1]) if named[0] and named[1] else (period.dates[0], period.dates[-1])


def _period(sums: Sums, rows: Incomplete | None, summary: Summary, ends: Sequence[date]) -> Period:
    """`rows` are those that it lacks for an empty cell."""
    mean_value = summary.mean_value
    dates, rows = (
        tuple(map(date_of, sums.labels[DAY].values.tolist())) if DAY in sums.labels else (),
        rows or Incomplete(),
    )
    if rows.uncounted_days and (not dates or rows.uncounted_days == (0,)):
        raise CannotTell(
            "incomplete rows of these days were lost, or an earlier release dropped them uncounted"
        )
    if not dates:
        return Period(undated=rows.rows * mean_value, dimmed=_dimmed(sums))
    by_date = {date_of(day): count * mean_value for day, count in rows.by_day.items()}
    uncounted = tuple(map(date_of, rows.uncounted_days))
    options = summary.reading()
    odd, first_hour = clock_changes(dates if summary.dates else (), options), options.day_starts_s // HOUR_S
    return Period(
        dates,
        by_date,
        rows.undated * mean_value,
        uncounted,
        0.0,
        _dimmed(sums),
        odd,
        [
            (day, step, bool(summary.options.get(name)))
            for day, step, name in zip(ends, (1, -1), ("since", "until"), strict=False)
        ],
        first_hour,
        _worth(summary) or 1.0,
    )


def _dimmed(sums: Sums) -> dict[date | None, float]:
    if DAY in sums.labels:
        return {date_of(day): own for day, own in sums.dimmed.items()}
    return {None: max(sums.dimmed.values(), default=0.0)}


def _handed_on(result: ResultFolder, origin: Origin) -> Observed | None:
    if (sums := result.sums(EARLIER)) is None or (DAY in sums.labels and not len(sums.labels[DAY])):
        return None
    period = _period(sums, origin.incomplete, result.summary, origin.dates)
    return _with_erased(Observed(sums, period), origin.dataset, result.summary)


def _with_erased_days(own: Observed, summary: Summary, since: date, until: date) -> Observed:
    """Both sides of a window lack the erased riders. But those may have travelled more on the later one."""
    erased, weeks = (
        summary.dataset.erased_rows.by_day if summary.dataset else {},
        week_numbers([own.period], since, until)[0],
    )
    after, before = (
        np.mean([erased.get(day_of(day), 0) for day in weeks if bool(weeks[day]) == is_past] or 0)
        for is_past in (False, True)
    )
    weekly = max(float(after - before), 0) * DAYS_A_WEEK * summary.mean_value
    return own._replace(period=replace(own.period, erased=weekly))


def _with_erased(earlier: Observed, read: DatasetVersion | None, later: Summary) -> Observed:
    """Erased riders' rows are gone from the earlier days, and those of later days were never stored."""
    if not (read and later.dataset and read.name == later.dataset.name):
        return earlier
    erased = later.dataset.erased_rows.since(read.erased_rows)
    weekly = [
        erased.at_most(dates[0], dates[-1]) * DAYS_A_WEEK / len(dates)
        if earlier.period.dates
        else erased.rows
        for dates in (earlier.period.dates, later.dates or earlier.period.dates)
    ]
    return earlier._replace(period=replace(earlier.period, erased=max(weekly) * later.mean_value))


def _why_no_past(summary: Summary) -> str:
    if summary.warm_start:
        return (
            "the warm start had no sums of whole days, as when an earlier release made it or its dates were "
            "stripped; start from a result of this release, or fit two weeks or more"
        )
    return "there is no earlier week; fit two weeks or more, or start from an earlier week's result"


def _own_patterns(result: ResultFolder, sides: Sides) -> list[Patterns]:
    summary = result.summary
    is_whole = summary.has_counts and not summary.omitted_components
    return [own_patterns(result, sides.sums.labels, bool(sides.since))] if is_whole else []


def _blended(result: ResultFolder, sides: Sides) -> list[Patterns]:
    """A fit follows the noise of its own rows. With both fits' patterns, it favours neither side.

    Both get the earlier weights, since the division starts from the earlier side's.
    """
    own = _own_patterns(result, sides)
    if not own or len(sides.periods) == 1:
        return own
    if (earlier := earlier_patterns(result, sides.sums.labels, bool(sides.since))) is None:
        return own
    later, before = (len(each.dates) or 1 for each in sides.periods)
    return [
        earlier._replace(weights=earlier.weights * before),
        own[0]._replace(weights=earlier.weights * later),
    ]


def _worth(summary: Summary) -> float | None:
    return None if summary.value_is == "count" else summary.event_worth


def with_changes(result: ResultFolder) -> Summary:
    """Its summary, with what has become of its components, if that can be told."""
    try:
        by_component = (found := counted(result)).compared(COMPONENT)
    except CannotTell:
        return result.summary
    columns = (
        by_component.before,
        by_component.after,
        by_component.change,
        by_component.low,
        by_component.high,
    )
    changes = [
        Change(
            number,
            before,
            after,
            _finite(change),
            _finite(low),
            _finite(high),
            bool(by_component.listed[number]),
        )
        for number, (before, after, change, low, high) in enumerate(np.transpose(columns).tolist())
    ]
    changed = np.flatnonzero(found.divided.is_changed).tolist()
    return replace(
        result.summary, changes=changes, changed_components=changed, unexplained=found.divided.unexplained
    )


def _finite(figure: float) -> float | None:
    return figure if np.isfinite(figure) else None
