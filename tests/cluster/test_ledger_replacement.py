"""Ledger hosts give way to hosts with other names. Each machine has its own copy of the cluster file."""

import contextlib
import shutil
import ssl
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop

from elastic_cp import Cluster, generate, replace_ledger_host
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.ledger.etcd_ledger import serves
from elastic_cp.cluster.ledger.gateway import Gateway
from elastic_cp.cluster.ledger.replacements import Replacement, decode, encode
from elastic_cp.cluster.setup import init
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually
from tests.upgrade.test_clusters import assert_same


def copy_of_file(machines, name):
    (path := machines.path.parent / f"{name}-etc/cluster.json").parent.mkdir()
    shutil.copy(machines.path, path)
    shutil.copytree(machines.config.keys.folder, path.with_suffix(".keys"))
    return path


def own_files(machines):
    for machine in machines:
        machine._config = ClusterConfig.load(copy_of_file(machines, machine.name))
    return {machine: machine._config.path for machine in machines}


def hosts_in(path):
    return [each.rpartition(":")[0] for each in ClusterConfig.load(path).ledger_hosts]


def test_a_running_and_a_dead_host_are_replaced_under_writes_and_a_job(tmp_path):
    def keep_counting():
        count = 0
        while not over.wait(0.1):
            count += 1
            assert count_up(machines) == count
        return count

    generate(taps := tmp_path / "data/taps", 300, 20, kind="neighbourhoods")
    staying, running, dead, worker, spare = machines = Machines(
        tmp_path, 5, nodes=0, data_folders=[taps.parent]
    )
    files, over = own_files(machines), threading.Event()
    running.nodes = worker.nodes = 1
    operator, analyst = copy_of_file(machines, "operator"), copy_of_file(machines, "analyst")
    operator.chmod(0o644)
    machines.remove(spare)
    with machines, Cluster(analyst) as cluster, ThreadPoolExecutor() as pool:
        counting = pool.submit(keep_counting)
        try:
            job = cluster.submit(taps, 2)
            words = ["cluster", "replace", running.address, worker.address, "--cluster", operator]
            command = [sys.executable, "-m", "elastic_cp", *words]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as interrupted:
                assert b"Waiting for" in interrupted.stdout.readline()
                interrupted.kill()
            subprocess.run(command, check=True)
            eventually(lambda: "has been replaced" in running.log())

            dead.kill()
            with pytest.raises(ElasticError, match=f"first start or replace {dead.address}$"):
                replace_ledger_host(operator, staying.address, spare.address)
            machines.append(spare)
            replace_ledger_host(files[spare], dead.address, spare.address, on_recorded=spare.start)
            result = job.finish(tmp_path / "before")
        finally:
            over.set()
        count = counting.result()

        # The old host returns, with its old file, while only a host that it knows is up.
        kill(*machines)
        staying.start()
        dead.log_path.unlink()
        dead.start_by_command(files[dead])
        assert dead.process.wait(60) == 2 and "this member serves" not in dead.log()
        for machine in (running, worker, spare):
            machine.start()
        with Cluster(analyst) as late:
            assert_same(late.job(job.id).finish(tmp_path / "after"), result)
            assert any("was replaced; copy the file" in note for note in late.overview()[1])
        assert count_up(machines) == count + 1
        staying.kill()  # With a seat left for a former host, two would be no majority.
        assert count_up(machines) == count + 2
        hosts = [staying.address, worker.address, spare.address]
        eventually(lambda: all(hosts_in(path) == hosts for path in files.values()))
    assert operator.stat().st_mode & 0o777 == 0o644


def test_the_new_host_waits_until_those_that_serve_have_it_on_file(tmp_path):
    first, second, old, new = machines = Machines(tmp_path, 4, nodes=0)
    files = own_files(machines)
    machines.remove(new)
    with machines:
        count_up(machines)
        machines.append(new)
        files[second].rename(aside := tmp_path / "aside")
        (copy := second.data_dir / "ledger-hosts.json").mkdir()
        with pytest.raises(ElasticError, match="does not serve yet: no answer"):
            replace_ledger_host(files[new], old.address, new.address, timeout=0)
        # Until it has heard of the replacement it counts as silent, and nobody waits for a silent host.
        eventually(lambda: "cannot be rewritten" in second.log())
        new.start()
        eventually(lambda: f"the cluster files of {second.address} name" in new.log())
        assert "joining" not in new.log()
        copy.rmdir()
        replace_ledger_host(machines.path, old.address, new.address)
        kill(*machines)
        aside.rename(files[second])
        start(second, until=f"no answer from {first.address}, {new.address}")
        start(first, new, until="this member serves")
        first.kill()
        assert count_up(machines) == 2
        with pytest.raises(InputError, match="is not a ledger host; they are"):
            replace_ledger_host(machines.path, old.address, second.address)
        with pytest.raises(InputError, match="is a ledger host already"):
            replace_ledger_host(machines.path, first.address, second.address)


def test_a_ledger_that_is_restored_from_before_a_replacement_tells_of_it_again(tmp_path):
    async def stored():
        async with connect(machines.config) as (_, ledger):
            with contextlib.suppress(LedgerUnavailable):
                return decode(await ledger.read(machines.config.replacements_key()))

    *staying, old, new = machines = Machines(tmp_path, 4, nodes=0)
    earlier = ClusterConfig.load(copy_of_file(machines, "analyst"))
    machines.remove(new)
    with machines:
        count_up(machines)
        kill(*machines)
        backups = [shutil.copytree(each.data_dir / "etcd", tmp_path / f"{each.name}.bak") for each in staying]
        start(*machines, until="this member serves")
        machines.append(new)
        replace_ledger_host(machines.path, old.address, new.address, on_recorded=new.start)
        kill(*machines)
        for each in (*staying, new):
            shutil.rmtree(each.data_dir / "etcd")
        for each, backup in zip(staying, backups, strict=True):
            shutil.copytree(backup, each.data_dir / "etcd")
        start(*staying, new, until="this member serves")
        eventually(lambda: uvloop.run(stored()))
        staying[0].kill()
        machines.config = earlier
        assert count_up(machines) == 2


def test_only_a_whole_list_that_continues_the_known_one_is_believed(tmp_path):
    config = init(tmp_path / "cluster.json", ["a:1", "b:1", "c:1"])
    one, two = Replacement("a:1", "d:1"), Replacement("b:1", "e:1")
    value = encode((one, two))
    for told in [(one,), (), (two, one), decode(Entry(value.replace(b"e:1", b"f:1"), 1))]:
        config.learn(told)
        assert config.ledger_hosts == ["d:1", "b:1", "c:1"]
    config.learn(decode(Entry(value, 1)))
    assert config.ledger_hosts == ["d:1", "e:1", "c:1"]


def test_a_ledger_of_three_survives_a_fault_before_the_new_host_has_joined(tmp_path):
    async def is_serving():
        async with connect(machines.config) as (_, ledger):
            return await serves(ledger)

    first, second, old, new = machines = Machines(tmp_path, 4, nodes=0)
    files = own_files(machines)
    machines.remove(new)
    with machines:
        kill(*machines)
        backup = shutil.copytree(first.data_dir / "etcd", tmp_path / "backup")
        start(*machines, until="this member serves")
        with pytest.raises(ElasticError, match="does not serve yet"):
            replace_ledger_host(files[new], old.address, new.address, timeout=0)
        eventually(lambda: all(new.address in hosts_in(files[each]) for each in machines))
        second.kill()
        assert uvloop.run(is_serving())
        assert count_up(machines) == 1

        # The write is on the first and the old host. All lose power, and the first gets an older disk.
        kill(first, old)
        shutil.rmtree(first.data_dir / "etcd")
        shutil.copytree(backup, first.data_dir / "etcd")
        machines.append(new)
        new.start()
        start(first, second, until=f"may have a newer log; no answer from {old.address}")
        start(old, until="this member serves")
        replace_ledger_host(machines.path, old.address, new.address)
        assert old.process.wait(60) and "has been replaced" in old.log()
        assert count_up(machines) == 2
        first.kill()
        assert count_up(machines) == 3


def test_a_mistyped_name_gives_way_while_the_old_host_serves_on(tmp_path):
    first, second, old, mistyped, new = machines = Machines(tmp_path, 5, nodes=0)
    machines.remove(mistyped)
    machines.remove(new)
    with machines:
        with pytest.raises(ElasticError, match="does not serve yet"):
            replace_ledger_host(machines.path, old.address, mistyped.address, timeout=0)
        with pytest.raises(InputError, match=f"replace {mistyped.address} if it will not start"):
            replace_ledger_host(machines.path, old.address, new.address)
        with pytest.raises(ElasticError, match="first let"):
            replace_ledger_host(machines.path, first.address, new.address)
        machines.append(new)
        replace_ledger_host(machines.path, mistyped.address, new.address, on_recorded=new.start)
        assert hosts_in(machines.path) == [first.address, second.address, new.address]
        assert old.process.wait(60) and "has been replaced" in old.log()
        second.kill()
        assert count_up(machines) == 1


def test_a_member_is_not_its_own_witness_once_the_list_is_shorter():
    async def call():
        async def post(address, *_):
            return {}

        gateway = Gateway(hosts := ["a", "b", "old", "new"], ssl.create_default_context())
        gateway._post_once = post
        gateway.pass_over("old")
        first = await gateway.ask("kv/txn", {})
        hosts.remove("old")
        assert await gateway.post_patiently("kv/range", {}) == {}
        asked = {first.member}
        for _ in range(2):
            asked.add((await gateway.ask_another("kv/range", {}, asked)).member)
        assert (first.member, asked) == ("new", {"a", "b", "new"})

    uvloop.run(call())
