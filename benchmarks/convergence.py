"""Measures what docs/convergence.md reports: Poisson fits on local clusters, with default settings.

    python benchmarks/convergence.py DATA CASE ... [--seeds 3] [--only TEXT]

Tensors are made in DATA when they are first needed. Each run adds a line to DATA/runs.jsonl, and each row of
a case prints its runs' medians and ranges. `audit` also takes any DATA/extra/NAME: a folder of Parquet files
with a column for each mode, and then the counts.
"""

import argparse
import json
import os
import statistics
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import tensors
from audit import audit
from peer_scoring import Problem
from rig import Rig, Running
from scipy.optimize import linear_sum_assignment

from elastic_cp import Result
from elastic_cp.synthetic.generate import generate
from elastic_cp.synthetic.hard_weeks import CHANGES
from elastic_cp.synthetic.standin import PATTERNS, StandIn

SEED = 711
"""Of the tensors. Nothing was tuned on it, and nothing should be."""
RIDERS, STATIONS, ROWS = 40_000, 1200, 3_000_000
LARGE = 500_000, 12_000
CORES = len(os.sched_getaffinity(0))
HARD = {"kind": "neighbourhoods"}
GENERATED = {
    "stand-in": {},
    "stand-in-next": {"week": 1},
    "hard": HARD,
    "large": HARD,
    "hard-next": HARD | {"week": 1},
    **{change: HARD | {"week": 1, "changes": [change]} for change in CHANGES},
}
CONTENDERS = {
    "elastic": {},
    "pull 0": {"pull": 0.0},
    "average": {"method": "average"},
    "sync": {"method": "sync"},
    "allreduce": {"method": "sync", "batch": 256, "time_limit": 12},
    "tied": {"method": "tied", "time_limit": 10},
}
EQUAL = Rig(16, same_start=True)
STRAGGLERS = Rig(20, slowdown=2, slow_tenth=20, same_start=True)
TEN = Rig(10, counted=True, slowdown=3, same_start=True)
"""Slowed, so that three cores serve them all."""
THIN = 100, 40
FIXED = {"grid": [10, 1, 1, 1]}
"""A given grid keeps the work from moving to faster nodes."""
CONDITIONS = {
    "equal": (TEN, "large", {}),
    "straggler": (replace(TEN, slow_tenth=10), "large", FIXED),
    "skew": (
        Rig(128, counted=True, slowdown=16, same_start=True),
        "stand-in",
        {"grid": [8, 16, 1, 1], "partition": "ranges"},
    ),
    "links": (replace(TEN, mbit_s=100), "large", {}),
    "sites": (replace(TEN, sites=THIN), "large", {}),
    "sites and slow": (replace(TEN, sites=THIN, slow_tenth=10), "large", FIXED),
    "sites and moving": (replace(TEN, sites=THIN, slow_tenth=10), "large", {}),
}


class Bench:
    def __init__(self, folder: Path, seeds: range, only: str) -> None:
        self.folder, self.seeds, self._only = folder, seeds, only

    def wants(self, row: str) -> bool:
        return any(text in row for text in self._only.split("|"))

    def tensor(self, name: str) -> Path:
        path = self.folder / name
        if path.exists():
            return path
        if name in GENERATED:
            generate(path, *LARGE if name == "large" else (RIDERS, STATIONS), seed=SEED, **GENERATED[name])
        else:
            path.mkdir()
            tensors.write_tensor(tensors.IN_MEMORY[name](ROWS, SEED), path)
        return path

    def out(self, row: str, seed: int) -> Path:
        return self.folder / "results" / f"{row.replace('/', '-')}, {seed}"

    def fits(self, running: Running, row: str, tensor: str, **options) -> list[dict]:
        return [self.fit(running, row, tensor, seed, **options) for seed in self.seeds]

    def fit(self, running: Running, row: str, tensor: str, seed: int, **options) -> dict:
        self.out(row, seed).parent.mkdir(exist_ok=True)
        run = running.fit(
            options.pop("dataset", None) or self.tensor(tensor), self.out(row, seed), seed=seed, **options
        )
        return {"row": row, "tensor": tensor, "seed": seed, **run}

    def audited(self, runs: list[dict]) -> list[dict]:
        problem = Problem(self.tensor(runs[0]["tensor"]), "poisson")

        def with_gains(run: dict) -> dict:
            out = self.out(run["row"], run["seed"])
            return run | audit(problem, problem.read_export(out, Result(out).weights))

        with ThreadPoolExecutor(CORES) as pool:
            return list(pool.map(with_gains, runs))

    def report(self, runs: list[dict]) -> None:
        with (self.folder / "runs.jsonl").open("a") as file:
            file.writelines(json.dumps(run) + "\n" for run in runs)
        for row in dict.fromkeys(run["row"] for run in runs):
            same = [run for run in runs if run["row"] == row]
            columns = {key: [run[key] for run in same] for key in same[0] if isinstance(same[0][key], float)}
            print(f"{row}: {sum(run['converged'] for run in same)} of {len(same)} converged;", end="")
            columns["barriers"] = [run["barriers"] for run in same]
            for key, values in columns.items():
                print(
                    f" {key} {statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})", end=""
                )
            print(flush=True)


def audits(bench: Bench) -> None:
    """`sync` from the same start is the reference of a shortfall. For the grid it is that of `hard`."""
    extra = [f"extra/{path.name}" for path in sorted(bench.folder.glob("extra/*"))]
    kinds = ["stand-in", "hard", "commuters", "heavy-label", "three-large", "few-trips", *extra]
    rows = {name: (EQUAL, name, {}) for name in kinds} | {
        "stragglers": (STRAGGLERS, "hard", {}),
        "grid": (EQUAL, "hard", {"grid": [64, 8, 1, 1]}),
        "rank 256": (Rig(CORES, same_start=True), "hard", {"rank": 256}),
    }
    for row, (rig, tensor, options) in rows.items():
        if bench.wants(row):
            with rig.running(bench.folder) as running:
                runs = bench.fits(running, row, tensor, **options)
                if row == tensor or "rank" in options:
                    bench.report(bench.fits(running, f"{row}, sync", tensor, method="sync", **options))
            bench.report(bench.audited(runs))


def planted(bench: Bench) -> None:
    """`cosine` is the least, over planted components and shared modes, after the best matching."""
    standin, draws = StandIn(RIDERS, STATIONS, SEED), np.random.default_rng(0)
    patterns = np.repeat(np.arange(PATTERNS, dtype=np.int32), 100_000)
    stations = np.zeros((STATIONS, PATTERNS))
    np.add.at(stations, (standin._station_lottery.draw(patterns, draws), patterns), 1)
    truths = {
        "stand-in": {"station": stations},
        "skewed-few-trips": _few_trips(bench.folder / "skewed-few-trips"),
    }
    with Rig(CORES).running(bench.folder) as running:
        for name, truth in truths.items():
            if bench.wants(name):
                runs = bench.fits(running, f"planted {name}", name, rank=truth["station"].shape[1])
                outs = (Result(bench.out(run["row"], run["seed"])) for run in runs)
                bench.report([run | _matched(out, truth) for run, out in zip(runs, outs, strict=True)])


def _few_trips(path: Path) -> dict[str, np.ndarray]:
    """Ten equal components, and 10 million trips by 3 million riders, of whom a few are busy."""
    rng = np.random.default_rng(SEED)
    sizes = {"rider": 3_000_000, "station": 500, "hour": 168}
    truth = {mode: rng.gamma(0.3, 1, (size, 10)) + 1e-12 for mode, size in sizes.items()}
    truth["rider"] *= (rng.permutation(sizes["rider"]) + 1.0)[:, None] ** -0.3
    if not path.exists():
        path.mkdir()
        trips = {
            mode: np.concatenate([rng.choice(len(rows), 1_000_000, p=each / each.sum()) for each in rows.T])
            for mode, rows in truth.items()
        }
        tensors.write_tensor(tensors.summed(trips), path)
    del truth["rider"]
    return truth


def _matched(result: Result, truth: dict[str, np.ndarray]) -> dict[str, float]:
    def unit(rows: np.ndarray) -> np.ndarray:
        return rows / np.linalg.norm(rows, axis=0)

    by_mode = [
        unit(rows[result.labels(mode).to_numpy()]).T @ unit(result.matrix(mode))
        for mode, rows in truth.items()
    ]
    cosines = np.min(by_mode, axis=0)
    return {"cosine": float(cosines[linear_sum_assignment(cosines, maximize=True)].min())}


def warm(bench: Bench) -> None:
    weeks = {"stand-in-next": "stand-in", **dict.fromkeys(["hard-next", *CHANGES], "hard")}
    weeks = {tensor: before for tensor, before in weeks.items() if bench.wants(tensor)}
    with Rig(16).running(bench.folder) as running:
        for before in set(weeks.values()):
            bench.fits(running, f"last {before}", before)
        for tensor, before in weeks.items():
            bench.report(bench.fits(running, f"{tensor}, cold", tensor))
            runs = [
                bench.fit(
                    running, f"{tensor}, warm", tensor, seed, warm_start=bench.out(f"last {before}", seed)
                )
                for seed in bench.seeds
            ]
            bench.report(bench.audited([run | {"marked": float(len(run["changed"]))} for run in runs]))


def methods(bench: Bench) -> None:
    """The methods take turns, so that a change in the machine's load touches all."""
    for condition, (rig, tensor, options) in CONDITIONS.items():
        rows = {f"{condition}, {name}": each | options for name, each in CONTENDERS.items()}
        if rows := {row: each for row, each in rows.items() if bench.wants(row)}:
            with rig.running(bench.folder) as running:
                if dataset := running.cluster.dataset(tensor) if tensor == "large" else None:
                    dataset.add(bench.tensor(tensor))
                bench.report(
                    [
                        bench.fit(running, row, tensor, seed, dataset=dataset, **each)
                        for seed in bench.seeds
                        for row, each in rows.items()
                    ]
                )


def long_period(bench: Bench) -> None:
    with Rig(512).running(bench.folder) as running:
        for row, options in {"long period": {}, "long period, pull 0": {"pull": 0.0}}.items():
            if bench.wants(row):
                options |= {"grid": [512, 1, 1, 1], "period": 1000, "batch": 256, "time_limit": 100}
                bench.report(bench.fits(running, row, "hard", **options))


def slow_node(bench: Bench) -> None:
    """Every node is capped, so that the cores which the others leave idle cannot help the slow one."""
    part, runs = 0.85 * CORES / 32, []
    for seed in bench.seeds:
        for row, slow in {"no slow node": None, "slow node": seed * 11 % 32}.items():
            cores = tuple(part / 5 if node == slow else part for node in range(32))
            with Rig(32, cores=cores).running(bench.folder) as running:
                runs.append(bench.fit(running, row, "hard", seed))
    bench.report(runs)


CASES = {
    "audit": audits,
    "planted": planted,
    "warm": warm,
    "long-period": long_period,
    "slow-node": slow_node,
    "methods": methods,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--only", default="", help="the rows whose names have this text, or one of A|B")
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    for name, case in CASES.items():
        if name in args.cases:
            case(Bench(args.data.absolute(), range(args.first_seed, args.first_seed + args.seeds), args.only))


if __name__ == "__main__":
    main()
