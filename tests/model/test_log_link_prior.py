"""A log link has an optimum under its prior, and comes to rest there."""

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers import steps
from elastic_cp.model.solvers.arithmetic import row_chances
from elastic_cp.model.solvers.prior import LEAST_MARGIN, SHARP, Prior
from elastic_cp.model.training import progress_estimator
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import full, partitioned


@pytest.mark.parametrize("shape", [(5, 7), (5, 4, 3), (5, 4, 3, 2)])
def test_its_closed_forms_agree_with_sums_over_every_cell(shape):
    random = np.random.default_rng(0)
    tensor = partitioned(random.poisson(0.7, shape).astype(float), (1,) * len(shape))
    margins = tensor.margins[1:]
    prior = Prior(tensor.problem(Settings(rank=3, loss="poisson-log")), margins)
    chances = full([row_chances(each)[:, None] for each in margins]).ravel()
    null = np.log(full([(each + LEAST_MARGIN * each.mean())[:, None] for each in margins]))

    def costs(factors):
        apart = (full(factors) - null).reshape(shape[0], -1)
        return prior.weight * SHARP / 2 * np.log1p((apart**2 @ chances - (apart @ chances) ** 2) / SHARP)

    rows, *others = factors = [random.normal(size=(size, 3)) for size in shape]
    prior.begin(others)
    assert prior.weight > 0 and prior.costs(rows) == pytest.approx(costs(factors))
    for mode, gradient in enumerate([prior.slice_gradient(rows)[0], *prior.other_gradients(rows)]):
        move = 1e-7 * random.normal(size=gradient.shape)
        moved = [*factors[:mode], factors[mode] + move, *factors[mode + 1 :]]
        assert (costs(moved) - costs(factors)).sum() == pytest.approx(np.vdot(gradient, move), rel=1e-3)


def fitted(drawn, grid, **settings):
    values = np.minimum(drawn.values, 1) if settings["loss"] == "bernoulli-logit" else drawn.values
    tensor = Partitioned(drawn.coords, values, drawn.shape, grid)
    return confirmed(Job(tensor, Settings(**settings), entry_s=1e-5, searchers=1), 800, 1200)


def confirmed(job, most_to_rest, most_exchanges):
    """The first rest has a limit of its own, so the time for its confirmation cannot hide a slower fit."""
    while job.verdict is Verdict.CONTINUE and not job.controller.plan.thorough:
        if job.exchanges >= most_to_rest:
            job.controller.stop()
        job.step()
    return job.run(most_exchanges)


def assert_rests_and_predicts(job, drawn):
    """A second draw's events are likelier under its rates than under the margins' product."""
    shares = [each[:, None] / each.sum() for each in job.tensor.margins]
    m = full(job.factors())
    logs = m - np.logaddexp(0, m) * (job.settings.loss == "bernoulli-logit")
    gain = np.vdot(full(drawn.truth), logs - np.log(np.exp(logs).sum() * full(shares)))
    assert job.verdict is Verdict.CONVERGED and not job.setbacks and gain > 0


def test_a_log_link_comes_to_rest_on_riders_of_three_taps():
    drawn = suite.riders(np.random.default_rng(0), 600, (200, 24), 8, 3, spread=0.05, mixing=0.05)
    assert_rests_and_predicts(fitted(drawn, (2, 1, 1), rank=16, loss="poisson-log"), drawn)


FEW = suite.riders(np.random.default_rng(4), 150, (30, 24), 4, 4, mixing=0.05)


@pytest.mark.parametrize("loss", ["poisson-log", "bernoulli-logit"])
def test_it_does_not_memorise_with_more_parameters_than_nonzeros(loss):
    assert_rests_and_predicts(fitted(FEW, (1, 1, 1), rank=12, loss=loss), FEW)


def test_a_hub_does_not_make_it_flatten_the_other_stations():
    random = np.random.default_rng(0)
    means = 1500 * full([random.dirichlet([0.3] * size, 3).T for size in (100, 40, 12)])
    means[:, 0] = 300
    data = random.poisson(means).astype(float)
    tensor, settings = partitioned(data, (1, 1, 1)), {"rank": 5, "loss": "poisson-log"}
    held, bare = (
        Job(tensor, Settings(**settings, ridge=ridge), entry_s=1e-5, searchers=1).run(60).fit()
        for ridge in (0, 1e-30)
    )
    assert held > 0.95 * bare > 0.3


def test_unlike_blocks_stay_where_one_block_rests():
    whole = fitted(FEW, (1, 1, 1), rank=5, loss="poisson-log")
    earlier = [rows / np.linalg.norm(rows, axis=0) for rows in whole.factors()]
    tensor = Partitioned(FEW.coords, FEW.values, FEW.shape, (8, 1, 1))
    assert Job(tensor, whole.settings, earlier, entry_s=1e-5, searchers=0).run(80).fit() > 0.99 * whole.fit()


def test_tied_comes_to_rest_where_blocks_share_sparse_slices(monkeypatch):
    monkeypatch.setattr(steps, "LISTED_TENSOR_CELLS", 0)
    drawn = suite.riders(np.random.default_rng(0), 100, (20, 12), 2, 20, spread=0.5)
    monkeypatch.setattr(progress_estimator, "LEAST_LOG_DRAWS", 1 << 15)
    tied, usual = (
        fitted(drawn, (1, 2, 1), rank=3, loss="poisson-log", method=m) for m in ("tied", "elastic")
    )
    assert tied.has_rested and tied.fit() > 0.98 * usual.fit()


@pytest.mark.parametrize("pooled", [0, 64], ids=["drawn", "whole"])
def test_rank_1_comes_to_rest_on_sparse_noise(monkeypatch, pooled):
    monkeypatch.setattr(steps, "POOLED_PER_LISTED", pooled)
    monkeypatch.setattr(progress_estimator, "LEAST_LOG_DRAWS", 1 << 15)
    data = np.random.default_rng(0).poisson(0.02, (200, 50, 24)).astype(float)
    job = Job(partitioned(data, (1, 1, 1)), Settings(rank=1, loss="poisson-log"), entry_s=1e-5, searchers=0)
    assert confirmed(job, 200, 300).verdict is Verdict.CONVERGED
