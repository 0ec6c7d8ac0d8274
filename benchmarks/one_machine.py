"""The weekly fit on this machine, cold and warm, and two small fits on 8 cores. Every answer is verified.

    python benchmarks/one_machine.py FOLDER [--command PATH] [--seed 1] [--riders 40000000]

The inputs are written to FOLDER if they are not there, which takes 30 GB at full size. The weeks are read
from the disk. Prints a JSON line for each fit.
"""

import argparse
import json
import os
import shlex
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from job import COMMAND, evict, timed_fit

TENSOR_SEED = 83
SMALL_CORES = 8


def run_all(commands):
    def run(words):
        if (done := subprocess.run(list(map(str, words)), capture_output=True, text=True)).returncode:
            raise SystemExit(done.stdout + done.stderr[-600:])

    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(run, commands))


def generated(folder, *options, parts=1):
    if not folder.exists():
        generate = [*COMMAND, "generate", folder, "--seed", TENSOR_SEED, *options]
        run_all([[*generate, "--part", f"{part}/{parts}"] for part in range(parts)])
    return folder


def show(name, figures):
    brief = {key: figures[key] for key in ("seconds", "peak_gb", "converged", "exchanges", "phases")}
    print(json.dumps({name: brief | {"fit": round(figures["fit"], 5)}}, separators=(",", ":")), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--command", type=shlex.split, default=COMMAND, help="another elastic-cp to time")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--riders", type=int, default=40_000_000)
    args = parser.parse_args()
    cores, options = sorted(os.sched_getaffinity(0)), ["--seed", args.seed]
    hard = ["--kind", "neighbourhoods", "--riders", args.riders]
    weeks = [
        generated(args.folder / f"week-{week}", *hard, "--week", week, parts=len(cores)) for week in (0, 1)
    ]
    on_few = ["taskset", "-c", ",".join(map(str, cores[:SMALL_CORES])), *args.command]
    for riders in (40_000, 400_000):
        data = generated(args.folder / f"small-{riders}", "--riders", riders, "--stations", 1200)
        os.sync()
        show(f"{riders} riders", timed_fit(data, options, command=on_few, scratch=args.folder))
    with tempfile.TemporaryDirectory(dir=args.folder) as scratch:
        for name, data in zip(("cold", "warm"), weeks, strict=True):
            result = Path(scratch, name)
            os.sync()
            evict(data)
            show(name, timed_fit(data, options, command=args.command, verify=False, keep=result))
            run_all([[*COMMAND, "verify", result, data]])
            options += ["--warm-start", result]


if __name__ == "__main__":
    main()
