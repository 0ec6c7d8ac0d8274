"""The cores and memory that this process may use, which a container may limit, and its file systems."""

import codecs
import contextlib
import ctypes
import gc
import math
import os
import re
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from elastic_cp.errors import InputError

MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs", "rootfs")
DISK_FILE_SYSTEMS = (
    *("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "jfs", "reiserfs", "nilfs2"),
    *("ntfs", "ntfs3", "vfat", "exfat", "hfsplus", "fuseblk", "ecryptfs", "wslfs", "lxfs"),
    *("overlay", "aufs", "fuse.fuse-overlayfs", ""),
)
"""Those of one host. Shared ones are too many to list, so every other counts as shared."""
ROWS_A_NODE = 300_000
"""With fewer, another node costs more in start-up and exchanges than it saves."""
LAUNCHER_BYTES = 150_000_000
"""The command that starts the nodes, and their parent."""
BYTES_A_NODE = 450_000_000
"""With less, a node's buffers leave no room for a large job. So by default fewer nodes are started."""
LEAST_BYTES = 300_000_000
_LAPTOP_BYTES = 8 << 30
_ADDRESSES_AT_REST = 1_000_000_000
_OWN_CGROUPS = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMORY_LIMITS = (("", "memory.max"), ("", "memory.high"), ("memory", "memory.limit_in_bytes"))


def cores() -> int:
    allowed = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    limits = _cgroup_limits("", "cpu.max") + _cgroup_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us")
    return min([allowed, *(math.ceil(quota / period) for quota, period in limits)])


def nodes_for_rows(rows: int, most: int) -> int:
    """How many nodes a fit starts for itself."""
    return min(most, max(2, math.ceil(rows / ROWS_A_NODE)))


@contextlib.contextmanager
def thread_pool(threads: int | None = None) -> Iterator[ThreadPoolExecutor]:
    """By default, a thread a core. After an error or an interrupt, work that has not begun is dropped."""
    pool = ThreadPoolExecutor(threads or cores())
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)


def parse_memory(memory: int | str | None) -> int | None:
    """Bytes, or a size such as `8GB`, `1.5 GiB` or `500M`."""
    if memory is None:
        return None
    found = re.fullmatch(r"(\d{1,18}(?:\.\d+)?) ?(?:([kmgt])(i?))?b?", str(memory).strip().lower())
    if not found:
        raise InputError(f"--memory must be a size such as 8GB or 500MB, not {memory!r}")
    number, prefix, is_binary = found.groups()
    count = int(float(number) * (1024 if is_binary else 1000) ** " kmgt".index(prefix or " "))
    if count < LEAST_BYTES:
        raise InputError(
            f"--memory must be at least {LEAST_BYTES // 10**6}MB, and {memory} is {count:,} bytes"
        )
    return count


def usual_nodes(memory: int | None = None, bytes_a_node: int = BYTES_A_NODE) -> int:
    """One a core, as far as the memory goes."""
    return max(1, min(cores(), (_memory_together(memory) - LAUNCHER_BYTES) // bytes_a_node))


def node_bytes(nodes: int, memory: int | None = None) -> int:
    """What each of a host's nodes may use, if all its processes may use `memory`."""
    # These count addresses, of which libraries, stacks and untouched room take as many as the data.
    alone = [max(limit // 4, (limit - _ADDRESSES_AT_REST) // 2) for limit in _ulimits("AS")]
    alone += [limit // 2 for limit in _ulimits("DATA")]
    return min([max(1, (_memory_together(memory) - LAUNCHER_BYTES) // nodes), *alone])


def limits_addresses() -> bool:
    return bool(_ulimits("AS", "DATA"))


def memory_bytes(processes: int = 1) -> int:
    """What each of so many processes may use. `ulimit -v` and `-d` hold for each by itself."""
    return min([_memory_together() // processes, *_ulimits("AS", "DATA")])


def _memory_together(given: int | None = None) -> int:
    """The least of the limits on all processes.

    Past `memory.high` the kernel throttles a job. Linux does not enforce `ulimit -m`, but Slurm sets it to
    a whole job's memory.
    """
    is_told = hasattr(os, "sysconf")
    installed = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") if is_told else _LAPTOP_BYTES
    of_groups = (limit for where in _MEMORY_LIMITS for (limit,) in _cgroup_limits(*where))
    return min(
        [
            installed,
            given or installed,
            *of_groups,
            *_inherited_memory_limits(),
            *_ulimits("RSS"),
        ]
    )


def release_memory() -> None:
    """Gives freed memory back to the system. By itself glibc returns only what lies at the heap's end."""
    gc.collect()
    trim_heap()


def trim_heap() -> None:
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def file_system(folder: Path, table: Path = Path("/proc/self/mounts")) -> str:
    """Its type, such as `ext4`. Empty if the system does not say."""
    mounts = [line.split(b" ") for line in table.read_bytes().split(b"\n") if line] if table.exists() else []
    # The kernel writes spaces, tabs, line ends and backslashes in octal.
    kinds = {Path(os.fsdecode(codecs.escape_decode(mount[1])[0])): mount[2].decode() for mount in mounts}
    folder = folder.resolve()
    return next((kinds[path] for path in (folder, *folder.parents) if path in kinds), "")


def _ulimits(*kinds: str) -> list[int]:
    try:
        import resource
    except ImportError:  # As on Windows.
        return []
    limits = (resource.getrlimit(getattr(resource, f"RLIMIT_{kind}"))[0] for kind in kinds)
    return [soft for soft in limits if soft != resource.RLIM_INFINITY]


def _inherited_memory_limits() -> list[int]:
    """Version 1 also tells the least limit of the groups above those that a container sees."""
    paths = [folder / "memory.stat" for folder in _cgroups("memory")]
    text = "".join(path.read_text() for path in paths if path.exists())
    return list(map(int, re.findall(r"hierarchical_memory_limit (\d+)", text)))


def _cgroups(controller: str) -> list[Path]:
    """This process's, and those above it.

    Version 1 has a tree for each controller. Version 2 has one tree, whose controller is "".
    """
    lines = os.fsdecode(_OWN_CGROUPS.read_bytes()).splitlines() if _OWN_CGROUPS.exists() else []
    trees = (line.split(":", 2) for line in lines)
    group = next((Path(path.lstrip("/")) for _, held, path in trees if controller in held.split(",")), None)
    return [] if group is None else [_CGROUP_ROOT / controller / each for each in (group, *group.parents)]


def _cgroup_limits(controller: str, *names: str) -> list[list[int]]:
    """The numbers in the named files, for each of the cgroups that sets a limit."""
    limits = [
        [field for name in names for field in (folder / name).read_text().split()]
        for folder in _cgroups(controller)
        if (folder / names[0]).exists()
    ]
    return [list(map(int, fields)) for fields in limits if fields[0] not in ("max", "-1")]


def work_folder(preferred: Path | None = None) -> Path:
    """A folder on a local disk: saved versions must not fill memory, and the ledger needs file locks."""
    candidates = [*([preferred] if preferred else []), Path(tempfile.gettempdir()), Path("/var/tmp")]
    usable = (path for path in candidates if os.access(path, os.W_OK) and is_local_disk(path))
    return next(usable, candidates[0])


def is_local_disk(folder: Path) -> bool:
    return file_system(folder) in DISK_FILE_SYSTEMS
