"""A ledger is founded once, and each host serves it only from the disk that it last used."""

import shutil

import pytest
import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger import bootstrap, operator_commands
from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage.disk_ids import STAMP, read_stamp
from elastic_cp.errors import ElasticError
from tests.cluster.machines import Machines, member_folder
from tests.cluster.mounting import Mounts, hidden, type_the_command
from tests.cluster.test_ledger_disks import advice, kill, set_aside, start
from tests.cluster.test_machines import count_up
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually


@pytest.fixture
def mounts(tmp_path, monkeypatch):
    return Mounts(tmp_path, monkeypatch)


@pytest.fixture
def on_disks(tmp_path, mounts):
    def make(hosts):
        cluster = Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0)
        mounts.mount(*data_of(cluster))
        return cluster

    return make


def data_of(machines):
    return [machine.data_dir for machine in machines]


def notes(cluster):
    async def main():
        async with connect(cluster.config) as (network, _):
            return "\n".join(await operator_commands.members_out(cluster.config, network))

    return uvloop.run(main())


@pytest.mark.parametrize("hosts", [1, 3])
def test_hosts_wait_for_their_disks_and_go_on_once_those_are_mounted(on_disks, mounts, hosts):
    with on_disks(hosts) as cluster:
        count_up(cluster)
        kill(*cluster)
        mounts.unmount(*data_of(cluster))
        for _ in range(2):  # The second time the folders are not empty.
            kill(*cluster)
            start(*cluster, until="the ledger")
            assert not any("found" in machine.log() for machine in cluster)
        assert f"{cluster[0].data_dir} is not mounted" in advice(cluster)
        mounts.mount(*data_of(cluster))
        assert count_up(cluster) == 2


@pytest.mark.parametrize(("hosts", "is_read_only"), [(1, False), (1, True), (3, False)])
def test_a_ledger_is_founded_once_for_each_init(tmp_path, monkeypatch, hosts, is_read_only):
    if is_read_only:
        (tmp_path / "cluster.disks").touch()
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        for machine in cluster:
            machine.wipe()
        start(*cluster, until="a ledger is founded only once")
        assert "cluster init" in advice(cluster) and not any("founding" in each.log() for each in cluster)
        kill(*cluster)
        for machine in cluster:
            machine.wipe()
        cluster.path.unlink()
        shutil.rmtree(cluster.config.keys.folder)
        cluster.config = init(cluster.path, cluster.config.file.ledger_hosts, ())
        start(*cluster)
        assert count_up(cluster) == 1


def test_a_host_that_lost_its_disk_and_its_record_founds_an_empty_ledger(tmp_path, monkeypatch):
    """It has the bytes of a first start. test_unseen_rollback.py shows what the nodes make of it."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        cluster[0].wipe()
        shutil.rmtree(tmp_path / "cluster.disks")
        start(*cluster, until="found")
        assert count_up(cluster) == 1


@pytest.mark.parametrize("hosts", [1, 3])
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_log_that_was_moved_after_its_last_write_serves_unaided(tmp_path, mounts, hosts, end):
    with Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0) as cluster:
        count_up(cluster)
        for host in cluster:
            getattr(host, end)()
            shutil.copytree(host.data_dir, hidden(host.data_dir, "disk"))
        mounts.mount(*data_of(cluster))
        start(*cluster, until="")
        eventually(lambda: any(each in cluster[0].log() for each in ("this member serves", "hides the data")))
        assert "hides the data" not in cluster[0].log()
        assert count_up(cluster, 3) == 4


def test_a_log_that_was_copied_before_a_crash_is_not_served(tmp_path, mounts):
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        (host,) = cluster
        host.pause()
        shutil.copytree(host.data_dir, copy := hidden(host.data_dir, "disk"))
        host.resume()
        count_up(cluster)
        (record,) = tmp_path.glob("cluster.disks/*ledger*")
        eventually(lambda: read_stamp(record).starts > read_stamp(copy / "etcd" / STAMP).starts)
        host.kill()
        mounts.mount(host.data_dir)
        start(host, until="hides the data")


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_log_that_a_disk_has_hidden_is_not_served_again(tmp_path, mounts, monkeypatch, hosts):
    monkeypatch.setattr(operator_commands, "UNAIDED_S", 0)
    with Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        for folder in data_of(cluster):
            shutil.copytree(folder, hidden(folder, "disk"))
        mounts.mount(*data_of(cluster))
        start(*cluster, until="this member serves")
        assert count_up(cluster, 3) == 4
        kill(*cluster)
        mounts.unmount(*data_of(cluster))
        start(*cluster, until="is not mounted")
        with pytest.raises(ElasticError, match="is not mounted"):
            resume(cluster, lose_history=True)
        mounts.mount(*data_of(cluster))
        assert count_up(cluster) == 5


def test_a_hidden_log_serves_once_its_disk_is_given_up_which_then_does_not(tmp_path, mounts):
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        (host,) = cluster
        count_up(cluster)
        host.kill()
        shutil.copytree(host.data_dir, hidden(host.data_dir, "disk"))
        mounts.mount(host.data_dir)
        start(host, until="this member serves")
        host.kill()
        mounts.unmount(host.data_dir)
        start(host, until="is not mounted")
        host.kill()
        type_the_command(host.log())
        start(host)
        assert count_up(cluster) == 2
        host.kill()
        mounts.mount(host.data_dir)
        start(host, until=f"the disk at {host.data_dir} hides the data")


def test_disks_that_were_replaced_in_turn_serve_only_on_the_operators_word(tmp_path, monkeypatch):
    monkeypatch.setattr(operator_commands, "UNAIDED_S", 0)
    with Machines(tmp_path, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        for machine in cluster:
            shutil.copytree(machine.data_dir, tmp_path / f"{machine.name}-old")
        start(*cluster, until="this member serves")
        for machine in cluster:
            machine.stop()
            machine.wipe()
            start(machine, until="this member serves")
        count_up(cluster, 3)
        kill(*cluster)
        for machine in cluster:
            machine.wipe()
            (tmp_path / f"{machine.name}-old").rename(machine.data_dir)
        start(*cluster, until="not on the disk that this host last used")
        with pytest.raises(ElasticError, match="the disk that it last used"):
            resume(cluster, lose_history=True)
        kill(*cluster)
        for machine in cluster:
            type_the_command(machine.log())
        start(*cluster)
        assert count_up(cluster) == 2


def test_a_ledger_that_was_founded_before_its_disk_was_mounted_moves_onto_it(tmp_path, mounts):
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        (host,) = cluster
        count_up(cluster, 3)
        host.pause()  # This table, unlike a mount, changes only after the folder has.
        mounts.mount(host.data_dir)
        host.resume()
        eventually(lambda: "this member serves" in host.log().partition("machine starts over")[2])
        assert count_up(cluster) == 4


def test_nothing_is_noted_on_a_disk_that_was_mounted_over_the_folder(tmp_path, mounts):
    folder = member_folder(tmp_path / "etcd")
    mounts.mount(tmp_path / "etcd")
    folder.note_incarnations("host", {})
    with pytest.raises(OSError, match="another disk"):
        folder.stamp()
    assert not bootstrap.load(tmp_path / "etcd").incarnations


def test_a_disk_is_missed_behind_a_link_that_leads_nowhere(tmp_path, mounts):
    cluster = Machines(tmp_path, count=1, ledgers=1, nodes=0)
    mounts.mount(point := tmp_path / "disk")
    for folder in (cluster[0].data_dir, point / "ledger"):
        folder.mkdir()
    (cluster[0].data_dir / "etcd").symlink_to(point / "ledger")
    with cluster:
        count_up(cluster)
        kill(*cluster)
        mounts.unmount(point)
        start(*cluster, until=f"{point} is not mounted")
        mounts.mount(point)
        assert count_up(cluster) == 2


def test_a_host_without_its_disk_joins_only_once_the_disk_is_given_up(on_disks, mounts):
    with on_disks(3) as cluster:
        bare = cluster[0]
        bare.kill()
        mounts.unmount(bare.data_dir)
        count_up(cluster)
        start(bare, until="the ledger")
        assert f"{bare.data_dir} is not mounted" in notes(cluster)
        assert count_up(cluster) == 2 and not (bare.data_dir / "etcd/member").exists()
        type_the_command(notes(cluster))
        bare.kill()
        start(bare, until="this member serves")


def test_a_new_disk_joins_unasked_and_so_does_the_one_that_it_replaced(on_disks, tmp_path):
    with on_disks(3) as cluster:
        host = cluster[0]
        host.stop()
        host.data_dir.rename(tmp_path / "first")
        start(host, until="this member serves")
        host.stop()
        host.wipe()
        (tmp_path / "first").rename(host.data_dir)
        start(host, until="this member serves")
        assert "not on the disk that this host last used" in host.log() and set_aside(host)


def test_hosts_without_their_disks_stay_out_of_a_resumption(on_disks, mounts):
    with on_disks(3) as cluster:
        count_up(cluster)
        sound, *bare = cluster
        kill(*bare)
        mounts.unmount(*data_of(bare))
        sound.kill()
        start(*bare, until="is not mounted")
        start(sound)
        resume(cluster, lose_history=True)
        assert count_up(cluster) == 2
        assert not any((machine.data_dir / "etcd/member").exists() for machine in bare)
