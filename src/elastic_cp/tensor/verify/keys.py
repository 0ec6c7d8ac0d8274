"""Finds the rows that a later row with their key supersedes. It shares nothing with the loader's settling.

A row is known by a record: 128 bits that stand for its key, any cell of `--order`, and its position in the
input. Records are sorted a bucket at a time. If they do not fit in memory, the input is read once for each
range of buckets.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from functools import partial

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, decoded
from elastic_cp.tensor.source import Batch

Records = Callable[[], Iterable[tuple[Array, Array]]]
"""Reads some rows, as pairs of digests and positions."""

_BUCKETS = 1 << 10
_RECORDS_A_SORT = 1 << 20
_RECORD_BYTES = 32
_SEEDS = np.array([0x243F6A8885A308D3, 0x13198A2E03707344], np.uint64)
_LOW_BYTES = np.array([2 ** (8 * count) - 1 for count in range(9)], np.uint64)


def of_batch(batch: Batch, positions: Array) -> tuple[Array, Array]:
    """The digests and the positions of the rows that have a key, whether a filter drops them or not.

    `positions` are of all rows that were read. A third column of the digests sorts as `--order` does.
    """
    keys, order = digests(batch.keys), batch.order
    if order is not None:
        keys = np.column_stack([keys, order.view(np.uint64) ^ np.uint64(1 << 63)])
    return keys, positions if batch.keyed_at is None else positions[batch.keyed_at]


def without(batch: Batch, positions: Array, superseded: Array) -> Batch:
    """Its labels and values, but for the rows at the `superseded` positions, which rise."""
    if not (
        len(superseded) and len(kept := positions if batch.kept_at is None else positions[batch.kept_at])
    ):
        return batch
    near = superseded[slice(*np.searchsorted(superseded, [kept[0], kept[-1] + 1]))]
    rows = np.flatnonzero(~np.isin(kept, near))
    return Batch([labels.take(as_arrow(rows)) for labels in batch.labels], batch.values[rows])


def digests(columns: Sequence[pa.Array]) -> Array:
    """rows × 2. An integer counts as its digits, since another machine may have the column as text."""
    state = np.repeat(_SEEDS[:, None], len(columns[0]), axis=1)
    for column in filter(len, columns):
        texts = decoded(column).cast(pa.large_string())
        _, offsets, content = texts.buffers()
        bounds = np.frombuffer(offsets, np.int64, len(texts) + 1, 8 * texts.offset)
        padded = bytes(content or b"") + bytes(8)
        words: Array = np.ndarray(len(padded) - 7, "<u8", padded, strides=(1,))
        starts, lengths = bounds[:-1], np.diff(bounds)
        state = _absorbed(state, lengths.view(np.uint64))
        for done in range(0, int(lengths.max()), 8):
            rows = slice(None) if done < lengths.min() else np.flatnonzero(lengths > done)
            word = words[starts[rows] + done] & _LOW_BYTES[np.minimum(lengths[rows] - done, 8)]
            state[:, rows] = _absorbed(state[:, rows], word)
    return state.T


def _absorbed(state: Array, word: Array) -> Array:
    """Three rounds of a Feistel network, so that distinct states stay distinct."""
    left, right = state
    left ^= word
    for factor in (0x9FB21C651E98DF25, 0xC2B2AE3D27D4EB4F, 0xD6E8FEB86659FD93):
        bits = left >> np.uint64(32)
        bits ^= left
        bits *= np.uint64(factor)
        bits ^= bits >> np.uint64(29)
        bits *= np.uint64(factor)
        right += bits ^ (bits >> np.uint64(32))
        left, right = right, left
    return state


def superseded(sources: Sequence[Records], rows: int, budget_bytes: int, pool: Executor) -> Array:
    """In order, the positions of the records that are not the last with their digest."""
    step = math.ceil(_BUCKETS / max(1, math.ceil(rows * _RECORD_BYTES / budget_bytes)))
    sorted_together = max(1, _BUCKETS * _RECORDS_A_SORT // max(1, rows))
    found: list[Array] = []
    for first in range(0, _BUCKETS, step):
        edges = np.array([*range(first, first + step, sorted_together), first + step])
        found += _among_buckets(sources, edges, pool)
    return np.sort(np.concatenate(found))


def _among_buckets(sources: Sequence[Records], edges: Array, pool: Executor) -> list[Array]:
    cut = [batch for batches in pool.map(partial(_cut_at, edges), sources) for batch in batches]
    return list(pool.map(all_but_the_last, ([batch[at] for batch in cut] for at in range(len(edges) - 1))))


def _cut_at(edges: Array, source: Records) -> list[list[Array]]:
    """For each batch, the records of each range of buckets between the edges."""
    batches = []
    for keys, positions in source():
        buckets = (keys[:, 1] & np.uint64(_BUCKETS - 1)).astype(np.uint16)
        rows = np.flatnonzero((buckets >= edges[0]) & (buckets < edges[-1]))
        rows = rows[np.argsort(buckets[rows], kind="stable")]
        records = np.column_stack([keys[rows], positions[rows].astype(np.uint64)])
        batches.append(np.split(records, np.searchsorted(buckets[rows], edges[1:-1])))
    return batches


def all_but_the_last(batches: list[Array]) -> Array:
    records = np.concatenate(batches or [np.empty((0, 3), np.uint64)])
    # Sorting by one word is quick, and leaves the few records that must be sorted by all.
    order = np.argsort(records[:, 0])
    is_repeat = np.diff(records[order, 0]) == 0
    records = records[np.union1d(order[:-1][is_repeat], order[1:][is_repeat])]
    records = records[np.lexsort(records.T[::-1])]
    has_later = (records[:-1, :2] == records[1:, :2]).all(axis=1)
    return np.asarray(records[:-1, -1][has_later], np.int64)
