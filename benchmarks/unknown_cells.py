"""Unknown cells: the bias and the time of declared outages, and hidden station-days beside pyttb.

    python benchmarks/unknown_cells.py outages WORK [--riders N] [--weeks N] [--seed N]
    python benchmarks/unknown_cells.py hidden WORK --table COUNTS.parquet [--rank N] [--seed N]

The table has the columns station, day, slot and count, with labels from 0.
"""

import argparse
import contextlib
import io
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd

import elastic_cp


def timed_fit(data: Path, out: Path, *options: object) -> tuple[elastic_cp.Result, float]:
    """The seconds are the whole command's."""
    command = [sys.executable, "-m", "elastic_cp", "fit", data, "--out", out, "--overwrite", *options]
    began = time.monotonic()
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    seconds = time.monotonic() - began
    return elastic_cp.Result(out), seconds


def outages(given: argparse.Namespace) -> None:
    """Against the stations' taps in the same weeks without outages."""
    for name, share in (("whole", 0.0), ("dark", 0.03)):
        if not (given.work / name).exists():
            elastic_cp.generate_raw(
                given.work / name, given.riders, weeks=given.weeks, outages=share, seed=given.seed
            )
    true, seen = (
        pd.read_parquet(files, columns=["station"]).station.value_counts().rename(str)
        for files in (sorted((given.work / name).glob("*.parquet")) for name in ("whole", "dark"))
    )
    listed = given.work / "dark" / "_outages.csv"
    hit = pd.read_csv(listed).station.value_counts().index[: len(true) // 30].intersection(seen.index)
    common = "--modes", "card,station,time:hour-of-week,fare", "--rank", given.rank or 32
    for _ in range(given.repeats):
        for name, options in (("as zeros", ()), ("declared", ("--unknown", listed))):
            result, seconds = timed_fit(given.work / "dark", given.work / "result", *common, *options)
            sums = pd.Series(result.matrix("station") @ result.weights, result.labels("station").to_pylist())
            print(
                f"{name}: {seconds:.2f} s, {result.summary.exchanges:.0f} exchanges; "
                f"all stations {sums.sum() / true.sum() - 1:+.2%}, "
                f"the darkest thirtieth {sums[hit].sum() / true[hit].sum() - 1:+.2%}"
            )


def hidden(given: argparse.Namespace) -> None:
    """40% of the station-days. The error is over the hidden cells that are not zero."""
    rows, modes, rank = pd.read_parquet(given.table), ["station", "day", "slot"], given.rank or 30
    x = np.zeros(rows[modes].max() + 1)
    x[rows.station, rows.day, rows.slot] = rows["count"]
    is_hidden = np.random.default_rng(given.seed).random(x.shape[:2]) < 0.4
    rows[~is_hidden[rows.station, rows.day]].to_parquet(seen := given.work / "seen.parquet", index=False)
    pd.DataFrame(np.argwhere(is_hidden), columns=modes[:2]).to_csv(given.work / "hidden.csv", index=False)

    def show(name: str, m: np.ndarray, seconds: float) -> None:
        scored = is_hidden[..., None] & (x > 0)
        errors, loss = (m - x)[scored], (m - x * np.log(m + 1e-10))[~is_hidden].sum()
        mape, rmse = np.mean(abs(errors) / x[scored]), np.sqrt(np.mean(errors**2))
        print(f"{name}: {seconds:.2f} s, MAPE {mape:.4f}, RMSE {rmse:.1f}, loss {loss:.0f}", flush=True)

    for seed in range(given.repeats):
        options = "--rank", rank, "--seed", seed, "--unknown", given.work / "hidden.csv"
        result, seconds = timed_fit(seen, given.work / "result", *options)
        factors = [result.matrix(mode)[np.argsort(result.labels(mode).to_numpy())] for mode in modes]
        model = np.einsum("r,ir,jr,kr->ijk", result.weights, *factors)
        show(f"elastic-cp, {result.summary.exchanges:.0f} exchanges", model, seconds)
    for seed in range(given.repeats * (not given.alone)):
        show("pyttb", *by_pyttb(x, ~is_hidden[..., None] * np.ones(x.shape), rank, seed))


def by_pyttb(x: np.ndarray, weights: np.ndarray, rank: int, seed: int) -> tuple[np.ndarray, float]:
    """`gcp_opt` with L-BFGS-B and its defaults. Only that call is timed."""
    import pyttb
    from pyttb.gcp.handles import Objectives
    from pyttb.gcp.optimizers import LBFGSB

    np.random.seed(seed)
    began = time.monotonic()
    with contextlib.redirect_stdout(io.StringIO()):
        found = pyttb.gcp_opt(
            pyttb.tensor(x * weights), rank, Objectives.POISSON, LBFGSB(), mask=pyttb.tensor(weights)
        )
    seconds = time.monotonic() - began
    return found[0].full().data, seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["outages", "hidden"])
    parser.add_argument("work", type=Path)
    parser.add_argument("--table", type=Path)
    parser.add_argument("--alone", action="store_true", help="without pyttb")
    for flag, default in (("riders", 200_000), ("weeks", 8), ("rank", 0), ("seed", 0), ("repeats", 3)):
        parser.add_argument(f"--{flag}", type=int, default=default)
    arguments = parser.parse_args()
    arguments.work.mkdir(parents=True, exist_ok=True)
    (outages if arguments.case == "outages" else hidden)(arguments)
