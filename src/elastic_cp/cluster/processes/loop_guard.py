"""Ends a node whose event loop has stopped for good, so that its machine starts it again.

See journal/bugs/a-paused-node-never-came-back.md.
"""

import asyncio
import logging
import os
import sys
import threading
import time
import traceback

LOOK_EVERY_S, MOST_LOOKS = 10.0, 9
"""Looks are counted and not timed, so a pause of the whole process counts as one."""

log = logging.getLogger(__name__)


def guard_running_loop() -> None:
    threading.Thread(target=_watch, args=(asyncio.get_running_loop(),), name="guard", daemon=True).start()


def _watch(loop: asyncio.AbstractEventLoop) -> None:
    turned, missed = threading.Event(), 0
    while missed < MOST_LOOKS:
        turned.clear()
        loop.call_soon_threadsafe(turned.set)
        time.sleep(LOOK_EVERY_S)
        missed = 0 if turned.is_set() else missed + 1
    stacks = ("".join(traceback.format_stack(frame)) for frame in sys._current_frames().values())
    log.error("ending, since the event loop stands still. The threads are at:\n%s", "\n".join(stacks))
    os._exit(1)
