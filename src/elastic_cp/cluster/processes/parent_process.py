"""Starts the interpreter of the nodes' parent. It imports little, so that a command can do this first."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from typing import IO

DEFAULT_ENTRY = ("-m", "elastic_cp.cluster.processes.parent")
"""The interpreter's arguments. A test can name a script that calls `parent.main` with a node of its own."""

_ONE_THREAD = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "ARROW_IO_THREADS"), "1"
) | {"JE_ARROW_MALLOC_CONF": "background_thread:false"}
"""Importing PyArrow starts its allocator's thread even if unused, and the parent must fork with no other."""
_ONE_HEAP = {
    "ARROW_DEFAULT_MEMORY_POOL": "system",
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(64 << 20),
}
"""A heap for each thread and library would each keep its own peak. One heap also reuses warm pages."""

_early: list["subprocess.Popen[bytes]"] = []


def start(entry: Sequence[str], errors: IO[bytes] | int | None) -> "subprocess.Popen[bytes]":
    """Given a place for `errors`, the parent leaves this terminal's session. It waits for its plan."""
    return subprocess.Popen(
        [sys.executable, "-P", *entry],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=errors,
        env=_ONE_HEAP | os.environ | _ONE_THREAD,
        start_new_session=errors is not None,
        umask=0o077,
    )


@contextlib.contextmanager
def started_early() -> Iterator[None]:
    """Has a parent do its imports while this process does its own. It ends with the block, unless taken."""
    _early.append(start(DEFAULT_ENTRY, subprocess.DEVNULL))
    try:
        yield
    finally:
        if unused := take_early(DEFAULT_ENTRY):
            unused.kill()
            unused.communicate()


def take_early(entry: Sequence[str]) -> "subprocess.Popen[bytes] | None":
    return _early.pop() if _early and entry == DEFAULT_ENTRY else None
