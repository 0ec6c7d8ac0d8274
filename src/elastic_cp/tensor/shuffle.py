"""Cuts batches into chunks, one for each block that gets rows."""

import ctypes
import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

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
from elastic_cp.tensor.squeezing import PADDING_BYTES, squeezed
from elastic_cp.tensor.values import VALUE_TYPES, value_bytes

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
    is_squeezed: bool = False

    @property
    def nbytes(self) -> int:
        return len(self.fields) + len(self.records) + (0 if self.texts is None else len(self.texts))


class _Column(NamedTuple):
    """One field of a batch's records."""

    numbers: Array
    least: int
    greatest: int
    dictionary: Labels | None = None
    """For text: what the numbers point into. It may hold a label twice, or one that no row uses."""


class _Groups(NamedTuple):
    """A batch, in a fraction of the memory that it came in."""

    modes: list[_Column]
    """The slice mode has a number for each group, and the others for each row."""
    values: Array
    lengths: _Column
    blocks: Array


def split(
    batches: Iterable[Batch],
    schema: Schema,
    grid: Grid,
    wanted: Sequence[int] | None = None,
    *,
    squeeze: bool = False,
) -> dict[int, Chunk]:
    """The chunks by block. They are views of shared buffers, which are freed with the last of them.

    Each batch is narrowed and let go while it is still in the cache.
    """
    grouped = [_grouped(batch, schema, grid) for batch in batches if len(batch.values)]
    if not grouped:
        return {}
    modes = [_with_one_dictionary(each) for each in zip(*(each.modes for each in grouped), strict=True)]
    slices, lengths = modes[grid.slice_mode], [each.lengths for each in grouped]
    others = modes[: grid.slice_mode] + modes[grid.slice_mode + 1 :]
    values, value_bits = _one_type([each.values for each in grouped])
    fields = np.array([*map(_field, [slices, lengths, *others]), (0, value_bits)], np.int64)
    strides = np.array([_stride(fields[:2]), _stride(fields[2:])])

    counts = np.zeros((grid.blocks, 2), np.int64)
    for each in grouped:
        call("records_count", each.blocks, each.lengths.numbers, len(each.blocks), counts)
    blocks = np.flatnonzero(counts[:, 0])
    if wanted is not None:
        blocks = blocks[np.isin(blocks, wanted)]
    counts = counts[blocks]
    bounds = offsets_of((counts * strides + PADDING_BYTES).ravel())
    records = np.zeros(bounds[-1], np.uint8)
    starts = bounds[:-1].reshape(-1, 2) + address(records)
    cursors = np.zeros((grid.blocks, 2), np.int64)
    cursors[blocks] = starts
    for at, each in enumerate(grouped):
        heads = slices[at].numbers.astype(np.int64, copy=False), each.lengths.numbers, each.blocks
        bodies = _packed([*(mode[at].numbers for mode in others), values[at]], fields[2:], int(strides[1]))
        call("records_scatter", fields, len(each.blocks), *heads, bodies, int(strides[1]), cursors)

    texts = _list_texts(modes, grid.slice_mode, fields, starts, counts)
    if squeeze:
        by_block = squeezed([fields[:2], fields[2:]], starts, counts)
    else:
        by_block = [records[start:stop] for start, stop in itertools.pairwise(bounds[::2].tolist())]
    layout = fields.tobytes()
    return {
        block: Chunk(groups, rows, layout, own, text, squeeze)
        for block, (groups, rows), own, text in zip(
            blocks.tolist(), counts.tolist(), by_block, texts, strict=True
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
    records = np.empty(len(arrays[0]) * stride + PADDING_BYTES, np.uint8)
    call("records_pack", _described(arrays), fields, len(arrays), len(arrays[0]), records)
    return records


def _field(columns: Sequence[_Column]) -> tuple[int, int]:
    least = min(each.least for each in columns)
    return least, (max(each.greatest for each in columns) - least).bit_length()


def _spanning(numbers: Array) -> _Column:
    return _Column(numbers, int(numbers.min()), int(numbers.max()))


def _narrowed(column: _Column) -> _Column:
    if column.least < 0 or column.greatest >= 2**16:
        return column
    return column._replace(numbers=column.numbers.astype(np.min_scalar_type(column.greatest)))


def _numbered(array: pa.Array, is_text: bool) -> tuple[Array, Labels | None]:
    """Integers, or places in a list of texts."""
    if not is_text:
        return plain(as_numpy(array) if array.type == pa.int32() else Labels.from_arrow(array).values), None
    if pa.types.is_dictionary(array.type):
        return as_numpy(array.indices).astype(np.uint32), Labels.from_arrow(array.dictionary)
    labels = Labels.from_arrow(array)
    trial = labels.slice(0, min(len(labels), _TRIAL_LABELS))
    # Finding repeats makes chunks of stations smaller. Among millions of riders it only costs time.
    if len(trial.encode()[0]) < 0.75 * len(trial):
        return labels.encode()[::-1]
    return np.arange(len(labels), dtype=np.uint32), labels


def _grouped(batch: Batch, schema: Schema, grid: Grid) -> _Groups:
    """A group ends where the slice changes, or the block."""
    rows = len(batch.values)
    if any(len(labels) != rows for labels in batch.labels):
        raise ValueError("a batch's columns differ in length")
    modes = [_numbered(batch.labels[m], mode.kind == "text") for m, mode in enumerate(schema.modes)]

    def blocks_by(mode: int) -> Array:
        numbers, dictionary = modes[mode]
        if dictionary is None:
            parts = grid.parts(mode, Labels(numbers.astype(np.int64, copy=False)))
        else:
            parts = grid.parts(mode, dictionary).take(numbers)
        parts *= math.prod(grid.counts[mode + 1 :])
        return parts

    others = [mode for mode, count in enumerate(grid.counts) if count > 1 and mode != grid.slice_mode]
    by_others = sum(map(blocks_by, others)) if others else None
    numbers, dictionary = modes[grid.slice_mode]
    slices, lengths, found = np.empty(rows, np.int64), np.empty(rows, np.uint32), np.zeros(1, np.int64)
    call("records_group", _described([numbers]), by_others, rows, slices, lengths, found)
    if (count := int(found[0])) < rows // 2:
        slices, lengths = slices[:count].copy(), lengths[:count].copy()
    modes[grid.slice_mode] = slices[:count], dictionary
    blocks = blocks_by(grid.slice_mode)
    if isinstance(by_others, np.ndarray):
        blocks += by_others[:count]
    columns = [_narrowed(_spanning(numbers)._replace(dictionary=texts)) for numbers, texts in modes]
    values = batch.values.astype(VALUE_TYPES[value_bytes([batch.values])], copy=False)
    return _Groups(columns, values, _spanning(lengths[:count]), blocks)


def _with_one_dictionary(columns: Sequence[_Column]) -> Sequence[_Column]:
    if not (lists := [each.dictionary for each in columns if each.dictionary is not None]):
        return columns
    dictionary = Labels.concatenate(lists)
    if len(lists) > 1 and 2 * len(dictionary) < sum(len(each.numbers) for each in columns):
        dictionary, codes = dictionary.encode()
    else:
        codes = np.arange(len(dictionary), dtype=np.uint32)
    by_batch = np.split(codes, np.cumsum([len(labels) for labels in lists[:-1]], dtype=np.int64))
    return [
        _Column(own.take(each.numbers), 0, len(dictionary) - 1, dictionary)
        for each, own in zip(columns, by_batch, strict=True)
    ]


def _one_type(values: list[Array]) -> tuple[list[Array], int]:
    """And the bits of their field, which tell the type: up to 16 are a count, and 32 or 64 a float."""
    width_bytes = max(each.itemsize for each in values)
    values = [plain(each.astype(VALUE_TYPES[width_bytes], copy=False)) for each in values]
    if width_bytes > 2:
        return values, 8 * width_bytes
    return values, max(1, *(int(each.max()).bit_length() for each in values))


def _list_texts(
    modes: list[Sequence[_Column]], slice_mode: int, fields: Array, addresses: Array, counts: Array
) -> Sequence[Array | None]:
    """Each chunk's lists of labels. Renumbers the records at `addresses` to match."""
    label_count, room_bytes = 0, 0
    for columns in modes:
        if (dictionary := columns[0].dictionary) is not None:
            label_count += len(dictionary)
            lengths = np.diff(dictionary.values) + 5
            room_bytes += 4 * len(counts) + sum(int(lengths.take(each.numbers).sum()) for each in columns)
    if not label_count:
        return [None] * len(counts)
    pointers = [None if first.dictionary is None else first.dictionary.pointer() for first, *_ in modes]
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
