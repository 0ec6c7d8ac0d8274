"""Calls into `native/blocks`. Every function there takes pointers and int64s, and returns a status."""

import contextlib
import mmap
import sys

import numpy as np

from elastic_cp import libraries
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array

_NO_MEMORY, _TOO_MANY_LABELS, _MALFORMED = 1, 2, 3
_HUGE_BYTES = 64 << 20
"""Less is found among small pages that were freed lately, which a virtual machine has not given back."""


def call(name: str, *arguments: object) -> None:
    status = libraries.call(libraries.load("tensor", "blocks"), name, *arguments)
    if status == _NO_MEMORY:
        raise MemoryError("out of memory while loading the tensor")
    if status == _TOO_MANY_LABELS:
        raise InputError("a mode has more than 4 billion labels in one block; use more nodes")
    if status == _MALFORMED:
        raise ValueError("a chunk is malformed")


def fresh_bytes(count: int) -> Array:
    """Zeroed uint8s that cost nothing until written, and go back to the system when dropped."""
    pages = mmap.mmap(-1, count + 1, flags=mmap.MAP_PRIVATE)
    if count >= _HUGE_BYTES and sys.platform == "linux":
        with contextlib.suppress(OSError):  # A kernel may have no huge pages.
            pages.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(pages, np.uint8, count)
