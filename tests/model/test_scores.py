"""The workers' scores, the baselines and the recomputation, against sums over a dense array."""

import functools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.losses import NAMES, loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring import baseline as baselines
from elastic_cp.model.scoring import zeros
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.scoring.objective import objective
from elastic_cp.model.scoring.recompute import Recomputation
from elastic_cp.model.training.replica import make_replica
from tests.model.planted import partitioned, planted, total_loss


def by_workers(tensor, settings, factors, deviance=None):
    """Loss, variance, null loss and saturated loss."""
    problem, sums = replace(tensor.problem(settings), deviance=deviance), np.zeros(4)
    for index, (block, layers) in enumerate(zip(tensor.blocks, tensor.layers, strict=True)):
        margins = tensor.block_margins(index)
        rows = [factors[mode][tensor.rows[mode][layer]] for mode, layer in enumerate(layers)]
        score = make_replica(problem, index, block, margins).score(rows)
        bounds = baseline(problem, index, block, margins)
        sums += score.loss, score.variance, bounds.null, bounds.saturated
    return sums


def by_recomputation(tensor, settings, factors, data, deviance=None):
    """As from an export: rows in the layers' order, and components reordered and rescaled."""
    orders = [np.concatenate(layers) for layers in tensor.rows]
    exported = [rows[order, ::-1] for rows, order in zip(factors, orders, strict=True)]
    lengths = [np.linalg.norm(rows, axis=0) for rows in exported]
    check = Recomputation(
        settings,
        [rows / length for rows, length in zip(exported, lengths, strict=True)],
        np.prod(lengths, axis=0, dtype=np.float64),
        tensor.grid,
        tensor.slice_mode,
        [[len(layer) for layer in layers] for layers in tensor.rows],
        np.count_nonzero(data),
        sampling=tensor.problem(settings).sampling,
        deviance=deviance,
    )
    data = data[np.ix_(*orders)]
    batches = np.array_split(np.random.default_rng(0).permutation(np.argwhere(data)), 7)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda cells: check.add(list(cells.T), data[tuple(cells.T)]), batches))
        score, bounds = check.result(pool.map)
    return np.array([score.loss, score.variance, bounds.null, bounds.saturated])


def by_brute_force(name, data, factors):
    loss, total, modes = loss_named(name), data.sum(), range(data.ndim)
    shares = [data.sum(axis=tuple(n for n in modes if n != mode)) / total for mode in modes]
    null = 0 * data if loss.signed else loss.model_for(total * functools.reduce(np.multiply.outer, shares))
    saturated = loss.saturated(data[data != 0]).sum()
    return np.array([total_loss(name, data, factors), 0, loss.value(data, null).sum(), saturated])


def example(name, shape, mean):
    factors, data = planted(name, shape, 3, mean=mean)
    if not loss_named(name).positive:
        data[np.random.default_rng(1).random(shape) < 0.5] = 0
        data[1] = 0
    return [rows.astype(np.float32) for rows in factors], data


def assert_summed_exactly(name, grid, slice_mode):
    factors, data = example(name, (14, 11, 6), mean=2)
    tensor, settings = partitioned(data, grid, slice_mode=slice_mode), Settings(rank=3, loss=name)
    expected = by_brute_force(name, data, factors)
    np.testing.assert_allclose(by_workers(tensor, settings, factors), expected, rtol=1e-6)
    np.testing.assert_allclose(by_recomputation(tensor, settings, factors, data), expected, rtol=1e-6)


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize(("grid", "slice_mode"), [((1, 1, 1), 0), ((2, 3, 1), 1), ((1, 1, 12), 2)])
def test_small_tensors_are_summed_exactly(name, grid, slice_mode):
    assert_summed_exactly(name, grid, slice_mode)


@pytest.mark.parametrize("name", ["poisson", "poisson-log"])
def test_the_null_loss_from_the_margins_alone(name, monkeypatch):
    monkeypatch.setattr(baselines, "ALWAYS_VISITED_ENTRIES", 0)
    monkeypatch.setattr(baselines, "null_loss", None)
    assert_summed_exactly(name, (2, 3, 1), 1)


def test_extremely_sparse_tensors_have_their_entries_visited_at_any_size():
    assert baselines.null_needs_only_margins(loss_named("poisson"), (40_000_000, 12_000, 168, 9), 3 * 10**9)
    assert not baselines.null_needs_only_margins(loss_named("poisson"), (1000,) * 8, 3 * 10**9)


@pytest.mark.parametrize(
    ("name", "mean"),
    [
        ("bernoulli-odds", 0.01),
        ("bernoulli-odds", 5),
        ("negative-binomial:3", 0.02),
        ("beta", 0.1),
        ("huber", 0),
        ("huber:8", 0),
        ("poisson-log", 0),
        ("bernoulli-logit", 0),
    ],
)
def test_sampled_zeros_are_found_again_and_are_within_their_error(name, mean, monkeypatch):
    for constant in ("EXACT_TENSOR_CELLS", "TENSOR_SAMPLE", "LEAST_BLOCK_SAMPLE"):
        monkeypatch.setattr(zeros, constant, 8000)
    factors, data = example(name, (90, 60, 40), mean)
    tensor, settings = partitioned(data, (2, 2, 1)), Settings(rank=3, loss=name, seed=5)
    workers, exact = by_workers(tensor, settings, factors), by_brute_force(name, data, factors)
    np.testing.assert_allclose(by_recomputation(tensor, settings, factors, data), workers, rtol=1e-5)
    error = np.sqrt(workers[1])
    assert abs(workers[0] - exact[0]) < 4 * error + 1e-14 * abs(exact[0]) < 0.1 * abs(exact[0])
    assert workers[2] == pytest.approx(exact[2], rel=0.01)


def test_the_closed_form_makes_sparse_odds_all_but_exact(monkeypatch):
    monkeypatch.setattr(zeros, "EXACT_TENSOR_CELLS", 0)
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)
    factors, data = example("bernoulli-odds", (90, 60, 40), 0.002)
    loss, variance, _, _ = by_workers(
        partitioned(data, (1, 1, 1)), Settings(rank=3, loss="bernoulli-odds"), factors
    )
    assert 0 < np.sqrt(variance) < 1e-4 * loss


@pytest.mark.parametrize(("name", "penalty"), [("poisson", 5 * 7**2), ("gaussian", 5 * 25)])
def test_the_objective_adds_the_documented_penalty(name, penalty):
    columns = np.array([[[1.0], [2.0]], [[3.0], [4.0]]])
    problem = partitioned(np.ones((2, 2)), (1, 1)).problem(Settings(rank=1, loss=name, ridge=0.5))
    assert objective(problem, 10.0, columns.sum(axis=1), (columns**2).sum(axis=1)) == 10 + 0.5 * penalty
