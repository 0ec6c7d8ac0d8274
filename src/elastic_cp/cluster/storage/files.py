"""Private folders, durable files and locks, as blocking calls."""

import errno
import os
import tempfile
from collections.abc import Callable
from pathlib import Path

from elastic_cp.cluster.storage import reserve

UNSYNCED_BYTES = 16 << 20
"""Bounds the data that another fsync on the disk, such as the ledger's, can be stuck behind."""
FEWEST_SYNCED_BYTES = 256 << 10
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)


def sync(path: Path) -> None:
    """Makes a file's contents durable, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path) -> None:
    """Creates it and any missing parents, private and durable."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(mode=0o700, exist_ok=True)
        sync(folder.parent)


def unsynced_share(writers: int) -> int:
    return max(FEWEST_SYNCED_BYTES, UNSYNCED_BYTES // writers)


def write_temporary(
    folder: Path,
    data: bytes | memoryview,
    writers: int = 1,
    reserve_bytes: int = 0,
    before_part: Callable[[], None] = lambda: None,
) -> Path:
    """A new private file in `folder` whose contents are durable. `writers` may be using the disk at once."""
    step = unsynced_share(writers)
    descriptor, name = tempfile.mkstemp(dir=folder, prefix=".writing-")
    try:
        with open(descriptor, "wb") as file:
            view = memoryview(data).cast("B")
            for start in range(0, max(len(view), 1), step):
                before_part()
                reserve.require_room(folder, len(view) - start, reserve_bytes)
                file.write(view[start : start + step])
                file.flush()
                os.fsync(descriptor)
    except BaseException:
        os.unlink(name)
        raise
    return Path(name)


def write_durably(path: Path, data: bytes | memoryview) -> None:
    write_temporary(path.parent, data).replace(path)
    sync(path.parent)


def open_lock(path: Path) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o600)


def try_lock(descriptor: int, *, is_shared: bool = False) -> bool:
    """The lock lasts until the descriptor is closed or the process ends, however it ends."""
    import fcntl  # A gateway's client may lack it.

    try:
        fcntl.flock(descriptor, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
