"""Local clusters with slow links, slow workers or slow nodes, and fits that are traced on them.

The product has no hook for any of this. Run as a script, this file is the nodes' entry point, and wraps the
ordinary node. Slow links need Linux, iproute2 and the right to make network namespaces (root, or
`unshare -r`). They have no route out: every address belongs to a namespace made here.
"""

import contextlib
import ctypes
import dataclasses
import hashlib
import ipaddress
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from elastic_cp.cluster import local
from elastic_cp.cluster.processes import node_process, parent
from elastic_cp.model.control.controller import Controller
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.search import searching

HUB = ipaddress.ip_address("172.29.0.1")
CLONE_NEWNET = 0x40000000
TICK_S = 0.002
"""How often capped nodes are paused or woken."""
NEAR_THE_END = 1e-3


@dataclasses.dataclass(frozen=True)
class Rig:
    nodes: int
    mbit_s: int | None = None
    """Each node's link, in each direction."""
    slowdown: float = 1
    """Every worker's training and scoring take at least this many times their CPU time."""
    slow_tenth: float = 1
    """A further factor for every tenth worker."""
    cores: tuple[float, ...] = ()
    """The part of a core that each node's whole process may use."""
    same_start: bool = False
    """Only the first job with a tensor and a seed searches. Later ones train from what it has found."""

    @contextlib.contextmanager
    def running(self, scratch: Path | None = None) -> Iterator["Running"]:
        from elastic_cp import Cluster

        if self.mbit_s:
            _become_hub()
        with contextlib.ExitStack() as stack:
            notes = stack.enter_context(tempfile.TemporaryDirectory(dir=scratch))
            entry = (os.path.abspath(__file__), json.dumps(dataclasses.asdict(self)), notes)
            folder = stack.enter_context(local.temporary(self.nodes, scratch, entry=entry))
            cluster = stack.enter_context(Cluster(folder))
            cluster.wait_for_nodes()
            if self.cores:
                pids = {node.id: node.pid for node in cluster.nodes()}
                stack.enter_context(_capped({pids[f"node-{n}"]: part for n, part in enumerate(self.cores)}))
            yield Running(cluster, Path(notes))


class Running:
    def __init__(self, cluster, notes: Path) -> None:
        self._cluster, self._gauges = cluster, notes / "gauges"

    def fit(self, data: Path, out: Path, rank: int = 32, **options) -> dict:
        """Runs one job, from its submission to its export."""
        self._gauges.write_text("")
        began = time.monotonic()
        job = self._cluster.submit(data, rank, **options)
        summary = job.finish(out, overwrite=True).summary
        ended = time.monotonic()
        job.delete()
        phases = summary.phase_seconds
        gauges = np.array([line.split() for line in self._gauges.read_text().splitlines()], float)
        near_at = gauges[np.argmax(gauges[:, 1] >= (1 - NEAR_THE_END) * gauges[-1, 1]), 0]
        return {
            "converged": summary.converged,
            "fit": summary.fit,
            "exchanges": summary.global_exchanges,
            "barriers": summary.barriers,
            "seconds": ended - began,
            "load_s": summary.seconds["load"],
            "search_s": phases.get("search", 0.0),
            "after_search_s": phases["train"] + phases.get("save", 0.0),
            "tail": (ended - near_at) / (ended - began),
            "idle_tail": (gauges[-1, 0] - near_at) / (ended - began),
            "versions": [version.fit for version in summary.history],
            "similarities": summary.similarities,
            "changed": summary.changed_components,
            "events": [e.text for e in summary.events if e.kind == "failure" or "going back" in e.text],
        }


@contextlib.contextmanager
def _capped(cores: dict[int, float]) -> Iterator[None]:
    """Pauses each of these processes whenever it has used more than its part of a core."""
    done = threading.Event()

    def used(pid: int) -> float:
        return time.clock_gettime(~pid << 3 | 2)  # Linux's clock_getcpuclockid.

    def govern() -> None:
        allowed, paused, before = {pid: used(pid) for pid in cores}, set(), time.monotonic()
        while not done.wait(TICK_S):
            now = time.monotonic()
            for pid, part in cores.items():
                spent = used(pid)
                allowed[pid] = min(allowed[pid], spent + part * TICK_S) + part * (now - before)
                if (spent > allowed[pid]) != (pid in paused):
                    paused ^= {pid}
                    os.kill(pid, signal.SIGSTOP if pid in paused else signal.SIGCONT)
            before = now
        for pid in paused:
            os.kill(pid, signal.SIGCONT)

    governor = threading.Thread(target=govern)
    governor.start()
    try:
        yield
    finally:
        done.set()
        governor.join()


def _enter_new_network() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace; run as root or under unshare -r")


def _shell(*commands: str) -> None:
    subprocess.run(["sh", "-ec", "\n".join(commands)], check=True, stdin=subprocess.DEVNULL)


def _become_hub() -> None:
    """Moves this thread, for good, into a new namespace that routes between the nodes' namespaces."""
    _enter_new_network()
    _shell("ip link set lo up", f"ip address add {HUB}/32 dev lo", "echo 1 > /proc/sys/net/ipv4/ip_forward")


def _join_hub(number: int, mbit_s: int) -> str:
    """Moves this process behind a link of its own, limited at both ends. Returns its address."""
    address, port = HUB + 1 + number, f"node{number}"
    in_hub = f"nsenter --net=/proc/{os.getppid()}/ns/net"

    def limit(device: str) -> list[str]:
        return [
            f"tc qdisc add dev {device} root handle 1: htb default 1",
            f"tc class add dev {device} parent 1: classid 1:1 htb rate {mbit_s}mbit quantum 60000",
        ]

    _enter_new_network()
    _shell(
        f"ip link add name uplink type veth peer name {port} netns {os.getppid()}",
        f"ip address add {address} peer {HUB} dev uplink",
        "ip link set lo up",
        "ip link set uplink up",
        f"{in_hub} ip link set {port} up",
        f"{in_hub} ip route add {address} dev {port} src {HUB}",
        f"ip route add {HUB - 1}/16 via {HUB}",
        *limit("uplink"),
        *(f"{in_hub} {command}" for command in limit(port)),
    )
    return str(address)


class SlowReplica:
    """Sleeps whenever the replica asks whether to stop, so that its own clock sees a slow processor."""

    def __init__(self, replica, slowdown: float) -> None:
        self._replica, self._slowdown, self.momentum = replica, slowdown, replica.momentum

    @contextlib.contextmanager
    def _paced(self) -> Iterator:
        began, cpu_began = time.monotonic(), time.thread_time()

        def lag() -> float:
            time.sleep(max(0, began + self._slowdown * (time.thread_time() - cpu_began) - time.monotonic()))
            return time.monotonic() - began

        yield lag
        lag()

    def train(self, plan, factors, stopped):
        with self._paced() as lag:
            proposals, report = self._replica.train(plan, factors, lambda: bool(lag()) and stopped())
            return proposals, msgspec.structs.replace(report, seconds=lag())

    def score(self, factors):
        with self._paced():
            return self._replica.score(factors)


def _noting_gauges(path: Path) -> type[Controller]:
    class Noting(Controller):
        """Writes when each gauged center was made, and what it gains on the null model."""

        def __init__(self, *args) -> None:
            super().__init__(*args)
            self.gain, self.made_at = 0.0, time.monotonic()

        def step(self, tally, now):
            if tally.change:
                self.gain += tally.change.null - tally.change.loss
                with path.open("a") as file:
                    print(self.made_at, self.gain, file=file)
            self.made_at = time.monotonic()
            return super().step(tally, now)

    return Noting


def _serve(rig: Rig, notes: Path) -> None:
    def make_replica(problem, index, block, margins):
        replica = GENERALIZED_CP.make_replica(problem, index, block, margins)
        slowdown = rig.slowdown * (rig.slow_tenth if index % 10 == 9 else 1)
        return replica if slowdown == 1 else SlowReplica(replica, slowdown)

    def start_of(problem) -> Path:
        return notes / f"{problem.totals.nnz}-{problem.settings.seed}"

    def initial_rows(problem, mode, margins, hashes, earlier):
        if rig.same_start and mode != problem.slice_mode:
            start_of(problem).mkdir(exist_ok=True)
            found = start_of(problem) / f"{mode}-{hashlib.sha256(hashes.tobytes()).hexdigest()}.npy"
            if earlier is None:
                earlier = np.load(found)
            else:  # Not read back: shards with no rows of the mode share a file, and write it at once.
                np.save(found, earlier)
        return GENERALIZED_CP.initial_rows(problem, mode, margins, hashes, earlier)

    is_due = searching.is_due
    searching.is_due = lambda view, layout: is_due(view, layout) and not start_of(layout.problem).exists()
    numerics = dataclasses.replace(
        GENERALIZED_CP,
        make_replica=make_replica,
        initial_rows=initial_rows,
        make_controller=_noting_gauges(notes / "gauges"),
    )
    if rig.mbit_s:
        run = node_process.run

        def run_behind_link(config, plan, *args, **options):
            address = _join_hub(int(plan.id.removeprefix("node-")), rig.mbit_s)
            run(config, msgspec.structs.replace(plan, listen=address, advertise=address), *args, **options)

        node_process.run = run_behind_link

    def make_node(host):
        if (
            rig.mbit_s or rig.cores
        ):  # As on real machines: more owners and searchers, and blocks are copied in the background.
            host = dataclasses.replace(host, me=msgspec.structs.replace(host.me, host=host.me.machine))
        return Node(host, numerics)

    parent.main(make_node)


if __name__ == "__main__":
    _serve(Rig(**json.loads(sys.argv[1])), Path(sys.argv[2]))
