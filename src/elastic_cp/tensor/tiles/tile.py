"""A tile: some of one bucket's rows, which never change.

A bucket is a range of the hashes of the slice mode's labels, and so a range of a block's slices. A tile has
its own dictionary of those labels, so it can be made, moved and dropped without the others.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import MOST_FIELDS, RANGES_WORDS, call
from elastic_cp.tensor.labelling.labels import Labels


class Tile(msgspec.Struct, frozen=True, eq=False):
    labels: Labels
    """Each once."""
    lengths: np.ndarray
    """uint32: the rows of each."""
    rows: int
    ranges: np.ndarray
    """int64: the `Ranges` of `native/blocks/rows.h`, which say how the records are packed."""
    records: np.ndarray
    """uint8: the rows' bodies, label by label. Other labels are codes, which all of a block's tiles share."""
    long_keys: Labels | None = None
    """In an add that has any: each row's, or an empty text. Their codes in the records mean nothing."""
    is_ordered: bool = False
    """Its labels are in the order of their hashes."""

    @property
    def key_bytes(self) -> int:
        return int(self.long_keys.values[-1]) if self.long_keys else 0


def placed_words(tiles: Sequence[Tile], places: Sequence[Array | None]) -> tuple[Array, Array]:
    """Ranges that hold all the tiles' rows, and those rows as words (uint64), each at its place (uint32).

    A single tile needs no places, if its rows are to stay in their order.
    """
    pairs = zip(tiles, places, strict=True)
    described = np.array(
        [(*map(address, (tile.ranges, tile.records, own)), tile.rows) for tile, own in pairs]
    )
    call(
        "stored_packing",
        described,
        len(tiles),
        ranges := np.zeros(RANGES_WORDS, np.int64),
        count := np.zeros(1, np.int64),
    )
    rows, width = sum(tile.rows for tile in tiles), int(count[0])
    words = np.empty((rows + 1, width), np.uint64)[:rows]  # Vectors read a little further.
    call("stored_words", described, len(tiles), ranges, words)
    return ranges, words


def fill_columns(ranges: Array, words: Array, rows: Array | None, columns: Mapping[int, Array]) -> None:
    """Puts some of the placed rows (int64), or all, into the columns (int64), which are by field."""
    addresses = np.zeros(MOST_FIELDS, np.int64)
    addresses[list(columns)] = list(map(address, columns.values()))
    call("stored_columns", ranges, words, rows, len(words if rows is None else rows), addresses)


def unpack_fields(tiles: Sequence[Tile], places: Sequence[Array], columns: Mapping[int, Array]) -> None:
    """Puts each tile's rows at their places (uint32) in the columns."""
    fill_columns(*placed_words(tiles, places), None, columns)
