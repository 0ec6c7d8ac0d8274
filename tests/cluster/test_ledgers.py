"""One contract for both ledgers."""

import contextlib
import functools
import random
import subprocess
import sys

import pytest
import uvloop

from elastic_cp.cluster import local
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.ledger import etcd_ledger
from elastic_cp.protocol.core.ports import PRESENT, Entry, LedgerUnavailable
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


async def settled(ledger, write, before):
    """What a commit gives, also if a slow member leaves it in doubt. `before`: the revisions that it raises.

    It is repeated until it has an answer. A refusal may then be due to an earlier attempt, as the keys show.
    """
    for attempt in range(5):
        with contextlib.suppress(LedgerUnavailable):
            if (written := await write()) or not attempt:
                return written
            after = {key: entry.revision if (entry := await ledger.read(key)) else 0 for key in before}
            return None if after == before else after
    raise AssertionError("the write stays in doubt")


async def swapped(ledger, key, revision, value, current=0):
    async def swap():
        written = await ledger.swap(key, revision, value)
        return None if written is None else {key: written}

    return (await settled(ledger, swap, {key: current}) or {}).get(key)


def test_random_operations_match_a_dictionary(config, monkeypatch):
    monkeypatch.setattr(etcd_ledger, "PAGE_KEYS", 3)
    monkeypatch.setattr(etcd_ledger, "PAGE_VALUES", 3)
    rng = random.Random(1)
    keys = ["m/", "m/a", "m/a/", "m/a/b", "m/A", "m/a%", "m/a_", "m/é", "m/\U0010ffff", "m0", "m/'"]

    async def work(ledger):
        model = {}
        for _ in range(200):
            key = rng.choice(keys)
            current = model[key].revision if key in model else 0
            revision = rng.choice([current, current, 0, current + 1, max(current - 1, 0)])
            value = rng.randbytes(rng.choice([0, 1, 50]))
            written = await swapped(ledger, key, revision, value, current)
            assert (written is not None) == (revision == current)
            if written is not None:
                assert written > current
                model[key] = Entry(value, written)
            assert await ledger.read(key) == model.get(key)
            assert await ledger.scan(key) == {k: entry for k, entry in model.items() if k.startswith(key)}
            assert await ledger.revisions(key) == {
                k: e.revision for k, e in model.items() if k.startswith(key)
            }
        assert model.items() <= (await ledger.scan("")).items()

    with_ledger(config, work)


def test_random_transactions_match_a_dictionary(config):
    rng = random.Random(2)

    async def work(ledger):
        keys, model = [f"jobs/t{job}{run}" for job in range(40) for run in ("", "/0", "/1", "0")], {}
        for _ in range(150):
            revisions = {key: model[key].revision if key in model else 0 for key in ("jobs/t", *keys[:9])}
            named = ["jobs/t", *rng.sample(keys[:9], 2)]
            expected = {
                key: rng.choice([revisions[key]] * 8 + [0, 1, PRESENT][: 3 - (key == "jobs/t")])
                for key in named
            }
            values = {key: rng.randbytes(rng.randrange(3)) for key in ["jobs/t", *rng.sample(keys[4:9], 2)]}
            removed = rng.choice([None] * 5 + [keys[0], keys[0] + "/"])
            commit = functools.partial(ledger.commit, expected, values | ({removed: None} if removed else {}))
            compared = {key: revisions[key] for key in values if expected.get(key, PRESENT) >= 0}
            written = await settled(ledger, commit, compared)
            assert bool(written) == all(
                revisions[key] > 0 if own == PRESENT else revisions[key] == own
                for key, own in expected.items()
            )
            found = await ledger.scan("jobs/t")
            if written:
                assert written == {k: found[k].revision for k in values if expected.get(k, PRESENT) >= 0}
                assert all(found[key].revision > revisions[key] for key in values)
                model |= {key: Entry(value, found[key].revision) for key, value in values.items()}
                if removed:
                    for key in keys[1:3] if removed.endswith("/") else [removed]:
                        model.pop(key, None)
                    del keys[:4]
            assert found == model

    with_ledger(config, work)


def test_values_of_a_megabyte(config):
    value = random.Random(2).randbytes(1 << 20)

    async def work(ledger):
        for number in range(6):
            assert await swapped(ledger, f"large/{number}", 0, value)
        assert [entry.value for entry in (await ledger.scan("large/")).values()] == [value] * 6

    with_ledger(config, work)


COUNTER = """
import asyncio, sys
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.protocol.core.ports import LedgerUnavailable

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
    with_ledger(config, lambda ledger: swapped(ledger, "counter", 0, b"0"))
    command = [sys.executable, "-c", COUNTER, config.path]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(4)]
    outcomes = [line for process in processes for line in process.communicate()[0].split()]
    wins = [outcome for outcome in outcomes if outcome != "undecided"]
    assert len(set(wins)) == len(wins) and len(outcomes) >= 100
