"""No copy that a node has confirmed is left where a disk hides it."""

import asyncio
import threading

import pytest

from elastic_cp import Cluster, generate
from elastic_cp.cluster.data_disks import DataDisks
from elastic_cp.cluster.node_disks import NodeDisks
from elastic_cp.cluster.storage import disk
from tests.cluster.machines import Machines
from tests.cluster.mounting import Mounts, type_the_command
from tests.cluster.test_ledger_disks import start
from tests.cluster.waiting import eventually
from tests.upgrade.test_clusters import assert_same


@pytest.fixture
def mounts(tmp_path, monkeypatch):
    return Mounts(tmp_path, monkeypatch)


@pytest.mark.parametrize("part", ["", "nodes", "nodes/0"])
def test_files_move_onto_a_new_disk_that_is_mounted_over_them(tmp_path, mounts, part):
    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    machines = Machines(tmp_path, count=3, ledgers=1, data_folders=[taps.parent])
    machines[0].nodes, workers = 0, machines[1:]
    with machines, Cluster(machines.path) as cluster:
        job = cluster.submit(taps, 2)
        before = job.finish(tmp_path / "before")
        for worker in workers:
            worker.pause()
            mounts.mount(worker.data_dir / part)
            worker.resume()
        eventually(lambda: all("starts over" in worker.log() for worker in workers))
        assert_same(job.export(tmp_path / "after", stall_timeout=30), before)


def test_nodes_save_nothing_under_a_bare_mount_point_until_the_disk_is_given_up(tmp_path, mounts):
    machines = Machines(tmp_path, count=2, ledgers=1)
    mounts.mount((worker := machines[1]).data_dir)
    with machines:
        worker.stop()
        mounts.unmount(worker.data_dir)
        worker.nodes = 2  # The second has no record.
        start(worker, until="the nodes are listening")
        for member in worker.members():
            store = disk.FolderDisk(worker.data_dir / "nodes" / member.id[-1], 2, member.lacks_disk)
            with pytest.raises(OSError, match=f"{worker.data_dir} is not mounted"):
                asyncio.run(store.write("job/file", b"saved"))
        assert len(worker.members()) == 2 and not list(worker.data_dir.glob("nodes/*/files"))
        worker.stop()
        type_the_command(worker.log())
        start(worker, until="the nodes are listening")
        assert [member.lacks_disk for member in worker.members()] == ["", ""]


@pytest.mark.parametrize("part", ["nodes", "nodes/0"])
def test_the_member_and_other_nodes_outlast_a_nodes_disk(tmp_path, mounts, part):
    cluster, point = Machines(tmp_path, count=1, ledgers=1, nodes=2), tmp_path / "disk"
    machine = cluster[0]
    mounts.mount(point)
    (point / "data").mkdir()
    (link := machine.data_dir / part).parent.mkdir(parents=True)
    link.symlink_to(point / "data")
    with cluster:
        mounts.unmount(point)
        eventually(lambda: "a node could not start" in machine.log())
        eventually(lambda: machine.process.poll() or machine.log().count("m0-0 ended") >= 2)
        assert machine.process.poll() is None and len(machine.members()) == (part == "nodes/0")
        mounts.mount(point)
        cluster.wait_ready()
        assert machine.log().count("and a ledger member") == 1


def test_a_disk_of_input_within_the_data_directory_restarts_nothing(tmp_path, mounts):
    disks = DataDisks.of_machine(tmp_path, is_ledger_host=True)
    mounts.mount(tmp_path / "input")
    assert not disks.have_changed()
    mounts.mount(tmp_path / "etcd")
    assert disks.have_changed()


def test_a_machine_that_starts_over_first_lets_the_copying_end(monkeypatch):
    async def main():
        releasing = asyncio.create_task(NodeDisks(None, []).release())
        await asyncio.sleep(0)
        releasing.cancel()
        done, _ = await asyncio.wait([releasing], timeout=0.05)
        copied.set()
        await asyncio.wait([releasing])
        return done

    monkeypatch.setattr(NodeDisks, "_release", (copied := threading.Event()).wait)
    assert not asyncio.run(main())
