"""Many clients ask small questions of one dataset at once, and every answer is worked out again.

    python -m benchmarks.many_clients FOLDER load --clients 200 [--kill leader] [--gateways 2 [--stripped]]
    python -m benchmarks.many_clients FOLDER burst --clients 200
    python -m benchmarks.many_clients FOLDER history --jobs 100000 [--kept]

The cluster has three ledger hosts and some machines of one node, each on a loopback address, so it needs
`etcd`. A client is a process with its own name. Under `load` it submits, waits, exports and begins again, and
asks the nth question 1/n as often as the first. `--kill` ends a machine a third into the run. In a `burst`
all submit once at the same moment. `history` measures the load, writes the ids of
deleted jobs into the ledger, or with `--kept` copies of a finished job's record, and measures a start, a
takeover, the idle leader and the load again. With `--gateways` each client has a token. It sees private
labels, so that the loss can be worked out, unless the results are `--stripped`.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import tempfile
import threading
import time
from collections import Counter
from datetime import date, timedelta
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp import Cluster, ElasticError
from elastic_cp.cluster.processes.parent_process import DEFAULT_ENTRY
from elastic_cp.protocol.core.registry import _page_of, encode
from tests.cluster.machines import Machine, Machines
from tests.cluster.waiting import eventually
from tests.gateway.site import Gateway

MONDAY, WEEKS, TAPS_A_WEEK, STATIONS, RANK = date(2025, 3, 3), 4, 100_000, 60, 4
HOURS = {"hour-of-week": 168, "hour": 24}
IDLE_S = 120
"""Each periodic chore of a fresh cluster comes once in that time."""
ACCESS = "gateways.json"
FORK = multiprocessing.get_context("fork")


class Question(NamedTuple):
    fare: int | None
    clock: str
    week: int

    def submit(self, cluster: Cluster, submitter: str):
        since = MONDAY + timedelta(7 * self.week)
        where = {} if self.fare is None else {"where": [f"fare={self.fare}"]}
        period = {"since": str(since), "until": str(since + timedelta(6))}
        modes = ["card", "station", f"time:{self.clock}"]
        return cluster.submit("dataset:taps", RANK, modes=modes, submitter=submitter, **period, **where)


QUESTIONS = list(itertools.starmap(Question, itertools.product((None, 0, 1), HOURS, range(WEEKS))))


class Answer(NamedTuple):
    question: Question
    began: float
    ended: float
    job: str = ""
    stalls: tuple[str, ...] = ()
    error: str = ""


def generate(folder: Path) -> dict[str, np.ndarray]:
    """Five kinds of riders, each with their own stations and hours."""
    draw, count = np.random.default_rng(0), WEEKS * TAPS_A_WEEK
    card = (TAPS_A_WEEK / 10 * draw.power(0.7, count)).astype(int)
    hour = 24 * draw.integers(7 * WEEKS, size=count) + (5 + 3 * (card % 5) + draw.poisson(1.5, count)) % 24
    taps = {"card": card, "station": (12 * (card % 5) + draw.poisson(4, count)) % STATIONS, "fare": card % 3}
    times = np.datetime64(MONDAY, "s") + 3600 * hour + draw.integers(3600, size=count)
    pq.write_table(pa.table(taps | {"time": times}), folder / "taps.parquet")
    return taps | {"hour": hour}


def is_right(answer: Answer, folder: Path, taps: dict[str, np.ndarray]) -> bool:
    fare, clock, week = answer.question
    chosen = (taps["hour"] // 168 == week) & ((taps["fare"] == fare) | (fare is None))
    columns = taps["card"][chosen], taps["station"][chosen], taps["hour"][chosen] % HOURS[clock]
    cells, counts = np.unique(
        np.ravel_multi_index(columns, shape := (TAPS_A_WEEK, 60, 168)), return_counts=True
    )
    said = json.loads((folder / answer.job / "result.json").read_text())
    is_its_tensor = (said["job"], said["nnz"], said["total"]) == (answer.job, len(cells), counts.sum())
    if said["omitted_modes"]:
        return is_its_tensor
    rates = total = np.array(said["weights"])
    for mode, labels in zip(said["modes"], np.unravel_index(cells, shape), strict=True):
        table = pq.read_table(folder / answer.job / "factors" / mode)
        factor = np.zeros((TAPS_A_WEEK, RANK))
        factor[table["label"].to_numpy()] = np.column_stack([table[f"c{r}"] for r in range(RANK)])
        rates, total = rates * factor[labels], total * factor.sum(axis=0)
    loss = total.sum() - counts @ np.log(rates.sum(axis=1) + said["epsilon"])
    return is_its_tensor and abs(loss - said["loss"]) < 1e-6 * abs(loss)


def ask(cluster: Cluster, name: str, question: Question, results: Path | None) -> Answer:
    """Without a folder for the results, it only submits."""
    began, seen = time.monotonic(), []
    try:
        job = question.submit(cluster, name)
        if results:
            job.finish(results / job.id, on_status=seen.append)
    except ElasticError as error:
        return Answer(question, began, time.monotonic(), error=str(error))
    versions = [status.version for status in seen if status.version]
    stalls = tuple({status.reason for status in seen if status.state == "stalled"})
    error = "" if versions == sorted(versions) else "its versions went back"
    return Answer(question, began, time.monotonic(), job.id, stalls, error)


def analyst(number: int, path: Path, seconds: float, results: Path | None, gates, answers) -> None:
    draw, (may_connect, all_ready) = random.Random(number), gates
    may_connect.wait()
    if (access := path.with_name(ACCESS)).exists():
        path, tokens = json.loads(access.read_text())
        os.environ["ELASTIC_CP_TOKEN"] = tokens[number]
    with Cluster(path) as cluster:
        all_ready.wait()
        until, found = time.monotonic() + seconds, []
        time.sleep(draw.random() * bool(results))
        while not found or time.monotonic() < until:
            (question,) = draw.choices(QUESTIONS, [1 / n for n in range(1, len(QUESTIONS) + 1)])
            found.append(ask(cluster, f"analyst-{number}", question, results))
    answers.put(found)


class Crowd:
    """Its processes are forked before this one has any threads."""

    def __init__(self, clients: int, path: Path, seconds: float, results: Path | None) -> None:
        self._gates, self._answers = (FORK.Event(), FORK.Barrier(clients + 1)), FORK.SimpleQueue()
        shared = path, seconds, results, self._gates, self._answers
        self._clients = [FORK.Process(target=analyst, args=(n, *shared), daemon=True) for n in range(clients)]
        for client in self._clients:
            client.start()

    def pids(self) -> list[int]:
        return [client.pid for client in self._clients]

    def start(self) -> float:
        self._gates[0].set()
        self._gates[1].wait()
        return time.monotonic()

    def answers(self) -> list[Answer]:
        return [answer for _ in self._clients for answer in self._answers.get()]


def spread(answers: list[Answer]) -> dict[str, float]:
    seconds = np.percentile([each.ended - each.began for each in answers], [50, 99, 100])
    return dict(zip(("median_s", "slowest_1%_s", "slowest_s"), seconds.round(2).tolist(), strict=True))


def leader_of(cluster: Cluster):
    return next(node for node in cluster.nodes() if "coordinator" in node.roles)


def core_seconds(machines: Machines, crowd: Crowd, leader_pid: int, gateways) -> Counter[str]:
    """So far, of the processes that still run."""
    spent = Counter[str]()
    for process in (each for machine in machines if machine.process for each in machine.processes()):
        kind = (
            "leader" if process.pid == leader_pid else "etcd" if process.name() == "etcd" else "other nodes"
        )
        spent[kind] += sum(process.cpu_times()[:2])
    spent["gateways"] = sum(sum(psutil.Process(each.process.pid).cpu_times()) for each in gateways)
    spent["clients"] = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in crowd.pids())
    return spent


def load(crowd: Crowd, options, machines: Machines, cluster: Cluster, taps) -> bool:
    leader = leader_of(cluster)
    if options.kill == "gateway":
        threading.Timer(options.seconds / 3, options.serving[0].process.kill).start()
    elif options.kill:
        victim = next(
            m for m in machines if m.nodes and (m.name == leader.machine) == (options.kill == "leader")
        )
        threading.Timer(options.seconds / 3, victim.kill).start()
        cores = psutil.Process(victim.process.pid).cpu_affinity()
        threading.Timer(options.seconds / 3 + 20, start_on, (victim, cores)).start()
    began, before = crowd.start(), core_seconds(machines, crowd, leader.pid, options.serving)
    answers = crowd.answers()
    spent = core_seconds(machines, crowd, leader.pid, options.serving) - before
    done = [each for each in answers if not each.error]
    ends = sorted(each.ended - began for each in done if each.ended < began + options.seconds)
    wrong = sum(not is_right(each, options.folder / "results", taps) for each in done)
    figures = {"clients": options.clients, "killed": options.kill, "checked": len(done), "wrong": wrong}
    figures |= {"jobs_a_minute": round(60 * len(ends) / options.seconds), **spread(done)}
    figures["longest_pause_s"] = round(max(np.diff(ends), default=options.seconds), 1)
    figures["ended_each_10_s"] = np.bincount(np.array(ends, int) // 10).tolist()
    if not options.kill:
        figures["core_ms_a_job"] = {kind: round(1000 * own / len(done)) for kind, own in spent.items()}
    figures["stalls"] = sorted({reason[:40] for each in done for reason in each.stalls})
    print(json.dumps(figures | {"errors": [each.error for each in answers if each.error][:3]}), flush=True)
    return not wrong and len(done) == len(answers) == len({each.job for each in done})


def idle_share(cluster: Cluster) -> dict[str, float]:
    process = psutil.Process(leader_of(cluster).pid)
    time.sleep(20)
    process.cpu_percent()
    time.sleep(IDLE_S)
    return {"idle_leader_%": process.cpu_percent(), "its_mb": process.memory_info().rss >> 20}


def write_history(cluster: Cluster, machines: Machines, jobs: int, *, kept: bool) -> None:
    """What 2,000 jobs an hour leave in the ledger, written while the nodes are down. They have no files."""
    record = cluster.job(cluster.jobs()[-1].job)._record()
    record = replace(record, manifests=(), searches={}, layout=None, lists=None, state="cancelled")
    ids = [
        time.strftime("%Y%m%d-%H%M%S", time.gmtime(1.8 * n)) + f"-{random.getrandbits(24):06x}"
        for n in range(jobs)
    ]
    pages = ((hour, "\n".join(["", *own, ""])) for hour, own in itertools.groupby(ids, _page_of))
    values = list(((f"jobs/{job}", replace(record, id=job)) for job in ids) if kept else pages)
    cores = {each: psutil.Process(each.process.pid).cpu_affinity() for each in machines if each.nodes}
    for machine in cores:
        machine.kill()
    for first in range(0, len(values), 32):
        batch = {key: encode(value) for key, value in values[first : first + 32]}
        cluster._run(cluster._control.ledger_registry._ledger.commit(dict.fromkeys(batch, 0), batch))
    began = time.monotonic()
    for machine, own in cores.items():
        start_on(machine, own)
    QUESTIONS[0].submit(cluster, "first").wait(stall_timeout=600)
    print(
        json.dumps({"history": jobs, "kept": kept, "start_to_answer_s": round(time.monotonic() - began, 1)})
    )
    eventually(lambda: all(node.condition == "up" for node in cluster.nodes()), 900)
    print(json.dumps({"start_to_all_up_s": round(time.monotonic() - began, 1)}), flush=True)
    began, leader = time.monotonic(), leader_of(cluster)
    psutil.Process(leader.pid).kill()
    QUESTIONS[0].submit(cluster, "first").wait(stall_timeout=600)
    print(json.dumps({"takeover_to_answer_s": round(time.monotonic() - began, 1)}), flush=True)
    eventually(lambda: all(node.condition == "up" for node in cluster.nodes()), 900)


@contextlib.contextmanager
def on_cores(cores: list[int]):
    own = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    yield
    os.sched_setaffinity(0, own)


def start_on(machine: Machine, cores: list[int]) -> None:
    with on_cores(cores):
        machine.start()


def start_gateways(options, cluster: Cluster, stack: contextlib.ExitStack, cores: list[int]) -> list[Gateway]:
    """Each on one of the cores, if there are any. Otherwise they share the clients'."""
    gateways = []
    for number in range(options.gateways):
        with on_cores(cores[number : number + 1] or sorted(os.sched_getaffinity(0))):
            gateways.append(stack.enter_context(Gateway(cluster.config.path, options.folder)))
    if gateways:
        names = (f"analyst-{number}" for number in range(options.clients))
        tokens = [cluster.add_token(name, "analyst", private_labels=not options.stripped) for name in names]
        addresses = ",".join(each.address for each in gateways)
        cluster.config.path.with_name(ACCESS).write_text(json.dumps([addresses, tokens]))
    return gateways


def divided(cores: list[int], machines: int) -> tuple[list[list[int]], list[int], list[int]]:
    """A core for each machine if there are enough. The ledger and the clients halve the rest."""
    if len(cores) < 3:
        raise SystemExit("this needs three cores")
    own, rest = cores[: (count := min(machines, len(cores) - 2))], cores[count:]
    return [[own[n % count]] for n in range(machines)], rest[: len(rest) // 2], rest[len(rest) // 2 :]


def measure(options) -> bool:
    (data := options.folder / "data").mkdir()
    (results := options.folder / "results").mkdir()
    machines = Machines(options.folder, 3 + options.machines, data_folders=[data], entry=DEFAULT_ENTRY)
    for machine in machines[:3]:
        machine.nodes = 0
    cores = sorted(os.sched_getaffinity(0))
    own_count = max(len(cores) - options.gateways, options.machines + 4)
    spare_cores = cores[own_count:]
    node_cores, ledger_cores, client_cores = divided(cores[:own_count], options.machines)
    os.sched_setaffinity(0, client_cores)
    asked = (0, None) if options.step == "burst" else (options.seconds, results)
    crowds = [Crowd(options.clients, machines.path, *asked) for _ in range(1 + (options.step == "history"))]
    taps = generate(data)
    try:
        for machine, cores in zip(machines, [ledger_cores] * 3 + node_cores, strict=True):
            start_on(machine, cores)
        machines.wait_ready()
        with Cluster(machines.path) as cluster, contextlib.ExitStack() as stack:
            eventually(lambda: sum(node.condition == "up" for node in cluster.nodes()) == options.machines)
            cluster.dataset("taps").add(data, modes=["card", "station", "time", "fare"])
            options.serving = start_gateways(options, cluster, stack, spare_cores)
            if options.step == "burst":
                crowds[0].start()
                answers = crowds[0].answers()
                print(json.dumps({"accepted": sum(not each.error for each in answers), **spread(answers)}))
                return not any(each.error for each in answers)
            is_sound = load(crowds[0], options, machines, cluster, taps)
            if options.step == "history":
                write_history(cluster, machines, options.jobs, kept=options.kept)
                print(json.dumps(idle_share(cluster)), flush=True)
                is_sound &= load(crowds[1], options, machines, cluster, taps)
            return is_sound
    finally:
        for machine in machines:
            machine.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("step", choices=("load", "burst", "history"))
    for name, default in {
        "clients": 10,
        "machines": 4,
        "seconds": 60,
        "jobs": 100_000,
        "gateways": 0,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--kill", choices=("leader", "holder", "gateway"))
    parser.add_argument("--stripped", action="store_true")
    parser.add_argument("--kept", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        options.folder = Path(folder).absolute()
        raise SystemExit(not measure(options))


if __name__ == "__main__":
    main()
