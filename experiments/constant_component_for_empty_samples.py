"""Would a constant component give an empty sample no events, and at what cost? Run from the root.

See journal/bugs/an-empty-sample-of-a-wide-matrix-holds-events.md.
"""

import numpy as np
from scipy.optimize import minimize
from scipy.special import logsumexp, xlogy

from elastic_cp.model.problem import Settings
from elastic_cp.model.training.lone_slices import LoneSlices
from tests.model.inprocess import Job, Partitioned
from tests.model.test_lone_slices import entries


def figures(counts, rows, columns):
    def deviance(logs):
        return (xlogy(counts, counts) - counts - counts * logs + np.exp(logs)).sum()

    null = np.log(np.outer(counts.sum(1), counts.sum(0)) / counts.sum() + 1e-300)
    norms, settings = np.linalg.norm(columns, axis=0), Settings(rank=rows.shape[1], loss="poisson-log")
    alone = LoneSlices(settings, *entries(counts), [rows * norms, columns / norms], 1)
    empty = np.exp(alone.rows(1, *entries(0 * counts[:1])) @ (columns / norms).T).sum()
    return f"fit {1 - deviance(rows @ columns.T) / deviance(null):.3f}, empty {empty:.2f}"


def refitted(counts, logs, rank, pinned):
    """With a normal prior about the margins. With `pinned`, the columns' first component is 1."""
    (samples, width), free, levels = counts.shape, rank - pinned, logs.mean(1)
    null = np.log(np.outer(counts.sum(1) + 0.5, counts.sum(0) + 0.5) / counts.sum())
    left, sizes, right = np.linalg.svd(logs - levels[:, None] * pinned, full_matrices=False)
    rows, columns = left[:, :free] * sizes[:free] ** 0.5, right[:free].T * sizes[:free] ** 0.5

    def factors(point):
        own = point[samples * rank :].reshape(width, free)
        return point[: samples * rank].reshape(samples, rank), np.c_[np.ones(width), own] if pinned else own

    def cost(point):
        rows, columns = factors(point)
        away, weight = (m := rows @ columns.T) - null, 0.2 * rank / samples
        away -= away.mean(0)
        slopes = np.exp(m) - counts + weight * away
        gradient = np.r_[(slopes @ columns).ravel(), (slopes.T @ rows)[:, pinned:].ravel()]
        return (np.exp(m) - counts * m).sum() + weight / 2 * (away**2).sum(), gradient

    start = np.r_[(np.c_[levels, rows] if pinned else rows).ravel(), columns.ravel()]
    return factors(minimize(cost, start, jac=True, method="L-BFGS-B", options={"maxiter": 3000}).x)


for seed, rank in [(1, 3), (1, 4), (2, 4), (1, 6)]:
    random = np.random.default_rng(seed)
    sizes = 200 * random.lognormal(0, 0.7, (20, 1))
    counts = random.poisson(sizes * random.dirichlet([0.5] * 300, 3)[np.arange(20) % 3])
    tensor = Partitioned(*entries(counts.T), counts.T.shape, (1, 1))
    job = Job(tensor, Settings(rank=rank, loss="poisson-log"), searchers=1)
    columns, rows = (each.astype(float) for each in job.run().factors())
    least = np.exp(minimize(lambda row, own=columns: logsumexp(own @ row), np.zeros(rank)).fun)
    others = [figures(counts, *refitted(counts, rows @ columns.T, rank, pinned)) for pinned in (0, 1)]
    print(seed, rank, figures(counts, rows, columns), f"least {least:.1f}", others)
