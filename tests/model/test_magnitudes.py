"""A fit reaches its optimum whatever the unit, and however ill-conditioned the patterns are beside the
margins.
"""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.training.replica import make_replica, refit_private
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import events, fitted, full, partitioned, planted


def boxes(random, sides):
    """Four components that share no label."""
    return full([np.eye(4).repeat(side, axis=0) * random.gamma(8, 1 / 8, (4 * side, 1)) for side in sides])


def ill_conditioned_table(random, mean, contrast, shape=(40, 10, 4), rank=3, skew=0.0):
    factors = [random.gamma(2, 1, (size, 1)) * random.lognormal(0, contrast, (size, rank)) for size in shape]
    factors[0] *= random.lognormal(0, skew, (shape[0], 1))
    return full(factors) * (mean / full(factors).mean())


def fit_of(job, data, means):
    tensor, loss = job.tensor, loss_named(job.settings.loss, job.problem.epsilon)
    terms = [
        baseline(job.problem, i, block, tensor.block_margins(i)) for i, block in enumerate(tensor.blocks)
    ]
    null, saturated = sum(each.null for each in terms), sum(each.saturated for each in terms)
    return (null - loss.value(data, loss.model_for(means)).sum()) / (null - saturated)


def assert_as_good_as_planted(data, means, grid=(3, 1, 1), **settings):
    job = fitted(data, grid, most_exchanges=150, **settings)
    assert job.verdict is Verdict.CONVERGED and not job.setbacks
    assert job.fit() > 0.99 * fit_of(job, data, means)


SIDES = pytest.mark.parametrize("sides", [(50, 10, 6), (20, 5, 4)], ids=["sampled", "listed"])


@SIDES
@pytest.mark.parametrize("unit", [300, 1e9, 1e30, "mixed"])
def test_huber_fits_values_far_above_its_threshold(unit, sides):
    random = np.random.default_rng(0)
    means = boxes(random, sides)
    means *= 10 ** random.uniform(0, 7, (len(means), 1, 1)) if unit == "mixed" else unit
    assert_as_good_as_planted(means * random.normal(1, 0.1, means.shape), means, loss="huber", rank=4)


@pytest.mark.parametrize("mean", [1e3, 1e5, 1e15])
def test_the_negative_binomial_loss_fits_large_counts(mean):
    random = np.random.default_rng(0)
    means = mean * boxes(random, (50, 10, 6))
    data = random.negative_binomial(1, 1 / (1 + means)).astype(float)
    assert_as_good_as_planted(data, means, loss="negative-binomial", rank=4)


@pytest.mark.parametrize(
    ("mean", "contrast", "table"),
    [(1e7, 0.05, {}), (1e6, 0.07, {}), (1e7, 0.05, {"shape": (400, 10, 4), "skew": 2.0})],
)
@pytest.mark.parametrize("unit", [1, 1e-15])
def test_poisson_finds_faint_patterns(mean, contrast, table, unit):
    random = np.random.default_rng(0)
    means = ill_conditioned_table(random, mean, contrast, **table)
    assert_as_good_as_planted(unit * random.poisson(means).astype(float), unit * means, rank=3)


def test_a_faint_table_under_another_loss_is_not_called_converged_far_from_its_optimum():
    random = np.random.default_rng(0)
    means = ill_conditioned_table(random, 1e7, 0.05)
    data = random.poisson(means).astype(float)
    job = fitted(data, (3, 1, 1), most_exchanges=40, loss="beta", rank=3)
    assert job.verdict is Verdict.STOPPED or job.fit() > 0.99 * fit_of(job, data, means)


def test_a_log_link_keeps_gaining_on_slices_of_a_few_entries():
    cells, values = events((1000, 500, 48), [400] * 8, spread=0.05)
    used = [np.unique(each, return_inverse=True) for each in cells.T]
    riders = np.random.default_rng(0).integers(0, 125, len(values)) * 8 + used[0][1] % 8
    cells = np.column_stack([riders, used[1][1], used[2][1]])
    cells, firsts = np.unique(cells, axis=0, return_index=True)
    tensor = Partitioned(cells, values[firsts], cells.max(axis=0) + 1, (2, 1, 1))
    job, fits = Job(tensor, Settings(rank=16, loss="poisson-log"), entry_s=1e-5, searchers=0), []
    for _ in range(2):
        for _ in range(25):
            job.step()
        fits.append(job.fit(refit=True))
    assert not job.setbacks and fits[1] > fits[0] > 0.5


def fitted_visits(unit, most_exchanges, **settings):
    cells, values = events((400, 40, 24), [6000] * 4, spread=0.3)
    cells = np.column_stack([np.unique(each, return_inverse=True)[1] for each in cells.T])
    tensor = Partitioned(cells, values * unit, cells.max(axis=0) + 1, (3, 1, 1))
    job = Job(tensor, Settings(rank=4, **settings), entry_s=1e-5, searchers=1)
    while job.verdict is Verdict.CONTINUE:
        assert not job.setbacks
        if job.exchanges >= most_exchanges:
            job.controller.stop()
        job.step()
    data = np.zeros(tensor.shape)
    data[tuple(cells.T)] = values * unit
    return job, data


@pytest.mark.parametrize("unit", [1e-18, 1e-12, 1e15])
def test_poisson_log_fits_sparse_counts_in_any_unit(unit):
    found, usual = (fitted_visits(each, 20, loss="poisson-log")[0].fit() for each in (unit, 1e3))
    assert found > 0.9 * usual > 0.2


@pytest.mark.parametrize("unit", [1e6, 1e9, 1e17])
def test_the_negative_binomial_loss_fits_counts_in_a_large_unit(unit):
    job, data = fitted_visits(unit, 150, loss="negative-binomial")
    factors = [rows.astype(float) for rows in job.factors()]
    for mode in [0, 1, 2] * 30:
        first, second = factors[:mode] + factors[mode + 1 :]
        rest = (first[:, None] * second).reshape(-1, 4)
        x, m = np.moveaxis(data, mode, 0).reshape(-1, len(rest)), factors[mode] @ rest.T + 1e-100
        factors[mode] = factors[mode] * np.sqrt((x / m / (1 + m)) @ rest / (1 / (1 + m) @ rest))
    # At the top of the range the optimum's entries span more than float32 does, and the job must say so.
    is_cut_short = unit > 1e15 and job.verdict is Verdict.STOPPED
    assert job.fit() > (0.9 if is_cut_short else 0.99) * fit_of(job, data, full(factors)) > 0


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_the_largest_ridge_gives_a_result(loss):
    assert fitted_visits(1, 60, loss=loss, ridge=1e100)[0].fit() <= 1e-9


@pytest.mark.parametrize("seed", [0, 10])
def test_poisson_log_leaves_the_optimum_that_most_starts_lead_to(seed):
    factors, data = planted("poisson-log", (200, 20, 12), 3, seed)
    tensor = partitioned(data, (2, 2, 1), ranges=True)
    job = Job(tensor, Settings(rank=3, loss="poisson-log", seed=seed), entry_s=1e-5, searchers=1).run()
    assert job.fit() > 0.99 * fit_of(job, data, np.exp(full(factors)))


@SIDES
def test_huber_refits_lost_rows_to_its_own_threshold(sides):
    random = np.random.default_rng(0)
    means = 1e6 * boxes(random, sides)
    outliers = np.where(random.random(means.shape) < 0.15, 3, 1)
    job = fitted(means * outliers * random.normal(1, 0.01, means.shape), (1, 1, 1), loss="huber", rank=4)
    rows, *shared = job.read(0)
    replica = make_replica(job.problem, 0, job.tensor.blocks[0], job.tensor.block_margins(0))
    again = refit_private(job.problem, replica, [0 * rows, *shared], bool)
    assert replica.score([again, *shared]).loss < 1.01 * replica.score([rows, *shared]).loss


def test_bernoulli_odds_converges_where_the_ones_are_nearly_sure():
    random = np.random.default_rng(31)
    patterns = [random.gamma(0.03, 1, (size, 6)).T + 1e-12 for size in (1500, 200, 60, 5)]
    drawn = [[random.choice(len(p[r]), 10_000, p=p[r] / p[r].sum()) for p in patterns] for r in range(6)]
    cells = np.unique(np.hstack(drawn).T, axis=0)
    cells = np.column_stack([np.unique(each, return_inverse=True)[1] for each in cells.T])
    tensor = Partitioned(cells, np.ones(len(cells)), cells.max(axis=0) + 1, (2, 1, 1, 1))
    job = Job(tensor, Settings(rank=6, loss="bernoulli-odds"), entry_s=1e-5, searchers=1)
    while job.verdict is Verdict.CONTINUE:
        assert not job.setbacks and job.exchanges < 300
        job.step()
    assert job.verdict is Verdict.CONVERGED


def test_huber_keeps_its_patterns_among_many_gross_outliers():
    random = np.random.default_rng(1)
    means = full([random.normal(size=(size, 4)) for size in (1500, 15, 10)])
    data = means + random.normal(0, 0.1, means.shape)
    data += (random.random(means.shape) < 0.15) * random.normal(0, 1000, means.shape)
    found = full(fitted(data, (2, 1, 1), loss="huber", rank=4).factors())
    assert np.median(np.abs(found - means)) < 0.1


def test_poisson_finds_patterns_that_float32_sums_would_hide():
    random = np.random.default_rng(0)
    means = ill_conditioned_table(random, 1e9, 0.02, (90, 35, 12), 5)
    assert_as_good_as_planted(random.poisson(means).astype(float), means, rank=5)


def test_one_giant_slice_does_not_make_a_sparse_tensor_faint():
    cells, values = events((300, 30, 12), [2000] * 4)
    data = np.zeros((301, 30, 12))
    data[tuple(cells.T)] = values
    data[300] = np.round(np.outer(data.sum(axis=(0, 2)), data.sum(axis=(0, 1))) * 10)
    tensor = partitioned(data, (1, 1, 1))
    replica = make_replica(tensor.problem(Settings(rank=4)), 0, tensor.blocks[0], tensor.block_margins(0))
    assert not replica._is_ill_conditioned
