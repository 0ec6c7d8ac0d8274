"""Jobs' files go before datasets' files on a disk that a host's nodes share.

A refresh goes on while its week is saved, but waits for its labels. Behind the week's writers those took
over 2 s on a busy disk: see journal/the-disks-queue.md. The sign is a read lock on the nodes' common folder.
Nobody ever waits to take it, and it ends with its process. Where there are no such locks, nobody gives way.
"""

import contextlib
import fcntl
import os
import struct
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

SLOWEST_BYTES_PER_S = 25 << 20
"""A file gives way no longer than it would take at this rate, since the other writer may be paused."""
LOOK_EVERY_S = 0.01
_LOCK = struct.Struct("hhqqi0q")
"""Linux's `struct flock`. Zeros after the type mean the whole file."""


@contextlib.contextmanager
def turn(common: Path, size_bytes: int, *, is_first: bool) -> Iterator[Callable[[], None]]:
    """Around the writing of a file. The function is to be called before each part of it."""
    descriptor, patience_s = -1, 0.0 if is_first else size_bytes / SLOWEST_BYTES_PER_S

    def ask(command: int, kind: int) -> int:
        """The kind of lock in the system's answer."""
        try:
            return int(_LOCK.unpack(fcntl.fcntl(descriptor, command, _LOCK.pack(kind, 0, 0, 0, 0)))[0])
        except OSError:
            return fcntl.F_UNLCK

    def give_way() -> None:
        nonlocal patience_s
        while patience_s >= LOOK_EVERY_S and ask(fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_RDLCK:
            began = time.monotonic()
            time.sleep(LOOK_EVERY_S)
            patience_s -= time.monotonic() - began

    with contextlib.ExitStack() as cleanup:
        with contextlib.suppress(OSError):
            if sys.platform == "linux":
                cleanup.callback(os.close, descriptor := os.open(common, os.O_RDONLY))
        if descriptor >= 0 and is_first:
            ask(fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
        yield give_way if descriptor >= 0 else lambda: None
