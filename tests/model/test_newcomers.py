"""After a warm start, a new label belongs to the riders who use it."""

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.model.search.newcomers import has_newcomers
from tests.model.inprocess import Job, Partitioned

GROUPS, RIDERS = 8, 6000


@pytest.mark.parametrize("earlier_share", [np.nan, 1e-4])
@pytest.mark.parametrize("loss", ["poisson", "negative-binomial"])
def test_a_new_fare_that_gains_little_still_gets_a_spare_component(loss, earlier_share):
    """Groups have stations and hours of their own, and one had two components. Half of a small one switch."""
    random = np.random.default_rng(0)
    groups = np.where(np.arange(RIDERS) < 130, 0, random.integers(1, GROUPS, RIDERS))
    rider = np.repeat(np.arange(RIDERS), 12)
    station, hour = (4 * groups[rider] + random.integers(4, size=len(rider)) for _ in range(2))
    coords, values = np.unique(
        np.column_stack([rider, station, hour, rider < 65]), axis=0, return_counts=True
    )
    tensor = Partitioned(coords, values, (RIDERS, 4 * GROUPS, 4 * GROUPS, 2), (2, 1, 1, 1))
    places = np.repeat(np.eye(GROUPS) / 4, 4, axis=0)[:, [*range(GROUPS), 1]]
    halves = places.copy()
    halves[4:8, [1, -1]] = [[0.5, 0], [0.5, 0], [0, 0.5], [0, 0.5]]
    earlier = [None, halves, places, np.outer([1, earlier_share], np.ones(GROUPS + 1))]
    job = Job(tensor, Settings(rank=GROUPS + 1, loss=loss), earlier, entry_s=1e-6).run()
    riders, stations, hours, fares = job.factors()
    counts = riders @ (stations.sum(axis=0) * hours.sum(axis=0) * fares[1])
    assert counts[65:].sum() < 0.1 * counts.sum()


@pytest.mark.parametrize("nonnegative", [True, False])
@pytest.mark.parametrize(
    ("new", "gone", "has"), [(0, 0, False), (7, 7, False), (28, 28, False), (1, 0, True)]
)
def test_labels_that_take_the_place_of_others_are_no_newcomers(nonnegative, new, gone, has):
    rows = np.full((28 - gone + new, 3), 1 / 28 if nonnegative else 28**-0.5)
    rows[:new] = np.nan
    assert has_newcomers(rows, np.ones(len(rows)), nonnegative) is has
