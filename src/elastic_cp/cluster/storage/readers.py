"""Tells a thread that some program has read a file. It uses inotify, so no reader ever waits for it."""

import contextlib
import ctypes
import functools
import os
import struct
import sys
import threading
from collections.abc import Iterator

_IN_CLOSE_NOWRITE = 0x10
_EVENT = struct.Struct("iIII")
"""That of a file has no name after it."""

_libc = ctypes.CDLL(None)
_watches: dict[int, threading.Event] = {}
_lock = threading.Lock()


@contextlib.contextmanager
def watching(descriptor: int, was_read: threading.Event) -> Iterator[None]:
    """The event is never set if the system has no watch to spare."""
    with _lock:
        queue, path = _queue(), b"/proc/self/fd/%d" % descriptor
        watch = _libc.inotify_add_watch(queue, path, _IN_CLOSE_NOWRITE) if queue >= 0 else -1
        if watch >= 0:
            _watches[watch] = was_read
    try:
        yield
    finally:
        if _watches.pop(watch, None):
            _libc.inotify_rm_watch(queue, watch)


@functools.cache
def _queue() -> int:
    """One for the process, since a user may have only 128."""
    queue: int = _libc.inotify_init1(os.O_CLOEXEC) if sys.platform == "linux" else -1
    if queue >= 0:
        threading.Thread(target=_pass_on, args=[queue], daemon=True).start()
    return queue


def _pass_on(queue: int) -> None:
    while True:
        watch, *_ = _EVENT.unpack(os.read(queue, _EVENT.size))
        with _lock:
            if was_read := _watches.get(watch):
                was_read.set()
