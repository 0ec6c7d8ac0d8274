import numpy as np
import pytest

from elastic_cp.model.exchange import Plan
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers import ill_conditioning
from tests.model.inprocess import Job
from tests.model.planted import partitioned


@pytest.mark.parametrize(("refit", "seconds"), [(True, None), (True, 0.0), (False, None), (False, 0.0)])
def test_newtons_steps_under_gamma_end_when_the_time_is_up(monkeypatch, refit, seconds):
    def counted(gram, rows, *others, stepped=ill_conditioning.stepped):
        solved.append(len(rows))
        return stepped(gram, rows, *others)

    data, solved = np.random.default_rng(0).poisson(1e6, (500, 3, 2)).astype(float), []
    job = Job(partitioned(data, (1, 1, 1)), Settings(rank=4, loss="gamma"), searchers=0)
    monkeypatch.setattr("elastic_cp.model.training.budget.REFIT_GRACE_S", 0)
    monkeypatch.setattr(ill_conditioning, "stepped", counted)
    _, report = job.replicas[0].train(
        Plan(refit=refit, progress_estimate=False, seconds=seconds), job.read(0), bool
    )
    assert report.finite and bool(solved) == (seconds is None)
