"""Whether machines see one stored folder, or only equal copies of it.

A copy can have the same names, sizes and times. It cannot have the same time of the last change to its inode,
unless the whole disk was cloned. A disk that belongs to one computer is also known by that computer's boot.
"""

import os
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec
import xxhash

from elastic_cp import objects, resources
from elastic_cp.tensor.input.access import readable

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_ONE_COMPUTERS = resources.DISK_FILE_SYSTEMS + resources.MEMORY_FILE_SYSTEMS


class Whereabouts(msgspec.Struct, frozen=True, array_like=True):
    changed: str = ""
    """A hash of when the files' inodes last changed."""
    disk: str = ""
    """A hash of the computer and the inodes. Empty on a network file system, where those differ."""


def of(
    files: Sequence[str], folders: Sequence[str] = (), on_step: Callable[[str], object] = str
) -> Whereabouts:
    """The folders count by their place alone, since anything that is put into one changes it."""
    changed, inodes, is_own = [], [], dict[int, bool]()
    for index, path in enumerate([*files, *folders]):
        if objects.is_url(path):
            continue
        on_step(path)
        with readable(path):
            status = os.stat(path)
            if status.st_dev not in is_own:
                is_own[status.st_dev] = resources.file_system(Path(path)) in _ONE_COMPUTERS
        if index < len(files):
            changed.append(status.st_ctime_ns)
        if is_own[status.st_dev]:
            inodes.append((status.st_dev, status.st_ino))
    boot = _BOOT_ID.read_text() if _BOOT_ID.exists() else ""
    return Whereabouts(_hash(changed), _hash((boot, inodes)) if inodes else "")


def stamp(path: str) -> tuple[int, int, int] | None:
    """A file's size, its time and its inode's change time. Opening it gets past a network mount's cache."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            status = os.fstat(descriptor)
        finally:
            os.close(descriptor)
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def nearest(path: str) -> str:
    """The path, or the deepest folder above it that this process can look at."""
    while not objects.is_url(path) and not os.path.exists(path) and path != os.path.dirname(path):
        path = os.path.dirname(path)
    return path


def are_one(seen: Iterable[Whereabouts]) -> bool:
    """One of the machines may be the server, which sees the files on its own disk."""
    distinct = set(seen)
    return len({each.changed for each in distinct}) == 1 and sum(bool(each.disk) for each in distinct) <= 1


def _hash(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(repr(value).encode())
