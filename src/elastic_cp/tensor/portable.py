"""The few functions of `native/blocks` that reading a result needs, for the client, which has no C.

Each takes the arguments of its namesake, and tests hold the two to the same answers.
"""

import ctypes
from collections.abc import Callable
from typing import Any

import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array

FUNCTIONS: dict[str, Callable[..., None]] = {}
_FIRST_HOUR = 72
"""1970 began on a Thursday."""


def _portable(function: Callable[..., None]) -> Callable[..., None]:
    FUNCTIONS[function.__name__] = function
    return function


def _as_arrow(labels: Any) -> pa.Array:
    """Of `Labels.pointer`."""
    native, values, text = labels.keeps
    buffers = [None, *map(pa.py_buffer, [values] if text is None else [values, text])]
    return pa.Array.from_buffers(pa.int64() if text is None else pa.large_binary(), native.count, buffers)


def _bytes_at(address: int, offsets: Array) -> Array:
    """From the first offset to the last."""
    return np.frombuffer(ctypes.string_at(address + int(offsets[0]), int(offsets[-1] - offsets[0])), np.int8)


@_portable
def labels_encode(labels: Any, codes: Array, firsts: Array, distinct: Array) -> None:
    codes[:] = _as_arrow(labels).dictionary_encode().indices
    distinct[0] = len(found := np.unique(codes, return_index=True)[1])
    firsts[: len(found)] = found


def _mixed(number: int) -> int:
    number = (number + 0x9E3779B97F4A7C15) % 2**64
    number = (number ^ number >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    number = (number ^ number >> 27) * 0x94D049BB133111EB % 2**64
    return number ^ number >> 31


def _hash(label: int | bytes) -> int:
    if isinstance(label, int):
        return _mixed(label)
    found = len(label) * 0xD6E8FEB86659FD93 % 2**64
    for at in range(0, len(label) - 8, 8):
        found = _mixed(found ^ int.from_bytes(label[at : at + 8], "little"))
    if len(label) >= 4:
        last = label[-8:] if len(label) >= 8 else label[:4] + label[-4:]
    else:
        last = label and bytes((label[0], label[len(label) // 2], label[-1]))
    return _mixed(found ^ int.from_bytes(last, "little"))


@_portable
def labels_hash(labels: Any, hashes: Array) -> None:
    hashes[:] = list(map(_hash, _as_arrow(labels).to_pylist()))


@_portable
def labels_in_hash_order(
    labels: Any, _slots: Array, _count: int, _scratch: Array, rows: Array, firsts: Array, found: Array
) -> None:
    listed = _as_arrow(labels).to_pylist()
    first_at = {label: at for at, label in reversed(list(enumerate(listed)))}
    row_of = {label: row for row, label in enumerate(sorted(first_at, key=lambda own: (_hash(own), own)))}
    found[0], firsts[: len(row_of)] = len(row_of), [first_at[label] for label in row_of]
    rows[:] = [row_of[label] for label in listed]


@_portable
def labels_find_offsets(labels: Any, chosen: Array, _: int, offsets: Array) -> None:
    lengths = np.diff(labels.keeps[1])
    if ((chosen < 0) | (chosen >= len(lengths))).any():
        raise ValueError("a position is out of range")
    offsets[0], offsets[1:] = 0, np.cumsum(lengths[chosen])


@_portable
def labels_take(labels: Any, chosen: Array, _: int, offsets: Array, text: Array) -> None:
    _native, starts, whole = labels.keeps
    text[:] = whole[np.arange(len(text)) + np.repeat(starts[chosen] - offsets[:-1], np.diff(offsets))]


@_portable
def columns_length_range(offsets: Array, _: int, ends: Array) -> None:
    ends[:] = np.diff(offsets).min(), np.diff(offsets).max()


@_portable
def columns_find_ends(offsets: Array, address: int, _: int, firsts: Array, lasts: Array) -> None:
    text, places, is_filled = _bytes_at(address, offsets), offsets - offsets[0], np.diff(offsets) > 0
    firsts[:] = lasts[:] = 0
    firsts[is_filled], lasts[is_filled] = text[places[:-1][is_filled]], text[places[1:][is_filled] - 1]


@_portable
def columns_hours_of_week(seconds: Array, _: int, hours: Array) -> None:
    hours[:] = (seconds // 3600 + _FIRST_HOUR) % 168


@_portable
def styles_scan(offsets: Array, address: int, _: int, lengths: Array | None, stops: Array) -> None:
    """Only as `is_bare` calls it."""
    assert lengths is None
    text = _bytes_at(address, offsets)
    stops[0] = ((text <= ord(" ")) | np.isin(text, list(b".,+"))).any()
