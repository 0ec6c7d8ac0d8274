"""Calls into `native/blocks`. Every function there takes pointers and int64s, and returns a status."""

import contextlib
import ctypes
import mmap
import sys
import weakref
from collections.abc import Callable

import numpy as np

from elastic_cp import libraries
from elastic_cp.errors import IS_ONLY_THE_CLIENT, InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor import portable

PADDING_BYTES = 8
MOST_FIELDS = 40
RANGES_WORDS = 2 + 2 * MOST_FIELDS

_NO_MEMORY, _TOO_MANY_LABELS, _MALFORMED, _TOO_MANY_ROWS = 1, 2, 3, 4
_ANY_BYTES = ctypes.c_uint8 * (1 << 46)
"""One type for all lengths, since making one costs more than a small copy."""
_HUGE_BYTES = 64 << 20
"""Less is found among small pages that were freed lately, which a virtual machine has not given back."""


def call(name: str, *arguments: object) -> None:
    if IS_ONLY_THE_CLIENT and name in portable.FUNCTIONS:
        return portable.FUNCTIONS[name](*arguments)
    status = libraries.call(libraries.load("tensor", "blocks"), name, *arguments)
    if status == _NO_MEMORY:
        raise MemoryError("out of memory while loading the tensor")
    if status == _TOO_MANY_LABELS:
        raise InputError("a mode has more than 4 billion labels in one block; use more nodes")
    if status == _TOO_MANY_ROWS:
        raise InputError("a few labels have over 2 billion rows in one block; split another mode with --grid")
    if status == _MALFORMED:
        raise ValueError("a chunk is malformed")


def freed_with(owner: object, name: str, pointer: object) -> Callable[[], object]:
    """Has the function of that name free the memory when its owner goes, or when the result is called.

    It does not give way to other jobs, as `call` does, since the collector may run it under any lock.
    """
    free = weakref.finalize(owner, getattr(libraries.load("tensor", "blocks"), name), pointer)
    free.atexit = False  # A thread may still be at work on it then.
    return free


def native_array(address: int | None, count: int, kind: type[np.generic]) -> Array:
    """A view of memory that native code owns."""
    if not (address and count):
        return np.empty(0, kind)
    return np.frombuffer(memoryview(_ANY_BYTES.from_address(address)), kind, count)


def fresh_bytes(count: int, *, huge: bool = False) -> Array:
    """Zeroed uint8s that cost nothing until written, and go back to the system when dropped."""
    pages = mmap.mmap(-1, count + 1, flags=mmap.MAP_PRIVATE)
    if (huge or count >= _HUGE_BYTES) and sys.platform == "linux":
        with contextlib.suppress(OSError):  # A kernel may have no huge pages.
            pages.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(pages, np.uint8, count)
