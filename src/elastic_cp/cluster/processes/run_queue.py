"""Asks Linux whether a node of this host is waiting for a core."""

import os

from elastic_cp.protocol.core.ports import fail_together

_STATE, _USER_TICKS, _SYSTEM_TICKS = 0, 11, 12


def ask_kernel(address: str, pid: int, *, asker: str = "127.0.0.1:0") -> float | None:
    """An `AskKernel`. `asker` is an address of this host."""
    if pid == os.getpid() or not fail_together([asker, address]):
        return None
    try:
        fields = _stat(f"/proc/{pid}")
        if fields[_STATE] == b"R" or _waits_for_a_ready_thread(f"/proc/{pid}", fields[_STATE]):
            return (int(fields[_USER_TICKS]) + int(fields[_SYSTEM_TICKS])) / os.sysconf("SC_CLK_TCK")
    except (OSError, IndexError):  # It has ended, or this is not Linux.
        pass
    return None


def _waits_for_a_ready_thread(process: str, state: bytes) -> bool:
    """That thread may hold the interpreter's lock, or the kernel's lock on their memory."""
    if state != b"D" and b"futex" not in _read(f"{process}/wchan"):
        return False
    return any(_stat(f"{process}/task/{each}")[_STATE] == b"R" for each in os.listdir(f"{process}/task"))


def _stat(folder: str) -> list[bytes]:
    return _read(f"{folder}/stat").rpartition(b")")[2].split()


def _read(path: str) -> bytes:
    file = os.open(path, os.O_RDONLY)
    try:
        return os.read(file, 4096)
    finally:
        os.close(file)
