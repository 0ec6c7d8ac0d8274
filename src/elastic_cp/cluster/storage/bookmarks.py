"""A node's Bookmark is a file named `scratch`, since every release's backup script leaves that name out.

Running machines are backed up after the ledger, so a restored one would speak of a later ledger.
"""

import contextlib
import os
import threading
from pathlib import Path

from elastic_cp.protocol.core.ports import Bookmark

PATH = "bookmark/scratch"


def of_node(folder: Path) -> Bookmark:
    path, found, saving = folder / PATH, b"", threading.Lock()
    with contextlib.suppress(OSError):
        path.parent.mkdir(exist_ok=True)
        found = path.read_bytes()

    def write(data: bytes) -> None:
        """In place, so that it works on a full disk, and a loss of power leaves no empty file."""
        with contextlib.suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(data.ljust(os.fstat(file.fileno()).st_size))
        saving.release()

    def save(data: bytes) -> None:
        if saving.acquire(blocking=False):  # The disk may hang.
            threading.Thread(target=write, args=[data], daemon=True).start()

    return Bookmark(found, save)
