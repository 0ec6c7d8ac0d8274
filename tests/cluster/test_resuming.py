"""How real etcd members start again. `test_restart_rules.py` explores the rules themselves."""

import os
import random
import shutil
import subprocess
import sys

import pytest
import uvloop

from elastic_cp import Cluster
from elastic_cp.cluster.ledger import bootstrap, etcd_log, protobuf
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.operator_commands import resume_ledger
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access import control
from tests.cluster.machines import Machines
from tests.cluster.test_machines import count_up, member_id
from tests.cluster.waiting import eventually


@pytest.fixture
def cluster(tmp_path):
    with Machines(tmp_path, nodes=0) as machines:
        yield machines


def restore_an_old_disk_beside_a_lagging_one(cluster):
    """Leaves the first and third machines waiting. Only the second has counted to 21."""
    old, newest, lagging = cluster
    count_up(cluster)
    backup = old.data_dir.with_name("backup")
    old.pause()
    shutil.copytree(old.data_dir, backup)
    old.resume()
    lagging.kill()
    assert count_up(cluster, 20) == 21
    for machine in (old, newest):
        machine.kill()
    old.wipe()
    backup.rename(old.data_dir)
    for machine in (old, lagging):
        machine.start()
    eventually(lambda: all("waiting for all the ledger hosts, since" in m.log() for m in (old, lagging)))
    assert cluster.status(0) is None and cluster.status(2) is None


def test_an_old_disk_waits_for_the_newest_log_and_then_loses_nothing(cluster):
    restore_an_old_disk_beside_a_lagging_one(cluster)
    cluster[1].start()
    assert count_up(cluster) == 22
    cluster.wait_ready()
    assert not (cluster[1].data_dir / "etcd.old").exists()


def test_after_the_operators_word_the_log_that_was_left_out_never_votes(cluster):
    left_out = member_id(cluster, 1)
    restore_an_old_disk_beside_a_lagging_one(cluster)
    uvloop.run(resume_ledger(cluster.config, lose_history=False))
    assert count_up(cluster) == 2
    cluster[1].start()
    assert member_id(cluster, 1) != left_out and (cluster[1].data_dir / "etcd.old").exists()
    cluster[0].kill()
    assert count_up(cluster) == 3


def resume(cluster, lose_history=False):
    uvloop.run(resume_ledger(cluster.config, lose_history=lose_history))


def restart(machine):
    machine.kill()
    machine.start()


def miss_two_restarts(cluster):
    """Leaves the second machine running alone. It has counted to 3, and the first to 1."""
    count_up(cluster)
    cluster[0].kill()
    for machine in (cluster[2], cluster[1]):
        restart(machine)
        eventually(lambda machine=machine: machine.log().endswith(f"no answer from {cluster[0].address}\n"))
        resume(cluster)
        count_up(cluster)
    cluster[2].kill()


def test_a_host_that_missed_two_restarts_makes_a_majority_again(cluster):
    miss_two_restarts(cluster)
    cluster[0].start()
    eventually(lambda: cluster[0].log().endswith(f"no answer from {cluster[2].address}\n"))
    resume(cluster)
    assert count_up(cluster) == 4
    cluster.wait_ready()


def test_a_newcomer_that_restarts_as_it_joins_does_no_harm(cluster):
    miss_two_restarts(cluster)
    cluster[2].wipe()
    for machine in (cluster[0], cluster[2]):
        machine.log_path.unlink()
        machine.start()
    eventually(lambda: "to join" in cluster[2].log())
    resume(cluster)
    cluster[2].kill()
    cluster[2].wipe()
    cluster[2].log_path.unlink()
    cluster[2].start()
    eventually(lambda: "joining the ledger" in cluster[2].log())
    restart(cluster[2])
    assert count_up(cluster) == 4
    cluster.wait_ready()
    cluster[1].kill()
    assert count_up(cluster) == 5


def test_an_old_disk_stops_no_sound_member_and_a_later_loss_is_survived(cluster):
    old, running, lagging = cluster
    count_up(cluster)
    old.pause()
    shutil.copytree(old.data_dir, backup := old.data_dir.with_name("backup"))
    old.resume()
    lagging.kill()
    assert count_up(cluster, 10) == 11
    old.kill()
    old.wipe()
    backup.rename(old.data_dir)
    lagging.start()
    old.start()
    assert count_up(cluster) == 12
    cluster.wait_ready()
    assert not any((machine.data_dir / "etcd.old").exists() for machine in (running, lagging))
    lagging.kill()
    assert count_up(cluster) == 13


def test_a_disk_from_before_a_resumption_needs_no_operator_once_all_hosts_answer(cluster):
    old, _, away = cluster
    count_up(cluster)
    old.pause()
    shutil.copytree(old.data_dir, backup := old.data_dir.with_name("backup"))
    old.resume()
    away.kill()
    restart(old)
    eventually(lambda: old.log().endswith(f"no answer from {away.address}\n"))
    resume(cluster)
    assert count_up(cluster, 10) == 11
    old.kill()
    old.wipe()
    backup.rename(old.data_dir)
    away.start()
    old.start()
    assert count_up(cluster) == 12
    cluster.wait_ready()
    away.kill()
    assert count_up(cluster) == 13


def test_a_rolling_restart_needs_no_operator_and_keeps_every_member(cluster):
    for count, machine in enumerate(cluster, 1):
        restart(machine)
        assert count_up(cluster) == count
        cluster.wait_ready()
    assert not any((machine.data_dir / "etcd.old").exists() for machine in cluster)


@pytest.mark.parametrize("present", [1, 2])
def test_status_says_who_is_awaited_and_its_advice_keeps_the_last_write(cluster, monkeypatch, present):
    leader = cluster.leader()
    count_up(cluster, 5)
    for machine in cluster:
        machine.kill()
    returning = sorted(cluster, key=lambda machine: machine is not leader)
    for machine in returning[:present]:
        machine.start()
        eventually(lambda machine=machine: "may have a newer log" in machine.log())
    monkeypatch.setattr(control, "LEDGER_PATIENCE_S", 1.0)
    with Cluster(cluster.path) as client, pytest.raises(ElasticError) as refusal:
        client.jobs()
    assert f"{returning[2].address}: no answer" in str(refusal.value)
    assert ("--lose-history" in str(refusal.value)) == (present == 1)
    if present == 1:
        with pytest.raises(ElasticError, match="has not resumed"):
            resume(cluster)
    command = str(refusal.value).rpartition("with: elastic-cp ")[2].split()
    subprocess.run([sys.executable, "-m", "elastic_cp", *command], check=True)
    assert count_up(cluster) == 6


def test_the_one_disk_that_is_left_brings_the_ledger_back(cluster):
    survivor = cluster.leader()
    count_up(cluster, 5)
    for machine in cluster:
        machine.kill()
    for machine in cluster:
        if machine is not survivor:
            machine.wipe()
        machine.start()
    eventually(lambda: all("to join" in machine.log() for machine in cluster if machine is not survivor))
    resume(cluster, lose_history=True)
    survivor.kill()
    assert count_up(cluster) == 6


def test_a_member_that_was_paused_while_the_ledger_resumed_joins_anew(cluster):
    identity = member_id(cluster, 0)
    count_up(cluster)
    cluster[0].pause()
    restart(cluster[1])
    eventually(lambda: "may have a newer log" in cluster[1].log())
    resume(cluster)
    assert count_up(cluster) == 2
    cluster[0].resume()
    assert member_id(cluster, 0) != identity
    cluster[2].kill()
    assert count_up(cluster) == 3


def test_a_machine_with_a_truncated_standing_keeps_its_member(cluster):
    identity = member_id(cluster, 0)
    for machine in cluster:
        machine.kill()
    os.truncate(cluster[0].data_dir / "etcd/standing.json", 20)
    for machine in cluster:
        machine.start()
    assert member_id(cluster, 0) == identity


def test_an_upgrade_that_cannot_run_sets_no_data_aside(cluster, tmp_path):
    machine, identity = cluster[0], member_id(cluster, 0)
    eventually(lambda: bootstrap.load(machine.data_dir / "etcd").served_with)
    (program := tmp_path / "bin/etcd").parent.mkdir()
    program.write_text('#!/bin/sh\necho "etcd Version: 3.5.99"\n[ "$1" = --version ]\n')
    program.chmod(0o700)
    machine.kill()
    machine.start(PATH=f"{program.parent}{os.pathsep}{os.environ['PATH']}")
    eventually(lambda: "so the data is kept" in machine.log())
    machine.kill()
    machine.start()
    assert member_id(cluster, 0) == identity and not (machine.data_dir / "etcd.old").exists()


def test_the_end_of_a_log_is_where_etcd_says_and_damage_never_raises(cluster):
    count_up(cluster, 5)
    status = cluster.status(0)
    cluster[0].kill()
    folder = cluster[0].data_dir / "etcd"
    end = etcd_log.end_of(folder)
    assert end == Position(int(status["raftTerm"]), int(status["raftIndex"]))

    (path,) = folder.glob("member/wal/*.wal")
    data, draw = path.read_bytes()[: 1 << 16].rstrip(b"\0"), random.Random(0)
    for time in range(200):
        cut = data[: draw.randrange(len(data))]
        is_torn = time % 2
        path.write_bytes(cut + (bytes(len(data)) if is_torn else draw.randbytes(500)))
        found = etcd_log.end_of(folder)
        assert not is_torn or found is None or found <= end


def test_a_log_is_read_once_however_often_it_is_looked_at(cluster, monkeypatch):
    """Hosts wait for each other's reports, and a file of the log grows to 64 MB."""
    count_up(cluster, 20)
    status = cluster.status(0)
    cluster[0].kill()
    folder = cluster[0].data_dir / "etcd"
    (path,) = folder.glob("member/wal/*.wal")
    data, fields, parsed = path.read_bytes()[: 1 << 16].rstrip(b"\0") + bytes(8), protobuf.fields, []
    monkeypatch.setattr(protobuf, "fields", lambda message: parsed.append(message) or fields(message))
    ends = []
    for length in (len(data) // 2, len(data), len(data), len(data) // 2):
        path.write_bytes(data[:length])
        os.utime(path, ns=(0, 0))  # Two writes can fall within one tick of the clock.
        parsed.clear()
        ends.append((etcd_log.end_of(folder), len(parsed)))
    half, whole, again, restored = ends
    assert restored[0] == half[0] < whole[0] == again[0]
    assert whole[0] == Position(int(status["raftTerm"]), int(status["raftIndex"]))
    assert again[1] <= 2 < whole[1]
