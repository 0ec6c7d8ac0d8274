"""Times a week's other commands beside its warm fit. Prints each one's seconds, run by run.

    python benchmarks/weekly_commands.py RESULT INPUT SCRATCH [--runs N] [--cluster FOLDER]

RESULT is a fit of a tensor from `elastic-cp generate`, and INPUT is the next week of it.
"""

import argparse
import json
import tempfile
from pathlib import Path

from job import COMMAND, watched


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("result", "input", "scratch"):
        parser.add_argument(name)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--cluster")
    args = parser.parse_args()
    data = [args.input, *(["--cluster", args.cluster] if args.cluster else [])]
    commands = {
        "warm fit": ["fit", *data, "--warm-start", args.result],
        "assign": ["assign", args.result],
        "assign with input": ["assign", args.result, *data],
        "anomalies": ["anomalies", args.result, *data, "--by", "station,hour"],
    }
    seconds: dict[str, list[float]] = {name: [] for name in commands}
    for _ in range(args.runs):
        for name, words in commands.items():
            with tempfile.TemporaryDirectory(dir=args.scratch) as folder:
                out = [] if name == "anomalies" else ["--out", Path(folder, "out")]
                seconds[name].append(round(watched([*COMMAND, *words, *out], sample_s=60)[0], 1))
        print(json.dumps(seconds), flush=True)


if __name__ == "__main__":
    main()
