"""Rows counted by cell, in a dense table, which stands for them where no mode is long.

Rules:
- The table has an axis for each column that modes are made from, in any order. That of the dated column has
  hours, or quarters of an hour if a mode needs them, so the sums by day and hour follow from it too.
- Counts are whole numbers, so the order in which tables are added changes nothing.
- A table that is mostly empty travels as `SparseCounts`, at about two bytes for each cell that has rows.
- Tables with different labels are kept apart where their sum would be far larger than they are.
"""

import functools
import math
from collections.abc import Iterator, Sequence
from typing import TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.calendar import DayHours
from elastic_cp.tensor.days.hours import QUARTER_S, hours_of_quarters
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.layout.survey import Survey, survey
from elastic_cp.tensor.scatter.receipts import Unsent
from elastic_cp.tensor.source import Batch, Mode, Schema
from elastic_cp.tensor.sums.tables import joined

QUARTERS = "%quarter"
"""The dated column's axis. Its labels count quarters of an hour from 1970."""
CELLS_A_BATCH = 1 << 21
FEW_CELLS, MOST_ADDED_CELLS = 1 << 20, 1 << 27
"""A sum of tables may always have the first, and over the second only if a part has nearly as many."""
BYTES_A_STEP_WORTH = 4
"""Of a dense table. A step has only two, but takes longer to make and to add."""
_QUARTERS_AN_HOUR = 4


class SparseCounts(msgspec.Struct, frozen=True, eq=False, tag=True):
    labels: dict[str, Labels]
    steps: np.ndarray
    """Pairs of bytes: how many cells to move on, and what to add there."""
    largest: int
    unsent: Unsent

    def compact(self) -> "SparseCounts":
        return self

    def dense(self) -> "CellCounts":
        return total([self])


class CellCounts(msgspec.Struct, frozen=True, eq=False, tag=True):
    labels: dict[str, Labels]
    """By axis. Some may have no row."""
    counts: np.ndarray
    unsent: Unsent = Unsent()

    @property
    def largest(self) -> int:
        return int(self.counts.max(initial=0))

    def dense(self) -> "CellCounts":
        return self

    def compact(self) -> "Cells":
        """The form in which it is quickest to send."""
        counts, made = self.counts, np.zeros(1, np.int64)
        steps = np.empty((counts.nbytes // BYTES_A_STEP_WORTH, 2), np.uint8)
        call("counts_to_steps", counts, counts.itemsize, counts.size, steps, len(steps), made)
        return self if made[0] < 0 else SparseCounts(self.labels, steps[: made[0]], self.largest, self.unsent)

    def survey(self, schema: Schema) -> Survey:
        """Of its labels alone. A busy label has hardly more cells than any other, so none is heavy."""
        columns = [_labels_of(self.labels[axis_of(mode)], mode) for mode in schema.modes]
        found = survey(Batch(columns, np.ones(1, np.uint8)), schema)
        modes = tuple(replace(own.without_heavy(), texts=None) for own in found.modes)
        return replace(found, rows=int(self.counts.sum(dtype=np.int64)), modes=modes)

    def of_block(self, schema: Schema, grid: Grid, block: int) -> "CellCounts":
        """The cells that lie in one block of the grid."""
        labels, counts, parts = dict(self.labels), self.counts, np.unravel_index(block, grid.counts)
        for at, mode in enumerate(schema.modes):
            if grid.counts[at] > 1 and len(own := labels[axis := axis_of(mode)]):
                cells = Labels.from_arrow(_labels_of(own, mode)) if mode.time_part else own
                rows = np.flatnonzero(grid.parts(at, cells) == parts[at])
                labels[axis], counts = own.take(rows), counts.take(rows, list(labels).index(axis))
        return CellCounts(labels, counts, self.unsent)

    def batches(self, schema: Schema) -> Iterator[Batch]:
        """A row for each cell that is not empty, with its count as the value."""
        flat, axes = self.counts.reshape(-1), list(self.labels)
        by_code = [_labels_of(self.labels[axis_of(mode)], mode) for mode in schema.modes]
        dated_by = schema.dated_mode.name if schema.dated_mode else None
        for first in range(0, len(flat), CELLS_A_BATCH):
            if not len(cells := first + np.flatnonzero(flat[first : first + CELLS_A_BATCH] > 0)):
                continue
            codes, rest = dict[str, Array](), cells.astype(np.uint32 if len(flat) < 1 << 32 else np.int64)
            for axis, size in zip(reversed(axes), reversed(self.counts.shape), strict=True):
                outer = rest // size  # NumPy's % is several times slower.
                codes[axis], rest = (rest - size * outer).astype(np.int32), outer
            labels = [
                _taken(own, codes[axis_of(mode)]) for own, mode in zip(by_code, schema.modes, strict=True)
            ]
            timed = [mode.name for mode in schema.modes if mode.time_part]
            times = (self.labels[QUARTERS].values * QUARTER_S).take(codes[QUARTERS]) if timed else cells
            seconds = dict.fromkeys(timed, times)
            yield Batch(labels, flat.take(cells), seconds=seconds, dated_by=dated_by)

    def hours(self) -> DayHours:
        """Of a table that has dates."""
        at = list(self.labels).index(QUARTERS)
        rows = self.counts.sum(tuple(range(at)), np.int64) if at else self.counts
        rows = rows.sum(tuple(range(1, rows.ndim)), np.int64)
        return hours_of_quarters(self.labels[QUARTERS].values, rows, rows.astype(np.float64))


Cells: TypeAlias = CellCounts | SparseCounts


def axis_of(mode: Mode) -> str:
    return QUARTERS if mode.time_part else mode.source.lower()


def first_quarters(quarters: Array, modes: Sequence[Mode]) -> Array:
    """For each quarter of an hour, the one under which its rows are counted."""
    step = 1 if any(mode.time_part == "15min" for mode in modes) else _QUARTERS_AN_HOUR
    return np.asarray(quarters // step * step)


def totals(parts: Sequence[Cells]) -> Iterator[Cells]:
    """Tables with the rows of these, which have the same axes. That is one, unless it would be too large."""
    if len(parts) < 2:
        yield from parts
        return
    sizes = [math.prod(map(len, own.labels.values())) for own in parts]
    most = max(FEW_CELLS, 1.25 * max(sizes), min(2 * sum(sizes), MOST_ADDED_CELLS))
    if math.prod(map(len, (labels := _labels_of_all(parts)).values())) <= most:
        yield total(parts, labels)
    else:
        yield from totals(parts[: len(parts) // 2])
        yield from totals(parts[len(parts) // 2 :])


def _labels_of_all(parts: Sequence[Cells]) -> dict[str, Labels]:
    return {axis: joined(axis, [part.labels[axis] for part in parts]) for axis in parts[0].labels}


def total(parts: Sequence[Cells], labels: dict[str, Labels] | None = None) -> CellCounts:
    """One table of any size, with the `labels` of all."""
    labels = labels or _labels_of_all(parts)
    counts = np.zeros(tuple(map(len, labels.values())), np.min_scalar_type(sum(own.largest for own in parts)))
    strides = {axis: own // counts.itemsize for axis, own in zip(labels, counts.strides, strict=True)}
    for part in parts:
        is_alike = list(part.labels) == list(labels) and all(
            map(Labels.equals, *map(dict.values, (part.labels, labels)))
        )
        if is_alike and isinstance(part, CellCounts):
            np.add(counts, part.counts, out=counts, casting="unsafe")
            continue
        rows, *others = (strides[axis] * own.positions_in(labels[axis]) for axis, own in part.labels.items())
        columns = functools.reduce(np.add.outer, others, np.zeros(1, np.int64)).reshape(-1)
        places = rows, len(rows), columns, len(columns), counts, counts.itemsize
        if isinstance(part, SparseCounts):
            call("counts_add_steps", part.steps, len(part.steps), *places)
        else:
            call("counts_add_cells", part.counts, part.counts.itemsize, *places)
    return CellCounts(labels, counts, sum((part.unsent for part in parts), Unsent()))


def _labels_of(by_code: Labels, mode: Mode) -> pa.Array:
    return time_labels(by_code.values * QUARTER_S, mode.time_part) if mode.time_part else by_code.to_arrow()


def _taken(labels: pa.Array, codes: Array) -> pa.Array:
    if pa.types.is_integer(labels.type) or pa.types.is_dictionary(labels.type):
        return labels.take(as_arrow(codes))
    return pa.DictionaryArray.from_arrays(as_arrow(codes), labels, safe=False)
