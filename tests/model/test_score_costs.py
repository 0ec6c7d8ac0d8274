"""A score holds up neither the training nor, for long, the result."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import pytest

from elastic_cp.model.exchange import Plan
from elastic_cp.model.prediction.held_out import HoldingOut, held_out
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring import guides, zeros
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.training import block_loss
from tests.model.inprocess import Job, Partitioned
from tests.model.test_scores import by_workers


def scattered(size):
    cells = np.unique(np.random.default_rng(0).integers(size, size=(2000, 3)), axis=0)
    return Partitioned(cells, np.ones(len(cells)), (size,) * 3, (1,) * 3)


def test_training_goes_on_beside_two_scores(monkeypatch):
    job = Job(scattered(20), Settings(rank=2, loss="poisson-log"))
    replica, factors, begun, ended = job.replicas[0], job.read(0), threading.Barrier(3), threading.Event()
    monkeypatch.setattr(block_loss, "score", lambda *_: (begun.wait(60), ended.wait()))
    with ThreadPoolExecutor(3) as threads:
        for _ in range(2):
            threads.submit(replica.score, factors)
        begun.wait(60)
        trained, _ = wait([threads.submit(replica.train, Plan(refit=True), factors, bool)], 20)
        ended.set()
    assert trained and trained.pop().result()


def test_a_rough_log_link_is_scored_from_few_samples(monkeypatch):
    def counted(*arguments, sample=guides.sample):
        taken.append(1)
        return sample(*arguments)

    factors, taken = list(np.random.default_rng(0).normal(0, 0.5, (3, 400, 6)).astype(np.float32)), []
    monkeypatch.setattr(zeros, "TENSOR_SAMPLE", 0)
    monkeypatch.setattr(guides, "sample", counted)
    by_workers(scattered(400), Settings(rank=6, loss="poisson-log"), factors, 1e7)
    assert 1 < len(taken) <= 5


@pytest.mark.parametrize("loss", ["huber", "poisson-log"])
def test_a_predictive_fit_that_is_stopped_within_a_refit_is_the_quick_one(loss):
    job = Job(tensor := scattered(40), Settings(rank=2, loss=loss)).run(5)
    block, asked = (tensor.blocks[0], tensor.block_margins(0)), itertools.count()
    sums = np.array([rows.sum(axis=0, dtype=float) for rows in job.factors()])
    whole = partial(HoldingOut, sums, baseline(job.problem, 0, *block), True)
    measure = partial(held_out, job.problem, *block, job.read(0))
    stopped = measure(whole(), lambda: next(asked) >= 2).estimates
    assert stopped == measure(whole(), lambda: True).estimates != measure(whole()).estimates
    assert next(asked) == 3
