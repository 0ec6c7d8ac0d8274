"""A job never ends on a version that is worse than one that readers have seen. The checkers judge that."""

import pytest

from tests.simulation import counting, users
from tests.simulation.scenarios import finished, followers, play, scenario, training, written
from tests.simulation.world import World

SLIGHTLY, CLEARLY = 1.0, 1e13


def going_back(record):
    return record.latest is not None and record.latest.repeats is not None


@scenario()
async def test_a_fit_that_only_gets_worse_ends_on_its_first_rows(world):
    record = await finished(world, await training(world, exchanges=24, ridge=SLIGHTLY))
    assert (record.state, record.setbacks) == ("converged", 0) and len(record.history) > 4
    assert record.history[-1].loss == record.history[0].loss and len(record.manifests) == 1
    assert (await users.export(world, record.id)).converged


@scenario()
async def test_a_rest_clearly_below_the_best_version_is_tried_again_and_never_called_converged(world):
    record = await finished(world, await training(world, ridge=CLEARLY), within_s=120)
    assert (record.state, record.setbacks) == ("stopped", 2)
    assert record.history[-1].loss == record.history[0].loss


@pytest.mark.parametrize("victim", ["leader", "follower"])
@pytest.mark.parametrize("seed", range(4))
def test_a_node_is_lost_while_the_fit_goes_back(seed, victim):
    async def story(world):
        job = await training(world, exchanges=24, ridge=SLIGHTLY)
        await world.when(written(going_back))
        (world.leader if victim == "leader" else followers(world)[seed % 3]).lose_power()
        record = await finished(world, job, within_s=120)
        assert record.state == "converged" and record.history[-1].loss == record.history[0].loss

    play(story, World(seed, 4, 1))


def test_an_erratic_objective_ends_in_each_of_the_three_ways():
    endings = set()

    async def story(world):
        record = await finished(world, await training(world, exchanges=8, ridge=counting.ERRATIC))
        assert record.state == "converged"
        assert record.history[-1].loss == min(line.loss for line in record.history)
        went_back = any("going back" in event.text for event in record.events)
        endings.add("as saved" if going_back(record) else "refitted" if went_back else "as it rested")

    for seed in range(24):
        play(story, World(seed, 4, 1))
    assert endings == {"as saved", "refitted", "as it rested"}
