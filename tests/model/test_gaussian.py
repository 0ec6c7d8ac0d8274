"""How a Gaussian fit finds its spare components, and how it ends."""

import numpy as np
import pytest

from elastic_cp.model import check
from elastic_cp.model.ending import GATHERING_PASSES
from elastic_cp.model.exchange import Plan, Probe, Report, Rule, Verdict
from elastic_cp.model.general import settling, sparing
from elastic_cp.model.general.squares import GaussianSteps
from elastic_cp.model.general.units import unit_of
from elastic_cp.model.groups import GROUPS
from elastic_cp.model.problem import Settings
from elastic_cp.model.stages import FORMAT, Memory, Stage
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


def watch_for(grid=(2, 1, 1), caution=1.0, earlier_passes=0, searched=True):
    problem = partitioned(np.ones((2, 2, 2)), grid).problem(Settings(rank=1, loss="gaussian"))
    return settling.Settling(
        problem, caution, Memory(FORMAT, Stage.SETTLE, settling_passes=earlier_passes), searched
    )


def show(watch, explained):
    report = Report(probe=Probe(0.0, 1.0), explained=np.broadcast_to(explained, (2, GROUPS)).copy())
    watch.record({0: report, 1: report})


def passes_to_the_result(watch, quiet_group_at):
    """Those that led to the center that is kept. One group is a millionth of the others."""
    taken = kept = 0
    while not watch.done:
        kept = taken if watch.plan.mark or not watch.provisional else kept
        show(watch, np.r_[1e-6 * quiet_group_at(taken), np.ones(GROUPS - 1)])
        taken += 1
    return kept


@pytest.mark.parametrize(("growth", "converged"), [(1.0001, True), (1.0004, True), (1.001, False)])
def test_one_quiet_group_that_gains_keeps_a_fit_from_converging(growth, converged):
    watch = watch_for()
    passes_to_the_result(watch, lambda taken: growth**taken)
    assert watch.converged == converged


@pytest.mark.parametrize(
    ("options", "growth", "is_tried"),
    [({}, 1, False), ({}, 1.0004, True), ({"searched": False}, 1, True), ({"earlier_passes": 40}, 1, True)],
)
def test_only_a_fit_that_searched_and_is_soon_still_needs_no_trial(options, growth, is_tried):
    watch = watch_for(**options)
    passes_to_the_result(watch, lambda taken: growth**taken)
    assert watch.converged
    assert watch.passes > 100 if is_tried else watch.passes == settling.LEAST_PASSES


def test_whenever_a_saddle_is_left_the_result_is_past_it_or_a_whole_trial_before_it():
    for left_at in range(1, 300, 7):
        watch = watch_for(searched=False)
        kept = passes_to_the_result(watch, lambda taken, left_at=left_at: 1 + (taken >= left_at))
        assert watch.converged
        assert kept >= left_at or kept + 2 * settling.TRIAL_PASSES_PER_MODE < left_at


@pytest.mark.parametrize(
    ("grid", "lost", "brakes"), [((1, 2, 1), 1e-4, True), ((2, 1, 1), 1e-4, False), ((2, 1, 1), 0.01, True)]
)
def test_a_pass_that_clearly_loses_is_followed_by_one_short_pass(grid, lost, brakes):
    watch, cautions = watch_for(grid, caution=0.5), []
    for explained in (0.9, 1.0, 1.0 - lost, 1.0):
        show(watch, explained)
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
        monkeypatch.setattr(check, "MOST_PASSES", 10)
        monkeypatch.setattr(settling, "STILL_PER_PASS", -1.0)
    job = Job(partitioned(among_strays(), (3, 1, 1)), Settings(rank=4, loss="gaussian"), entry_s=1e-5)
    while job.controller.stage is not Stage.SETTLE:
        job.step()
    job.step()
    if ending == "restart":
        job.restore()
    elif ending == "stop":
        job.controller.stop()
    assert job.run().verdict is (Verdict.CONVERGED if ending == "restart" else Verdict.STOPPED)


@pytest.mark.parametrize(("ridge", "damping"), [(0.0, 1e-5), (0.1, 1e-5), (0.0, 0.1)])
@pytest.mark.parametrize(("grid", "settles"), [((2, 3, 2), True), ((8, 1, 1), False)])
def test_passes_of_sync_on_several_blocks_leave_an_optimum_where_it_is(
    grid, settles, ridge, damping, monkeypatch
):
    """A large damping stands for components so alike that a small one decides their steps."""
    data = planted("gaussian", (16, 10, 10), 4)[1] + 2
    settings = {"rank": 3, "loss": "gaussian", "ridge": ridge, "method": "sync"}
    optimum = fitted(data, (1, 1, 1), **settings).factors()
    monkeypatch.setattr(GaussianSteps, "damping", damping)
    tensor = partitioned(data, grid)
    job = Job(tensor, Settings(**settings), entry_s=1e-5)
    job.center = [
        [rows[layer] for layer in layers] for rows, layers in zip(optimum, tensor.rows, strict=True)
    ]
    for _ in range(30):
        plan = Plan(as_sync=settles)
        proposals = {n: each.train(plan, job.read(n), bool)[0] for n, each in enumerate(job.replicas)}
        job.center = job._merged(Rule(), proposals)
    assert full(job.factors()) == pytest.approx(full(optimum), abs=1e-3)


def test_the_groups_hold_every_slice_although_the_probe_is_a_sample(monkeypatch):
    monkeypatch.setattr("elastic_cp.model.general.scoring.LEAST_PROBE_ENTRIES", 1)
    data = among_strays()
    job = fitted(data, (3, 1, 1), rank=4, loss="gaussian")
    reports = [each.train(Plan(as_sync=True), job.read(n), bool)[1] for n, each in enumerate(job.replicas)]
    in_units = explained_by_slice(data, job.factors()).sum() / unit_of(job.problem) ** 2
    assert sum(report.explained for report in reports).sum(axis=1) == pytest.approx([in_units] * 2, rel=1e-4)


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
    assert near.exchanges < GATHERING_PASSES and far.exchanges > 2 * settling.TRIAL_PASSES_PER_MODE
