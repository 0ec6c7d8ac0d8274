"""The processor time of an idle local cluster's leader, and of its busiest other node, in percent of a core.

python benchmarks/idle_leader.py 2048
"""

import argparse
import json
import time

from packed_nodes import cpu_seconds

import elastic_cp
from elastic_cp.cluster import local

SETTLING_S = 15
WINDOW_S = 10
WINDOWS = 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("nodes", type=int)
    args = parser.parse_args()
    with local.temporary(args.nodes) as folder, elastic_cp.Cluster(folder) as cluster:
        cluster.wait_for_nodes()
        time.sleep(SETTLING_S)
        for _ in range(WINDOWS):
            nodes = [node for node in cluster.nodes() if node.alive]
            (leader,) = (node.pid for node in nodes if "coordinator" in node.roles)
            before = {node.pid: cpu_seconds(node.pid) for node in nodes}
            time.sleep(WINDOW_S)
            spent = {pid: 100 * (cpu_seconds(pid) - before[pid]) / WINDOW_S for pid in before}
            figures = {"all": sum(spent.values()), "leader": spent.pop(leader), "next": max(spent.values())}
            print(json.dumps({"alive": len(nodes)} | {key: round(x, 1) for key, x in figures.items()}))


if __name__ == "__main__":
    main()
