"""However a Poisson fit has trained, its final shared rows have whole counts, and the blocks check that."""

import numpy as np
import pytest

from elastic_cp.model import checks
from elastic_cp.model.control import controller
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model import masked
from tests.model.counts import draw_counts, draw_factors
from tests.model.inprocess import Job, Partitioned

SHAPE, RANK = (1500, 200, 12), 4
METHODS = ("elastic", "sync", "average", "tied")


def tensor(grid=(4, 1, 1)):
    """Many stations have a few taps."""
    return Partitioned(*draw_counts(draw_factors(SHAPE, RANK, 0), 30_000, 0), SHAPE, grid)


def assert_has_whole_counts(job):
    mass = np.array(job.controller.plan.mass)
    assert job.controller.plan.unsure == 0
    for rows, observed in zip(job.factors()[1:], job.tensor.margins[1:], strict=True):
        assert rows @ mass == pytest.approx(observed, rel=1e-4, abs=1e-3)


@pytest.mark.parametrize("method", ["elastic", "sync"])
@pytest.mark.parametrize("steps", [1, 2])
def test_a_cold_fit_that_is_stopped_on_a_share_of_the_slices_counts_them_all(monkeypatch, method, steps):
    monkeypatch.setattr(controller, "first_share", lambda _: 1 / 8)
    job = Job(tensor(), Settings(rank=RANK, method=method), searchers=1)
    assert job.controller.plan.share < 1
    assert job.run(steps - 1).verdict is Verdict.STOPPED
    assert_has_whole_counts(job)


def test_a_fit_on_a_share_keeps_the_time_for_its_closing_pass_and_its_refit(monkeypatch):
    monkeypatch.setattr(controller, "first_share", lambda _: 1 / 8)
    job = Job(tensor(), Settings(rank=RANK), searchers=1, exchange_s=0.0, entry_s=1e-4)
    limit_s = 2.3 * job.entry_s * max(len(block.values) for block in job.tensor.blocks)
    job.controller.keep_to(limit_s, limit_s, 0.0)
    assert job.run().verdict is Verdict.STOPPED and job.now <= limit_s


@pytest.mark.parametrize("method", METHODS)
def test_a_fit_that_is_out_of_time_before_it_trains_does_not_end_on_the_searchs_rows(method):
    job = Job(tensor((2, 2, 1)), Settings(rank=RANK, method=method), searchers=1)
    job.controller.keep_to(5.0, 0.0, 0.0)
    assert_has_whole_counts(job.run())


@pytest.mark.parametrize(
    "settings",
    [{"method": "average"}, {"method": "tied"}, {"method": "sync", "batch": 900}],
    ids=lambda settings: settings["method"],
)
@pytest.mark.parametrize("grid", [(4, 1, 1), (2, 2, 1)])
def test_methods_that_exchange_no_whole_counts_still_end_on_them(settings, grid):
    assert_has_whole_counts(Job(tensor(grid), Settings(rank=RANK, **settings), searchers=1).run(30))


def with_outages(modes):
    random, shape = np.random.default_rng(0), (300, 20, 12)
    weights = masked.weights(random, shape, modes, dark=0.05, partly=0.05)
    values = masked.drawn(random, "poisson", masked.planted(random, shape, RANK, 1.0), weights)
    return masked.with_mask(values, weights, modes, (4, 1, 1))


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("outages", [None, (1,), (1, 2), (0, 1)], ids=str)
def test_counts_on_other_labels_fail_the_check(method, outages):
    """Where every station has outages, only a loss of more than its filling shows."""
    part = 0.05 if outages in (None, (1,)) else 0.25

    def misplacing(train):
        def misplaced(plan, factors, stopped):
            if plan.final:
                factors = [factors[0], (1 - part) * factors[1] + part * factors[1][::-1], factors[2]]
            return train(plan, factors, stopped)

        return misplaced

    data, settings = with_outages(outages) if outages else tensor(), Settings(rank=RANK, method=method)
    Job(data, settings, searchers=0).run(8)
    job = Job(data, settings, searchers=0)
    for replica in job.replicas:
        replica.train = misplacing(replica.train)
    with pytest.raises(checks.FailedCheck, match="on other labels"):
        job.run(8)


def test_a_large_fit_whose_residual_falls_steeply_needs_no_closing_step(monkeypatch):
    monkeypatch.setattr(controller, "is_large", lambda _: True)
    shape, random = (8000, 100, 24), np.random.default_rng(0)
    truth = draw_factors(shape, 8, 1)
    data = Partitioned(*draw_counts(truth, 200_000, 0), shape, (4, 1, 1))
    start = [rows * random.uniform(0.4, 1.6, rows.shape) for rows in truth]
    job = Job(data, Settings(rank=8), start, searchers=0).run()
    assert job.verdict is Verdict.CONVERGED and job.exchanges == round(job.passes)
    assert_has_whole_counts(job)
