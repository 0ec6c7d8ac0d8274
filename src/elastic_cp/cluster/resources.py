"""The cores and memory that this process may use, which a container or service unit may limit."""

import contextlib
import math
import os
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def cores() -> int:
    allowed = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    quotas = [math.ceil(int(quota) / int(period)) for quota, period in _cgroup_limits("cpu.max")]
    return min([allowed, *quotas])


@contextlib.contextmanager
def thread_pool() -> Iterator[ThreadPoolExecutor]:
    """A thread for each core. After an error or an interrupt, work that has not begun is dropped."""
    pool = ThreadPoolExecutor(cores())
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)


def memory_bytes() -> int:
    installed = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([installed, *(int(limit) for (limit,) in _cgroup_limits("memory.max"))])


def _cgroup_limits(name: str) -> list[list[str]]:
    """The fields of each limit that is set on this process's cgroup (version 2) or on one above it."""
    membership = Path("/proc/self/cgroup")
    lines = membership.read_text().splitlines() if membership.exists() else []
    group = Path(next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), ""))
    paths = [Path("/sys/fs/cgroup", folder, name) for folder in (group, *group.parents)]
    limits = [path.read_text().split() for path in paths if path.exists()]
    return [fields for fields in limits if fields[0] != "max"]
