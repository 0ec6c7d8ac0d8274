"""Cuts batches into chunks, one for each block that gets rows."""

import ctypes
import itertools
from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.bindings import call, fresh_bytes
from elastic_cp.tensor.grid import Grid
from elastic_cp.tensor.labels import Labels, offsets_of
from elastic_cp.tensor.source import Batch, Schema
from elastic_cp.tensor.values import VALUE_TYPES, value_bytes

_PADDING_BYTES = 8
_TRIAL_LABELS = 1 << 15


class Chunk(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """Rows for one block, with their labels. Numbers are little-endian."""

    rows: int
    fields: bytes
    """For each mode and then the value, two int64s: the base to add to the field, and its width in bytes."""
    records: np.ndarray
    """uint8: the fields of each row, and 8 bytes of padding. A text mode's field is a place in its list."""
    texts: np.ndarray | None = None
    """uint8: each text mode's list. A uint32 count, then each label after its length, which is one byte, or
    255 and a uint32."""

    @property
    def nbytes(self) -> int:
        return len(self.fields) + len(self.records) + (0 if self.texts is None else len(self.texts))


class _Column(msgspec.Struct, frozen=True):
    """One field of the records, before it is narrowed."""

    numbers: list[Array]
    """For each batch."""
    base: int
    width_bytes: int
    dictionary: Labels | None = None
    """For text: what the numbers point into. It may hold a label twice, or one that no row uses."""


def split(batches: Sequence[Batch], schema: Schema, grid: Grid) -> dict[int, Chunk]:
    """The chunks by block. They are views of shared buffers, which are freed with the last of them."""
    batches = [batch for batch in batches if len(batch.values)]
    if not batches:
        return {}
    columns = [
        (_text_column if mode.kind == "text" else _integer_column)([batch.labels[m] for batch in batches])
        for m, mode in enumerate(schema.modes)
    ]
    columns.append(_value_column([batch.values for batch in batches]))
    fields = np.array([(column.base, column.width_bytes) for column in columns], np.int64)

    destinations = _destinations(columns, grid)
    rows = np.zeros(grid.blocks, np.int64)
    for of_batch in destinations:
        call("records_count", of_batch, len(of_batch), rows)
    starts = offsets_of(rows * fields[:, 1].sum() + _PADDING_BYTES)
    records = np.zeros(starts[-1], np.uint8)
    cursors = starts + address(records)
    for batch, of_batch in enumerate(destinations):
        arrays = [column.numbers[batch] for column in columns]
        if any(len(array) != len(of_batch) for array in arrays):
            raise ValueError("a batch's columns differ in length")
        sources = np.array([(address(array), array.itemsize) for array in arrays], np.int64)
        call("records_scatter", sources, fields, len(columns), len(of_batch), of_batch, cursors)

    blocks = np.flatnonzero(rows)
    texts = _list_texts(columns[:-1], fields, starts[blocks] + address(records), rows[blocks])
    layout, counts, bounds = fields.tobytes(), rows.tolist(), starts.tolist()
    return {
        block: Chunk(counts[block], layout, records[bounds[block] : bounds[block + 1]], text)
        for block, text in zip(blocks.tolist(), texts, strict=True)
    }


def _bytes_for(largest: int) -> int:
    return max(1, (largest.bit_length() + 7) // 8)


def _integer_column(arrays: list[pa.Array]) -> _Column:
    numbers = [plain(Labels.from_arrow(array).values) for array in arrays]
    span = np.array([numbers[0][0]] * 2)
    for of_batch in numbers:
        call("records_span", of_batch, len(of_batch), span)
    least, greatest = span.tolist()
    return _Column(numbers, least, _bytes_for(greatest - least))


def _text_column(arrays: list[pa.Array]) -> _Column:
    is_coded = [pa.types.is_dictionary(array.type) for array in arrays]
    lists = [
        Labels.from_arrow(a.dictionary if coded else a) for a, coded in zip(arrays, is_coded, strict=True)
    ]
    dictionary = Labels.concatenate(lists)
    if _repeats_often(dictionary):
        dictionary, codes = dictionary.encode()
    else:
        codes = np.arange(len(dictionary), dtype=np.uint32)
    by_batch = np.split(codes, offsets_of(np.array([len(labels) for labels in lists]))[1:-1])
    numbers = [
        of_batch.take(as_numpy(array.indices)) if coded else of_batch
        for array, coded, of_batch in zip(arrays, is_coded, by_batch, strict=True)
    ]
    return _Column(numbers, 0, _bytes_for(len(dictionary) - 1), dictionary)


def _repeats_often(labels: Labels) -> bool:
    """Finding repeats makes chunks of stations smaller. Among millions of riders it only costs time."""
    trial = labels.slice(0, min(len(labels), _TRIAL_LABELS))
    return len(trial.encode()[0]) < 0.75 * len(trial)


def _value_column(arrays: list[Array]) -> _Column:
    width_bytes = value_bytes(arrays)
    return _Column(
        [plain(values.astype(VALUE_TYPES[width_bytes], copy=False)) for values in arrays], 0, width_bytes
    )


def _destinations(columns: list[_Column], grid: Grid) -> list[Array]:
    """For each batch, each row's block."""
    blocks = [np.zeros(len(values), np.uint32) for values in columns[-1].numbers]
    for mode, count in enumerate(grid.counts):
        if count == 1:
            continue
        dictionary = columns[mode].dictionary
        by_code = None if dictionary is None else grid.parts(mode, dictionary)
        for of_batch, numbers in zip(blocks, columns[mode].numbers, strict=True):
            of_batch *= count
            of_batch += grid.parts(mode, Labels(numbers)) if by_code is None else by_code.take(numbers)
    return blocks


def _list_texts(modes: list[_Column], fields: Array, addresses: Array, rows: Array) -> Sequence[Array | None]:
    """Each chunk's lists of labels. Renumbers the records at `addresses` to match."""
    label_count, room_bytes = 0, 0
    for column in modes:
        if column.dictionary is not None:
            label_count += len(column.dictionary)
            lengths = np.diff(column.dictionary.values) + 5
            room_bytes += 4 * len(rows) + sum(int(lengths.take(numbers).sum()) for numbers in column.numbers)
    if not label_count:
        return [None] * len(rows)
    pointers = [None if column.dictionary is None else column.dictionary.pointer() for column in modes]
    dictionaries = (ctypes.c_void_p * len(modes))(*pointers)
    sightings = np.zeros(label_count, np.uint64)
    texts, ends = fresh_bytes(room_bytes), np.empty(len(rows), np.int64)
    call(
        "records_list_texts",
        dictionaries,
        sightings,
        fields,
        len(modes),
        len(rows),
        addresses,
        rows,
        texts,
        ends,
    )
    return [texts[start:end] for start, end in itertools.pairwise([0, *ends.tolist()])]
