"""Counts laid out week by week, so that each day faces the same weekday of the weeks before."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import date, timedelta
from typing import Any, NamedTuple

import numpy as np

from elastic_cp.client.changes.period import CannotTell, Counts, Period
from elastic_cp.client.changes.variation import TINY, median_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK

UNUSUAL = 1.5
"""The factor by which a day, or one earlier week's count, is of another kind than the rest."""
MOST_WEEKS = 12
"""Before the period, unless that is longer. Earlier ones are of another season."""


class Slack(NamedTuple):
    """How far each count may have risen, or fallen, without a change in ridership."""

    amount: float = 0.0
    """Through rows that a side lacks, and that may be any label's."""
    share: Array | float = 0.0
    """Through outages or the clocks, which may have taken this part of every label."""
    card: Array | float = 0.0
    of_all: float = 0.0
    """Through one very busy card: as (labels, 1), and in their total."""

    def of(self, counts: Array) -> Array:
        """`counts` are those of the side that may lack them."""
        return np.asarray(self.amount + self.card + counts * self.share / (1 - self.share))

    def in_total(self, worth: float = 1.0) -> "Slack":
        return Slack(self.amount / worth, np.max(self.share), self.of_all / worth, self.of_all / worth)


@dataclass(frozen=True)
class Weeks:
    """The input of the comparison. Its arrays are (periods, labels, groups, slots), the later period first.

    Each group, such as a weekday, has a shared shift of its own. A label's slots are summed.
    """

    sums: Array
    exposure: Array
    """How many times each slot was observed. It is broadcast to the sums."""
    worth: Array | None = None
    """Of amounts, as (labels, 1): what one event is worth."""
    rise: Slack = Slack()  # noqa: RUF009
    fall: Slack = Slack()  # noqa: RUF009

    def events(self) -> Array:
        return self.sums if self.worth is None else self.sums / self.worth[..., None]

    def sides(self) -> tuple[Array, Array, Array, Array]:
        """The later sums and their exposure, and the same of all earlier periods together."""
        return self.sums[0], self.exposure[0], self.sums[1:].sum(axis=0), self.exposure[1:].sum(axis=0)

    def shaped(self, change: Callable[[Array], Array]) -> "Weeks":
        return replace(self, sums=change(self.sums), exposure=change(self.exposure))

    def summed(self, axis: int | tuple[int, ...]) -> "Weeks":
        """Over the cells that both sides observed. Where an earlier period lacks one, the others stand in."""
        if (self.exposure == self.exposure.max(axis, keepdims=True)).all():
            most = self.exposure.max(axis, keepdims=True)
            return replace(self, sums=self.sums.sum(axis, keepdims=True), exposure=most)
        earlier = self.exposure[1:].sum(axis=0)
        exposure = self.exposure * ((self.exposure[0] > 0) & (earlier > 0))
        most, mean = exposure.max(axis, keepdims=True), self.sums[1:].sum(axis=0) / earlier.clip(TINY)
        rates = np.where(exposure > 0, self.sums / exposure.clip(TINY), mean)
        sums = (rates * (exposure[:1] / most[:1].clip(TINY))).sum(axis, keepdims=True)
        return replace(self, sums=sums * most, exposure=most)

    def over(self, shape: Sequence[int], modes: Sequence[int]) -> "Weeks":
        """Where its labels are the cells of modes of this `shape`: summed over these of them."""

        def apart(cells: Array) -> Array:
            return cells.reshape(
                len(cells), *(shape if cells.shape[1] > 1 else [1] * len(shape)), *cells.shape[2:]
            )

        if not modes:
            return self
        axes, worth = tuple(mode + 1 for mode in modes), None
        if self.worth is not None:
            sizes = apart(np.abs(self.sums).sum(axis=(0, 2, 3))[None])
            squares = (sizes * self.worth.reshape(sizes.shape)).sum(axes)
            worth = worth_of(sizes.sum(axes), squares).reshape(-1, 1)
        summed = replace(self.shaped(apart).summed(axes), worth=worth)
        return summed.shaped(lambda cells: cells.reshape(len(cells), -1, *cells.shape[-2:]))

    def grouped(self, shape: Sequence[int], mode: int, groups: Array) -> "Weeks":
        """As `over`, but within each group of this mode's labels. The groups are numbered from 0."""
        cells, parts = np.arange(self.sums.shape[1]).reshape(shape), list[Weeks]()
        whole = self.shaped(lambda own: np.broadcast_to(own, (len(own), cells.size, *own.shape[2:])))
        for group in range(groups.max() + 1):
            rows = (members := cells.compress(groups == group, mode)).ravel()
            worth = None if self.worth is None else self.worth[rows]
            part = replace(whole, sums=whole.sums[:, rows], exposure=whole.exposure[:, rows], worth=worth)
            parts.append(part.over(members.shape, [mode]))
        others = [size for at, size in enumerate(shape) if at != mode]

        def joined(arrays: Sequence[Array]) -> Array:
            apart = [own.reshape(len(own), *others, *own.shape[2:]) for own in arrays]
            return np.stack(apart, mode + 1).reshape(len(arrays[0]), -1, *arrays[0].shape[2:])

        worths = [own.worth[None] for own in parts if own.worth is not None]
        sums, exposure = joined([own.sums for own in parts]), joined([own.exposure for own in parts])
        return replace(self, sums=sums, exposure=exposure, worth=joined(worths)[0] if worths else None)


class _Column(NamedTuple):
    """Where one date of some counts goes."""

    source: int
    column: int
    week: int
    slot: int
    day: date | None


Dates = tuple[date, ...]


def by_week(
    counts: Counts, earlier: Sequence[Counts], since: date | None, until: date | None
) -> tuple[list[Any], Weeks, Dates, Dates]:
    """With the labels, and the later and the earlier dates on which any of them is compared."""
    sources = [counts, *earlier]
    columns = _columns([own.period for own in sources], since, until)
    used = {own.source: sources[own.source] for own in columns}
    labels = list(dict.fromkeys(label for own in used.values() for label in own.labels))
    places = {label: place for place, label in enumerate(labels)}
    rows = {source: np.array([places[label] for label in own.labels], int) for source, own in used.items()}
    shape = (1 + max(own.week for own in columns), len(labels), 1, DAYS_A_WEEK if columns[0].day else 1)
    sums, exposure, squares = np.zeros(shape), np.zeros(shape), np.zeros(len(labels))
    are_seen = np.ones((len(columns), len(labels)), bool)
    for (source, column, week, slot, _), seen in zip(columns, are_seen, strict=True):
        own, at = sources[source], rows[source]
        if own.observed is not None:
            observed = np.broadcast_to(own.observed, own.sums.shape)[:, column]
            seen[:], seen[at] = observed.any(), observed
        values, worth = own.sums[:, column] * seen[at], 1.0 if own.squares is None else own.squares
        sums[week, at, 0, slot] += values
        exposure[week, :, 0, slot] += seen
        squares[at] += worth[:, column] * seen[at] if isinstance(worth, np.ndarray) else worth * values
    is_amount = any(own.squares is not None for own in used.values())
    worths = worth_of(sums.sum(axis=(0, 2, 3)), squares)[:, None] if is_amount else None
    weeks = Weeks(sums, exposure, worths, *_slacks(used, columns, rows, sums.sum(axis=(0, 2))))
    is_shared, dates = (exposure[0] * exposure[1:].sum(axis=0))[:, 0] > 0, (set[date](), set[date]())
    for (source, _, week, slot, day), seen in zip(columns, are_seen, strict=True):
        if day and (is_shared[:, slot] & seen).any():
            dates[week > 0].add(day)
            if day in sources[source].period.uncounted:
                raise CannotTell(
                    f"an earlier release dropped the incomplete rows of {day} without counting them; "
                    "add that day's files to a new dataset, or compare later weeks"
                )
    return labels, weeks, tuple(sorted(dates[0])), tuple(sorted(dates[1]))


def _slacks(
    used: Mapping[int, Counts], columns: Sequence[_Column], rows: Mapping[int, Array], sums: Array
) -> tuple[Slack, Slack]:
    """Of rises and of falls. `sums` are by label and slot."""
    days, incomplete, erased, dimmed = sides = np.zeros((4, 2, sums.shape[1]))
    for source, _, week, slot, day in columns:
        own = used[source].period
        lacking, gone = (own.incomplete.get(day, 0), own.erased / DAYS_A_WEEK) if day else (0, own.erased)
        sides[:, min(week, 1), slot] += 1, lacking, gone, own.dimmed.get(day, 0)
    scales, parts = days[0] / days[1].clip(1), sums / sums.sum(axis=1, keepdims=True).clip(TINY)
    now, before = (parts @ own[:, None] for own in dimmed / days.clip(1))
    more = float(incomplete[0] @ (days[1] > 0) - incomplete[1] @ scales)
    undated, *others = (own.period.undated for own in used.values())
    elsewhere = sum(others) / (len(others) or 1)
    shared = undated * (undated == elsewhere)  # Both were read from one input, so they may be either's.
    lost = max(more + max(undated - elsewhere, shared), 0) + float(erased[1] @ scales)
    found = max(elsewhere - undated, shared) if others else undated / max(own.week for own in columns)
    # A card's count is known only for a whole period, so all of it may lie on either side of that.
    most, past = np.zeros((max(used) + 1, len(sums) + 1, 1)), [own.source for own in columns if own.week]
    for source, at in rows.items():
        most[source, at, 0], most[source, -1] = used[source].busiest, used[source].busiest_card
    left = most[sorted(set(past))].sum(axis=0) * (len(columns) / len(past) - 1)
    rise = Slack(max(found - more, 0), before, most[0, :-1], most[0, -1].item())
    return rise, Slack(lost, now, left[:-1], left[-1].item())


def worth_of(sums: Array, squares: Array) -> Array:
    """A sum of random amounts varies as a count of events does that are each worth Σv² / Σv."""
    common = squares.sum() / sums.sum() if squares.any() else 1.0
    return np.asarray(np.divide(squares, sums, out=np.full(sums.shape, common), where=squares * sums > 0))


def are_apart(rates: Array, others: Array) -> Array:
    low, high = np.minimum(rates, others), np.maximum(rates, others)
    return np.asarray((high > UNUSUAL * low) & (high - low > 5 * np.sqrt(high + low)))


def are_unusual(rates: Array) -> Array:
    """Where three periods or more along the first axis are not NaN: those far from their median."""
    is_seen, is_far = ~np.isnan(rates), are_apart(rates, median_of(rates, 0))
    return np.asarray(is_far & (is_seen & ~is_far).any(axis=0) & (is_seen.sum(axis=0) >= 3))


def week_numbers(periods: Sequence[Period], since: date, until: date) -> list[dict[date, int]]:
    """Of each period's compared dates: 0 on the later side, and from 1 on the week, counted backwards.

    The later side is of the first period. An earlier date is of the first that has it.
    """
    known = [(day, source) for source, own in enumerate(periods) for day in own.dates][::-1]
    before, end = {day: source for day, source in known if day < since}, since - timedelta(1)
    if periods[-1].is_whole or not before:  # Such as another network's rows of the same dates.
        before = {day: source for day, source in known if source}
        end = max(before, default=end)
    ages = {day: (end - day).days // DAYS_A_WEEK for day in sorted(before)}
    most = None if periods[-1].is_whole else max(MOST_WEEKS, (until - since).days // DAYS_A_WEEK + 1)
    weeks = {age: week for week, age in enumerate(sorted(set(ages.values()))[:most], 1)}
    found = [
        {day: weeks[age] for day, age in ages.items() if age in weeks and before[day] == source}
        for source in range(len(periods))
    ]
    found[0] |= dict.fromkeys((day for day in periods[0].dates if since <= day <= until), 0)
    return found


def _columns(periods: Sequence[Period], since: date | None, until: date | None) -> list[_Column]:
    """Without dates, each period is taken to be as long as the others."""
    if not all(own.dates for own in periods):
        if since or until or len(periods) < 2 or any(own.dates for own in periods):
            raise CannotTell(
                "a period has no dates, so its days cannot be matched; fit a mode of time in both"
            )
        return [_Column(source, 0, source, 0, None) for source in range(len(periods))]
    last = until or max(periods[0].dates)
    first = since or last - timedelta(DAYS_A_WEEK - 1)
    columns = [
        _Column(source, column, weeks[day], day.weekday(), day)
        for source, weeks in enumerate(week_numbers(periods, first, last))
        for column, day in enumerate(periods[source].dates)
        if day in weeks
    ]
    if not (after := {own.slot for own in columns if not own.week}):
        raise CannotTell(f"there is no whole day from {first} to {last}; name a period that has one")
    if not any(own.week and own.slot in after for own in columns):
        raise CannotTell(
            f"nothing before {first} has the weekdays of the period from then to {last}; "
            "fit two weeks or more, or start from an earlier week's result"
        )
    return columns
