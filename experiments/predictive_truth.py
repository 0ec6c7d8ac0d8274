"""python -m experiments.predictive_truth SEED [LOSS...]: `fit`, `predictive_fit` and the true figure."""

import sys
import tempfile

import numpy as np

from elastic_cp import Cluster, fit
from tests.model.second_draw import LOSSES, draws, true_fit

DENSE = [((100, 15, 12), 1.0), ((30, 10, 8), 1.0)]
SPARSE = [((3000, 40, 30), 0.012), ((300, 40, 30), 0.012)]


def compare(cluster, loss, seed):
    random = np.random.default_rng(seed)
    for shape, mean in DENSE if loss in ("gamma", "rayleigh") else DENSE + SPARSE:
        seen, unseen = draws(random, loss, shape, mean)
        for rank in (4, 8):
            result = fit((np.argwhere(seen), seen[seen != 0]), rank, loss=loss, cluster=cluster, time_limit=5)
            figures = result.fit, result.predictive_fit, true_fit(result, loss, seen, unseen)
            print(loss, shape, rank, np.round(figures, 3), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Cluster.up(folder, 2) as running:
        try:
            for name in sys.argv[2:] or LOSSES:
                compare(running, name, int(sys.argv[1]))
        finally:
            running.down()
