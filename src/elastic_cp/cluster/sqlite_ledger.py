"""The ledger of a local cluster: one SQLite file that all nodes and clients open."""

import asyncio
import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from elastic_cp.cluster import files
from elastic_cp.protocol.ports import Entry, LedgerUnavailable

BUSY_S = 10.0


def create(path: Path) -> None:
    """Makes an empty ledger, unless there is one."""
    path.touch(mode=0o600)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        # With a write-ahead log, readers neither wait for the writer nor make it wait.
        database.execute("PRAGMA journal_mode = WAL")
        database.execute(
            "CREATE TABLE IF NOT EXISTS entries"
            " (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL)"
        )
    files.sync_folder(path.parent)


class SqliteLedger:
    """A Ledger. Each operation is one statement, so no lock is held while Python code runs."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = ThreadPoolExecutor(1, "ledger")
        self._database: sqlite3.Connection | None = None

    async def read(self, key: str) -> Entry | None:
        rows, _ = await self._execute("SELECT value, revision FROM entries WHERE key = ?", key)
        return Entry(*rows[0]) if rows else None

    async def scan(self, prefix: str) -> dict[str, Entry]:
        rows, _ = await self._execute(
            # No UTF-8 text contains the byte FF, so it sorts after every key with the prefix.
            "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? || x'FF' ORDER BY key",
            prefix,
            prefix,
        )
        return {key: Entry(value, revision) for key, value, revision in rows}

    async def swap(self, key: str, revision: int, value: bytes) -> int | None:
        if revision == 0:
            _, changed = await self._execute("INSERT OR IGNORE INTO entries VALUES (?, 1, ?)", key, value)
        else:
            _, changed = await self._execute(
                "UPDATE entries SET revision = revision + 1, value = ? WHERE key = ? AND revision = ?",
                value,
                key,
                revision,
            )
        return revision + 1 if changed else None

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._disconnect)
        self._thread.shutdown(wait=False)

    async def _execute(self, statement: str, *values: object) -> tuple[list[Any], int]:
        """The rows found, and the number of rows changed."""

        def execute() -> tuple[list[Any], int]:
            cursor = self._connect().execute(statement, values)
            return cursor.fetchall(), cursor.rowcount

        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, execute)
        except sqlite3.DatabaseError as error:
            raise LedgerUnavailable(f"the ledger {self._path} is unavailable: {error}") from error

    def _connect(self) -> sqlite3.Connection:
        if self._database is None:
            # With mode=rw a missing ledger is an error, and not an empty ledger.
            uri = f"{self._path.absolute().as_uri()}?mode=rw"
            database = sqlite3.connect(uri, uri=True, timeout=BUSY_S, isolation_level=None)
            database.execute("PRAGMA synchronous = FULL")  # Anything less can lose commits with the power.
            database.execute("PRAGMA cache_size = -256")  # In KiB. There may be 1,000 such caches.
            self._database = database
        return self._database

    def _disconnect(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None
