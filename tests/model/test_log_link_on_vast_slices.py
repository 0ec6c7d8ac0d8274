"""A log link holds its course where one slice has far more cells than the tensor has nonzeros."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import partitioned, planted


def assert_holds_its_course(grid, seeds):
    random = np.random.default_rng(0)
    events = 2 * random.integers(200, size=(4000, 1)) + random.integers(2, size=(4000, 4))
    cells, counts = np.unique(events, axis=0, return_counts=True)
    tensor = Partitioned(cells, counts.astype(float), (400,) * 4, grid)
    for seed in seeds:
        job = Job(tensor, Settings(rank=12, loss="poisson-log", seed=seed), entry_s=1e-5, searchers=1)
        for _ in range(40):
            job.step()
            assert job.setbacks < 4
        assert job.fit() > 0.2


def test_many_small_clusters_do_not_make_it_diverge():
    assert_holds_its_course((2, 1, 1, 1), range(8))


def test_nor_in_three_modes_where_any_center_may_be_saved():
    random = np.random.default_rng(0)
    events = 2 * random.integers(1500, size=(40_000, 1)) + random.integers(2, size=(40_000, 3))
    cells, counts = np.unique(events, axis=0, return_counts=True)
    tensor = Partitioned(cells, counts.astype(float), (3000,) * 3, (2, 1, 1))
    job = Job(tensor, Settings(rank=12, loss="poisson-log"), entry_s=1e-5, searchers=1)
    for _ in range(4):
        for _ in range(3):
            job.step()
        assert job.fit() > -100


@pytest.mark.parametrize(("grid", "verdict"), [((4, 1, 1), Verdict.CONVERGED), ((2, 2, 1), Verdict.STOPPED)])
def test_on_a_grid_that_splits_the_slices_it_is_never_said_to_have_converged(grid, verdict):
    tensor = partitioned(planted("poisson-log", (60, 12, 8), 2)[1], grid)
    assert Job(tensor, Settings(rank=2, loss="poisson-log"), entry_s=1e-5).run(1000).verdict is verdict
