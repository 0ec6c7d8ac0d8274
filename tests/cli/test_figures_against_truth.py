"""`predictive_fit` against fresh draws, and `stability` against fits from other seeds."""

import numpy as np
import pytest

from elastic_cp.model.prediction import held_out
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.search.stability import matched, stability
from elastic_cp.model.search.tournament import KEPT
from tests.model.planted import partitioned
from tests.model.second_draw import draws


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a figure is given whatever its error")
def test_a_table_too_small_to_tell_has_no_predictive_fit():
    """The noise of 240 cells alone is several times 0.02."""
    seen, _ = draws(np.random.default_rng(21), "gaussian", (10, 6, 4), 1.0)
    tensor = partitioned(seen, (1, 1, 1))
    problem, (block,) = tensor.problem(Settings(rank=2, loss="gaussian")), tensor.blocks
    bounds = baseline(problem, 0, block, tensor.block_margins(0))
    terms = [held_out.gain_afresh(problem, 0, block, bounds, False, bool)]
    assert held_out.predictive_fit(bounds, bounds.null / 2, terms) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three other lineages may all agree by chance")
def test_no_component_that_varies_between_seeds_is_called_stable():
    """Each model has 16 of 32 patterns, so another has any one of them half of the time."""
    random = np.random.default_rng(0)
    for _ in range(20):
        model, *others = ([np.eye(32)[:, random.permutation(32)[:16]]] for _ in range(KEPT))
        assert max(stability([matched(model, other)[1] for other in others])) < 0.8
