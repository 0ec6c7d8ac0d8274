"""The mounts that this process sees. Reading their table touches none of them, so it cannot hang."""

import os
import re
from collections.abc import Mapping
from pathlib import Path

_TABLE = Path("/proc/self/mountinfo")


def table() -> dict[str, str]:
    """By mount point, a text that changes when something is mounted there anew."""
    rows = (line.split(b" ") for line in _TABLE.read_bytes().split(b"\n")[:-1]) if _TABLE.exists() else ()
    return {
        _unescaped(point): os.fsdecode(number + b" " + device) for number, _, device, _, point, *_ in rows
    }


def holding(path: str, mounts: Mapping[str, str]) -> str | None:
    """The table's text for the mount on which a real path lies."""
    while path and path not in mounts:
        path = path.rpartition("/")[0]
    return mounts.get(path or "/")


def _unescaped(point: bytes) -> str:
    return os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), point))
