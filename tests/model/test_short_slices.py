"""A search of many short slices at a low rank takes smaller samples, which still stand for the tensor."""

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search import samples
from tests.model.counts import draw_counts, draw_factors
from tests.model.inprocess import Partitioned, sample

DAY = Problem(
    settings=Settings(rank=8),
    shape=(10**7, 1000, 24, 9),
    grid=(4, 1, 1, 1),
    slice_mode=0,
    totals=Totals(3 * 10**7, 3e7, 3e7, 3e7, 1.0),
)


@pytest.mark.parametrize(
    ("problem", "scale"),
    [
        (DAY, 1 / 4),
        (replace(DAY, settings=Settings(rank=16)), 1 / 2),
        (replace(DAY, settings=Settings(rank=32)), 1),
        (replace(DAY, shape=(10**6, 1000, 24, 9)), 1),
        (replace(DAY, warm=True), 1),
    ],
)
def test_only_a_cold_search_of_short_slices_at_a_low_rank_has_smaller_samples(problem, scale):
    own, common = samples.training_cuts(problem, True, 0), samples.validation_cuts(problem, True)
    entries = [sum(cut.part for cut in cuts) / 4 * problem.totals.nnz for cuts in (own, common)]
    assert entries == pytest.approx([scale * samples.TRAINING[1], scale * samples.VALIDATION[1]])
    assert {cut.pool == 1 for cut in own + common} == {scale < 1}
    assert not any(cut.pool < np.inf for cut in samples.validation_cuts(problem, False))


@pytest.mark.parametrize("heavy", [0, 7, 19_999])
@pytest.mark.parametrize("grid", [(4, 1, 1), (2, 2, 1)])
def test_a_sample_of_the_leading_slices_has_its_share_of_a_heavy_one_wherever_that_lies(heavy, grid):
    """Half of the events are one slice's, at stations that no other slice has."""
    shape = (20_000, 400, 200)
    truth = draw_factors(shape, 2, seed=1)
    truth[0][:, 0] = np.arange(shape[0]) == heavy
    truth[1], truth[2][:] = np.eye(2).repeat(200, axis=0) / 200, 1 / 200
    tensor = Partitioned(*draw_counts(truth, 120_000, seed=2), shape, grid)
    cuts = [samples.Cut(block, 0.2, 0, pool=1) for block in range(4)]
    taken = sample(tensor, tensor.problem(Settings(rank=1)), True, cuts).weighed()
    is_heavy = np.concatenate(tensor.rows[1])[taken.indices[:, 0]] < 200
    assert np.bincount(is_heavy, taken.values) == pytest.approx([12_000, 12_000], rel=0.1)
