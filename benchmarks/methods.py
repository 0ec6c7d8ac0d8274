"""Each method's fit against seconds, exchanges and bytes, for several cluster sizes and link speeds.

    python benchmarks/methods.py INPUT OUT [--workers 16 64 512] [--links 0 100] [--cluster FILE]

Writes OUT/methods.json and one plot for each link speed. Every worker is a node process; a link speed of 0 is
loopback, and any other is in Mbit/s for each node (see rig.py). With --cluster, the jobs run on that cluster
as it is: --workers sets their number of blocks, and one --links value only labels the plot.
"""

import argparse
import contextlib
import json
import os
from pathlib import Path

from rig import Rig, traced_fit

from elastic_cp import Cluster

SMALL_BATCH = 4096
CONTENDERS = {
    "elastic": {"method": "elastic"},
    "average": {"method": "average"},
    "sync": {"method": "sync"},
    f"sync, batch {SMALL_BATCH:,}": {"method": "sync", "batch": SMALL_BATCH},
    "tied": {"method": "tied"},
}
SLOW = list(CONTENDERS)[-2:]
"""These are stopped after as long as the quickest of the others took to converge, or 6 s."""
COLOURS = ("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#777777")
AXES = (("seconds of fitting", 1), ("exchanges a worker", 1), ("MB exchanged, all workers", 1e-6))


def sweep(args: argparse.Namespace, save) -> None:
    for workers in args.workers:
        for mbit_s in args.links:
            with contextlib.ExitStack() as stack:
                rig = Rig(workers, mbit_s or None)
                cluster = stack.enter_context(
                    Cluster(args.cluster) if args.cluster else rig.cluster(args.scratch)
                )
                limit_s, first = args.time_limit, None
                for name, options in CONTENDERS.items():
                    run = traced_fit(
                        cluster,
                        args.input,
                        grid=[workers, 1, 1, 1] if args.cluster else None,
                        time_limit=limit_s if name in SLOW else args.time_limit,
                        seed=args.seed,
                        like=first,
                        **options,
                    )
                    first = first or run
                    limit_s = min(limit_s, run["load_seconds"] + max(run["seconds"], 6))
                    save({"name": name, "workers": workers, "mbit_s": mbit_s, **run})


def plot(runs: list[dict], reference: float | None, path: Path) -> None:
    from matplotlib.figure import Figure
    from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

    counts = sorted({run["workers"] for run in runs})
    best = max(run["fit"] for run in runs)
    figure = Figure(figsize=(10, 0.7 + 2.4 * len(counts)), layout="constrained")
    grid = figure.subplots(len(counts), len(AXES), sharey=True, squeeze=False)
    for workers, row in zip(counts, grid, strict=True):
        row[0].set(ylabel=f"fit, {workers} workers", ylim=(0.75 * best, 1.015 * best))
        for column, (axes, (label, scale)) in enumerate(zip(row, AXES, strict=True)):
            for run in (run for run in runs if run["workers"] == workers):
                xs, fits = zip(*((scale * point[column], point[3]) for point in run["curve"]), strict=True)
                colour = COLOURS[list(CONTENDERS).index(run["name"])]
                axes.plot(xs, fits, color=colour, label=run["name"])
                axes.plot(xs[-1], fits[-1], "o" if run["converged"] else "x", color=colour, markersize=5)
            if reference:
                axes.axhline(0.99 * reference, color="black", linestyle=":", label="shortfall of 1%")
            axes.set(xscale="log", xlabel=label if workers == counts[-1] else None)
            axes.xaxis.set_major_locator(LogLocator(subs=(1, 3)))
            axes.xaxis.set_major_formatter(FuncFormatter(lambda x, _: f"{x:,g}"))
            axes.xaxis.set_minor_formatter(NullFormatter())
            axes.grid(alpha=0.25)
    links = f"{runs[0]['mbit_s']} Mbit/s links" if runs[0]["mbit_s"] else "Fast links"
    figure.suptitle(f"{links} (● converged, × stopped)", fontsize=11)
    figure.legend(*grid[0][0].get_legend_handles_labels(), loc="outside lower center", ncols=6, frameon=False)
    figure.savefig(path, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--workers", type=int, nargs="+", default=[16, 64, 512])
    parser.add_argument("--links", type=int, nargs="+", help="default: 0 100, or 0 with --cluster")
    parser.add_argument(
        "--cluster", type=Path, help="a running cluster; the input needs 4 modes, the long one first"
    )
    parser.add_argument("--time-limit", type=float, default=45, help="seconds for a job, with loading")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scratch", type=Path, help="where local clusters go")
    parser.add_argument("--redraw", action="store_true", help="only draw OUT/methods.json again")
    args = parser.parse_args()
    args.links = args.links or ([0] if args.cluster else [0, 100])
    if args.cluster and len(args.links) > 1:
        parser.error("a running cluster has the links that it has: give --links one value")
    args.out.mkdir(parents=True, exist_ok=True)
    file = args.out / "methods.json"
    record = {"format": 1, "input": args.input.name, "cores": len(os.sched_getaffinity(0)), "runs": []}

    def save(run: dict) -> None:
        print(json.dumps({key: value for key, value in run.items() if key != "curve"}), flush=True)
        record["runs"].append(run)
        file.write_text(json.dumps(record, separators=(",", ":")) + "\n")

    if args.redraw:
        record = json.loads(file.read_text())
    else:
        sweep(args, save)
    references = json.loads(Path(__file__).with_name("references.json").read_text())["tensors"]
    for mbit_s in {run["mbit_s"] for run in record["runs"]}:
        runs = [run for run in record["runs"] if run["mbit_s"] == mbit_s]
        name = f"methods-{mbit_s}mbit.png" if mbit_s else "methods-fast.png"
        plot(runs, references.get(record["input"], {}).get("fit"), args.out / name)


if __name__ == "__main__":
    main()
