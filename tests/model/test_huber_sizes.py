"""The size that Huber's steps start from is that of the patterns, whichever cells stand apart."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.counts import cosines
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events, fitted, full
from tests.model.test_magnitudes import assert_as_good_as_planted, boxes, fit_of


def readings(random):
    means = 3 * full([random.normal(size=(size, 4)) for size in (1500, 15, 10)])
    return means, means + random.normal(0, 0.3, means.shape)


def test_huber_keeps_its_patterns_beside_a_slice_of_outliers_among_scattered_ones():
    random = np.random.default_rng(1)
    means, data = readings(random)
    wild = random.random(data.shape) < 0.1
    wild[700] = True
    data[wild] = 1e4 * random.choice([-1, 1], wild.sum()) * random.uniform(0.5, 1.5, wild.sum())
    found = full(fitted(data, (2, 1, 1), most_exchanges=100, loss="huber", rank=4).factors())
    assert np.median(np.abs(found - means)) < 1


def test_a_lone_slice_of_outliers_takes_components_only_because_the_loss_is_lower_there():
    random = np.random.default_rng(1)
    means, data = readings(random)
    data[700] = 1e4 * random.choice([-1, 1], (15, 10)) * random.uniform(0.5, 1.5, (15, 10))
    job = fitted(data, (2, 1, 1), most_exchanges=100, loss="huber", rank=4)
    assert job.fit() > 1.2 * fit_of(job, data, means)


@pytest.mark.parametrize("seed", [3, 5, 6])
def test_a_slice_of_outliers_does_not_take_every_pattern(seed):
    random = np.random.default_rng(seed)
    truth = [random.normal(size=(size, 4)) for size in (1500, 15, 10)]
    data = 3 * full(truth) + random.normal(0, 0.3, (1500, 15, 10))
    data[700] = 1e4 * random.choice([-1, 1], (15, 10)) * random.uniform(0.5, 1.5, (15, 10))
    found = fitted(data, (2, 1, 1), most_exchanges=100, loss="huber", rank=4).factors()
    likeness = np.abs(cosines(found[1], truth[1]) * cosines(found[2], truth[2])).max(axis=0)
    assert (likeness > 0.9).sum() >= 2


@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_huber_reaches_the_planted_fit_where_a_shared_mode_has_mixed_units(grid):
    means, data = (each * np.where(np.arange(10) < 3, 1e6, 1) for each in readings(np.random.default_rng(1)))
    job = fitted(data, grid, most_exchanges=150, loss="huber", rank=4)
    assert job.fit() > fit_of(job, data, means) - 0.02


@pytest.mark.parametrize("slices", [1, 8])
def test_huber_fits_a_few_slices_in_a_large_unit(slices):
    random = np.random.default_rng(1)
    means = boxes(random, (50, 10, 6))
    means[random.choice(len(means), slices, replace=False)] *= 1e6
    data = means * random.normal(1, 0.1, means.shape)
    assert_as_good_as_planted(data, means, (2, 1, 1), loss="huber", rank=4)


@pytest.mark.parametrize("labels", [1, 6])
def test_huber_fits_a_sparse_tensor_with_shared_labels_in_a_large_unit(labels):
    random = np.random.default_rng(0)
    means = boxes(random, (50, 10, 6))
    means[:, :, random.choice(means.shape[2], labels, replace=False)] *= 1e6
    data = means * random.normal(1, 0.1, means.shape)
    assert_as_good_as_planted(data, means, (2, 1, 1), loss="huber", rank=4)


@pytest.mark.parametrize("threshold", [0.25, 0.1, 0.02, 0.005])
def test_huber_on_scattered_counts_does_not_leave_for_the_squares_optimum(threshold):
    """Under the user's loss, that optimum is worse than a model of zeros."""
    cells, values = events((300, 40, 60), [1000] * 20, spread=0.3)
    tensor = Partitioned(cells, values, (300, 40, 60), (2, 1, 1))
    job = Job(tensor, Settings(rank=4, loss=f"huber:{threshold}"), entry_s=1e-5, searchers=2)
    while job.exchanges < 16:
        job.step()
        assert job.fit() > -0.005
    assert job.fit() > threshold / 20


@pytest.mark.parametrize(
    ("unit", "shape", "counts"),
    [
        *((unit, (60, 16, 20), [150] * 10) for unit in (3, 1e9)),
        *((unit, (300, 40, 60), [1000] * 20) for unit in (200, -1e9)),
    ],
)
def test_huber_converges_on_scattered_counts_and_explains_as_much_as_their_heaviest_fibres(
    unit, shape, counts
):
    """A component fits one fibre exactly, and costs nothing elsewhere."""
    cells, values = events(shape, counts, spread=0.3)
    tensor, costs = Partitioned(cells, unit * values, shape, (2, 1, 1)), 2 * abs(unit) * values - 1
    job = Job(tensor, Settings(rank=2, loss="huber"), entry_s=1e-5, searchers=1).run(1000)
    fibres = np.sort(np.bincount(np.ravel_multi_index(cells.T[1:], shape[1:]), costs))
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.99 * fibres[-2:].sum() / costs.sum()


def test_a_threshold_that_is_raised_late_is_not_taken_for_divergence():
    """Amounts of about 64 thresholds. As the rows change, more slices are found to be above that."""
    cells, values = events((300, 40, 60), [1000] * 20, spread=0.3)
    values *= np.random.default_rng(0).lognormal(4.3, 0.8, len(values))
    tensor = Partitioned(cells, values, (300, 40, 60), (2, 1, 1))
    assert not Job(tensor, Settings(rank=4, loss="huber"), entry_s=1e-5, searchers=1).run(100).setbacks
