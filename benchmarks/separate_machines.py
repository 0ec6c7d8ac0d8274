"""Times the weekly job through the command, on a running cluster of separate machines.

    elastic-cp generate TAPS/week-WWW --raw --riders N --week W --part I/MACHINES    # on each machine
    python benchmarks/separate_machines.py cluster.json TAPS RESULTS STEP... [--key] [--command PATH]

TAPS is a local folder of every machine, with eight weeks and one more for each refresh. The steps are `files`
(a cold fit), `add` (the first eight weeks), `window` (a cold fit of those), `refresh`, `report`, `verify`,
`question` (without riders) and `questions` (eight at once). RESULTS remembers how far they have got. Each
prints its seconds, and its total for comparing with the generator's. A refresh names all weeks so far, as
`deploy/weekly-fit` does. Only the command is used, so any release can be timed. `--traces` keeps each fit's
trace for `time_table.py`.
"""

import argparse
import gzip
import json
import os
import shlex
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path

WEEKS = 8
COLUMNS, MODES = "card,station,time,fare", "card,station,time:hour-of-week,fare"
QUESTION = "station,time:hour-of-week,fare"
STEPS = ("files", "add", "window", "refresh", "report", "verify", "question", "questions")


class Weekly:
    def __init__(self, args: argparse.Namespace) -> None:
        self._args, self._last = args, args.results / "last"
        self._commands: list[tuple[str, float, float, str]] = []

    def files(self) -> dict:
        weeks = map(self._week, range(WEEKS))
        return self._fit("files", "fit", *weeks, "--modes", MODES, "--rank", 32, "--no-upload")

    def add(self) -> dict:
        weeks = map(self._week, range(WEEKS))
        key = ["--key", "card,transaction"] if self._args.key else ["--no-key"]
        self._run("dataset", "add", "taps", *weeks, "--modes", COLUMNS, *key, "--no-upload")
        return {}

    def window(self) -> dict:
        return self._fit("last", "fit", "dataset:taps", "--modes", MODES, "--rank", 32)

    def refresh(self) -> dict:
        """Tells its own seconds, without those of finding the next week."""
        counter = self._args.results / "weeks"
        number, until = (
            int(counter.read_text()) if counter.exists() else WEEKS,
            self._last_day() + timedelta(7),
        )
        words = ["refresh", "taps", *map(self._week, range(number + 1)), "--no-upload", "--modes", MODES]
        words += ["--weeks", WEEKS, "--until", until, "--rank", 32, "--priority"]
        began = time.monotonic()
        figures = self._fit("next", *words, "--warm-start", self._last)
        figures["seconds"] = round(time.monotonic() - began, 1)
        shutil.rmtree(self._last)
        (self._args.results / "next").rename(self._last)
        counter.write_text(str(number + 1))
        return figures

    def report(self) -> dict:
        self._run("report", self._last)
        return {}

    def verify(self) -> dict:
        return {"said": self._run("verify", self._last, "dataset:taps")[-300:]}

    def question(self, rank: int = 8) -> dict:
        since = self._last_day() - timedelta(13)
        began, words = time.monotonic(), ["--modes", QUESTION, "--since", since, "--rank", rank]
        figures = self._fit(f"question-{rank}", "fit", "dataset:taps", *words)
        return figures | {"seconds": round(time.monotonic() - began, 1)}

    def questions(self) -> dict:
        with ThreadPoolExecutor(8) as pool:
            return {"each": [own["seconds"] for own in pool.map(self.question, range(4, 12))]}

    def keep_traces(self, folder: Path) -> None:
        """Of the step's last fit, with the times at which its command began and ended."""
        for name, began, ended, job in self._commands[-1:]:
            path = folder / f"{name}-{job}.json"
            self._run("trace", job, "--out", path)
            trace = json.loads(path.read_text()) | {"command": [began, ended]}
            path.with_suffix(".json.gz").write_bytes(gzip.compress(json.dumps(trace).encode(), 3))
            path.unlink()
        self._commands.clear()

    def _fit(self, name: str, *words: object) -> dict:
        out = self._args.results / name
        shutil.rmtree(out, ignore_errors=True)
        began = time.time()
        self._run(*words, "--out", out)
        ended, result = time.time(), json.loads((out / "result.json").read_text())
        self._commands.append((name, began, ended, result["job"]))
        phases = {phase: round(spent, 1) for phase, spent in result["seconds"].items()}
        return {key: result[key] for key in ("job", "total", "fit")} | {"phases": phases}

    def _week(self, number: int) -> Path:
        return self._args.taps / f"week-{number:03}"

    def _last_day(self) -> date:
        return date.fromisoformat(json.loads(self._run("dataset", "show", "taps", "--json"))["dates"][1])

    def _run(self, *words: object) -> str:
        command = [*self._args.command, *map(str, words)]
        env = os.environ | {"ELASTIC_CP_CLUSTER": self._args.cluster}
        ended = subprocess.run(command, capture_output=True, text=True, timeout=self._args.timeout, env=env)
        if ended.returncode:
            raise SystemExit(f"{shlex.join(command)} ended with {ended.returncode}: {ended.stderr[-2000:]}")
        return ended.stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster")
    parser.add_argument("taps", type=Path)
    parser.add_argument("results", type=Path)
    parser.add_argument("steps", nargs="+", choices=STEPS)
    parser.add_argument("--key", action="store_true", help="for a feed with late and corrected rows")
    parser.add_argument("--command", type=shlex.split, default="elastic-cp")
    parser.add_argument("--timeout", type=float, default=240, help="seconds for each command")
    parser.add_argument("--traces", type=Path, metavar="FOLDER")
    args = parser.parse_args()
    args.results.mkdir(parents=True, exist_ok=True)
    weekly = Weekly(args)
    for step in args.steps:
        began = time.monotonic()
        figures = getattr(weekly, step)()
        print(step, json.dumps({"seconds": round(time.monotonic() - began, 1)} | figures), flush=True)
        if args.traces:
            weekly.keep_traces(args.traces)


if __name__ == "__main__":
    main()
