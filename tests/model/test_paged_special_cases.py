"""An ill-conditioned table, and a mask that names some slices, are trained a run of their rows at a time."""

import numpy as np
import pytest

from elastic_cp.model.block import Block
from elastic_cp.model.exchange import Plan
from elastic_cp.model.null_model import with_null_model
from elastic_cp.model.paging.paged import Paged, flushed, paged
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.solvers import exposure
from elastic_cp.model.training import poisson
from elastic_cp.model.training.center import initial_rows
from elastic_cp.model.training.replica import make_replica
from tests.model.test_paging import in_pages
from tests.simulation.spills import small_pool


@pytest.mark.parametrize("is_ill_conditioned", [False, True])
def test_the_loss_is_the_same_and_no_array_is_read_whole(is_ill_conditioned, monkeypatch):
    dense = 1.0 + np.random.default_rng(0).poisson(10**5 if is_ill_conditioned else 2, (300, 6, 5))
    margins = [dense.sum(axis=tuple({0, 1, 2} - {mode})) for mode in range(3)]
    cells = np.array([[7, 1], [7, 2], [250, 0]], np.uint32)
    mask = (
        None
        if is_ill_conditioned
        else with_null_model((0, 1), cells, np.full(3, 0.5, np.float32), margins[:2])
    )
    x, indices = dense.ravel(), np.column_stack(dense.nonzero()[1:]).astype(np.uint16)
    block = Block(dense.shape, 0, np.arange(301) * 30, indices, x, mask)
    totals = Totals(len(x), x.sum(), x.sum(), x @ x, x.max())
    problem = Problem(
        settings=Settings(rank=2), shape=dense.shape, grid=(1, 1, 1), slice_mode=0, totals=totals
    )
    first, *shared = (
        initial_rows(problem, mode, own, np.arange(len(own), dtype=np.uint64), None)
        for mode, own in enumerate(margins)
    )

    def loss(block, own):
        replica = make_replica(problem, 0, block, margins)
        assert replica._is_ill_conditioned == is_ill_conditioned
        for plan in (Plan(refit=True), Plan(anew=True), Plan(refit=True, final=True)):
            own = flushed(replica.train(plan, [own, *shared], lambda: False)[0][0].rows)
        return replica.score([own, *shared]).loss

    whole, pool = loss(block, first), small_pool()
    monkeypatch.setattr(exposure, "MOST_COPIED_ROWS", 100)
    monkeypatch.setattr(poisson, "ILL_CONDITIONED_SLICES", 70)
    monkeypatch.setattr(Paged, "__array__", lambda *_, **__: pytest.fail("an array was read whole"))
    assert loss(in_pages(pool, block), paged(pool, first)) == pytest.approx(
        whole, abs=1 if is_ill_conditioned else 0.01
    )
