"""What training costs on a tensor with several large modes: bytes, seconds and memory, by method.

    python benchmarks/wide.py FOLDER --nodes 32 [--rank 16] [--mbit 1000] [--methods elastic sync average]

Each node stands for a machine. All fits train from one search's start. `rig.py` says what that needs.
`--packed` lets the nodes share one machine, as a local cluster does, and counts no bytes.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
from rig import Rig, Running

SHOWN = ("converged", "fit", "exchanges", "seconds", "load_s", "search_s", "train_s", "train_mb")


@contextlib.contextmanager
def watching_memory(running: Running) -> Iterator[list[tuple[float, list[float]]]]:
    """Times, each with every node's resident megabytes, without the libraries that they share."""
    nodes = [psutil.Process(node.pid) for node in running.cluster.nodes()]
    samples, done = [], threading.Event()

    def watch() -> None:
        while not done.wait(0.05):
            sizes = [node.memory_info() for node in nodes]
            samples.append((time.monotonic(), [(own.rss - own.shared) / 1e6 for own in sizes]))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield samples
    finally:
        done.set()
        watcher.join()


def measured(running: Running, data: Path, out: Path, rank: int, **options) -> dict:
    with watching_memory(running) as samples:
        began = time.monotonic()
        found = running.fit(data, out, rank, **options)
    trains_at = began + found["load_s"] + found["search_s"] + found["train_s"] / 4
    training = [own for at, own in samples if 0 < at - trains_at < found["train_s"] * 3 / 4] or [[0.0]]
    peaks = list(map(max, zip(*training, strict=True)))
    shown = {key: found[key] for key in SHOWN if key in found} | {
        "training_mb_median_node": statistics.median(peaks),
        "training_mb_largest_node": max(peaks),
        "peak_mb_largest_node": max(max(own) for _, own in samples),
        "peak_mb_all_nodes": max(sum(own) for _, own in samples),
    }
    return {key: round(own, 5 if key == "fit" else 1) for key, own in shown.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--rank", type=int, default=16)
    parser.add_argument("--mbit", type=int, help="of each node's link")
    parser.add_argument("--packed", action="store_true")
    parser.add_argument("--methods", nargs="+", default=["elastic"])
    parser.add_argument("--options", type=json.loads, default={}, help="of `submit`, as JSON")
    args = parser.parse_args()
    rig = Rig(args.nodes, args.mbit, counted=not args.packed, same_start=True)
    with tempfile.TemporaryDirectory() as scratch, rig.running(Path(scratch)) as running:
        for method in args.methods:
            out = Path(scratch, "result")
            found = measured(running, args.folder, out, args.rank, method=method, **args.options)
            print(method, json.dumps(found), flush=True)


if __name__ == "__main__":
    main()
