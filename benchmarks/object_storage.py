"""Times a fit from and to object storage against the same fit on a disk, alternately.

    python benchmarks/object_storage.py INPUT s3://BUCKET/PREFIX [--runs N] [--rank R]

INPUT is a folder of this machine, and is uploaded first. The results are written beside it, and under PREFIX.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from elastic_cp import objects

COMMAND = (sys.executable, "-m", "elastic_cp")


def fit(data: object, out: object, rank: int) -> str:
    def processor_s() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    words = [*COMMAND, "fit", data, "--rank", rank, "--out", out, "--overwrite", "--json"]
    began, used_s = time.monotonic(), processor_s()
    summary = json.loads(subprocess.run(list(map(str, words)), stdout=subprocess.PIPE, check=True).stdout)
    took_s, seconds = time.monotonic() - began, summary["seconds"]
    # Before the job and after the export's last part: starting, checking the destination, and publishing.
    rest_s = took_s - seconds["load"] - seconds["fit"] - seconds["export"]
    return (
        f"whole {took_s:.1f} s: load {seconds['load']:.1f}, fit {seconds['fit']:.1f},"
        f" export {seconds['export']:.1f}, the rest {rest_s:.1f}; processor {processor_s() - used_s:.1f} s;"
        f" {summary['nnz']:,} nonzeros, fit {summary['fit']:.4f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path)
    parser.add_argument("prefix")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rank", type=int, default=32)
    args = parser.parse_args()
    there = objects.sizes_under(uploaded := f"{args.prefix}/input")
    for path in args.input.iterdir():
        if there.get(url := f"{uploaded}/{path.name}") != path.stat().st_size:
            objects.put(url, path.read_bytes())
    with tempfile.TemporaryDirectory(dir=args.input.parent) as folder:
        for _ in range(args.runs):
            print("disk   ", fit(args.input, f"{folder}/result", args.rank), flush=True)
            print("objects", fit(uploaded, f"{args.prefix}/result", args.rank), flush=True)
    subprocess.run([*COMMAND, "verify", f"{args.prefix}/result", args.input], check=True)


if __name__ == "__main__":
    main()
