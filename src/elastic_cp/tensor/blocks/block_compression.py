"""Blocks in fewer bytes, for other machines. `native/blocks/squeeze.c` has the format."""

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.tensor.bindings import PADDING_BYTES, call, fresh_bytes

_STRIP = 256
_PIECE_ROWS = 1 << 20
"""Of a stored block. Part of the format."""


def _squeezed(array: Array) -> Array:
    fields, records, size = (
        _fields(array),
        np.append(array, np.zeros(PADDING_BYTES, array.dtype)),
        np.zeros(1, np.int64),
    )
    # A column takes at worst a flag and 7 spare bits for each number, and 5 bytes for each strip.
    room = array.nbytes + array.size + 5 * (len(array) // _STRIP + 1) * len(fields) + PADDING_BYTES
    call("records_squeeze", fields, len(fields), records, len(array), out := np.empty(room, np.uint8), size)
    return out[: size[0]].copy()


def squeeze_block(block: Block) -> tuple[Block, list[Array]]:
    """The block without its indices and counts, and those in pieces. Floats stay as they are."""
    emptied, pieces = {}, list[Array]()
    for name, array in _integers(block).items():
        emptied[name] = array[:0]
        pieces += (_squeezed(array[at : at + _PIECE_ROWS]) for at in range(0, len(array), _PIECE_ROWS))
    return replace(block, **emptied), pieces


def expand_block(block: Block, pieces: list[Array]) -> Block:
    filled, unread, entries = {}, iter(pieces), int(block.starts[-1])
    for name, empty in _integers(block).items():
        fields = _fields(empty)
        stride = len(fields) * empty.itemsize
        records = fresh_bytes(entries * stride + PADDING_BYTES)
        for start, piece in zip(range(0, entries, _PIECE_ROWS), unread, strict=False):
            rows = min(_PIECE_ROWS, entries - start)
            call("records_expand", fields, len(fields), piece, len(piece), rows, records[start * stride :])
        filled[name] = records[: entries * stride].view(empty.dtype).reshape(entries, *empty.shape[1:])
    return replace(block, **filled)


def _integers(block: Block) -> dict[str, Array]:
    return {"indices": block.indices} | ({} if block.values.dtype.kind == "f" else {"values": block.values})


def _fields(array: Array) -> Array:
    return np.array([(0, 8 * array.itemsize)] * (array.shape[1] if array.ndim > 1 else 1), np.int64)
