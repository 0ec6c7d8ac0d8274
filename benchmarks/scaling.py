"""Strong and weak scaling on one machine, from whole verified fits of the stand-in.

    python benchmarks/scaling.py measure FOLDER [--cores 1 2 4 8 16 32] [--seed N] >> runs.csv
    python benchmarks/scaling.py plot runs.csv scaling.svg

The inputs are generated into FOLDER, and kept for the next time. The plot shows medians and ranges.
"""

import argparse
import csv
import os
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from job import COMMAND, timed_fit

import elastic_cp

STATIONS = 1200
DATA_SEED = 7
COLUMNS = ("kind", "cores", "nnz", "seconds", "train_seconds", "exchanges", "fit")
TITLES = {"strong": "Strong scaling: {:.0f} million nonzeros", "weak": "Weak scaling: {:.1f} million a core"}


def stand_in(folder: Path, riders: int) -> Path:
    data = folder / f"riders-{riders}"
    if not data.exists():
        elastic_cp.generate(data, riders, STATIONS, seed=DATA_SEED)
    return data


def measure(args: argparse.Namespace) -> None:
    allowed = sorted(os.sched_getaffinity(0))
    if max(args.cores) > len(allowed):
        sys.exit(f"only {len(allowed)} cores are at hand")
    for cores in args.cores:
        for kind, riders in (("strong", args.riders), ("weak", cores * args.riders_a_core)):
            pinned = ["taskset", "-c", ",".join(map(str, allowed[:cores])), *COMMAND]
            data = stand_in(args.folder, riders)
            run = timed_fit(data, ["--seed", str(args.seed)], command=pinned)
            if not run["converged"]:
                sys.exit(f"the fit of {data} on {cores} cores did not converge")
            times = run["seconds"], run["phases"]["train"]
            print(kind, cores, run["nnz"], *times, round(run["exchanges"]), round(run["fit"], 4), sep=",")


def plot(args: argparse.Namespace) -> None:
    import matplotlib.pyplot as plt

    runs = {kind: defaultdict(list) for kind in TITLES}
    with args.runs.open() as lines:
        for run in csv.DictReader(lines, COLUMNS):
            runs[run["kind"]][int(run["cores"])].append(run)
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(1, 2, figsize=(9, 3.6), layout="constrained")
    for panel, (kind, by_cores) in zip(panels, runs.items(), strict=True):
        cores = sorted(by_cores)
        for column, label in (("train_seconds", "training alone"), ("seconds", "whole command")):
            times = [[float(run[column]) for run in by_cores[count]] for count in cores]
            medians = list(map(statistics.median, times))
            panel.plot(cores, medians, "o-", label=label)
            panel.fill_between(cores, list(map(min, times)), list(map(max, times)), alpha=0.2)
        ideal = [medians[0] * (cores[0] / count if kind == "strong" else 1) for count in cores]
        panel.plot(cores, ideal, ":", color="grey", label="ideal")
        millions = int(by_cores[cores[0]][0]["nnz"]) / 1e6 / (cores[0] if kind == "weak" else 1)
        panel.set(title=TITLES[kind].format(millions), xlabel="cores", ylabel="seconds", xscale="log")
        panel.set_xticks(cores, list(map(str, cores)))
        if kind == "strong":
            panel.set_yscale("log", base=2)
            panel.yaxis.set_major_formatter("{x:g}")
        else:
            panel.set_ylim(bottom=0)
        panel.minorticks_off()
        panel.legend()
    figure.savefig(args.picture, metadata={"Date": None} if args.picture.suffix == ".svg" else None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    actions = parser.add_subparsers(required=True)
    measuring = actions.add_parser("measure")
    measuring.add_argument("folder", type=Path)
    measuring.add_argument("--cores", type=int, nargs="+", default=[1, 2, 4, 8, 16, 32])
    measuring.add_argument("--riders", type=int, default=400_000, help="for strong scaling")
    measuring.add_argument("--riders-a-core", type=int, default=50_000, help="for weak scaling")
    measuring.add_argument("--seed", type=int, default=0)
    measuring.set_defaults(action=measure)
    plotting = actions.add_parser("plot")
    plotting.add_argument("runs", type=Path)
    plotting.add_argument("picture", type=Path)
    plotting.set_defaults(action=plot)
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
