"""Counts the Gaussian fits that end tangled, or with much left to gain, over many seeds in one process.

    python -m experiments.gaussian_tangles DATA FIRST_SEED SEEDS [--audit-all] [--rank R] [--grid 3x4x1]
        [--method M] [--loss L] [--no-handover]

Without `--audit-all`, only the tangled fits are audited.
"""

import argparse
import json
import math
from pathlib import Path

import numpy as np

from benchmarks.every_loss import RANK, Model, Problem, audit
from elastic_cp.model.general import sparing
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned

BLOCKS = 6
TANGLED_COSINE = 0.05


def largest_cosine(factors: list[np.ndarray]) -> float:
    units = [rows / np.linalg.norm(rows, axis=0) for rows in factors]
    return float(np.abs(np.triu(np.prod([rows.T @ rows for rows in units], axis=0), 1)).max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seeds", type=int)
    parser.add_argument("--audit-all", action="store_true")
    parser.add_argument("--rank", type=int, default=RANK)
    parser.add_argument("--grid", type=lambda text: [int(layers) for layers in text.split("x")])
    parser.add_argument("--method", default="elastic")
    parser.add_argument("--loss", default="gaussian")
    parser.add_argument("--no-handover", action="store_true", help="no component is alike enough to inherit")
    args = parser.parse_args()
    if args.no_handover:
        sparing.ALIKE = 2.0
    problem = Problem(args.data, args.loss)
    grid = args.grid or [BLOCKS] + [1] * (len(problem.shape) - 1)
    tensor = Partitioned(problem.coords, problem.values, problem.shape, grid)
    for seed in range(args.first_seed, args.first_seed + args.seeds):
        settings = Settings(rank=args.rank, loss=args.loss, seed=seed, method=args.method)
        job = Job(tensor, settings, entry_s=4e-8, exchange_s=0.005).run(math.inf)
        factors = [rows.astype(np.float64) for rows in job.factors()]
        line = {"seed": seed, "verdict": job.verdict.name, "fit": job.fit(), "exchanges": job.exchanges}
        line["passes"] = job.passes
        line["cosine"] = largest_cosine(factors)
        if args.audit_all or line["cosine"] > TANGLED_COSINE:
            line["gain_percent"] = audit(problem, Model(np.ones(args.rank), factors))
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
