"""Times a cold and a warm fit of raw taps within `--memory` and with ample memory, and checks their totals.

    python benchmarks/bounded_memory.py FOLDER [--riders 11000000] [--cores 8] [MEMORY ...] [-- FIT OPTIONS]

MEMORY is a size, or `ample`. The input is written to FOLDER if it is not there: 1.5 billion rows in 17 GB.
The peak is that of all processes together, with every page counted once.
"""

import argparse
import json
import os
import tempfile
from pathlib import Path

from job import COMMAND, evict, parse_arguments, watched
from one_machine import generated
from raw_taps import MODES


def measure(data: Path, out: Path, cores: int, options: list) -> str:
    os.sync()
    evict(data)
    pinned = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))]
    command = [*pinned, *COMMAND, "fit", data, "--out", out, "--rank", 32, *MODES, *options]
    seconds, peak_bytes = watched(command, 0.1 if "--memory" in options else 1, exactly=True)
    result = json.loads((out / "result.json").read_text())
    taps = sum(json.loads(path.read_text())["taps"] for path in data.glob("_totals*.json"))
    if result["total"] != taps or not result["converged"]:
        raise SystemExit(f"total {result['total']} of {taps}, converged {result['converged']}")
    phases = result["phase_seconds"] | {"export": result["seconds"]["export"]}
    return (
        f"{seconds:.1f} s, {peak_bytes / 1e9:.2f} GB, fit {result['fit']:.5f}, nnz {result['nnz']}, "
        f"{result['exchanges']:g} exchanges; "
        + ", ".join(f"{phase} {spent:.1f}" for phase, spent in phases.items() if spent > 0.2)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("memories", nargs="*", metavar="MEMORY")
    parser.add_argument("--riders", type=int, default=11_000_000)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--warm", action="store_true", help="also fit from the first result")
    args, options = parse_arguments(parser)
    parts = max(1, len(os.sched_getaffinity(0)) // 4)
    data = generated(args.folder / "weeks", "--riders", args.riders, "--raw", "--weeks", 8, parts=parts)
    for memory in args.memories:
        own = options if memory == "ample" else [*options, "--memory", memory]
        with tempfile.TemporaryDirectory(dir=args.folder) as scratch:
            cold, warm = Path(scratch, "cold"), Path(scratch, "warm")
            print(f"{memory}: {measure(data, cold, args.cores, own)}", flush=True)
            if args.warm:
                print(f"{memory}, warm: {measure(data, warm, args.cores, [*own, '--warm-start', cold])}")


if __name__ == "__main__":
    main()
