"""Cuts batches into chunks, one for each block that gets rows."""

import ctypes
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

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
    """Rows for one block, with their labels. Numbers are little-endian.

    Neighbouring rows of one slice are a group. Its head has the slice's label and the number of rows, and
    each row's body the other modes' labels and the value.
    """

    groups: int
    rows: int
    fields: bytes
    """For each field, two int64s: the base to add to it, and its width in bits. A head's two come first."""
    records: np.ndarray
    """uint8: the heads, 8 bytes of padding, the bodies, and 8 more. A text field is a place in its list."""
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
    bits: int
    dictionary: Labels | None = None
    """For text: what the numbers point into. It may hold a label twice, or one that no row uses."""


class _Groups(NamedTuple):
    """Of one batch."""

    slices: Array
    lengths: Array
    blocks: Array


def split(
    batches: Sequence[Batch], schema: Schema, grid: Grid, wanted: Sequence[int] | None = None
) -> dict[int, Chunk]:
    """The chunks by block. They are views of shared buffers, which are freed with the last of them."""
    batches = [batch for batch in batches if len(batch.values)]
    if not batches:
        return {}
    if any(len(labels) != len(batch.values) for batch in batches for labels in batch.labels):
        raise ValueError("a batch's columns differ in length")
    modes = [
        (_text_column if mode.kind == "text" else _integer_column)([batch.labels[m] for batch in batches])
        for m, mode in enumerate(schema.modes)
    ]
    groups = list(_groups(modes, grid))
    modes[grid.slice_mode] = replace(modes[grid.slice_mode], numbers=[each.slices for each in groups])
    head = [modes[grid.slice_mode], _spanning([each.lengths for each in groups])]
    body = [*modes[: grid.slice_mode], *modes[grid.slice_mode + 1 :], _value_column(batches)]
    fields = np.array([(column.base, column.bits) for column in head + body], np.int64)
    strides = np.array([_stride(fields[:2]), _stride(fields[2:])])

    counts = np.zeros((grid.blocks, 2), np.int64)
    for each in groups:
        call("records_count", each.blocks, each.lengths, len(each.blocks), counts)
    blocks = np.flatnonzero(counts[:, 0])
    if wanted is not None:
        blocks = blocks[np.isin(blocks, wanted)]
    counts = counts[blocks]
    bounds = offsets_of((counts * strides + _PADDING_BYTES).ravel())
    records = np.zeros(bounds[-1], np.uint8)
    starts = bounds[:-1].reshape(-1, 2) + address(records)
    cursors = np.zeros((grid.blocks, 2), np.int64)
    cursors[blocks] = starts
    for batch, (slices, lengths, of_batch) in enumerate(groups):
        bodies = _packed([column.numbers[batch] for column in body], fields[2:], int(strides[1]))
        call(
            "records_scatter",
            fields,
            len(slices),
            slices,
            lengths,
            of_batch,
            bodies,
            int(strides[1]),
            cursors,
        )

    texts = _list_texts(modes, grid.slice_mode, fields, starts, counts)
    layout, cuts = fields.tobytes(), itertools.pairwise(bounds[::2].tolist())
    return {
        block: Chunk(group_count, rows, layout, records[start:stop], text)
        for block, (group_count, rows), (start, stop), text in zip(
            blocks.tolist(), counts.tolist(), cuts, texts, strict=True
        )
    }


def _stride(fields: Array) -> int:
    stride = np.zeros(1, np.int64)
    call("records_stride", fields, len(fields), stride)
    return int(stride[0])


def _described(arrays: Sequence[Array]) -> Array:
    """Native `Column`s, valid while the caller keeps the arrays."""
    return np.array([(address(array), array.itemsize) for array in arrays], np.int64)


def _packed(arrays: Sequence[Array], fields: Array, stride: int) -> Array:
    records = np.empty(len(arrays[0]) * stride + _PADDING_BYTES, np.uint8)
    call("records_pack", _described(arrays), fields, len(arrays), len(arrays[0]), records)
    return records


def _spanning(numbers: list[Array]) -> _Column:
    least, greatest = min(int(each.min()) for each in numbers), max(int(each.max()) for each in numbers)
    return _Column(numbers, least, (greatest - least).bit_length())


def _integer_column(arrays: list[pa.Array]) -> _Column:
    return _spanning(
        [
            plain(as_numpy(each) if each.type == pa.int32() else Labels.from_arrow(each).values)
            for each in arrays
        ]
    )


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
    return _Column(numbers, 0, (len(dictionary) - 1).bit_length(), dictionary)


def _repeats_often(labels: Labels) -> bool:
    """Finding repeats makes chunks of stations smaller. Among millions of riders it only costs time."""
    trial = labels.slice(0, min(len(labels), _TRIAL_LABELS))
    return len(trial.encode()[0]) < 0.75 * len(trial)


def _value_column(batches: Sequence[Batch]) -> _Column:
    """The width tells the type: up to 16 bits are a count, and 32 or 64 a float."""
    arrays = [batch.values for batch in batches]
    width_bytes = value_bytes(arrays)
    numbers = [plain(values.astype(VALUE_TYPES[width_bytes], copy=False)) for values in arrays]
    if width_bytes > 2:
        return _Column(numbers, 0, 8 * width_bytes)
    return _Column(numbers, 0, max(1, *(int(each.max()).bit_length() for each in numbers)))


def _groups(modes: list[_Column], grid: Grid) -> Iterator[_Groups]:
    """For each batch. A group ends where the slice changes, or the block."""
    parts_by_code = {
        mode: grid.parts(mode, each.dictionary) for mode, each in enumerate(modes) if each.dictionary
    }

    def blocks_by(mode: int, numbers: Array) -> Array:
        if mode in parts_by_code:
            parts: Array = parts_by_code[mode].take(numbers)
        else:
            parts = grid.parts(mode, Labels(numbers.astype(np.int64, copy=False)))
        parts *= math.prod(grid.counts[mode + 1 :])
        return parts

    others = [mode for mode, count in enumerate(grid.counts) if count > 1 and mode != grid.slice_mode]
    for batch, numbers in enumerate(modes[grid.slice_mode].numbers):
        by_others = sum(blocks_by(mode, modes[mode].numbers[batch]) for mode in others) if others else None
        slices, lengths = np.empty(len(numbers), np.int64), np.empty(len(numbers), np.uint32)
        found = np.zeros(1, np.int64)
        call("records_group", _described([numbers]), by_others, len(numbers), slices, lengths, found)
        count = int(found[0])
        blocks = blocks_by(grid.slice_mode, slices[:count])
        if isinstance(by_others, np.ndarray):
            blocks += by_others[:count]
        yield _Groups(slices[:count], lengths[:count], blocks)


def _list_texts(
    modes: list[_Column], slice_mode: int, fields: Array, addresses: Array, counts: Array
) -> Sequence[Array | None]:
    """Each chunk's lists of labels. Renumbers the records at `addresses` to match."""
    label_count, room_bytes = 0, 0
    for column in modes:
        if column.dictionary is not None:
            label_count += len(column.dictionary)
            lengths = np.diff(column.dictionary.values) + 5
            room_bytes += 4 * len(counts) + sum(
                int(lengths.take(numbers).sum()) for numbers in column.numbers
            )
    if not label_count:
        return [None] * len(counts)
    pointers = [None if column.dictionary is None else column.dictionary.pointer() for column in modes]
    dictionaries = (ctypes.c_void_p * len(modes))(*pointers)
    sightings = np.zeros(label_count, np.uint64)
    texts, ends = fresh_bytes(room_bytes), np.empty(len(counts), np.int64)
    call(
        "records_list_texts",
        dictionaries,
        sightings,
        fields,
        len(modes),
        slice_mode,
        len(counts),
        addresses,
        counts,
        texts,
        ends,
    )
    return [texts[start:end] for start, end in itertools.pairwise([0, *ends.tolist()])]
