"""The signed losses prune on the common sample, so that must not be the noisier of the two."""

import pytest

from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search import samples


@pytest.mark.parametrize("loss", ["gaussian", "huber"])
def test_the_common_sample_is_no_smaller_than_a_searchers_own(loss):
    entries = 30_000_000
    problem = Problem(
        settings=Settings(rank=32, loss=loss),
        shape=(400_000, 1200, 168, 9),
        grid=(16, 1, 1, 1),
        slice_mode=0,
        totals=Totals(entries, entries, entries, entries, 1.0),
    )
    own, common = samples.training_cuts(problem, False, 0), samples.validation_cuts(problem, False)
    assert sum(cut.part for cut in common) >= sum(cut.part for cut in own)
