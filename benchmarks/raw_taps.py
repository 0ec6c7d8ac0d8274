"""Times cold fits of raw taps and of tidy counts on this machine, and checks each tensor's total.

    python benchmarks/raw_taps.py FOLDER --generate [--scale 1]
    python benchmarks/raw_taps.py FOLDER CASE... [--command PATH] [--seed 1]

The inputs take 48 GB, and a fit 16 GB more. Prints a line for each case: its seconds, those of loading, the
peak memory, the fit, the nonzeros, the exchanges, and the seconds of each phase.
"""

import argparse
import json
import os
import shlex
import tempfile
from pathlib import Path

import duckdb
from job import COMMAND, evict, timed_fit
from one_machine import SMALL_CORES, generated

MODES = ["--modes", "card,station,time:hour-of-week,fare"]
CASES = {
    "weeks": ("weeks", MODES),
    "keyed": ("weeks", [*MODES, "--key", "card,transaction"]),
    "week": ("week", MODES),
    "gzip": ("gzip", MODES),
    "tidy": ("tidy", []),
    "3m": ("3m", []),
    "30m": ("30m", []),
}
SMALL_RIDERS = {"3m": 40_000, "30m": 400_000}
PHASES = ("list", "survey", "shuffle", "labels", "build", "search", "train", "save", "export")


def generate(folder: Path, scale: float) -> None:
    cores = len(os.sched_getaffinity(0))
    for name, riders, options in (
        ("weeks", 22_000_000, ["--raw", "--weeks", 8]),
        ("gzip", 5_500_000, ["--raw", "--format", "csv.gz"]),
        ("tidy", 40_000_000, ["--kind", "neighbourhoods"]),
    ):
        # Each part has a thread for every core, and a thread of raw taps holds a large batch.
        parts = max(1, cores // 4) if "--raw" in options else cores
        generated(folder / name, "--riders", round(riders * scale), *options, parts=parts)
    for name, riders in SMALL_RIDERS.items():
        generated(folder / name, "--riders", riders, "--stations", 1200)
    link_first_week(folder / "weeks", folder / "week")
    for name in ("week", "tidy", *SMALL_RIDERS):
        taps = "count(*)" if name == "week" else "sum(count)"
        [(total,)] = duckdb.read_parquet(str(folder / name / "*.parquet")).aggregate(taps).fetchall()
        (folder / name / "_totals.json").write_text(json.dumps({"taps": total}))


def link_first_week(weeks: Path, week: Path) -> None:
    week.mkdir()
    files = list(weeks.glob("*.parquet"))
    days = tuple(sorted({path.stem.rpartition("-")[0] for path in files})[:7])
    for path in [weeks / "meta.json", *(path for path in files if path.name.startswith(days))]:
        (week / path.name).hardlink_to(path)


def measure(folder: Path, case: str, command: list[str], seed: str) -> str:
    name, options = CASES[case]
    data = folder / name
    os.sync()
    if case in SMALL_RIDERS:
        cores = sorted(os.sched_getaffinity(0))[:SMALL_CORES]
        command = ["taskset", "-c", ",".join(map(str, cores)), *command]
    evict(data)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        out = Path(scratch, "result")
        run = timed_fit(data, [*options, "--seed", seed], command=command, verify=False, keep=out)
        result = json.loads((out / "result.json").read_text())
    taps = sum(json.loads(path.read_text())["taps"] for path in data.glob("_totals*.json"))
    phases = [str(run["phases"].pop(phase, 0)) for phase in PHASES]
    phases += [f"{phase}={spent}" for phase, spent in run["phases"].items()]
    line = (
        f"{case}: {run['seconds']} s, load {result['seconds']['load']:.2f}, {run['peak_gb']} GB, "
        f"fit {run['fit']:.5f}, nnz {run['nnz']}, exchanges {run['exchanges']:g}, phases {' '.join(phases)}"
    )
    if result["total"] != taps or not run["converged"] or run["failures"]:
        state = f"converged {run['converged']}, {run['failures']} failures"
        raise SystemExit(f"{line}; total {result['total']} of {taps}, {state}")
    return f"{line}, exact total {taps}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--generate", action="store_true", help="write the inputs first")
    parser.add_argument("--scale", type=float, default=1, help="the large inputs' share of their full size")
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    parser.add_argument("--seed", default="1")
    args = parser.parse_args()
    if args.generate:
        generate(args.folder, args.scale)
    for case in args.cases:
        print(measure(args.folder, case, args.command, args.seed), flush=True)


if __name__ == "__main__":
    main()
