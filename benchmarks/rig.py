"""Local clusters with slow links, slow workers or a fixed number of exchanges, and fits traced on them.

The product has no hook for any of this. Run as a script, this file is the nodes' entry point, and wraps the
ordinary node. Slow links need Linux, iproute2 and the right to make network namespaces (root, or
`unshare -r`). They have no route out: every address belongs to a namespace made here.
"""

import contextlib
import ctypes
import dataclasses
import ipaddress
import json
import math
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from elastic_cp.cluster import local, node_process, parent
from elastic_cp.model.control.controller import Controller
from elastic_cp.model.control.stationarity import Progress
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.node import Node

RANK = 32
POLL_S = 0.015
HUB = ipaddress.ip_address("172.29.0.1")
CLONE_NEWNET = 0x40000000


@dataclasses.dataclass(frozen=True)
class Rig:
    nodes: int
    mbit_s: int | None = None
    """Each node's link, in each direction."""
    slowdown: float = 1
    """Every worker's training and scoring take at least this many times their CPU time."""
    slow_tenth: float = 1
    """A further factor for every tenth worker."""
    exchanges: int | None = None
    """Jobs ignore their stopping rule, and stop after this many exchanges and the final refit."""

    @contextlib.contextmanager
    def cluster(self, scratch: Path | None = None) -> Iterator:
        from elastic_cp import Cluster

        entry = (os.path.abspath(__file__), json.dumps(dataclasses.asdict(self)))
        if self.mbit_s:
            _become_hub()
        with local.temporary(self.nodes, scratch, entry=entry) as folder, Cluster(folder) as cluster:
            cluster.wait_for_nodes()
            yield cluster


def traced_fit(cluster, data: Path, out: Path | None = None, *, like: dict | None = None, **options) -> dict:
    """Runs one job. Its `curve` has rows of seconds, exchanges, bytes and fit; seconds leave loading out.

    The last row is the final version, whose fit is exact. The others are the job's live probes: the loss on a
    fixed sample of slices, shifted so that the last probe agrees with the final version. A probe is reported
    one exchange after the center that it measures was made, and is dated by that center. A run that is cut
    short may have moved since its last probe, so it takes the shift of `like`, a run on the same blocks.
    """
    job = cluster.submit(data, RANK, **options)
    began, spent, probes, shares = None, [], [], []
    while not (status := job.status()).ended:
        if began is None and status.phase in ("train", "save"):
            began = time.monotonic()
        if began is not None and not (spent and spent[-1][1] == status.exchanges):
            spent.append((time.monotonic() - began, status.exchanges, status.bytes_exchanged))
        loss = status.controller.get("probe_loss")
        if loss is not None and status.exchanges > 1 and not (probes and probes[-1][-1] == loss):
            probes.append((*next(row for row in spent if row[1] >= status.exchanges - 1), loss))
        if "pass_seconds" in (measured := status.controller):
            period_s = measured["period_passes"] * measured["pass_seconds"]
            shares.append(measured["exchange_seconds"] / (measured["exchange_seconds"] + period_s))
        time.sleep(POLL_S)
    job.wait()
    versions = job.versions()
    final = versions[-1]
    failures = [event.text for event in job.logs() if event.kind == "failure" or "diverged" in event.text]
    if out is not None:
        job.export(out, overwrite=True)
    record = job._record()
    deviance = record.layout.baseline.null - record.layout.baseline.saturated
    job.delete()
    converged = status.state == "converged"
    shift = final.fit + probes[-1][-1] / deviance if probes else 0.0
    if like is not None and not converged:
        shift = like["shift"]
    curve = [[*costs, shift - loss / deviance] for *costs, loss in probes]
    curve.append([final.seconds, final.exchanges, final.bytes_exchanged, final.fit])
    return {
        "converged": converged,
        "fit": final.fit,
        "loss": final.loss,
        "load_seconds": round(sum(record.seconds.values()) - record.fit_seconds, 2),
        "seconds": round(final.seconds, 2),
        "exchanges": round(final.exchanges, 1),
        "bytes": final.bytes_exchanged,
        "exchange_share": round(statistics.median(shares or [0]), 3),  # Of a round, as the job measures it.
        "failures": failures,
        "shift": shift,
        "curve": [[round(number, 5) for number in row] for row in curve],
    }


def cost_to_reach(run: dict, fit: float) -> list[float]:
    """Seconds, exchanges and bytes at the first point of a run with this fit; infinite if there is none."""
    return next((row[:3] for row in run["curve"] if row[3] >= fit), [math.inf] * 3)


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
        self._replica, self._slowdown = replica, slowdown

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


def _stopping_after(exchanges: int) -> type[Controller]:
    assert hasattr(Progress, "settled")
    Progress.settled = lambda *_: False

    class Counting(Controller):
        taken = 0

        def step(self, reports, now):
            self.taken += len(reports)
            if self.taken >= exchanges * self._problem.blocks:
                self.stop()
            return super().step(reports, now)

    return Counting


def _serve(rig: Rig) -> None:
    def make_replica(problem, index, block, margins):
        replica = GENERALIZED_CP.make_replica(problem, index, block, margins)
        slowdown = rig.slowdown * (rig.slow_tenth if index % 10 == 9 else 1)
        return replica if slowdown == 1 else SlowReplica(replica, slowdown)

    numerics = dataclasses.replace(GENERALIZED_CP, make_replica=make_replica)
    if rig.exchanges:
        numerics = dataclasses.replace(numerics, make_controller=_stopping_after(rig.exchanges))
    if rig.mbit_s:
        run = node_process.run

        def run_behind_link(config, plan, *args, **options):
            address = _join_hub(int(plan.id.removeprefix("node-")), rig.mbit_s)
            run(config, msgspec.structs.replace(plan, listen=address, advertise=address), *args, **options)

        node_process.run = run_behind_link

    def make_node(host):
        if rig.mbit_s:  # As on real machines: more owners, and blocks are copied in the background.
            host = dataclasses.replace(host, me=msgspec.structs.replace(host.me, host=host.me.machine))
        return Node(host, numerics)

    parent.main(make_node)


if __name__ == "__main__":
    _serve(Rig(**json.loads(sys.argv[1])))
