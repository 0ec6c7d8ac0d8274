"""Which mount a path lies on, by the kernel's table. Nothing here touches a disk, since one may hang."""

import os
from collections.abc import Sequence
from pathlib import Path

from elastic_cp.tensor.input.mounts import Mount as Mount
from elastic_cp.tensor.input.mounts import rows


def table() -> list[Mount]:
    """With a root, which the kernel leaves out in a chroot."""
    return [Mount("", Path("/"), Path("/")), *rows()]


def holding(real_path: Path, mounts: Sequence[Mount]) -> Mount:
    """Of several at one point, the last hides the others."""
    by_point = {each.point: each for each in mounts}
    return next(by_point[path] for path in (real_path, *real_path.parents) if path in by_point)


def real(path: Path) -> Path:
    """Unlike the others here, it may block. A link that leads nowhere is followed as far as it goes."""
    return Path(os.path.realpath(path))
