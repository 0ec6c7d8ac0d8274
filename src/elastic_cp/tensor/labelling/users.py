"""Counts the riders who use each label of the modes that are shown by their names.

A name cannot tell that a column holds only places. But a label that many riders use is no rider's own.
Here the riders are the long mode's labels. The client judges whether they can be.
"""

import zlib
from collections.abc import Iterable, Mapping

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.source import Schema

SHOWN_BY_NAME = ("station", "stop", "route", "line", "fare", "origin", "destination", "origin+destination")
HANDFUL = 10
"""Fewer riders than this are a handful."""
MOST_LABELS = 100_000
"""A longer mode is not counted."""
_ENTRIES_AT_ONCE = 1 << 16


def counted_modes(schema: Schema, slice_mode: int) -> list[int]:
    """What is made only from such columns, as a station's district is, counts too."""
    names = ({*(mode.derived_from or [mode.name.lower()])} for mode in schema.modes)
    named = [number for number, own in enumerate(names) if own.issubset(SHOWN_BY_NAME)]
    return [] if slice_mode in named or schema.modes[slice_mode].time_part else named


def users_in(block: Block, mode: int) -> Array:
    """uint8: for each of the mode's rows, the slices that have a nonzero in it, up to HANDFUL."""
    size, column, first = block.sizes[mode], mode - (mode > block.slice_mode), 0
    users, latest = np.zeros(size + 1, np.uint8), np.full(size, -1)
    users[size] = HANDFUL  # Given zeros go to this row, which is full.
    while size <= MOST_LABELS and first < block.starts[-1] and (users < HANDFUL).any():
        some = block.indices[first : first + _ENTRIES_AT_ONCE]
        if not (values := block.values[first : first + _ENTRIES_AT_ONCE]).all():
            some = some.astype(np.uint32)
            some[values == 0, column] = size
        place = first, block.starts, int(_slices_of(block, np.array(first)))
        call("entries_count_users", some, *some.shape, some.itemsize, column, *place, HANDFUL, users, latest)
        first += _ENTRIES_AT_ONCE
    return users[:size]


def has_two_times(block: Block, schema: Schema) -> bool:
    """Whether one of the block's first slices has two labels in a mode of the dated column."""
    if (dated := schema.dated_mode) is None or schema.modes[block.slice_mode].sources == dated.sources:
        return True
    others = (mode for number, mode in enumerate(schema.modes) if number != block.slice_mode)
    times = block.indices[:_ENTRIES_AT_ONCE][:, [mode.sources == dated.sources for mode in others]]
    slices = _slices_of(block, np.arange(len(times)))
    return bool((times[1:] != times[:-1])[slices[1:] == slices[:-1]].any())


def _slices_of(block: Block, entries: Array) -> Array:
    return np.asarray(np.searchsorted(block.starts, entries, "right") - 1)


def packed(by_row: Array) -> bytes:
    """Truths or small numbers, for a record of the ledger."""
    return zlib.compress(by_row.astype(np.uint8).tobytes())


def unpacked(data: bytes) -> Array:
    return np.frombuffer(zlib.decompress(data), np.uint8)


def of_all_shards(shards: Iterable[Mapping[int, bytes]]) -> dict[int, bytes]:
    """By mode, from the shards in their order."""
    parts: dict[int, list[Array]] = {}
    for shard in shards:
        for mode, own in shard.items():
            parts.setdefault(mode, []).append(unpacked(own))
    whole = {mode: np.concatenate(own) for mode, own in parts.items()}
    return {mode: packed(own) for mode, own in whole.items() if len(own) <= MOST_LABELS}
