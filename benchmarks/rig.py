"""Local clusters with slow links, slow workers or slow nodes, and fits that are traced on them.

The product has no hook for any of this. Run as a script, this file is the nodes' entry point, and wraps the
ordinary node. `links.py` says what slow links, and counting bytes, need.
"""

import contextlib
import dataclasses
import functools
import hashlib
import json
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np

sys.path.append(str(Path(__file__).parent))

import links

from elastic_cp.cluster import local
from elastic_cp.cluster.processes import node_process, parent
from elastic_cp.model.control.controller import Controller
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.search import generation_steps

TICK_S = 0.002
"""How often capped nodes are paused or woken."""
NEAR_THE_END = 1e-3


@dataclasses.dataclass(frozen=True)
class Rig:
    nodes: int
    mbit_s: int | None = None
    """Each node's link, in each direction."""
    sites: tuple[int, float] | None = None
    """Mbit/s and the round trip in ms of a link behind which every other node lies, in a zone of its own."""
    counted: bool = False
    """Whether bytes are counted, as they always are on slow links. Each node is then a host of its own."""
    slowdown: float = 1
    """Every worker's training and scoring take at least this many times their CPU time."""
    slow_tenth: float = 1
    """A further factor for every tenth node's."""
    cores: tuple[float, ...] = ()
    """The part of a core that each node's whole process may use."""
    same_start: bool = False
    """Only the first job with a tensor and a seed searches. Later ones train from what it has found."""

    @property
    def has_network(self) -> bool:
        return bool(self.mbit_s or self.sites or self.counted)

    @contextlib.contextmanager
    def running(self, scratch: Path | None = None) -> Iterator["Running"]:
        from elastic_cp import Cluster

        if self.has_network:
            links.become_hub()
        with contextlib.ExitStack() as stack:
            far = stack.enter_context(links.far_site(*self.sites)) if self.sites else 0
            notes = stack.enter_context(tempfile.TemporaryDirectory(dir=scratch))
            entry = (os.path.abspath(__file__), json.dumps(dataclasses.asdict(self)), notes, str(far))
            folder = stack.enter_context(local.temporary(self.nodes, scratch, entry=entry))
            cluster = stack.enter_context(Cluster(folder))
            cluster.wait_for_nodes()
            if self.cores:
                pids = {node.id: node.pid for node in cluster.nodes()}
                stack.enter_context(_capped({pids[f"node-{n}"]: part for n, part in enumerate(self.cores)}))
            yield Running(cluster, Path(notes), lambda: links.traffic(far) if self.has_network else (0, 0, 0))


class Running:
    def __init__(self, cluster, notes: Path, traffic: Callable[[], tuple[int, int, int]]) -> None:
        self.cluster, self._traffic = cluster, traffic
        self._progress_estimates, self.trace = notes / "progress_estimates", notes / "trace.json"

    def fit(self, data: Path, out: Path, rank: int = 32, **options) -> dict:
        """Runs one job, from its submission to its export."""
        self._progress_estimates.write_text("")
        began = time.monotonic()
        with self._watching_traffic() as counts:
            job = self.cluster.submit(data, rank, **options)
            summary = job.finish(out, overwrite=True).summary
            ended = time.monotonic()
        megabytes = self._megabytes(job, np.array(counts))
        job.delete()
        phases = summary.phase_seconds
        progress_estimates = np.array(
            [line.split() for line in self._progress_estimates.read_text().splitlines()], float
        )
        progress_estimates = progress_estimates if len(progress_estimates) else np.array([[ended, 0.0]])
        near_at = progress_estimates[
            np.argmax(progress_estimates[:, 1] >= (1 - NEAR_THE_END) * progress_estimates[-1, 1]), 0
        ]
        return megabytes | {
            "converged": summary.converged,
            "fit": summary.fit,
            "exchanges": summary.global_exchanges,
            "barriers": summary.barriers,
            "seconds": ended - began,
            "load_s": summary.seconds["load"],
            "search_s": phases.get("search", 0.0),
            "train_s": phases["train"],
            "after_search_s": sum(phases.get(phase, 0.0) for phase in ("train", "recover", "save")),
            "tail": (ended - near_at) / (ended - began),
            "idle_tail": (progress_estimates[-1, 0] - near_at) / (ended - began),
            "versions": [version.fit for version in summary.history],
            "similarities": summary.similarities,
            "changed": summary.changed_components,
            "events": [e.text for e in summary.events if e.kind == "failure" or "going back" in e.text],
        }

    @contextlib.contextmanager
    def _watching_traffic(self) -> Iterator[list[tuple[float, ...]]]:
        counts, done = [(time.time(), *self._traffic())], threading.Event()

        def watch() -> None:
            while not done.wait(0.02):
                counts.append((time.time(), *self._traffic()))

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield counts
        finally:
            done.set()
            watcher.join()

    def _megabytes(self, job, counts: np.ndarray) -> dict[str, float]:
        """By phase: of all packets, and of those between the sites in the busier direction."""
        job.trace(self.trace)
        found, submitted_at = {}, job.status().submitted_at
        for bar in json.loads(self.trace.read_text())["traceEvents"]:
            if bar["ph"] == "X" and bar["pid"] == 1 and bar["name"] in ("search", "train", "save"):
                ends = submitted_at + np.array([bar["ts"], bar["ts"] + bar["dur"]]) / 1e6
                total, *across = (np.ptp(np.interp(ends, counts[:, 0], each)) for each in counts.T[1:])
                for kind, size in {"mb": total, "thin_mb": max(across)}.items():
                    key = f"{bar['name']}_{kind}"
                    found[key] = found.get(key, 0.0) + float(size) / 1e6
        return {key: size for key, size in found.items() if size}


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


class SlowReplica:
    """Sleeps whenever the replica asks whether to stop, so that its own clock sees a slow processor."""

    def __init__(self, replica, slowdown: float) -> None:
        self._replica, self._slowdown = replica, slowdown

    def __getattr__(self, name: str):
        return getattr(self._replica, name)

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


def _noting_progress_estimates(path: Path) -> type[Controller]:
    class Noting(Controller):
        """Writes when each estimated center was made, and what it gains on the null model."""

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


def _serve(rig: Rig, notes: Path, far_pid: int) -> None:
    def make_replica(number, problem, index, block, margins):
        replica = GENERALIZED_CP.make_replica(problem, index, block, margins)
        slowdown = rig.slowdown * (rig.slow_tenth if number % 10 == 9 else 1)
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

    is_due = generation_steps.is_due
    generation_steps.is_due = lambda view, layout: (
        is_due(view, layout) and not start_of(layout.problem).exists()
    )
    numerics = dataclasses.replace(
        GENERALIZED_CP,
        initial_rows=initial_rows,
        make_controller=_noting_progress_estimates(notes / "progress_estimates"),
    )
    if rig.mbit_s or rig.sites:
        run = node_process.run

        def run_behind_link(config, plan, *args, **options):
            number = int(plan.id.removeprefix("node-"))
            if rig.mbit_s:
                address = links.join_hub(number, rig.mbit_s)
            else:
                address = links.join_site(far_pid) if number % 2 else str(links.HUB)
                plan = msgspec.structs.replace(plan, zone="far" if number % 2 else "near")
            run(config, msgspec.structs.replace(plan, listen=address, advertise=address), *args, **options)

        node_process.run = run_behind_link

    def make_node(host):
        # As on real machines: more owners and searchers, and blocks are copied in the background.
        if rig.has_network or rig.cores:
            host = dataclasses.replace(host, me=msgspec.structs.replace(host.me, host=host.me.machine))
        own = functools.partial(make_replica, int(host.me.id.removeprefix("node-")))
        return Node(host, dataclasses.replace(numerics, make_replica=own))

    parent.main(make_node)


if __name__ == "__main__":
    _serve(Rig(**json.loads(sys.argv[1])), Path(sys.argv[2]), int(sys.argv[3]))
