"""What a ledger's value has lost, such as an erased rider, is in none of its files."""

import asyncio

import pytest

from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.cluster.storage import files


@pytest.mark.parametrize("size", [1, 50_000])
@pytest.mark.parametrize("goes_on", [True, False])
def test_a_replaced_value_leaves_a_local_ledgers_files(tmp_path, monkeypatch, goes_on, size):
    def contents():
        return b"".join(each.read_bytes() for each in tmp_path.glob("*") if not each.name.endswith("-shm"))

    async def stored():
        sqlite_ledger.create(path := tmp_path / "ledger.sqlite")
        ledger = sqlite_ledger.SqliteLedger(path)
        await ledger.swap("datasets/taps", 0, b"card != C00007" * size)
        await ledger.swap("datasets/taps", 1, b"card != hashed")
        assert b"C00007" in (tmp_path / "ledger.sqlite-wal").read_bytes()
        if goes_on:
            monkeypatch.setattr(sqlite_ledger, "EMPTY_LOG_EVERY_S", 0.0)
            await ledger.swap("seat", 0, b"")
        else:
            sqlite_ledger.empty_log(path)
        assert (await ledger.read("datasets/taps")).value == b"card != hashed"
        found = contents()
        await ledger.close()
        return found

    monkeypatch.setattr(sqlite_ledger, "EMPTY_LOG_EVERY_S", float("inf"))
    assert b"C00007" not in asyncio.run(stored())


def test_an_emptied_log_keeps_its_room(tmp_path):
    """Else a disk that another program fills would stop the write that deletes a job."""

    async def log():
        sqlite_ledger.create(path := tmp_path / "ledger.sqlite")
        ledger = sqlite_ledger.SqliteLedger(path)
        await ledger.swap("datasets/taps", 0, b"")
        await ledger.read("datasets/taps")
        sqlite_ledger.empty_log(path)
        found = (tmp_path / "ledger.sqlite-wal").stat()
        await ledger.close()
        return found

    (probe := tmp_path / "probe").touch()
    if not files.set_aside(probe, 1):
        pytest.skip("this file system sets no room aside")
    found = asyncio.run(log())
    assert found.st_size == 0 and 512 * found.st_blocks > 4096 * sqlite_ledger.CHECKPOINT_PAGES
