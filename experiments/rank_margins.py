"""python -m experiments.rank_margins: a larger rank must win by some standard errors of the folds.

See journal/bugs/the-wrong-rank-can-be-kept.md.
"""

import numpy as np

from elastic_cp.model.prediction import ranking
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned


def compared(seed):
    """What rank 5 gains on rank 1: truly, on the held-out cells, and the standard error of that."""
    random, shape, found = np.random.default_rng(seed), (20, 8, 6), []
    means = 3 * full([random.gamma(0.5, 1, (size, 5)) + 0.05 for size in shape])
    data, *again = random.poisson(means * random.gamma(2, 1 / 2, (400, *shape))).astype(float)
    for rank in (1, 5):
        tensor = partitioned(data, (1, 1, 1))
        job = Job(tensor, Settings(rank=rank, loss="gaussian"), entry_s=1e-6, searchers=1).run(60)
        folds = [
            ranking.held_out_deviances(job.problem, tensor.blocks[0], job.read(0), [fold], bool)[0]
            for fold in range(ranking.FOLDS)
        ]
        found.append([np.square(again - full(job.factors())).sum() / np.square(again).sum(), *folds])
    truly, *folds = np.subtract(*found)
    return truly, np.mean(folds), np.std(folds, ddof=1) / np.sqrt(len(folds))


if __name__ == "__main__":
    truly, gain, error = np.transpose([compared(seed) for seed in range(100)])
    for margin in (0, 0.5, 1, 2):
        lost = np.abs(truly) * ((gain > margin * error) != (truly > 0))
        large, small = ((lost[side] > 0.02).sum() for side in (truly < 0, truly > 0))
        print(f"{margin} errors: mean loss {lost.mean():.3f}, too large {large}, too small {small}")
