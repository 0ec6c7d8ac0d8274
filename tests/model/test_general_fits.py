"""Whole fits with every loss but Poisson."""

import numpy as np
import pytest

from elastic_cp.model.control.controller import Stage
from elastic_cp.model.exchange import Plan, Verdict
from elastic_cp.model.losses import NAMES, loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers import steps
from elastic_cp.model.solvers.choice import steps_for
from elastic_cp.model.solvers.units import unit_of
from tests.model.exported import renumbered
from tests.model.inprocess import Job, Partitioned
from tests.model.planted import boxes, congruence, events, fitted, full, partitioned, planted, total_loss

GENERAL = [name for name in NAMES if name != "poisson"]
SHAPE = (60, 24, 16)


def assert_as_good_as_the_truth(job, name, data, truth):
    assert job.has_rested and job.setbacks == 0
    assert total_loss(name, data, job.factors()) < total_loss(name, data, truth)


@pytest.mark.parametrize("name", GENERAL)
@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_planted_factors_are_recovered(name, grid):
    truth, data = planted(name, SHAPE, 3)
    job = fitted(data, grid, rank=3, loss=name)
    assert_as_good_as_the_truth(job, name, data, truth)
    assert congruence(job.factors(), truth) > 0.85


@pytest.mark.parametrize(
    "name", ["bernoulli-odds", "negative-binomial", "beta", "huber", "poisson-log", "bernoulli-logit"]
)
def test_sampled_zeros_lead_where_listed_ones_do(name, monkeypatch):
    _, data = planted("poisson", (150, 40, 20), 3, mean=0.15)
    data = np.minimum(data, 1) if loss_named(name).binary else data
    monkeypatch.setattr(steps, "LISTED_CELLS_PER_ENTRY", 100)
    listed = fitted(data, (1, 1, 1), rank=4, loss=name, most_exchanges=60).fit()
    monkeypatch.setattr(steps, "LISTED_CELLS_PER_ENTRY", 0)
    monkeypatch.setattr(steps, "LISTED_TENSOR_CELLS", 0)
    sampled = fitted(data, (1, 1, 1), rank=4, loss=name, most_exchanges=60).fit()
    # A log link takes short steps on a sample, and is still behind after so few exchanges.
    assert sampled > (0.75 if name == "poisson-log" else 0.9) * listed > 0


@pytest.mark.parametrize("beta", [0.2, 0.5, 1.5, 2])
@pytest.mark.parametrize(("shape", "rank"), [((130, 90, 100), 2), ((100, 10, 40, 80), 12)])
def test_beta_is_stable_where_slices_have_few_entries(beta, shape, rank):
    cells, values = events(shape, [200, 200])
    tensor = Partitioned(cells, values, shape, (2, *[1] * (len(shape) - 1)))
    job = Job(tensor, Settings(rank=rank, loss=f"beta:{beta}"), entry_s=1e-7).run()
    assert job.verdict is Verdict.CONVERGED and job.setbacks == 0 and job.fit() > 0.01


@pytest.mark.parametrize("name", ["gaussian", "bernoulli-odds", "huber"])
@pytest.mark.parametrize("method", ["average", "tied", "sync"])
def test_every_method_converges(name, method):
    truth, data = planted(name, SHAPE, 2)
    job = fitted(data, (2, 1, 1), rank=2, loss=name, method=method)
    assert job.verdict is Verdict.CONVERGED and congruence(job.factors(), truth) > 0.9


@pytest.mark.parametrize("name", ["gaussian", "gamma", "rayleigh", "beta", "huber"])
@pytest.mark.parametrize("unit", [1e-50, 1e50])
def test_the_datas_unit_does_not_matter(name, unit):
    _, data = planted(name, (60, 40), 2)
    fits = [
        fitted(data * scale, (2, 1), rank=2, loss=f"huber:{scale}" if name == "huber" else name).fit()
        for scale in (1, unit)
    ]
    assert fits[1] == pytest.approx(fits[0], rel=2e-3)


@pytest.mark.parametrize("name", ["gaussian", "bernoulli-odds", "bernoulli-logit"])
@pytest.mark.parametrize(
    ("shape", "grid", "slice_mode", "rank"),
    [
        ((30, 20), (2, 1), 0, 1),
        ((5, 6, 40), (1, 1, 3), 2, 5),
        ((6, 3, 3, 3, 2, 2, 2, 2), (2, 1, 1, 1, 1, 1, 1, 1), 0, 2),
        ((6, 5, 4), (8, 2, 1), 0, 2),
        ((12, 8, 5), (2, 1, 1), 0, 256),
    ],
    ids=["matrix", "long mode last", "eight modes", "empty blocks", "rank 256"],
)
def test_any_shape_grid_and_rank_beats_the_null_model(name, shape, grid, slice_mode, rank):
    _, data = planted(name, shape, 2)
    job = fitted(
        data, grid, slice_mode=slice_mode, rank=rank, loss=name, most_exchanges=12 if rank == 256 else 40
    )
    most = 0.5 if loss_named(name).log_link else 0.8  # Its prior keeps a log link from memorising.
    assert job.fit() > (most if rank == 256 else 0)


@pytest.mark.parametrize("name", ["gaussian", "bernoulli-odds", "huber", "poisson-log", "beta"])
def test_a_single_entry_is_fitted(name):
    data = np.zeros((3, 4, 2))
    data[1, 2, 0] = 1
    job = fitted(data, (2, 1, 1), rank=2, loss=name, most_exchanges=60)
    assert full(job.factors()).argmax() == data.argmax()


@pytest.mark.parametrize("name", ["gaussian", "bernoulli-odds", "gamma", "poisson-log"])
@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_a_warm_start_keeps_the_components_in_order_and_fits_new_labels(name, grid):
    truth, data = planted(name, SHAPE, 3)
    norm = 1 if loss_named(name).nonnegative else 2
    earlier = [(rows / np.linalg.norm(rows, norm, axis=0)).astype(np.float32) for rows in truth]
    earlier[1][:2] = np.nan
    job = fitted(data, grid, earlier=earlier, rank=3, loss=name)
    assert_as_good_as_the_truth(job, name, data, truth)
    for r in range(3):
        assert (
            congruence(*([rows[:, [r]] for rows in factors] for factors in (renumbered(job), truth))) > 0.85
        )


@pytest.mark.parametrize("name", ["gaussian", "gamma", "bernoulli-odds", "bernoulli-logit"])
@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_a_ridge_fit_is_stationary_in_each_components_scale(name, grid):
    _, data = planted(name, SHAPE, 2, mean=5)
    ridge = 0.003 if name != "gaussian" else 0.5
    factors = fitted(data, grid, rank=2, loss=name, ridge=ridge).factors()
    slopes = loss_named(name).derivative(data, full(factors))
    for r in range(2):
        component = full([rows[:, [r]] for rows in factors])
        assert -(slopes * component).sum() == pytest.approx(2 * ridge * (component**2).sum(), rel=0.05)


@pytest.mark.parametrize("stage", [Stage.START, Stage.TRAIN])
@pytest.mark.parametrize("stop", [False, True])
def test_binary_data_survives_a_restart_or_a_stop_on_its_way_from_poisson(stage, stop):
    truth, data = planted("bernoulli-odds", SHAPE, 3)
    job = Job(partitioned(data, (2, 1, 1)), Settings(rank=3, loss="bernoulli-odds"), entry_s=1e-5)
    while job.controller.stage is not stage:
        assert job.verdict is Verdict.CONTINUE
        job.step()
    job.restore()
    job.run(most_exchanges=0 if stop else 400)
    if stop:
        assert job.verdict is Verdict.STOPPED and job.fit() > 0
    else:
        assert_as_good_as_the_truth(job, "bernoulli-odds", data, truth)


@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_a_gaussian_fit_gives_up_weak_components_for_strong_ones(grid):
    truth, data = boxes(np.geomspace(3, 1, 12))
    strongest = np.square(full([rows[:, :8] for rows in truth])).sum() / np.square(data).sum()
    for seed in range(3):
        assert fitted(data, grid, rank=8, loss="gaussian", seed=seed).fit() > 0.995 * strongest


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("apart", [0.8, 1.7])
def test_a_gaussian_fit_frees_one_of_two_components_that_share_a_pattern(seed, apart):
    """Each is worth more than the weakest, and the loss is flat as they turn against each other."""
    truth, data = boxes(np.geomspace(3, 1, 6))
    start = [rows[:, [0, 1, 2, 3, 4, 0]].astype(np.float32) for rows in truth]
    start[0][:, [0, 5]] /= 2
    start[1][:2, [0, 5]] += np.outer([apart, -apart], [1, -1])
    earlier = [rows / np.linalg.norm(rows, axis=0) for rows in start]
    job = fitted(data, (2, 1, 1), earlier, rank=6, loss="gaussian", seed=seed)
    assert job.verdict is Verdict.CONVERGED
    assert job.fit() > 0.999


@pytest.mark.parametrize("name", ["bernoulli-odds", "beta"])
def test_blocks_that_share_slices_reach_the_optimum_of_one_block(name):
    truth, data = planted(name, SHAPE, 3)
    earlier = [(rows / rows.sum(axis=0)).astype(np.float32) for rows in truth]
    whole, split = (fitted(data, grid, earlier, rank=3, loss=name).fit() for grid in [(1, 1, 1), (1, 6, 1)])
    assert split == pytest.approx(whole, rel=0.003)


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize("name", ["gaussian", "huber:0.3", "negative-binomial", "beta", "poisson-log"])
def test_the_gauge_tells_the_loss_over_every_cell(name, listed, monkeypatch):
    monkeypatch.setattr(steps, "LISTED_CELLS_PER_ENTRY", 100 * listed)
    monkeypatch.setattr(steps, "LISTED_TENSOR_CELLS", 0)
    _, data = planted("poisson", (150, 40, 20), 3, mean=0.15)
    job = Job(partitioned(data, (1, 2, 1)), Settings(rank=4, loss=name), searchers=0).run(20)
    progress_estimates = [
        each.train(Plan(), job.read(n), bool)[1].progress_estimate for n, each in enumerate(job.replicas)
    ]
    prior = sum(
        each._steps.prior_costs(each._working_copy(job.read(n))[0]).sum()
        for n, each in enumerate(job.replicas)
    )
    estimated = sum(progress_estimate.loss for progress_estimate in progress_estimates) * unit_of(
        job.problem
    ) ** (loss_named(name).degree or 0)
    assert estimated - prior == pytest.approx(
        total_loss(name, data, job.factors()), rel=1e-5 if listed else 0.02
    )
    for progress_estimate in progress_estimates:
        assert progress_estimate.groups.sum(axis=1) == pytest.approx(
            progress_estimate.null - progress_estimate.loss
        )


def test_momentum_does_not_carry_the_scale_of_a_shared_column():
    tensor = partitioned(planted("bernoulli-odds", SHAPE, 3)[1], (1, 1, 1))
    problem = tensor.problem(Settings(rank=3, loss="bernoulli-odds"))
    kind = steps_for(problem, 0, tensor.blocks[0], tensor.block_margins(0))
    rows = np.random.default_rng(0).uniform(1, 2, (24, 3)).astype(np.float32)
    assert kind.extrapolate(rows, rows / 1.5, 0.9) == pytest.approx(rows, rel=1e-5)
    assert kind.extrapolate_slices(rows, rows / 1.5, 0.9) == pytest.approx(1.45 * rows, rel=1e-5)
