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
UNMEASURED, _STEPS = 1, 5
"""A higher code bounds a sum, in so many steps to each factor of two. So it tells nobody's exact count."""
_GIANT = 50
"""Times the mean slice."""
_ENTRIES_AT_ONCE, _MEASURED_ENTRIES, _SAMPLED_SLICES = 1 << 16, 1 << 21, 1 << 12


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


def top_users_in(block: Block, mode: int, totals: Array) -> Array:
    """(rows, HANDFUL - 1): for each of the mode's rows, codes for the largest sums that slices have in it.

    Of a large block only the busiest slices are read. The `totals` of the others bound theirs.
    A giant that is in most rows stands for many riders, as a card for cash fares does, and is passed over.
    """
    size, column, least = block.sizes[mode], mode - (mode > block.slice_mode), 0.0
    if (entries := int(block.starts[-1])) > _MEASURED_ENTRIES:
        some = np.sort(totals[:: 1 + len(totals) // _SAMPLED_SLICES])
        least = some[max(0, some.cumsum().searchsorted(some.sum() * (1 - _MEASURED_ENTRIES / entries)) - 1)]
    is_read = totals > least
    for giant in np.flatnonzero(totals > totals.sum() * max(0.01, _GIANT / (len(totals) or 1))):
        first, end = block.starts[giant : giant + 2]
        some = block.indices.take(np.arange(first, end, 1 + (end - first) // _ENTRIES_AT_ONCE), axis=0)
        is_read[giant] = not HANDFUL <= size < 2 * len(np.unique(some[:, column]))
    return coded(_largest_sums(block, size, column, np.flatnonzero(is_read), least))


def _largest_sums(block: Block, size: int, column: int, slices: Array, least: float) -> Array:
    """It reads few entries at once, since the block may be in pages on the disk."""
    tops, sums = np.full((size, HANDFUL - 1), float(least)), np.zeros(size)
    ends, at = block.starts[slices + 1], 0
    while at < len(slices):
        first = block.starts[slices[at]]
        own = slices[at : ends.searchsorted(first + _ENTRIES_AT_ONCE, "right")]
        at += len(own) or 1
        end = ends[at - 1]
        runs = (slice(low, min(low + _ENTRIES_AT_ONCE, end)) for low in range(first, end, _ENTRIES_AT_ONCE))
        pieces = ((block.indices[run], block.values[run]) for run in runs)
        if not len(own):  # One long slice.
            whole = sum(np.bincount(cells[:, column], abs(values), size) for cells, values in pieces)
            tops = np.sort(np.column_stack([tops, whole]))[:, 1:].copy()
            continue
        for cells, values in pieces:
            entries = cells, cells.shape[1], cells.itemsize, column, values, values.itemsize
            starts = block.starts[own[0] : own[-1] + 2] - first
            call("entries_top_users", *entries, starts, own - own[0], len(own), HANDFUL - 1, sums, tops)
    return tops


def coded(sums: Array) -> Array:
    """Rounded up. The last code stands for any sum."""
    steps = np.ceil(_STEPS * np.log2(sums.clip(1))) + UNMEASURED + 1
    return np.asarray(steps.clip(max=255) * (sums > 0), np.uint8)


def decoded(codes: Array) -> Array:
    return np.where(codes == 255, np.inf, 2 ** ((codes - (UNMEASURED + 1.0)) / _STEPS) * (codes > UNMEASURED))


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
