"""Compares the exchange methods in one process, with a core for each worker in virtual time.

    python -m benchmarks.exchange_rules TENSOR.npz --grid 16x1x1x1 [--reference FIT] [--methods elastic,sync]

The file holds `coords`, `vals` and `shape`. Without --reference, the reference fit is first found as the
median of `sync` after 200 passes. A method is within 1% at the first center that may be saved and whose fit,
with private rows refitted, is 99% of that. Figures are medians over the seeds.
"""

import argparse
import math
import statistics
from pathlib import Path
from unittest import mock

import numpy as np

from elastic_cp.model.control.stationarity import Progress
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned

REFERENCE_PASSES = 200


def read(path: Path, grid: str, ranges: bool) -> Partitioned:
    data = np.load(path)
    layers = tuple(map(int, grid.split("x")))
    return Partitioned(data["coords"], data["vals"], data["shape"], layers, 0, ranges)


def long_sync(tensor: Partitioned, rank: int, seed: int, threads: int) -> float:
    with mock.patch.object(Progress, "settled", return_value=False):
        job = Job(tensor, Settings(rank=rank, method="sync", seed=seed), threads=threads)
        return job.run(REFERENCE_PASSES).fit()


def follow(job: Job, wanted_fit: float, most_exchanges: int) -> tuple[float, ...]:
    """Exchanges and seconds to the wanted fit; then the fit, exchanges, passes and seconds at the end."""
    reached, due = (math.inf, math.inf), 0.0
    while job.verdict is Verdict.CONTINUE and job.exchanges < most_exchanges and reached[0] == math.inf:
        job.step()
        if job.exchanges >= due and job.saved[0] is job.center:
            due = job.exchanges * 1.05
            if job.fit(refit=True) >= wanted_fit:
                reached = job.exchanges, job.now
    job.run(most_exchanges)
    return *reached, job.fit(), job.exchanges, job.passes, job.now


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tensor", type=Path)
    parser.add_argument("--grid", required=True)
    parser.add_argument("--ranges", action="store_true")
    parser.add_argument("--reference", type=float)
    parser.add_argument("--methods", default="elastic,average,sync,tied")
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--period", type=int)
    parser.add_argument("--batch", type=int)
    parser.add_argument("--slow", type=float, default=0.0, help="the part of the workers that is 20x slower")
    parser.add_argument("--exchange-seconds", type=float, default=0.01)
    parser.add_argument("--most-exchanges", type=int, default=150)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--threads", type=int, default=8)
    options = parser.parse_args()

    tensor, seeds = read(options.tensor, options.grid, options.ranges), range(options.seeds)
    reference = options.reference
    if reference is None:
        fits = sorted(long_sync(tensor, options.rank, seed, options.threads) for seed in seeds)
        reference = statistics.median(fits)
        print(f"sync after {REFERENCE_PASSES} passes:", *(f"{fit:.4f}" for fit in fits))
    slowdowns = dict.fromkeys(range(round(options.slow * len(tensor.blocks))), 20)
    print("method   to 1%: exchanges  seconds | end: fit  shortfall  exchanges  passes  seconds")
    for method in options.methods.split(","):
        runs = []
        for seed in seeds:
            settings = Settings(
                rank=options.rank, method=method, period=options.period, batch=options.batch, seed=seed
            )
            job = Job(
                tensor,
                settings,
                exchange_s=options.exchange_seconds,
                slowdowns=slowdowns,
                threads=options.threads,
            )
            runs.append(follow(job, 0.99 * reference, options.most_exchanges))
        near, near_s, fit, exchanges, passes, seconds = np.median(runs, axis=0)
        print(
            f"{method:8}{near:17.0f}{near_s:9.2f} |{fit:9.4f}{1 - fit / reference:11.1%}"
            f"{exchanges:11.0f}{passes:8.0f}{seconds:9.2f}",
            flush=True,
        )


if __name__ == "__main__":
    main()
