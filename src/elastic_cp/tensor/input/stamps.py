"""What shows that a file was written to, even if its size and time were put back."""

import contextlib
import os
import time

LONGEST_DIRTY_S = 120
"""Linux writes a page back about half a minute after its first change, which moves the file's times."""

Stamp = tuple[int, int, int]
"""A file's size, its time and its inode's change time."""


def stamp(path: str) -> Stamp | None:
    """Opening the file gets past a network mount's cache."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            status = os.fstat(descriptor)
        finally:
            os.close(descriptor)
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def expose_writes(path: str) -> None:
    """A write through a mapping moves the times only if its page is clean, so a recent file is synced."""
    with contextlib.suppress(OSError):
        if time.time() - os.stat(path).st_ctime < LONGEST_DIRTY_S:
            descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
            try:
                os.fdatasync(descriptor)
            finally:
                os.close(descriptor)
