import numpy as np
import pytest

from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search.likeness import paired
from elastic_cp.model.search.tournament import Kept, Standings, Trial, budget_of, choose_trials, judge

TOTALS = Totals(9, 9.0, 9.0, 9.0, 1.0)


def test_components_are_paired_whatever_their_order():
    order = np.random.default_rng(0).permutation(6)
    partners, likeness = paired(0.1 + 0.9 * np.eye(6)[:, order])
    assert order[partners].tolist() == list(range(6)) and np.allclose(likeness, 1)


def test_a_component_that_was_split_in_two_is_paired_only_once():
    assert paired(np.eye(3)[[0, 0, 1]])[1].tolist() == [1, 0, 1]


def test_every_lineage_goes_on_in_the_way_that_has_suited_the_best():
    kept = (Kept(1.0, 0.2, 1), *(Kept(0.9, 0.5, lineage, grouped=True) for lineage in (2, 3, 4)))
    problem = Problem(settings=Settings(rank=4), shape=(9, 9), grid=(1, 1), slice_mode=0, totals=TOTALS)
    trials = choose_trials(problem, Standings(1, 4, kept=kept), 400)
    for parent in range(4):
        own = [trial for trial in trials if trial.parent == parent]
        assert abs(np.median([trial.heat for trial in own]) - 0.2) < 0.05
        assert sum(trial.grouped for trial in own) < len(own) / 2


@pytest.mark.parametrize(
    ("rank", "searchers", "generations"),
    [(32, 5, 4), (6, 5, 8), (64, 5, 2), (32, 8, 3), (32, 32, 2), (6, 32, 2)],
)
def test_few_searchers_go_on_for_longer_than_many(rank, searchers, generations):
    problem = Problem(settings=Settings(rank=rank), shape=(9, 9), grid=(1, 1), slice_mode=0, totals=TOTALS)
    standings = Standings()
    while not standings.done:
        trials = {
            each: (Trial(each, None, 0.2), 100.0 * standings.trials + each) for each in range(searchers)
        }
        standings, _ = judge(budget_of(problem), standings, trials, None)
    assert standings.generations == generations
