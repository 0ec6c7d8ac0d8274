"""Fits that were wrong, and the limits of a loss."""

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from tests.model import test_hubs_in_two_modes
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import fitted, full
from tests.model.test_huber_sizes import readings
from tests.model.test_open_optima import audited

MOST_FOR_WEAK_PATTERNS = 1250
"""They take 100 to over 600 exchanges, by the start."""


def exchanges_to_pass_the_audit(*fit):
    job, losses = audited(*fit)
    assert job.verdict is Verdict.CONVERGED
    assert max(suite.audit.gains_by_group(*losses).values()) <= suite.MOST_GROUP_GAIN
    return job.exchanges


@pytest.mark.parametrize(("gain", "further", "ratio"), [(0.0, 0.02, 0.2), (0.0, 0.03, 0.3), (0.5, 0.15, 0.3)])
def test_the_audit_holds_a_group_against_its_own_gain_or_a_tenth_of_the_mean(gain, further, ratio):
    """Every other group has gained 1, and gains no more."""
    null, before = np.ones(1024), np.zeros(1024)
    before[:2] = 1 - gain
    after = before - further * (np.arange(1024) < 2)
    gains = suite.audit.gains_by_group(null, before, after, np.arange(1024))
    assert gains["worst_512th_by_label"] == gains["worst_512th_by_activity"] == pytest.approx(ratio, rel=0.01)


def test_no_512th_of_a_few_riders_gains_a_quarter_more():
    """The patterns are so weak that many riders' gains are near zero."""
    exchanges = []
    for seed in range(1, 30):
        drawn = suite.riders(np.random.default_rng(seed), 500, (30, 24), 3, 60, spread=20, mixing=1)
        settings = Settings(rank=3, seed=seed)
        exchanges.append(exchanges_to_pass_the_audit(drawn, settings, 2, MOST_FOR_WEAK_PATTERNS))
    assert np.median(exchanges) <= 250


def test_no_512th_gains_a_quarter_more_under_huber():
    for seed in (35, 47, 36, 9, 38):
        drawn = suite.riders(np.random.default_rng(seed), 1000, (40, 24), 12, 10)
        settings = Settings(rank=4, seed=seed, loss="huber", method="sync")
        assert exchanges_to_pass_the_audit(drawn, settings, 3) <= 400


def test_a_lone_slice_of_outliers_takes_components_only_because_hubers_loss_is_lower_so():
    """Without that slice, the same rank finds the patterns."""
    random = np.random.default_rng(1)
    means, data = readings(random)
    wild = random.random(data.shape) < 0
    wild[700] = True
    data[wild] = 1e4 * random.choice([-1, 1], wild.sum()) * random.uniform(0.5, 1.5, wild.sum())
    found, clean = (
        full(fitted(each, (2, 1, 1), most_exchanges=100, loss="huber", rank=4).factors())
        for each in (data, np.delete(data, 700, axis=0))
    )
    assert np.median(np.abs(clean - np.delete(means, 700, axis=0))) < 0.05
    loss = loss_named("huber")
    assert loss.value(data, found).sum() < loss.value(data, means).sum()
    assert np.median(np.abs(found - means)) > 0.05


def test_uneven_hubs_in_a_small_table_are_fitted_or_end_as_stopped():
    for seed in (0, 3, 6, 7, 9, 15, 33):
        random, shape = np.random.default_rng(seed), (60, 12, 8)
        means = 7000 * full([random.dirichlet([0.2] * size, 3).T for size in shape])
        for mode in (1, 2):
            columns = [random.dirichlet([0.1] * size)[:, None] for size in shape]
            columns[mode] = np.eye(shape[mode])[:, [3]]
            means += 1e9 * full(columns)
        job, planted = test_hubs_in_two_modes.fitted(random, means, 5, (2, 1, 1))
        assert job.verdict is Verdict.STOPPED or 1 - job.fit() < 2 * (1 - planted)


def test_beta_does_not_drift_down_on_sparse_noise():
    cells = np.unique(np.random.default_rng(0).integers(2000, size=(20_000, 8)), axis=0)
    tensor = Partitioned(cells, np.ones(len(cells)), (2000,) * 8, (2, *(1,) * 7))
    job = Job(tensor, Settings(rank=4, loss="beta"), entry_s=1e-5, searchers=1)
    for _ in range(11):
        job.step()
    early = job.fit()
    assert job.run(80).fit() > 0.99 * early
