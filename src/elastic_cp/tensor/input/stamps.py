"""What shows that a file was written to, even if its size and time were put back."""

import os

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
