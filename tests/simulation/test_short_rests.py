"""A log link's fit with a ridge that rests clearly above the best constant's objective has not converged."""

import pytest

from elastic_cp.model.losses import loss_named
from elastic_cp.model.scoring import objective
from tests.simulation import users
from tests.simulation.scenarios import finished, play
from tests.simulation.world import World


@pytest.mark.parametrize(("ridge", "state"), [(1.0, "stopped"), (1e-12, "converged")])
def test_the_objective_and_not_the_loss_decides(ridge, state, monkeypatch):
    """The counting model's objective is the ridge times a large sum."""
    # The simulator checks only Poisson's exports, so the verdict alone takes the job for a log link's.
    monkeypatch.setattr(objective, "loss_of", lambda _: loss_named("poisson-log"))

    async def story(world):
        job = await users.submit(world, ridge=ridge)
        assert (await finished(world, job, 240)).state == state

    play(story, World(0, machines=5))
