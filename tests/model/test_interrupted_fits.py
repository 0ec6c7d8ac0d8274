"""Fits whose epochs keep ending. A new one has the center, the controller's memory and some momenta."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from elastic_cp.model.training.momentum import Momentum, extrapolate_positive
from tests.model.inprocess import Job
from tests.model.planted import partitioned, planted


@pytest.mark.parametrize("loss", ["poisson", "gaussian", "huber", "bernoulli-odds"])
def test_short_epochs_neither_hold_up_the_stopping_rule_nor_hurry_it(loss):
    _, data = planted(loss, (60, 24, 16), 3)
    clean, broken = (
        Job(partitioned(data, (2, 1, 1)), Settings(rank=3, loss=loss), entry_s=1e-5) for _ in "ab"
    )
    clean.run()
    epochs = 0
    while broken.verdict is Verdict.CONTINUE:
        assert broken.exchanges < 3 * clean.exchanges
        broken.restore(survivors=[epochs % 2])
        epochs += 1
        for _ in range(2):
            if broken.verdict is Verdict.CONTINUE:
                broken.step()
    assert epochs > 1 and broken.verdict is Verdict.CONVERGED
    assert broken.fit() > 0.999 * clean.fit()


@pytest.mark.parametrize("had_begun", [False, True])
def test_a_new_replica_starts_where_the_last_would_have(had_begun):
    centers = [[each] for each in np.random.default_rng(0).random((4, 5, 3), np.float32) + 0.5]
    whole, broken, new = Momentum(), Momentum(), Momentum()

    def starts(momentum, some):
        return [(momentum.ahead_of(c, 0.9, [extrapolate_positive], 0.8)[0], momentum.stride) for c in some]

    starts(broken, centers[: 2 + had_begun])
    new.take_over(broken)
    np.testing.assert_equal(starts(new, centers[2:]), starts(whole, centers)[2:])
