"""Room that a node holds back, so that rows can be erased or dropped when its disk is full.

Such a change writes its files before the old ones go. The room is a file without contents, so that no other
program can take it. It grows with the node's part of its largest dataset, up to a share of the disk.
"""

import contextlib
import os
import shutil
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from elastic_cp.protocol.core.backup_folders import ID_PREFIX, RECEIPTS, RECORDS, REMOVES_ROWS

NAME = "room-for-erasures"
MOST_OF_DISK = 0.1
"""For all the nodes of a host."""
LEFT_OF_DISK = 0.01
"""It grows into the last of the free room only by what it had given up."""
GROWTH = 1.25
"""A node's share of the new files may be larger than that of the old ones."""
BLOCK_BYTES = 4096


class ErasingRoom:
    def __init__(self, root: Path, scratch: Path, nodes_on_host: int, ledger_bytes: int) -> None:
        self._root, self._path = root, scratch / NAME
        self._nodes_on_host, self._ledger_bytes = nodes_on_host, ledger_bytes
        self._stored = Counter({each.name: _bytes_in(each) for each in root.glob(f"{ID_PREFIX}*")})
        self._lent_bytes = self._repaid_bytes = 0
        """What changes have taken, and what the removal of their old files has just freed of that."""
        self._lock = threading.Lock()
        with contextlib.suppress(OSError):
            if not self._path.stat().st_blocks:  # A copy of the folder has made it sparse.
                self._path.unlink()
        self.adjust()

    @staticmethod
    def is_for(file: Path) -> bool:
        return file.parent.name.endswith(REMOVES_ROWS) or file.parent.name in (RECEIPTS, RECORDS)

    @contextlib.contextmanager
    def following(self, path: Path) -> Iterator[None]:
        """Around each change of a stored file or folder."""
        dataset = path.relative_to(self._root).parts[0]
        before = _bytes_in(path) if dataset.startswith(ID_PREFIX) else None
        try:
            yield
        finally:
            if before is not None:
                with self._lock:
                    self._stored[dataset] -= (freed := before - _bytes_in(path))
                    self._lent_bytes -= (repaid := min(self._lent_bytes, max(0, freed)))
                    self._repaid_bytes += repaid

    def adjust(self) -> None:
        """As far as the disk allows."""
        with self._lock, contextlib.suppress(OSError):
            wanted, held = GROWTH * max(self._stored.values(), default=0), self._held()
            if sys.platform != "linux" or not (wanted or held):
                return
            disk = shutil.disk_usage(self._root)
            most = MOST_OF_DISK * disk.total / self._nodes_on_host
            repaid, self._repaid_bytes = min(self._repaid_bytes, disk.free), 0
            spare = max(repaid, disk.free - self._ledger_bytes - LEFT_OF_DISK * disk.total)
            self._resize(held, int(min(wanted, most, held + spare)))

    def give_up(self, size: int) -> int:
        """Frees room for a file of this size. Returns how much, which is less if little was left."""
        with self._lock:
            given = min(held := self._held(), size + 2 * BLOCK_BYTES)
            self._resize(held, held - given)
            self._lent_bytes += given
            return given

    def _held(self) -> int:
        return self._path.stat().st_size if self._path.exists() else 0

    def _resize(self, held: int, size: int) -> None:
        if size <= 0:
            self._path.unlink(missing_ok=True)
        elif size < held:
            os.truncate(self._path, size)
        elif size > held:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                os.posix_fallocate(descriptor, held, size - held)
            finally:
                os.close(descriptor)


def _bytes_in(path: Path) -> int:
    try:
        return sum(map(_bytes_in, path.iterdir())) if path.is_dir() else path.stat().st_size + BLOCK_BYTES
    except OSError:
        return 0
