"""Joins a label that has ended with one that took its place, so that a new name is no new pattern."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.changes.verdict import MANY_LABELS
from elastic_cp.client.results.division import FAR, LEAST_NEW, Patterns
from elastic_cp.client.results.sides import Sides
from elastic_cp.model.block import Array
from elastic_cp.tensor.sums.tables import DAY, TIME, Table

LEAST_OVERLAP = 0.9
"""Bhattacharyya's coefficient of the two labels' hours, and of their labels in each other mode."""


def joined(sides: Sides, patterns: Sequence[Patterns]) -> tuple[Sides, Sequence[Patterns]]:
    """The new label's counts and rows go to the old one. A few labels, such as fares, are left alone."""
    for axis in (axis for axis, size in sides.sums.sizes.items() if axis not in TIME and size >= MANY_LABELS):
        for old, new in _successions(sides, axis):

            def moved(cells: Array, at: int, old: int = old, new: int = new) -> Array:
                cells = np.moveaxis(cells.astype(bool if cells.dtype == bool else float), at, 0)
                cells[old], cells[new] = cells[old] + cells[new], 0
                return np.moveaxis(cells, 0, at)

            def with_one(table: Table, axis: str = axis) -> Table:
                at = table.axes.index(axis)
                unknown = None if table.unknown is None else moved(table.unknown, at)
                return Table(table.axes, moved(table.values, at), unknown)

            tables = tuple(with_one(own) if axis in own.axes else own for own in sides.sums.tables)
            sides = dataclasses.replace(sides, sums=replace(sides.sums, tables=tables))
            patterns = [
                own._replace(rows={**own.rows, axis: moved(own.rows[axis], 0)}) if axis in own.rows else own
                for own in patterns
            ]
    return sides, patterns


def _successions(sides: Sides, axis: str) -> list[tuple[int, int]]:
    """The new one begins once the old has ended, is about as busy, and is used in the same way."""
    if (table := sides.sums.table(DAY, axis)) is None:
        return []
    order = np.argsort(np.array(sides.dates)) if sides.dates else slice(None, None, -1)
    by_day = table.values[order].astype(float)
    is_open = by_day > 0
    if table.unknown is not None:  # An outage is no end, but one of most labels shows none of them to exist.
        is_open |= (table.unknown & (table.unknown.mean(axis=1, keepdims=True) <= 0.5))[order]
    first, last = is_open.argmax(axis=0), len(by_day) - 1 - is_open[::-1].argmax(axis=0)
    rates, margin = by_day.sum(axis=0) / (last - first + 1), len(by_day) > 2
    is_notable = rates >= LEAST_NEW / FAR**2 * by_day.sum() / len(by_day)
    olds, news = (np.flatnonzero(is_notable & own) for own in (last < len(by_day) - 1, first > 0))
    is_like = (
        (last[olds, None] < first[news] + margin)
        & (first[olds, None] < first[news])
        & (last[olds, None] < last[news])
    )
    overlaps = 1.0 * (is_like & (np.abs(np.log(rates[olds, None] / rates[news])) < np.log(FAR**2)))
    for other in sides.sums.labels.keys() - {DAY, axis} if overlaps.any() else ():
        if (uses := sides.sums.over(axis, other)) is not None:
            roots = np.sqrt(uses / uses.sum(axis=1, keepdims=True).clip(1e-30))
            overlaps = np.minimum(overlaps, roots[olds] @ roots[news].T)
    found = []
    while overlaps.max(initial=0) >= LEAST_OVERLAP:
        old, new = np.unravel_index(overlaps.argmax(), overlaps.shape)
        overlaps[old], overlaps[:, new] = 0, 0
        found.append((int(olds[old]), int(news[new])))
    return sorted(found, key=lambda own: -first[own[1]])
