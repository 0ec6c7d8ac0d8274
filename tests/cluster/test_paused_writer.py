"""A local cluster's ledger, while a process stands still in the middle of a write."""

import asyncio
import contextlib
import os
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest

from elastic_cp import Cluster
from elastic_cp.cluster import local
from elastic_cp.cluster.ledger import sqlite_files, sqlite_ledger
from elastic_cp.cluster.ledger.sqlite_ledger import SqliteLedger
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_ledger, "BUSY_S", 0.1)
    sqlite_ledger.create(tmp_path / "ledger")
    return tmp_path / "ledger"


@contextlib.contextmanager
def paused_writer(path):
    with contextlib.closing(sqlite_files.connect(sqlite_files.present(path, 60), 60)) as paused:
        paused.execute("BEGIN IMMEDIATE")
        yield paused


def test_a_writer_that_is_paused_holds_up_no_other_and_its_write_is_void(path):
    writer, reader = SqliteLedger(path), SqliteLedger(path)
    for revision in range(4):
        with paused_writer(path) as paused:
            paused.execute("UPDATE entries SET revision = 99")
            assert asyncio.run(writer.swap("seat", revision, b"%d" % revision)) == revision + 1
            paused.commit()
        for ledger in (reader, SqliteLedger(path)):
            assert asyncio.run(ledger.scan("")) == {"seat": Entry(b"%d" % revision, revision + 1)}
    assert [file.name for file in path.parent.glob("ledger.?")] == ["ledger.4"]
    with contextlib.closing(sqlite3.connect(path)) as first:
        assert not first.execute("SELECT name FROM sqlite_master").fetchall()


@pytest.mark.parametrize("others_write", [False, True])
def test_a_write_that_ends_after_the_copy_was_made_is_not_confirmed(path, monkeypatch, others_write):
    late, other = SqliteLedger(path), SqliteLedger(path)
    write = late._write

    def write_late(*arguments):
        sqlite_files.seal(path)
        with monkeypatch.context() as patch:
            patch.setattr(sqlite_files, "_retire", lambda *_: None)  # As while the lock is held.
            asyncio.run(other.swap("key", 0, b"theirs") if others_write else other.read("key"))
        return write(*arguments)

    monkeypatch.setattr(late, "_write", write_late)
    with pytest.raises(LedgerUnavailable, match="may have landed"):
        asyncio.run(late.swap("key", 0, b"late"))
    assert asyncio.run(late.read("key")) == (Entry(b"theirs", 1) if others_write else None)


def test_a_process_that_ends_after_sealing_holds_up_no_other(path):
    asyncio.run((ledger := SqliteLedger(path)).swap("key", 0, b"kept"))
    sqlite_files.seal(path)
    path.with_name("ledger-copy-unfinished").write_bytes(b"half")
    asyncio.run(ledger.close())
    assert asyncio.run(SqliteLedger(path).read("key")) == Entry(b"kept", 1)
    assert not list(path.parent.glob("*-copy-*"))


COUNTER = """
import asyncio, contextlib, pathlib, sys
from elastic_cp.cluster.ledger import sqlite_files, sqlite_ledger
from elastic_cp.protocol.core.ports import LedgerUnavailable

async def main():
    ledger, seen = sqlite_ledger.SqliteLedger(pathlib.Path(sys.argv[1])), []
    while len(seen) < 300:
        with contextlib.suppress(LedgerUnavailable, OSError):
            entry = await ledger.read("list")
            assert (now := entry.value.split())[: len(seen)] == seen
            seen = now
            if await ledger.swap("list", entry.revision, entry.value + b" " + sys.argv[2].encode()):
                seen = [*seen, sys.argv[2].encode()]
                if len(seen) % 10 == 0:
                    sqlite_files.seal(ledger._file)
    print(b" ".join(seen).decode())

asyncio.run(main())
"""


def test_processes_agree_on_one_history_across_many_generations(path):
    asyncio.run(SqliteLedger(path).swap("list", 0, b"first"))
    commands = ([sys.executable, "-c", COUNTER, path, name] for name in "abcd")
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]
    histories = [process.communicate()[0].strip() for process in processes]
    assert [process.returncode for process in processes] == [0] * 4
    final = asyncio.run(SqliteLedger(path).read("list")).value
    assert all(map(final.startswith, histories)) and sqlite_files.present(path, 1) != path


def test_a_cluster_goes_on_and_starts_again(tmp_path):
    (taps := tmp_path / "taps.csv").write_text(
        "a,b,c\n" + "".join(f"{n % 7},{n % 5},{n % 3}\n" for n in range(99))
    )
    try:
        with Cluster.up(folder := tmp_path / "cluster", 2) as cluster:
            with paused_writer(cluster.config.sqlite_path):
                cluster._control.registry._patience_s = None
                (job := cluster.submit(taps, 1, modes=["a", "b", "c"])).wait()
            cluster.down()
        with Cluster.up(folder) as cluster:
            cluster.job(job.id).export(tmp_path / "out")
    finally:
        local.down(folder)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's cluster")
def test_what_root_makes_for_the_next_generation_belongs_to_the_clusters_owner(path):
    os.chown(path, 65534, 65534)
    with paused_writer(path):
        Path(f"{path}-checkpoint").touch()
        before = set(path.parent.iterdir())
        ledger = SqliteLedger(path)
        assert asyncio.run(ledger.swap("key", 0, b"")) == 1
    made = {
        each.name: (each.stat().st_uid, each.stat().st_gid) for each in set(path.parent.iterdir()) - before
    }
    asyncio.run(ledger.close())
    assert made.keys() >= {"ledger-sealed", "ledger.1", "ledger.1-checkpoint"}
    assert set(made.values()) == {(65534, 65534)}
