"""Crashes in the middle of a ledger host's replacement, and of a resumption."""

import contextlib
import itertools
import os
import signal

import pytest
import uvloop

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import bootstrap
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.ledger.host_replacement import replace_host
from elastic_cp.cluster.ledger.source_checks import readable_writes
from tests.cluster.machines import Machines, member_folder
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_ledger_replacement import copy_of_file, own_files
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually


def test_hosts_that_lose_power_just_after_a_replacement_do_not_wait_for_the_old_host(tmp_path):
    def has_stored_it(host):
        key = b"/" + machines.config.replacements_key().encode()
        return any(each == key for _, each in readable_writes(host.data_dir / "etcd"))

    *staying, old, new = machines = Machines(tmp_path, 4, nodes=0)
    own_files(machines)
    machines.remove(new)
    with machines:
        count_up(machines)
        old.kill()
        count_up(machines)
        for host in staying:  # Its etcd runs on.
            os.kill(host.process.pid, signal.SIGSTOP)
        operator = ClusterConfig.load(copy_of_file(machines, "operator"))
        uvloop.run(replace_host(operator, old.address, new.address))
        eventually(lambda: all(map(has_stored_it, staying)))
        kill(*staying)
        new._config = operator
        machines.append(new)
        new.log_path.touch()
        start(*staying, new, until="this member serves")
        assert count_up(machines) == 3


@pytest.mark.parametrize("renames", range(5))
def test_an_heir_that_crashes_between_its_renames_has_one_whole_line(tmp_path, monkeypatch, renames):
    def rename(source, target, real=os.replace):
        if next(done) == renames:
            raise KeyboardInterrupt
        real(source, target)

    folder, done = member_folder(tmp_path / "etcd"), itertools.count()
    for path, text in ((folder.path, "former"), (folder.next, "resumed")):
        (path / "member").mkdir(parents=True)
        (path / "member/log").write_text(text)
    with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
        for name in ("rename", "replace"):
            patch.setattr(os, name, rename)
        folder.take_next(resumption := bootstrap.Resumption("token", Position(2, 9)))
    restarted = member_folder(folder.path)
    found = (folder.path / "member/log").read_text(), restarted.standing.resumptions
    assert found == (("resumed", (resumption,)) if renames else ("former", ())) and not folder.next.exists()
