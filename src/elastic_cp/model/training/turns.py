"""Turns for work that often takes the interpreter lock, of which much at once would starve the node."""

import contextlib
import threading
from collections.abc import Iterator

_TURNS = threading.Semaphore(2)
SCORES = threading.Semaphore(2)
"""A score may take as long as hundreds of periods, so it has none of their turns."""
_held = dict[int, threading.Semaphore]()


@contextlib.contextmanager
def taken(turns: threading.Semaphore = _TURNS) -> Iterator[None]:
    with turns:
        _held[threading.get_ident()] = turns
        try:
            yield
        finally:
            del _held[threading.get_ident()]


@contextlib.contextmanager
def lent() -> Iterator[None]:
    """For a thread that stands still. Those that it gives way to may need its turn, if it has one."""
    if turns := _held.get(threading.get_ident()):
        turns.release()
    try:
        yield
    finally:
        if turns:
            turns.acquire()
