"""The memory that this process uses."""

import os
from pathlib import Path


def resident_bytes() -> int:
    """Without files that are mapped."""
    _, resident, mapped, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident - mapped) * os.sysconf("SC_PAGE_SIZE")
