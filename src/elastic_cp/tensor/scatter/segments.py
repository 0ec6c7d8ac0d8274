"""Packs a batch's fields into one segment for each block. `native/blocks/segment.h` has the format."""

import ctypes
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import RANGES_WORDS, call
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.scatter.arenas import Arena
from elastic_cp.tensor.scatter.row_format import HEAD, RowFormat

_MOST_EXPECTED_BATCHES = 64


class Column(NamedTuple):
    """One field of a batch."""

    numbers: Array | int = 0
    texts: Labels | None = None
    known: int = 0
    """Numbers below it are places in the field's vocabulary. The next ones are those of `texts`."""
    recoding: Array | None = None
    """If given, the numbers are places in it. Both have 32 bits."""


class Groups(NamedTuple):
    columns: Sequence[Column]
    """The head's have a number for each group, and the body's for each row."""
    lengths: Array | None
    """None if each group is one row."""
    blocks: Array


class GrowingChunks:
    """One for each block. Segments are written where they will be sent from."""

    def __init__(self, blocks: int, expected_rows: int, arena: Arena | None) -> None:
        self._buffers: dict[int, Array] = {}
        self._addresses, self._used, self._sizes = np.zeros((3, blocks), np.int64)
        self._expected_rows, self._arena = expected_rows, arena
        if arena:
            for block in range(blocks):
                self._place(block, arena.region(block))

    @property
    def held_bytes(self) -> int:
        return int(self._used.sum())

    def ends(self, room: Array, rows: int) -> Array:
        """Makes that room for a batch, and gives where it is, or 0 for none."""
        batches = min(max(1, 1.125 * self._expected_rows / rows), _MOST_EXPECTED_BATCHES)
        self._expected_rows -= rows
        sizes = self._used + np.maximum(self._used // 2, (batches * room).astype(np.int64))
        short = np.flatnonzero(self._used + room > self._sizes)
        for block, used, size in zip(
            short.tolist(), self._used[short].tolist(), sizes[short].tolist(), strict=True
        ):
            larger = self._arena.take(size) if self._arena else np.empty(size, np.uint8)
            if used:
                larger[:used] = self._buffers[block][:used]
            self._place(block, larger)
        return np.where(room > 0, self._addresses + self._used, 0)

    def _place(self, block: int, buffer: Array) -> None:
        self._buffers[block], self._addresses[block], self._sizes[block] = (
            buffer,
            address(buffer),
            len(buffer),
        )

    def move_to(self, ends: Array) -> None:
        np.subtract(ends, self._addresses, out=self._used, where=ends != 0)

    def finish(self) -> dict[int, Array]:
        chunks = {}
        for block, buffer in sorted(self._buffers.items()):
            if not self._used[block]:
                continue
            if buffer.flags.owndata:
                buffer.resize(self._used[block], refcheck=False)
            chunks[block] = buffer[: self._used[block]]
        return chunks


def add_segments(
    chunks: GrowingChunks, groups: Groups, form: RowFormat, is_wanted: Array, *, squeeze: bool
) -> None:
    arrays = [None if isinstance(each.numbers, int) else plain(each.numbers) for each in groups.columns]
    texts = [ctypes.c_void_p() if each.texts is None else each.texts.pointer() for each in groups.columns]
    described = np.array(
        [
            (
                *((0, 0, each.numbers) if own is None else (address(own), own.itemsize, 0)),
                at.value or 0,
                each.known,
                address(each.recoding),
            )
            for each, own, at in zip(groups.columns, arrays, texts, strict=True)
        ],
        np.int64,
    )
    values, blocks = arrays[len(HEAD)], len(is_wanted)
    assert values is not None
    pointers = map(address, (described, groups.lengths, groups.blocks, is_wanted))
    counts = len(groups.blocks), len(values), len(described), values.itemsize, blocks
    batch = np.array([*pointers, *counts, squeeze, form.vocabulary_hash], np.int64)

    measures, room = np.zeros(2 * RANGES_WORDS + 3 * blocks, np.int64), np.empty(blocks + 1, np.int64)
    call("scatter_measure", batch, measures, room)
    ends, scratch = chunks.ends(room[:-1], len(values)), np.empty(room[-1], np.uint8)
    call("scatter_write", batch, measures, ends, scratch, np.empty((blocks, 2), np.int64))
    chunks.move_to(ends)
