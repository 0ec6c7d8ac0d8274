"""Audits "converged" for many seeds of a Poisson fit, each in one process and in virtual time.

    PYTHONPATH=. python benchmarks/stopping.py DATA --grid 8x2x1x1 [--method sync] [--uneven] [--seeds 0:48]

DATA is a folder of Parquet files whose first mode is the longest. Each fit is followed by 200 passes of
`sync` with private rows. A seed always gives the same fit. Prints a line for each seed, then a summary.
"""

import argparse
import json
import math
import multiprocessing
import os
from functools import cache, partial
from pathlib import Path
from unittest import mock

import numpy as np
from audit import gains_between
from peer_scoring import Model, Problem

from elastic_cp.model.control.stationarity import Progress
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned

RANK = 32
PASSES = 200
ENTRY_S = 3e-8
SLOWEST = 3
OVERALL_LIMIT, PART_LIMIT = 1, 25


@cache
def read(data: Path) -> Problem:
    return Problem(data, "poisson")


@cache
def cut(data: Path, grid: tuple[int, ...]) -> Partitioned:
    problem = read(data)
    return Partitioned(problem.coords, problem.values, problem.shape, grid)


def model(job: Job) -> Model:
    return Model(np.ones(RANK), [rows.astype(np.float64) for rows in job.factors()])


def columns(job: Job) -> list[np.ndarray]:
    return [rows / rows.sum(axis=0) for rows in job.factors()]


def audited(options: argparse.Namespace, seed: int) -> dict:
    grid = tuple(map(int, options.grid.split("x")))
    tensor = cut(options.data, grid)
    slowdowns = np.random.default_rng(seed).uniform(1, SLOWEST if options.uneven else 1, len(tensor.blocks))
    settings = Settings(rank=RANK, method=options.method, seed=seed)
    earlier = None
    if options.warm_from:
        earlier = columns(Job(cut(options.warm_from, grid), settings, entry_s=ENTRY_S).run())
    job = Job(tensor, settings, earlier, entry_s=ENTRY_S, slowdowns=dict(enumerate(slowdowns.tolist())))
    job.run(math.inf)
    whole = cut(options.data, (1,) * len(grid))
    with mock.patch.object(Progress, "settled", return_value=False):
        longer = Job(whole, Settings(rank=RANK, method="sync"), columns(job), entry_s=ENTRY_S).run(PASSES)
    gains = gains_between(read(options.data), model(job), model(longer))
    return {
        "seed": seed,
        "converged": job.verdict is Verdict.CONVERGED,
        "fit": round(job.fit(), 4),
        "exchanges": round(job.exchanges),
        "overall": round(100 * gains.pop("overall"), 2),
        "worst_part": round(100 * max(gains.values()), 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--grid", required=True)
    parser.add_argument("--method", default="elastic")
    parser.add_argument("--uneven", action="store_true", help=f"workers are 1 to {SLOWEST} times as slow")
    parser.add_argument("--warm-from", type=Path, help="start from the fit of this tensor, of the same shape")
    parser.add_argument("--seeds", default="0:16", help="FIRST:END")
    options = parser.parse_args()

    runs = []
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for run in pool.imap(partial(audited, options), range(*map(int, options.seeds.split(":")))):
            print(json.dumps(run), flush=True)
            runs.append(run)
    wrong = [run for run in runs if run["overall"] > OVERALL_LIMIT or run["worst_part"] > PART_LIMIT]
    summary = {"runs": len(runs), "converged": sum(run["converged"] for run in runs)}
    summary["wrongly"] = sum(run["converged"] for run in wrong)
    summary |= {f"most_{key}": max(run[key] for run in runs) for key in ("overall", "worst_part")}
    summary |= {f"mean_{key}": round(np.mean([run[key] for run in runs]), 4) for key in ("fit", "exchanges")}
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
