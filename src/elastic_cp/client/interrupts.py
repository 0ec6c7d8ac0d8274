"""Waits for a blocking call so that a signal can end the wait, and the process."""

import contextlib
import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, wait
from typing import Any, TypeVar

T = TypeVar("T")

_THREAD_NAME = "interruptible"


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
    if outcome not in wait(ends, return_when=FIRST_COMPLETED).done:
        raise CancelledError
    return outcome.result()


def exit_if_abandoned(status: int) -> None:
    """A call that is still in native code aborts the process if it returns while Python shuts down."""
    if any(thread.name == _THREAD_NAME for thread in threading.enumerate()):
        for stream in filter(None, (sys.stdout, sys.stderr)):
            with contextlib.suppress(OSError, ValueError):
                stream.flush()
        os._exit(status)
