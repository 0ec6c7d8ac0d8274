"""Times the weekly refresh on a local cluster: add a raw week, drop the oldest, fit warm, and export.

    python benchmarks/refresh.py FOLDER [--refreshes 1] [--riders N] [--key] [--cold] [--two-commands]

The first run in a folder also adds the first weeks and fits them cold. Later runs go on from there. Raw files
are written a week at a time, dropped from the page cache, and deleted once they are added. Every total is
checked against the generator's count. `--two-commands` times `dataset add` and `fit`, as releases without
`refresh` need.
"""

import argparse
import json
import os
import shutil
import subprocess
from datetime import date, timedelta
from pathlib import Path

from job import COMMAND, evict, watched
from one_machine import generated
from spans import by_name

from elastic_cp import Cluster

NAME = "taps"
COLUMNS, MODES = "card,station,time,fare", "card,station,time:hour-of-week,fare"
ROUGH = ["--late", 0.01, "--repeated", 0.002, "--corrected", 0.002]


class Weekly:
    def __init__(self, args: argparse.Namespace) -> None:
        self._args, self._folder = args, args.folder
        self.cluster = ["--cluster", str(args.folder / "cluster")]
        self._counted = args.folder / "taps.json"
        self.taps = json.loads(self._counted.read_text()) if self._counted.exists() else []

    def add(self) -> float:
        args, week = self._args, self._next_week()
        days = sorted({path.stem.rpartition("-")[0] for path in week.glob("*.parquet")})
        inputs = [week / f"{day}-*.parquet" for day in days] if args.nightly else [week]
        options = ["--modes", COLUMNS, *(["--key", "card,transaction"] if args.key else ["--no-key"])]
        if len(self.taps) > args.weeks and not args.keep:
            options += ["--drop-before", self._first_day() + timedelta(7)]
        seconds = sum(self._add_files(files, *options) for files in inputs)
        self._let_go(week)
        self.show_spans()
        return seconds

    def fit(self, name: str, *options: object) -> dict:
        since = ["--since", str(self._first_day())] * self._args.keep
        return self._fitted(name, ["fit", f"dataset:{NAME}", "--rank", 32, *since, *options])

    def refresh(self, name: str, *options: object) -> dict:
        until = self._first_day() + timedelta(7 * self._args.weeks + 6)
        week, period = self._next_week(), ["--weeks", self._args.weeks, "--until", until]
        figures = self._fitted(
            name, ["refresh", NAME, week, *period, *["--keep"] * self._args.keep, *options]
        )
        self._let_go(week)
        return figures

    def _next_week(self) -> Path:
        args, week = self._args, self._folder / f"week-{len(self.taps):03}"
        options = ["--raw", "--riders", args.riders, "--week", len(self.taps), *ROUGH * args.key]
        options += ["--stations", args.stations]
        generated(week, *options, parts=max(1, len(os.sched_getaffinity(0)) // 4))
        self.taps.append(sum(json.loads(path.read_text())["taps"] for path in week.glob("_totals*.json")))
        os.sync()
        evict(self._folder if args.cold else week)
        return week

    def _let_go(self, week: Path) -> None:
        shutil.rmtree(week)
        self._counted.write_text(json.dumps(self.taps))

    def _fitted(self, name: str, words: list) -> dict:
        seconds, _ = watched([*COMMAND, *words, "--out", self._folder / name, *self.cluster], 60)
        result = json.loads((self._folder / name / "result.json").read_text())
        failures = [event for event in result["events"] if event["kind"] == "failure"]
        taps = sum(self.taps[-self._args.weeks :])
        if result["total"] != taps or not result["converged"] or failures:
            raise SystemExit(
                f"total {result['total']} of {taps}, converged {result['converged']}: {failures}"
            )
        phases = [*self.phases_of_last_job(), f"export {result['seconds']['export']:.2f}"]
        self.show_spans()
        with Cluster(self.cluster[1]) as cluster:  # As the documented schedule does, it keeps the latest fit.
            for earlier in cluster.jobs()[:-1] if name != "cold" else cluster.jobs()[-1:]:
                cluster.job(earlier.job).delete()
        figures = {key: result[key] for key in ("fit", "nnz", "exchanges")}
        return {"seconds": round(seconds, 2), **figures, "phases": phases}

    def show(self) -> dict:
        return json.loads(
            subprocess.check_output([*COMMAND, "dataset", "show", NAME, "--json", *self.cluster])
        )

    def phases_of_last_job(self) -> list[str]:
        """In their order, since a refresh has some of them twice."""
        with Cluster(self.cluster[1]) as cluster:
            record = cluster._run(cluster._control.job(cluster.jobs()[-1].job))
        return [f"{phase.name} {phase.end - phase.start:.2f}" for phase in record.phases]

    def show_spans(self) -> None:
        """Of the last job: those of over 0.1 s a node, as their wall and their processor seconds."""
        if not self._args.spans:
            return
        with Cluster(self.cluster[1]) as cluster:
            cluster.job(cluster.jobs()[-1].job).trace(path := self._folder / "trace.json")
        events = json.loads(path.read_text())["traceEvents"]
        spans = by_name([event for event in events if event["ph"] == "X" and event["pid"] > 1])
        shown = (own for own in spans if own.seconds > 0.1 and own.nodes > 1)
        show("spans", {own.name: f"{own.seconds:.2f}/{own.cpu_s:.2f}" for own in shown})
        periods = sorted(
            (e["pid"], e["ts"], e["dur"]) for e in events if e["name"] == "train" and e["pid"] > 1
        )
        if periods:
            show("periods", [round(spent / 1e6, 2) for node, _, spent in periods if node == periods[0][0]])

    def _first_day(self) -> date:
        return date.fromisoformat(self.show()["dates"][1]) - timedelta(7 * self._args.weeks - 1)

    def _add_files(self, *words: object) -> float:
        return round(watched([*COMMAND, "dataset", "add", NAME, *words, *self.cluster], 60)[0], 2)


def show(name: str, figures: object) -> None:
    print(name, json.dumps(figures, separators=(",", ":")).replace('"', ""), flush=True)


def measure(weekly: Weekly, args: argparse.Namespace) -> None:
    if not weekly.taps:
        show("adds", [weekly.add() for _ in range(args.weeks)])
        show("cold", weekly.fit("last", "--modes", MODES))
    for _ in range(args.refreshes):
        start = "next", "--warm-start", args.folder / "last"
        if args.two_commands or args.nightly:
            add, phases, fit = weekly.add(), weekly.phases_of_last_job(), weekly.fit(*start)
            figures = {"seconds": round(add + fit["seconds"], 2), "add": [add, phases], "fit": fit}
        else:
            figures = weekly.refresh(*start)
        figures["report"] = round(watched([*COMMAND, "report", args.folder / "next"], 60)[0], 2)
        shutil.rmtree(args.folder / "last")
        (args.folder / "next").rename(args.folder / "last")
        shown = weekly.show()
        show("refresh", figures | {"bytes a row": round(shown["bytes"] / shown["rows"], 2)})
    if args.beside_cold:
        show("cold", weekly.fit("cold", "--modes", MODES))
        shutil.rmtree(args.folder / "cold")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--refreshes", type=int, default=1)
    parser.add_argument("--riders", type=int, default=22_000_000)
    parser.add_argument("--stations", type=int, default=12_000)
    parser.add_argument("--weeks", type=int, default=8, help="in the window")
    parser.add_argument("--key", action="store_true", help="with late, repeated and corrected rows")
    parser.add_argument("--cold", action="store_true", help="drop the dataset from the page cache too")
    parser.add_argument("--two-commands", action="store_true", help="add, and then fit")
    parser.add_argument("--nightly", action="store_true", help="add each day by itself")
    parser.add_argument("--spans", action="store_true", help="show where the nodes spent their time")
    parser.add_argument("--keep", action="store_true", help="drop no week")
    parser.add_argument("--beside-cold", action="store_true", help="end with a cold fit of the same window")
    args = parser.parse_args()
    weekly = Weekly(args)
    subprocess.run([*COMMAND, "cluster", "up", weekly.cluster[1]], check=True, capture_output=True)
    try:
        measure(weekly, args)
    finally:
        subprocess.run([*COMMAND, "cluster", "down", weekly.cluster[1]], check=True, capture_output=True)


if __name__ == "__main__":
    main()
