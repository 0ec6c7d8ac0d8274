"""The division of observed counts among components whose patterns are held fixed.

The sums have no riders, so a cell of their tables is divided by the components' shares of its rate. Patterns
that overlap then take some of each other's counts. One linear solve for each week undoes that: it is a step
of Fisher scoring from the earlier weeks' division. See journal/sums-in-results.md.

Rules:
- Where cells have gained far more than the patterns' growth gives, the excess is set apart as a new pattern.
- Cells that have lost far more, as at a closed station, count for their own components and move no others.
"""

import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from elastic_cp.client.changes.comparison import FALSE_ALARMS
from elastic_cp.client.changes.variation import TELLING, deviates, least_score
from elastic_cp.client.changes.verdict import judge
from elastic_cp.client.changes.weeks import Weeks
from elastic_cp.client.results.sides import Kept, Sides
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, WORKDAYS
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, WHOLE_INPUT, Axes, Table

MOST_SHARES = 1 << 22
"""Of a table: a week's cells times the rank. A larger one is summed over some of its axes."""
FAR, FAR_DEVIATES, ROUNDS = 2.0, 6.0, 4
"""Cells are off the patterns if they are off by this factor, and by so many standard deviations."""
LEAST_NEW = 0.005
"""Of the counts, for a new pattern."""
LEAST_MOVED = 0.1
"""Of a component's counts on both sides, for another pattern."""
MOST_LABELS, MOST_WEEKS = 256, 4
"""For telling that a pattern has changed. More labels are dealt into so many bins."""
_FLOOR, _MEDIAN_SQUARE = 1e-4, 0.455


class Patterns(NamedTuple):
    """One result's, on the labels of some sums. An axis that it lacks says nothing of a component."""

    weights: Array
    times: Array
    """(weekdays, hours of the day, rank)"""
    rows: Mapping[str, Array]


class Divided(NamedTuple):
    sums: Array
    """(rank, columns)"""
    variances: Array
    observed: Array
    covered: Array
    """By component, the part of its usual count that the later side observed, and the earlier one too."""
    unexplained: float
    """The later side's counts in new patterns."""
    is_changed: Array

    def scaled(self, columns: Array, weights: Array) -> "Divided":
        """So that these columns have the `weights` that their riders give, if both count the same rows."""
        own = self.sums[:, columns].sum(axis=1)
        if not (len(weights) and own.all() and np.isclose(own.sum(), weights.sum(), rtol=LEAST_NEW)):
            return self
        scales = (weights / own)[:, None]
        scales = scales * self.sums.sum(axis=0) / (scales * self.sums).sum(axis=0).clip(1e-30)
        return self._replace(sums=self.sums * scales, variances=self.variances * scales**2)


@dataclass(frozen=True)
class _Cells:
    axes: Axes
    kept: Kept
    shares: Array
    """(slots, cells, rank)"""
    counts: Array
    """(weeks, slots, cells)"""
    times: Array
    """(weeks, slots): how many days were observed."""
    usual: Array
    """(slots, cells): the earlier side's mean."""

    @staticmethod
    def of(sides: Sides, table: Table, patterns: Sequence[Patterns]) -> "_Cells":
        kept, weeks = sides.kept(table), int(sides.weeks.max()) + 1
        counts = np.zeros((weeks, DAYS_A_WEEK, kept.values[0].size))
        times = np.zeros((weeks, DAYS_A_WEEK))
        for week, slot, values, is_observed in zip(
            sides.weeks, sides.slots, kept.values, kept.observed, strict=True
        ):
            counts[week, slot] += values.ravel()
            times[week, slot] += is_observed
        is_shared = (times[0] > 0) & times[1:].any(axis=0)
        counts, times = counts * is_shared[:, None], times * is_shared
        hours = sides.sums.labels[HOUR].values if HOUR in table.axes else None
        rates = sum(_rates(own, table.axes, hours) for own in patterns)
        shares = np.broadcast_to(
            rates / np.sum(rates, -1, keepdims=True), (*kept.is_common.shape, len(patterns[0].weights))
        )
        usual = counts[1:].sum(axis=0) / times[1:].sum(axis=0).clip(1)[:, None]
        return _Cells(table.axes, kept, shares.reshape(*usual.shape, -1), counts, times, usual)

    def due(self, growth: Array) -> Array:
        """What the later side's cells have if the components have grown so."""
        return np.asarray(self.usual * self.times[0][:, None] * (self.shares @ growth))

    def attributed(self, counts: Array) -> Array:
        """From (any, slots, cells) to (any, slots, rank)."""
        return np.asarray((counts.transpose(1, 0, 2) @ self.shares).transpose(1, 0, 2))


def _rates(patterns: Patterns, axes: Axes, hours: Array | None) -> Array:
    """(weekdays, *the table's other axes, rank)"""
    rates = patterns.times.sum(axis=1) if hours is None else patterns.times[:, hours]
    rates = _floored(rates) * patterns.weights
    for axis in (axis for axis in axes if axis not in TIME):
        rates = rates[..., None, :] * (_floored(patterns.rows[axis]) if axis in patterns.rows else 1.0)
    return np.asarray(rates)


def _floored(rows: Array) -> Array:
    """A fit leaves exact zeros, and a cell that no component has is divided among all."""
    return np.asarray(rows + _FLOOR * rows.mean(axis=-1, keepdims=True) + 1e-12)


def divided(
    sides: Sides, patterns: Sequence[Patterns], worth: float, tables: int, uncounted: float
) -> Divided:
    """The rates of several `patterns` are added. `worth` is an event's, and `tables` is `compare`'s.

    A card that nobody has counted may have so many `uncounted` events.
    """
    rank = len(patterns[0].weights)
    parts = sorted(
        (_Cells.of(sides, own, patterns) for own in _tables(sides, rank)), key=lambda own: -own.counts.sum()
    )
    main, signs = parts[0], [np.zeros(own.usual.shape, np.int8) for own in parts]
    growth, variances = _solved(parts, signs, worth)
    for number in range(ROUNDS):  # A new pattern first shows as growth, beside which the rest seems shut.
        found = [_off_the_patterns(own, growth[0], worth).clip(-bool(number)) for own in parts]
        if number and all(map(np.array_equal, found, signs)):
            break
        if any(own.any() for own in (*found, *signs)):
            growth, variances = _solved(parts, signs := found, worth)
    usual = np.einsum("ws,sr->wr", main.times, main.attributed((main.usual * (signs[0] == 0))[None])[0])
    fitting = main.attributed(main.counts * (signs[0] == 0)).sum(axis=1)
    scales = np.divide(growth * usual, fitting, out=np.zeros(fitting.shape), where=fitting > 0)
    due = main.due(growth[0]) * (signs[0] > 0)
    new = float((main.counts[0] * (signs[0] > 0) - due).sum())
    one_card = uncounted * worth + sum(
        own.get(WHOLE_INPUT, {}).get(WHOLE_INPUT, 0.0) for own in sides.busiest
    )
    new *= bool(new >= LEAST_NEW * main.counts[0].sum() + one_card)
    sums = np.zeros((len(sides.weeks), rank))
    for slot in np.flatnonzero(main.times[0]):
        own, sign = sides.slots == slot, signs[0][slot]
        values = main.kept.values[own].reshape(-1, len(sign))
        sums[own] = (values * (sign == 0)) @ main.shares[slot] * scales[sides.weeks[own]]
        is_new = ((sides.weeks == 0) & main.kept.observed)[own, None] & (sign > 0) & bool(new)
        sums[own] += (
            np.where(is_new, due[slot] / main.times[0, slot], values * (sign != 0)) @ main.shares[slot]
        )
    inflation = np.average((variances * usual).clip(worth), axis=0, weights=main.times.sum(axis=1) + 1e-9)
    return Divided(
        sums.T,
        sums.T * inflation[:, None],
        np.broadcast_to(main.kept.observed, sums.T.shape),
        _covered(sides, main),
        new,
        _changed(parts, growth, worth, tables, one_card),
    )


def _tables(sides: Sides, rank: int) -> list[Table]:
    sizes = sides.sums.sizes | {DAY: DAYS_A_WEEK}
    wanted: list[Axes] = [(DAY, axis) for axis in sizes if axis != DAY]
    for own in sides.sums.tables:
        modes = [axis for axis in own.axes if axis not in TIME]
        finer = [own.axes, (DAY, *modes), *((*TIME, mode) for mode in modes)]
        wanted += [
            axes for axes in finer if rank * np.prod([sizes.get(axis, 1) for axis in axes]) <= MOST_SHARES
        ]
    return list(sides.sums.only(wanted or [(DAY,)]).tables)


def _solved(parts: Sequence[_Cells], signs: Sequence[Array], worth: float) -> tuple[Array, Array]:
    """Each week's growth of each component since the earlier side's mean, and its variance.

    Components that the tables hardly tell apart get the common growth, and an error as large as themselves.
    """
    information: Array = np.zeros(())
    counts: Array = np.zeros(())
    for own, sign in zip(parts, signs, strict=True):
        by_slot = (own.shares * (own.usual * (sign == 0))[..., None]).transpose(0, 2, 1) @ own.shares
        information = information + np.tensordot(own.times, by_slot, 1)
        counts = counts + own.attributed(own.counts * (sign == 0)).sum(axis=1)
    # Several tables count the same rows.
    noise = worth * len(parts)
    common = counts.sum(axis=1) / information.sum(axis=(1, 2)).clip(1e-9)
    inverse = np.linalg.inv(information / noise + np.eye(counts.shape[1]))
    growth = np.einsum("wrs,ws->wr", inverse, counts / noise + common[:, None])
    return growth.clip(0), np.einsum("wrr->wr", inverse)


def _off_the_patterns(cells: _Cells, growth: Array, worth: float) -> Array:
    """By slot and cell, 1 where it has gained and -1 where it has lost.

    Cells are judged together: those of two labels on workdays or at the weekend, and then a label's others.
    """
    shape, axes = cells.kept.is_common.shape, range(1, len(cells.axes))
    seen = cells.counts[0].reshape(shape) / worth
    due = cells.due(growth).reshape(shape) / worth
    times = np.array(cells.times[1:].sum() / max(cells.times[0].sum(), 1))
    pairs = itertools.product(itertools.combinations(axes, 2), (slice(WORKDAYS), slice(WORKDAYS, None)))
    groups: list[tuple[tuple[int, ...], slice]] = [*pairs, *(((axis,), slice(None)) for axis in axes)]
    signs = np.zeros(shape, np.int8)
    for own, slots in groups:
        others = tuple(axis for axis in range(len(shape)) if axis not in own)
        after, before = ((each * (signs == 0))[slots].sum(others, keepdims=True) for each in (seen, due))
        squares = deviates(after, before, times) ** 2
        telling = squares[before >= TELLING]
        dispersion = max(1.0, np.median(telling) / _MEDIAN_SQUARE) if len(telling) >= TELLING else 1.0
        is_far = squares > FAR_DEVIATES**2 * dispersion
        sign = is_far * ((after > FAR * before).astype(np.int8) - (FAR * after < before))
        signs[slots] = np.where(signs[slots] == 0, sign, signs[slots])
    return signs.reshape(cells.usual.shape)


def _covered(sides: Sides, main: _Cells) -> Array:
    """A cell that no week observed is taken to have had what the patterns give it."""
    table = sides.sums.table(*main.axes)
    assert table
    is_known = np.ones(table.values.shape, bool) if table.unknown is None else ~table.unknown
    usual, days = (
        np.zeros(main.usual.shape),
        np.bincount(sides.slots[sides.weeks == 0], minlength=DAYS_A_WEEK),
    )
    seen = np.zeros(usual.shape)
    for slot in np.unique(sides.slots):
        own = sides.slots == slot
        later, earlier = is_known[own & (sides.weeks == 0)], is_known[own & (sides.weeks > 0)]
        seen[slot] = (later.sum(axis=0) * earlier.any(axis=0)).ravel()
        usual[slot] = (
            (table.values[own] * is_known[own]).sum(axis=0) / is_known[own].sum(axis=0).clip(1)
        ).ravel()
    if sides.since and sides.until:
        days = np.bincount(
            np.arange(sides.since.toordinal() - 1, sides.until.toordinal()) % DAYS_A_WEEK,
            minlength=DAYS_A_WEEK,
        )
    kept, whole = main.attributed(np.array([usual * seen, usual * days[:, None]])).sum(axis=1)
    return np.asarray(kept / whole.clip(1e-9))


def _changed(parts: Sequence[_Cells], growth: Array, worth: float, tables: int, one_card: float) -> Array:
    """By component, whether its counts lie on other labels or hours than in the earlier weeks.

    A fit follows its own rows' noise by about a count for each label, so more than that must have moved,
    beside what `one_card` can have.
    """
    sizes = {
        axis: size for own in parts for axis, size in zip(own.axes, own.kept.is_common.shape, strict=True)
    }
    fitted = sum(size * (DAYS_A_WEEK if axis == HOUR else 1) for axis, size in sizes.items() if axis != DAY)
    is_changed, judged = np.zeros(growth.shape[1], bool), {DAY}
    for cells in parts:
        slots = cells.times[0] > 0
        weeks = [week for week, own in enumerate(cells.times) if own[slots].all()][: 1 + MOST_WEEKS]
        if len(weeks) < 2 or not slots.any() or judged.issuperset(cells.axes):
            continue
        axes = {axis: at for at, axis in enumerate(cells.axes) if axis not in judged}
        judged.update(axes)
        sums: dict[str, list[Array]] = {axis: [] for axis in axes}
        lengths = np.array([cells.times[week][slots].min() for week in weeks])
        for week, length in zip(weeks, lengths, strict=True):
            shares = cells.shares * (growth[week] + _FLOOR)
            counts = cells.counts[week] * (length / cells.times[week].clip(1))[:, None] / shares.sum(axis=-1)
            own = np.einsum("sc,scr->cr", counts, shares).reshape(*cells.kept.is_common.shape[1:], -1)
            for axis, at in axes.items():
                sums[axis].append(_binned(own.sum(tuple(n for n in range(own.ndim - 1) if n != at - 1))))
        for own in sums.values():
            by_week = np.array(own)[..., None] / worth
            found = judge(Weeks(by_week, (lengths / lengths[0]).reshape(-1, 1, 1, 1)))
            is_far = np.abs(found.relative) >= least_score(FALSE_ALARMS / tables / by_week[0].size)
            usual = found.before * found.level
            # Among a few labels, one that comes or goes would pass for their ordinary spread.
            is_apart = np.maximum(found.after, usual) > FAR**2 * np.minimum(found.after, usual)
            is_far |= is_apart & (np.abs(found.pair.deviates(found.level)) > FAR_DEVIATES)
            moved = (np.abs(found.after - usual) * is_far).sum(axis=0)
            is_changed |= moved > LEAST_MOVED * (found.after + usual).sum(axis=0) + fitted + one_card / worth
    return is_changed


def _binned(rows: Array) -> Array:
    if len(rows) <= MOST_LABELS:
        return rows
    return np.asarray(
        np.pad(rows, [(0, -len(rows) % MOST_LABELS), (0, 0)])
        .reshape(-1, MOST_LABELS, rows.shape[1])
        .sum(axis=0)
    )
