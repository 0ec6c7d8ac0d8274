"""The size that Huber's steps start from is that of the patterns, whichever cells stand apart."""

import numpy as np
import pytest

from tests.model.planted import fitted, full
from tests.model.test_magnitudes import assert_as_good_as_planted, boxes, fit_of


def readings(random):
    means = 3 * full([random.normal(size=(size, 4)) for size in (1500, 15, 10)])
    return means, means + random.normal(0, 0.3, means.shape)


ALONE = pytest.mark.xfail(
    strict=True, reason="with no other outliers, the slice passes for one in a large unit"
)


@pytest.mark.parametrize("scattered", [0.1, pytest.param(0, marks=ALONE)])
def test_huber_keeps_its_patterns_beside_a_slice_of_outliers(scattered):
    random = np.random.default_rng(1)
    means, data = readings(random)
    wild = random.random(data.shape) < scattered
    wild[700] = True
    data[wild] = 1e4 * random.choice([-1, 1], wild.sum()) * random.uniform(0.5, 1.5, wild.sum())
    found = full(fitted(data, (2, 1, 1), most_exchanges=100, loss="huber", rank=4).factors())
    assert np.median(np.abs(found - means)) < 1


@pytest.mark.xfail(strict=True, reason="the first threshold overlooks large units in a shared mode")
def test_huber_reaches_the_planted_fit_where_a_shared_mode_has_mixed_units():
    means, data = (each * np.where(np.arange(10) < 3, 1e6, 1) for each in readings(np.random.default_rng(1)))
    job = fitted(data, (2, 1, 1), most_exchanges=150, loss="huber", rank=4)
    assert job.fit() > fit_of(job, data, means) - 0.02


@pytest.mark.parametrize("slices", [1, 8])
def test_huber_fits_a_few_slices_in_a_large_unit(slices):
    random = np.random.default_rng(1)
    means = boxes(random, (50, 10, 6))
    means[random.choice(len(means), slices, replace=False)] *= 1e6
    data = means * random.normal(1, 0.1, means.shape)
    assert_as_good_as_planted(data, means, (2, 1, 1), loss="huber", rank=4)
