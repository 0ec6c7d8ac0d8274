"""The memory that this process uses."""

import os
import re
from pathlib import Path


def resident_bytes() -> int:
    """Without files that are mapped, but with the arenas of its chunks."""
    _, resident, mapped, *_ = map(int, Path("/proc/self/statm").read_text().split())
    shared = re.search(rb"RssShmem:\s*(\d+)", Path("/proc/self/status").read_bytes())
    return (resident - mapped) * os.sysconf("SC_PAGE_SIZE") + (1024 * int(shared[1]) if shared else 0)
