"""The search on tensors with a shared mode of many rows. The limits are lowered, so that small ones count."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.tensors import skewed
from elastic_cp.model.mask import Mask
from elastic_cp.model.problem import Settings
from elastic_cp.model.search import held_rows, row_groups, tournament
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.searcher import make_searcher
from elastic_cp.model.training.slice_rows import cells_of
from tests.model.inprocess import Job, Partitioned


@pytest.fixture(scope="module")
def tensor():
    drawn = skewed(200_000, 0, {"verb": 1500, "subject": 2000, "object": 1200})
    return Partitioned(np.column_stack(list(drawn.modes.values())), drawn.values, drawn.shape, (1, 1, 1), 1)


def lower_the_limits(monkeypatch):
    for module in (tournament, row_groups):
        monkeypatch.setattr(module, "WIDE_ROWS", 600)
    monkeypatch.setattr(row_groups, "BUSIEST", 300)
    monkeypatch.setattr(row_groups, "LEAST_HELD", 200)
    monkeypatch.setattr(row_groups, "MOST_HELD", 800)


def held_of(tensor, loss):
    problem = tensor.problem(Settings(rank=6, loss=loss))
    return held_rows.HeldRows(problem, tensor.block_margins(0)[::2])


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_a_short_search_of_the_busiest_rows_leads_to_the_fit_of_a_long_one_of_all(monkeypatch, tensor, loss):
    whole = Job(tensor, Settings(rank=6, loss=loss), entry_s=1e-6).run()
    lower_the_limits(monkeypatch)
    short = Job(tensor, Settings(rank=6, loss=loss), entry_s=1e-6).run()
    assert short.standings.trials <= {"poisson": 8, "gaussian": 12}[loss]
    assert np.isnan(short.found[0][:, 0]).sum() >= 700
    assert short.has_rested and short.fit() > 0.985 * whole.fit()


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_the_held_rows_are_the_busiest_and_keep_their_entries_and_their_weights(monkeypatch, tensor, loss):
    lower_the_limits(monkeypatch)
    held, block, given = held_of(tensor, loss), tensor.blocks[0], []
    for places, margin in zip(held.places, tensor.block_margins(0)[::2], strict=True):
        assert len(places) <= 800 and margin[places].min() >= np.delete(margin, places).max()
    cells = held.places[1][[7]].astype(np.uint32)[:, None]
    block = replace(block, mask=Mask((2,), cells, np.float32([0.5]), [np.ones(block.sizes[2])]))
    sample = Sample(block, np.ones(block.sizes[1]))
    held.searcher(lambda _, own, common, margins: given.append(own.block), sample, sample)

    def dense(block, rows):
        first, slices, last = cells_of(block)
        sums = np.zeros((block.sizes[0], block.sizes[2]))
        np.add.at(sums, (first, last), block.values * (1.0 + slices))
        return sums[np.ix_(*rows)]

    leading = [np.arange(len(places)) for places in held.places]
    np.testing.assert_array_equal(dense(given[0], leading), dense(block, held.places))
    np.testing.assert_array_equal(given[0].mask.at([np.arange(6, 9)]), [1, 0.5, 1])


def test_a_model_of_the_held_rows_scores_about_the_same_when_it_comes_back(monkeypatch, tensor):
    lower_the_limits(monkeypatch)
    sample = Sample(tensor.blocks[0], np.ones(tensor.shape[1]))
    searcher = held_of(tensor, "poisson").searcher(make_searcher, sample, sample)
    score, rows = searcher.run(tournament.Trial(0, None, 0.3), None, bool)
    assert [each.shape for each in rows] == [(800, 6)] * 2
    assert searcher.run(tournament.Trial(0, None, 0.0), rows, bool)[0] == pytest.approx(score, rel=0.01)


@pytest.mark.parametrize("searchers", [1, 2, 5, 32])
def test_a_wide_search_tries_both_kinds_of_start_and_few_searchers_go_on(monkeypatch, tensor, searchers):
    lower_the_limits(monkeypatch)
    problem, standings, trials = tensor.problem(Settings(rank=6)), tournament.Standings(), []
    while not standings.done:
        trials += (chosen := tournament.choose_trials(problem, standings, searchers))
        scored = {n: (trial, 1.1 ** (standings.trials + n)) for n, trial in enumerate(chosen)}
        standings, _ = tournament.judge(tournament.budget_of(problem), standings, scored, None)
    kinds = {(trial.parent, trial.grouped) for trial in trials}
    assert {(None, False), (None, True)} <= kinds and ((0, False) in kinds) == (searchers < 3)
    assert len(trials) == {1: 3, 2: 4}.get(searchers, searchers)


@pytest.mark.parametrize(("searchers", "threads", "trials"), [(4, 1, 12), (32, 1, 64), (1, 8, 6)])
def test_squares_go_on_while_their_trials_differ(monkeypatch, tensor, searchers, threads, trials):
    lower_the_limits(monkeypatch)
    problem = replace(tensor.problem(Settings(rank=6, loss="gaussian")), threads=threads)
    standings = tournament.Standings()
    while not standings.done:
        chosen = tournament.choose_trials(problem, standings, searchers)
        scored = {n: (trial, 1.1 ** (standings.trials + n)) for n, trial in enumerate(chosen)}
        standings, _ = tournament.judge(tournament.budget_of(problem), standings, scored, None)
    assert standings.trials == trials
