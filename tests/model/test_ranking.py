"""Ranks of a small dense table are compared on the same held-out cells."""

import numpy as np
import pytest

from elastic_cp.model.losses import NAMES, loss_named
from elastic_cp.model.prediction import ranking
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers.dense import Table
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned, planted
from tests.model.test_magnitudes import faint_table


def score(data, exchanges=60, **settings):
    job = Job(partitioned(data, (1,) * data.ndim), Settings(**settings), entry_s=1e-6, searchers=1)
    fit, folds = job.run(exchanges).fit(), range(ranking.folds_of(job.problem))
    terms = ranking.held_out_deviances(job.problem, job.tensor.blocks[0], job.read(0), folds, bool)
    return ranking.score([terms], fit)


@pytest.mark.parametrize("name", NAMES)
def test_the_planted_rank_beats_a_lower_and_a_higher_one(name):
    data = planted(name, (30, 12, 8), 3)[1]
    assert max((1, 3, 10), key=lambda rank: score(data, rank=rank, loss=name)) == 3


@pytest.mark.parametrize("seed", range(3))
def test_a_rank_that_fits_a_few_giant_outliers_loses(seed):
    random, shape = np.random.default_rng(seed), (30, 10, 8)
    means = 3 * full([random.gamma(1, 1, (size, 3)) + 0.05 for size in shape])
    data = random.poisson(means * random.gamma(2, 1 / 2, shape)).astype(float)
    assert max((3, 8, 16), key=lambda rank: score(data, rank=rank, loss="gaussian")) == 3


def test_many_sharp_patterns_win_even_in_a_hurry():
    random = np.random.default_rng(0)
    means = full([random.gamma(0.2, 1, (size, 24)) for size in (40, 16, 10)])
    data = random.poisson(means * 8 / means.mean()).astype(float)
    assert score(data, exchanges=1, rank=24) > score(data, exchanges=1, rank=3) + 0.2


def test_a_faint_table_is_left_to_the_predictive_fit():
    random = np.random.default_rng(0)
    assert score(random.poisson(faint_table(random, 1e6, 0.07)).astype(float), rank=3) is None


def test_a_version_counts_for_no_more_than_it_has_fitted():
    assert ranking.score([(1.0, 4.0), (1.0, 4.0)], 0.9) == 0.75
    assert ranking.score([(1.0, 4.0)], 0.2) == 0.2 and ranking.score([], 0.2) is None


@pytest.mark.parametrize("name", ["gaussian", "huber", "gamma", "bernoulli-odds", "poisson-log"])
def test_sweeps_come_to_the_optimum_of_the_weighed_loss_with_its_ridge(name):
    (factors, data), ridge = planted(name, (20, 8, 6), 2), 0.01
    tensor, weights = partitioned(data, (1, 1, 1)), np.random.default_rng(0).choice([0, 0.5, 1], data.shape)
    table = Table(tensor.problem(Settings(rank=2, loss=name, ridge=ridge)), tensor.margins)
    for _ in range(200):
        factors = table.swept(data, weights, factors)
    slopes = weights * loss_named(name).derivative(data, full(factors))
    if name == "huber":  # A cell costs f(w x, w m) / w.
        slopes = loss_named(name).derivative(weights * data, weights * full(factors))
    for component in (full([rows[:, [r]] for rows in factors]) for r in range(2)):
        assert -(slopes * component).sum() == pytest.approx(2 * ridge * (component**2).sum(), rel=0.02)
