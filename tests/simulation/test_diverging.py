"""A fit that keeps diverging still gives the best that it saved."""

import pytest

from tests.simulation import counting, users
from tests.simulation.scenarios import finished, play
from tests.simulation.world import World


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(
    ("ridge", "divergences"),
    [(0.0, 9), (counting.ERRATIC, 9), (counting.ERRATIC, 99)],
    ids=["the latest is best", "any may be best", "even the refit diverges"],
)
def test_it_stops_on_its_best_version(ridge, divergences, ranks, monkeypatch):
    step = counting.Controller.step

    def diverging_in_refits_too(self, tally, now):
        if self.plan.final and self._setbacks < divergences:
            self._exchanges = [self._settings.period] * len(self._exchanges)
        return step(self, tally, now)

    monkeypatch.setattr(counting.Controller, "step", diverging_in_refits_too)

    async def story(world):
        job = await users.submit(world, divergences=divergences, ridge=ridge, ranks=ranks)
        record = await finished(world, job, 240)
        assert record.state == "stopped" and record.latest.objective == record.best.objective
        exported = await users.export(world, job)
        assert exported.manifest.version == record.version and not exported.converged

    play(story, World(0, machines=5))
