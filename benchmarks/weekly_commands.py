"""Times a week's other commands beside its fit, on a dataset and on the raw files.

    python benchmarks/weekly_commands.py FOLDER [--riders N] [--runs N] [--only NAME ...]

The first run in a folder writes two weeks of raw taps, adds them to a dataset, and fits the first.
`anomalies` and `assign` ask about the second. Prints each whole command's seconds, run by run.
"""

import argparse
import json
import subprocess
import tempfile
from datetime import date, timedelta
from pathlib import Path

from job import COMMAND, watched
from one_machine import generated
from refresh import COLUMNS, MODES, NAME


def seconds_of(*words: object) -> float:
    return round(watched([*COMMAND, *words], sample_s=600)[0], 2)


def measure(args: argparse.Namespace, cluster: list) -> None:
    result, weeks = args.folder / "result", [args.folder / f"week-{week}" for week in range(2)]
    for week, folder in enumerate([] if result.exists() else weeks):
        generated(
            folder, "--raw", "--riders", args.riders, "--week", week, parts=args.riders // 3_000_000 + 1
        )
        seconds_of("dataset", "add", NAME, folder, "--modes", COLUMNS, "--no-key", *cluster)
    shown = json.loads(subprocess.check_output([*COMMAND, "dataset", "show", NAME, "--json", *cluster]))
    sunday, modes = date.fromisoformat(shown["dates"][1]) - timedelta(7), ["--modes", MODES]
    first = [f"dataset:{NAME}", *cluster, "--until", sunday, *modes]
    second = [f"dataset:{NAME}", *cluster, "--since", sunday + timedelta(1)]
    if not result.exists():
        seconds_of("fit", *first, "--rank", 32, "--out", result)
    commands = {
        "fit": ["fit", *first, "--rank", 32],
        "inspect": ["inspect", *first],
        "anomalies": ["anomalies", result, *second, "--by", "station,weekday"],
        "anomalies-hourly": ["anomalies", result, *second, "--by", "station,hour-of-week"],
        "assign": ["assign", result, *second],
        "verify": ["verify", result, f"dataset:{NAME}", *cluster],
        "assign-own": ["assign", result],
        "fit-files": ["fit", weeks[0], *modes, "--rank", 32],
        "inspect-files": ["inspect", weeks[0], *modes],
        "verify-files": ["verify", result, weeks[0]],
    }
    seconds: dict[str, list[float]] = {name: [] for name in args.only or commands}
    for _ in range(args.runs):
        for name, own in seconds.items():
            with tempfile.TemporaryDirectory(dir=args.folder) as folder:
                out = ["--out", Path(folder, "out")] if commands[name][0] in ("fit", "assign") else []
                own.append(seconds_of(*commands[name], *out))
    print(json.dumps(seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--riders", type=int, default=22_000_000)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--only", nargs="+")
    args = parser.parse_args()
    seconds_of("cluster", "up", cluster := args.folder / "cluster")
    try:
        measure(args, ["--cluster", cluster])
    finally:
        seconds_of("cluster", "down", cluster)


if __name__ == "__main__":
    main()
