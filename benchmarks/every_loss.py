"""Times every loss but Poisson on data that suits it, and audits the job's claim to have converged.

    python benchmarks/every_loss.py DATA [LOSS ...] [--kind KIND] [--seeds N] [--audit] [-- OPTIONS OF FIT]

DATA holds the folders `KIND`, from `python benchmarks/tensors.py KIND DATA/KIND --rows 1000000`.
The audit takes 200 passes of `sync` from all of the exported rows, and sums both models over every cell.
It runs on one core, for up to ten minutes a fit.
"""

import argparse
import json
import math
import subprocess
import tempfile
import time
from functools import partial, reduce
from pathlib import Path

import numpy as np
from audit import gains_by_group
from job import COMMAND, parse_arguments
from peer_scoring import Model, Problem

from elastic_cp.model import problem as product
from elastic_cp.model.block import Block
from elastic_cp.model.exchange import Plan
from elastic_cp.model.losses import Loss, loss_named
from elastic_cp.model.scoring.zeros import ZERO
from elastic_cp.model.solvers.steps import LEAST_STEP
from elastic_cp.model.training.general import GeneralReplica
from elastic_cp.model.training.groups import needs_confirming

KINDS = {
    "gaussian": "signed",
    "huber": "signed",
    "bernoulli-odds": "binary",
    "bernoulli-logit": "binary",
    "negative-binomial": "visits",
    "beta": "visits",
    "poisson-log": "visits",
    "gamma": "positive",
    "rayleigh": "positive",
}
RANK = 32
FURTHER_PASSES = 200
MOMENTUM = 0.9
CELLS_AT_ONCE = 1 << 16


def slice_losses(problem: Problem, loss: Loss, model: Model, link=lambda m: m) -> np.ndarray:
    """Exact. The slices are those of the first mode."""
    rows, *others = model.factors
    m = link(model.at(problem.coords))
    if loss.positive:
        return np.bincount(problem.coords[:, 0], loss.value(problem.values, m))
    present = np.bincount(problem.coords[:, 0], loss.value(problem.values, m) - loss.value(ZERO, m))
    if loss.name == "gaussian":
        gram = np.outer(model.weights, model.weights) * np.prod([each.T @ each for each in others], axis=0)
        return present + np.einsum("ij,ij->i", rows @ gram, rows)
    rank = len(model.weights)
    across = reduce(lambda a, b: (a[:, None] * b).reshape(-1, rank), others, model.weights[None])
    runs = np.array_split(rows, math.ceil(len(rows) / max(8, CELLS_AT_ONCE // len(across))))
    return present + np.concatenate([loss.value(ZERO, link(run @ across.T)).sum(axis=1) for run in runs])


def continued(problem: Problem, model: Model, momentum: float = MOMENTUM) -> Model:
    """On one block in this process, where no rule stops the passes and the long mode keeps its rows.

    A small tensor's passes are thorough, since the noise of their own draws would pass for a group's gain.
    """
    sizes, rank = np.abs(problem.values), len(model.weights)
    margins = [np.bincount(indices, sizes) for indices in problem.coords.T]
    starts = np.concatenate([[0], np.cumsum(np.bincount(problem.coords[:, 0]))])
    block = Block(problem.shape, 0, starts, problem.coords[:, 1:].astype(np.uint32), problem.values)
    fitted = product.Problem(
        settings=product.Settings(rank=rank, loss=problem.loss_name, method="sync"),
        shape=problem.shape,
        grid=(1,) * len(margins),
        slice_mode=0,
        totals=product.Totals(len(sizes), problem.values.sum(), sizes.sum(), sizes @ sizes, sizes.max()),
    )
    replica = GeneralReplica(fitted, 0, block, margins)
    factors = [rows.astype(np.float32) for rows in (model.factors[0] * model.weights, *model.factors[1:])]
    plain = partial(Plan, step=LEAST_STEP, progress_estimate=False, thorough=needs_confirming(fitted))
    for plan in (*[plain(momentum=momentum)] * FURTHER_PASSES, plain(refit=True)):
        proposals, _ = replica.train(plan, factors, lambda: False)
        factors = [rows if new is None else new.rows for rows, new in zip(factors, proposals, strict=True)]
    return Model(np.ones(rank), [rows.astype(np.float64) for rows in factors])


def null_losses(problem: Problem, loss: Loss) -> np.ndarray:
    total = np.abs(problem.values).sum()
    margins = [np.bincount(indices, np.abs(problem.values)) / total for indices in problem.coords.T]
    means = Model(np.array([0.0 if loss.signed else total]), [margin[:, None] for margin in margins])
    return slice_losses(problem, loss, means, loss.model_for)


def audit(problem: Problem, model: Model) -> dict[str, float]:
    loss = loss_named(problem.loss_name)
    null, activity = null_losses(problem, loss), np.bincount(problem.coords[:, 0], np.abs(problem.values))
    before, after = (slice_losses(problem, loss, each) for each in (model, continued(problem, model)))
    return {
        name: round(100 * gain, 2) for name, gain in gains_by_group(null, before, after, activity).items()
    }


def measure(data: Path, loss: str, options: list[str], audited: bool) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        out, began = Path(folder, "result"), time.perf_counter()
        command = [*COMMAND, "fit", data, "--rank", str(RANK), "--loss", loss, "--out", out, *options]
        fit = subprocess.run(command, capture_output=True, text=True)
        seconds = time.perf_counter() - began
        if fit.returncode not in (0, 3):
            raise SystemExit(f"the fit ended with status {fit.returncode}:\n{fit.stderr[-2000:]}")
        result = json.loads((out / "result.json").read_text())
        line = {"seconds": round(seconds, 1), "fit": round(result["fit"], 4)}
        line |= {"converged": result["converged"], "exchanges": round(result["exchanges"])}
        if audited:
            problem = Problem(data, loss)
            line["gain_percent"] = audit(problem, problem.read_export(out, result["weights"]))
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("losses", nargs="*", help=f"of {', '.join(KINDS)}")
    parser.add_argument("--kind", help="in place of the one that suits the loss")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--audit", action="store_true")
    args, options = parse_arguments(parser)
    for loss in args.losses or KINDS:
        data = args.data / (args.kind or KINDS[loss.partition(":")[0]])
        for seed in range(args.seeds):
            line = measure(data, loss, ["--seed", str(seed), *options], args.audit)
            print(json.dumps({"loss": loss, "seed": seed, **line}), flush=True)


if __name__ == "__main__":
    main()
