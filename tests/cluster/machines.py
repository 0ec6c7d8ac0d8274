"""Several "machines" on one host, each on its own loopback address, with real TLS and a real etcd ledger.

    with Machines(tmp_path, count=4, data_folders=[tmp_path]) as cluster:   # Machines 0 to 2 hold the ledger.
        cluster[1].kill(); cluster[1].wipe(); cluster[1].start()
        cluster.wait_ready()
        ... --cluster cluster.path

`entry` names a script that calls `parent.main(make_node)`, to wrap the Host or the Node.
"""

import contextlib
import json
import logging
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import uvloop

from elastic_cp.cluster.config import ClusterConfig, ClusterFile
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.etcd_process import LedgerHost
from elastic_cp.cluster.ledger.member_folder import MemberFolder
from elastic_cp.cluster.machine import MachineOptions, run_machine
from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage import disk, disk_ids
from elastic_cp.protocol.core.ports import LedgerUnavailable
from tests.cluster import spread_node
from tests.cluster.subnets import loopback_subnet
from tests.cluster.waiting import eventually, has_ended

ROOT = Path(__file__).parents[2]


def member_folder(path):
    """Of a ledger host that belongs to no running cluster."""
    config = ClusterConfig(path.with_name("unused.json"), ClusterFile(format=1), b"")
    return MemberFolder(path, LedgerHost("ledger-0", "host", 0), disk_ids.Records(config, path, "machine"))


class Machine:
    def __init__(self, config, folder, name, address, nodes, entry, environment):
        self.name = name
        self.address = address
        self.data_dir = folder / name
        self.log_path = folder / f"{name}.log"
        self.nodes = nodes
        self.process = None
        self._config = config
        self._entry = entry
        self._environment = environment

    def start(self, **environment):
        options = {"nodes": self.nodes, "machine": self.name, "address": self.address, "entry": self._entry}
        arguments = [self._config.path, self.data_dir, json.dumps(options | {"grace_s": 0})]
        # The root is on the path so that an entry script can import from `tests`.
        python_path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
        self._spawn(["tests.cluster.machines", *arguments], environment | {"PYTHONPATH": python_path})

    def start_by_command(self, cluster_file, *options, **environment):
        """As an operator does."""
        place = ["--data-dir", self.data_dir, "--machine", self.name, "--address", self.address]
        self._spawn(
            ["elastic_cp", "node", "--cluster", cluster_file, "--nodes", self.nodes, *place, *options],
            environment,
        )

    def _spawn(self, module, environment):
        assert self.process is None
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", *map(str, module)],
                env=os.environ | self._environment | environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def kill(self):
        """Kills the nodes and the etcd member at once. Unlike a power loss, it keeps unsynced writes."""
        if self.process is not None:
            processes = self.processes()
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None
            eventually(lambda: all(map(has_ended, processes)))

    def stop(self):
        """SIGTERM to the command alone. Returns its exit status."""
        process, self.process = self.process, None
        process.terminate()
        return process.wait()

    def pause(self):
        os.killpg(self.process.pid, signal.SIGSTOP)

    def resume(self):
        os.killpg(self.process.pid, signal.SIGCONT)

    def wipe(self):
        assert self.process is None
        shutil.rmtree(self.data_dir)

    def members(self):
        """The nodes that run now."""
        occupants = [disk.occupant(self.data_dir / "nodes" / str(slot)) for slot in range(self.nodes)]
        return [member for member in occupants if member is not None]

    def processes(self):
        try:
            return psutil.Process(self.process.pid).children(recursive=True)
        except psutil.NoSuchProcess:
            return []

    def log(self):
        return self.log_path.read_text()


class Machines(list):
    def __init__(
        self,
        folder,
        count=3,
        *,
        ledgers=3,
        nodes=1,
        data_folders=(),
        entry=spread_node.ENTRY,
        environment=None,
    ):
        assert shutil.which("etcd"), "these tests need etcd on the PATH"
        subnet = loopback_subnet()
        addresses = [f"{subnet}.{number + 1}" for number in range(count)]
        self.path = folder / "cluster.json"
        self.config = init(self.path, addresses[:ledgers], data_folders)
        super().__init__(
            Machine(
                self.config, folder, f"m{number}", address, nodes, list(map(str, entry)), environment or {}
            )
            for number, address in enumerate(addresses)
        )

    def __enter__(self):
        try:
            for machine in self:
                machine.start()
            self.wait_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for machine in self:
            machine.kill()
        for machine in self:
            if machine.log_path.exists():
                print(f"--- {machine.name}\n{machine.log()[-4000:]}")  # pytest shows it on a failure.

    def wait_ready(self):
        """Waits until every started machine runs its nodes, and its etcd member serves."""
        for number, machine in enumerate(self):
            if machine.process is not None:
                eventually(lambda: self._is_ready(number))  # noqa: B023

    def status(self, number):
        """What one etcd member says of itself, or None if it does not serve."""
        return uvloop.run(self._status(number))

    def leader(self):
        """The machine whose etcd member leads."""

        def find():
            for number in range(len(self.config.file.ledger_hosts)):
                status = self.status(number)
                if status and status.get("leader") == status["header"]["member_id"]:
                    return self[number]
            return None

        return eventually(find)

    def _is_ready(self, number):
        machine = self[number]
        assert machine.process.poll() is None, machine.log()
        is_ledger_host = number < len(self.config.file.ledger_hosts)
        return len(machine.members()) == machine.nodes and (not is_ledger_host or self.status(number))

    async def _status(self, number):
        ledger = EtcdLedger([self.config.file.ledger_hosts[number]], self.config.caller_tls)
        try:
            await ledger.read("probe")
            return (await ledger.gateway.post("maintenance/status", {}))[0]
        except LedgerUnavailable:
            return None
        finally:
            await ledger.close()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    run_machine(ClusterConfig.load(sys.argv[1]), Path(sys.argv[2]), MachineOptions(**json.loads(sys.argv[3])))
