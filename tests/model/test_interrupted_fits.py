"""Fits whose epochs keep ending. Each new one has only the center and the controller's memory."""

import pytest

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job
from tests.model.planted import partitioned, planted


@pytest.mark.parametrize(
    ("loss", "steps_an_epoch"), [("poisson", 2), ("gaussian", 2), ("huber", 5), ("bernoulli-odds", 5)]
)
def test_short_epochs_neither_hold_up_the_stopping_rule_nor_hurry_it(loss, steps_an_epoch):
    _, data = planted(loss, (60, 24, 16), 3)
    clean, broken = (
        Job(partitioned(data, (2, 1, 1)), Settings(rank=3, loss=loss), entry_s=1e-5) for _ in "ab"
    )
    clean.run()
    epochs = 0
    while broken.verdict is Verdict.CONTINUE:
        assert broken.exchanges < 3 * clean.exchanges
        broken.restore()
        epochs += 1
        for _ in range(steps_an_epoch):
            if broken.verdict is Verdict.CONTINUE:
                broken.step()
    assert epochs > 1 and broken.verdict is Verdict.CONVERGED
    assert broken.fit() > 0.999 * clean.fit()
