"""The ledger does not resume from a database with a wrong bit, which all hosts would get."""

import asyncio
import base64
import contextlib
import mmap
import random

import pytest

from elastic_cp.cluster.ledger import etcd_database, etcd_log, source_checks
from elastic_cp.cluster.ledger.ledger_peers import AskWrites
from elastic_cp.cluster.ledger.source_checks import Verdict
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core.ports import LedgerUnavailable
from tests.cluster.machines import Machines
from tests.cluster.test_damage_while_running import VALUE, asking
from tests.cluster.test_ledger_disks import counts, kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually


@pytest.fixture
def stopped(tmp_path):
    """A cluster that has counted to 1, and its first two machines, whose logs end alike: the recovery source
    last.
    """
    with Machines(tmp_path, nodes=0) as cluster:
        count_up(cluster)
        # An entry that is not yet committed to the database would be written again from the log.
        for key in ("later", "last"):
            asking(cluster, 0, lambda ledger, key=key: ledger.swap(key, 0, b"a value"))
            stored = f"/{key}".encode()
            eventually(lambda stored=stored: all(stored in database(each).read_bytes() for each in cluster))

        def pause_with_logs_alike():
            for machine in cluster:
                machine.pause()
            if len({etcd_log.end_of(each.data_dir / "etcd") for each in cluster}) == 1:
                return True
            for machine in cluster:
                machine.resume()

        eventually(pause_with_logs_alike)
        kill(*cluster)
        yield (
            cluster,
            *sorted(cluster[:2], key=lambda each: (etcd_log.end_of(each.data_dir / "etcd"), each.address)),
        )


def database(machine):
    return machine.data_dir / "etcd/member/snap/db"


def damage(machine, sound, wrong):
    database(machine).write_bytes(database(machine).read_bytes().replace(sound, wrong))


@pytest.mark.parametrize(
    ("is_recovery_source", "sound", "wrong"),
    [(True, b"/counter", b"/cOunter"), (True, b"a value", b"a valuE"), (False, b"/counter", b"/cOunter")],
)
def test_the_ledger_resumes_from_the_host_without_the_wrong_bit(stopped, is_recovery_source, sound, wrong):
    cluster, other, recovery_source = stopped
    damage(recovery_source if is_recovery_source else other, sound, wrong)
    start(other, recovery_source, until="may have")
    resume(cluster)
    assert count_up(cluster) == 2
    assert asking(cluster, 0, lambda ledger: ledger.read("later")).value == b"a value"


def test_hosts_that_cannot_tell_which_is_damaged_wait_for_a_third(stopped, tmp_path, monkeypatch):
    cluster, other, recovery_source = stopped
    damage(recovery_source, b"/counter", b"/cOunter")
    (tmp_path / "sitecustomize.py").write_text(LOG_BEGINS_LATER)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        start(other, recovery_source, until="may have")
    with pytest.raises(ElasticError, match="another host's would show which is sound"):
        resume(cluster)
    start(cluster[2])
    assert count_up(cluster) == 2
    eventually(lambda: (recovery_source.data_dir / "etcd.old").exists())
    assert [count for count, _ in counts(cluster)] == [2]


LOG_BEGINS_LATER = """
from elastic_cp.cluster.ledger import etcd_log
etcd_log.has_write = lambda *_: False
"""

SOUND, WRONG = {(2, b"/a"): 1, (3, b"/b"): 1}, {(2, b"/A"): 1, (3, b"/b"): 1}


@pytest.mark.parametrize(
    ("mine", "others", "verdict"),
    [
        (SOUND, [SOUND, WRONG], Verdict.SOUND),
        (WRONG, [SOUND, SOUND], Verdict.DAMAGED),
        (WRONG, [SOUND, {}], Verdict.TIED),
        (WRONG, [{}], Verdict.SOUND),
        (SOUND, [SOUND, None], Verdict.UNHEARD),
    ],
)
def test_a_third_database_decides_where_no_log_can(monkeypatch, tmp_path, mine, others, verdict):
    class LedgerPeers:
        me = "recovery_source"

        async def ask(self, name, request):
            return others[name] if isinstance(request, AskWrites) else False

    monkeypatch.setattr(etcd_database, "writes", lambda _: mine)
    assert asyncio.run(source_checks.verdict(tmp_path, LedgerPeers(), range(len(others)))) is verdict


@pytest.mark.parametrize("seed", range(5))
def test_lags_and_dropped_values_are_no_difference_and_a_wrong_last_write_is(seed):
    draw = random.Random(seed)

    def transactions():
        """Each writes a lasting key, and may write or remove a job's."""
        jobs = [b"/jobs/%d" % number for number in range(9)]
        for _ in range(30):
            job, value = draw.choice(jobs[:3]), draw.choice([0, 1, 2, 3, None] if len(jobs) > 3 else [0, 1])
            if value is None:
                jobs.remove(job)
            yield {b"/%d" % draw.randrange(6): draw.randrange(3)} | ({job: value} if value != 0 else {})

    def member(history, end):
        dropped_below = draw.randint(0, end)
        last = {key: at for at, written in enumerate(history[:end]) for key in written}
        return {
            (at + 2, key): value
            for at, written in enumerate(history[:end])
            for key, value in written.items()
            if at >= dropped_below or (at == last[key] and value is not None)
        }

    for _ in range(200):
        history = list(transactions())
        whole, lagging = member(history, 30), member(history, draw.randint(0, 30))
        assert not source_checks.differences(whole, lagging) and not source_checks.differences(lagging, whole)
        last = {key: at for at, key in sorted(whole)}
        at, key = write = draw.choice([(at, key) for key, at in last.items() if whole[at, key] is not None])
        wrong = {each: value for each, value in whole.items() if each != write}
        wrong |= draw.choice([{(at, key + b"!"): whole[write]}, {write: whole[write] + 1}])
        assert at in source_checks.differences(wrong, member(history, 30))


def test_a_host_does_not_join_from_a_leader_with_a_wrong_bit(tmp_path):
    """The two would then outvote the sound member."""

    def own_value(machine):
        def read(ledger):
            return ledger.gateway.post_patiently("kv/range", {"key": b"/record"})

        with contextlib.suppress(LedgerUnavailable):
            return base64.b64decode(asking(cluster, cluster.index(machine), read)["kvs"][0]["value"])

    def damage_as_it_runs():
        with database(leader).open("r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            while (at := pages.find(b"saved")) >= 0:
                pages[at : at + 5] = b"sAved"
        return own_value(leader) not in (None, VALUE)

    with Machines(tmp_path, nodes=0) as cluster:
        kill(*cluster)
        start(*cluster[:2], until="may have")
        resume(cluster)  # From now on a newcomer gets the leader's database, and not the whole log.
        for key in ("record", "later"):
            asking(cluster, 0, lambda ledger, key=key: ledger.swap(key, 0, VALUE if key == "record" else b""))
            stored = f"/{key}".encode()
            eventually(lambda stored=stored: all(stored in database(m).read_bytes() for m in cluster[:2]))
        leader = cluster.leader()
        eventually(damage_as_it_runs)
        cluster[2].wipe()
        start(cluster[2], until="this member serves")
        assert eventually(lambda: own_value(cluster[2])) == VALUE
        eventually(lambda: own_value(leader) == VALUE)
