"""How a Gaussian fit finds its spare components, and how it ends."""

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model import doubts
from elastic_cp.model.control import controller
from elastic_cp.model.exchange import Plan, Rule, Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.search import removal_costs
from elastic_cp.model.solvers import squares as steps
from elastic_cp.model.training.replica import refit_private
from tests.model.inprocess import Job
from tests.model.planted import boxes, fitted, full, partitioned, planted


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
    prices, members, mixtures = removal_costs.cheapest(grams_of(tangle), 4)
    assert members[0, 0] < 3 and members[1, 0] == 3
    change = np.square(full(handed_over(tangle, members[0], mixtures[:, 0])) - full(tangle)).sum()
    assert prices[0] == pytest.approx(change, abs=1e-6)
    assert change < 0.01 * prices[1]


@pytest.mark.parametrize("strengths", [[2.0], [2.0, 0.0], [3.0, 1.0, 2.0]])
def test_a_component_with_no_kin_costs_its_squares_and_leaves_the_others_alone(strengths):
    factors, _ = boxes(np.array(strengths))
    prices, members, mixtures = removal_costs.cheapest(grams_of(factors), 1)
    weakest = np.argmin(strengths)
    assert members[0, 0] == weakest
    assert prices[0] == pytest.approx(np.square(full([rows[:, [weakest]] for rows in factors])).sum())
    for after, before in zip(handed_over(factors, members[0], mixtures[:, 0]), factors, strict=True):
        assert np.delete(after, weakest, axis=1) == pytest.approx(np.delete(before, weakest, axis=1))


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
def test_only_a_fit_that_is_at_rest_is_called_converged(ending, monkeypatch):
    if ending == "too many passes":
        monkeypatch.setattr(controller, "MOST_PASSES", 2)
    job = Job(partitioned(among_strays(), (3, 1, 1)), Settings(rank=4, loss="gaussian"), searchers=0)
    job.step()
    job.step()
    if ending == "restart":
        job.restore()
    elif ending == "stop":
        job.controller.stop()
    assert job.run().verdict is (Verdict.CONVERGED if ending == "restart" else Verdict.STOPPED)


def after_passes(job, passes):
    for _ in range(passes):
        plan = Plan(progress_estimate=False)
        proposals = {n: each.train(plan, job.read(n), bool)[0] for n, each in enumerate(job.replicas)}
        job.center = job._merged(Rule(), proposals)
    return job


@pytest.mark.parametrize(("ridge", "damping"), [(0.0, 1e-5), (0.1, 1e-5), (0.0, 0.1)])
@pytest.mark.parametrize("grid", [(2, 3, 2), (8, 1, 1)])
def test_passes_of_sync_on_several_blocks_leave_an_optimum_where_it_is(grid, ridge, damping, monkeypatch):
    """A large damping stands for components so alike that a small one decides their steps."""
    data = planted("gaussian", (16, 10, 10), 4)[1] + 2
    settings = {"rank": 3, "loss": "gaussian", "ridge": ridge, "method": "sync"}
    alone = fitted(data, (1, 1, 1), **settings)
    squares = np.square(full(alone.factors()) - data).sum()
    optimum = after_passes(alone, 300).factors()
    assert np.square(full(optimum) - data).sum() == pytest.approx(squares, rel=1e-4)
    monkeypatch.setattr(steps, "EXACT_DAMPING", damping)
    tensor = partitioned(data, grid)
    job = Job(tensor, Settings(**settings), entry_s=1e-5)
    job.center = [
        [rows[layer] for layer in layers] for rows, layers in zip(optimum, tensor.rows, strict=True)
    ]
    assert full(after_passes(job, 30).factors()) == pytest.approx(full(optimum), abs=1e-3)


def test_huber_fits_find_the_strongest_patterns():
    _, data = boxes(np.geomspace(3, 1, 8))
    fits = [fitted(data, (2, 1, 1), rank=4, loss="huber", seed=seed).fit() for seed in range(4)]
    tensor = partitioned(data, (2, 1, 1))
    plain = [
        Job(tensor, Settings(rank=4, loss="huber", seed=seed), searchers=0).run().fit() for seed in range(4)
    ]
    assert min(fits) > np.median(plain)


def test_a_warm_start_from_anywhere_is_as_good_as_a_cold_one():
    data, settings = among_strays(), {"rank": 4, "loss": "gaussian"}
    good = fitted(data, (3, 1, 1), **settings).factors()
    poor = [np.random.default_rng(0).normal(size=rows.shape).astype(np.float32) for rows in good]
    near, far = (
        fitted(data, (3, 1, 1), [rows / np.linalg.norm(rows, axis=0) for rows in earlier], **settings)
        for earlier in (good, poor)
    )
    assert near.verdict is far.verdict is Verdict.CONVERGED
    assert near.exchanges < 30 and far.fit() > 0.995 * near.fit()


@pytest.mark.parametrize(("batch", "acts"), [(None, False), (50, True)])
def test_the_pull_acts_only_between_the_local_steps_of_a_period(batch, acts):
    def proposed(pull):
        settings = Settings(rank=4, loss="gaussian", pull=pull, batch=batch)
        job = Job(partitioned(among_strays(), (3, 1, 1)), settings, searchers=0)
        job.step()
        return job._train(0)[2][1].rows

    assert np.allclose(proposed(0.0), proposed(2.0), rtol=1e-3, atol=1e-4) is not acts


def test_a_fit_that_is_out_of_time_before_it_trains_visits_its_entries_once():
    job = Job(partitioned(among_strays(), (3, 1, 1)), Settings(rank=4, loss="gaussian")).run(most_exchanges=0)
    assert (job.verdict, job.exchanges, job.passes) == (Verdict.STOPPED, 2, 1)
    assert job.fit() == pytest.approx(job.fit(refit=True), rel=1e-4)


@pytest.mark.parametrize("loss", ["gaussian", "poisson-log"])
def test_rows_that_were_rebuilt_after_a_loss_still_get_their_last_refit(loss):
    job = Job(
        partitioned(planted(loss, (30, 8, 6), 2)[1], (1, 1, 1)), Settings(rank=2, loss=loss), searchers=0
    )
    (replica,), factors = job.replicas, job.read(0)
    factors[0] = refit_private(job.problem, replica, factors, lambda: False)
    last = Plan(barrier=True, refit=True, final=True, progress_estimate=False)
    assert replica.train(last, factors, lambda: False)[1].entries == job.problem.totals.nnz


def like_patterns(rows, noise):
    """The factors and the table. Every pattern is a level, give or take a tenth."""
    random = np.random.default_rng(0)
    factors = [rows, *(1 + 0.1 * random.normal(size=(size, 3)) for size in (30, 20))]
    return factors, full(factors) + noise * random.normal(size=(len(rows), 30, 20))


def test_a_block_of_quiet_slices_does_not_make_a_sound_fit_degenerate():
    random = np.random.default_rng(0)
    _, data = like_patterns(random.normal(size=(200, 3)) * (random.random((200, 1)) < 0.5), 0.1)
    job = Job(partitioned(data, (64, 1, 1)), Settings(rank=3, loss="gaussian"), searchers=1).run()
    assert job.verdict is Verdict.CONVERGED


@pytest.mark.parametrize(
    ("shape", "fixed", "may_cancel"),
    [((9, 8, 7), (1,), True), ((9, 8, 7), (1, 2), False), ((9, 8), (), False)],
)
def test_least_squares_and_matrices_always_have_an_optimum(shape, fixed, may_cancel):
    problem = partitioned(np.ones(shape), (1,) * len(shape)).problem(Settings(rank=2, loss="gaussian"))
    assert doubts.may_be_degenerate(replace(problem, fixed=fixed)) == may_cancel


def test_components_may_cancel_in_a_fit_that_explains_most_of_the_squares():
    """As those of real trips do from a rank of about 12 on, which rest all the same."""
    assert doubts.is_degenerate((100.0, 0.3, 1.0)) and not doubts.is_degenerate((100.0, 0.75, 1.0))
