"""The format of the files that nodes store, and the names of their folders."""

import struct
from typing import TypeVar

import numpy as np
import pyarrow as pa
import xxhash

from elastic_cp.errors import ElasticError
from elastic_cp.model.block import Array
from elastic_cp.protocol.core import codec
from elastic_cp.protocol.core.ports import Epoch

T = TypeVar("T")

FORMAT = 6
"""Earlier ones are read alike. Format 2 added a layout of blocks, and 3 sparse rows in a shard."""
MAGIC = b"ECPF"
HEADER = struct.Struct("<4sIQ")
"""The magic, the format number, and the size before compression."""
FRAME_BYTES = 4 << 20
"""Arrays are compressed where they lie, a frame at a time, so that saving needs no second copy of them."""
LAST_STEP = 10**10 - 1


def pack(value: object, number: int = FORMAT) -> Array:
    plain, compressor = codec.buffers(value, compact=True), pa.Codec("zstd", 1)
    packed = [HEADER.pack(MAGIC, number, sum(map(len, plain)))]
    for part in plain:
        packed += (
            compressor.compress(part[at : at + FRAME_BYTES]) for at in range(0, len(part), FRAME_BYTES)
        )
    return np.concatenate([as_array(part) for part in packed])


def unpack(data: Array, kind: type[T]) -> T:
    magic, number, size = HEADER.unpack_from(data.data)
    if magic != MAGIC or not 1 <= number <= FORMAT:
        raise ElasticError(f"a stored file has format {number}; this release reads format {FORMAT}")
    plain = pa.Codec("zstd").decompress(data.data[HEADER.size :], size, asbytes=True)
    value: T = codec.loads(plain, kind, compact=True)
    return value


def as_array(data: bytes | memoryview) -> Array:
    """Bulk data travels as arrays, which the transport does not copy."""
    return np.frombuffer(data, np.uint8)


def checksum(data: Array) -> int:
    return xxhash.xxh3_64_intdigest(data.data)


def folder_path(epoch: Epoch, step: int, kind: str) -> str:
    """Paths sort by epoch and step, so that "older than a committed manifest" is a comparison of paths.

    Files that may be committed at any time in their epoch take LAST_STEP.
    """
    return f"{epoch.job}/{epoch.number:010d}-{step:010d}-{kind}"


def upload_path(job: str) -> str:
    """Sorts above every path from `folder_path`."""
    return f"{job}/upload"
