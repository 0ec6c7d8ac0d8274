"""Measures shortfalls against the recorded `sync` fits, on local clusters of node processes.

    python benchmarks/convergence.py DATA [CASE ...] [--seeds N] [--only TEXT]

DATA holds the tensors of references.json, each in a folder of that name; the file says how to make them.
Prints one JSON line of medians for each measurement. The case `references` is run only when named: it
rewrites an entry of references.json if, and only if, it finds a better fit.
"""

import argparse
import json
import statistics
import tempfile
from pathlib import Path

import numpy as np
from audit import further_gains
from job import timed_fit
from rig import Rig, cost_to_reach, traced_fit

from elastic_cp import Result

REFERENCES = Path(__file__).with_name("references.json")
SHORTFALL = 0.01
REFERENCE_PASSES = 200
NODES = 16
STANDIN = "standin-30m"
SMALL_STANDIN = "standin-3m"
"""For grids that replicate the riders' rows, where a round of exchanges moves 160 MB even at this size."""
SAME_BATCH = 11_000
"""About what `elastic` chooses on the stand-in with 16 workers."""
NAIVE_EXCHANGES = 20
LONGEST_S = 120


def references() -> dict[str, dict]:
    return json.loads(REFERENCES.read_text())["tensors"]


def median(runs: list[dict], key: str) -> float:
    return statistics.median(run[key] for run in runs)


class Referee:
    def __init__(self, args: argparse.Namespace) -> None:
        self.data, self.seeds, self.scratch, self.only = args.data, range(args.seeds), args.scratch, args.only

    def wanted(self, names: list[str]) -> list[str]:
        return [name for name in names if any(text in name for text in self.only)]

    def fits(self, cluster, tensor: str, **options) -> list[dict]:
        options["loss"] = references()[tensor]["loss_name"]
        return [traced_fit(cluster, self.data / tensor, seed=seed, **options) for seed in self.seeds]

    def show(self, case: str, tensor: str, runs: list[dict], **more) -> None:
        best = references()[tensor]["fit"]
        shortfalls = [round(100 * (1 - run["fit"] / best), 2) for run in runs]
        line = {
            "case": case,
            "tensor": tensor,
            **more,
            "fit": round(median(runs, "fit"), 4),
            "shortfall_percent": statistics.median(shortfalls),
            "shortfalls": shortfalls,
            "converged": sum(run["converged"] for run in runs),
            "failures": [run["failures"] for run in runs if run["failures"]],
            "seconds": median(runs, "seconds"),
            "exchanges": median(runs, "exchanges"),
        }
        if "curve" in runs[0]:
            each = [cost_to_reach(run, (1 - SHORTFALL) * best) for run in runs]
            costs = np.median(each, axis=0).round(2)
            reached = dict(zip(("seconds", "exchanges", "bytes"), costs.tolist(), strict=True))
            line["to_1_percent"] = reached if np.isfinite(costs).all() else None
            line["seconds_to_1_percent"] = [round(s, 2) if np.isfinite(s) else None for s, *_ in each]
            line["exchange_share"] = round(median(runs, "exchange_share"), 2)
        print(json.dumps(line), flush=True)

    def compare(self, case: str, rig: Rig, contenders: list[dict], tensor: str = STANDIN, **shared) -> None:
        if not self.wanted([f"{case} {tensor}"]):
            return
        with rig.cluster(self.scratch) as cluster:
            first, runs = None, [[] for _ in contenders]
            # Contenders take turns, so that other work on the machine slows them alike.
            for seed in self.seeds:
                for own, options in zip(runs, contenders, strict=True):
                    options = {"time_limit": LONGEST_S, "seed": seed, "like": first} | shared | options
                    own.append(traced_fit(cluster, self.data / tensor, **options))
                    first = first or own[0]
        for own, options in zip(runs, contenders, strict=True):
            self.show(case, tensor, own, **options)

    def references(self) -> None:
        with Rig(NODES, exchanges=REFERENCE_PASSES).cluster(self.scratch) as cluster:
            for tensor in self.wanted(list(references())):
                runs = self.fits(cluster, tensor, method="sync")
                found = {"fit": median(runs, "fit"), "loss": median(runs, "loss")}
                found["fits"] = sorted(round(run["fit"], 4) for run in runs)
                print(json.dumps({"case": "references", "tensor": tensor, **found}), flush=True)
                record = json.loads(REFERENCES.read_text())
                if len(runs) >= 5 and found["fit"] > record["tensors"][tensor]["fit"]:
                    record["tensors"][tensor] |= found | {"source": f"{REFERENCE_PASSES} passes of sync"}
                    REFERENCES.write_text(json.dumps(record, indent=2) + "\n")

    def defaults(self) -> None:
        """The command as a user types it. The first seed's loss is recomputed from the export."""
        for tensor in self.wanted([name for name in references() if not name.endswith("next")]):
            options = ["--nodes", str(NODES), "--loss", references()[tensor]["loss_name"]]
            runs = [
                timed_fit(
                    self.data / tensor,
                    [*options, "--seed", str(seed)],
                    verify=seed == 0,
                    scratch=self.scratch,
                )
                for seed in self.seeds
            ]
            self.show("defaults", tensor, runs)

    def grid(self) -> None:
        self.compare("grid 64x8x1x1", Rig(NODES), [{}], SMALL_STANDIN, grid=[64, 8, 1, 1])

    def drift(self) -> None:
        self.compare("drift", Rig(512), [{}], period=1000, batch=256)

    def naive_drift(self) -> None:
        """The rules as published: private rows are kept, and `tied` has the paper's pull."""
        contenders = [{"method": "average"}, {"method": "tied", "pull": 0.9 / 512}]
        rig = Rig(512, exchanges=NAIVE_EXCHANGES, naive=True)
        self.compare("naive drift", rig, contenders, period=1000, batch=256, time_limit=None)

    def skew(self) -> None:
        """Workers are slowed until computing takes most of a round, and a heavy block cannot use idle cores.

        Baselines with a given batch do equal work on every block, and so do not wait for the heavy ones.
        """
        options = {"grid": [8, 16, 1, 1], "partition": "ranges"}
        baselines = [{"method": "average"}, {"method": "sync"}]
        even = [{"method": "sync", "batch": 60_000}, {"method": "average", "period": 8, "batch": 8000}]
        contenders = [{"method": "elastic"}, *({**each, "time_limit": 12} for each in baselines + even)]
        self.compare("skew", Rig(128, slowdown=32), contenders, SMALL_STANDIN, **options)
        baselines.append({"method": "sync", "batch": 600_000})
        contenders = [{"method": "elastic"}, *({**each, "time_limit": 40} for each in baselines)]
        self.compare("skew", Rig(128, slowdown=16), contenders, **options)

    def workers(self) -> None:
        for count in (64, 512):
            self.compare(f"{count} workers", Rig(count), [{"method": "elastic"}, {"method": "average"}])

    def stragglers(self) -> None:
        contenders = [{"method": method} for method in ("elastic", "average", "sync")]
        self.compare("stragglers", Rig(20, slow_tenth=20), contenders)

    def exchanges(self) -> None:
        contenders = [{"method": method} for method in ("elastic", "average", "sync")]
        self.compare("fast links", Rig(NODES), contenders)
        self.compare("100 Mbit/s", Rig(NODES, mbit_s=100), contenders, time_limit=14)

    def batches(self) -> None:
        """Whether `sync` would do better with a given mini-batch than with the one that it chooses."""
        contenders = [{"method": "sync", "batch": batch} for batch in (None, 470_000, 120_000, SAME_BATCH)]
        self.compare("sync's batch", Rig(NODES), contenders, time_limit=8)
        self.compare("sync's batch, 100 Mbit/s", Rig(NODES, mbit_s=100), contenders[2:3], time_limit=14)

    def probes(self) -> None:
        """Checks the curves' estimates against the exact fits of runs that are cut short."""
        for method in ("elastic", "sync"):
            with Rig(NODES).cluster(self.scratch) as cluster:
                curve = traced_fit(cluster, self.data / STANDIN, method=method)["curve"]
            _, exchanges, _, estimate = next(row for row in curve if row[3] >= 0.98 * curve[-1][3])
            with Rig(NODES, exchanges=round(exchanges)).cluster(self.scratch) as cluster:
                cut = traced_fit(cluster, self.data / STANDIN, method=method)
            line = {"method": method, "probe": [exchanges, estimate], "exact": [cut["exchanges"], cut["fit"]]}
            print(json.dumps({"case": "probes", **line}), flush=True)

    def warm(self) -> None:
        following, runs = f"{STANDIN}-next", []
        with (
            Rig(NODES).cluster(self.scratch) as cluster,
            tempfile.TemporaryDirectory(dir=self.scratch) as work,
        ):
            self.show("cold", following, self.fits(cluster, following))
            old, new = Path(work, "old"), Path(work, "new")
            for seed in self.seeds:
                traced_fit(cluster, self.data / STANDIN, old, seed=seed)
                run = traced_fit(cluster, self.data / following, new, seed=seed, warm_start=old)
                runs.append(run | mean_cosines(Result(old), Result(new)))
            cosines = {mode: round(median(runs, mode), 3) for mode in Result(new).modes}
        self.show("warm", following, runs, cosines=cosines)

    def audit(self) -> None:
        """200 more passes of `sync` from each seed's export."""
        poisson = [name for name, entry in references().items() if entry["loss_name"] == "poisson"]
        for tensor in self.wanted([name for name in poisson if not name.endswith("next")]):
            for seed in self.seeds:
                line = {"case": "audit", "tensor": tensor, "seed": seed}
                print(json.dumps(line | self.audited(self.data / tensor, seed)), flush=True)

    def audited(self, data: Path, seed: int) -> dict:
        with tempfile.TemporaryDirectory(dir=self.scratch) as work:
            result, longer = Path(work, "result"), Path(work, "longer")
            with Rig(NODES).cluster(self.scratch) as cluster:
                run = traced_fit(cluster, data, result, seed=seed)
            with Rig(NODES, exchanges=REFERENCE_PASSES).cluster(self.scratch) as cluster:
                traced_fit(cluster, data, longer, method="sync", warm_start=result)
            gains = {name: round(100 * x, 2) for name, x in further_gains(data, result, longer).items()}
        return {key: run[key] for key in ("converged", "fit", "exchanges")} | {"gain_percent": gains}


def mean_cosines(old: Result, new: Result) -> dict[str, float]:
    """For each mode, between same-numbered components, over the labels that both results have."""
    means = {}
    for mode in old.modes:
        labels = [result.labels(mode).to_numpy() for result in (old, new)]
        _, old_rows, new_rows = np.intersect1d(*labels, return_indices=True)
        left, right = old.matrix(mode)[old_rows].astype(float), new.matrix(mode)[new_rows].astype(float)
        lengths = np.linalg.norm(left, axis=0) * np.linalg.norm(right, axis=0)
        means[mode] = float(np.mean((left * right).sum(axis=0) / lengths))
    return means


def main() -> None:
    usual = ["defaults", "exchanges", "batches", "probes", "stragglers", "skew", "warm", "grid", "drift"]
    usual += ["naive_drift", "workers", "audit"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("cases", nargs="*", help=f"of references, {', '.join(usual)}")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument(
        "--only", nargs="+", default=[""], help="only tensors with one of these in their name"
    )
    parser.add_argument("--scratch", type=Path, help="where clusters and results go")
    args = parser.parse_intermixed_args()
    if unknown := set(args.cases) - {"references", *usual}:
        parser.error(f"there is no case {min(unknown)}")
    for case in args.cases or usual:
        getattr(Referee(args), case)()


if __name__ == "__main__":
    main()
