"""A recorded cluster on this host, and the faults that can be done to it."""

import contextlib
import os
import re
import shutil
import signal
import time
from pathlib import Path

import psutil
import xxhash

from elastic_cp import Cluster
from elastic_cp.cluster.storage import write_log
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core import tree
from tests.cluster.machines import Machines
from tests.faults import recorded_node
from tests.faults.record import Recorder
from tests.faults.switches import Switches

LEDGER_HOSTS = 3
PACE_S = 0.15
LOGGED_JOB = re.compile(rb"([0-9]{8}-[0-9]{6}-[0-9a-f]{6})/[0-9]")
SCRUBBING = {"FAULTS_SCRUB_S": "4"}
"""The environment of a cluster that must find damage by itself."""
IN_ROWS = {"FAULTS_WIDEST": "2"}
"""That of a small cluster with the relays and heads of a large one."""
THINNED = {"FAULTS_THINNED": "1"}
"""That of a cluster whose blocks hold only the rows that they touch, however small the tensor."""
WITH_SPARES = {"FAULTS_NODES_A_SPARE": "4"}
"""That of a small cluster whose jobs keep spare nodes, unless they are given a grid."""
REASSIGNING = {"FAULTS_ROWS_A_NODE": "2000"}
"""That of one whose jobs are assigned in ranges after a loss, likewise."""
LONG_FORM = SCRUBBING | WITH_SPARES | {"FAULTS_SLOW_EXPORT_S": "8", "FAULTS_WARM_PACE_S": "1"}


def until(condition, timeout_s=300):
    """The condition's first true value, or None."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


def list_files(node_folders):
    """The checksum of every file that these nodes store. A job that only a write log has is listed too."""
    found = {}
    for folder in node_folders:
        for parent, _, names in os.walk(folder / "files"):
            for path in (Path(parent, name) for name in names if name != write_log.NAME):
                with contextlib.suppress(FileNotFoundError):
                    checksum = xxhash.xxh3_64_intdigest(path.read_bytes())
                    found[str(path.relative_to(folder / "files"))] = checksum
        with contextlib.suppress(FileNotFoundError):
            for job in set(LOGGED_JOB.findall((folder / "files" / write_log.NAME).read_bytes())):
                if not (folder / "files" / job.decode()).exists():
                    found[f"{job.decode()}/{write_log.NAME}"] = 0
    return found


def _cuts(pairs):
    return [f"cut-{caller.name}-{callee.address}" for caller, callee in pairs]


class Testbed:
    """Machines on loopback addresses, with TLS and three etcd members. Faults last for a `with` block."""

    is_one_host = False
    """Whether the nodes know that they share a host, where they keep two copies and not three."""

    def __init__(self, folder, count, *, nodes=1, entry=recorded_node.ENTRY, environment=None, prefixes=()):
        """`prefixes` in object storage are data folders too."""
        self._prefixes = prefixes
        self.folder, self.record, self.data = folder, folder / "record", folder / "data"
        self.data.mkdir(parents=True)
        self.recorder = Recorder(self.record)
        self.switches = Switches(self.record / "switches")
        self._environment = {"FAULTS_RECORD": str(self.record), "FAULTS_PACE_S": str(PACE_S)}
        self._environment |= environment or {}
        self.scrubs = SCRUBBING.items() <= self._environment.items()
        self.machines = self._make_machines(count, nodes, entry)

    def _make_machines(self, count, nodes, entry):
        self._environment["FAULTS_OWN_HOSTS"] = "1"
        machines = Machines(
            self.folder,
            count,
            nodes=nodes,
            data_folders=[self.data, *self._prefixes],
            entry=entry,
            environment=self._environment,
        )
        self.path = machines.path
        return machines

    def __enter__(self):
        with contextlib.ExitStack() as on_failure:
            self.machines.__enter__()
            on_failure.callback(self.machines.__exit__)
            assert until(self._have_all_joined)
            on_failure.pop_all()
        return self

    def _have_all_joined(self):
        """A node that listens may have yet to reach the leader, and a job would then begin without it."""
        with contextlib.suppress(ElasticError), Cluster(self.path) as cluster:
            return sum(node.alive for node in cluster.nodes()) == len(self.members())
        return False

    def __exit__(self, *_):
        self.machines.__exit__()

    def mend(self):
        """Returns when every node and ledger member runs."""
        self.machines.wait_ready()

    def has_rows(self):
        """Whether exchanges go through relays, and the leader reaches some nodes by way of others."""
        return len(self.members()) > int(self._environment.get("FAULTS_WIDEST", tree.WIDEST))

    def last_zone(self):
        """Its machines, which have at most one ledger member. There are none without zones."""
        count = int(self._environment.get("FAULTS_ZONES", 0))
        return self.machines[count - 1 :: count] if count > 1 else []

    def machine_of(self, node):
        return self.machine(node.rpartition("-")[0])

    def machine(self, name):
        return next(machine for machine in self.machines if machine.name == name)

    def members(self, machines=None):
        return [member for machine in machines or self.machines for member in machine.members()]

    def node_folders(self, machine):
        return list((machine.data_dir / "nodes").glob("*"))

    def files(self):
        return {machine.name: list_files(self.node_folders(machine)) for machine in self.machines}

    @contextlib.contextmanager
    def noted(self, what, strike=lambda: None, *, silent=(), damaged=(), **more):
        """`silent` are ids of nodes that answer nobody; `damaged` are machines whose files were touched."""
        times = self._timed(strike)
        try:
            yield
        finally:
            more |= {"silent": silent, "damaged": [machine.name for machine in damaged]}
            self.recorder.write("fault", what=what, **times, until=self.recorder.now(), **more)

    def _timed(self, strike):
        """A fault may have effects from `struck_at`, and is sure to have them from `t`."""
        struck_at = self.recorder.now()
        strike()
        return {"struck_at": struck_at, "t": self.recorder.now()}

    def kill_nodes(self, ids, what="kill"):
        """Their machines start them again."""
        times = self._timed(lambda: self._signal(ids, signal.SIGKILL))
        self.recorder.write("fault", what=what, **times, silent=ids)

    @contextlib.contextmanager
    def paused_nodes(self, ids, what="pause"):
        try:
            with self.noted(what, lambda: self._signal(ids, signal.SIGSTOP), silent=ids):
                yield
        finally:
            self.resume_nodes(ids)

    @contextlib.contextmanager
    def paused(self, machine):
        """With its ledger member, if it has one."""
        ids = [member.id for member in machine.members()]
        try:
            with self.noted("pause machine", machine.pause, silent=ids):
                yield
        finally:
            machine.resume()

    def resume_nodes(self, ids):
        self._signal(ids, signal.SIGCONT)

    @contextlib.contextmanager
    def down(self, machines, what="machine down"):
        ids = [member.id for member in self.members(machines)]
        with self.noted(what, lambda: [machine.kill() for machine in machines], silent=ids):
            yield
        self._start(machines)

    @contextlib.contextmanager
    def emptied(self, machine):
        with self.down([machine], "empty disk"), self.noted("wipe", damaged=[machine]):
            machine.wipe()
            yield

    def snapshot(self, machine):
        """A backup of the whole disk, the ledger member's part included."""
        copy = self.folder / f"{machine.name}.backup"
        shutil.rmtree(copy, ignore_errors=True)
        with self.down([machine]):
            shutil.copytree(machine.data_dir, copy)
        return copy

    @contextlib.contextmanager
    def restored(self, machine, snapshot):
        with self.down([machine], "old disk"), self.noted("restore", damaged=[machine]):
            machine.wipe()
            snapshot.rename(machine.data_dir)
            yield

    def corrupt(self, machine, pattern="*"):
        """Flips a byte in the middle of each stored file that matches. Returns how many there were."""
        paths = [
            Path(parent, name)
            for folder in self.node_folders(machine)
            for parent, _, names in os.walk(folder / "files")
            for name in names
            if Path(parent, name).match(pattern)
        ]
        with self.noted("corrupt", damaged=[machine], files=["/".join(path.parts[-3:]) for path in paths]):
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    data = bytearray(path.read_bytes())
                    data[len(data) // 2] = (data[len(data) // 2] + 1) % 256
                    with open(path, "r+b") as file:
                        file.write(data)
        return len(paths)

    def full_disks(self, machines):
        return self._switched("full disk", [f"full-{machine.name}" for machine in machines])

    def cut(self, pairs):
        """Calls from the first machine of each pair to the second are lost. The ledger is not affected."""
        return self._switched("cut", _cuts(pairs))

    def partitioned(self, side, *, from_ledger=False):
        """No call passes between the nodes of these machines and the others. Clients reach both sides."""
        pairs = [(one, other) for one in self.machines for other in self.machines]
        names = _cuts(pair for pair in pairs if (pair[0] in side) != (pair[1] in side))
        names += [f"no-ledger-{machine.name}" for machine in side if from_ledger]
        return self._switched("partition" + ", with the ledger" * from_ledger, names)

    @contextlib.contextmanager
    def ledger_signalled(self, machines, number):
        """SIGKILL or SIGSTOP for the etcd members alone. Their machines restart those that die."""
        members = []
        for process in (process for machine in machines for process in machine.processes()):
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.name() == "etcd":
                    process.send_signal(number)
                    members.append(process)
        try:
            with self.noted(f"etcd {number.name}"):
                yield members
        finally:
            for process in members:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.resume()

    def set_trap(self, point, action):
        self.switches.on(f"trap-{point}-{action}")

    def trapped(self, point, action, timeout_s=300):
        """Waits for the node that walks into the trap, and returns its id. Then the trap is gone."""
        name = f"trap-{point}-{action}"
        node = until(lambda: self.switches.collect_claim(name), timeout_s)
        self.switches.off(name)
        node = node or self.switches.collect_claim(name)
        if node and action == "pause":
            until(lambda: all(each.status() == psutil.STATUS_STOPPED for each in self._processes([node])), 60)
        return node

    @contextlib.contextmanager
    def _switched(self, what, names):
        try:
            with self.noted(what, lambda: self.switches.on(*names)):
                yield
        finally:
            for name in names:
                self.switches.off(name)

    def _start(self, machines):
        for machine in machines:
            machine.start()

    def _processes(self, ids):
        for member in self.members():
            if member.id in ids:
                with contextlib.suppress(psutil.NoSuchProcess):
                    yield psutil.Process(member.pid)

    def _signal(self, ids, number):
        for process in self._processes(ids):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
