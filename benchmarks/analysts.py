"""Ten analysts and the weekly fit on one standing cluster: jobs an hour, and what each pays for the others.

    python benchmarks/analysts.py CLUSTER DATA --weekly '/data/week/*.parquet'

First the weekly fit and a job of each size run alone. Then each analyst submits a job, waits for its result,
thinks, and goes on, and the weekly fit is submitted among them. The analysts' inputs are generated in DATA
and uploaded; the nodes read the weekly one themselves. Every analyst's result is verified against its input.
The weekly input may not be on this machine, so its fit is compared with the one that it had alone.
A table says where the time went, from the jobs' traces.
"""

import argparse
import itertools
import json
import multiprocessing
import random
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import psutil

import elastic_cp

ANALYSTS = 10
SIZES = {3_000: 30, 30_000: 30, 300_000: 25, 3_000_000: 12, 15_000_000: 3}
"""Nonzeros, and their percentage of the jobs."""
LARGEST_SMALL = 300_000
NONZEROS_A_RIDER = 75
RANK = 16
WEEKLY_AFTER_S = 5.0
WORSE_FIT = 0.01
SLOWEST_SHOWN = 8
SPANS_SHOWN = 8
STAGES = {"takeover": "recover", "survey": "load", "shuffle": "load", "labels": "load", "build": "load"}
SECONDS = ("all", "submit", "list", "queue", "load", "search", "train", "save", "recover", "notice", "export")
CAUSES = ("ledger", "leader", "client", "workers", "others", "weekly")
LEGEND = """Seconds by stage. notice: from the job's end until its client knew. ledger: all its writes.
leader, client: how busy the leader's process and this machine were, from 0 to 1.
others: how many other analysts' jobs its most shared worker had, on average.
weekly: the part of its time in which the weekly fit worked on one of its workers.
Below a single job: its longest kinds of span, each on its slowest node, and how busy that node was."""


@dataclass
class Run:
    size: int
    data: str
    out: str
    began: float
    seconds: float
    fit: float
    converged: bool
    job: str
    spent: Counter[str]
    """The columns of the table."""
    workers: set[str] = field(default_factory=set)
    longest: str = ""
    working: tuple[float, float] = (0.0, 0.0)


def inputs_of(args: argparse.Namespace, size: int) -> list[Path]:
    """Each has a seed of its own. They come round again only if the run outlasts them."""
    count = max(1, SIZES[size] * args.inputs // 100)
    return [args.data / f"{size}x{args.scale:g}-{args.seed * 1000 + index}" for index in range(count)]


def generate(folder: Path, nonzeros: float) -> None:
    if not folder.exists():
        riders, seed = max(40, int(nonzeros / NONZEROS_A_RIDER)), int(folder.name.rpartition("-")[2])
        elastic_cp.generate(folder, riders, max(20, min(1200, riders // 30)), seed=seed)


def fit(cluster: elastic_cp.Cluster, data: str, size: int, outs: str) -> Run:
    """Size 0 is the weekly fit. A time is from the submission to the exported result."""
    out, began = f"{tempfile.mkdtemp(dir=outs)}/result", time.time()
    cpu = psutil.cpu_times()
    job = cluster.submit(data, RANK if size else 32, upload=bool(size), seed=1)
    job.wait()
    known = time.time()
    result = job.export(out)
    seconds, idle_s = time.time() - began, psutil.cpu_times().idle - cpu.idle
    spent = Counter(
        all=seconds, export=began + seconds - known, client=1 - idle_s / seconds / psutil.cpu_count()
    )
    return Run(size, data, out, began, seconds, result.fit, result.converged, job.id, spent)


def read_trace(cluster: elastic_cp.Cluster, run: Run) -> None:
    job, path = cluster.job(run.job), Path(run.out).with_name("trace.json")
    job.trace(path)
    events, submitted_at = json.loads(path.read_text())["traceEvents"], job.status().submitted_at
    nodes = {each["pid"]: each["args"]["name"] for each in events if each["name"] == "process_name"}
    bars = [each for each in events if each["ph"] == "X"]
    phases, spent = [bar for bar in bars if bar["pid"] == 1], run.spent
    spent["submit"] += submitted_at - run.began
    for bar in phases:
        spent[STAGES.get(bar["name"], bar["name"])] += bar["dur"] / 1e6
    spent["notice"] = run.seconds - sum(spent[stage] for stage in SECONDS[1:])
    spent["ledger"] = sum(bar["dur"] for bar in bars if bar["name"] == "write to the ledger") / 1e6
    if calls := [bar for bar in bars if bar["name"].startswith("call ")]:
        spent["leader"] = 1e3 * sum(bar["args"]["cpu_ms"] for bar in calls) / sum(bar["dur"] for bar in calls)
    run.workers = {nodes[bar["pid"]] for bar in bars if bar["name"] == "Work"}
    spent["workers"] = len(run.workers)
    by_node: dict[tuple[str, int], list[dict]] = defaultdict(list)
    for bar in bars:
        if bar["pid"] != 1 and not bar["name"].startswith("call "):
            by_node[bar["name"], bar["pid"]].append(bar)
    longest = {}
    for (name, pid), own in sorted(by_node.items(), key=lambda item: -sum(bar["dur"] for bar in item[1])):
        micros, cpu_ms = sum(bar["dur"] for bar in own), sum(bar["args"]["cpu_ms"] for bar in own)
        longest.setdefault(
            name, f"{name} {micros / 1e6:.1f} on {nodes[pid]} ({1e3 * cpu_ms / max(1, micros):.1f})"
        )
    run.longest = ", ".join(list(longest.values())[:SPANS_SHOWN])
    start = next(bar["ts"] for bar in phases if bar["name"] == "survey")
    run.working = submitted_at + start / 1e6, submitted_at + (phases[-1]["ts"] + phases[-1]["dur"]) / 1e6


def note_company(run: Run, runs: list[Run]) -> None:
    for moment in (moments := np.linspace(*run.working, 50)):
        beside = [each for each in runs if each is not run and each.working[0] <= moment <= each.working[1]]
        jobs = Counter(node for each in beside if each.size for node in each.workers & run.workers)
        run.spent["others"] += max(jobs.values(), default=0) / len(moments)
        run.spent["weekly"] += any(not each.size and each.workers & run.workers for each in beside) / len(
            moments
        )


def print_times(alone: dict[int, list[Run]], runs: list[Run], slowest: list[Run], began: float) -> None:
    def row(name: str, some: list[Run]) -> None:
        medians = (statistics.median(run.spent[column] for run in some) for column in SECONDS + CAUSES)
        print(f"{name:26}", *(f"{median:7.2f}" for median in medians))
        if len(some) == 1:
            print(f"      {some[0].longest}")

    print(LEGEND, f"\n{'':26}", *(f"{column:>7}" for column in SECONDS + CAUSES))
    for size, own in alone.items():
        row(f"{size or 'weekly'} alone", own)
        if together := [run for run in runs if run.size == size]:
            row(f"  median of {len(together)}", together)
        for run in slowest:
            if run.size == size:
                row(f"  a slow one, at {run.began - began:.1f} s", [run])


def analyst(args: argparse.Namespace, index: int, began: float, outs: str) -> list[Run]:
    """The first thinks least, and the tenth ten times as long."""
    draw, runs = random.Random(f"{args.seed} {index}"), []
    own = {size: itertools.cycle(np.roll(inputs_of(args, size), -3 * index)) for size in SIZES}
    with elastic_cp.Cluster(args.cluster) as cluster:
        time.sleep(max(0.0, began - time.time()))
        while (due := time.time() + draw.expovariate(1 / (args.think * (index + 1)))) < began + args.seconds:
            time.sleep(max(0.0, due - time.time()))
            (size,) = draw.choices(list(SIZES), list(SIZES.values()))
            runs.append(fit(cluster, str(next(own[size])), size, outs))
    return runs


def is_right(run: Run) -> bool:
    return run.converged and elastic_cp.verify(elastic_cp.Result(run.out), run.data).agrees


def measure(args: argparse.Namespace, pool: ProcessPoolExecutor, outs: str) -> dict[str, object]:
    with elastic_cp.Cluster(args.cluster) as cluster:
        lone_runs = {
            0: [fit(cluster, args.weekly, 0, outs) for _ in range(2)][1:]
        }  # The first warms the nodes.
        for size in SIZES:
            folders = itertools.islice(
                itertools.cycle(inputs_of(args, size)), 3 if size <= LARGEST_SMALL else 1
            )
            lone_runs[size] = [fit(cluster, str(data), size, outs) for data in folders]
        alone = {size: statistics.median(run.seconds for run in own) for size, own in lone_runs.items()}
        (weekly_alone,) = lone_runs[0]
        for run in itertools.chain(*lone_runs.values()):
            read_trace(cluster, run)
        began = time.time() + 2
        print(f"the analysts begin at {began:.1f}", flush=True)
        busy = [pool.submit(analyst, args, index, began, outs) for index in range(ANALYSTS)]
        time.sleep(began + WEEKLY_AFTER_S - time.time())
        weekly = fit(cluster, args.weekly, 0, outs)
        runs = [run for each in busy for run in each.result()]
        for run in (weekly, *runs):
            read_trace(cluster, run)
    for run in (weekly, *runs):
        note_company(run, [weekly, *runs])

    def an_hour(start: float, seconds: float) -> int:
        return round(3600 / seconds * sum(0 <= run.began + run.seconds - start <= seconds for run in runs))

    small = sorted(
        (run for run in runs if run.size <= LARGEST_SMALL), key=lambda run: run.seconds / alone[run.size]
    )
    slowdowns = [run.seconds / alone[run.size] for run in small]
    print_times(lone_runs, [weekly, *runs], small[-SLOWEST_SHOWN:], began)
    wrong = [run.data for run, right in zip(runs, pool.map(is_right, runs), strict=True) if not right]
    if not weekly.converged or weekly.fit < (1 - WORSE_FIT) * weekly_alone.fit:
        wrong.append(args.weekly)
    return {
        "jobs": len(runs),
        "wrong answers": wrong,
        "jobs an hour": an_hour(began, args.seconds),
        "jobs an hour during the weekly fit": an_hour(weekly.began, weekly.seconds),
        "small jobs against alone: median, slowest 1%": np.percentile(slowdowns, (50, 99)).round(2).tolist(),
        "weekly fit against alone": round(weekly.seconds / weekly_alone.seconds, 2),
        "weekly fit's seconds and fit: alone, in company": [
            (round(run.seconds, 1), round(run.fit, 4)) for run in (weekly_alone, weekly)
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", help="a cluster file, or a local cluster's folder")
    parser.add_argument("data", type=Path, help="where the analysts' inputs are generated and kept")
    parser.add_argument("--weekly", help="its input, as the nodes see it; without it, only generate")
    parser.add_argument("--seconds", type=float, default=60, help="for which the analysts submit")
    parser.add_argument("--think", type=float, default=0.5, help="the busiest analyst's mean pause")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the analysts' nonzeros")
    parser.add_argument("--inputs", type=int, default=100, help="how many to generate")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    wanted = {folder: size * args.scale for size in SIZES for folder in inputs_of(args, size)}
    with (
        tempfile.TemporaryDirectory(dir=args.data) as outs,
        ProcessPoolExecutor(ANALYSTS, multiprocessing.get_context("spawn")) as pool,
    ):
        list(pool.map(generate, wanted, wanted.values()))
        if args.weekly:
            figures = measure(args, pool, outs)
            for name, figure in figures.items():
                print(f"{name}: {json.dumps(figure)}")
            raise SystemExit(bool(figures["wrong answers"]))


if __name__ == "__main__":
    main()
