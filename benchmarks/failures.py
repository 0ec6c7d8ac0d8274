"""Times a fit on a local cluster without failures, and again with four of them.

    python benchmarks/failures.py INPUT [--nodes 100] [--pairs 3] [-- OPTIONS OF FIT]

At even fractions of the clean run's time, an owner is killed, another is paused for 30 s, the coordinator is
killed, and 1% of the workers are killed. Each run has a new cluster, and each answer is verified.
"""

import argparse
import contextlib
import json
import math
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from job import COMMAND, parse_arguments, timed_fit

PAUSE_S = 30
FAULTS = (("owner", "kill"), ("owner", "pause"), ("coordinator", "kill"), ("worker", "kill"))


def run(*words: object) -> str:
    return subprocess.run([*COMMAND, *map(str, words)], check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def new_cluster(nodes: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder:
        run("cluster", "up", cluster := Path(folder, "cluster"), "--nodes", nodes)
        try:
            yield cluster
        finally:
            run("cluster", "down", cluster)


def victims(cluster: Path, role: str) -> list[int]:
    """Waits out a recovery, during which no node has a role."""
    while True:
        if any(
            job["state"] == "converged" for job in json.loads(run("jobs", "--cluster", cluster, "--json"))
        ):
            raise SystemExit("the job ended before all four failures; give it a larger input or rank")
        nodes = json.loads(run("status", "--cluster", cluster, "--json"))["nodes"]
        able = [node for node in nodes if node["alive"] and role in node["roles"]]
        able = [node for node in able if role == "coordinator" or "coordinator" not in node["roles"]]
        if able:
            return [node["pid"] for node in able[-math.ceil(len(nodes) / 100) if role == "worker" else -1 :]]


def inject(cluster: Path, clean_s: float) -> None:
    began = time.monotonic()
    for turn, (role, fault) in enumerate(FAULTS, start=1):
        time.sleep(max(0, began + clean_s * turn / (len(FAULTS) + 1) - time.monotonic()))
        for pid in victims(cluster, role):
            os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            if fault == "pause":
                threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT)).start()


def show(name: str, result: dict) -> None:
    keys = ("seconds", "fit", "converged", "exchanges", "failures", "phases")
    print(name, json.dumps({key: result[key] for key in keys}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--pairs", type=int, default=3)
    args, fit_options = parse_arguments(parser)
    for seed in range(args.pairs):
        options = ["--seed", str(seed), *fit_options]
        with new_cluster(args.nodes) as cluster:
            clean = timed_fit(args.input, ["--cluster", str(cluster), *options])
        show("clean", clean)
        with new_cluster(args.nodes) as cluster, ThreadPoolExecutor() as pool:
            injecting = pool.submit(inject, cluster, clean["seconds"])
            faulty = timed_fit(args.input, ["--cluster", str(cluster), *options])
            injecting.result()
        show("faulty", faulty)
        print(f"ratio {faulty['seconds'] / clean['seconds']:.2f}", flush=True)


if __name__ == "__main__":
    main()
