"""How real etcd members start again, on three machines with no witness. `tests/faults` has some."""

import os
import random
import shutil

import pytest
import uvloop

from elastic_cp.cluster import etcd_log, founding
from elastic_cp.cluster.operating import resume_ledger
from elastic_cp.protocol.core.ports import Position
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
    eventually(lambda: founding.load(machine.data_dir / "etcd").served_with)
    (program := tmp_path / "bin/etcd").parent.mkdir()
    program.write_text('#!/bin/sh\necho "etcd Version: 3.9.0"\n[ "$1" = --version ]\n')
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
        os.utime(path, ns=(time, time))
        found = etcd_log.end_of(folder)
        assert not is_torn or found is None or found <= end
