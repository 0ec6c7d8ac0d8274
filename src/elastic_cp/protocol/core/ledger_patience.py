"""A limit on the wait for the ledger, which never cuts off an attempt that is still being answered.

One attempt can need many answers, such as the pages of a scan. On slow disks they outlast any fixed time.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from elastic_cp.protocol.core.tasks import now

_listeners: ContextVar[tuple[Callable[[], None], ...]] = ContextVar("listeners", default=())


def note_answer() -> None:
    """For a Ledger to call whenever a majority has answered it."""
    for listener in _listeners.get():
        listener()


@contextlib.contextmanager
def on_answers(listener: Callable[[], None]) -> Iterator[None]:
    token = _listeners.set((*_listeners.get(), listener))
    try:
        yield
    finally:
        with contextlib.suppress(ValueError):  # A task that never ends is collected in another context.
            _listeners.reset(token)


@contextlib.contextmanager
def renewed_by_answers(limit: asyncio.Timeout, patience_s: float | None) -> Iterator[None]:
    """Around one attempt. Then the first deadline holds again, so that failing attempts have an end."""
    deadline, is_over = limit.when(), False

    def move_to(when: float | None) -> None:
        if not is_over and not limit.expired() and when != limit.when():
            limit.reschedule(when)

    try:
        with on_answers(lambda: move_to(None if patience_s is None else now() + patience_s)):
            yield
    finally:
        move_to(deadline)
        is_over = True
