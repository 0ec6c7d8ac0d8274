"""How a Gaussian fit finds its spare components, and how it ends."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Plan, Report, Rule, Verdict
from elastic_cp.model.general import settling, sparing
from elastic_cp.model.problem import Settings
from elastic_cp.model.stages import Stage
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned
from tests.model.test_general_fits import boxes, fitted


def grams_of(factors):
    return [rows.T @ rows for rows in factors]


def handed_over(factors, members, mixtures):
    factors = [rows.copy() for rows in factors]
    for rows, mixture in zip(factors, mixtures, strict=True):
        rows[:, members[1:]] = rows[:, members] @ mixture
        rows[:, members[0]] = 0
    return factors


def test_one_of_three_components_on_two_patterns_is_spare():
    patterns, _ = boxes(np.array([3.0, 3.0, 1.0]))
    (a, d, g), (b, e, h), (c, _, i) = (rows.T for rows in patterns)
    # No two of the first three can merge, and each is larger than the fourth.
    tangle = [np.column_stack(each) for each in ([a, d, a + d, g], [b, e, b - e, h], [c, c, c, i])]
    prices, members, mixtures = sparing.cheapest(grams_of(tangle), 2)
    assert members[0, 0] < 3 and members[1, 0] == 3
    change = np.square(full(handed_over(tangle, members[0], mixtures[:, 0])) - full(tangle)).sum()
    assert prices[0] == pytest.approx(change, abs=1e-6)
    assert change < 0.01 * prices[1]


@pytest.mark.parametrize("strengths", [[2.0], [2.0, 0.0], [3.0, 1.0, 2.0]])
def test_a_component_with_no_kin_costs_its_squares_and_leaves_the_others_alone(strengths):
    factors, _ = boxes(np.array(strengths))
    prices, members, mixtures = sparing.cheapest(grams_of(factors), 1)
    weakest = np.argmin(strengths)
    assert members[0, 0] == weakest
    assert prices[0] == pytest.approx(np.square(full([rows[:, [weakest]] for rows in factors])).sum())
    for after, before in zip(handed_over(factors, members[0], mixtures[:, 0]), factors, strict=True):
        assert np.delete(after, weakest, axis=1) == pytest.approx(np.delete(before, weakest, axis=1))


@pytest.mark.parametrize(("growth", "settled"), [(1.0001, True), (1.002, False)])
def test_one_quiet_group_that_gains_keeps_a_fit_from_settling(growth, settled):
    watch, explained = settling.Settling(1.0, 0, searched=True, sampled=True), np.ones((2, settling.GROUPS))
    explained[1, 0] = 1e-6
    while not watch.done:
        explained[1, 0] *= growth
        watch.record({0: Report(explained=explained.copy())})
    assert watch.settled == settled


@pytest.mark.parametrize(("searched", "sees_it"), [(True, False), (False, True)])
def test_a_fit_that_had_no_search_waits_at_a_saddle(searched, sees_it):
    watch, passes = settling.Settling(1.0, 0, searched=searched, sampled=True), 0
    while not watch.done:
        passes += 1
        watch.record({0: Report(explained=np.full((2, settling.GROUPS), 1.0 if passes < 70 else 2.0))})
    assert watch.settled
    assert (passes > 70 + settling.UNSEARCHED_PASSES) == sees_it


@pytest.mark.parametrize(
    ("sampled", "lost", "brakes"), [(False, 1e-4, True), (True, 1e-4, False), (True, 0.01, True)]
)
def test_a_pass_that_clearly_loses_is_followed_by_one_short_pass(sampled, lost, brakes):
    watch, cautions = settling.Settling(0.5, 0, searched=True, sampled=sampled), []
    for explained in (0.9, 1.0, 1.0 - lost, 1.0):
        watch.record({0: Report(explained=np.full((2, settling.GROUPS), explained))})
        cautions.append(watch.plan.caution)
    assert cautions == [0.5, 0.5, 0.5 * settling.BRAKE if brakes else 0.5, 0.5]


def among_strays():
    """Half of the slices hold a few stray entries and nothing else."""
    random = np.random.default_rng(0)
    _, data = boxes(np.geomspace(3, 1, 8))
    data = np.concatenate([data * (random.random(data.shape) < 0.8), np.zeros_like(data)])
    return data + random.normal(0, 0.5, data.shape) * (random.random(data.shape) < 0.03)


def explained_by_slice(data, factors):
    return (np.square(data) - np.square(data - full(factors))).sum(axis=(1, 2))


def least_squares_sweeps(data, factors, sweeps):
    factors = [rows.astype(np.float64) for rows in factors]
    for mode in (1, 2, 0) * sweeps:
        first, second = factors[:mode] + factors[mode + 1 :]
        products = np.einsum("ijk,jr,kr->ir", np.moveaxis(data, mode, 0), first, second, optimize=True)
        factors[mode] = products @ np.linalg.inv((first.T @ first) * (second.T @ second))
    return factors


@pytest.mark.parametrize("grid", [(3, 1, 1), (2, 3, 1), (1, 2, 2)])
@pytest.mark.parametrize("method", ["elastic", "average"])
def test_no_slice_has_much_left_to_gain(grid, method):
    data = among_strays()
    job = fitted(data, grid, rank=4, loss="gaussian", method=method)
    assert job.verdict is Verdict.CONVERGED
    before = explained_by_slice(data, job.factors())
    after = explained_by_slice(data, least_squares_sweeps(data, job.factors(), 200))
    assert (after - before <= 0.25 * before).all()


@pytest.mark.parametrize("ending", ["restart", "stop", "too many passes"])
def test_only_a_fit_that_has_settled_is_called_converged(ending, monkeypatch):
    if ending == "too many passes":
        monkeypatch.setattr(settling, "MOST_PASSES", 10)
        monkeypatch.setattr(settling, "SETTLED", -1.0)
    job = Job(partitioned(among_strays(), (3, 1, 1)), Settings(rank=4, loss="gaussian"), entry_s=1e-5)
    while job.controller.stage is not Stage.SETTLE:
        job.step()
    job.step()
    if ending == "restart":
        job.restore()
    elif ending == "stop":
        job.controller.stop()
    assert job.run().verdict is (Verdict.CONVERGED if ending == "restart" else Verdict.STOPPED)


def test_settling_ends_although_recoveries_keep_cutting_it_short(monkeypatch):
    monkeypatch.setattr(settling, "MOST_PASSES", 100)
    settings = Settings(rank=4, loss="gaussian", method="average")
    job = Job(partitioned(among_strays(), (3, 1, 1)), settings, entry_s=1e-5)
    while job.verdict is Verdict.CONTINUE:
        assert job.exchanges < 300
        if job.exchanges % 40 == 39:
            job.restore()
        job.step()


@pytest.mark.parametrize("ridge", [0.0, 0.1])
def test_settling_on_a_split_grid_leaves_an_optimum_where_it_is(ridge):
    data, settings = among_strays(), {"rank": 4, "loss": "gaussian", "ridge": ridge}
    optimum = fitted(data, (1, 1, 1), method="sync", **settings).factors()
    tensor = partitioned(data, (2, 3, 2))
    job = Job(tensor, Settings(**settings))
    job.center = [
        [rows[layer] for layer in layers] for rows, layers in zip(optimum, tensor.rows, strict=True)
    ]
    for _ in range(30):
        plan = Plan(as_sync=True)
        proposals = {n: each.train(plan, job.read(n), bool)[0] for n, each in enumerate(job.replicas)}
        job.center = job._merged(Rule(), proposals)
    assert full(job.factors()) == pytest.approx(full(optimum), abs=1e-3)


def test_huber_fits_find_the_strongest_patterns():
    _, data = boxes(np.geomspace(3, 1, 8))
    fits = [fitted(data, (2, 1, 1), rank=4, loss="huber", seed=seed).fit() for seed in range(4)]
    plain = [
        fitted(data, (2, 1, 1), rank=4, loss="huber", seed=seed, method="average").fit() for seed in range(4)
    ]
    assert min(fits) > np.median(plain)


def test_a_warm_start_waits_long_only_if_it_had_far_to_go():
    data, settings = among_strays(), {"rank": 4, "loss": "gaussian"}
    good = fitted(data, (3, 1, 1), **settings).factors()
    poor = [np.random.default_rng(0).normal(size=rows.shape).astype(np.float32) for rows in good]
    near, far = (
        fitted(data, (3, 1, 1), [rows / np.linalg.norm(rows, axis=0) for rows in earlier], **settings)
        for earlier in (good, poor)
    )
    assert near.verdict is far.verdict is Verdict.CONVERGED
    assert near.exchanges < settling.UNSEARCHED_PASSES < far.exchanges
