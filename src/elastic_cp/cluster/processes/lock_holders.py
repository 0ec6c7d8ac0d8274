"""Finds a local cluster's nodes by asking Linux who has their lock files open. Elsewhere it finds none.

What a lock file says cannot be trusted. A node writes down the id that it has in its own container, which may
be a stranger's in this one, and a backup that is copied into the folder overwrites the file or replaces it.
"""

import codecs
import contextlib
import itertools
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from elastic_cp.tensor.input.access import is_within

FIRST_FILES = 256
"""A node opens its lock before its connections, of which it may have thousands."""
_REMOVED = " (deleted)"
_READ_AND_WRITE = stat.S_IRUSR | stat.S_IWUSR


def find(folder: Path) -> dict[int, bool]:
    """By process id, whether its lock file has been removed, so that it keeps no other node out."""
    parent, found = _identity(folder / "nodes"), {}
    ours = set(map(_identity, folder.glob("nodes/*"))) - {None}
    folders = [os.path.realpath(each) for each in (folder / "nodes", *folder.glob("nodes/*"))]
    devices = {device for each in folders for device in _devices_above(each, "self")}
    for pid in {int(each.name) for each in Path("/proc").glob("[0-9]*")} - {os.getpid()}:
        with contextlib.suppress(OSError):
            for name in _open_locks(pid):
                if not devices.issuperset(_devices_above(name, str(pid))[-1:]):
                    continue  # Another mount may hang.
                # Two paths may lead to one folder, and in another container one path may lead elsewhere.
                place = Path(f"/proc/{pid}/root{name}").parent
                if _identity(place) in ours or (parent and _identity(place.parent) == parent):
                    found[pid] = name.endswith(_REMOVED)
                    break
    return found


def _devices_above(path: str, process: str) -> list[bytes]:
    """Of the mounts on the way to the path, as the process sees them, the nearest last. It touches none."""
    try:
        rows = [
            line.split(b" ") for line in Path(f"/proc/{process}/mountinfo").read_bytes().split(b"\n")[:-1]
        ]
    except OSError:
        return []
    mounts = {os.fsdecode(codecs.escape_decode(row[4])[0]): row[2] for row in rows}
    return [mounts[point] for point in sorted(mounts) if is_within(path, point)]


def _identity(folder: Path) -> tuple[int, int] | None:
    try:
        status = folder.stat()
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _open_locks(pid: int) -> Iterator[str]:
    """Whoever only looks at a lock file, or copies one, does not open it both to read and to write."""
    with os.scandir(f"/proc/{pid}/fd") as descriptors:
        for each in itertools.islice(descriptors, FIRST_FILES):
            with contextlib.suppress(FileNotFoundError):
                name = os.readlink(each)
                is_lock = name.removesuffix(_REMOVED).endswith("/lock")
                if is_lock and os.lstat(each).st_mode & _READ_AND_WRITE == _READ_AND_WRITE:
                    yield name
