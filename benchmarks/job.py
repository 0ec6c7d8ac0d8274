"""Times `elastic-cp fit` from the outside, by phase, and checks each answer with `elastic-cp verify`.

    python benchmarks/job.py INPUT [--seeds N] [--cold] [--no-verify] [--command PATH] [-- OPTIONS OF FIT]

Prints one JSON line for each seed, and then one with the medians.
"""

import argparse
import contextlib
import json
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

COMMAND = [sys.executable, "-m", "elastic_cp"]
REPORTED = ("converged", "fit", "loss", "null_loss", "nnz", "exchanges", "bytes_exchanged")


def evict(data: Path) -> None:
    """Drops the input from the page cache, so that the fit reads it from the disk."""
    for path in [data] if data.is_file() else filter(Path.is_file, data.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def resident_bytes(root: psutil.Process, exactly: bool = False) -> int:
    """Of a process and its descendants. Pages that forked nodes share are counted for each, so it errs high.

    `exactly` counts every page once, libraries included, which is slow for large processes.
    """
    total = 0
    with contextlib.suppress(psutil.Error):
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.Error):
                memory = process.memory_full_info() if exactly else process.memory_info()
                total += memory.pss if exactly else memory.rss - memory.shared
    return total


def watched(command: list, sample_s: float, exactly: bool = False) -> tuple[float, int]:
    """A command's seconds and peak bytes. Status 3 is that of a fit which was stopped."""
    with tempfile.TemporaryFile("w+") as log:
        sampled = began = time.perf_counter()
        process, peak_bytes = psutil.Popen(list(map(str, command)), stdout=log, stderr=log), 0
        while process.poll() is None:
            time.sleep(0.01)
            if time.perf_counter() - sampled > sample_s:
                peak_bytes, sampled = max(peak_bytes, resident_bytes(process, exactly)), time.perf_counter()
        seconds = time.perf_counter() - began
        if process.returncode not in (0, 3):
            log.seek(0)
            raise SystemExit(f"{command[0]} ended with status {process.returncode}:\n{log.read()[-2000:]}")
    return seconds, peak_bytes


def timed_fit(
    data: Path,
    options: list[str],
    *,
    command=COMMAND,
    verify=True,
    scratch=None,
    keep=None,
    sample_s=0.2,
    on_end=lambda: None,
) -> dict:
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        out = keep or Path(folder, "result")
        rank = [] if "--rank" in options else ["--rank", "32"]
        seconds, peak_bytes = watched([*command, "fit", data, "--out", out, *rank, *options], sample_s)
        on_end()
        result = json.loads((out / "result.json").read_text())
        if verify:
            subprocess.run([*command, "verify", out, data], check=True, capture_output=True)
    phases = result["phase_seconds"] | {"export": result["seconds"]["export"]}
    return {
        "seconds": round(seconds, 2),
        "peak_gb": round(peak_bytes / 1e9, 2),
        **{key: result[key] for key in REPORTED},
        "verified": verify,
        "failures": sum(event["kind"] == "failure" for event in result["events"]),
        "phases": {phase: round(spent, 2) for phase, spent in phases.items()},
        "history": result["history"],
    }


def parse_arguments(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, list[str]]:
    """The benchmark's own arguments, and the options of `fit` that follow `--`."""
    words = sys.argv[1:]
    cut = words.index("--") if "--" in words else len(words)
    return parser.parse_args(words[:cut]), words[cut + 1 :]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--cold", action="store_true", help="drop the input from the page cache first")
    parser.add_argument("--verify", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    parser.add_argument("--scratch", help="where the cluster and the result go; it should be a real disk")
    parser.add_argument("--keep", type=Path, help="a new folder for the result of a single seed")
    args, fit_options = parse_arguments(parser)
    runs = []
    for seed in range(args.seeds):
        if args.cold:
            evict(args.input)
        options = ["--seed", str(seed), *fit_options]
        runs.append(
            timed_fit(
                args.input,
                options,
                command=args.command,
                verify=args.verify,
                scratch=args.scratch,
                keep=args.keep,
            )
        )
        print(json.dumps({key: value for key, value in runs[-1].items() if key != "history"}), flush=True)
    medians = {
        key: statistics.median(run[key] for run in runs) for key in ("seconds", "peak_gb", "fit", "exchanges")
    }
    print(json.dumps({"median": medians, "slowest": max(run["seconds"] for run in runs)}))


if __name__ == "__main__":
    main()
