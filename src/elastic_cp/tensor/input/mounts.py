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
    lines = (line.split(b" ") for line in _TABLE.read_bytes().split(b"\n")[:-1]) if _TABLE.exists() else ()
    return [
        Mount(os.fsdecode(number + b" " + device), Path(_unescaped(root)), Path(_unescaped(point)))
        for number, _, device, root, point, *_ in lines
    ]


def table() -> dict[str, str]:
    """Each mount's identity, by its point."""
    return {str(each.point): each.identity for each in rows()}


def holding(path: str, mounts: Mapping[str, str]) -> str | None:
    """The table's text for the mount on which a real path lies."""
    while path and path not in mounts:
        path = path.rpartition("/")[0]
    return mounts.get(path or "/")


def _unescaped(point: bytes) -> str:
    return os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), point))
