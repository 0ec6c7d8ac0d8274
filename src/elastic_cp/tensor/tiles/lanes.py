"""Where a block's rows wait, by bucket, until there are enough to make tiles of."""

import ctypes
import functools
from collections.abc import Sequence

import numpy as np

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call, freed_with, fresh_bytes
from elastic_cp.tensor.labelling.labels import Labels, NativeLabels
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.row_format import HEAD, RowFormat
from elastic_cp.tensor.tiles.tile import Tile

LEAST_ROW_BYTES = 4
"""Equal rows take no room in a lane, but they do in a tile that has any other row."""
SLAB_BYTES = 16 << 20


class _MadeTile(ctypes.Structure):
    """As in tile.c."""

    _fields_ = (
        ("labels", NativeLabels),
        ("lengths", ctypes.c_void_p),
        ("rows", ctypes.c_int64),
        ("ends", ctypes.c_int64 * 5),
    )


@functools.lru_cache(maxsize=4)
def _even_offsets(length: int, count_bits: int) -> Array:
    offsets = length * np.arange(1 << count_bits)
    offsets.flags.writeable = False
    return offsets


def _tile_in(memory: Array, made: _MadeTile, is_ordered: bool) -> Tile:
    ends = made.ends[:]
    ranges, values, lengths, records, text = (memory[part] for part in map(slice, [0, *ends], ends))
    count = len(lengths) // 4
    if not len(values):
        values = _even_offsets(len(text) // count, count.bit_length())[: count + 1]
    labels = Labels(values.view(np.int64), text if made.labels.text else None)
    return Tile(labels, lengths.view(np.uint32), made.rows, ranges.view(np.int64), records, None, is_ordered)


class Lanes:
    """For one thread at a time."""

    def __init__(self, form: RowFormat) -> None:
        self.buckets = 1 << form.bucket_bits
        self.held_bytes = self._forgotten_rows = 0
        self.longest = 0
        """No lane has more rows. A giant card puts most into one."""
        self.rows = 0
        """All that were ever added."""
        self._native, self._orders = ctypes.c_void_p(), form.is_stored
        self._close = freed_with(self, "lanes_close", ctypes.byref(self._native))
        fields = (*HEAD, *form.body)
        codings = np.array([field.coding for field in fields], np.int64)
        pointers = [form.vocabulary(field).pointer() for field in fields]
        vocabularies = (ctypes.c_void_p * len(fields))(*pointers)
        details = (
            form.vocabulary_hash,
            form.bucket_bits,
            form.grid.hash_ranges,
            int(form.has_text_ids),
            int(self._orders),
        )
        call("lanes_open", ctypes.byref(self._native), len(fields), codings, vocabularies, *details)

    def add(self, chunks: Sequence[Chunk], most_rows: int) -> int:
        """Takes chunks until a lane has so many rows, and returns how many. Keeps no reference to them."""
        chunks, held = list(map(plain, chunks)), np.zeros(4, np.int64)
        bounds = np.array([(start := address(chunk), start + len(chunk)) for chunk in chunks], np.int64)
        call("lanes_add", self._native, bounds, len(chunks), most_rows, held)
        self.rows, size, self.longest, taken = held.tolist()
        self.held_bytes = max(size, LEAST_ROW_BYTES * (self.rows - self._forgotten_rows))
        return int(taken)

    def bytes_for(self, rows: float) -> float:
        """What so many rows would take, to judge by those that it holds."""
        return rows * self.held_bytes / max(1, self.rows - self._forgotten_rows)

    def tile(self, bucket: int) -> Tile | None:
        """Of the bucket's lane, if that has rows."""
        call("tile_make", self._native, bucket, ctypes.byref(made := _MadeTile()))
        if not made.rows:
            return None
        call("tile_write", self._native, ctypes.byref(made), memory := np.empty(made.ends[-1], np.uint8))
        return _tile_in(memory, made, self._orders)

    def empty(self) -> list[Tile | None]:
        """Makes a tile of each bucket's lane, and forgets the rows.

        Neighbouring buckets share a slab of memory, which goes when they are opened.
        """
        tiles: list[Tile | None] = []
        made, bucket = (_MadeTile * self.buckets)(), ctypes.c_int64()
        while self.held_bytes >= SLAB_BYTES and len(tiles) < self.buckets:
            slab = fresh_bytes(size := max(SLAB_BYTES, made[len(tiles)].ends[-1]), huge=True)
            call("tile_make_many", self._native, ctypes.byref(bucket), made, slab, size)
            for own in made[len(tiles) : bucket.value]:
                tiles.append(_tile_in(slab, own, self._orders) if own.rows else None)
                slab = slab[own.ends[-1] + -own.ends[-1] % 8 :] if own.rows else slab
        tiles += map(self.tile, range(len(tiles), self.buckets))
        self.forget()
        return tiles

    def forget(self) -> None:
        call("lanes_empty", self._native)
        self.held_bytes, self.longest, self._forgotten_rows = 0, 0, self.rows

    def labels(self, field: int) -> Labels:
        """Those of a coded field of the body, in the order of their codes."""
        native = NativeLabels()
        call("lanes_labels", self._native, len(HEAD) + field, ctypes.byref(native))
        found = native.borrowed()
        return Labels(found.values.copy(), None if found.text is None else found.text.copy())

    def close(self) -> None:
        self._close()
