"""Small dense arrays drawn from each loss's own distribution, and plain formulas to hold results against."""

import functools

import numpy as np

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from tests.model.counts import cosines
from tests.model.inprocess import Job, Partitioned


def full(factors):
    """The CP model at every cell."""
    columns = zip(*(np.asarray(rows, np.float64).T for rows in factors), strict=True)
    return sum(functools.reduce(np.multiply.outer, column) for column in columns)


def planted(name, shape, rank, seed=0, mean=2.0):
    """Returns the factors, and the data as a dense array. `mean` is that of a non-negative model."""
    random, loss = np.random.default_rng(seed), loss_named(name)
    if loss.nonnegative:
        factors = [random.gamma(0.5, 1, (size, rank)) + 0.02 for size in shape]
        factors[0] *= mean / full(factors).mean()
    else:
        factors = [random.normal(size=(size, rank)) for size in shape]
        factors[0] *= 1.5 / full(factors).std()
        if loss.name == "poisson-log":
            factors = [np.tanh(rows) * 1.2 for rows in factors]
    m = full(factors)
    draw = {
        "poisson": lambda: random.poisson(m),
        "beta": lambda: random.poisson(m),
        "negative-binomial": lambda: random.negative_binomial(loss.parameter, 1 / (1 + m)),
        "bernoulli-odds": lambda: random.random(shape) < m / (1 + m),
        "bernoulli-logit": lambda: random.random(shape) < 1 / (1 + np.exp(-m)),
        "poisson-log": lambda: random.poisson(np.exp(m)),
        "gamma": lambda: random.exponential(m),
        "rayleigh": lambda: random.rayleigh(m * np.sqrt(2 / np.pi)),
        "gaussian": lambda: m + random.normal(0, 0.3, shape),
        "huber": lambda: m + 0.3 * random.standard_t(2, shape),
    }
    return factors, draw[loss.name]().astype(np.float64)


def events(shape, counts, seed=0, spread=0.1):
    """Distinct cells and their counts, of which `counts[r]` are drawn from component r."""
    random = np.random.default_rng(seed)
    drawn = [
        np.column_stack([random.choice(size, count, p=random.dirichlet([spread] * size)) for size in shape])
        for count in counts
    ]
    cells, values = np.unique(np.concatenate(drawn), axis=0, return_counts=True)
    return cells, values.astype(float)


def boxes(strengths):
    """Components that share no row, so that a random start keeps whichever it happens to meet."""
    random = np.random.default_rng(0)
    factors = [np.kron(np.eye(len(strengths)), random.normal(1, 0.1, (side, 1))) for side in (12, 3, 3)]
    factors[0] *= strengths
    return factors, full(factors)


def partitioned(data, grid, **options):
    return Partitioned(np.argwhere(data), data[data != 0], data.shape, grid, **options)


def fitted(data, grid, earlier=None, slice_mode=0, most_exchanges=400, **settings):
    tensor = partitioned(data, grid, slice_mode=slice_mode)
    job = Job(tensor, Settings(**settings), earlier=earlier, entry_s=1e-5)
    while job.verdict is Verdict.CONTINUE:
        assert job.setbacks < 4
        if job.exchanges >= most_exchanges:
            job.controller.stop()
        job.step()
    assert all(np.isfinite(rows).all() for rows in job.factors())
    return job


def total_loss(name, data, factors):
    return float(loss_named(name).value(data, full(factors)).sum())


def congruence(found, truth):
    """The worst, over the true components, of the best product of cosines with a found one."""
    return np.prod([cosines(*pair) for pair in zip(found, truth, strict=True)], axis=0).max(axis=0).min()
