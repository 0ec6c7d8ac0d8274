"""A release's disks have no stamps, and its cluster file has no id."""

import contextlib
import os
import re
import shutil
import subprocess

import pytest

from elastic_cp.cluster.config import ClusterConfig
from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import kill
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_a_lone_host_is_upgraded_by_the_printed_step_and_founds_nothing(release, tmp_path, monkeypatch):
    def start(until, **environment):
        host.kill()
        host.log_path.unlink(missing_ok=True)
        host.start_by_command(path, **environment)
        eventually(lambda: until in host.log())

    cluster, path = Machines(tmp_path, count=1, ledgers=1, nodes=0), tmp_path / "released.json"
    (host,) = cluster
    release.run("cluster", "init", path, "--ledger", host.address)
    cluster.config = ClusterConfig.load(path)
    with contextlib.ExitStack() as stack:
        stack.callback(kill, host)
        start("this member serves", **release.environment)
        count_up(cluster)
        host.stop()
        shutil.copytree(host.data_dir, tmp_path / "backup")

        # As under the manual's unit. A file stands in for a lack of permission, which root never has.
        monkeypatch.setenv("HOME", os.devnull)
        monkeypatch.delenv("XDG_STATE_HOME", raising=False)
        path.with_suffix(".disks").touch()
        start("XDG_STATE_HOME")
        assert host.process.wait() == 2
        path.with_suffix(".disks").unlink()
        subprocess.run(re.search("run as root: (.*?);", host.log())[1], shell=True, check=True)

        host.data_dir.rename(tmp_path / "unmounted")
        start("a ledger is founded only once")
        for folder in ("unmounted", "backup"):
            host.kill()
            host.wipe()
            (tmp_path / folder).rename(host.data_dir)
            start("this member serves")
            assert count_up(cluster) == 2
