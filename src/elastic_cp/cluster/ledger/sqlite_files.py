"""Which file holds a local ledger. A paused process cannot be made to give up SQLite's write lock.

So a writer that it holds up *seals* the file, and the ledger goes on in a copy, the next *generation*:

1. Nobody is told of a read or a write unless the file was still unsealed after it. So the copy has all
   that anybody was told of.
2. Whoever finds the file sealed makes a copy, and the first to be linked counts. Nobody waits for another.
3. Seals stay for good, so the first generation without one is the present one. It is never removed.

The first file stays too, emptied, since it is the cluster's identity.
"""

import contextlib
import itertools
import os
import shutil
import sqlite3
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path

from elastic_cp.cluster.storage import files


def connect(file: Path, timeout_s: float) -> sqlite3.Connection:
    # With mode=rw a missing ledger is an error, and not an empty ledger.
    uri = f"{file.absolute().as_uri()}?mode=rw"
    return sqlite3.connect(uri, uri=True, timeout=timeout_s, isolation_level=None)


def present(first: Path, timeout_s: float) -> Path:
    """The file to use. It is made if the last one is sealed."""
    number = next(each for each in itertools.count() if not is_sealed(_file(first, each)))
    if number:
        if not _file(first, number).exists():
            _copy(_file(first, number - 1), _file(first, number), timeout_s)
        files.sync(first.parent)
        _retire(first, number)
    return _file(first, number)


def is_sealed(file: Path) -> bool:
    return Path(f"{file}-sealed").exists()


def seal(file: Path) -> None:
    """Unless the copy might not fit, which would end reads too."""
    size = sum(each.stat().st_size for each in (file, Path(f"{file}-wal")))
    if shutil.disk_usage(file).free > 4 * size:
        _make_empty(Path(f"{file}-sealed"), file)


def checkpoint_lock(file: Path) -> Path:
    return Path(f"{file}-checkpoint")


def _file(first: Path, number: int) -> Path:
    return Path(f"{first}.{number}") if number else first


def _copy(source: Path, target: Path, timeout_s: float) -> None:
    files.sync(source.parent)  # No copy may outlast its seal.
    try:
        with _draft(source) as draft:
            with contextlib.closing(connect(source, timeout_s)) as database:
                database.execute("VACUUM INTO ?", (str(draft),))
            with contextlib.closing(connect(draft, timeout_s)) as database:
                database.execute("PRAGMA journal_mode = WAL")
            files.sync(draft)
            _make_empty(checkpoint_lock(target), source)
            os.link(draft, target)
    except (sqlite3.DatabaseError, OSError):
        if not target.exists():
            raise


def _make_empty(path: Path, like: Path) -> None:
    with _draft(like) as draft, contextlib.suppress(FileExistsError):
        os.link(draft, path)


@contextlib.contextmanager
def _draft(like: Path) -> Iterator[Path]:
    """An empty file with the other's owner and mode, as SQLite makes its own. A client may run as root."""
    model = like.stat()
    descriptor, name = tempfile.mkstemp(prefix=f"{like.name}-copy-", dir=like.parent)
    try:
        with open(descriptor, "wb"):
            os.fchmod(descriptor, stat.S_IMODE(model.st_mode))
            with contextlib.suppress(PermissionError):
                os.fchown(descriptor, model.st_uid if os.geteuid() == 0 else -1, model.st_gid)
        yield Path(name)
    finally:
        Path(name).unlink(missing_ok=True)


def _retire(first: Path, present: int) -> None:
    """They name jobs that may since be deleted. What a paused process still holds is left for later."""
    for number in range(present):
        file = _file(first, number)
        for path in first.parent.glob(f"{file.name}-copy-*"):
            path.unlink(missing_ok=True)
        for suffix in ("", "-wal", "-shm", "-checkpoint") if number else ():
            Path(f"{file}{suffix}").unlink(missing_ok=True)
    with contextlib.suppress(sqlite3.DatabaseError), contextlib.closing(connect(first, 0)) as database:
        database.execute("PRAGMA secure_delete = ON")
        database.execute("DROP TABLE IF EXISTS entries")
