"""Samples, merges and the tournament."""

import itertools

import numpy as np
import pytest

from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search import continuation, samples, tournament
from elastic_cp.model.search.agglomeration import merged_down
from elastic_cp.model.search.samples import Cut
from tests.model.counts import draw_counts, draw_factors
from tests.model.inprocess import Partitioned, sample

SEEDS = itertools.count()


def slices_of(block, orders):
    """Each slice as its sorted entries, with the other modes' original indices."""
    cells = np.column_stack([order[each] for order, each in zip(orders, block.indices.T, strict=True)])
    table = np.column_stack([cells, block.values]).tolist()
    return sorted(
        sorted(table[first:end]) for first, end in zip(block.starts, block.starts[1:], strict=False)
    )


@pytest.mark.parametrize("seed", range(12))
def test_a_sample_of_any_grid_holds_whole_slices_of_the_tensor(seed):
    random, shape = np.random.default_rng(seed), (60, 9, 8)
    coords, values = draw_counts(draw_factors(shape, 2, seed), 2000, seed)
    grid, ranges = tuple(random.integers(1, 4, 3).tolist()), bool(seed % 2)
    tensor, whole = (
        Partitioned(coords, values, shape, grid, ranges=ranges),
        Partitioned(coords, values, shape, (1, 1, 1)),
    )
    problem, orders = tensor.problem(Settings(rank=2)), [np.concatenate(each) for each in tensor.rows[1:]]
    everything = slices_of(whole.blocks[0], [each[0] for each in whole.rows[1:]])
    has_heavy = tensor.margins[0].max() > samples.HEAVY * tensor.margins[0].mean()
    favoured = np.sum(tensor.margins[0] > samples.PIECE * tensor.margins[0].mean())
    for part in (1.0, 0.4):
        cuts = [Cut(block, part, seed, whole=has_heavy) for block in range(problem.blocks)]
        found = slices_of(sample(tensor, problem, not ranges, cuts).block, orders)
        assert all(each in everything for each in found) and (part < 1 or found == everything)
        assert -grid[0] <= len(found) - part * shape[0] <= grid[0] + (1 - part) * favoured


@pytest.mark.parametrize("grid", [(4, 1, 1), (2, 2, 1)])
@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_samples_are_unbiased_however_uneven_the_slices(loss, grid):
    shape, random = (400, 30, 20), np.random.default_rng(0)
    truth = draw_factors(shape, 3, seed=1)
    truth[0] = random.pareto(0.8, truth[0].shape)
    truth[0] /= truth[0].sum(axis=0)
    coords, values = draw_counts(truth, 30_000, seed=2)
    tensor, power = Partitioned(coords, values, shape, grid), 1 + (loss == "gaussian")
    problem, order, sums = tensor.problem(Settings(rank=2, loss=loss)), np.concatenate(tensor.rows[1]), []
    for seed in range(200):
        taken = sample(tensor, problem, False, [Cut(block, 0.25, seed) for block in range(4)]).weighed()
        sums.append(np.bincount(order[taken.indices[:, 0]], taken.values**power, shape[1]) / 0.25)
    whole = np.bincount(coords[:, 1], values**power, shape[1])
    assert np.abs(np.mean(sums, axis=0) - whole).sum() < 0.02 * whole.sum()
    assert np.abs(np.sum(sums, axis=1) / whole.sum() - 1).max() < 0.2


@pytest.mark.parametrize("heavy", [0, 7, 1999])
@pytest.mark.parametrize("grid", [(4, 1, 1), (2, 2, 1)])
def test_every_stretch_of_a_sample_holds_its_share_of_a_heavy_slice(heavy, grid):
    """Half of the events are one slice's, at stations that no other slice has."""
    shape = (2000, 400, 200)
    truth = draw_factors(shape, 2, seed=1)
    truth[0][:, 0] = np.arange(shape[0]) == heavy
    truth[1] = np.eye(2).repeat(200, axis=0) / 200
    truth[2][:] = 1 / 200
    tensor = Partitioned(*draw_counts(truth, 60_000, seed=2), shape, grid)
    taken = sample(
        tensor, tensor.problem(Settings(rank=1)), False, [Cut(block, 0.5, 0) for block in range(4)]
    ).weighed()
    is_heavy = np.concatenate(tensor.rows[1])[taken.indices[:, 0]] < 200
    for stretch in np.array_split(np.arange(len(is_heavy)), 5):
        assert np.average(is_heavy[stretch], weights=taken.values[stretch]) == pytest.approx(0.5, abs=0.1)


def test_searchers_share_one_sample_and_have_their_own_to_train_on(monkeypatch):
    monkeypatch.setattr(samples, "TRAINING", (0, 100, 100))
    monkeypatch.setattr(samples, "VALIDATION", (0, 100, 100))
    coords, values = draw_counts(draw_factors((600, 9, 8), 2, 0), 2000, 0)
    problem = Partitioned(coords, values, (600, 9, 8), (8, 1, 1)).problem(Settings(rank=2))
    for block in (2, 5):
        (cut,) = samples.training_cuts(problem, True, block)
        assert (cut.block, cut.part / 8) == (block, pytest.approx(100 / len(values)))
    for cuts in (samples.validation_cuts(problem, True), samples.training_cuts(problem, False, 2)):
        assert sum(cut.part for cut in cuts) / 8 == pytest.approx(100 / len(values)) and len(cuts) == 8
    monkeypatch.setattr(samples, "TRAINING", (0, 3 * len(values) // 8, len(values)))
    assert [cut.block for cut in samples.training_cuts(problem, True, 5, far=[0, 2, 4, 6])] == [1, 5, 7]


@pytest.mark.parametrize(("loss", "alike"), [("poisson", True), ("gaussian", False)])
def test_uneven_squares_make_blocks_unlike_only_for_a_loss_that_goes_by_them(loss, alike):
    blocks = [Totals(100, 200.0, 200.0, squares, 50.0) for squares in (500.0, 500.0, 3000.0)]
    problem = Problem(
        settings=Settings(rank=2, loss=loss), shape=(9, 9, 9), grid=(3, 1, 1), slice_mode=0, totals=blocks[0]
    )
    assert samples.are_alike(blocks, True, problem) == alike and not samples.are_alike(blocks, False, problem)


@pytest.mark.parametrize("seed", range(4))
def test_merging_joins_the_halves_of_each_pattern_whatever_their_weights(seed):
    random, truth = np.random.default_rng(seed), draw_factors((300, 50, 20), 5, seed)
    mass = 1000 * 0.4 ** np.arange(5)
    cuts = [random.uniform(0.3, 0.7, rows.shape) for rows in truth]
    own, *counts = (
        np.hstack([rows * cut, rows * (1 - cut)]).astype(np.float32) * np.tile(mass, 2).astype(np.float32)
        for rows, cut in zip(truth, cuts, strict=True)
    )
    for merged, rows in zip(merged_down(own, counts, 5), truth[1:], strict=True):
        np.testing.assert_allclose(merged, rows * mass, rtol=1e-4, atol=1e-6)


def problem_of(rank, entries=9, shape=(9, 9)):
    totals, grid = Totals(entries, 9.0, 9.0, 9.0, 1.0), (1,) * len(shape)
    return Problem(settings=Settings(rank=rank), shape=shape, grid=grid, slice_mode=0, totals=totals)


def judged(scores, standings=None, earlier=None, parent=None):
    trials = {
        searcher: (tournament.Trial(next(SEEDS), parent, 0.2), score) for searcher, score in enumerate(scores)
    }
    return tournament.judge(
        tournament.budget_of(problem_of(8)), standings or tournament.Standings(), trials, earlier
    )


def test_trials_that_agree_end_a_search_at_once_and_others_do_not():
    assert judged([1.0, 1.0, 1.0, 1.0, 0.5])[0].done
    assert judged([1.0] * 16 + [0.9] * 16)[0].done and not judged([1.0] * 6 + [0.9] * 26)[0].done
    standings, winners = judged([0.9, 1.0, np.nan, 0.8, 0.7])
    assert not standings.done and [winner.searcher for winner in winners] == [1, 0, 3, 4]


def test_a_search_goes_on_while_it_gains_and_never_loses_its_best(monkeypatch):
    monkeypatch.setattr(tournament, "ENOUGH", (6, 96))
    standings, winners = judged([1.1] + [0.1] * 7, judged([1.0, 0.9])[0])
    assert not standings.done and winners == [(0, None), (None, 0), (None, 1), (1, None)]
    standings, winners = judged([1.0] * 32, standings)
    assert not standings.done and winners[0] == (None, 0)
    standings, _ = judged([1.1, 1.1], standings)
    assert not standings.done
    standings, winners = judged([1.0, 1.1], standings)
    assert standings.done and winners[0] == (None, 0)


def test_on_the_default_budget_too_a_search_goes_on_while_it_gains_and_never_loses_its_best():
    standings = tournament.Standings()
    while not standings.done:
        best = 1.1**standings.generations
        standings, winners = judged([best] + [0.1] * 7, standings)
        assert winners[0] == (0, None)
        assert judged([0.9 * best] * 8, standings)[1][0] == (None, 0)
    assert standings.generations >= 3 and standings.trials >= 20


@pytest.mark.parametrize(("score", "kept"), [(1.0001, False), (1.004, False), (1.006, True), (1.02, True)])
def test_an_earlier_result_stands_unless_it_is_clearly_beaten(score, kept):
    standings, winners = judged([score] + [1.0] * 7, earlier=1.0)
    assert bool(winners) == kept == (not standings.done)


@pytest.mark.parametrize("searchers", [1, 2, 3, 4, 8])
def test_any_number_of_searchers_follows_four_lineages_at_heats_of_both_sides(searchers):
    problem, standings, trials = problem_of(32), tournament.Standings(), []
    while not standings.done:
        trials += (chosen := tournament.choose_trials(problem, standings, searchers))
        scored = {place: (trial, 1 / trial.heat) for place, trial in enumerate(chosen)}
        standings, _ = tournament.judge(tournament.budget_of(problem), standings, scored, None)
    assert len({kept.lineage for kept in standings.kept}) == 4
    assert {trial.parent for trial in trials} == {None, 0, 1, 2, 3}
    assert standings.kept[0].heat < 0.05 < 0.3 < max(trial.heat for trial in trials)


@pytest.mark.parametrize(
    ("searchers", "entries", "generations"), [(2, 10**7, 10), (2, 10**8, 20), (32, 10**8, 2)]
)
def test_few_searchers_go_on_for_longer_on_a_large_tensor_and_many_do_not(searchers, entries, generations):
    standings = tournament.Standings()
    while not standings.done:
        scored = {
            n: (tournament.Trial(n, None, 0.2), 1.1 ** (standings.trials + n)) for n in range(searchers)
        }
        standings, _ = tournament.judge(
            tournament.budget_of(problem_of(32, entries)), standings, scored, None
        )
    assert standings.generations == generations


@pytest.mark.parametrize(("counts", "kept"), [((), False), ((90.0, 60.0), False), ((90.0, 20.0), True)])
def test_any_better_model_replaces_an_earlier_result_that_has_lost_a_pattern(counts, kept):
    earlier = continuation.score_to_beat(1.0, continuation.Earlier((5.0, 5.0), 1.0), counts)
    assert bool(judged([1.001] + [0.9] * 7, earlier=earlier)[1]) == kept


def test_the_children_of_one_model_take_one_place():
    standings = judged([1.0, 0.9, 0.8, 0.7])[0]
    for generation in range(1, 6):
        standings, winners = judged([1.0 + generation] * 2, standings, parent=0)
        assert winners == [(0, None), (None, 1), (None, 2), (None, 3)]
