"""Memory for chunks, from which the host's other nodes copy their own.

That is one copy, where a socket takes five and wakes both ends for each frame.
"""

import mmap
import os
import secrets
import weakref

import msgspec
import numpy as np

from elastic_cp.libraries import CACHE_LINE_BYTES, address
from elastic_cp.model.block import Array


class Loan(msgspec.Struct, frozen=True, array_like=True):
    """Where a chunk lies in another process's arena."""

    pid: int
    descriptor: int
    token: str
    """Tells the arena from whatever has those numbers later, or in another container."""
    start: int
    size: int

    def copy(self) -> Array:
        """Raises OSError if the arena has gone, or if this process may not see it."""
        self._require_arena(path := f"/proc/{self.pid}/fd/{self.descriptor}")
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            self._require_arena(f"/proc/self/fd/{descriptor}")
            if (
                os.preadv(descriptor, [(chunk := np.empty(self.size, np.uint8)).data], self.start)
                != self.size
            ):
                raise OSError("the chunk ends beyond its arena")
            return chunk
        finally:
            os.close(descriptor)

    def _require_arena(self, link: str) -> None:
        if os.readlink(link) != f"/memfd:chunks-{self.token} (deleted)":
            raise FileNotFoundError(f"{link} is no longer the arena")


class Arena:
    """Each block has a region of the first half, so that every filling uses the same pages.

    Raises OSError where the system has no such memory.
    """

    def __init__(self, size: int, blocks: int) -> None:
        if not hasattr(os, "memfd_create"):
            raise OSError("only Linux has files in memory")
        self._token, self._region_bytes = secrets.token_hex(16), size // 2 // blocks & -CACHE_LINE_BYTES
        self._used = self._regions_end = blocks * self._region_bytes
        self._descriptor = os.memfd_create(f"chunks-{self._token}")
        weakref.finalize(self, os.close, self._descriptor)
        os.ftruncate(self._descriptor, size)
        self._memory = np.frombuffer(mmap.mmap(self._descriptor, size), np.uint8)

    def region(self, block: int) -> Array:
        return self._memory[block * self._region_bytes :][: self._region_bytes]

    def take(self, size: int) -> Array:
        """For a chunk that has outgrown its region. Private memory once the arena is full."""
        if self._used + size > len(self._memory):
            return np.empty(size, np.uint8)
        start, self._used = self._used, self._used + size + -size % CACHE_LINE_BYTES
        return self._memory[start : start + size]

    def lend(self, chunk: Array) -> Loan | None:
        """None if it lies elsewhere."""
        if chunk.base is not self._memory:
            return None
        return Loan(
            os.getpid(), self._descriptor, self._token, address(chunk) - address(self._memory), len(chunk)
        )

    def clear(self) -> None:
        self._used = self._regions_end
