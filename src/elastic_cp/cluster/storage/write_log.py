"""A write-ahead log that makes a job's small file durable with one fsync, where it would take up to four.

The file is also written to its usual place, without syncing, and is only ever read from there. After a loss
of power, the next start mends it from the log. Now and then a checkpoint syncs all such files together, and
removes the log. A file's record is overwritten when the file is deleted or replaced. The log lies among the
files, so whoever removes or protects those does the same to it.

Each record begins a block of its own, so a torn write spoils no other. See journal/nodes-that-pay.md.
"""

import contextlib
import ctypes
import os
import struct
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import xxhash

from elastic_cp.cluster.storage import files, reserve

NAME = ".write-log"
LARGEST_FILE_BYTES = 1 << 20
CHECKPOINT_BYTES, CHECKPOINT_AFTER_S = 16 << 20, 600.0
LEAST_FREE_BYTES = 16 * CHECKPOINT_BYTES
"""A disk with less has no room to spare for second copies."""
BLOCK_BYTES = 4096
_HEADER = struct.Struct("<QII")
"""The checksum of the record's place and contents, the length of the name, and that of the data."""


class _Record(NamedTuple):
    path: Path
    start: int
    stop: int


class WriteLog:
    def __init__(self, root: Path, scratch: Path, lock: threading.Lock) -> None:
        """`root` has the files. Callers hold the `lock`, which also guards its names. Raises OSError."""
        self._root, self._scratch, self._lock = root, scratch, lock
        self._path = root / NAME
        self._records: list[_Record] = []
        self._unsynced_folders: set[Path] = set()
        self._began_at, self._is_in_checkpoint = time.monotonic(), False
        logged = self._path.read_bytes() if self._path.exists() else b""
        self._end, self._is_named = _padded(len(logged)), False
        latest: dict[Path, bytes] = {}
        for record, data in self._parsed(logged):
            self._records.append(record)
            latest[record.path] = data
        for path, data in latest.items():
            self._mend(path, data)
        if logged and not latest:
            self._empty()

    def write(self, path: Path, data: bytes | memoryview, reserve_bytes: int) -> bool:
        """False if the file must be written in the usual way."""
        self.checkpoint_if_due()
        if self._is_in_checkpoint or reserve.free_bytes(self._scratch, reserve_bytes) < LEAST_FREE_BYTES:
            return False
        name, start = os.fsencode(path.relative_to(self._root)), self._end
        body = name + data
        entry = _HEADER.pack(xxhash.xxh3_64_intdigest(body, start), len(name), len(body) - len(name)) + body
        self._began_at = self._began_at if start else time.monotonic()
        self._end += _padded(len(entry))
        self._records.append(_Record(path, start, self._end))  # A write that fails may leave a part of it.
        try:
            self._put({start: entry})
            self._place(path, data)
        except OSError:
            return False
        return True

    def sync_folders_of(self, path: Path) -> None:
        """For a file that is written in the usual way, into folders that a logged one may have made."""
        for folder in self._unsynced_folders.intersection(path.parents):
            files.sync(folder.parent)
            self._unsynced_folders.remove(folder)

    def forget(self, path: Path) -> None:
        """Removes the records of a file, or of all in a folder, from the disk."""
        if not (gone := [each for each in self._records if each.path.parts[: len(path.parts)] == path.parts]):
            return
        if len(gone) == len(self._records):
            return self._empty()
        try:
            self._put({record.start: bytes(record.stop - record.start) for record in gone})
        except OSError:  # On some file systems, even that needs room.
            _sync_all(self._root, self._records)
            return self._empty()
        self._records = [each for each in self._records if each not in gone]

    def checkpoint_if_due(self) -> None:
        """It runs beside other writes, which do without the log meanwhile."""
        is_old = self._end and time.monotonic() - self._began_at > CHECKPOINT_AFTER_S
        if (is_old or self._end > CHECKPOINT_BYTES) and not self._is_in_checkpoint:
            self._is_in_checkpoint = True
            threading.Thread(target=self._checkpoint, args=[list(self._records)], daemon=True).start()

    def _checkpoint(self, records: list[_Record]) -> None:
        with contextlib.suppress(OSError):  # A disk that fails so keeps its log, and gets no more records.
            _sync_all(self._root, records)
            with self._lock:
                self._empty()
                self._unsynced_folders, self._is_in_checkpoint = set(), False

    def _empty(self) -> None:
        self._path.unlink(missing_ok=True)
        self._is_named = False
        files.sync(self._root)
        self._records, self._end = [], 0

    def _put(self, by_start: Mapping[int, bytes]) -> None:
        """Durably."""
        with open(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as file:
            for start, data in by_start.items():
                done = 0
                while done < len(data):
                    done += os.pwrite(file.fileno(), data[done:], start + done)
            os.fsync(file.fileno())
        if not self._is_named:
            files.sync(self._root)
            self._is_named = True

    def _parsed(self, logged: bytes) -> Iterator[tuple[_Record, bytes]]:
        """Blocks that begin no whole record were torn by a crash, and are cleared as a deletion would."""
        start = 0
        while start < len(logged):
            block = logged[start : start + BLOCK_BYTES]
            checksum, name_bytes, size = _HEADER.unpack_from(block.ljust(_HEADER.size, b"\0"))
            length = name_bytes + size if size <= LARGEST_FILE_BYTES and name_bytes < BLOCK_BYTES else 0
            body = logged[start + _HEADER.size : start + _HEADER.size + length]
            if body and xxhash.xxh3_64_intdigest(body, start) == checksum:
                stop = start + _padded(_HEADER.size + length)
                yield _Record(self._root / os.fsdecode(body[:name_bytes]), start, stop), body[name_bytes:]
                start = stop
                continue
            if any(block):
                with contextlib.suppress(OSError):
                    self._put({start: bytes(len(block))})
            start += BLOCK_BYTES

    def _mend(self, path: Path, data: bytes) -> None:
        """Without room for it, the file counts as a lost copy."""
        with contextlib.suppress(OSError):
            if not (path.exists() and path.read_bytes() == data):
                path.unlink(missing_ok=True)
                self._place(path, data)

    def _place(self, path: Path, data: bytes | memoryview) -> None:
        for folder in (path.parents[1], path.parent):
            if not folder.is_dir():
                folder.mkdir(mode=0o700)
                self._unsynced_folders.add(folder)
        temporary = self._scratch / ".logged"
        try:
            with open(temporary, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
                file.write(data)
            temporary.replace(path)
        finally:
            temporary.unlink(missing_ok=True)


def _padded(size: int) -> int:
    return -(-size // BLOCK_BYTES) * BLOCK_BYTES


def _sync_all(root: Path, records: list[_Record]) -> None:
    """Linux does it in one call for the whole file system."""
    if sys.platform == "linux":
        descriptor = os.open(root, os.O_RDONLY)
        try:
            if ctypes.CDLL(None).syncfs(descriptor) == 0:
                return
        finally:
            os.close(descriptor)
    for path in {each for record in records for each in (record.path, *record.path.parents[:3])}:
        with contextlib.suppress(FileNotFoundError):
            files.sync(path)
