"""How long a local cluster takes to start and stop, and the private memory of an idle node.

python benchmarks/packed_nodes.py 8 1000
"""

import argparse
import statistics
import time
from pathlib import Path

import psutil

from elastic_cp.cluster import local
from elastic_cp.cluster.launch import DEFAULT_ENTRY


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", type=int, nargs="+")
    parser.add_argument("--folder", type=Path, help="where the cluster's temporary folder goes")
    parser.add_argument("--idle-s", type=float, default=5.0)
    parser.add_argument("--entry", nargs=1, default=DEFAULT_ENTRY, help="a script to run as the parent")
    options = parser.parse_args()
    for count in options.counts:
        started = time.perf_counter()
        with local.temporary(count, options.folder, entry=options.entry) as folder:
            up_s = time.perf_counter() - started
            time.sleep(options.idle_s)
            nodes = [psutil.Process(member.pid) for member in local.running(folder)]
            private_mb = [node.memory_full_info().uss / 1e6 for node in nodes]
            started = time.perf_counter()
        print(
            f"{len(nodes)} nodes: up in {up_s:.2f} s, gone in {time.perf_counter() - started:.2f} s;"
            f" private memory: median {statistics.median(private_mb):.1f} MB, most {max(private_mb):.1f} MB"
        )


if __name__ == "__main__":
    main()
