"""Packs a batch's fields into one segment for each block. `native/blocks/segment.h` has the format."""

import ctypes
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import RANGES_WORDS, call
from elastic_cp.tensor.labels import Labels, offsets_of
from elastic_cp.tensor.scatter.row_format import HEAD, RowFormat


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


def segments(groups: Groups, form: RowFormat, is_wanted: Array, *, squeeze: bool) -> dict[int, Array]:
    """By block. They are views of one buffer."""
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
    starts, ends = offsets_of(room[:-1]), np.empty(blocks, np.int64)
    out, scratch = np.empty(starts[-1], np.uint8), np.empty(room[-1], np.uint8)
    call("scatter_write", batch, measures, starts, out, ends, scratch, np.empty((blocks, 2), np.int64))
    bounds = enumerate(zip(starts.tolist(), ends.tolist(), strict=False))
    return {block: out[start:end] for block, (start, end) in bounds if start < end}
