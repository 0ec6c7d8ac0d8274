"""Ill-conditioned patterns are found under every loss with non-negative factors, with a ridge, and in a warm
start.
"""

import numpy as np
import pytest
from scipy.optimize import nnls

from elastic_cp.model.exchange import Plan, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.search import continuation, samples
from elastic_cp.model.solvers import ill_conditioning
from tests.model.inprocess import Job, sample, search
from tests.model.planted import fitted, full, partitioned, planted
from tests.model.test_magnitudes import fit_of, ill_conditioned_table


def table(mean=1e7, contrast=0.05):
    random = np.random.default_rng(0)
    means = ill_conditioned_table(random, mean, contrast)
    return means, random.poisson(means).astype(float)


@pytest.mark.parametrize(
    ("mean", "contrast", "settings"),
    [
        *((1e7, 0.05, {"loss": loss}) for loss in ("gamma", "beta", "beta:2", "negative-binomial")),
        (1e7, 0.05, {"ridge": 1e-20}),
        (1e7, 0.05, {"loss": "gamma", "ridge": 1e-30}),
        (1e11, 0.005, {}),
        (1e13, 0.002, {}),
    ],
)
def test_a_faint_table_converges_at_its_optimum(mean, contrast, settings):
    means, data = table(mean, contrast)
    job = fitted(data, (3, 1, 1), most_exchanges=100, rank=3, **settings)
    assert job.verdict is Verdict.CONVERGED and job.fit() > 0.99 * fit_of(job, data, means)


@pytest.mark.parametrize("loss", ["poisson", "gamma"])
@pytest.mark.parametrize("grid", [(2, 2, 1), (1, 2, 2)])
def test_a_faint_table_rests_near_its_optimum_and_is_stopped_where_blocks_share_its_slices(loss, grid):
    means, data = table(1e11, 0.005)
    job = fitted(data, grid, most_exchanges=200, rank=3, loss=loss)
    assert job.has_stopped_at_rest and job.fit() > 0.98 * fit_of(job, data, means)


def test_rayleigh_finds_faint_patterns_beyond_the_scale_that_the_null_model_lacks():
    means, data = table()
    job = fitted(data, (3, 1, 1), rank=3, loss="rayleigh")
    assert 1 - job.fit() < 1 - fit_of(job, data, means * np.sqrt(np.pi / 4))


@pytest.mark.parametrize("ridge", [1e-14, 1e-12])
def test_a_ridge_on_a_faint_table_ends_below_what_the_plain_optimum_costs(ridge):
    data = table()[1]

    def cost(factors):
        rows, *shared = (each.astype(float) for each in factors)
        m, sizes = full(factors), rows * np.prod([each.sum(axis=0) for each in shared], axis=0)
        return (m - data + data * np.log(data / m)).sum() + ridge * np.square(sizes).sum()

    plain, held = (fitted(data, (3, 1, 1), rank=3, ridge=each).factors() for each in (0.0, ridge))
    assert cost(held) < cost(plain)


def test_gamma_starts_without_a_search_where_the_patterns_are_strong():
    tensor = partitioned(planted("gamma", (60, 12, 8), 3)[1], (2, 1, 1))
    found, standings = search(tensor, tensor.problem(Settings(rank=3, loss="gamma")), searchers=1)
    assert found is None and standings.done and standings.trials == 1


@pytest.mark.parametrize("rounding", [0, 2**-21])
def test_a_warm_start_counts_the_patterns_of_a_faint_table(rounding):
    data = table(1e9, 0.02)[1]
    job = fitted(data, (1, 1, 1), rank=3)
    own, *shared = job.read(0)
    m, null = full(job.factors()), full([data.sum(axis=axes)[:, None] for axes in ((1, 2), (0, 2), (0, 1))])
    gain = (data * np.log(m / (null / data.sum() ** 2)) - m + data).sum() / data.sum()
    weights = own.sum(axis=0, dtype=float)
    earlier, problem = continuation.Earlier(tuple(weights), gain), job.tensor.problem(job.settings, warm=True)
    some = sample(job.tensor, problem, False, samples.counting_cuts(problem, False, [0])[0])
    shared = [rows * np.float32(1 - rounding) for rows in shared]
    term = continuation.counted(problem, earlier, some, job.tensor.block_margins(0)[1:], shared)
    counts, has_changed = continuation.judge(problem, earlier, [term])
    assert term.gain / term.counts.sum() == pytest.approx(gain, rel=0.01) and not has_changed
    assert np.allclose(counts, weights, rtol=0.01)


@pytest.mark.parametrize("refit", [False, True])
@pytest.mark.parametrize(("seconds", "expected"), [(0.0, 4096), (None, 5000)])
def test_newtons_steps_on_a_long_table_end_when_the_time_is_up(monkeypatch, refit, seconds, expected):
    def counted(block, unit, rows, shared, steps, ridge, refitted=ill_conditioning.refitted):
        solved.append(len(rows))
        return refitted(block, unit, rows, shared, steps, ridge)

    data, solved = np.random.default_rng(0).poisson(1e6, (5000, 3, 2)).astype(float), []
    job = Job(partitioned(data, (1, 1, 1)), Settings(rank=32), searchers=0)
    monkeypatch.setattr("elastic_cp.model.training.budget.REFIT_GRACE_S", 0)
    monkeypatch.setattr(ill_conditioning, "refitted", counted)
    plan = Plan(anew=True, refit=refit, progress_estimate=False, seconds=seconds)
    _, report = job.replicas[0].train(plan, job.read(0), bool)
    assert sum(solved) == expected and report.finite


@pytest.mark.parametrize("rank", [1, 3, 33, 256])
@pytest.mark.parametrize("penalised", [False, True])
def test_pivoting_agrees_with_scipys_nonnegative_least_squares(rank, penalised):
    random = np.random.default_rng(0)
    design, targets = random.normal(size=(50 * rank, rank)), random.normal(0, 50 * rank, (6, rank))
    gram, penalties = design.T @ design, random.uniform(0, 50 * rank * penalised, (6, 1))
    found = ill_conditioning.nonnegative(gram, targets, np.ones((6, rank)), penalties if penalised else None)
    for row, target, penalty in zip(found, targets, penalties, strict=True):
        root = np.linalg.cholesky(gram + penalty * np.eye(rank))
        assert row == pytest.approx(nnls(root.T, np.linalg.solve(root, target))[0], abs=1e-5)
