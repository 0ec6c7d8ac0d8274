"""python -m experiments.predictive_truth SEED...: `predictive_fit` less the gain on new draws.

A line has a loss, a shape and a rank, and that error for each seed, or nan where no figure is given.
The planted rank is 4.
"""

import itertools
import sys
import tempfile

import numpy as np

from elastic_cp import Cluster, fit
from tests.model.second_draw import LOG_LINKS, LOSSES, SIGNED, draws, true_fit

DENSE = [((300, 24, 20), 1.0), ((100, 15, 12), 1.0), ((30, 10, 8), 1.0)]
SPARSE = [((2000, 30, 20), 0.03), ((300, 40, 30), 0.012), ((600, 400, 6), 0.02)]


def deviance(loss, seen, x):
    null = np.einsum("i,j,k->ijk", *(seen.sum(axis=others) for others in ((1, 2), (0, 2), (0, 1))))
    null = null / seen.sum() ** 2 * (loss not in SIGNED)
    x, null = (each[(null > 0) | (loss in SIGNED)] for each in (x, null))
    best = x if loss in SIGNED else np.maximum(x * (np.pi / 4) ** (0.5 * (loss == "rayleigh")), 1e-30)
    link = np.log if loss in LOG_LINKS else np.asarray
    return (LOSSES[loss](x, link(null)) - LOSSES[loss](x, link(best)) * ("bernoulli" not in loss)).sum()


def error(cluster, loss, shape, mean, rank, seed):
    count = 2 + min(10, 2_000_000 // np.prod(shape))
    seen, *unseen = draws(np.random.default_rng(seed), loss, shape, mean, count)
    result = fit((np.argwhere(seen), seen[seen != 0]), rank, loss=loss, cluster=cluster, time_limit=30)
    truth, own = (
        true_fit(result, loss, seen, *unseen),
        result.summary.null_loss - result.summary.saturated_loss,
    )
    if (shape, mean) in DENSE:  # A few cells decide the deviance of these, so each draw has its own.
        truth *= own / np.mean([deviance(loss, seen, each) for each in unseen])
    return np.nan if result.predictive_fit is None else result.predictive_fit - max(truth, -1)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Cluster.up(folder, 2) as running:
        try:
            for name, case, rank in itertools.product(LOSSES, DENSE + SPARSE, (4, 8)):
                if case in DENSE or name not in ("gamma", "rayleigh"):
                    errors = [error(running, name, *case, rank, int(seed)) for seed in sys.argv[1:]]
                    print(name, "x".join(map(str, case[0])), rank, *np.round(errors, 3), flush=True)
        finally:
            running.down()
