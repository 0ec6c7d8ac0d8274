"""The ledger goes back, or is founded again, while no node runs. A worker's disk remembers it."""

import contextlib
import json
import shutil

import pytest

from elastic_cp import Cluster
from elastic_cp.cluster.storage import bookmarks
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually

LOST_WRITES = 50


@pytest.mark.parametrize("is_founded_again", [False, True])
def test_a_worker_that_was_stopped_stalls_the_cluster_until_the_operators_word(
    tmp_path, monkeypatch, is_founded_again
):
    def remembered():
        with contextlib.suppress(ValueError):
            return json.loads(bookmarks.of_node(worker.data_dir / "nodes/0").at_start)[0][0]
        return 0

    def has_gone_back():
        return any(note.startswith("the ledger has gone back") for note in cluster.overview()[1])

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    host, worker, other = machines = Machines(tmp_path, count=3, ledgers=1)
    host.nodes = 0
    with machines, Cluster(machines.path) as cluster:
        kill(worker, other)
        revision = int(machines.status(0)["header"]["revision"])
        host.kill()
        shutil.copytree(host.data_dir, snapshot := tmp_path / "snapshot")
        start(*machines)
        count_up(machines, LOST_WRITES)
        eventually(lambda: remembered() >= revision + LOST_WRITES)
        kill(*machines)
        host.wipe()
        shutil.rmtree(tmp_path / "cluster.disks") if is_founded_again else snapshot.rename(host.data_dir)
        start(*machines)
        eventually(has_gone_back)
        resume(machines, lose_history=True)
        eventually(lambda: not has_gone_back())
