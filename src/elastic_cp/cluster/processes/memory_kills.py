"""Tells the kernel's kills for lack of memory from other SIGKILLs, by its count of them."""

import contextlib
import re
import time
from pathlib import Path

FORGET_KILLS_S = 10.0
"""A victim may take seconds to give its memory back. A kill that nobody claims by then was a stranger's."""


def count() -> int:
    """On the whole host, kills at a cgroup's limit included. 0 if the system does not say."""
    with contextlib.suppress(OSError):
        if found := re.search(r"^oom_kill (\d+)", Path("/proc/vmstat").read_text(), re.MULTILINE):
            return int(found[1])
    return 0


class MemoryKills:
    def __init__(self) -> None:
        self._count = count()
        self._unclaimed: list[float] = []

    def look(self) -> None:
        """To be called at least every FORGET_KILLS_S, and before a claim."""
        before, self._count, now = self._count, count(), time.monotonic()
        recent = [seen_at for seen_at in self._unclaimed if now - seen_at < FORGET_KILLS_S]
        self._unclaimed = recent + [now] * (self._count - before)

    def claim(self) -> bool:
        """Whether a kill is left to explain one process's end."""
        return bool(self._unclaimed and self._unclaimed.pop())
