"""What a time limit cuts short."""

import numpy as np
import pytest

from elastic_cp.model.control.controller import Controller
from elastic_cp.model.problem import Settings
from elastic_cp.model.search import samples
from elastic_cp.model.search.searcher import make_searcher
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.solvers.pool import Pool
from tests.model.inprocess import Job, Partitioned


def tensor(shape=(300, 20, 10), rows=5000):
    random = np.random.default_rng(0)
    coords = np.column_stack([random.integers(size, size=rows) for size in shape])
    return Partitioned(*np.unique(coords, axis=0, return_counts=True), shape, (1, 1, 1))


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_a_given_period_ends_when_the_time_is_up(loss):
    job = Job(tensor(), Settings(rank=2, loss=loss, period=2000, batch=500), searchers=0, entry_s=1e-6)
    job.step()

    def entries(left_s):
        controller = Controller(job.problem, job.controller.memory(), 0)
        controller.keep_to(1e6, left_s, 0.0)
        return job.replicas[0].train(controller.plan, job.read(0), bool)[1].entries

    assert 0 < entries(0.0) < 100_000 and entries(1e6) >= 2000 * 500


@pytest.mark.xfail(strict=True, reason="a log link's pass, and its gauge, cannot be stopped")
def test_a_trial_that_is_out_of_time_makes_no_whole_pass(monkeypatch):
    """A run of 128 slices draws a pool, which costs as much as the shared modes have labels."""
    data, pools, make = tensor((12_800, 10_000, 24), 40_000), [], Pool.__init__
    monkeypatch.setattr(Pool, "__init__", lambda *arguments: pools.append(make(*arguments)))
    sample = samples.Sample(data.blocks[0], np.ones(12_800, np.float32))
    problem = data.problem(Settings(rank=2, loss="poisson-log"))
    make_searcher(problem, sample, sample, data.block_margins(0)[1:]).run(
        Trial(0, None, 0.3), None, lambda: True
    )
    assert len(pools) < 50
