"""The tables that a block fills while its tiles are opened. `native/blocks/sums.h` adds the rows."""

import ctypes
import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.libraries import address
from elastic_cp.model.block import Array, Block
from elastic_cp.tensor.days.calendar import HOURS_A_DAY
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.shown import is_kept_though_long
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import MOST_MODES, Schema
from elastic_cp.tensor.sums.busiest import busiest_in
from elastic_cp.tensor.sums.tables import DAY, HOUR, TIME, Axes, Sums, Table, planned, total

HOUR_BITS = 5
"""A stamp has the row of a time's day above so many bits, and the row of its hour in them."""
_HOUR_S = 3600


def summed_modes(schema: Schema, slice_mode: int, public: Collection[str]) -> tuple[int, ...]:
    """Those that get an axis. The long mode's labels may be riders, unless its name or the user says not."""
    dated, named = schema.dated_mode, {name.strip().lower() for name in public}
    return tuple(
        at
        for at, mode in enumerate(schema.modes)
        if not (dated and mode.time_part and mode.sources == dated.sources)
        and (at != slice_mode or is_kept_though_long(mode.name.lower(), named))
    )


class NativeSums(ctypes.Structure):
    """As in sums.h."""

    _fields_ = (
        ("count", ctypes.c_int64),
        ("has_floats", ctypes.c_int64),
        ("stamps", ctypes.c_void_p),
        ("tables", ctypes.c_void_p),
    )


def native_tables(tables: Mapping[Axes, tuple[Array, Array]], modes: Mapping[str, int]) -> Array:
    """As in sums.h. Takes each one's cells and low bytes, and the mode of each axis that is not of time."""
    described = np.zeros((len(tables), 2 + len(TIME) + MOST_MODES), np.int64)
    for own, (axes, (cells, low_bytes)) in zip(described, tables.items(), strict=True):
        own[:2] = address(cells), address(low_bytes)
        for at, axis in enumerate(axes):
            place = TIME.index(axis) if axis in TIME else len(TIME) + modes[axis]
            own[2 + place] = math.prod(cells.shape[at + 1 :])
    return described


class SumsTally:
    """Keeps `native` pointed at its tables. Where the long mode has an axis, each bucket extends it."""

    def __init__(
        self, form: RowFormat, labels: Sequence[Labels], quarters: Array, rows: int, native: NativeSums
    ) -> None:
        """`labels` are by mode. `quarters` are the dated column's, by code."""
        assert form.summed is not None
        self._native, self._blocks = native, form.grid.blocks
        self._has_outages = form.has_outages
        self._modes = {form.schema.modes[at].name: at for at in form.summed}
        self._long = next((name for name, at in self._modes.items() if at == form.grid.slice_mode), None)
        self._may_be_cards = not (self._long or form.schema.modes[form.grid.slice_mode].time_part)
        self._rows = rows
        self._labels, self.stamps = dict[str, Labels](), np.zeros(1, np.uint32)
        if form.schema.dated_mode:
            days, hours = (
                np.unique(own, return_inverse=True)
                for own in np.divmod(quarters // (_HOUR_S // QUARTER_S), HOURS_A_DAY)
            )
            self._labels = {DAY: Labels(days[0]), HOUR: Labels(hours[0])}
            self.stamps = (days[1] << HOUR_BITS | hours[1]).astype(np.uint32)
        self._labels |= {name: labels[at] for name, at in self._modes.items()}
        native.has_floats, native.stamps = bool(form.schema.value or rows >> 32), address(self.stamps)
        self._parts: list[Sums] = []
        self._tables: dict[Axes, list[tuple[Array, Array]]] = {}
        """The parts of each, as its cells and their low bytes."""
        self._slices, self._slice_count = list[Labels](), 0
        self._prepare(labels[form.grid.slice_mode])

    @property
    def needs_slices(self) -> bool:
        return self._long is not None

    @property
    def cells(self) -> dict[Axes, Array]:
        """Its tables, to which others may add. The long mode must have no axis."""
        return {axes: cells for axes, ((cells, _),) in self._tables.items()}

    def has(self, *axes: str) -> bool:
        """Whether one of its tables has these axes."""
        return any(set(axes).issubset(own) for own in self._tables)

    def over(self, *axes: str) -> Array:
        """The sums so far, over axes that it `has`. The long mode must have none."""
        tables = ((own, *parts[0]) for own, parts in self._tables.items() if set(axes).issubset(own))
        own, cells, low_bytes = min(tables, key=lambda table: table[1].size)
        return Table(own, cells + low_bytes).over(axes).values

    def begin(self, slices: Labels) -> None:
        """For each bucket in turn."""
        if self.needs_slices:
            self._prepare(slices)

    def add_cell(self, rows: Sequence[int], by_code: Array) -> None:
        """One cell of the tensor, with its row in each mode, and its sums by the dated column's code."""
        places = {DAY: self.stamps >> HOUR_BITS, HOUR: self.stamps % (1 << HOUR_BITS)}
        places |= {name: np.full(len(by_code), rows[at]) for name, at in self._modes.items()}
        for axes, (*_, (cells, _)) in self._tables.items():
            first = np.zeros(len(by_code), int)
            np.add.at(cells[None], (first, *(places[axis] for axis in axes)), by_code.astype(cells.dtype))

    def finish(self, block: Block, labels: Sequence[Labels], margins: Sequence[Array]) -> Sums:
        """Takes the opened block, with its labels and their totals by mode."""
        self._end_part()
        parts, self._parts = self._parts, []
        sums = total(parts, self._blocks).used().narrowed()
        if not self._may_be_cards:
            return sums
        axes = {axis: mode for axis, mode in self._modes.items() if axis in sums.labels}
        days = len(sums.labels.get(DAY, ()))
        return replace(
            sums, busiest=busiest_in(block, labels, margins[block.slice_mode], self._rows, axes, days)
        )

    def _prepare(self, slices: Labels) -> None:
        self._slice_count += len(slices)
        sizes = {axis: len(own) for axis, own in self._labels.items()}
        plan = planned(
            sizes | ({self._long: self._slice_count} if self._long else {}), self._blocks, self._has_outages
        )
        if plan != list(self._tables):
            self._end_part()
            self._tables = {axes: [] for axes in plan}
        if self._long and any(self._long in axes for axes in plan):
            self._slices.append(slices)
            sizes[self._long] = len(slices)
        for axes, arrays in self._tables.items():
            shape = [sizes[axis] for axis in axes]
            if self._long in axes or not arrays:
                kind = np.float64 if self._native.has_floats else np.uint32
                arrays.append((np.zeros(shape, kind), np.zeros(shape, np.uint8)))
        self._described = native_tables(
            {axes: arrays[-1] for axes, arrays in self._tables.items()}, self._modes
        )
        self._native.count, self._native.tables = len(plan), address(self._described)

    def _end_part(self) -> None:
        tables = []
        for axes, parts in self._tables.items():
            arrays = [np.add(cells, low_bytes, out=cells) for cells, low_bytes in parts]
            whole = np.concatenate(arrays, axes.index(self._long)) if self._long in axes else arrays[0]
            tables.append(Table(axes, whole))
        if tables:
            long = {self._long: Labels.concatenate(self._slices)} if self._long and self._slices else {}
            self._parts.append(Sums.of(self._labels | long, tables))
        self._tables, self._slices = {}, []
