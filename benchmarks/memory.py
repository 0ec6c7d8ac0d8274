"""Compares the memory that `inspect` promises with the measured peak of a whole `fit`, on several shapes.

    python benchmarks/memory.py FOLDER [CASE ...] [--seconds 60]

The inputs are written to FOLDER if they are not there. Each fit is stopped after that many seconds, which
must be enough to reach its late stages, where the peak is. The estimate should be between 1 and 1.5 times the
peak; the exit status is 1 if some case's is not.
"""

import argparse
import subprocess
import sys
from pathlib import Path

from job import timed_fit

import elastic_cp
from elastic_cp.client.api.cluster_size import nodes_for

CASES = {
    "few-trips": ("few-trips", 10_000_000, 32, "poisson"),
    "few-trips-rank-8": ("few-trips", 10_000_000, 8, "poisson"),
    "few-trips-gaussian": ("few-trips", 3_000_000, 16, "gaussian"),
    "commuters": ("commuters", 30_000_000, 32, "poisson"),
    "small": ("commuters", 300_000, 8, "poisson"),
    "three-large": ("three-large", 3_000_000, 128, "poisson"),
    "three-large-gaussian": ("three-large", 3_000_000, 48, "gaussian"),
    "three-large-beta": ("three-large", 3_000_000, 48, "beta"),
    "afresh": ("three-large", 1_900_000, 128, "poisson"),
    "afresh-beta": ("three-large", 480_000, 48, "beta"),
    "signed": ("signed", 20_000_000, 16, "gaussian"),
    "binary": ("binary", 10_000_000, 16, "bernoulli-odds"),
    **{
        f"visits-{loss}": ("visits", 4_000_000, 48, loss)
        for loss in ("poisson-log", "huber", "negative-binomial", "beta")
    },
    "few-trips-poisson-log": ("few-trips", 3_000_000, 16, "poisson-log"),
    "three-large-poisson-log": ("three-large", 3_000_000, 48, "poisson-log"),
    "three-large-huber": ("three-large", 3_000_000, 48, "huber"),
    "binary-logit": ("binary", 10_000_000, 16, "bernoulli-logit"),
    "positive-gamma": ("positive", 5_000_000, 16, "gamma"),
    "positive-rayleigh": ("positive", 5_000_000, 32, "rayleigh"),
    **{
        f"heavy-label-{loss}": ("heavy-label", 6_000_000, 24, loss)
        for loss in ("poisson", "poisson-log", "gaussian", "negative-binomial")
    },
    "long-last-huber": ("long-last", 2_000_000, 40, "huber"),
    "long-last-poisson-log": ("long-last", 2_000_000, 40, "poisson-log"),
    "wide-two-huber": ("wide-two", 2_000_000, 16, "huber"),
    "wide-two-beta": ("wide-two", 2_000_000, 16, "beta"),
    "wide-two-poisson-log": ("wide-two", 2_000_000, 16, "poisson-log"),
    "taps": ("taps", 20_000_000, 32, "poisson"),
}
"""The kind of tensor, its rows, the rank and the loss."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--seconds", type=int, default=60)
    args = parser.parse_args()
    ratios = []
    for name in args.cases:
        kind, rows, rank, loss = CASES[name]
        if not (data := args.folder / f"{kind}-{rows}").exists():
            writer = [sys.executable, Path(__file__).with_name("tensors.py"), kind, data, "--rows", str(rows)]
            subprocess.run(writer, check=True, stdout=subprocess.DEVNULL)
        modes = {"modes": ("card", "station", "time:hour-of-week", "fare")} if kind == "taps" else {}
        options = ["--rank", str(rank), "--loss", loss, "--time-limit", str(args.seconds)]
        options += [word for names in modes.values() for word in ("--modes", ",".join(names))]
        found = elastic_cp.inspect(data, rank, loss=loss, **modes)
        fit = timed_fit(data, options, verify=False, scratch=args.folder, sample_s=0.02)
        peak_gb, end = fit["peak_gb"], "converged" if fit["converged"] else "stopped"
        ratios.append(found.memory_bytes / 1e9 / peak_gb)
        shape = " x ".join(str(mode.size) for mode in found.modes)
        print(
            f"{name:22} {shape:30} {found.rows:>9} rows, {nodes_for([str(data)], None)} nodes: "
            f"estimate {found.memory_bytes / 1e9:.2f} GB, peak {peak_gb:.2f} GB, "
            f"ratio {ratios[-1]:.2f}, {end} after {fit['seconds']:.1f} s",
            flush=True,
        )
    sys.exit(not all(1 <= ratio <= 1.5 for ratio in ratios))


if __name__ == "__main__":
    main()
