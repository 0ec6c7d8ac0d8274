"""Real machines, on loopback addresses, with three etcd members."""

import asyncio
import contextlib
import os
import shutil
import signal
import ssl

import psutil
import pytest
import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger import gateway
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.gateway import Gateway
from elastic_cp.cluster.machine import MachineOptions, run_machine
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import LedgerUnavailable
from tests.cluster.echo import ENTRY, WhoAreYou
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually, has_ended


@pytest.fixture
def cluster(tmp_path):
    with Machines(tmp_path, nodes=0) as machines:
        yield machines


def count_up(cluster, times=1):
    """Adds to a counter in the ledger through any faults, and returns its new value."""

    async def main():
        async with connect(cluster.config) as (_, ledger), asyncio.timeout(120):
            goal = None
            while True:
                with contextlib.suppress(LedgerUnavailable):
                    entry = await ledger.read("counter")
                    count, revision = (int(entry.value), entry.revision) if entry else (0, 0)
                    goal = goal or count + times
                    if count == goal:
                        return count
                    await ledger.swap("counter", revision, b"%d" % (count + 1))
                await asyncio.sleep(0.01)

    return uvloop.run(main())


def member_id(cluster, number):
    return eventually(lambda: cluster.status(number))["header"]["member_id"]


def test_nodes_answer_are_restarted_and_stop_with_the_command(tmp_path):
    async def ask(members):
        async with connect(cluster.config) as (network, _):
            return [await network.call(member.address, WhoAreYou()) for member in members]

    def restarted(old):
        members = machine.members()
        return len(members) == 2 and old not in members and members

    with Machines(tmp_path, count=2, ledgers=1, nodes=2, entry=ENTRY) as cluster:
        machine = cluster[1]
        first = machine.members()
        assert [member.id for member in uvloop.run(ask(first))] == ["m1-0", "m1-1"]
        os.kill(first[0].pid, signal.SIGKILL)
        second = eventually(lambda: restarted(first[0]))
        assert uvloop.run(ask(second))[1] == first[1] and second[0].address == first[0].address

        psutil.Process(second[0].pid).parent().kill()
        assert len(uvloop.run(ask(eventually(lambda: restarted(second[0]) and restarted(second[1]))))) == 2
        with pytest.raises(InputError, match="in use"):
            run_machine(cluster.config, machine.data_dir, MachineOptions(address=machine.address))

        processes = machine.processes() + cluster[0].processes()
        assert cluster[0].stop() == 0
        machine.process.kill()
        eventually(lambda: all(map(has_ended, processes)))


def test_the_ledger_outlasts_a_killed_leader_a_paused_one_and_a_full_restart(cluster):
    assert count_up(cluster) == 1
    leader = cluster.leader()
    leader.kill()
    assert count_up(cluster) == 2
    leader.start()
    cluster.wait_ready()

    leader = cluster.leader()
    leader.pause()
    assert count_up(cluster) == 3
    leader.resume()

    for machine in cluster:
        machine.kill()
    for machine in cluster:
        machine.start()
    assert count_up(cluster) == 4


def test_reads_pass_through_the_log(cluster):
    before = int(cluster.status(0)["raftIndex"])
    assert int(cluster.status(0)["raftIndex"]) > before  # Each `status` reads once.


def test_etcd_refuses_a_caller_without_the_certificate(cluster):
    tls = ssl.create_default_context(cafile=cluster.config.keys.authority)
    tls.verify_flags = ssl.VERIFY_DEFAULT

    async def read():
        ledger = EtcdLedger(cluster.config.file.ledger_hosts, tls)
        try:
            await ledger.read("counter")
        finally:
            await ledger.close()

    with pytest.raises(LedgerUnavailable):
        uvloop.run(read())


def test_a_wiped_member_is_replaced(cluster):
    count_up(cluster, 5)
    old_id = member_id(cluster, 0)
    cluster[0].kill()
    cluster[0].wipe()
    cluster[0].start()
    assert member_id(cluster, 0) != old_id
    cluster[1].kill()  # Now the new member is needed for a majority.
    assert count_up(cluster) == 6


def test_a_member_on_an_old_disk_recovers(cluster, tmp_path):
    machine = next(machine for machine in cluster if machine is not cluster.leader())
    machine.pause()
    shutil.copytree(machine.data_dir, tmp_path / "backup")
    machine.resume()
    count_up(cluster, 20)
    cluster.wait_ready()
    machine.kill()
    machine.wipe()
    (tmp_path / "backup").rename(machine.data_dir)
    machine.start()
    eventually(lambda: (machine.data_dir / "etcd.old").exists() or cluster.status(cluster.index(machine)))
    cluster.wait_ready()
    next(other for other in cluster if other is not machine).kill()
    assert count_up(cluster) == 21


def test_two_wiped_members_never_found_a_second_ledger(cluster):
    count_up(cluster)
    for machine in cluster:
        machine.kill()
    for machine in cluster[:2]:
        machine.wipe()
        machine.log_path.unlink()
        machine.start()
    eventually(lambda: cluster[0].log().endswith(f"no answer from {cluster[2].address}\n"))
    cluster[2].start()
    eventually(lambda: all("waiting for a majority" in machine.log() for machine in cluster[:2]))
    assert not any((machine.data_dir / "etcd/member").exists() for machine in cluster[:2])


def test_one_of_five_is_replaced_while_another_is_down(tmp_path):
    with Machines(tmp_path, count=5, ledgers=5, nodes=0) as cluster:
        count_up(cluster)
        cluster[0].kill()
        cluster[1].kill()
        cluster[1].wipe()
        cluster[1].start()
        cluster.wait_ready()
        cluster[2].kill()
        assert count_up(cluster) == 2


def test_a_write_to_a_paused_member_goes_to_the_next_without_waiting_for_its_deadline(cluster, monkeypatch):
    async def main():
        async with connect(cluster.config) as (_, ledger):
            ledger.gateway._preferred = paused
            cluster[paused].pause()
            assert await asyncio.wait_for(ledger.swap("key", 0, b"mine"), 60)
            assert ledger.gateway._preferred != paused

    count_up(cluster)
    paused = next(n for n in range(3) if member_id(cluster, n) != cluster.status(n)["leader"])
    monkeypatch.setattr(gateway, "ATTEMPT_S", 3600.0)
    uvloop.run(main())


def test_a_swap_whose_answer_is_lost_is_never_reported_as_not_written(cluster, monkeypatch):
    post_once, attempts = Gateway._post_once, []

    async def lose_first_answer(*arguments):
        attempts.append(await post_once(*arguments))
        if len(attempts) == 1:
            raise TimeoutError
        return attempts[-1]

    async def main():
        async with connect(cluster.config) as (_, ledger):
            with pytest.raises(LedgerUnavailable, match="may have landed"):
                await ledger.swap("key", 0, b"mine")
            assert (await ledger.read("key")).value == b"mine"

    monkeypatch.setattr(Gateway, "_post_once", lose_first_answer)
    uvloop.run(main())
