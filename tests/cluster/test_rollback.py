"""Two ledger hosts go back while the third is away, as after a restore with memory. A worker runs on."""

import shutil

import pytest

from elastic_cp import Cluster, generate
from elastic_cp.errors import ElasticError
from tests.cluster.machines import Machines
from tests.cluster.mounting import type_the_command
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually
from tests.upgrade.test_clusters import assert_same


def test_jobs_stall_and_the_newest_disk_brings_the_lost_one_back(tmp_path):
    def has_gone_back():
        return any(note.startswith("the ledger has gone back") for note in cluster.overview()[1])

    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    machines = Machines(tmp_path, count=5, nodes=0, data_folders=[taps.parent])
    *restored, newest = hosts = machines[:3]
    machines[3].nodes = machines[4].nodes = 1
    with machines, Cluster(machines.path) as cluster:
        for host in restored:
            host.stop()
            shutil.copytree(host.data_dir, tmp_path / f"{host.name}-snapshot")
            start(host, until="this member serves")
        lost = cluster.submit(taps, 2)
        before = lost.finish(tmp_path / "before")
        kill(*hosts)
        newest.data_dir.rename(tmp_path / "newest")
        for host in restored:
            host.wipe()
            (tmp_path / f"{host.name}-snapshot").rename(host.data_dir)
            (host.data_dir / "etcd/standing.json").unlink()  # Restored memory knows of no later start either.
        start(*hosts, until="this member serves")
        eventually(has_gone_back)
        with pytest.raises(ElasticError, match="--lose-history"):
            resume(machines)
        status = (later := cluster.submit(taps, 2)).status()
        assert status.state == "stalled" and "gone back" in status.reason
        resume(machines, lose_history=True)
        later.wait()

        kill(*machines)  # The manual's steps.
        newest.wipe()
        (tmp_path / "newest").rename(newest.data_dir)
        for host in restored:
            (host.data_dir / "etcd").rename(tmp_path / f"{host.name}-aside")
        start(newest, until="gone for good")
        newest.kill()
        type_the_command(newest.log())
        start(*machines)
        resume(machines, lose_history=True)
        assert_same(lost.export(tmp_path / "after"), before)
        assert not has_gone_back()
