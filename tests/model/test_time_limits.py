"""What a time limit cuts short."""

import itertools

import numpy as np
import pytest

from elastic_cp import libraries
from elastic_cp.model.control.controller import Controller
from elastic_cp.model.exchange import Plan, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.search import samples
from elastic_cp.model.search.searcher import make_searcher
from elastic_cp.model.search.tournament import Budget, Standings, Trial, judge
from elastic_cp.model.solvers import steps
from elastic_cp.model.solvers.absent import Sampler
from elastic_cp.model.solvers.pool import Pool
from tests.model.inprocess import Job, Partitioned


def tensor(shape=(300, 20, 10), rows=5000, grid=(1, 1, 1)):
    random = np.random.default_rng(0)
    coords = np.column_stack([random.integers(size, size=rows) for size in shape])
    return Partitioned(*np.unique(coords, axis=0, return_counts=True), shape, grid)


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_a_given_period_ends_when_the_time_is_up(loss):
    job = Job(tensor(), Settings(rank=2, loss=loss, period=2000, batch=500), searchers=0, entry_s=1e-6)
    job.step()

    def entries(left_s):
        controller = Controller(job.problem, job.controller.memory(), 0)
        controller.keep_to(1e6, left_s, 0.0)
        return job.replicas[0].train(controller.plan, job.read(0), bool)[1].entries

    assert 0 < entries(0.0) < 100_000 and entries(1e6) >= 2000 * 500


def counted(monkeypatch, kind):
    made, make = [], kind.__init__
    monkeypatch.setattr(kind, "__init__", lambda *arguments: made.append(make(*arguments)))
    return made


def log_link_searcher(data, warm=False):
    sample = samples.Sample(data.blocks[0], np.ones(data.shape[0], np.float32))
    problem = data.problem(Settings(rank=2, loss="poisson-log"), warm)
    return make_searcher(problem, sample, sample, data.block_margins(0)[1:])


@pytest.mark.parametrize("grouped", [False, True])
@pytest.mark.parametrize("in_time", [0, 30, 130])
def test_a_trial_that_is_out_of_time_makes_no_whole_pass(monkeypatch, grouped, in_time):
    """A pass draws 100 pools here, all for one chunk."""
    searcher, pools = log_link_searcher(tensor((12_800, 10_000, 24), 40_000)), counted(monkeypatch, Pool)
    _, rows = searcher.run(Trial(0, None, 0.3, grouped=grouped), None, lambda: len(pools) >= in_time)
    assert len(pools) == in_time and [each.shape for each in rows] == [(10_000, 2), (24, 2)]


def test_of_stopped_trials_the_one_that_came_furthest_wins(monkeypatch):
    """A pass draws 3 pools."""
    monkeypatch.setattr(steps, "POOLED_PER_LISTED", 0)
    searcher, pools = log_link_searcher(tensor((300, 200, 10))), counted(monkeypatch, Pool)

    def score(in_time):
        pools.clear()
        return searcher.run(Trial(0, None, 0.3), None, lambda: len(pools) >= in_time)[0]

    assert np.isnan(score(0)) and -np.inf < score(5) < score(15) < score(np.inf)


@pytest.mark.parametrize("in_time", [0, 15])
def test_an_earlier_result_that_there_was_no_time_to_score_stays(monkeypatch, in_time):
    monkeypatch.setattr(steps, "POOLED_PER_LISTED", 0)
    searcher, pools = log_link_searcher(tensor((300, 200, 10)), warm=True), counted(monkeypatch, Pool)
    earlier = [np.random.default_rng(size).random((size, 2), np.float32) for size in (200, 10)]
    rival = Trial(0, None, 0.3)
    outcomes = {0: (rival, searcher.run(rival, earlier, bool)[0])}
    pools.clear()
    score, _ = searcher.run(Trial(0, None, 0.0), earlier, lambda: len(pools) >= in_time)
    assert not judge(Budget(3, 20), Standings(), outcomes, score)[1]


def test_a_log_links_pass_does_not_work_through_every_label_for_each_pool(monkeypatch):
    """100 pools, so that would be 100 times the labels."""
    job = Job(tensor((12_800, 10_000, 24), 40_000), Settings(rank=2, loss="poisson-log"), searchers=0)
    sizes, zeros, samplers = [], libraries.aligned_zeros, counted(monkeypatch, Sampler)
    monkeypatch.setattr(libraries, "aligned_zeros", lambda *shape: sizes.append(shape[0]) or zeros(*shape))
    job.replicas[0].train(Plan(progress_estimate=False), job.read(0), bool)
    assert len(samplers) == 1 and 0 < sizes.count(10_000) < 100


@pytest.mark.parametrize("loss", ["poisson", "gaussian", "huber", "beta", "poisson-log"])
def test_the_starting_steps_on_a_replicated_long_mode_end_when_the_time_is_up(loss):
    job = Job(tensor(grid=(2, 2, 1)), Settings(rank=4, loss=loss), searchers=0, entry_s=1e-6)
    job.controller.keep_to(5.0, 0.0, 0.0)
    assert job.run().verdict is Verdict.STOPPED and not job.setbacks
    assert job.exchanges == 2 + (loss == "poisson") and np.isfinite(job.fit())


@pytest.mark.parametrize("final", [False, True])
def test_a_log_links_refit_that_is_out_of_time_does_not_finish_its_first_round(monkeypatch, final):
    """A round draws 100 pools."""
    job = Job(tensor((12_800, 10_000, 24), 40_000), Settings(rank=2, loss="poisson-log"), searchers=0)
    monkeypatch.setattr("elastic_cp.model.training.budget.REFIT_GRACE_S", 0)
    (rows, *shared), pools = job.read(0), counted(monkeypatch, Pool)
    plan = Plan(refit=True, final=final, progress_estimate=False, seconds=0.0)
    proposals, report = job.replicas[0].train(plan, [rows * final, *shared], bool)
    assert len(pools) < 30 and report.finite and proposals[0].rows.any(axis=1).all()


@pytest.mark.parametrize("loss", ["huber", "gaussian", "poisson", "poisson-log", "gamma"])
@pytest.mark.parametrize("in_time", [0, 1, 6])
def test_a_trial_gives_rows_wherever_it_is_stopped(loss, in_time):
    """Huber narrows the components that lie on outliers, in modes that no sweep has solved yet."""
    random, shape, looks = np.random.default_rng(0), (18, 24, 3), itertools.count()
    coords = np.argwhere(random.random(shape) < (1 if loss == "gamma" else 0.3))
    data = Partitioned(coords, random.lognormal(0, 2, len(coords)).round() + 1, shape, (1, 1, 1))
    sample = samples.Sample(data.blocks[0], np.ones(shape[0], np.float32))
    problem = data.problem(Settings(rank=8, loss=loss), False)
    searcher = make_searcher(problem, sample, sample, data.block_margins(0)[1:])
    _, rows = searcher.run(Trial(0, None, 0.3), None, lambda: next(looks) >= in_time)
    assert [each.shape for each in rows] == [(24, 8), (3, 8)] and all(np.isfinite(own).all() for own in rows)
