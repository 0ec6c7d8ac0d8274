"""Waits for a blocking call so that a signal can end the wait, and the process."""

import atexit
import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, wait
from typing import Any, TypeVar

T = TypeVar("T")

_THREAD_NAME = "interruptible"
_LAST_WAIT_S = 2.0
_LOOK_EVERY_S = 0.25
"""A signal that reaches another thread does not wake this one, which alone runs its handler."""


def interruptibly(call: Callable[[], T], *unless: Future[None]) -> T:
    """The call runs in a thread that Python does not join. Any of `unless` ends the wait too."""
    outcome: Future[T] = Future()

    def work() -> None:
        try:
            outcome.set_result(call())
        except BaseException as error:
            outcome.set_exception(error)

    threading.Thread(target=work, name=_THREAD_NAME, daemon=True).start()
    ends: list[Future[Any]] = [outcome, *unless]
    while not (done := wait(ends, _LOOK_EVERY_S, FIRST_COMPLETED).done):
        pass
    if outcome not in done:
        raise CancelledError
    return outcome.result()


def _abandoned() -> list[threading.Thread]:
    """A call that is still in native code aborts the process if it returns while Python shuts down."""
    return [thread for thread in threading.enumerate() if thread.name == _THREAD_NAME]


@atexit.register
def wait_for_abandoned() -> None:
    """For a user's program, which only Python may end."""
    deadline = time.monotonic() + _LAST_WAIT_S
    for thread in _abandoned():
        thread.join(max(0.0, deadline - time.monotonic()))


def exit_if_abandoned(status: int) -> None:
    if _abandoned():
        for stream in filter(None, (sys.stdout, sys.stderr)):
            with contextlib.suppress(OSError, ValueError):
                stream.flush()
        os._exit(status)
