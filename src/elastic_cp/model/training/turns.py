"""Turns for work that often takes the interpreter lock, of which much at once would starve the node."""

import contextlib
import threading
from collections.abc import Iterator

_TURNS = threading.Semaphore(2)
_holders = set[int]()


@contextlib.contextmanager
def taken() -> Iterator[None]:
    with _TURNS:
        _holders.add(threading.get_ident())
        try:
            yield
        finally:
            _holders.remove(threading.get_ident())


@contextlib.contextmanager
def lent() -> Iterator[None]:
    """For a thread that stands still. Those that it gives way to may need its turn, if it has one."""
    if has_one := threading.get_ident() in _holders:
        _TURNS.release()
    try:
        yield
    finally:
        if has_one:
            _TURNS.acquire()
