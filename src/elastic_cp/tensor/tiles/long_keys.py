"""The lanes of an add whose key has text. Each long key goes into its row's tile, and so can be spilled."""

import ctypes
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels, NativeLabels
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.row_format import HEAD, RowFormat
from elastic_cp.tensor.tiles.lanes import Lanes
from elastic_cp.tensor.tiles.tile import Tile, unpack_fields

_TABLE_BYTES = 40
"""For each key, beside its text."""
_COPIES = 3
"""The keys stay in the lanes until all tiles have been made and packed."""


class LanesWithLongKeys(Lanes):
    """A long key's code holds only until the lanes are emptied."""

    def __init__(self, form: RowFormat, field: int) -> None:
        super().__init__(form)
        self._field, self._vocabulary = field, form.vocabulary(form.body[field])

    def add(self, chunks: Sequence[Chunk], most_rows: int) -> int:
        taken = super().add(chunks, most_rows)
        self.held_bytes += _COPIES * self._key_bytes()
        return taken

    def tile(self, bucket: int) -> Tile | None:
        if not ((tile := super().tile(bucket)) and self._key_bytes()):
            return tile
        codes = np.empty(tile.rows, np.int64)
        unpack_fields([tile], [np.arange(tile.rows, dtype=np.uint32)], {self._field: codes})
        return replace(tile, long_keys=self._by_code().take(codes))

    def empty(self) -> list[Tile | None]:
        if not self._key_bytes():
            return super().empty()
        tiles = list(map(self.tile, range(self.buckets)))
        self.forget()
        return tiles

    def forget(self) -> None:
        super().forget()
        call("lanes_forget_texts", self._native, len(HEAD) + self._field, self._vocabulary.pointer())

    def _by_code(self) -> Labels:
        """Valid until the lanes change."""
        call("lanes_labels", self._native, len(HEAD) + self._field, ctypes.byref(native := NativeLabels()))
        return native.borrowed()

    def _key_bytes(self) -> int:
        keys = self._by_code()
        return int(keys.values[-1]) + _TABLE_BYTES * (len(keys) - len(self._vocabulary))
