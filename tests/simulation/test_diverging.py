"""A fit that keeps diverging still gives the best that it saved."""

import pytest

from tests.simulation import counting, users
from tests.simulation.scenarios import finished, holders, play, written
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


@pytest.mark.parametrize("left", [0, 1])
def test_the_best_version_becomes_the_latest_only_with_two_copies(left):
    async def story(world):
        def watch(seen):
            if written(lambda record: record.latest and record.latest.repeats)(seen) and not counts:
                counts.append(min(len(holders(world, name)) for name in seen.detail.latest.shards.saved()))

        def thin(seen):
            for place in holders(world, name := seen.detail.best.shards.name(0))[left:]:
                place.platter.become({n: file for n, file in place.platter.files.items() if n != name})

        counts = []
        world.watchers.append(watch)
        job = await users.submit(world, divergences=9, ridge=1.0, exchanges=20)
        await world.when(written(lambda record: record.setbacks == 8), thin)
        assert (await finished(world, job, 120)).state == "stopped"
        assert counts[0] >= 2 if left else not counts

    play(story, World(0, machines=5))
