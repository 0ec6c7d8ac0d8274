"""The room that nodes leave to a ledger member on their disk. Only through the ledger can room be made."""

import errno
import os
import shutil
from pathlib import Path

LEDGER_BYTES = 200_000_000


def for_node(folder: Path) -> int:
    """In bytes, for a node on a ledger host."""
    ledger = folder.parents[1] / "etcd"
    place = ledger if os.path.exists(ledger) else ledger.parent
    return LEDGER_BYTES if place.stat().st_dev == folder.stat().st_dev else 0


def free_bytes(folder: Path, reserve_bytes: int) -> int:
    return max(0, shutil.disk_usage(folder).free - reserve_bytes)


def require_room(folder: Path, size: int, reserve_bytes: int) -> None:
    """Fails as a full disk does."""
    if reserve_bytes and free_bytes(folder, reserve_bytes) < size:
        beside = f"beside the ledger's {reserve_bytes / 1e6:.0f} MB"
        raise OSError(errno.ENOSPC, f"{os.strerror(errno.ENOSPC)} {beside}")
