"""`status` names a disk that is full or not mounted, and advises nothing that would lose what is on it."""

import os

import pytest

from elastic_cp import Cluster, generate
from tests.cluster.machines import Machines
from tests.cluster.mounting import Mounts
from tests.cluster.test_ledger_disks import advice, kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually

STAND_INS = """
from pathlib import Path
from elastic_cp.cluster.ledger.member_folder import MemberFolder
MemberFolder.has_room = lambda self: not Path({0!r}, "full").exists()
"""


@pytest.fixture(autouse=True)
def stand_ins(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(STAND_INS.format(str(tmp_path)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


def test_a_ledger_that_waits_on_full_disks_asks_for_room_and_not_for_a_resumption(tmp_path):
    with Machines(tmp_path, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        start(cluster[0], until="waiting for all the ledger hosts")
        assert "--lose-history" in advice(cluster) and "nearly full" not in advice(cluster)
        (tmp_path / "full").touch()
        said = advice(cluster)
        assert f"{cluster[0].address}: its disk is nearly full" in said and "make room" in said
        assert "resume" not in said


def node_of(cluster, machine):
    (node,) = (each for each in cluster.nodes() if each.machine == machine.name)
    return node


@pytest.mark.parametrize(("workers", "bare"), [(2, 2), (3, 1)], ids=["all copies", "one copy"])
def test_a_node_without_its_disk_is_not_up_and_is_safe_only_if_others_have_the_files(
    tmp_path, monkeypatch, workers, bare
):
    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    machines = Machines(tmp_path, count=1 + workers, ledgers=1, data_folders=[taps.parent])
    machines[0].nodes, lacking = 0, [machines[1 + each] for each in range(bare)]
    mounts, points = Mounts(tmp_path, monkeypatch), [machine.data_dir for machine in lacking]
    mounts.mount(*points)
    with machines, Cluster(machines.path) as cluster:
        eventually(lambda: sum(node.alive for node in cluster.nodes()) == workers)
        cluster.submit(taps, 2).wait()
        eventually(lambda: not any(node.catching_up for node in cluster.nodes()))
        kill(*lacking)
        mounts.unmount(*points)
        start(*lacking, until="the nodes are listening")

        def notes():
            return "\n".join(cluster.overview()[1])

        eventually(lambda: "has files with" in notes())
        eventually(lambda: f"nothing is saved on {', '.join(each.name for each in lacking)};" in notes())
        assert f"{points[0]} is not mounted" in notes() and "delete" not in notes()
        assert all(node_of(cluster, each).catching_up for each in lacking)
        cluster.drain(lacking[0].name)
        if bare < workers:
            eventually(lambda: node_of(cluster, lacking[0]).safe_to_stop)
        else:
            eventually(lambda: "not yet on" in str(node_of(cluster, lacking[0]).in_the_way))
