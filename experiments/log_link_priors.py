"""Priors for poisson-log, each minimised exactly over every cell. See journal/log-link-prior.md.

Prints each fit, and what the model explains of a second draw.   python -m experiments.log_link_priors
"""

import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from scipy.optimize import minimize

TENSORS = [(300, (100, 24), 8, 3, 16), (300, (100, 24), 8, 20, 12), (300, (100, 24), 6, 8, 6)]
"""Riders, the other modes, patterns, taps a rider, and the rank of the fit."""
PRIORS = [("counts", each) for each in (0, 0.01, 0.03, 0.1, 0.3)] + [
    ("squares", each) for each in (0.003, 0.02, 0.1)
]


def scored(tensor, prior):
    (riders, sizes, patterns, taps, rank), (kind, strength) = tensor, prior
    random = np.random.default_rng(0)
    truth = [taps * random.dirichlet([0.05] * patterns, riders)]
    means = np.einsum("ir,jr,kr->ijk", *truth, *(random.dirichlet([0.1] * n, patterns).T for n in sizes))
    x, fresh = random.poisson(means, (2, *means.shape))
    used = np.ix_(x.any(axis=(1, 2)), x.any(axis=(0, 2)), x.any(axis=(0, 1)))
    x, fresh = x[used], fresh[used]
    shape, shares = x.shape, np.outer(x.sum(axis=(0, 2)), x.sum(axis=(0, 1))).ravel() / x.sum() ** 2
    x, fresh = x.reshape(len(x), -1), fresh.reshape(len(x), -1)
    totals = x.sum(axis=1, keepdims=True)
    null, weight = np.log(totals * shares), strength * rank * sum(shape) / len(x)
    part = weight / (weight + totals) * (kind == "counts")
    target = (1 - part) * x + part * totals * shares

    def model(flat):
        a, b, c = np.split(flat.reshape(-1, rank), np.cumsum(shape)[:-1])
        rest = (b[:, None] * c).reshape(-1, rank)
        return a, b, c, rest, np.minimum(a @ rest.T, 30)

    def objective(flat):
        a, b, c, rest, m = model(flat)
        rates = np.exp(m)
        value, slopes = rates.sum() - np.vdot(target, m), rates - target
        if kind == "squares":
            apart = m - null - ((m - null) @ shares)[:, None]
            value, slopes = value + weight / 2 * (apart**2 @ shares).sum(), slopes + weight * apart * shares
        sums = (slopes.T @ a).reshape(*shape[1:], rank)
        return value, np.vstack([slopes @ rest, (sums * c).sum(1), (sums * b[:, None]).sum(0)]).ravel()

    def explained(y, m):
        base, own = ((np.exp(each) - y * each).sum() for each in (null, m))
        return (base - own) / (base - (y - y * np.log(np.maximum(y, 1))).sum())

    flat, figures = random.normal(0, 0.3, (sum(shape), rank)), []
    flat[:, 0] = np.repeat([-1.5, 2, 2], shape)
    for _ in range(2):
        flat = minimize(objective, flat.ravel(), jac=True, method="L-BFGS-B", options={"maxiter": 400}).x
        figures += [f"{explained(y, model(flat)[-1]):.3f}" for y in (x, fresh)]
    return tensor, prior, *figures


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        for line in pool.map(scored, *zip(*itertools.product(TENSORS, PRIORS), strict=True)):
            print(*line, flush=True)
