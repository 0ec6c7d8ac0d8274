"""Patterns beside giant labels of several modes at once."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned
from tests.model.test_magnitudes import fit_of


def fitted(random, means, rank, grid):
    data = random.poisson(means).astype(float)
    job = Job(partitioned(data, grid), Settings(rank=rank), entry_s=1e-5, searchers=2).run(60)
    return job, fit_of(job, data, means)


def beside(hubs, grid=(2, 1, 1)):
    """Each hub is a mode, a label, and its counts over those of the five patterns."""
    random, shape = np.random.default_rng(1), (900, 33, 18)
    means = 7000 * full([random.dirichlet([0.2] * size, 5).T for size in shape])
    for mode, label, times in hubs:
        columns = [random.dirichlet([3] * size)[:, None] for size in shape]
        columns[mode] = np.eye(shape[mode])[:, [label]]
        means += 35_000 * times * full(columns)
    return fitted(random, means, 5 + len(hubs), grid)


def test_hubs_in_two_modes_hide_no_pattern():
    random = np.random.default_rng(0)
    means = 7000 * full([random.dirichlet([0.2] * size, 5).T for size in (900, 33, 18)])
    means[:, 7] += 2500 * np.outer(random.gamma(0.5, 2, 900), random.dirichlet([3] * 18))
    means[:, :, 3] += 2500 * np.outer(random.gamma(2, 0.5, 900), random.dirichlet([3] * 33))
    job, planted = fitted(random, means, 7, (2, 1, 1))
    assert job.verdict is Verdict.CONVERGED and job.fit() > planted


@pytest.mark.parametrize(
    ("hubs", "grid"),
    [
        ([(1, 7, 60), (2, 3, 60)], (2, 2, 1)),
        ([(1, 7, 300), (2, 3, 300)], (2, 1, 1)),
        ([(1, 7, 60), (1, 9, 30), (2, 3, 60), (2, 11, 20)], (2, 1, 1)),
        ([(1, 7, 60), (0, 3, 60)], (2, 1, 1)),
    ],
    ids=["split grid", "300 times", "two in each mode", "a station and a card"],
)
def test_nor_do_other_hubs_that_share_the_counts(hubs, grid):
    job, planted = beside(hubs, grid)
    assert job.verdict is Verdict.CONVERGED and job.fit() > planted


@pytest.mark.parametrize("mode", [0, 2])
def test_hubs_that_together_drown_the_patterns_leave_the_fit_stopped(mode):
    assert beside([(1, 7, 1e4), (mode, 3, 1e4)])[0].verdict is Verdict.STOPPED


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize(
    ("shape", "evenness", "rank", "counts", "seed"),
    [
        ((300, 8, 6, 4), 0.05, 3, 1e5, 8),
        ((5, 4, 3), 0.05, 3, 1e5, 11),
        ((300, 8, 6, 4), 0.05, 2, 1e7, 11),
        ((500, 30, 24), 0.02, 2, 1e9, 4),
        ((200, 20, 10), 0.02, 3, 1e5, 100),
    ],
    ids=["stray counts", "tiny", "a tail", "a long tail", "nothing beside the giants"],
)
def test_patterns_that_are_steep_in_every_mode_drown_nothing(shape, evenness, rank, counts, seed):
    random = np.random.default_rng(seed)
    means = counts * full([random.dirichlet([evenness] * size, rank).T for size in shape])
    job, planted = fitted(random, means, rank, (2, 1, 1, 1)[: len(shape)])
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.999 * planted


def test_nor_do_those_with_billions_of_counts_in_a_small_table():
    random = np.random.default_rng(28)
    means = 1e9 * full([random.dirichlet([0.2] * size, 2).T for size in (300, 8, 6, 4)])
    assert fitted(random, means, 2, (2, 1, 1, 1))[0].verdict is Verdict.CONVERGED
