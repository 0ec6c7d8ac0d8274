"""Chunks and blocks in fewer bytes, for other machines. `native/blocks/squeeze.c` has the format."""

import itertools

import numpy as np
from msgspec.structs import replace

from elastic_cp.libraries import address
from elastic_cp.model.block import Array, Block
from elastic_cp.tensor.bindings import call, fresh_bytes

PADDING_BYTES = 8
_TILE = 256
_PIECE_ROWS = 1 << 20
"""Of a stored block. Part of the format."""


def squeezed(fields: list[Array], addresses: Array, rows: Array) -> list[Array]:
    """For each row of `addresses` and `rows`, which have a column for each list of records and its fields."""
    counts = np.array([len(each) for each in fields])
    # A column takes at worst a flag and 7 spare bits for each number, and 5 bytes for each tile.
    room = (
        rows @ [each[:, 1].sum() // 8 + len(each) + 1 for each in fields] + 5 * (rows // _TILE + 1) @ counts
    )
    out, ends = np.empty(room.sum() + PADDING_BYTES * len(rows), np.uint8), np.empty(len(rows), np.int64)
    call(
        "records_squeeze", np.concatenate(fields), counts, len(fields), len(rows), addresses, rows, out, ends
    )
    out = out[: ends.max(initial=0)].copy()
    return [out[start:end] for start, end in itertools.pairwise([0, *ends.tolist()])]


def squeeze_block(block: Block) -> tuple[Block, list[Array]]:
    """The block without its indices and counts, and those in pieces. Floats stay as they are."""
    emptied, pieces = {}, []
    for name, array in _integers(block).items():
        emptied[name] = array[:0]
        for start in range(0, len(array), _PIECE_ROWS):
            some = array[start : start + _PIECE_ROWS]
            records = np.append(some, np.zeros(PADDING_BYTES, some.dtype))
            pieces += squeezed([_fields(array)], np.array([[address(records)]]), np.array([[len(some)]]))
    return replace(block, **emptied), pieces


def expand_block(block: Block, pieces: list[Array]) -> Block:
    filled, unread, entries = {}, iter(pieces), int(block.starts[-1])
    for name, empty in _integers(block).items():
        fields = _fields(empty)
        stride = len(fields) * empty.itemsize
        records = fresh_bytes(entries * stride + PADDING_BYTES)
        for start, piece in zip(range(0, entries, _PIECE_ROWS), unread, strict=False):
            counts, rows = np.array([len(fields)]), np.array([min(_PIECE_ROWS, entries - start)])
            call("records_expand", fields, counts, 1, rows, piece, len(piece), records[start * stride :])
        filled[name] = records[: entries * stride].view(empty.dtype).reshape(entries, *empty.shape[1:])
    return replace(block, **filled)


def _integers(block: Block) -> dict[str, Array]:
    return {"indices": block.indices} | ({} if block.values.dtype.kind == "f" else {"values": block.values})


def _fields(array: Array) -> Array:
    return np.array([(0, 8 * array.itemsize)] * (array.shape[1] if array.ndim > 1 else 1), np.int64)
