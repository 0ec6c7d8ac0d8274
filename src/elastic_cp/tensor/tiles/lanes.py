"""Where a block's rows wait, by bucket, until there are enough to make tiles of."""

import ctypes
import weakref
from collections.abc import Sequence

import numpy as np

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import PADDING_BYTES, RANGES_WORDS, call, fresh_bytes, native_array
from elastic_cp.tensor.labels import Labels, NativeLabels
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.row_format import HEAD, RowFormat
from elastic_cp.tensor.tiles.tile import Tile

SLAB_BYTES = 16 << 20


class _MadeTile(ctypes.Structure):
    """As in tile.c."""

    _fields_ = (
        ("labels", NativeLabels),
        ("lengths", ctypes.c_void_p),
        ("rows", ctypes.c_int64),
        ("stride", ctypes.c_int64),
    )


class _Slabs:
    """Memory for tiles that wait. Neighbouring buckets share a slab, which goes when they are opened."""

    def __init__(self) -> None:
        self._free: Array = np.empty(0, np.uint8)

    def take(self, count: int) -> Array:
        if len(self._free) < count:
            self._free = fresh_bytes(max(count, SLAB_BYTES), huge=True)
        taken, self._free = self._free[:count], self._free[count + -count % 8 :]
        return taken


class Lanes:
    """For one thread at a time."""

    def __init__(self, form: RowFormat) -> None:
        self.buckets = 1 << form.bucket_bits
        self.held_bytes = 0
        self.rows = 0
        """All that were ever added."""
        self._native = ctypes.c_void_p()
        self._close = weakref.finalize(self, call, "lanes_close", ctypes.byref(self._native))
        self._close.atexit = False  # A thread may still be at work on it then.
        fields = (*HEAD, *form.body)
        codings = np.array([field.coding for field in fields], np.int64)
        pointers = [form.vocabulary(field).pointer() for field in fields]
        vocabularies = (ctypes.c_void_p * len(fields))(*pointers)
        details = form.vocabulary_hash, form.bucket_bits, form.grid.hash_ranges, int(form.has_text_ids)
        call("lanes_open", ctypes.byref(self._native), len(fields), codings, vocabularies, *details)

    def add(self, chunks: Sequence[Chunk]) -> None:
        """Keeps no reference to the chunks."""
        chunks, held = list(map(plain, chunks)), np.zeros(2, np.int64)
        bounds = np.array([(start := address(chunk), start + len(chunk)) for chunk in chunks], np.int64)
        call("lanes_add", self._native, bounds, len(chunks), held)
        self.rows, self.held_bytes = held.tolist()

    def tile(self, bucket: int, slabs: _Slabs | None = None) -> Tile | None:
        """Of the bucket's lane, if that has rows."""

        def room(count: int) -> Array:
            return slabs.take(count) if slabs else np.empty(count, np.uint8)

        def kept(array: Array) -> Array:
            copy = room(array.nbytes).view(array.dtype)
            copy[:] = array
            return copy

        made, ranges = _MadeTile(), np.empty(RANGES_WORDS, np.int64)
        call("tile_make", self._native, bucket, ctypes.byref(made), ranges)
        if not made.rows:
            return None
        records = room(made.rows * made.stride + PADDING_BYTES)
        call("tile_write_records", self._native, made.rows, records)
        found = made.labels.borrowed()
        labels = Labels(kept(found.values), None if found.text is None else kept(found.text))
        return Tile(
            labels, kept(native_array(made.lengths, len(labels), np.uint32)), made.rows, ranges, records
        )

    def empty(self) -> list[Tile | None]:
        """Makes a tile of each bucket's lane, and forgets the rows."""
        slabs = _Slabs() if self.held_bytes >= SLAB_BYTES else None
        tiles = [self.tile(bucket, slabs) for bucket in range(self.buckets)]
        self.forget()
        return tiles

    def forget(self) -> None:
        call("lanes_empty", self._native)
        self.held_bytes = 0

    def labels(self, field: int) -> Labels:
        """Those of a coded field of the body, in the order of their codes."""
        native = NativeLabels()
        call("lanes_labels", self._native, len(HEAD) + field, ctypes.byref(native))
        found = native.borrowed()
        return Labels(found.values.copy(), None if found.text is None else found.text.copy())

    def close(self) -> None:
        self._close()
