"""A giant card under the non-negative losses other than Poisson."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned
from tests.model.test_magnitudes import fit_of


def beside_a_giant(loss, times, seed, grid=(2, 1, 1), **settings):
    random, shape = np.random.default_rng(seed), (300, 24, 12)
    means = 7000 * full([random.dirichlet([0.2] * size, 5).T for size in shape])
    means[7] += 35_000 * times * full([random.dirichlet([3] * size)[:, None] for size in shape[1:]])
    data = random.poisson(means).astype(float)
    job = Job(
        partitioned(data, grid), Settings(rank=6, loss=loss, **settings), entry_s=1e-5, searchers=2
    ).run(300)
    return job, fit_of(job, data, means)


@pytest.mark.parametrize(
    ("loss", "times", "seed"),
    [
        ("beta:1.5", 1000, 1),
        ("beta:1.2", 100, 2),
        ("beta:1.2", 10_000, 3),
        ("negative-binomial:1e6", 1000, 4),
    ],
)
def test_the_others_patterns_are_reached(loss, times, seed):
    job, planted = beside_a_giant(loss, times, seed)
    assert job.verdict is Verdict.CONVERGED and job.fit() > planted


@pytest.mark.parametrize("options", [{"grid": (2, 2, 1)}, {"ridge": 1e-9}])
def test_also_on_a_split_grid_and_with_a_ridge(options):
    job, planted = beside_a_giant("beta:1.5", 1000, 1, **options)
    assert job.verdict is Verdict.CONVERGED and job.fit() > planted
