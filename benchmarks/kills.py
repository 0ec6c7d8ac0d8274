"""Times a fit on a local cluster without failures, and again while a node is killed every 3 to 5 seconds.

    elastic-cp generate week --kind neighbourhoods --riders 4000000
    python benchmarks/kills.py week [--nodes 8] [--pairs 3] [-- OPTIONS OF FIT]

The first kill comes within a second of the submission, and they go on until the job ends. Each takes a node
at random, which may be the coordinator, and the cluster restarts it. Each run has a new cluster, and each
answer is verified.
"""

import argparse
import contextlib
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from job import parse_arguments, timed_fit

from elastic_cp import Cluster
from elastic_cp.cluster import local

FIRST_S = (0, 1)
GAP_S = (3, 5)


def keep_killing(folder: Path, draw: random.Random, stop: threading.Event) -> int:
    """Returns the number of kills."""
    kills = 0
    with Cluster(folder) as cluster:
        cluster.wait_for_nodes()
        parent = psutil.Process(cluster.nodes()[0].pid).parent()
        while not (cluster.jobs() or stop.wait(0.02)):
            pass
        while not stop.wait(draw.uniform(*(GAP_S if kills else FIRST_S))):
            with contextlib.suppress(psutil.NoSuchProcess):
                draw.choice(parent.children()).kill()
                kills += 1
    return kills


def show(name: str, result: dict) -> None:
    keys = ("seconds", "fit", "converged", "exchanges", "failures", "phases")
    print(name, json.dumps({key: result[key] for key in keys}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=0)
    args, fit_options = parse_arguments(parser)
    for seed in range(args.first_seed, args.first_seed + args.pairs):
        options = ["--seed", str(seed), *fit_options]
        with local.temporary(args.nodes) as cluster:
            clean = timed_fit(args.input, ["--cluster", str(cluster), *options])
        show("clean", clean)
        with local.temporary(args.nodes) as cluster, ThreadPoolExecutor() as pool:
            killing = pool.submit(keep_killing, cluster, random.Random(seed), stop := threading.Event())
            try:
                faulty = timed_fit(args.input, ["--cluster", str(cluster), *options], on_end=stop.set)
            finally:
                stop.set()
        show(f"{killing.result()} kills", faulty)
        print(f"ratio {faulty['seconds'] / clean['seconds']:.2f}", flush=True)


if __name__ == "__main__":
    main()
