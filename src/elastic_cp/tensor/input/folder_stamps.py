"""The file by which a data folder is known again.

A bare mount point, another disk and another folder of the server all lack it, or have another id in it.
A folder without tables is never stamped, since it may be a bare mount point with a note or a log in it.
"""

import contextlib
import os
import re
import secrets
import time
from collections.abc import Container, Iterator

import msgspec

from elastic_cp.tensor.input.access import Unreadable, entries, is_folder, readable
from elastic_cp.tensor.input.formats import TABLE_SUFFIXES, suffix_of

NAME = ".elastic-cp-folder"
MARKED = "marked"
"""The id of every folder that has its marker."""
_WRITER_WAITS_S = (0.01, 0.1, 0.5)


class Stamp(msgspec.Struct, frozen=True):
    id: str = ""
    """Empty if the folder has none."""
    changed_ns: int = 0
    """Its inode's change time, which a copy of the stamp does not keep."""
    is_empty: bool = False
    """The folder has no stamp, and no table, link or mount either."""


def look(
    folder: str, marker: str, apart: Container[str], *, may_stamp: bool, is_vouched_for: bool = False
) -> Stamp:
    """The folder's stamp, which it first gets if it `may_stamp` and holds a table or `is_vouched_for`.

    What lies in the folders `apart` does not count, since they have stamps of their own.
    It raises only for a fault of the disk.
    """
    try:
        if marker:
            with readable(marker):
                return Stamp(MARKED, os.stat(marker).st_ctime_ns)
        path = os.path.join(folder, NAME)
        if stamp := _read(path):
            return stamp
        contents = _contents(folder, apart) if is_folder(folder) else iter(())
        first = is_vouched_for or next(contents, None)
        if may_stamp and (first or any(contents)):
            _write(path)
            return _read(path) or Stamp()
        return Stamp(is_empty=first is None)
    except Unreadable as error:
        if error.is_fault:
            raise
        return Stamp()


def _contents(folder: str, apart: Container[str]) -> Iterator[bool]:
    """True for each table, and False for each link or folder that leads elsewhere."""
    for entry, is_a_folder in entries(folder):
        if entry.path in apart or entry.is_symlink():
            yield False
        elif not is_a_folder:
            if suffix_of(entry.name) in TABLE_SUFFIXES:
                yield True
        elif os.access(entry, os.R_OK):
            yield from _contents(entry.path, apart)


def _read(path: str) -> Stamp | None:
    for wait_s in _WRITER_WAITS_S:
        with readable(path):
            try:
                descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            except (FileNotFoundError, NotADirectoryError):
                return None
            try:
                text, status = os.read(descriptor, 64), os.fstat(descriptor)
            finally:
                os.close(descriptor)
        if text:
            return (
                Stamp(found[0].decode(), status.st_ctime_ns) if (found := re.match(rb"\w+", text)) else None
            )
        time.sleep(wait_s)  # Another machine has only just created it.
    return None


def _write(path: str) -> None:
    """Of the machines that share a folder, one wins. A read-only folder stays as it is."""
    with contextlib.suppress(OSError), open(path, "xb", buffering=0) as file:
        try:
            with contextlib.suppress(OSError):  # Not every file system has modes.
                os.fchmod(file.fileno(), 0o644)
            file.write(f"{secrets.token_hex(8)}\n".encode())
            os.fsync(file.fileno())
        except OSError:
            os.unlink(path)
