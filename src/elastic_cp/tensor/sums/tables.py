"""Marginal tables of the fitted rows, and how the tables of several blocks are added up.

Rules:
- An axis is the day, the hour of the day, or a mode that is not made from the dated column.
- A table holds the exact sum of the rows in each of its cells. Which tables there are depends only on sizes.
- Whatever is planned for larger axes can be summed from what is planned for smaller ones, so blocks need not
  agree on a plan.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import Labels, merged_labels

DAY, HOUR = TIME = "%day", "%hour"
"""Their labels are days from 1970 and hours from midnight, in rising order. Undated rows have neither."""

MOST_CELLS, MOST_HOURLY_CELLS = 1 << 23, 1 << 20
"""Of one table. A full window of 12,000 stations and nine fares has 6 million cells without its hours."""
USUAL_BLOCKS = 32
"""Every block sends its tables, so with more of them a table of several modes must be smaller."""

Axes = tuple[str, ...]
Busiest = dict[str, dict[str, float]]
"""By axis and label, the most that one very busy card has in the whole period. See `busiest.py`."""
WHOLE_INPUT = "%all"
"""The axis and the label under which `Busiest` has such a card's total."""


class Table(msgspec.Struct, frozen=True, eq=False):
    axes: Axes
    values: np.ndarray
    unknown: np.ndarray | None = None
    """The cells that an outage touched, so that their sums are not whole. Only a result marks them."""

    def over(self, axes: Axes) -> "Table":
        """Summed over its other axes, with these in the order given."""
        others = tuple(at for at, axis in enumerate(self.axes) if axis not in axes)
        order = [[axis for axis in self.axes if axis in axes].index(axis) for axis in axes]
        values = np.asarray(self.values.sum(others, _type_of_sums(self.values))) if others else self.values
        unknown = None if self.unknown is None else np.asarray(self.unknown.any(others)).transpose(order)
        return Table(axes, values.transpose(order), unknown)

    def are_used(self, axis: str) -> Array:
        """Whether each label of the axis has a cell that is not zero."""
        at, shape = self.axes.index(axis), self.values.shape
        cells = self.values.reshape(math.prod(shape[:at]), math.prod(shape[at:])).any(axis=0)
        return np.asarray(cells.reshape(shape[at], math.prod(shape[at + 1 :])).any(axis=1))

    def taken(self, axis: str, rows: Array) -> "Table":
        if axis not in self.axes:
            return self
        at = self.axes.index(axis)
        unknown = None if self.unknown is None else self.unknown.take(rows, at)
        return Table(self.axes, self.values.take(rows, at), unknown)

    def spread(self, axis: str, rows: Array, size: int) -> "Table":
        """With the axis's labels at these rows of so many. The others are zero, and unknown where all are."""
        if axis not in self.axes or np.array_equal(rows, np.arange(size)):
            return self
        at = self.axes.index(axis)

        def wider(cells: Array) -> Array:
            whole = np.zeros((*cells.shape[:at], size, *cells.shape[at + 1 :]), cells.dtype)
            if cells is self.unknown and axis != DAY:
                whole |= cells.all(at, keepdims=True)
            np.moveaxis(whole, at, 0)[rows] = np.moveaxis(cells, at, 0)
            return whole

        return Table(self.axes, wider(self.values), None if self.unknown is None else wider(self.unknown))


class Sums(msgspec.Struct, frozen=True, eq=False):
    labels: dict[str, Labels]
    """By axis, in the order in which every table has its axes."""
    tables: tuple[Table, ...]
    withheld: dict[str, float] = {}
    """By axis, the sum over the labels that were taken out, which tells them from labels without rows."""
    busiest: Busiest = {}
    dimmed: dict[int, float] = {}
    """By day, or under 0 without days: the part of any label's count that unmarked outages may have taken."""

    @staticmethod
    def of(labels: Mapping[str, Labels], tables: Iterable[Table]) -> "Sums":
        """Without the tables that follow from others, and the labels that no table needs."""
        by_axes = {table.axes: table for table in tables}
        kept = tuple(by_axes[axes] for axes in _widest(by_axes))
        return Sums({axis: own for axis, own in labels.items() if any(axis in t.axes for t in kept)}, kept)

    @property
    def sizes(self) -> dict[str, int]:
        return {axis: len(labels) for axis, labels in self.labels.items()}

    def table(self, *axes: str) -> Table | None:
        """From the smallest table that has these axes, if any has. One that `is_whole` comes first."""
        fitting = [table for table in self.tables if set(axes).issubset(table.axes)]
        fitting.sort(
            key=lambda table: (bool(self.withheld.keys() & {*table.axes} - {*axes}), table.values.size)
        )
        return fitting[0].over(axes) if fitting else None

    def is_whole(self, *axes: str) -> bool:
        """Whether some table gives these axes without a sum over one that lacks withheld labels."""
        others = (set(own.axes).difference(axes) for own in self.tables if set(axes).issubset(own.axes))
        return any(own.isdisjoint(self.withheld) for own in others)

    def over(self, *axes: str) -> Array | None:
        table = self.table(*axes)
        return None if table is None else table.values.astype(np.float64, copy=False)

    def taken(self, axis: str, rows: Array) -> "Sums":
        """With only these labels of an axis. A table without that axis still counts the others."""
        if np.array_equal(rows, np.arange(len(self.labels[axis]))):
            return self
        labels = self.labels | {axis: self.labels[axis].take(rows)}
        return replace(self, labels=labels, tables=tuple(table.taken(axis, rows) for table in self.tables))

    def lacking(self, are_gone: Callable[[str, Labels], Array]) -> "Sums":
        """Without those of each mode's labels that are private or erased. It is itself if there are none."""
        sums = self
        for mode in (axis for axis in self.labels if axis not in TIME):
            if (is_gone := are_gone(mode, self.labels[mode])).any() and (own := self.over(mode)) is not None:
                withheld = sums.withheld.get(mode, 0.0) + float(np.abs(own[is_gone]).sum())
                sums = sums.taken(mode, np.flatnonzero(~is_gone))
                kept = set(sums.labels[mode].as_text().to_list()) if mode in sums.busiest else set()
                busiest = {
                    axis: {label: most for label, most in its.items() if axis != mode or label in kept}
                    for axis, its in sums.busiest.items()
                }
                sums = replace(sums, withheld=sums.withheld | {mode: withheld}, busiest=busiest)
        return sums

    def among(self, labels: Mapping[str, Labels], places: Mapping[str, Array] | None = None) -> "Sums":
        """With these labels on some of its axes. They must include its own, which are at the `places`."""
        tables = self.tables
        for axis in (axis for axis in labels if axis in self.labels):
            rows = places[axis] if places else self.labels[axis].positions_in(labels[axis])
            tables = tuple(table.spread(axis, rows, len(labels[axis])) for table in tables)
        return replace(
            self, labels={axis: labels.get(axis, own) for axis, own in self.labels.items()}, tables=tables
        )

    def without(self, axes: Iterable[str]) -> "Sums":
        """Summed over these axes."""
        gone = set(axes)
        return self.only([tuple(axis for axis in table.axes if axis not in gone) for table in self.tables])

    def only(self, wanted: Iterable[Axes]) -> "Sums":
        """With those of these tables that follow from its own."""
        possible = [axes for axes in wanted if any(set(axes).issubset(own.axes) for own in self.tables)]
        sums = Sums.of(self.labels, filter(None, (self.table(*axes) for axes in _widest(possible))))
        return replace(
            sums,
            withheld={axis: own for axis, own in self.withheld.items() if axis in sums.labels},
            busiest={axis: own for axis, own in self.busiest.items() if axis in (*sums.labels, WHOLE_INPUT)},
            dimmed=self.dimmed,
        )

    def used(self) -> "Sums":
        """Without the labels whose cells are all zero."""
        sums = self
        for axis in self.labels:
            tables = sorted((own for own in sums.tables if axis in own.axes), key=lambda own: own.values.size)
            # Signed values may cancel in one table and not in another.
            asked = tables[:1] if _are_counts(tables[0].values) else tables
            sums = sums.taken(axis, np.flatnonzero(np.any([own.are_used(axis) for own in asked], axis=0)))
        return sums

    def narrowed(self) -> "Sums":
        """With counts in the smallest type that holds them."""

        def narrow(cells: Array) -> Array:
            return cells.astype(np.min_scalar_type(cells.max(initial=0))) if _are_counts(cells) else cells

        return replace(self, tables=tuple(replace(own, values=narrow(own.values)) for own in self.tables))


def _are_counts(cells: Array) -> bool:
    return bool(cells.dtype.kind == "u")


def _type_of_sums(*addends: Array) -> type[np.generic]:
    return np.uint64 if all(map(_are_counts, addends)) else np.float64


def planned(sizes: Mapping[str, int], blocks: int = 1, has_outages: bool = True) -> list[Axes]:
    """The finest tables of axes that have these sizes.

    A table of all modes leaves a dark station out of the fares too, so it may be larger beside outages.
    """
    time, modes = tuple(axis for axis in TIME if axis in sizes), [axis for axis in sizes if axis not in TIME]
    day, hour, share = time[:1], time[1:], min(1.0, USUAL_BLOCKS / blocks)
    joint = MOST_CELLS if has_outages else MOST_HOURLY_CELLS
    limits = [((*time, *modes), share * MOST_HOURLY_CELLS), ((*day, *modes), share * joint)]
    for mode in modes:
        limits += [((*time, mode), share * MOST_HOURLY_CELLS), ((*hour, mode), MOST_HOURLY_CELLS)]
        limits += [((*day, mode), MOST_CELLS), ((mode,), MOST_CELLS)]
    limits += [(time, MOST_CELLS), ((), 1)]
    return _widest(axes for axes, most in limits if math.prod(sizes[axis] or 1 for axis in axes) <= most)


def _widest(tables: Iterable[Axes]) -> list[Axes]:
    distinct = list(dict.fromkeys(tables))
    return [axes for axes in distinct if not any(set(axes) < set(other) for other in distinct)]


def total(parts: Iterable[Sums], blocks: int = 1) -> Sums:
    """Of one part or more, which are added in the order given. It holds only one of them at a time."""
    coming = iter(parts)
    whole = next(coming)
    for part in coming:
        one, other = aligned(whole, part, blocks)
        tables, busiest = (
            tuple(map(_added, one.tables, other.tables)),
            merged(one.busiest, other.busiest, max),
        )
        whole = Sums(one.labels, tables, one.withheld | other.withheld, busiest, one.dimmed | other.dimmed)
    return whole


def merged(one: Busiest, other: Busiest, join: Callable[[float, float], float]) -> Busiest:
    """The two figures of each label, joined. One that is absent is 0."""
    pairs = {axis: (one.get(axis, {}), other.get(axis, {})) for axis in one | other}
    return {
        axis: {label: join(own.get(label, 0.0), its.get(label, 0.0)) for label in own | its}
        for axis, (own, its) in pairs.items()
    }


def aligned(one: Sums, other: Sums, blocks: int | None = None) -> tuple[Sums, Sums]:
    """With the labels of both, and the tables that both can give. With `blocks`, only those of a plan."""
    axes = [axis for axis in one.labels if axis in other.labels]
    labels, own, its = dict[str, Labels](), dict[str, Array](), dict[str, Array]()
    for axis in axes:
        labels[axis], (own[axis], its[axis]) = _union(axis, [one.labels[axis], other.labels[axis]])
    wanted = [tuple(axes)]
    plans = [[table.axes for table in own.tables] for own in (one, other)]
    for plan in plans + ([planned({axis: len(labels[axis]) for axis in axes}, blocks)] if blocks else []):
        wanted = _widest(tuple(axis for axis in each if axis in theirs) for each in wanted for theirs in plan)
    return one.only(wanted).among(labels, own), other.only(wanted).among(labels, its)


def _added(one: Table, other: Table) -> Table:
    kind = _type_of_sums(one.values, other.values)
    marks = [own.unknown for own in (one, other) if own.unknown is not None]
    values = np.asarray(np.add(one.values, other.values, dtype=kind))
    return Table(one.axes, values, np.any(marks, axis=0) if marks else None)


def joined(axis: str, lists: Sequence[Labels]) -> Labels:
    """Each label once, in an order that does not depend on that of the lists."""
    return _union(axis, lists)[0]


def _union(axis: str, lists: Sequence[Labels]) -> tuple[Labels, list[Array]]:
    """With the places of each list's labels."""
    if all(own.equals(lists[0]) for own in lists[1:]):
        return lists[0], [np.arange(len(lists[0]))] * len(lists)
    if any(own.text is not None for own in lists):
        lists = [own.as_text() for own in lists]
    if axis in TIME:
        values, rows = np.unique(Labels.concatenate(lists).values, return_inverse=True)
        labels = Labels(values)
    else:
        labels, rows = merged_labels(lists)
    return labels, np.split(rows, np.cumsum(list(map(len, lists[:-1]))))
