"""One contract for both ledgers."""

import asyncio
import contextlib
import os
import random
import sqlite3
import subprocess
import sys

import pytest
import uvloop

from elastic_cp.cluster import etcd_ledger, files, local, sqlite_ledger
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.errors import InputError
from elastic_cp.protocol.ports import Entry, LedgerUnavailable
from tests.cluster.echo import ENTRY
from tests.cluster.machines import Machines


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def config(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "sqlite":
        with local.temporary(1, folder, entry=ENTRY) as cluster:
            yield ClusterConfig.load(cluster)
    else:
        with Machines(folder, nodes=0) as machines:
            yield machines.config


def with_ledger(config, work):
    async def main():
        async with connect(config) as (_, ledger):
            return await work(ledger)

    return uvloop.run(main())


def test_random_operations_match_a_dictionary(config, monkeypatch):
    monkeypatch.setattr(etcd_ledger, "PAGE_KEYS", 3)
    rng = random.Random(1)
    keys = ["m/", "m/a", "m/a/", "m/a/b", "m/A", "m/a%", "m/a_", "m/é", "m/\U0010ffff", "m0", "m/'"]

    async def work(ledger):
        model = {}
        for _ in range(200):
            key = rng.choice(keys)
            current = model[key].revision if key in model else 0
            revision = rng.choice([current, current, 0, current + 1, max(current - 1, 0)])
            value = rng.randbytes(rng.choice([0, 1, 50]))
            written = await ledger.swap(key, revision, value)
            assert (written is not None) == (revision == current)
            if written is not None:
                assert written > current
                model[key] = Entry(value, written)
            assert await ledger.read(key) == model.get(key)
            assert await ledger.scan(key) == {k: entry for k, entry in model.items() if k.startswith(key)}
        assert model.items() <= (await ledger.scan("")).items()

    with_ledger(config, work)


def test_values_of_a_megabyte(config):
    value = random.Random(2).randbytes(1 << 20)

    async def work(ledger):
        for number in range(6):
            assert await ledger.swap(f"large/{number}", 0, value)
        assert [entry.value for entry in (await ledger.scan("large/")).values()] == [value] * 6

    with_ledger(config, work)


COUNTER = """
import asyncio, sys
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.errors import InputError
from elastic_cp.protocol.ports import LedgerUnavailable

async def main():
    ledger = ClusterConfig.load(sys.argv[1]).open_ledger()
    while (entry := await ledger.read("counter")).value != b"100":
        try:
            if await ledger.swap("counter", entry.revision, b"%d" % (int(entry.value) + 1)):
                print(int(entry.value))
        except LedgerUnavailable:
            print("undecided")
    await ledger.close()

asyncio.run(main())
"""


def test_only_one_of_many_processes_wins_each_swap(config):
    with_ledger(config, lambda ledger: ledger.swap("counter", 0, b"0"))
    command = [sys.executable, "-c", COUNTER, config.path]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(4)]
    outcomes = [line for process in processes for line in process.communicate()[0].split()]
    wins = [outcome for outcome in outcomes if outcome != "undecided"]
    assert len(set(wins)) == len(wins) and len(outcomes) >= 100


def test_a_missing_sqlite_file_is_not_an_empty_ledger(tmp_path):
    with pytest.raises(LedgerUnavailable):
        asyncio.run(sqlite_ledger.SqliteLedger(tmp_path / "gone").read("key"))


def test_a_stuck_sqlite_writer_blocks_writes_but_not_reads(tmp_path, monkeypatch):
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
