"""Builds one block from the chunks that it is sent: they wait in lanes, become tiles, and are opened."""

import threading
from collections.abc import Callable, Iterator, Mapping

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array, Block
from elastic_cp.model.paging.paged import is_lost, pieces_of
from elastic_cp.model.paging.pool import Pool
from elastic_cp.model.problem import Totals
from elastic_cp.tensor.audit import checksums
from elastic_cp.tensor.audit.checksums import Checksums
from elastic_cp.tensor.blocks.row_numbers import renumbered
from elastic_cp.tensor.blocks.settled import Settled
from elastic_cp.tensor.blocks.tile_opener import BlockOpener, KeyOpener, Opened, Tally
from elastic_cp.tensor.labelling import users
from elastic_cp.tensor.labelling.dictionary import Dictionary, Offer
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.layout.needs import LANE_BYTES, SHARE_FOR_LANES, WHOLE_LANES, Extent
from elastic_cp.tensor.scatter.chunks import Chunk
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.sums.tables import Sums
from elastic_cp.tensor.tiles.lanes import Lanes
from elastic_cp.tensor.tiles.long_keys import LanesWithLongKeys
from elastic_cp.tensor.tiles.tile_buffer import Bucket, WaitingTiles

TILING_ROW_BYTES = 40
"""While a lane becomes a tile: the scratch memory, the tile and its page."""
MOST_CHECKED_SLICES = 1 << 16
"""More are not checked by label, since no audit or table of sums has the labels of a long column."""


class Built(msgspec.Struct, frozen=True, eq=False):
    block: Block
    totals: Totals
    tally: Tally
    extent: Extent
    has_two_times: bool
    checksums: Checksums


class BlockBuilder:
    """Takes chunks in any order and from any thread. The result does not depend on their order."""

    def __init__(self, form: RowFormat, block: int, binary: bool = False, pool: Pool | None = None) -> None:
        self._form, self._modes = form, form.schema.modes
        self._block = block
        self._binary = binary
        self._lock = threading.Lock()
        field = form.long_key_field
        self._lanes = Lanes(form) if field is None else LanesWithLongKeys(form, field)
        self._pool = pool or Pool()
        self._tiles = WaitingTiles(self._lanes.buckets, self._pool)
        self._opened: Opened | None = None
        self._superseded: Settled | None = None
        self._users: dict[int, Array] | None = None
        self._top_users: dict[int, Array] = {}
        self._checksums: Checksums | None = None
        """Once it is finished."""
        self._is_sealed = False

    @property
    def is_lost(self) -> bool:
        return self._opened is not None and is_lost(self._opened.block.indices, self._opened.block.values)

    def add(self, *chunks: Chunk) -> None:
        """Keeps no reference to the chunks."""
        with self._lock:
            if self._is_sealed:
                raise RuntimeError("the block is already sorted")
            room = SHARE_FOR_LANES * self._pool.budget
            most_rows = int(min(room / TILING_ROW_BYTES, 1 << 62))
            while chunks:
                if (
                    self._lanes.held_bytes >= min(self._lane_bytes(), room)
                    or self._lanes.longest >= most_rows
                ):
                    self._tiles.add(self._lanes)
                chunks = chunks[self._lanes.add(chunks, most_rows) :]

    def _lane_bytes(self) -> float:
        whole = WHOLE_LANES * LANE_BYTES
        return (
            whole if self._lanes.bytes_for(self._form.rows / self._form.grid.blocks) < whole else LANE_BYTES
        )

    def sort(self) -> Extent:
        """Ends the adding, and does most of the work. The layers are the labels that the block has seen."""
        with self._lock:
            return _extent(self._open())

    def superseded(self) -> Settled:
        """In place of `sort` and all that follows it, for a block of keys."""
        with self._lock:
            if self._superseded is None:
                self._seal()
                opener = KeyOpener(self._form, self._pool)
                for _, tiles in self._buckets():
                    opener.open(list(tiles))
                self._superseded = opener.finish()
            return self._superseded

    def take_tiles(self) -> tuple[Callable[[int], Labels], Iterator[Bucket]]:
        """In place of `sort`, for rows to store: a field's labels by code, and the buckets that have rows."""
        with self._lock:
            self._seal()
            return self._lanes.labels, (tiles for _, tiles in self._buckets())

    def adopt(self, opened: Opened) -> None:
        """In place of `add` and `sort`, for a block that was opened from a dataset's tiles."""
        with self._lock:
            self._seal()
            self._opened = opened

    def offers(self, sharding: Sharding) -> dict[int, Offer]:
        """For each of the block's shards. Works again with another sharding, also after `finish`."""
        with self._lock:
            opened = self._open()
            counted = self._count_users(opened)
        offers = {shard: Offer({}, {}, {}, {}) for shard in sharding.shards_of(self._block)}
        for mode, labels in enumerate(opened.labels):
            shards = sharding.layer_shards(self._block, mode)
            places = sharding.places(mode, labels.hashes())
            bounds = np.searchsorted(places, np.arange(len(shards) + 1)).tolist()
            for shard, start, stop in zip(shards, bounds, bounds[1:], strict=False):
                offers[shard].labels[mode] = labels.slice(start, stop)
                offers[shard].margins[mode] = opened.margins[mode][start:stop]
                if mode in counted:
                    offers[shard].users[mode] = counted[mode][start:stop]
                if mode in self._top_users:
                    offers[shard].top_users[mode] = self._top_users[mode][start:stop]
        return offers

    def opened(self) -> Opened:
        """In place of `sort`, for another builder to adopt."""
        with self._lock:
            return self._open()

    def sums(self) -> Sums | None:
        with self._lock:
            return self._open().sums

    def _count_users(self, opened: Opened) -> dict[int, Array]:
        """First before the block is renumbered, while its rows are those of its own labels."""
        if self._users is None:
            block = opened.block
            modes = users.counted_modes(self._form.schema, block.slice_mode)
            self._top_users = {
                mode: users.top_users_in(block, mode, opened.margins[block.slice_mode])
                for mode in modes
                if block.sizes[mode] <= users.MOST_LABELS and not opened.is_binary
            }
            self._users = {mode: users.users_in(block, mode) for mode in modes}
        return self._users

    def finish(self, dictionaries: Mapping[int, Dictionary], sharding: Sharding) -> Built:
        """Takes the dictionary of each of the block's shards. A second call returns the same result."""
        with self._lock:
            opened = self._open()
            if self._checksums is None:
                self._count_users(opened)
                layers = [
                    [dictionaries[s].labels[m] for s in sharding.layer_shards(self._block, m)]
                    for m in range(len(self._modes))
                ]
                rows = [self._rows_in(layer, opened.labels[mode], mode) for mode, layer in enumerate(layers)]
                block = renumbered(opened.block, rows, tuple(sum(map(len, layer)) for layer in layers))
                self._opened = opened = replace(opened, block=block)
                if self._form.grid.in_hash_order or block.sizes[block.slice_mode] > MOST_CHECKED_SLICES:
                    layers[block.slice_mode] = []
                labels = {mode: Labels.concatenate(layer) for mode, layer in enumerate(layers) if layer}
                self._checksums = checksums.of_block(opened, self._form.schema, labels)
            has_two_times = users.has_two_times(opened.block, self._form.schema)
            return Built(
                opened.block, opened.totals, opened.tally, _extent(opened), has_two_times, self._checksums
            )

    def content_hash(self, expected: int | None) -> int:
        """Of the finished block. A dataset's files cannot change, so there it passes over the entries.

        Earlier releases hashed those too, and one of them may have noted what is `expected`.
        """
        with self._lock:
            block = self._open().block
        hashed = content_hash(block, has_entries=not self._form.grid.in_hash_order)
        return hashed if expected in (None, hashed) else content_hash(block)

    def _rows_in(self, layer: list[Labels], seen: Labels, mode: int) -> Array | None:
        """The rows of the labels seen, or None if they are the whole layer."""
        ends = np.cumsum([0, *map(len, layer)]).tolist()
        if ends[-1] == len(seen) and all(map(Labels.equals, map(seen.slice, ends, ends[1:]), layer)):
            return None
        rows = seen.positions_in(Labels.concatenate(layer))
        if len(missing := np.flatnonzero(rows < 0)):
            (label,) = seen.take(missing[:1]).to_list()
            raise InputError(
                "the input has changed since it was first read: "
                f"{self._modes[mode].name} has the new label {label!r}"
            )
        return rows

    def _open(self) -> Opened:
        if self._opened is None:
            self._seal()
            opener = BlockOpener(self._form, self._lanes.labels, self._lanes.rows, self._binary, self._pool)
            for _, tiles in self._buckets():
                opener.open(tiles)
            self._opened = opener.finish()
        return self._opened

    def _seal(self) -> None:
        if self._is_sealed:
            raise RuntimeError("the block could not be sorted")
        self._is_sealed = True

    def _buckets(self) -> Iterator[tuple[int, Bucket]]:
        """Each bucket's tiles, which are let go as the block grows."""
        for bucket, tiles in enumerate(self._tiles.take()):
            tiles.hold(self._lanes.tile(bucket))
            if tiles:
                yield bucket, tiles
        self._lanes.close()


def content_hash(block: Block, *, has_entries: bool = True) -> int:
    """Tells a block from any other. Ledgers keep it, so it must not change between releases."""
    shape = [*block.sizes, block.slice_mode, block.indices.itemsize, block.values.itemsize]
    digest = xxhash.xxh3_64()
    for array in (np.array(shape, np.int64), block.starts, *[block.indices, block.values] * has_entries):
        for piece in pieces_of(array):
            digest.update(piece.ravel().data)
    return digest.intdigest()


def _extent(opened: Opened) -> Extent:
    block, lengths = opened.block, tuple(each.mean_bytes() for each in opened.labels)
    seen = tuple(map(len, opened.labels))
    return Extent(opened.rows, len(block.values), block.values.itemsize, block.sizes, lengths, held=seen)
