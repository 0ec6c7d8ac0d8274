"""What a job leaves in its nodes' memory."""

import numpy as np
import psutil

from tests.cluster.waiting import eventually


def test_idle_nodes_give_a_deleted_jobs_memory_back(cluster):
    def private_mb():
        held = (psutil.Process(node.pid).memory_info() for node in cluster.nodes())
        return sum(each.rss - each.shared for each in held) / 1e6

    def run(riders):
        cells = np.random.default_rng(0).integers(0, (riders, 50, 20), (3 * riders, 3))
        job = cluster.submit((cells, np.ones(len(cells))), 32, time_limit=3)
        job.wait()
        job.delete()

    run(1000)
    before = private_mb()
    run(400_000)
    eventually(lambda: private_mb() < before + 40, timeout_s=20)
