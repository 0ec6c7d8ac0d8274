"""Ten analysts and the weekly fit on one standing cluster: jobs an hour, and what each pays for the others.

    python benchmarks/analysts.py CLUSTER DATA --weekly '/data/week/*.parquet'

First the weekly fit and a job of each size run alone. Then each analyst submits a job, waits for its result,
thinks, and goes on, and the weekly fit is submitted among them. The analysts' inputs are generated in DATA
and uploaded; the nodes read the weekly one themselves. Every analyst's result is verified against its input.
The weekly input may not be on this machine, so its fit is compared with the one that it had alone.
"""

import argparse
import itertools
import json
import multiprocessing
import random
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import elastic_cp

ANALYSTS = 10
SIZES = {3_000: 30, 30_000: 30, 300_000: 25, 3_000_000: 12, 15_000_000: 3}
"""Nonzeros, and their percentage of the jobs."""
LARGEST_SMALL = 300_000
NONZEROS_A_RIDER = 75
RANK = 16
WEEKLY_AFTER_S = 5.0
WORSE_FIT = 0.01


@dataclass
class Run:
    size: int
    data: str
    out: str
    began: float
    seconds: float
    fit: float
    converged: bool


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
    job = cluster.submit(data, RANK if size else 32, upload=bool(size), seed=1)
    job.wait()
    result = job.export(out)
    return Run(size, data, out, began, time.time() - began, result.fit, result.converged)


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
        alone = {}
        for size in SIZES:
            folders = itertools.cycle(inputs_of(args, size))
            times = [str(next(folders)) for _ in range(3 if size <= LARGEST_SMALL else 1)]
            alone[size] = statistics.median(fit(cluster, data, size, outs).seconds for data in times)
        weekly_alone = fit(cluster, args.weekly, 0, outs)
        began = time.time() + 2
        print(f"the analysts begin at {began:.1f}", flush=True)
        busy = [pool.submit(analyst, args, index, began, outs) for index in range(ANALYSTS)]
        time.sleep(began + WEEKLY_AFTER_S - time.time())
        weekly = fit(cluster, args.weekly, 0, outs)
        runs = [run for each in busy for run in each.result()]

    def an_hour(start: float, seconds: float) -> int:
        return round(3600 / seconds * sum(0 <= run.began + run.seconds - start <= seconds for run in runs))

    slowdowns = [run.seconds / alone[run.size] for run in runs if run.size <= LARGEST_SMALL]
    by_size = {size: [run.seconds for run in runs if run.size == size] for size in SIZES}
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
        "seconds by size: alone, median, slowest": {
            size: np.round([alone[size], np.median(times), max(times)], 2).tolist()
            for size, times in by_size.items()
            if times
        },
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
