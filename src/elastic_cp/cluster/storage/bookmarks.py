"""A node's Bookmark is an extended attribute of its lock, which the manual's backup does not take along.

Running machines are backed up after the ledger, so a restored file would speak of a later ledger.
"""

import contextlib
import os
import sys
import threading
from pathlib import Path

from elastic_cp.protocol.core.ports import Bookmark

ATTRIBUTE = "user.elastic-cp.ledger"


def of_node(folder: Path) -> Bookmark:
    if sys.platform != "linux":
        return Bookmark()
    path, found, saving = folder / "lock", b"", threading.Lock()
    with contextlib.suppress(OSError):
        found = os.getxattr(path, ATTRIBUTE)

    def write(data: bytes) -> None:
        with contextlib.suppress(OSError):
            os.setxattr(path, ATTRIBUTE, data)
        saving.release()

    def save(data: bytes) -> None:
        if saving.acquire(blocking=False):  # The disk may hang.
            threading.Thread(target=write, args=[data], daemon=True).start()

    return Bookmark(found, save)
