"""Two periods' sums side by side, over only the cells that both observed.

Rules:
- A label's day is not compared if outages took over half of it. Nothing else is lost with it.
- Any other cell that an outage touched is left out of that weekday in every week, on both sides.
- Against a week or less, an unusual earlier day, such as a holiday, is left out.
- An hour that the clocks changed, or that an end of an input cut short, is left out where hours are compared.
- A label that one side lacks may be one that it withheld, unless it is far busier than all of those were.
"""

import dataclasses
import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.changes.period import CannotTell, Counts, Period
from elastic_cp.client.changes.variation import median_of
from elastic_cp.client.changes.weeks import are_apart, are_unusual, week_numbers
from elastic_cp.client.results.odd_hours import cut_short
from elastic_cp.client.results.withheld import MOST_GROWTH
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, day_of
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.tables import DAY, HOUR, WHOLE_INPUT, Axes, Busiest, Sums, Table, aligned

OF_PERIODS = "day date week month quarter year period"
"""What a mode of numbers may be named for, whose labels move on from one period to the next."""


class Observed(NamedTuple):
    """A period with its sums, whose days are the period's dates. Undated sums have no such axis."""

    sums: Sums
    period: Period


class Kept(NamedTuple):
    """A table's cells that are compared. The first axis of `values` is that of the sides' columns."""

    values: Array
    """Zero where they are not."""
    observed: Array
    """By column, and by label where one axis was asked for."""
    is_common: Array
    """By slot and cell."""


@dataclass(frozen=True)
class Sides:
    """Each column is one day of either period, or the whole of an undated one."""

    sums: Sums
    """Its axis of days has the columns."""
    periods: tuple[Period, ...]
    """The later first. Their dates are the columns'."""
    weeks: Array
    """By column: 0 on the later side, and from 1 on its week, counted backwards."""
    slots: Array
    """By column, its weekday. Without dates, all have 0."""
    since: date | None
    until: date | None
    busiest: tuple[Busiest, ...]
    """By period."""
    unusual: tuple[date, ...] = ()
    """The earlier dates that are left out."""

    @staticmethod
    def of(
        later: Observed,
        earlier: Observed | None,
        since: date | None,
        until: date | None,
        *,
        is_sifted: bool = True,
    ) -> "Sides":
        """Dated periods need both ends. The earlier one gives the dates that the later one lacks."""
        sides = [later, earlier] if earlier else [later]
        busiest = tuple(own.sums.busiest for own in sides)
        if not (since and until):
            periods = tuple(own.period for own in sides)
            return Sides(_joined(sides), periods, np.arange(2), np.zeros(2, int), None, None, busiest)
        chosen = week_numbers([own.period for own in sides], since, until)
        chosen = chosen if chosen[-1] else chosen[:1]
        sides = [_on_dates(own, list(dates)) for own, dates in zip(sides, chosen, strict=False)]
        columns = np.array([(week, day.weekday()) for own in chosen for day, week in own.items()], int)
        periods = tuple(own.period for own in sides)
        found = Sides(
            _joined(sides), periods, columns[:, 0], columns[:, 1], since, until, busiest[: len(sides)]
        )
        is_short = (until - since).days < DAYS_A_WEEK and not periods[-1].is_whole
        if not (unusual := found.unusual_dates() if is_short and is_sifted and found.weeks.any() else ()):
            return found
        usual = [_on_dates(own, [day for day in own.period.dates if day not in unusual]) for own in sides]
        found = Sides.of(usual[0], usual[1] if usual[1:] else None, since, until, is_sifted=False)
        return dataclasses.replace(found, unusual=tuple(sorted(unusual)))

    def as_observed(self) -> "Sides":
        """With nothing left out for an outage."""
        tables = tuple(replace(own, unknown=None) for own in self.sums.tables)
        return dataclasses.replace(self, sums=replace(self.sums, tables=tables))

    def unusual_dates(self) -> set[date]:
        """Those of the earlier side that stand out from their weeks and their weekdays, as holidays do.

        The later side's day has a vote too, since Christmas and New Year can be two of three earlier ones.
        """
        sums, observed = (own[0] for own in self.summed(None))
        rates = np.full((self.weeks.max() + 1, DAYS_A_WEEK), np.nan)
        rates[self.weeks, self.slots] = np.where(observed, sums, np.nan)
        with np.errstate(divide="ignore", invalid="ignore"):  # Of a weekday without service.
            levels = median_of(rates[1:] / median_of(rates[1:], 0), 1)
            is_far = are_unusual(earlier := rates[1:] / levels)
            is_seconded = is_far & ~are_apart(earlier, rates[0]) & ~np.isnan(rates[0])
        is_far &= ~is_seconded | (is_seconded.sum(axis=0) + 1 < (~is_far & ~np.isnan(earlier)).sum(axis=0))
        return set(itertools.compress(self.dates, is_far[self.weeks - 1, self.slots] & (self.weeks > 0)))

    def kept(self, table: Table, by: str | None = None) -> Kept:
        """Of a table whose first axis is that of days."""
        values, shape = table.values.astype(np.float64), (DAYS_A_WEEK, *table.values.shape[1:])
        others = tuple(at for at, axis in enumerate(table.axes) if at and axis != by)
        if table.unknown is None or not table.unknown.any():
            return Kept(values, np.ones(values.sum(others).shape, bool), np.ones(shape, bool))
        is_known, is_blank, is_common = ~table.unknown, np.zeros(values.shape, bool), np.ones(shape, bool)
        for slot in np.unique(self.slots):
            own = self.slots == slot
            usual = np.abs(values[own] * is_known[own]).sum(axis=0) / is_known[own].sum(axis=0).clip(1)
            lost = (usual * table.unknown[own]).sum(others, keepdims=True)
            whole = usual[None].sum(others, keepdims=True)
            is_blank[own] = (lost > whole / 2) | ~is_known[own].any(others, keepdims=True)
            is_common[slot] = (is_known[own] | is_blank[own]).all(axis=0)
        return Kept(values * is_common[self.slots] * ~is_blank, np.asarray(~is_blank.all(others)), is_common)

    def summed(self, by: str | None) -> tuple[Array, Array]:
        """The sums and whether they were observed, as (labels, columns), from the table that keeps most."""
        found = []
        for table in self.sums.tables:
            if by is None or by in table.axes:
                kept = self.kept(table if table.unknown is not None else table.over(_axes(by)), by)
                axes = table.axes if table.unknown is not None else _axes(by)
                found.append((Table(axes, kept.values).over(_axes(by)).values, kept.observed))
        if not found:
            raise CannotTell(f"the sums by {by} were not kept, since it has too many labels or is private")
        sums, observed = max(found, key=lambda own: np.abs(own[0]).sum())
        if by == HOUR:
            observed = observed.copy()
            for column, hour in self.odd_hours:
                observed[column] &= self.sums.labels[HOUR].values != hour
        return np.atleast_2d(sums.T), np.atleast_2d(observed.T)

    @property
    def dates(self) -> list[date]:
        """By column."""
        return [day for own in self.periods for day in own.dates]

    @functools.cached_property
    def odd_hours(self) -> list[tuple[int, int]]:
        """Columns with those of their hours that the clocks changed, or an end of an input cut short."""
        odd, dates = {each for own in self.periods for each in own.clock_changes}, self.dates
        found = [(column, hour) for column, own in enumerate(dates) for day, hour in odd if day == own]
        if not (dates and HOUR in self.sums.labels and (table := self.sums.table(DAY, HOUR))):
            return found
        by_hour = np.zeros((len(dates), HOURS_A_DAY))
        by_hour[:, self.sums.labels[HOUR].values % HOURS_A_DAY] = table.values
        for own, first in zip(self.periods, (0, len(self.periods[0].dates)), strict=False):
            for day, step, is_named in (edge for edge in own.edges if edge[0] in own.dates):
                column, rows = first + own.dates.index(day), by_hour / own.worth
                if len(like := np.setdiff1d(np.flatnonzero(self.slots == self.slots[column]), column)):
                    cut = cut_short(
                        rows[column], np.median(rows[like], axis=0), own.first_hour, step, is_named=is_named
                    )
                    found += [(column, hour) for hour in cut]
        return found

    @functools.cached_property
    def _with_clock_changes(self) -> tuple[Period, ...]:
        """Any count of such a weekday may have moved by that hour's part of a day, on either side."""
        odd = {
            day.weekday(): hour for own in self.periods for day, hour in own.clock_changes if day in own.dates
        }
        if not odd or (by_hour := self.sums.over(HOUR)) is None:
            return self.periods
        shares = dict(zip(self.sums.labels[HOUR].to_list(), by_hour / by_hour.sum(), strict=True))

        def dimmed(own: Period) -> dict[date | None, float]:
            days = (day for day in own.dates if day.weekday() in odd)
            return {
                **own.dimmed,
                **{
                    day: max(own.dimmed.get(day, 0), min(shares.get(odd[day.weekday()], 0), 0.5))
                    for day in days
                },
            }

        return tuple(replace(own, dimmed=dimmed(own)) for own in self.periods)

    def counts(
        self,
        labels: Sequence[Any],
        sums: Array,
        observed: Array,
        squares: Array | float | None,
        by: str | None = None,
    ) -> list[Counts]:
        """One for each period, from arrays that are (labels, columns). `by` names the labels' mode."""
        ends = np.cumsum([0, *(len(own.dates) or 1 for own in self.periods)])
        return [
            Counts(
                period,
                labels,
                sums[:, own],
                squares[:, own] if isinstance(squares, np.ndarray) else squares,
                observed[:, own],
                _of_one_card(busiest, labels, by),
                busiest.get(WHOLE_INPUT, {}).get(WHOLE_INPUT, 0.0),
            )
            for period, busiest, own in zip(
                self._with_clock_changes, self.busiest, map(slice, ends, ends[1:]), strict=True
            )
        ]


def _of_one_card(busiest: Busiest, labels: Sequence[Any], by: str | None) -> Array:
    """By label. Any hour, weekday or component may have all of a card's count."""
    own = busiest.get(by or WHOLE_INPUT, {})
    return np.array([own.get(str(label) if by else WHOLE_INPUT, 0.0) for label in labels])


def _axes(by: str | None) -> Axes:
    return (DAY, by) if by else (DAY,)


def _on_dates(own: Observed, dates: Sequence[date]) -> Observed:
    rows = own.sums.labels[DAY].values.searchsorted([day_of(each) for each in dates])
    return Observed(own.sums.taken(DAY, rows), replace(own.period, dates=tuple(dates)))


def _joined(sides: Sequence[Observed]) -> Sums:
    parts, first = [], 0
    for sums, period in sides:
        tables = (
            (own for own in sums.tables if DAY in own.axes) if period.dates else map(_with_a_day, sums.tables)
        )
        columns = Labels(np.arange(first, first := first + (len(period.dates) or 1)))
        labels = {DAY: columns} | {axis: own for axis, own in sums.labels.items() if axis != DAY}
        parts.append(replace(Sums.of(labels, tables), withheld=sums.withheld))
    if len(parts) == 1:
        return parts[0]
    both = aligned(parts[0], parts[1])
    marks = [_withheld_marks(*own) for own in zip(parts, both, reversed(both), reversed(parts), strict=True)]
    added = []
    for one, other, *own in zip(both[0].tables, both[1].tables, *marks, strict=True):
        unknown = np.any(own, axis=0)
        added.append(
            Table(one.axes, np.add(one.values, other.values, dtype=float), unknown if unknown.any() else None)
        )
    return Sums(both[0].labels, tuple(added))


def _with_a_day(table: Table) -> Table:
    return Table(
        (DAY, *table.axes), table.values[None], None if table.unknown is None else table.unknown[None]
    )


def _withheld_marks(own: Sums, wide: Sums, other: Sums, its: Sums) -> list[Array]:
    """For each table of `wide`, which is `own` with the labels of `other`: its unknown cells."""
    marks = [np.zeros(t.values.shape, bool) if t.unknown is None else t.unknown.copy() for t in wide.tables]
    days = own.labels[DAY].values
    for axis, amount in wide.withheld.items():
        sizes = np.abs(np.asarray(other.over(axis))) * len(days) / len(its.labels[DAY])
        is_absent = wide.labels[axis].positions_in(own.labels[axis]) < 0
        rows = np.flatnonzero(is_absent & (sizes <= MOST_GROWTH * amount))
        for table, unknown in zip(wide.tables, marks, strict=True):
            if axis in table.axes:
                np.moveaxis(unknown, table.axes.index(axis), 1)[days[:, None], rows] = True
    return marks
