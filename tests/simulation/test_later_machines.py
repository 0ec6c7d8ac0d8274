"""Input that was on all machines when it was listed is not taken to be on those that have joined since."""

import asyncio

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.machine_removal import forget
from tests.simulation import users
from tests.simulation.scenarios import finished, play
from tests.simulation.test_partly_shared import leave_two_without
from tests.simulation.world import World


async def join(world, *machines, bare):
    world.unmounted += machines * bare
    for machine in machines:
        world.add_place(machine).start()
    await users.assembled(world)


@pytest.mark.parametrize("bare", [True, False])
def test_the_last_machine_that_listed_it_is_forgotten_only_if_a_later_one_has_it(bare):
    async def story(world):
        earlier = list(world.places)
        await finished(world, await users.submit(world))
        await join(world, "n1", "n2", "n3", bare=bare)
        for place in earlier:
            await world.control.drain(place.machine)
        while sum(node.released for node in await world.control.nodes()) < 2:
            await asyncio.sleep(1)
        for place in earlier:
            place.kill()
        await users.until(world, lambda: len(world.roster.absent) == 2)
        await forget(world.control, earlier[0].machine)
        if bare:
            with pytest.raises(InputError, match=r"only m.* had .*day-0\.parquet"):
                await forget(world.control, earlier[1].machine)
        await forget(world.control, earlier[1].machine, lose_input=bare)
        for place in earlier:
            place.start()

    play(story, World(0, 2))


def test_input_that_was_deleted_everywhere_does_not_keep_a_machine():
    async def story(world):
        await finished(world, await users.submit(world))
        world.is_input_deleted = True
        (gone := world.places[-1]).kill()
        await users.until(world, lambda: world.roster.absent)
        await forget(world.control, gone.machine)
        gone.start()

    play(story, World(0, 4))


@pytest.mark.parametrize("were_all", [True, False])
def test_a_later_machine_does_not_make_those_that_have_it_safe_to_stop(were_all):
    async def story(world):
        having = list(world.places) if were_all else leave_two_without(world)
        ahead = await users.submit(world, exchanges=10**6, upload=True)
        job = await users.submit(world)
        await asyncio.sleep(5)
        await join(world, "n1", "n2", "n3", bare=True)
        for place in having:
            await world.control.drain(place.machine)
        await asyncio.sleep(30)
        reasons = [node.in_the_way for node in await world.control.nodes() if node.drained]
        assert len(reasons) == len(having)
        assert all(f"{job} has yet to load" in " ".join(each) for each in reasons)
        await world.control.cancel(ahead)
        await finished(world, job)

    play(story, World(0, 5))
