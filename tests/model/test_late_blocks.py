"""Whole fits in which one block of eight is slow."""

import functools

import msgspec
import numpy as np
import pytest

from benchmarks import suite
from elastic_cp.model.control.controller import Memory
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.training import poisson
from tests.model.inprocess import Job, Partitioned

SLOW, SLOWDOWN = 3, 10


class CountingJob(Job):
    def step(self):
        super().step()
        if not (memory := msgspec.msgpack.decode(self.controller.memory(), type=Memory)).confirming:
            self.barriers_before_rest = memory.barriers


def with_and_without(drawn, settings):
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (8, 1, 1))
    make = functools.partial(CountingJob, tensor, settings, entry_s=1e-3, searchers=1)
    jobs = make(slowdowns={SLOW: SLOWDOWN}).run(), make().run()
    assert all(job.verdict is Verdict.CONVERGED and not job.setbacks for job in jobs)
    return jobs


def gain_of_slow_block(job):
    null = baseline(job.problem, SLOW, job.tensor.blocks[SLOW], job.tensor.block_margins(SLOW)).null
    return null - job.replicas[SLOW].score(job.read(SLOW)).loss


@pytest.mark.parametrize("loss", ["gaussian", "huber", "gamma", "bernoulli-odds", "poisson-log"])
def test_every_loss_goes_on_without_it_and_fits_its_slices_as_well(loss):
    """On a dense table, Huber's threshold falls for most of the fit."""
    rng = np.random.default_rng(0)
    drawn = suite.visits(rng, loss, 400, 3) if loss == "huber" else suite.of_loss(rng, loss, (200, 20, 12), 3)
    late, even = with_and_without(drawn, Settings(rank=3, loss=loss))
    assert late.barriers_before_rest <= 4 and late.now < 0.8 * SLOWDOWN * even.now
    assert late.fit() > 0.997 * even.fit()
    assert gain_of_slow_block(late) > 0.99 * gain_of_slow_block(even)


def test_a_center_that_it_holds_in_place_is_not_taken_to_rest():
    late, even = with_and_without(
        suite.OVERLAP(np.random.default_rng(2), count=300), Settings(rank=8, seed=2)
    )
    assert late.fit() > 0.997 * even.fit()


def test_hubers_threshold_does_not_fall_past_it():
    drawn = suite.table(np.random.default_rng(71), rank=3, contrast=1)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (8, 1, 1))
    make = functools.partial(Job, tensor, Settings(rank=3, loss="huber", seed=71), entry_s=1e-3, searchers=1)
    late, even = make(slowdowns={1: 4, 6: 25}).run(), make().run()
    assert late.verdict is Verdict.CONVERGED and late.fit() > 0.995 * even.fit()


@pytest.mark.parametrize("loss", ["poisson-log", "rayleigh", "gamma"])
def test_a_dense_table_ends_as_high(loss):
    drawn = suite.table(np.random.default_rng(73), rank=3, contrast=1)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (8, 1, 1))
    settings = Settings(rank=3, loss=loss, seed=73)
    make = functools.partial(Job, tensor, settings, entry_s=1e-3, searchers=1)
    assert make(slowdowns={1: 4, 6: 25}).run().fit() > 0.99 * make().run().fit()


class Hurried:
    """The slow block's replica, which is told at once to end a brief period."""

    def __init__(self, replica):
        self._replica, self.score, self.passes = replica, replica.score, []

    def train(self, plan, factors, _):
        proposals, report = self._replica.train(plan, factors, lambda: plan.brief)
        self.passes.append(report.passes)
        return proposals, report


def test_after_a_first_pass_that_is_cut_short_it_makes_a_whole_one(monkeypatch):
    monkeypatch.setattr(poisson, "POLL_FLOATS", 4096)
    drawn = suite.COMMUTERS(np.random.default_rng(0), count=6000)
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, (8, 1, 1))
    late, even = (Job(tensor, Settings(rank=8), entry_s=1e-3, slowdowns=each) for each in ({SLOW: 100}, {}))
    slow = late.replicas[SLOW] = Hurried(late.replicas[SLOW])
    assert late.run().verdict is even.run().verdict is Verdict.CONVERGED
    assert slow.passes[0] < 0.2 and slow.passes[1:3] == [1, 1]
    assert gain_of_slow_block(late) > 0.999 * gain_of_slow_block(even)
