"""Which mount a path lies on, by the kernel's table. Nothing here touches a disk, since one may hang."""

import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

TABLE = Path("/proc/self/mountinfo")


class Mount(NamedTuple):
    number: bytes
    device: bytes
    root: Path
    """The folder of its file system that it shows."""
    point: Path


_ROOT = Mount(b"", b"", Path("/"), Path("/"))


def table() -> list[Mount]:
    rows = (line.split(b" ") for line in (TABLE.read_bytes().split(b"\n")[:-1] if TABLE.exists() else ()))
    return [_ROOT, *(Mount(row[0], row[2], _unescaped(row[3]), _unescaped(row[4])) for row in rows)]


def holding(real_path: Path, mounts: Sequence[Mount]) -> Mount:
    """Of several at one point, the last hides the others."""
    by_point = {each.point: each for each in mounts}
    return next(by_point[path] for path in (real_path, *real_path.parents) if path in by_point)


def real(path: Path) -> Path:
    """Unlike the others here, it may block. A link that leads nowhere is followed as far as it goes."""
    return Path(os.path.realpath(path))


def _unescaped(path: bytes) -> Path:
    return Path(os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), path)))
