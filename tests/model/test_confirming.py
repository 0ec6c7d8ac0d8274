"""A small tensor's rest on sampled zeros is confirmed by thorough steps, or the fit is stopped."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import suite
from elastic_cp.model.control import audit, controller
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.training import groups
from tests.model.inprocess import Job, Partitioned


def at_first_rest(sizes=(48, 24), grid=(2, 1, 1), loss="negative-binomial"):
    drawn = suite.riders(np.random.default_rng(0), 300, sizes, 8, 60, mixing=0.03)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, grid)
    job = Job(tensor, Settings(rank=3, loss=loss), entry_s=1e-5)
    while job.verdict is Verdict.CONTINUE and not job.controller.plan.thorough:
        job.step()
    return job


@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_it_converges_only_after_thorough_steps(grid):
    job = at_first_rest(grid=grid)
    sampled = job.exchanges
    assert job.verdict is Verdict.CONTINUE
    assert job.run(1000).verdict is Verdict.CONVERGED and job.exchanges > sampled + 8 and not job.setbacks


def test_a_fit_whose_time_ends_before_the_confirmation_is_stopped():
    (job := at_first_rest()).controller.stop()
    assert job.run(1000).verdict is Verdict.STOPPED


def test_a_new_epoch_goes_on_with_the_confirmation():
    job = at_first_rest()
    assert controller.Controller(job.problem, job.controller.memory(), 0).plan.thorough


def test_drawn_steps_that_do_not_rest_in_time_end_as_stopped(monkeypatch):
    monkeypatch.setattr(controller, "MOST_THOROUGH_DRAWN_PASSES", 3)
    assert at_first_rest((300, 168)).run(1000).verdict is Verdict.STOPPED


def test_many_slices_need_no_confirmation(monkeypatch):
    monkeypatch.setattr(groups, "FEW_SLICES", 299)
    assert at_first_rest().verdict is Verdict.CONVERGED


def test_an_audit_does_not_use_up_the_wait_for_a_rest(monkeypatch):
    monkeypatch.setattr(controller, "MOST_THOROUGH_DRAWN_PASSES", 3)
    monkeypatch.setattr(audit, "GROUP_GAIN", np.inf)
    monkeypatch.setattr(audit, "OVERALL_GAIN", np.inf)
    monkeypatch.setattr(audit, "HORIZON", 6)
    job = at_first_rest((300, 168), loss="huber")
    job.controller._audit, job._plan = audit.Audit(), replace(job.controller.plan, marks=True)
    assert job.run(1000).verdict is Verdict.CONVERGED
