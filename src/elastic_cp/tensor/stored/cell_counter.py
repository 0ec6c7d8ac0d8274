"""Counts a window's rows by cell, without unpacking them. `native/blocks/counts.c` has the loop."""

import functools
import math
from collections.abc import Iterable, Sequence

import numpy as np

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call, fresh_bytes
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Mode
from elastic_cp.tensor.stored.file_reader import Cut
from elastic_cp.tensor.stored.window import LEFT_OUT, Question, Window
from elastic_cp.tensor.sums.cells import QUARTERS, CellCounts, axis_of, first_quarters


def columns_of_cells(question: Question, modes: Sequence[Mode]) -> dict[str, int] | None:
    """The stored column of each axis. None unless each row counts 1 and short columns give all modes."""
    schema, columns = question.schema, {}
    dated = schema.dated_mode and question.column_of(schema.dated_mode)
    for mode in modes:
        column, *second = question.columns_of(mode)
        if column is None or second or (mode.time_part and column != dated):
            return None
        columns[axis_of(mode)] = column
    return None if schema.value or len(set(columns.values())) < len(columns) else columns


class CellCounter:
    def __init__(self, window: Window, modes: Sequence[Mode]) -> None:
        """Takes no memory for the cells until the first rows come."""
        self._window, labels, places = window, dict[str, Labels](), dict[int, Array]()
        columns = columns_of_cells(window.question, modes) or {}
        for axis, column in columns.items():
            codes = np.unique(np.concatenate([own[column] for own in window.codes]))
            listed = window.lists[column].take(codes := codes[codes != LEFT_OUT])
            if axis == QUARTERS:
                listed = Labels(first_quarters(listed.values, modes))
            else:
                listed = window.question.labels_of(next(own for own in modes if axis_of(own) == axis), listed)
            places[column] = np.zeros(len(window.lists[column]) + 1, np.int64)
            labels[axis], places[column][codes] = listed.in_hash_order()
            if axis == QUARTERS:  # So that a week's cells lie together.
                quarters, rows = np.unique(listed.values, return_inverse=True)
                labels[axis], places[column][codes] = Labels(quarters), rows
        # A grid cuts the longest axis, so with that one first a block's cells lie in long runs.
        self._labels = dict(sorted(labels.items(), key=lambda each: -len(each[1])))
        self._shape = tuple(map(len, self._labels.values()))
        self.cells = math.prod(self._shape)
        self._places = {columns[axis]: places[columns[axis]] for axis in self._labels}
        self._low_bytes: Array | None = None
        self._carries: list[Array] = []

    @functools.cached_property
    def _offsets(self) -> dict[int, Array]:
        """By column and common code. They have 32 bits, so only a table within the bound may ask."""
        assert self.cells < LEFT_OUT
        by_axis = enumerate(self._places.items())
        return {column: own * math.prod(self._shape[at + 1 :]) for at, (column, own) in by_axis}

    def add(self, file: int, cuts: Iterable[Cut]) -> None:
        if self._low_bytes is None:
            self._low_bytes = fresh_bytes(self.cells + 1, huge=True)
        offsets, found, carries = self._offsets_of(file), np.zeros(2, np.int64), np.empty(0, np.uint32)
        tables = {column: address(own) for column, own in offsets.items()}
        for cut in cuts:
            columns = np.array([(*cut.packed[at], own) for at, own in tables.items()], np.int64)
            is_kept, live = self._window.marks(file, cut)
            carries = carries if len(carries) >= cut.size else np.empty(2 * cut.size, np.uint32)
            call("counts_add", columns, len(columns), cut.size, is_kept, self._low_bytes, carries, found)
            counted, carried = found.tolist()
            self._carries.append(carries[:carried].copy())
            self._window.count(live, counted)

    def finish(self) -> CellCounts:
        counts = np.zeros(self.cells, np.uint8) if self._low_bytes is None else self._low_bytes[: self.cells]
        cells, carries = np.unique(
            np.concatenate([np.empty(0, np.uint32), *self._carries]), return_counts=True
        )
        if len(cells):
            counts = counts.astype(np.min_scalar_type(256 * int(carries.max()) + 255))
            counts[cells] += (256 * carries).astype(counts.dtype)
        return CellCounts(self._labels, counts.reshape(self._shape), self._window.take_unsent())

    def _offsets_of(self, file: int) -> dict[int, Array]:
        """By the file's own codes, for the columns that make cells or leave rows out."""
        by_column = {}
        for column, codes in self._window.codes[file].items():
            is_left_out = codes == LEFT_OUT
            if column in self._offsets or is_left_out.any():
                offsets = self._offsets.get(column, np.zeros(1, np.int64)).take(codes, mode="clip")
                by_column[column] = np.where(is_left_out, codes, offsets).astype(np.uint32)
        return by_column
