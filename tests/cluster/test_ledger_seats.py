"""Which hosts count for the ledger, and how they get their seats back."""

import asyncio
import errno
import os
import shutil
import signal
from pathlib import Path

import pytest
import uvloop
from msgspec.structs import replace

from elastic_cp import Cluster
from elastic_cp.cluster.config import connect
from elastic_cp.cluster.drained_hosts import with_ledger
from elastic_cp.cluster.ledger import (
    bootstrap,
    etcd_log,
    lineages,
    operator_commands,
    restart_rules,
    sqlite_ledger,
)
from elastic_cp.cluster.ledger.bootstrap import Standing
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member
from elastic_cp.protocol.jobs.messages import NodeStatus
from tests.cluster.machines import Machines, member_folder
from tests.cluster.test_machines import count_up, member_id
from tests.cluster.waiting import eventually


def report(incarnations, others_incarnations, end, *, votes=False):
    """Of a host that has seen all hosts in the same incarnations."""
    standing = Standing(
        2, "", incarnations=incarnations, incarnations_seen=dict.fromkeys(others_incarnations, incarnations)
    )
    return lineages.Report(standing, end, votes, ledger=1, committed=end.entry, seats=3)


@pytest.mark.parametrize("votes", [False, True])
@pytest.mark.parametrize("undone_incarnations", [(), ("undone",)])
@pytest.mark.parametrize("old_end", [Position(9, 900), Position(2, 5)])
def test_a_disk_from_before_a_restore_is_neither_heir_nor_witness_while_a_host_is_down(
    old_end, undone_incarnations, votes
):
    reports = {
        "old": report(("first", *undone_incarnations), ["sound", "down"], old_end),
        "sound": report(("first", "restored"), ["old", "down"], Position(3, 50), votes=votes),
    }
    assert (recovery_source := restart_rules.recovery_source(reports, 3)) != "old"
    assert recovery_source is None or restart_rules.loses_history(reports, 3)


def test_hosts_that_know_their_own_lives_resume_without_one_that_is_down():
    reports = {
        "a": report(("first", "second"), ["b", "down"], Position(3, 50)),
        "b": report(("first", "second"), ["a", "down"], Position(3, 49)),
    }
    assert restart_rules.recovery_source(reports, 3) == "a" and not restart_rules.loses_history(reports, 3)


@pytest.mark.parametrize("kind", ["link", "mount point"])
def test_a_log_on_a_disk_of_its_own_is_set_aside_on_that_disk(tmp_path, monkeypatch, kind):
    def busy(path, target):
        if path == folder:
            raise OSError(errno.EBUSY, os.strerror(errno.EBUSY))
        os.rename(path, target)

    folder, disk = tmp_path / "etcd", tmp_path / ("disk" if kind == "link" else "etcd")
    disk.mkdir()
    folder.symlink_to(disk) if kind == "link" else monkeypatch.setattr(Path, "rename", busy)
    member = member_folder(folder)
    for name in ("old", "old.2"):
        (disk / "member/wal").mkdir(parents=True)
        (disk / "member/wal/0000000000000000-0000000000000000.wal").write_text(name)
        assert etcd_log.has_log(folder)
        member.set_aside(keeps_log=True)
        assert folder.samefile(disk) and not etcd_log.has_log(folder)
        assert [path.read_text() for path in disk.glob(f"{name}/member/wal/*")] == [name]
        assert (disk / name / "standing.json").exists()


def test_a_learner_whose_log_has_an_id_without_a_seat_joins_anew(tmp_path):
    """As when etcd asked a member that lagged, and took the id of the host that it replaces."""
    with Machines(tmp_path, nodes=0) as cluster:
        count_up(cluster)
        machine, old_id = cluster[0], member_id(cluster, 0)
        machine.kill()
        shutil.copytree(machine.data_dir, tmp_path / "removed")
        machine.wipe()
        machine.start()
        assert member_id(cluster, 0) != old_id
        machine.kill()
        machine.wipe()
        (tmp_path / "removed").rename(machine.data_dir)
        shutil.rmtree(tmp_path / "cluster.disks")  # Or its record would show that this disk was replaced.
        member_folder(machine.data_dir / "etcd").amend(is_learner=True, incarnations=())
        # A real one ends at once, and then runs for ever without a seat.
        (program := tmp_path / "bin/etcd").parent.mkdir()
        waits = f'[ "$1" = --version ] || [ -e {machine.data_dir}/etcd.old ] || exec sleep 600'
        program.write_text(f'#!/bin/sh\n{waits}\nexec {shutil.which("etcd")} "$@"\n')
        program.chmod(0o700)
        machine.start(PATH=f"{program.parent}:{os.environ['PATH']}")
        eventually(lambda: cluster.status(0))
        eventually(lambda: not bootstrap.load(machine.data_dir / "etcd").is_learner)


def test_a_host_whose_etcd_hangs_does_not_make_another_safe_to_stop(tmp_path):
    async def in_the_way():
        names = dict.fromkeys(("id", "incarnation", "machine", "host", "data_dir"), "m0")
        member = Member(
            **names, pid=1, memory_bytes=1, address=f"{cluster[0].address}:1", on_ledger_host=True
        )
        drained = NodeStatus(member, True, drained=True, in_the_way=())
        async with connect(cluster.config) as (network, _):
            (node,) = await with_ledger(cluster.config, network, [drained])
        return node.in_the_way

    with Machines(tmp_path, nodes=0) as cluster:
        eventually(lambda: not uvloop.run(in_the_way()))
        for process in cluster[1].processes():
            process.send_signal(signal.SIGSTOP)
        assert "it keeps the ledger" in "".join(uvloop.run(in_the_way()))


def test_a_local_ledger_that_another_has_replaced_is_neither_read_nor_written(tmp_path):
    (folder := tmp_path / "cluster").mkdir()
    sqlite_ledger.create(folder / "ledger")
    ledger = sqlite_ledger.SqliteLedger(folder / "ledger")
    assert asyncio.run(ledger.swap("key", 0, b"old")) == 1
    shutil.copytree(folder.rename(tmp_path / "aside"), folder)
    for call in (lambda: ledger.read("key"), lambda: ledger.swap("key", 1, b"lost")):
        with pytest.raises(LedgerUnavailable, match="connect again"):
            asyncio.run(call())
    asyncio.run(ledger.close())
    assert asyncio.run(sqlite_ledger.SqliteLedger(folder / "ledger").read("key")).value == b"old"


def test_a_long_log_from_before_a_restore_does_not_keep_the_others_from_voting():
    reports = {
        "old": report(("first", "undone"), ["a", "b"], Position(9, 900)),
        "a": report(("first", "restored"), ["old", "b"], Position(3, 50)),
        "b": report(("first", "restored"), ["old", "a"], Position(3, 50)),
    }
    assert [name for name in reports if restart_rules.may_vote(name, reports)] == ["a", "b"]


@pytest.mark.parametrize(("restored", "hosts", "seats"), [(1, 3, 1), (1, 5, 1), (2, 5, 2), (2, 5, 3)])
def test_logs_from_a_time_with_fewer_voters_do_not_elect_one_of_their_own(restored, hosts, seats):
    names = [f"host {at}" for at in range(hosts)]
    old, new = (report(("first",), names, Position(3, entry)) for entry in (10, 50))
    reports = {name: replace(new, seats=hosts) for name in names}
    reports |= dict.fromkeys(names[:restored], replace(old, seats=seats))
    assert [name for name in names if restart_rules.may_vote(name, reports)] == names[restored:]


def test_resume_does_not_refuse_for_a_host_that_is_just_starting(monkeypatch, tmp_path):
    async def survey(_, hosts):
        looks.append(None)
        alone = {hosts[0].hostname: report(("first",), [], Position(2, 5))}
        return alone, hosts[:1]

    async def serves(_):
        return len(looks) > 2

    looks, cluster = [], Machines(tmp_path, nodes=0)
    monkeypatch.setattr(operator_commands, "_survey", survey)
    monkeypatch.setattr(operator_commands, "serves", serves)
    monkeypatch.setattr(operator_commands, "now", lambda: len(looks))
    uvloop.run(operator_commands._until_serving(cluster.config, lose_history=False))


def test_status_names_a_member_that_is_out_while_the_others_serve(tmp_path):
    with Machines(tmp_path, nodes=0) as cluster, Cluster(cluster.path) as client:
        eventually(lambda: client.overview() == ([], []))
        cluster[1].kill()
        eventually(lambda: len(notes := client.overview()[1]) == 1 and cluster[1].address in notes[0])


def test_the_advice_says_what_empty_disks_may_cost():
    empty = lineages.Report(Standing(2, ""), None, False)
    reports = {"a": empty, "b": empty, "lagging": report(("first",), [], Position(2, 5))}
    assert "a, b have no log" in operator_commands._advice(reports, 3, "resume")[0]


def test_members_that_are_only_slow_are_not_called_out_and_count_for_a_drain(tmp_path, monkeypatch):
    async def read_slowly(ledger, key):
        await asyncio.sleep(operator_commands.ASK_S + 0.1)
        return await read(ledger, key)

    async def look():
        names = dict.fromkeys(("id", "incarnation", "machine", "host", "data_dir"), "m0")
        member = Member(
            **names, pid=1, memory_bytes=1, address=f"{cluster[0].address}:1", on_ledger_host=True
        )
        drained = NodeStatus(member, True, drained=True, in_the_way=())
        async with connect(cluster.config) as (network, _):
            (node,) = await with_ledger(cluster.config, network, [drained], slowness_s=10)
            notes = await operator_commands.members_out(cluster.config, network)
        return not node.in_the_way and ["is slow" in note for note in notes] == [True] * 3

    with Machines(tmp_path, nodes=0) as cluster:
        read = EtcdLedger.read
        monkeypatch.setattr(EtcdLedger, "read", read_slowly)
        eventually(lambda: uvloop.run(look()))


def test_the_advice_blames_no_host_that_is_down_when_all_are_ready():
    reports = dict.fromkeys("abc", report(("first",), [], Position(2, 5), votes=True))
    said = "\n".join(operator_commands._advice(reports, 3, "resume"))
    assert "slow" in said and "down" not in said
