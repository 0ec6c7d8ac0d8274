"""Hidden working folders. They hold personal data, so they go however their process ends.

A small process waits beside each one, and removes it if its owner is killed. If that is killed too, as in
a power cut, the folder's lock shows that it is abandoned, and whoever next works in that place removes it.
A forked child owns none of its parent's folders.
"""

import contextlib
import hashlib
import os
import re
import secrets
import shutil
import socket
import subprocess
import sys
import time
import weakref
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

from elastic_cp.cluster.storage import files
from elastic_cp.errors import InputError

IS_POSIX = hasattr(os, "getuid")
FOREIGN_AGE_S = 24 * 3600.0
"""A shared drive may not pass locks between hosts, so another host's folder must also be this old."""
_NAME = re.compile(r"\.elastic-cp-(?P<host>[0-9a-f]{8})-[0-9a-f]{16}\.partial")
_BOOT = Path("/proc/sys/kernel/random/boot_id")
_LOCK = "lock"
_ASIDE, _REPLACED, _MEANT_FOR = "aside", "replaced", "for"
DRAFT = "result"
"""Within a folder, what is to take another's place."""
_inherited: list[object] = []


@contextlib.contextmanager
def scratch(parent: Path, mode: int = 0o700) -> Iterator[Path]:
    """A new folder in `parent`, with a name that nobody can guess. May raise OSError."""
    parent = parent.absolute()
    if not IS_POSIX:  # It has no shell to wait, and no lock to show that a folder is abandoned.
        (folder := parent / _new_name()).mkdir(mode)
        try:
            yield folder
        finally:
            _remove(folder)
        return
    _sweep(parent)
    with contextlib.ExitStack() as cleanup:
        while True:
            folder = parent / _new_name()
            janitor = cleanup.enter_context(Janitor(str(folder), by=__name__))
            cleanup.callback(_remove_own, folder, janitor)
            folder.mkdir(mode)
            with contextlib.suppress(FileNotFoundError):
                lock = files.open_lock(folder / _LOCK)
                cleanup.callback(os.close, lock)
                if _take(lock) is not False and folder.exists():
                    break  # Otherwise a sweep came between the folder and its lock.
        yield folder


@contextlib.contextmanager
def working_folder(parent: Path) -> Iterator[Path]:
    """A private `scratch` folder in a place that the user may have named."""
    with contextlib.ExitStack() as stack:
        try:
            folder = stack.enter_context(scratch(parent))
        except OSError as error:
            raise InputError(f"cannot make a folder in {parent}: {error.strerror}") from error
        yield folder


def finalize(holder: object, close: Callable[[], object]) -> Callable[[], object]:
    """`weakref.finalize` for this process alone. What a forked child inherits is still its parent's."""
    owner = os.getpid()
    return weakref.finalize(holder, lambda: close() if os.getpid() == owner else _inherited.append(close))


def is_scratch(name: str) -> bool:
    return _NAME.fullmatch(name) is not None


def whereabouts(folder: Path) -> bytes:
    """Differs between machines and between containers, also where they have one host name."""
    boot = _BOOT.read_text().strip() if _BOOT.exists() else _host()
    parent = folder.parent.stat()
    return f"{boot}:{parent.st_dev}:{parent.st_ino} ".encode() + bytes(folder)


def has_ended(where: bytes) -> bool:
    """Whether the folder with these `whereabouts` is known to have been removed."""
    folder = Path(os.fsdecode(where.partition(b" ")[2]))
    return os.path.isdir(folder.parent) and whereabouts(folder) == where and not folder.exists()


def set_aside(path: Path, folder: Path) -> Path:
    """Moves `path` into the scratch `folder` beside it, to make room for the folder's draft.

    At the end it returns, unless the draft has left the folder or its place is taken.
    """
    (folder / _ASIDE).mkdir()
    return path.rename(folder / _ASIDE / path.name)


def note_place(path: Path, folder: Path) -> None:
    """Says that the draft in the scratch `folder` is to become `path`."""
    (folder / _MEANT_FOR).mkdir()
    (folder / _MEANT_FOR / path.name).touch()


def left_beside(path: Path) -> list[Path]:
    """The scratch folders with an earlier `path`, or with a draft of it that nobody is known to work on."""
    found = []
    for folder in filter(lambda each: is_scratch(each.name), path.parent.glob(".elastic-cp-*")):
        is_its = any(os.path.lexists(folder / kind / path.name) for kind in (_ASIDE, _REPLACED, _MEANT_FOR))
        if is_its and not (os.path.exists(folder / DRAFT) and _is_in_use(folder)):
            found.append(folder)
    return found


def tidy_beside(path: Path) -> None:
    """Removes those that are abandoned or done with. A `path` that was only set aside returns."""
    _sweep(path.parent)
    for folder in left_beside(path):
        if not (folder / DRAFT).exists():
            _remove(folder)


@contextlib.contextmanager
def turn_at(path: Path) -> Iterator[None]:
    """Waits until nobody else is renaming anything to or from `path`, if the drive has locks."""
    name = _turn_lock(path)
    with contextlib.ExitStack() as cleanup:
        with contextlib.suppress(OSError, ImportError):
            import fcntl

            while True:
                lock = os.open(name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666)
                cleanup.callback(os.close, lock)
                fcntl.flock(lock, fcntl.LOCK_EX)
                cleanup.callback(fcntl.flock, lock, fcntl.LOCK_UN)  # A forked child may share it.
                with contextlib.suppress(FileNotFoundError):
                    if os.path.samestat(os.fstat(lock), name.stat()):
                        break  # Otherwise the one before has removed it.
                cleanup.close()
            cleanup.callback(name.unlink, missing_ok=True)
        yield


def _turn_lock(path: Path) -> Path:
    return path.with_name(f".elastic-cp-{zlib.crc32(os.fsencode(path.name)):08x}.lock")


def _end_abandoned_turn(path: Path) -> None:
    with contextlib.suppress(OSError), (name := _turn_lock(path)).open("r+b") as lock:
        if _take(lock.fileno()) is not False and os.path.samestat(os.fstat(lock.fileno()), name.lstat()):
            name.unlink()


class Janitor:
    """A shell, which costs a millisecond, runs the module `by` unless it is dismissed before the end."""

    def __init__(self, place: str, by: str) -> None:
        script = 'read word; [ "$word" = dismissed ] || { "$@" & }'
        command = ["/bin/sh", "-c", script, "sh", sys.executable, "-P", "-m", by, place]
        nowhere, self._owner = subprocess.DEVNULL, os.getpid()
        self._shell = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=nowhere, stderr=nowhere, start_new_session=True
        )
        self._word = b"go\n"

    @property
    def is_ours(self) -> bool:
        return os.getpid() == self._owner

    def dismiss(self) -> None:
        self._word = b"dismissed\n"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self.is_ours:
            # With a word either way, since a forked child may hold the pipe open.
            self._shell.communicate(self._word)


def _remove_own(folder: Path, janitor: Janitor) -> None:
    if janitor.is_ours:
        _remove(folder)
        janitor.dismiss()


def _sweep(parent: Path) -> None:
    if not IS_POSIX:
        return
    with contextlib.suppress(OSError):
        for name in filter(None, map(_NAME.fullmatch, os.listdir(parent))):
            with contextlib.suppress(OSError):
                _remove_if_abandoned(parent / name[0], is_foreign=name["host"] != _host())


def _remove_if_abandoned(folder: Path, is_foreign: bool) -> None:
    found = folder.lstat()
    if found.st_uid != os.getuid() or folder.is_symlink():
        return
    if is_foreign and time.time() - found.st_mtime < FOREIGN_AGE_S:
        return
    lock = files.open_lock(folder / _LOCK)
    try:
        if _take(lock):
            _remove(folder)
    finally:
        os.close(lock)


def _is_in_use(folder: Path) -> bool:
    with contextlib.suppress(OSError), (folder / _LOCK).open("r+b") as lock:
        return _take(lock.fileno()) is False
    return False


def _take(lock: int) -> bool | None:
    """None where the system or the drive has no locks."""
    try:
        return files.try_lock(lock)
    except (OSError, ImportError):
        return None


def _remove(folder: Path) -> None:
    """May be interrupted, and run again."""
    doomed = folder.with_name(_new_name(hashlib.sha256(folder.name.encode()).hexdigest()[:16]))
    with contextlib.suppress(OSError):
        for aside in list(folder.glob(f"{_ASIDE}/*")):
            with turn_at(place := folder.with_name(aside.name)):
                if (folder / DRAFT).exists() and not os.path.lexists(place):
                    aside.rename(place)
        for noted in list(folder.glob(f"{_MEANT_FOR}/*")):
            _end_abandoned_turn(folder.with_name(noted.name))
        with contextlib.suppress(FileNotFoundError):
            (folder / _ASIDE).rename(folder / _REPLACED)  # Half of it must never return.
        # Under another name first, so that nobody can still write to it, or publish what is left of it.
        folder.rename(doomed)
    for parent, names, _ in os.walk(doomed):  # A result may have been made read-only.
        for inner in (Path(parent, name) for name in names):
            with contextlib.suppress(OSError):
                if not (inner.is_symlink() or os.access(inner, os.R_OK | os.W_OK | os.X_OK)):
                    inner.chmod(0o700)
    shutil.rmtree(doomed, ignore_errors=True)


def _new_name(digits: str = "") -> str:
    return f".elastic-cp-{_host()}-{digits or secrets.token_hex(8)}.partial"


def _host() -> str:
    return f"{zlib.crc32(os.fsencode(socket.gethostname())):08x}"


if __name__ == "__main__":
    _remove(Path(sys.argv[1]))
