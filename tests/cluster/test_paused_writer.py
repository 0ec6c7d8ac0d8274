"""A local cluster's ledger, while a process stands still in the middle of a write."""

import asyncio
import contextlib
import sqlite3

import pytest

from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.protocol.core.ports import LedgerUnavailable


@pytest.mark.xfail(strict=True, raises=LedgerUnavailable, reason="SQLite's write lock cannot be taken over")
def test_a_writer_that_is_paused_holds_up_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_ledger, "BUSY_S", 0.1)
    sqlite_ledger.create(tmp_path / "ledger")
    with contextlib.closing(sqlite3.connect(tmp_path / "ledger")) as paused:
        paused.execute("BEGIN IMMEDIATE")
        assert asyncio.run(sqlite_ledger.SqliteLedger(tmp_path / "ledger").swap("seat", 0, b"")) == 1
