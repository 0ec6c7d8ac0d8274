"""The mounts that this process sees. Reading their table touches none of them, so it cannot hang."""

import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

_TABLE = Path("/proc/self/mountinfo")


class Mount(NamedTuple):
    identity: str
    """It changes when something is mounted at the point anew."""
    root: Path
    """The folder of its file system that it shows."""
    point: Path


def rows() -> list[Mount]:
    """Those that a path can reach. The kernel also lists those that later ones hide."""
    return [mount for mount, is_hidden in _listed() if not is_hidden]


def table() -> dict[str, str]:
    """Each mount's identity, by its point. It is empty where a later mount above hides all that are there."""
    listed = _listed()
    reachable = {str(mount.point): mount.identity for mount, is_hidden in listed if not is_hidden}
    return {str(mount.point): "" for mount, _ in listed} | reachable


def holding(path: str, mounts: Mapping[str, str]) -> str | None:
    """The table's text for the mount on which a real path lies."""
    while path and not mounts.get(path):
        path = path.rpartition("/")[0]
    return mounts.get(path or "/")


def _listed() -> list[tuple[Mount, bool]]:
    """With whether each is hidden. Their order does not tell, but the mounts on which they were made do."""
    text = _TABLE.read_bytes() if _TABLE.exists() else b""
    lines = [line.split(b" ")[:5] for line in text.split(b"\n")[:-1]]
    places = {number: (parent, point) for number, parent, _, _, point in lines}
    # A path begins at the process's own root, whatever has been mounted over that.
    taken = {(parent, point) for _, parent, _, _, point in lines if point != b"/"}

    def is_cut_off(parent: bytes, point: bytes) -> bool:
        for _ in lines:  # A table that changed while it was read may have a loop.
            above = point
            while above := above.rpartition(b"/")[0]:
                if (parent, above) in taken:
                    return True
            if parent not in places or point == b"/":
                break
            parent, point = places[parent]
        return False

    return [
        (
            Mount(os.fsdecode(number + b" " + device), Path(_unescaped(root)), Path(_unescaped(point))),
            (number, point) in taken or is_cut_off(parent, point),
        )
        for number, parent, device, root, point in lines
    ]


def _unescaped(point: bytes) -> str:
    return os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), point))
