"""The ledger of a local cluster: one SQLite file that all nodes and clients open.

A process that is paused while it holds SQLite's write lock blocks every other writer, and a commit spends
nearly all its time in fsync. So commits are not synced under that lock. Instead, nobody is told of a
revision, as its writer or as a reader, before syncing the write-ahead log that holds it. If the lock is held
all the same and nothing is written for BUSY_S, the ledger goes on in another file (`sqlite_files.py`).

Only a write can delete a job, and so make room on a full disk. A file keeps room for the log until then.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from elastic_cp.cluster.ledger import sqlite_files
from elastic_cp.cluster.storage import files
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import PRESENT, Entry, LedgerUnavailable

T = TypeVar("T")

BUSY_S = 10.0
CHECKPOINT_PAGES = 1000
REMEMBERED_KEYS = 10_000
KEPT_LOG_BYTES = 16 << 20
"""The log grows for as long as a reader is paused, and by default never shrinks again."""
RESERVE_BYTES = 8 << 20
"""Twice CHECKPOINT_PAGES, after which the log is reused."""
_HAS_PREFIX = "key >= ? AND substr(key, 1, length(?)) = ?"
_WRITES = """
PRAGMA temp_store = MEMORY;
CREATE TEMP VIEW writes (key, value) AS SELECT NULL, NULL;
CREATE TEMP TRIGGER write INSTEAD OF INSERT ON writes BEGIN
    DELETE FROM entries WHERE NEW.value IS NULL AND key = NEW.key;
    DELETE FROM entries WHERE NEW.value IS NULL AND substr(NEW.key, -1) = '/'
        AND key >= NEW.key AND key < substr(NEW.key, 1, length(NEW.key) - 1) || '0';
    UPDATE entries SET revision = revision + 1, value = NEW.value WHERE key = NEW.key;
    INSERT OR IGNORE INTO entries SELECT NEW.key, 1, NEW.value WHERE NEW.value IS NOT NULL;
END
"""
"""Lets one statement write and remove many keys. The character after the slash is `0`."""
_COMMIT = """
INSERT INTO writes SELECT * FROM (VALUES {}) WHERE NOT EXISTS (
    SELECT 1 FROM (VALUES {}) AS expected LEFT JOIN entries ON key = expected.column1
    WHERE CASE WHEN column2 < 0 THEN revision IS NULL ELSE coalesce(revision, 0) != column2 END
)
"""


def create(path: Path) -> None:
    """Makes an empty ledger, unless there is one."""
    path.touch(mode=0o600)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        # With a write-ahead log, readers neither wait for the writer nor make it wait.
        (mode,) = database.execute("PRAGMA journal_mode = WAL").fetchone()
        if mode != "wal":  # SQLite reports no error if it cannot change the mode.
            raise InputError(f"{path.parent} cannot hold a write-ahead log; name a folder on a local disk")
        database.execute(
            "CREATE TABLE IF NOT EXISTS entries"
            " (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL)"
        )
    files.sync(path.parent)


def keep_room(path: Path) -> None:
    """If there is room to keep."""
    with contextlib.suppress(OSError):
        if not _reserve(path).exists() and shutil.disk_usage(path).free > 2 * RESERVE_BYTES:
            files.write_durably(_reserve(path), os.urandom(RESERVE_BYTES))  # No file system compresses it.


def _has_room(path: Path) -> bool:
    return shutil.disk_usage(path).free >= RESERVE_BYTES


def _use_room(path: Path) -> None:
    with contextlib.suppress(OSError):
        if not _has_room(path):
            _reserve(path).unlink()


def _reserve(path: Path) -> Path:
    return Path(f"{path}-reserve")


class SqliteLedger:
    """A Ledger. Each operation is one statement, so SQLite holds no lock while Python code runs."""

    def __init__(self, path: Path) -> None:
        self._path = self._file = path
        """The first generation, and the one that is open."""
        self._thread = ThreadPoolExecutor(1, "ledger")
        self._database: sqlite3.Connection | None = None
        self._opened: os.stat_result | None = None
        self._durable: dict[str, int] = {}
        """Each key's latest revision that is known to be on the disk."""

    async def read(self, key: str) -> Entry | None:
        return (await self._off_loop(lambda: self._select("value", "key = ?", key))).get(key)

    async def peek(self, key: str) -> Entry | None:
        return await self.read(key)

    async def scan(self, prefix: str) -> dict[str, Entry]:
        return await self._off_loop(lambda: self._select("value", _HAS_PREFIX, prefix, prefix, prefix))

    async def revisions(self, prefix: str) -> dict[str, int]:
        entries = await self._off_loop(lambda: self._select("x''", _HAS_PREFIX, prefix, prefix, prefix))
        return {key: entry.revision for key, entry in entries.items()}

    async def swap(self, key: str, revision: int, value: bytes) -> int | None:
        return revision + 1 if await self.commit({key: revision}, {key: value}) else None

    async def commit(
        self, expected: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        return await self._off_loop(lambda: self._commit(expected, values))

    async def close(self) -> None:
        with contextlib.suppress(RuntimeError):  # An interpreter that exits has ended the thread already.
            await self._off_loop(self._disconnect)
        self._thread.shutdown(wait=False)

    async def _off_loop(self, work: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)
        except (sqlite3.DatabaseError, OSError) as error:
            _use_room(self._path)
            raise LedgerUnavailable(f"the ledger {self._path} is unavailable: {error}") from error

    def _select(self, value: str, condition: str, *values: str) -> dict[str, Entry]:
        statement = f"SELECT key, {value}, revision FROM entries WHERE {condition} ORDER BY key"
        while True:
            database = self._connect()
            with self._unless_sealed():
                rows = database.execute(statement, values).fetchall()
                self._make_durable({key: revision for key, _, revision in rows})
                if not sqlite_files.is_sealed(self._file):
                    return {key: Entry(value, revision) for key, value, revision in rows}

    def _commit(
        self, expected: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        exact = (key for key in values if values[key] is not None and expected.get(key, PRESENT) >= 0)
        revisions = {key: expected[key] + 1 for key in exact}
        while True:
            database, is_written = self._connect(), False
            with self._unless_sealed():
                if is_written := self._write(database, expected, values):
                    self._make_durable(revisions)
                if not sqlite_files.is_sealed(self._file):
                    return revisions if is_written else None
            if is_written:
                raise LedgerUnavailable(
                    f"the ledger moved on during a write of {min(revisions)}; it may have landed"
                )

    def _write(
        self, database: sqlite3.Connection, expected: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> bool:
        statement = _COMMIT.format(*(", ".join(["(?, ?)"] * len(rows)) for rows in (values, expected)))
        changes = database.total_changes
        before = database.execute("PRAGMA data_version").fetchone()
        try:
            with self._sole_checkpointer(database):
                database.execute(statement, [*itertools.chain(*values.items(), *expected.items())])
        except sqlite3.OperationalError as error:
            is_busy = error.sqlite_errorcode == sqlite3.SQLITE_BUSY
            if is_busy and database.execute("PRAGMA data_version").fetchone() == before:
                sqlite_files.seal(self._file)
            raise
        return database.total_changes > changes

    @contextlib.contextmanager
    def _unless_sealed(self) -> Iterator[None]:
        """An error of a sealed file means nothing, since it may have been emptied or removed."""
        try:
            yield
        except (sqlite3.DatabaseError, OSError):
            if not sqlite_files.is_sealed(self._file):
                raise

    def _make_durable(self, revisions: Mapping[str, int]) -> None:
        """A commit is either in the log still, or a checkpoint has moved it and has synced it."""
        if not revisions.items() <= self._durable.items():
            # Closing a file drops the process's locks on it, but SQLite has none on the log.
            files.sync(Path(f"{self._file.resolve()}-wal"))
            if len(self._durable) > REMEMBERED_KEYS:
                self._durable = {}
            self._durable.update(revisions)

    @contextlib.contextmanager
    def _sole_checkpointer(self, database: sqlite3.Connection) -> Iterator[None]:
        """Lets a commit run a checkpoint only if no other process can have run one since that commit.

        SQLite before 3.51.3 can lose commits if a checkpoint starts on a log that another has just emptied.
        """
        lock = files.open_lock(sqlite_files.checkpoint_lock(self._file))
        try:
            database.execute(f"PRAGMA wal_autocheckpoint = {CHECKPOINT_PAGES if files.try_lock(lock) else 0}")
            yield
        finally:
            os.close(lock)

    def _connect(self) -> sqlite3.Connection:
        if self._opened is not None:
            with contextlib.suppress(FileNotFoundError):
                if not os.path.samestat(self._opened, self._path.stat()):
                    raise OSError("another has taken its place, as in a restore; connect again")
        if sqlite_files.is_sealed(self._file):
            self._disconnect()
        if self._database is None:
            self._opened = self._path.stat()
            self._file, self._durable = sqlite_files.present(self._path, BUSY_S), {}
            database = sqlite_files.connect(self._file, BUSY_S)
            database.execute("PRAGMA synchronous = NORMAL")  # Syncs checkpoints, but not commits.
            database.execute("PRAGMA secure_delete = ON")  # Earlier releases' values had labels.
            database.execute("PRAGMA cache_size = -256")  # In KiB. There may be 1,000 such caches.
            database.execute(f"PRAGMA journal_size_limit = {KEPT_LOG_BYTES}")
            database.executescript(_WRITES)
            self._database = database
        return self._database

    def _disconnect(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None
