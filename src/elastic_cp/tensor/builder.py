"""Builds one block from the chunks that it is sent."""

import ctypes
import math
import threading
import weakref
from collections.abc import Mapping

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array, Block
from elastic_cp.model.problem import Totals
from elastic_cp.tensor.bindings import call, fresh_bytes
from elastic_cp.tensor.dictionary import Dictionary, Offer
from elastic_cp.tensor.grid import Grid, Sharding
from elastic_cp.tensor.labels import Labels, offsets_of
from elastic_cp.tensor.needs import Extent
from elastic_cp.tensor.shuffle import Chunk
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.values import VALUE_TYPES

_MAX_MODES = 8
_BUCKET_BITS = 10
_ENTRIES_AT_ONCE = 1 << 18


class Built(msgspec.Struct, frozen=True, eq=False):
    block: Block
    totals: Totals
    repeats: int
    """Rows that were not zero, and fell on a cell that another such row had."""
    extent: Extent


class _Cells(ctypes.Structure):
    """As in cells.c."""

    _fields_ = (
        ("rows_by_code", ctypes.c_void_p * _MAX_MODES),
        ("sizes", ctypes.c_int64 * _MAX_MODES),
        ("bucket_slices", ctypes.c_void_p),
        *((name, ctypes.c_int64) for name in ("binary", "index_bytes")),
        ("margins", ctypes.c_void_p * _MAX_MODES),
        *((name, ctypes.c_void_p) for name in ("slice_ends", "indices", "values")),
        *((name, ctypes.c_int64) for name in ("value_type", "count", "repeats")),
        *((name, ctypes.c_double) for name in ("total", "absolute", "squares", "largest")),
    )


class _Draft(msgspec.Struct, frozen=True, eq=False):
    """The block as it would be if its layers had only the labels that it saw itself."""

    built: Built
    labels: list[Labels]
    margins: list[Array]


class BlockBuilder:
    """Takes chunks in any order and from any thread. The result does not depend on their order."""

    def __init__(self, schema: Schema, grid: Grid, block: int, binary: bool) -> None:
        self._modes = schema.modes
        self._slice_mode = grid.slice_mode
        self._block = block
        self._binary = binary
        self._lock = threading.Lock()
        self._draft: _Draft | None = None
        self._is_sealed = self._is_finished = False
        self._native = ctypes.c_void_p()
        # At exit a thread may still be at work on it.
        weakref.finalize(self, call, "builder_close", self._native).atexit = False
        is_text = np.array([mode.kind == "text" for mode in schema.modes])
        call("builder_open", ctypes.byref(self._native), len(is_text), grid.slice_mode, is_text)

    def add(self, *chunks: Chunk) -> None:
        """Keeps no reference to the chunks."""
        if any(len(chunk.fields) != 16 * (len(self._modes) + 2) for chunk in chunks):
            raise ValueError("a chunk has the wrong number of modes")
        fields = np.frombuffer(b"".join(chunk.fields for chunk in chunks), np.int64)
        buffers = [
            (plain(chunk.records), None if chunk.texts is None else plain(chunk.texts)) for chunk in chunks
        ]
        described = [
            (chunk.groups, chunk.rows, chunk.is_squeezed, *_extent(records), *_extent(texts))
            for chunk, (records, texts) in zip(chunks, buffers, strict=True)
        ]
        with self._lock:
            if self._is_sealed:
                raise RuntimeError("the block is already sorted")
            call("builder_add", self._native, np.array(described, np.int64), fields, len(chunks))

    def sort(self) -> Extent:
        """Ends the adding, and does most of the work. The layers are the labels that the block has seen."""
        with self._lock:
            return self._sorted().built.extent

    def offers(self, sharding: Sharding) -> dict[int, Offer]:
        """For each of the block's shards. Works again with another sharding, also after `finish`."""
        with self._lock:
            draft = self._sorted()
        offers = {shard: Offer({}, {}) for shard in sharding.shards_of(self._block)}
        for mode, labels in enumerate(draft.labels):
            shards = sharding.layer_shards(self._block, mode)
            places = sharding.places(mode, labels.hashes())
            bounds = np.searchsorted(places, np.arange(len(shards) + 1)).tolist()
            for shard, start, stop in zip(shards, bounds, bounds[1:], strict=False):
                offers[shard].labels[mode] = labels.slice(start, stop)
                offers[shard].margins[mode] = draft.margins[mode][start:stop]
        return offers

    def finish(self, dictionaries: Mapping[int, Dictionary], sharding: Sharding) -> Built:
        """Takes the dictionary of each of the block's shards. A second call returns the same result."""
        with self._lock:
            draft = self._sorted()
            if not self._is_finished:
                layers = [
                    Labels.concatenate(
                        [dictionaries[s].labels[m] for s in sharding.layer_shards(self._block, m)]
                    )
                    for m in range(len(self._modes))
                ]
                rows = [self._rows_in(layer, draft.labels[mode], mode) for mode, layer in enumerate(layers)]
                block = _spread(draft.built.block, rows, tuple(map(len, layers)))
                built = replace(
                    draft.built, block=block, extent=replace(draft.built.extent, layers=block.sizes)
                )
                self._draft = draft = replace(draft, built=built)
                self._is_finished = True
            return draft.built

    def _rows_in(self, layer: Labels, seen: Labels, mode: int) -> Array | None:
        """The rows of the labels seen, or None if they are the whole layer."""
        if seen.equals(layer):
            return None
        rows = seen.positions_in(layer)
        if len(missing := np.flatnonzero(rows < 0)):
            (label,) = seen.take(missing[:1]).to_list()
            raise InputError(
                "the input has changed since it was first read: "
                f"{self._modes[mode].name} has the new label {label!r}"
            )
        return rows

    def _sizes(self) -> tuple[int, list[int], list[int]]:
        rows = np.zeros(1, np.int64)
        labels, text_bytes = np.zeros((2, len(self._modes)), np.int64)
        call("builder_sizes", self._native, rows, labels, text_bytes)
        return int(rows[0]), labels.tolist(), text_bytes.tolist()

    def _sorted(self) -> _Draft:
        if self._draft is None:
            if self._is_sealed:
                raise RuntimeError("the block could not be sorted")
            rows, counts, text_bytes = self._sizes()
            self._is_sealed = True
            ordered = [self._ordered_labels(m, counts[m], text_bytes[m]) for m in range(len(counts))]
            self._draft = self._sort(
                rows, [labels for labels, _ in ordered], [by_code for _, by_code in ordered]
            )
        return self._draft

    def _ordered_labels(self, mode: int, count: int, text_bytes: int) -> tuple[Labels, Array]:
        """A mode's labels in hash order, and each code's place in that order."""
        is_text = self._modes[mode].kind == "text"
        labels = Labels(
            np.empty(count + is_text, np.int64), np.empty(text_bytes, np.uint8) if is_text else None
        )
        call("builder_labels", self._native, mode, labels.values, labels.text)
        order = labels.hash_order()
        rows_by_code = np.empty(count, np.uint32)
        rows_by_code[order] = np.arange(count, dtype=np.uint32)
        return labels.take(order), rows_by_code

    def _sort(self, rows: int, labels: list[Labels], rows_by_code: list[Array]) -> _Draft:
        sizes = tuple(map(len, labels))
        buckets = labels[self._slice_mode].hashes() >> (64 - _BUCKET_BITS)
        bucket_slices = np.searchsorted(buckets, np.arange(2**_BUCKET_BITS + 1, dtype=np.uint64))
        del buckets
        margins = [np.zeros(size) for size in sizes]
        starts = np.zeros(sizes[self._slice_mode] + 1, np.int64)
        others, index_type = len(sizes) - 1, np.dtype(_index_type(sizes, self._slice_mode))
        indices = fresh_bytes(rows * others * index_type.itemsize).view(index_type).reshape(rows, others)
        values = fresh_bytes(rows * max(VALUE_TYPES))
        cells = _Cells(
            rows_by_code=tuple(map(address, rows_by_code)),
            sizes=sizes,
            bucket_slices=address(bucket_slices),
            binary=self._binary,
            index_bytes=indices.itemsize,
            margins=tuple(map(address, margins)),
            slice_ends=address(starts[1:]),
            indices=address(indices),
            values=address(values),
        )
        call("builder_sort", self._native, ctypes.byref(cells))
        if not math.isfinite(cells.absolute):
            raise InputError("the values are too large: their sum is beyond a 64-bit float")
        values = values.view(VALUE_TYPES[cells.value_type])[: cells.count]
        np.maximum.accumulate(starts, out=starts)
        block = Block(sizes, self._slice_mode, starts, indices[: cells.count], values)
        totals = Totals(cells.count, cells.total, cells.absolute, cells.squares, cells.largest)
        extent = Extent(
            rows, cells.count, values.itemsize, sizes, tuple(each.mean_bytes() for each in labels)
        )
        return _Draft(Built(block, totals, cells.repeats, extent), labels, margins)


def content_hash(block: Block) -> int:
    """Tells a block from any other. Ledgers keep it, so it must not change between releases."""
    shape = [*block.sizes, block.slice_mode, block.indices.itemsize, block.values.itemsize]
    digest = xxhash.xxh3_64()
    for array in (np.array(shape, np.int64), block.starts, block.indices, block.values):
        digest.update(array.ravel().data)
    return digest.intdigest()


def _extent(buffer: Array | None) -> tuple[int, int]:
    return (0, 0) if buffer is None else (address(buffer), buffer.nbytes)


def _index_type(sizes: tuple[int, ...], slice_mode: int) -> type[np.uint16] | type[np.uint32]:
    longest = max(size for mode, size in enumerate(sizes) if mode != slice_mode)
    return np.uint16 if longest <= 2**16 else np.uint32


def _spread(draft: Block, rows: list[Array | None], sizes: tuple[int, ...]) -> Block:
    """Moves a draft's rows to their places in the layers. Both are in hash order, so entries stay sorted."""
    slice_mode, starts = draft.slice_mode, draft.starts
    if rows[slice_mode] is not None:
        lengths = np.zeros(sizes[slice_mode], np.int64)
        lengths[rows[slice_mode]] = np.diff(starts)
        starts = offsets_of(lengths)
    indices: Array = draft.indices.astype(_index_type(sizes, slice_mode), copy=False)
    for column, of_mode in enumerate(rows[:slice_mode] + rows[slice_mode + 1 :]):
        if of_mode is not None:
            new_index: Array = of_mode.astype(indices.dtype)
            for start in range(0, len(indices), _ENTRIES_AT_ONCE):
                some = indices[start : start + _ENTRIES_AT_ONCE, column]
                some[:] = new_index[some]
    return Block(sizes, slice_mode, starts, indices, draft.values)
