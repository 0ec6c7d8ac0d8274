"""Fit against seconds for GenTen, pyttb and elastic-cp, on one input and under one scorer.

    python -m venv peers && peers/bin/pip install pygenten==0.1.5 pyttb==1.8.6 pyarrow
    taskset -c 0-7 peers/bin/python benchmarks/peers.py genten FOLDER --seconds 240
    taskset -c 0-7 peers/bin/python benchmarks/peers.py pyttb FOLDER --seconds 240
    taskset -c 0-7 peers/bin/python benchmarks/peers.py elastic-cp FOLDER --reach 0.31

GenTen's settings suit 3 million nonzeros. For Poisson on 30 million, add `--set rate=0.02 loss_eps=1e-5`.
Points go to stderr as they come, and one JSON object to stdout. A peer's seconds leave out reading, its
starting point and scoring. Those of elastic-cp are the whole command's, from launch to exported files.
"""

import argparse
import ast
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from peer_scoring import LOSSES, Model, Problem

Runs = Iterator[tuple[float, Model, dict]]
"""Seconds, the model at that time, and anything else worth recording."""

GENTEN_ADAM = {
    "sampling_type": "SemiStratified",
    "fuse": True,
    "num_samples_nonzeros_grad": 250_000,
    "num_samples_zeros_grad": 400_000,
    "num_samples_nonzeros_value": 500_000,
    "num_samples_zeros_value": 500_000,
    "epoch_iters": 40,
    "adam_beta2": 0.9,
    "loss_eps": 1e-6,
    "decay": 0.7,
    "max_fails": 30,
}
# Each rate is the best of those in journal/peers.md.
GENTEN_BY_LOSS = {
    "poisson": {"loss_function_type": "poisson", "rate": 0.01},
    "gaussian": {"loss_function_type": "gaussian", "rate": 0.03},
    "bernoulli-odds": {"loss_function_type": "bernoulli", "rate": 0.006},
}
PYTTB_APR = {"algorithm": "mu", "maxinneriters": 3, "kappa": 0}
PYTTB_POINTS = 4


def starting_point(problem: Problem, rank: int, seed: int) -> Model:
    """Noisy margins, which suit GenTen far better than its own start. For Gaussian, small random signs."""
    rng = np.random.default_rng(seed)
    if problem.loss_name == "gaussian":
        factors = [rng.normal(0, size**-0.5, (size, rank)) for size in problem.shape]
        return Model(np.full(rank, 0.1 * np.sqrt(problem.null_loss / rank)), factors)
    factors = [margin[:, None] * rng.uniform(0.1, 1, (len(margin), rank)) for margin in problem.margins()]
    return Model(np.full(rank, problem.values.sum() / rank), [factor / factor.sum(0) for factor in factors])


def run_genten(problem: Problem, args: argparse.Namespace) -> Runs:
    """GenTen has no callback and ignores its time limit, so each point is a run of a planned length."""
    os.environ.setdefault("OMP_NUM_THREADS", str(len(os.sched_getaffinity(0))))
    os.environ.setdefault("OMP_PROC_BIND", "spread")
    os.environ.setdefault("OMP_PLACES", "threads")
    import pygenten

    settings = GENTEN_ADAM | GENTEN_BY_LOSS[problem.loss_name] | dict(args.set)
    tensor = pygenten.Sptensor(problem.shape, problem.coords.astype(np.uint64), problem.values)
    start = starting_point(problem, args.rank, args.seed)

    def solve(epochs: int) -> tuple[float, Model, list[float]]:
        # Names such as SemiStratified stand for pygenten's constants.
        options = {name: getattr(pygenten, str(value), value) for name, value in settings.items()}
        options |= {"rank": args.rank, "seed": args.seed, "gcp_seed": args.seed, "printitn": 0}
        guess = pygenten.Ktensor(start.weights.copy(), [factor.copy() for factor in start.factors])
        began = time.perf_counter()
        found, _, history = pygenten.gcp_sgd(tensor, init=guess, maxiters=epochs, **options)
        seconds = time.perf_counter() - began
        model = Model(np.array(found.weights), [np.array(factor) for factor in found.factor_matrices])
        return seconds, model, [history.getEntry(epoch).cum_time for epoch in range(history.size())]

    plan = args.epochs
    if not plan:
        seconds, _, clock = solve(2)
        epoch_seconds = np.diff(clock).min()  # If the epochs vary, GenTen gets more time, not less.
        setup_seconds = seconds - (clock[-1] - clock[0])
        plan = [max(1, round((budget - setup_seconds) / epoch_seconds)) for budget in args.seconds]
    for epochs in plan:
        seconds, model, clock = solve(epochs)
        yield seconds, model, {"epochs": len(clock) - 1, "settings": settings}


def run_pyttb(problem: Problem, args: argparse.Namespace) -> Runs:
    """CP-APR on one core. It finishes the outer iteration in which its time runs out."""
    import pyttb

    settings = PYTTB_APR | dict(args.set)
    np.random.seed(args.seed)  # pyttb draws its start from the global generator.
    tensor = pyttb.sptensor(problem.coords, problem.values[:, None], problem.shape)
    found, seconds = "random", 0.0
    for deadline in np.linspace(0, max(args.seconds), PYTTB_POINTS + 1)[1:]:
        if seconds < deadline:
            began = time.perf_counter()
            found, _, _ = pyttb.cp_apr(
                tensor, args.rank, init=found, stoptime=deadline - seconds, printitn=0, **settings
            )
            seconds += time.perf_counter() - began
            yield seconds, Model(found.weights, found.factor_matrices), {"settings": settings}


def run_elastic_cp(problem: Problem, args: argparse.Namespace) -> Runs:
    """One run to convergence, then, with --reach, a bisection for the least --time-limit that reaches it."""

    def solve(limit: float | None) -> tuple[float, Model, dict]:
        with tempfile.TemporaryDirectory() as scratch:
            out = Path(scratch, "result")
            command = [args.command, "fit", args.folder, "--out", out, "--rank", args.rank]
            command += ["--loss", args.loss, "--seed", args.seed, *(["--time-limit", limit] if limit else [])]
            began = time.perf_counter()
            ended = subprocess.run(list(map(str, command)), capture_output=True, text=True)
            seconds = time.perf_counter() - began
            if ended.returncode not in (0, 3):
                sys.exit(f"elastic-cp ended with status {ended.returncode}:\n{ended.stderr}")
            result = json.loads((out / "result.json").read_text())
            details = {"time_limit": limit, "converged": result["converged"], "reported_fit": result["fit"]}
            return seconds, problem.read_export(out, result["weights"]), details

    seconds, model, details = solve(None)
    yield seconds, model, details
    if args.reach is None or problem.score(model)["fit"] < args.reach:
        return
    too_short, long_enough = 0.0, seconds
    for _ in range(args.bisections):
        limit = (too_short + long_enough) / 2
        seconds, model, details = solve(limit)
        yield seconds, model, details
        if problem.score(model)["fit"] >= args.reach:
            long_enough = limit
        else:
            too_short = limit


SOLVERS = {"genten": run_genten, "pyttb": run_pyttb, "elastic-cp": run_elastic_cp}


def setting(text: str) -> tuple[str, object]:
    name, value = text.split("=", 1)
    return name, value if value.isalpha() and value not in ("True", "False") else ast.literal_eval(value)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("solver", choices=SOLVERS)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--loss", choices=LOSSES, default="poisson")
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, nargs="+", default=[240], help="peers: time budgets")
    parser.add_argument("--epochs", type=int, nargs="+", help="genten: budgets in epochs instead, for tuning")
    parser.add_argument("--set", type=setting, nargs="+", default=[], help="peers: NAME=VALUE overrides")
    parser.add_argument("--reach", type=float, help="also report the seconds to this fit")
    parser.add_argument("--bisections", type=int, default=5, help="elastic-cp: runs to spend on --reach")
    parser.add_argument("--command", default="elastic-cp", help="elastic-cp: the program to run")
    args = parser.parse_args()
    if args.solver == "pyttb" and args.loss != "poisson":
        parser.error("pyttb's CP-APR fits only the Poisson loss")

    # GenTen's C++ prints to stdout whatever it is told.
    output = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    cores = len(os.sched_getaffinity(0))  # Before OpenMP pins this thread.
    problem = Problem(args.folder, args.loss)
    curve = []
    for seconds, model, details in SOLVERS[args.solver](problem, args):
        curve.append({"seconds": round(seconds, 3), **problem.score(model), **details})
        print(f"{seconds:8.2f} s  fit {curve[-1]['fit']:.5f}", file=sys.stderr, flush=True)
    report = {
        "solver": args.solver,
        "input": args.folder.name,
        "shape": problem.shape,
        "nnz": len(problem.values),
        "loss_name": args.loss,
        "rank": args.rank,
        "seed": args.seed,
        "cores": cores,
        "best_fit": max(point["fit"] for point in curve),
        "curve": sorted(curve, key=lambda point: point["seconds"]),
    }
    if args.reach is not None:
        reached = (point["seconds"] for point in curve if point["fit"] >= args.reach)
        report |= {"reach": args.reach, "seconds_to_reach": min(reached, default=None)}
    print(json.dumps(report), file=output, flush=True)


if __name__ == "__main__":
    main()
