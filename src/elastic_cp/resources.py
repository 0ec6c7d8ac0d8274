"""The cores and memory that this process may use, which a container may limit, and its file systems."""

import contextlib
import math
import os
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NETWORK_FILE_SYSTEMS = ("nfs", "cifs", "smb", "lustre", "ceph", "fuse.sshfs")
"""The beginnings of their names."""


def cores() -> int:
    allowed = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    quotas = [math.ceil(int(quota) / int(period)) for quota, period in _cgroup_limits("cpu.max")]
    return min([allowed, *quotas])


@contextlib.contextmanager
def thread_pool(threads: int | None = None) -> Iterator[ThreadPoolExecutor]:
    """By default, a thread a core. After an error or an interrupt, work that has not begun is dropped."""
    pool = ThreadPoolExecutor(threads or cores())
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)


def memory_bytes() -> int:
    installed = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([installed, *(int(limit) for (limit,) in _cgroup_limits("memory.max"))])


def file_system(folder: Path) -> str:
    """Its type, such as `ext4`. Empty if the system does not say."""
    table = Path("/proc/self/mounts")
    lines = os.fsdecode(table.read_bytes()).splitlines() if table.exists() else []
    kinds = {Path(line.split()[1]): line.split()[2] for line in lines}
    folder = folder.resolve()
    return next((kinds[path] for path in (folder, *folder.parents) if path in kinds), "")


def _cgroup_limits(name: str) -> list[list[str]]:
    """The fields of each limit that is set on this process's cgroup (version 2) or on one above it."""
    membership = Path("/proc/self/cgroup")
    lines = membership.read_text().splitlines() if membership.exists() else []
    group = Path(next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), ""))
    paths = [Path("/sys/fs/cgroup", folder, name) for folder in (group, *group.parents)]
    limits = [path.read_text().split() for path in paths if path.exists()]
    return [fields for fields in limits if fields[0] != "max"]
