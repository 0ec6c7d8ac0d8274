import asyncio
import contextlib
import os
import shutil
import sqlite3

import pytest

from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.cluster.storage import files
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable


def test_a_missing_sqlite_file_is_not_an_empty_ledger(tmp_path):
    with pytest.raises(LedgerUnavailable):
        asyncio.run(sqlite_ledger.SqliteLedger(tmp_path / "gone").read("key"))


def test_on_a_full_disk_a_stuck_sqlite_writer_blocks_writes_but_not_reads(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(sqlite_ledger, "BUSY_S", 0.1)
    sqlite_ledger.create(tmp_path / "ledger")
    ledger = sqlite_ledger.SqliteLedger(tmp_path / "ledger")
    with contextlib.closing(sqlite3.connect(tmp_path / "ledger")) as stuck:
        stuck.execute("BEGIN IMMEDIATE")
        assert asyncio.run(ledger.read("key")) is None
        with pytest.raises(LedgerUnavailable):
            asyncio.run(ledger.swap("key", 0, b""))
    assert asyncio.run(ledger.swap("key", 0, b"")) == 1


def test_sqlite_syncs_outside_its_lock_and_before_anyone_hears_of_a_revision(tmp_path, monkeypatch):
    path, synced = tmp_path / "ledger", []
    sqlite_ledger.create(path)
    writer, reader = sqlite_ledger.SqliteLedger(path), sqlite_ledger.SqliteLedger(path)

    def sync(descriptor):
        with contextlib.closing(sqlite3.connect(path, timeout=0)) as other:
            other.execute("BEGIN IMMEDIATE")
        synced.append(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", sync)
    asyncio.run(writer.swap("key", 0, b"value"))
    log = (tmp_path / "ledger-wal").stat().st_ino
    assert synced == [log]
    assert asyncio.run(reader.read("key")) == asyncio.run(reader.scan(""))["key"] == Entry(b"value", 1)
    assert synced == [log, log]


def test_only_one_sqlite_writer_at_a_time_may_run_a_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_ledger, "CHECKPOINT_PAGES", 1)
    path = tmp_path / "ledger"
    sqlite_ledger.create(path)
    ledger, empty_bytes = sqlite_ledger.SqliteLedger(path), path.stat().st_size
    other_writer = files.open_lock(tmp_path / "ledger-checkpoint")
    assert files.try_lock(other_writer)
    assert asyncio.run(ledger.swap("a", 0, bytes(100_000))) and path.stat().st_size == empty_bytes
    os.close(other_writer)
    assert asyncio.run(ledger.swap("b", 0, b"")) and path.stat().st_size > 100_000


def test_sqlite_without_a_write_ahead_log_is_refused(tmp_path, monkeypatch):
    connect = sqlite3.connect
    without_shared_memory = f"{(tmp_path / 'ledger').as_uri()}?vfs=unix-dotfile"
    monkeypatch.setattr(
        sqlite3, "connect", lambda _, **more: connect(without_shared_memory, uri=True, **more)
    )
    with pytest.raises(InputError, match="cannot hold a write-ahead log"):
        sqlite_ledger.create(tmp_path / "ledger")


def test_the_sqlite_log_shrinks_again_after_a_paused_reader(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_ledger, "CHECKPOINT_PAGES", 10)
    monkeypatch.setattr(sqlite_ledger, "KEPT_LOG_BYTES", 200_000)
    sqlite_ledger.create(tmp_path / "ledger")
    ledger, log = sqlite_ledger.SqliteLedger(tmp_path / "ledger"), tmp_path / "ledger-wal"
    asyncio.run(ledger.swap("first", 0, b""))
    with contextlib.closing(sqlite3.connect(tmp_path / "ledger")) as paused:
        paused.executescript("BEGIN; SELECT * FROM entries")
        for key in "abcdefghij":
            asyncio.run(ledger.swap(key, 0, bytes(100_000)))
        assert log.stat().st_size > 1_000_000
    for key in "klm":
        asyncio.run(ledger.swap(key, 0, b""))
    assert log.stat().st_size <= 200_000
