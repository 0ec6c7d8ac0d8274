"""Times an analyst's questions of a stored dataset, through the command.

    python benchmarks/questions.py FOLDER [--command PATH] [--only NAME...]

FOLDER is as benchmarks/refresh.py leaves it, with eight weeks in the dataset `taps`. The cluster is started
and stopped. Only the standard library is used, so that the command may be of any release.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from datetime import date, timedelta
from pathlib import Path

DATASET, RIDERS = "dataset:taps", "card,station,time:hour-of-week,fare"


class Questions:
    def __init__(self, command: str, cluster: Path) -> None:
        self._command, self._cluster = command, cluster

    def run(self, *words: object) -> tuple[float, subprocess.CompletedProcess]:
        began, line = time.monotonic(), [self._command, *map(str, words), "--cluster", str(self._cluster)]
        ended = subprocess.run(line, capture_output=True, text=True)
        return time.monotonic() - began, ended

    def ask(self, name: str, *words: object) -> None:
        seconds, ended = self.run(*words)
        said = ended.stderr if ended.returncode else ended.stdout
        status = f"status {ended.returncode}, " * bool(ended.returncode)
        print(f"{name}: {seconds:.2f} s, {status}{said.strip().splitlines()[-1:]}"[:200], flush=True)

    def fit(self, name: str, options: str, out: Path) -> None:
        seconds, ended = self.run("fit", DATASET, *options.split(), "--out", out)
        if ended.returncode:
            return print(f"{name}: {seconds:.2f} s, status {ended.returncode}, {ended.stderr[-200:]}")
        result = json.loads((out / "result.json").read_text())
        self.run("delete", result["job"])
        phases = ", ".join(f"{phase} {result['seconds'][phase]:.1f}" for phase in ("load", "fit", "export"))
        figures = f"{result['total']:.0f} taps, {result['nnz']} nonzeros, fit {result['fit']:.4f}"
        return print(f"{name}: {seconds:.2f} s ({phases}), {figures}", flush=True)


def measure(questions: Questions, folder: Path, only: list[str] | None) -> None:
    last = date.fromisoformat(
        json.loads(questions.run("dataset", "show", "taps", "--json")[1].stdout)["dates"][1]
    )
    newest, two_weeks = (f"--since {last - timedelta(days - 1)}" for days in (7, 14))
    fits = {
        "window": f"--modes {RIDERS} --rank 32",
        "other-rank": f"--modes {RIDERS} --rank 16",
        "weekends": f"--modes {RIDERS} --where time:weekday=sat,sun --rank 16",
        "students": "--modes card,station,time:hour-of-week --where fare=student --rank 16",
        "no-riders": f"--modes station,time:hour-of-week,fare {two_weeks} --rank 8",
        "calendar": "--modes station,time:hour,time:date --rank 8",
    }
    for name in (name for name in fits if not only or name in only):
        questions.fit(name, fits[name], out := folder / name)
        shutil.rmtree(out, ignore_errors=True)
    week = folder / "week"
    later = [week, DATASET, *newest.split()]
    asked = {
        "changes": ["changes", *later, "--by", "station"],
        "anomalies": ["anomalies", *later, "--by", "station,weekday"],
        "assign": ["assign", *later, "--out", folder / "assigned"],
        "verify": ["verify", week, DATASET],
        "inspect": ["inspect", DATASET, "--modes", RIDERS],
    }
    if names := [name for name in asked if not only or name in only]:
        questions.fit("a-week", f"--modes {RIDERS} {two_weeks} --until {last - timedelta(7)} --rank 32", week)
    for name in names:
        questions.ask(name, *asked[name])
    if not only or "status" in only:
        questions.ask("status", "status")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--command", default="elastic-cp")
    parser.add_argument("--only", nargs="+")
    args = parser.parse_args()
    subprocess.run(
        [args.command, "cluster", "up", cluster := args.folder / "cluster"], check=True, capture_output=True
    )
    try:
        with tempfile.TemporaryDirectory(dir=args.folder) as scratch:
            measure(Questions(args.command, cluster), Path(scratch), args.only)
    finally:
        subprocess.run([args.command, "cluster", "down", cluster], check=True, capture_output=True)


if __name__ == "__main__":
    main()
