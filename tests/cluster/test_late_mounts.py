"""A machine's mounts are known while it is away, also those that came after its nodes' start."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.listing import census, late_mounts
from elastic_cp.protocol.listing.messages import Listing
from elastic_cp.tensor.input.whereabouts import Whereabouts
from elastic_cp.tensor.source import InputFile

FILE = InputFile(path="/data/week/a.csv", size=1, mtime_ns=1, fingerprint="a", pieces=1, rows=1)
ROOT, SERVER = (("/", "own"),), (("/data", ""),)
BOTH = (*SERVER, ("/data/week/late", "own"))


def member(name, disks):
    names = dict.fromkeys(("id", "incarnation", "address", "machine", "host", "data_dir"), name)
    return Member(**names, pid=1, memory_bytes=1, disks=disks)


async def at_once(work):
    return work()


@pytest.mark.parametrize(
    ("mounts", "restarts", "is_waited_for"),
    [
        ([ROOT], False, True),
        ([ROOT, SERVER], False, False),
        ([ROOT, SERVER, ROOT], False, False),
        ([ROOT, SERVER], True, True),
        ([SERVER, BOTH], False, True),
        ([SERVER, BOTH, SERVER], False, True),
    ],
)
def test_an_absent_machine_is_judged_by_all_that_it_mounted(
    tmp_path, monkeypatch, mounts, restarts, is_waited_for
):
    monkeypatch.setattr(late_mounts, "LOOK_EVERY_S", 0)
    sqlite_ledger.create(tmp_path / "ledger")
    ledger, absent = sqlite_ledger.SqliteLedger(tmp_path / "ledger"), member("m3", mounts[0])
    answers = dict.fromkeys(("m1", "m2"), Listing((FILE,), Whereabouts("t"), disks=SERVER))

    async def story():
        seen, is_over = [], asyncio.Event()

        def look():
            if len(seen) < len(mounts):
                seen.append(mounts[len(seen)])
            else:
                is_over.set()
            return seen[-1]

        threads = SimpleNamespace(mounted=at_once)
        host = SimpleNamespace(me=absent, ledger=ledger, disks=lambda: seen[-1], threads=threads)
        points = SimpleNamespace(
            recall=list, without_mounts=lambda: ([], []), sources=lambda: ({}, {}, set(), [])
        )
        await first(late_mounts.Noting(points).run(host, look), is_over.wait())
        last = replace(absent, incarnation="later") if restarts else absent
        known = [*(member(name, SERVER) for name in answers), last]
        return await late_mounts.as_last_seen(Registry(ledger), known, answers)

    assert census.take(["/data/week"], answers, *asyncio.run(story())).unknown == ["m3"] * is_waited_for
