"""The same faults on a local cluster, as `cluster up` makes it: each node is a machine, with SQLite."""

import contextlib
import os
import shutil
import signal
from unittest import mock

from elastic_cp.cluster import local
from elastic_cp.cluster.storage import disk
from tests.cluster.machines import ROOT
from tests.faults.testbed import Testbed, until


class StandIn:
    def __init__(self, cluster_folder, number):
        self.name = f"local-{number}"
        self.data_dir = cluster_folder / "nodes" / f"node-{number}"

    def members(self):
        return [member] if (member := disk.occupant(self.data_dir)) else []

    def kill(self):
        for member in self.members():
            with contextlib.suppress(ProcessLookupError):
                os.kill(member.pid, signal.SIGKILL)
        until(lambda: not self.members())

    def wipe(self):
        shutil.rmtree(self.data_dir)


class LocalTestbed(Testbed):
    is_one_host = True

    def _make_machines(self, count, nodes, entry):
        self.path, self._entry = self.folder / "cluster", entry
        return [StandIn(self.path, number) for number in range(count * nodes)]

    def __enter__(self):
        self.mend()
        return self

    def __exit__(self, *_):
        local.down(self.path)

    def mend(self):
        with mock.patch.dict(os.environ, self._environment | {"PYTHONPATH": python_path()}):
            local.up(self.path, len(self.machines), entry=self._entry)

    def node_folders(self, machine):
        return [machine.data_dir]

    def _start(self, machines):
        self.mend()


def python_path():
    """With the root, so that the entry script can import from `tests`."""
    return os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
