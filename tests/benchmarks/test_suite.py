"""The fast part of the suite of fits."""

import dataclasses

import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.control import stationarity
from elastic_cp.model.control.controller import MOST_PASSES
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


@pytest.mark.parametrize("name", [name for name, case in suite.CASES.items() if case.fast])
def test_the_fit_is_right(name):
    figures = suite.judged(name, seed=0)
    assert not figures["faults"], figures


@pytest.mark.parametrize(
    ("name", "seed"),
    [("gamma, rank 1", 42), ("poisson-log, rank 1", 41), ("rayleigh, rank 1", 45), ("beta, 2x2 ranges", 104)],
)
def test_unlike_blocks_come_to_rest_at_the_optimum_and_not_beside_it(name, seed):
    figures = suite.judged(name, seed)
    assert not figures["faults"] and figures["group"] < 0.1, figures


@pytest.mark.parametrize(("loss", "seeds"), [("beta", 12), ("beta:1.5", 2), ("bernoulli-odds", 5)])
def test_few_slices_with_many_patterns_are_each_at_rest(monkeypatch, loss, seeds):
    case = suite.Case(lambda rng: suite.visits(rng, loss, 300, 80), 6, (2, 1, 1), settings={"loss": loss})
    monkeypatch.setitem(suite.CASES, "many patterns", dataclasses.replace(case, most_exchanges=MOST_PASSES))
    fits = [suite.judged("many patterns", seed) for seed in range(seeds)]
    assert [fit["faults"] for fit in fits] == [[]] * seeds
    exchanges = [fit["exchanges"] for fit in fits]
    assert np.median(exchanges) <= 400 and max(exchanges) <= 800


def test_a_layer_that_lacks_a_component_gives_finite_steps():
    drawn = suite.DISTRICTS(np.random.default_rng(0))
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (2, 8, 1), ranges=True)
    ill_conditioned = [rows + least for rows, least in zip(drawn.truth, (0, 1e-25, 1e-3), strict=True)]
    job = Job(tensor, Settings(rank=16, loss="gaussian"), earlier=ill_conditioned, searchers=0)
    for _ in range(12):
        job.step()
    assert not job.setbacks and job.fit() > 0.9


def test_a_few_busy_riders_do_not_throw_huber_off():
    drawn = suite.few_busy(np.random.default_rng(0))
    job = Job(Partitioned(drawn.coords, drawn.values, drawn.shape, (4, 1, 1)), Settings(rank=4, loss="huber"))
    for _ in range(4):
        job.step()
        assert job.fit() > 0 and not job.setbacks


def test_the_suite_notices_a_fit_that_stops_early(monkeypatch):
    monkeypatch.setattr(stationarity.Stationarity, "_residual", lambda _: 0.0)
    monkeypatch.setattr("elastic_cp.model.search.samples.is_searched", lambda _: False)
    assert {"shortfall", "gain"} <= set(suite.judged("overlap, few riders", seed=0)["faults"])


def test_the_search_finds_a_weak_district_that_every_random_start_misses():
    assert suite.judged("districts, gaussian, 8x1", seed=302)["faults"] == []
