"""Times fits of raw taps and of tidy counts on this machine, and checks each tensor's total.

    python benchmarks/raw_taps.py FOLDER [CASE...] --generate [--scale 1]
    python benchmarks/raw_taps.py FOLDER CASE... [--command PATH] [--seed 1]

The inputs take 52 GB, and a fit 16 GB more. Prints a line for each case: its seconds, those of loading, the
peak memory, the fit, the nonzeros, the exchanges, and the seconds of each phase. `warm` fits the window
of a week later, from the last result of `weeks`.
"""

import argparse
import json
import os
import shlex
import shutil
import tempfile
import zlib
from pathlib import Path

import duckdb
from job import COMMAND, evict, timed_fit
from one_machine import SMALL_CORES, generated

MODES = ["--modes", "card,station,time:hour-of-week,fare"]
CASES = {
    "weeks": ("weeks", MODES),
    "keyed": ("weeks", [*MODES, "--key", "card,transaction"]),
    "warm": ("later", MODES),
    "week": ("week", MODES),
    "gzip": ("gzip", MODES),
    "tidy": ("tidy", []),
    "3m": ("3m", []),
    "30m": ("30m", []),
}
WINDOWS = {"week": slice(7), "weeks": slice(56), "later": slice(7, 63)}
SMALL_RIDERS = {"3m": 40_000, "30m": 400_000}
PHASES = ("list", "survey", "shuffle", "labels", "build", "search", "train", "save", "export")


def generate(folder: Path, scale: float, cases: list[str]) -> None:
    wanted = {CASES[case][0] for case in cases or CASES}
    wanted |= {"raw"} if wanted & WINDOWS.keys() else set()
    cores = len(os.sched_getaffinity(0))
    for name, riders, options in (
        ("raw", 22_000_000, ["--raw", "--weeks", 9]),
        ("gzip", 5_500_000, ["--raw", "--format", "csv.gz"]),
        ("tidy", 40_000_000, ["--kind", "neighbourhoods"]),
    ):
        # Each part has a thread for every core, and a thread of raw taps holds a large batch.
        parts = max(1, cores // 4) if "--raw" in options else cores
        if name in wanted:
            generated(folder / name, "--riders", round(riders * scale), *options, parts=parts)
    for name in wanted & SMALL_RIDERS.keys():
        generated(folder / name, "--riders", SMALL_RIDERS[name], "--stations", 1200)
    for name in wanted & WINDOWS.keys():
        link_days(folder / "raw", folder / name, WINDOWS[name])
    for name in wanted - {"raw", "gzip"}:
        taps = "count(*)" if name in WINDOWS else "sum(count)"
        [(total,)] = duckdb.read_parquet(str(folder / name / "*.parquet")).aggregate(taps).fetchall()
        (folder / name / "_totals.json").write_text(json.dumps({"taps": total}))


def link_days(raw: Path, window: Path, chosen: slice) -> None:
    window.mkdir()
    files = list(raw.glob("*.parquet"))
    days = tuple(sorted({path.stem.rpartition("-")[0] for path in files})[chosen])
    for path in [raw / "meta.json", *(path for path in files if path.name.startswith(days))]:
        (window / path.name).hardlink_to(path)


def measure(folder: Path, case: str, command: list[str], seed: str) -> str:
    name, options = CASES[case]
    data = folder / name
    os.sync()
    if case in SMALL_RIDERS:
        cores = sorted(os.sched_getaffinity(0))[:SMALL_CORES]
        command = ["taskset", "-c", ",".join(map(str, cores)), *command]
    last = folder / f"last-{zlib.crc32(shlex.join(command).encode())}"
    options = [*options, "--warm-start", last] if case == "warm" else options
    evict(data)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        out = Path(scratch, "result")
        run = timed_fit(data, [*options, "--seed", seed], command=command, verify=False, keep=out)
        result = json.loads((out / "result.json").read_text())
        if case == "weeks":
            shutil.rmtree(last, ignore_errors=True)
            out.rename(last)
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
    parser.add_argument("--generate", action="store_true", help="only write the inputs")
    parser.add_argument("--scale", type=float, default=1, help="the large inputs' share of their full size")
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    parser.add_argument("--seed", default="1")
    args = parser.parse_args()
    if args.generate:
        return generate(args.folder, args.scale, args.cases)
    for case in args.cases:
        print(measure(args.folder, case, args.command, args.seed), flush=True)


if __name__ == "__main__":
    main()
