"""Steps of the manual that meet a leftover, such as a removed node, root's folder or a hidden disk."""

import asyncio
import errno
import os
import shutil
from types import SimpleNamespace

import pytest
import uvloop

from elastic_cp import Cluster
from elastic_cp.cluster import machine, shutdown_signals
from elastic_cp.cluster.config import connect
from elastic_cp.cluster.drained_hosts import with_ledger
from elastic_cp.cluster.ledger.etcd_process import ledger_hosts_of
from elastic_cp.cluster.network import addresses
from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage import disk, disk_ids
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.jobs.messages import NodeStatus
from elastic_cp.protocol.storage.messages import ListAll
from elastic_cp.protocol.storage.store import Store
from tests.cluster.machines import Machines
from tests.cluster.mounting import Mounts, hidden
from tests.cluster.test_backups import write_all
from tests.cluster.waiting import eventually
from tests.simulation.feeds import write_feed


@pytest.fixture
def config(tmp_path):
    return init(tmp_path / "cluster.json", ["alpha", "beta", "gamma"], ())


def deny(path):
    raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))


def test_lost_and_found_among_the_nodes_stops_no_handing_over(tmp_path, config, monkeypatch, caplog):
    write_all(
        tmp_path, {"nodes/0/lock": b"", "nodes/lost+found/1": b"", "nodes/before-restore.a/0/lock": b""}
    )
    asked = []
    monkeypatch.setattr(disk, "occupant", lambda at: asked.append(at.name) if at.name == "0" else deny(at))
    asyncio.run(shutdown_signals._hand_over(config, tmp_path, 5))
    assert asked == ["0"] and "although" not in caplog.text


def test_a_restores_mark_that_only_root_can_read_is_seen_and_removed(tmp_path, monkeypatch):
    def guarded(call):
        return lambda path, *more, **named: (
            deny(path) if str(path) == str(mark) else call(path, *more, **named)
        )

    (mark := tmp_path / "files/dataset-1/restored").mkdir(parents=True)
    store = Store(SimpleNamespace(disk=(folder := disk.FolderDisk(tmp_path))), None)
    for name in ("listdir", "open"):
        monkeypatch.setattr(os, name, guarded(getattr(os, name)))
    assert asyncio.run(store.list_all(ListAll("dataset-1"))) == {"dataset-1/restored": []}
    asyncio.run(folder.delete("dataset-1/restored"))
    assert not mark.exists()


def test_no_file_stays_below_a_disk_that_is_mounted_late(tmp_path, config, monkeypatch):
    table, folder = Mounts(tmp_path, monkeypatch), tmp_path / "data"
    (own := (records := disk_ids.Records(config, folder, "m")).of_node(folder)).stamp()
    write_all(folder, {"files/dataset-1/1/notes": b"a rider"})
    table.mount(folder)
    own.release()
    assert (folder / "files/dataset-1/1/notes").read_bytes() == b"a rider"
    assert not records.of_node(folder).is_missing and not list(hidden(folder, "bare").glob("files/*"))


def test_a_copy_of_a_running_folder_does_not_pass_for_it_after_a_crash(tmp_path, config, monkeypatch):
    table, folder = Mounts(tmp_path, monkeypatch), tmp_path / "data"
    (records := disk_ids.Records(config, folder, "m")).of_node(folder).stamp()
    shutil.copytree(folder, hidden(folder, "disk"))
    table.mount(folder)
    assert records.of_node(folder).is_missing
    table.unmount(folder)
    assert not records.of_node(folder).is_missing and not records.of_node(folder).is_replaced


@pytest.mark.parametrize("later", [{"alpha": "127.0.0.9"}, {}], ids=["elsewhere", "nowhere"])
def test_a_member_stops_once_its_name_leads_to_another_machine(tmp_path, config, monkeypatch, later):
    async def has_stopped():
        options = machine.MachineOptions(address="127.0.0.1")
        watch = machine._until_another_host(
            config, tmp_path, options, ledger_hosts_of(config)[0], "127.0.0.1"
        )
        return bool((await asyncio.wait([asyncio.ensure_future(watch)], timeout=30 if later else 0.5))[0])

    monkeypatch.setattr(machine, "LOOK_EVERY_S", 0.01)
    monkeypatch.setattr(addresses, "resolve_those_known", lambda _: {"beta": "127.0.0.2"} | later)
    assert asyncio.run(has_stopped()) == bool(later)


def test_a_former_ledger_host_that_is_drained_costs_no_vote(tmp_path):
    def drained(name, address, alive):
        names = {"id": name, "machine": name, "host": name, "incarnation": "1", "data_dir": ""}
        member = Member(**names, address=f"{address}:1", pid=1, memory_bytes=1, on_ledger_host=True)
        return NodeStatus(member, alive, (), True, ())

    async def in_the_way(*nodes):
        async with connect(machines.config) as (network, _):
            return [bool(node.in_the_way) for node in await with_ledger(machines.config, network, nodes)]

    former = (machines := Machines(tmp_path, count=4, nodes=0)).pop()
    with machines:
        first = drained("m0", machines[0].address, True)
        eventually(lambda: uvloop.run(in_the_way(first, drained("m3", former.address, False))) == [False] * 2)
        assert uvloop.run(in_the_way(first, drained("m1", machines[1].address, False))) == [True] * 2


def test_an_erasure_does_not_wait_for_a_node_that_its_machine_no_longer_has(tmp_path):
    feed = write_feed(tmp_path / "feed", 1)
    machines = Machines(tmp_path, count=3, ledgers=1, data_folders=[tmp_path / "feed"])
    (smaller := machines[2]).nodes = 2
    with machines, Cluster(machines.path) as cluster:
        eventually(lambda: len(cluster.nodes()) == 4)
        (dataset := cluster.dataset("taps")).add(list(feed.files), **feed.options)
        smaller.stop()
        shutil.rmtree(smaller.data_dir / "nodes/1")
        smaller.nodes = 1
        smaller.start()
        dataset.erase({"rider": ["card 1"]})
        eventually(lambda: dataset.show().erasure is None)
        assert len(cluster.nodes()) == 3
