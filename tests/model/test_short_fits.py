"""What a fit has reached when it is stopped early."""

import numpy as np
import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.searcher import make_searcher
from elastic_cp.model.search.tournament import HEAT, Trial
from elastic_cp.model.training.budget import Budget, share_after_search
from elastic_cp.model.training.general import GeneralReplica
from tests.model.inprocess import Job, Partitioned


@pytest.mark.parametrize(("passes", "rounds"), [(0, 8), (1, 8), (1, 1)])
def test_a_log_link_that_is_stopped_after_one_pass_has_most_of_its_fit(monkeypatch, passes, rounds):
    """Its search is stopped after so many passes, each refit after so many rounds, and training at once."""
    random, drawn = np.random.default_rng(0), []
    for counts in random.poisson(20 * random.dirichlet(np.full(16, 0.02), 1000)).T:
        riders = np.repeat(np.arange(len(counts)), counts)
        chances = [random.dirichlet(np.full(size, 0.1)) for size in (240, 24)]
        drawn.append([riders, *(random.choice(len(each), len(riders), p=each) for each in chances)])
    tensor = Partitioned(
        *np.unique(np.hstack(drawn).T, axis=0, return_counts=True), (1000, 240, 24), (1, 1, 1)
    )
    settings, made, train = Settings(rank=16, loss="poisson-log"), [], GeneralReplica.train
    later = Job(tensor, settings, searchers=0, entry_s=1e-6).run(most_exchanges=15).fit()

    def counted(*arguments):
        made.append(None)
        return train(*arguments)

    monkeypatch.setattr(GeneralReplica, "train", counted)
    sample = Sample(tensor.blocks[0], np.ones(1000, np.float32))
    searcher = make_searcher(tensor.problem(settings), sample, sample, tensor.block_margins(0)[1:])
    score, rows = searcher.run(Trial(0, None, HEAT[0]), None, lambda: len(made) > passes)
    found = [None, *(each[np.argsort(order[0])] for each, order in zip(rows, tensor.rows[1:], strict=True))]
    monkeypatch.setattr(Budget, "rounds", lambda _, efforts: iter(efforts[:rounds]))
    job = Job(tensor, settings, found, searchers=0, entry_s=1e-6)
    assert np.isfinite(score) and job.run(most_exchanges=1).fit() > 0.9 * later


@pytest.mark.parametrize(
    ("loss", "side", "share"),
    [("poisson-log", 3000, 3 / 4), ("poisson-log", 10, 1 / 4), ("poisson", 3000, 1 / 4)],
)
def test_a_search_leaves_most_of_the_time_only_where_slices_need_many_rounds(loss, side, share):
    tensor = Partitioned(np.arange(side).repeat(3).reshape(-1, 3), np.ones(side), (side,) * 3, (1, 1, 1))
    assert share_after_search(tensor.problem(Settings(rank=4, loss=loss))) == share
