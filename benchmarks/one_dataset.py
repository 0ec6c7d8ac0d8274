"""Fifty analysts ask about the same raw taps on a local cluster.

    python benchmarks/one_dataset.py FOLDER [--files] [--weekly] [--fail]

Each analyst asks, waits for the exported result, and thinks; the nth thinks n times as long as the first.
The nth latest day or week is asked about 1/n as often as the latest. With `--files` each job is given just
the files of its days, which a release without datasets can run too. Every result must converge, and have
the files' number of taps.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq

import elastic_cp

COMMAND = [sys.executable, "-m", "elastic_cp"]
WEEKS, FIRST_DAY = 4, date(2025, 3, 3)
KINDS = {"day": (1, (4, 8), 70), "week": (7, (8, 16), 27), "month": (7 * WEEKS, (16,), 3)}
"""A question's days, its ranks, and its percentage of the traffic."""
ANALYSTS_A_PROCESS = 7
GRACE_S = 15.0


class Question(NamedTuple):
    kind: str
    rank: int
    back: int = 0
    """How many such periods before the latest."""

    def days(self) -> list[date]:
        count = KINDS[self.kind][0]
        return [FIRST_DAY + timedelta(7 * WEEKS - (self.back + 1) * count + day) for day in range(count)]


WEEKLY = Question("month", 32)


class Answer(NamedTuple):
    question: Question
    began: float
    seconds: float
    job: str
    has_ended: bool


def ask(
    args: argparse.Namespace, cluster: elastic_cp.Cluster, question: Question, who: str, deadline: float
) -> Answer:
    days, began = question.days(), time.time()
    files = [path for day in days for path in (args.folder / "taps").glob(f"{day}-*.parquet")]
    modes = ["card", "station", "time:hour" if len(days) == 1 else "time:hour-of-week", "fare"]
    window = {"since": days[0], "until": days[-1], "priority": question == WEEKLY, "submitter": who}
    job = cluster.submit(
        files if args.files else "dataset:taps", question.rank, modes=modes, **({} if args.files else window)
    )
    giving_up = threading.Timer(deadline - began, job.cancel)
    giving_up.start()
    try:
        job.wait(stall_timeout=600)
    except elastic_cp.ElasticError:
        if time.time() < deadline:
            raise
    giving_up.cancel()
    giving_up.join()
    if time.time() >= deadline:
        return Answer(question, began, time.time() - began, job.id, False)
    job.export(out := args.folder / f"result-{job.id}")
    seconds, result = time.time() - began, json.loads((out / "result.json").read_text())
    taps = sum(pq.read_metadata(path).num_rows for path in files)
    if result["total"] != taps or not result["converged"]:
        raise RuntimeError(f"{question}: {result['total']} of {taps} taps; converged: {result['converged']}")
    shutil.rmtree(out)
    return Answer(question, began, seconds, job.id, True)


def analysts(args: argparse.Namespace, numbers: range, began: float) -> list[Answer]:
    def analyst(number: int) -> list[Answer]:
        draw, answers, end = random.Random(f"{args.seed} {number}"), [], began + args.seconds
        with elastic_cp.Cluster(args.cluster) as cluster:
            while (due := max(began, time.time()) + draw.expovariate(1 / (args.think * number))) < end:
                time.sleep(max(0.0, due - time.time()))
                (kind,) = draw.choices(list(KINDS), [share for _, _, share in KINDS.values()])
                periods = range(7 * WEEKS // KINDS[kind][0])
                (back,) = draw.choices(periods, [1 / (each + 1) for each in periods])
                question = Question(kind, draw.choice(KINDS[kind][1]), back)
                answers.append(ask(args, cluster, question, f"analyst-{number}", end + GRACE_S))
        return answers

    with ThreadPoolExecutor(len(numbers)) as threads:
        return list(itertools.chain(*threads.map(analyst, numbers)))


def fail(cluster: elastic_cp.Cluster) -> int:
    """A worker falls silent, as after a loss of power. Returns its process."""
    *_, victim = (node for node in cluster.nodes() if "coordinator" not in node.roles)
    os.kill(victim.pid, signal.SIGSTOP)
    return victim.pid


def measure(args: argparse.Namespace, cluster: elastic_cp.Cluster, pool: ProcessPoolExecutor) -> None:
    def alone(question: Question) -> Answer:
        return ask(args, cluster, question, "timer", time.time() + 600)

    def phases(answer: Answer) -> str:
        record = cluster.job(answer.job)._record()
        spent = " ".join(f"{phase} {seconds:.1f}" for phase, seconds in record.seconds.items())
        return f"{answer.seconds:.1f} s on {len(record.workers)} nodes: {spent}"

    processes = -(-args.analysts // ANALYSTS_A_PROCESS)
    list(pool.map(time.sleep, [0.5] * processes))
    alone(Question("day", 4, 27))  # The nodes' first job pays for imports.
    backs = itertools.count(21)  # No window is asked about twice, so none is open already.
    small = {rank: [alone(Question("day", rank, next(backs))) for _ in range(2)] for rank in KINDS["day"][1]}
    # Beside the analysts it may find its window open, so it must when alone.
    weekly = [alone(WEEKLY) for _ in range(2 * args.weekly)][1:]
    began = time.time() + 1
    busy = [
        pool.submit(analysts, args, range(first + 1, args.analysts + 1, processes), began)
        for first in range(processes)
    ]
    time.sleep(1 + args.seconds / 3)
    victim = fail(cluster) if args.fail else None
    try:
        for _ in range(2 * args.weekly):
            weekly.append(alone(WEEKLY))
            time.sleep(args.seconds / 8)
        answers = [answer for each in busy for answer in each.result()]
    finally:
        if victim:
            os.kill(victim, signal.SIGKILL)

    def slowdown(answer: Answer) -> float:
        return answer.seconds / statistics.median(each.seconds for each in small[answer.question.rank])

    days = sorted((each for each in answers if each.question.kind == "day"), key=slowdown)
    ended = [each for each in answers if each.began + each.seconds <= began + args.seconds]
    for name, answer in {
        "small, alone": small[days[-1].question.rank][1],
        "small, the median": days[len(days) // 2],
        "small, the slowest": days[-1],
        **dict(zip(("weekly, alone", "weekly, beside them", "weekly, again"), weekly, strict=False)),
    }.items():
        print(f"{name}: {phases(answer)}{'' if answer.has_ended else '; given up'}")
    percentiles = np.percentile(list(map(slowdown, days)), (50, 90, 99)).round(2)
    print(f"{len(days)} small jobs against alone (median, slowest 10%, slowest 1%): {percentiles}")
    for each in weekly[1:]:
        print(f"the weekly fit against alone: {each.seconds / weekly[0].seconds:.2f}")
    for kind in KINDS:
        own = [each for each in answers if each.question.kind == kind]
        longest, left = (
            max((each.seconds for each in own), default=0),
            sum(not each.has_ended for each in own),
        )
        print(f"{kind}: {len(own)} asked, {left} given up, the longest {longest:.1f} s")
    print(f"jobs an hour: {3600 * len(ended) / args.seconds:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve(), help="it keeps the taps")
    parser.add_argument("--files", action="store_true")
    parser.add_argument("--fail", action="store_true", help="a node falls silent after a third of the time")
    parser.add_argument("--weekly", action="store_true", help="fit all weeks with priority, twice")
    parser.add_argument("--riders", type=int, default=4_000_000)
    parser.add_argument("--stations", type=int, default=1_000)
    parser.add_argument("--analysts", type=int, default=50)
    parser.add_argument("--think", type=float, default=1.0, help="the busiest analyst's mean pause")
    parser.add_argument("--seconds", type=float, default=60, help="for which the analysts ask")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    args.cluster, taps, cores = args.folder / "cluster", args.folder / "taps", sorted(os.sched_getaffinity(0))
    if not taps.exists():
        elastic_cp.generate_raw(taps, args.riders, args.stations, weeks=WEEKS)
    clients = max(1, len(cores) // 4)
    os.sched_setaffinity(0, cores[clients:])
    subprocess.run([*COMMAND, "cluster", "up", args.cluster], check=True, capture_output=True)
    os.sched_setaffinity(0, cores[:clients])
    try:
        with (
            elastic_cp.Cluster(args.cluster) as cluster,
            ProcessPoolExecutor(args.analysts, multiprocessing.get_context("spawn")) as pool,
        ):
            if not args.files:
                cluster.dataset("taps").add(taps, modes=["card", "station", "time", "fare"], no_key=True)
            measure(args, cluster, pool)
    finally:
        subprocess.run([*COMMAND, "cluster", "down", args.cluster], check=True, capture_output=True)
        shutil.rmtree(args.cluster)


if __name__ == "__main__":
    main()
