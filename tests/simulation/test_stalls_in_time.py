"""A client that asks for the status is shown every stall within 5 s, by the simulator's exact clock."""

import asyncio
from types import SimpleNamespace

import pytest

from elastic_cp import Cluster
from elastic_cp.client.api.statuses import look_at
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.core.tasks import first
from tests.simulation.scenarios import play, role, training
from tests.simulation.world import World

LIMIT_S = 5.0


async def silence(world, who, how):
    """Returns the places."""
    if who == "an owner":
        places = [await role(world, "owner")]
    else:
        places = {"the coordinator": [world.leader], "all": world.places, "no node": []}[who]
    for place in places:
        getattr(place, how)()
    return places


def mend(world, places, how):
    world.ledger.timeout_chance = 0.0
    for place in places:
        place.process.resume() if how == "pause" else place.start()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("how", ["kill", "pause", "lose_power"])
@pytest.mark.parametrize(
    ("who", "ledger_fails_after_s"),
    [
        *((who, after_s) for who in ("an owner", "the coordinator", "all") for after_s in (None, 0, 1.5)),
        ("no node", 0),
    ],
)
def test_the_status_of_a_job(who, ledger_fails_after_s, how, seed):
    async def story(world):
        job, shown = await training(world, exchanges=60), []
        control = Control(*world.ports(world.client), on_stall=shown.append)
        epoch = world.records[job].epoch

        async def keep_asking():
            while True:
                _, status = await look_at(control, job)
                if status.state != "running" or status.epoch > epoch:
                    shown.append(status.reason)
                await asyncio.sleep(0.1)

        async def strike():
            await asyncio.sleep(0.3 + seed / 7)
            assert not shown
            places = await silence(world, who, how)
            if ledger_fails_after_s is not None:
                world.scheduler.after(ledger_fails_after_s, setattr, world.ledger, "timeout_chance", 1.0)
            await asyncio.sleep(LIMIT_S)
            assert shown
            mend(world, places, how)

        await first(keep_asking(), strike())
        await world.control.delete(job)

    play(story, World(seed, 6, 1))


@pytest.mark.parametrize("ledger_fails_after_s", [0, 0.1])
def test_the_status_of_the_cluster_shows_the_stall_and_then_answers(ledger_fails_after_s):
    async def story(world):
        shown, leader = [], world.leader
        control = Control(*world.ports(world.client), on_stall=shown.append)

        async def status():
            return await control.nodes(), await unended_jobs(control)

        leader.pause()
        world.scheduler.after(ledger_fails_after_s, setattr, world.ledger, "timeout_chance", 1.0)
        asking = asyncio.ensure_future(status())
        await asyncio.sleep(LIMIT_S)
        assert set(shown) == {"no answer from the ledger"}
        await asyncio.sleep(15)
        mend(world, [leader], "pause")
        assert len((await asking)[0]) == 3

    play(story, World(0, 3, 1))


@pytest.mark.parametrize("seed", range(3))
def test_the_status_of_the_cluster_waits_for_a_paused_coordinator_only_once(seed):
    async def story(world):
        job, client = await training(world, exchanges=60), object.__new__(Cluster)
        client._control, client.config = Control(*world.ports(world.client)), SimpleNamespace(is_local=True)
        places = await silence(world, "all", "pause")
        async with asyncio.timeout(LIMIT_S - 1.1):  # The command takes about a second to start.
            nodes, (status,), _ = await client._survey()
        assert status.state == "stalled" and not any(node.alive for node in nodes)
        mend(world, places, "pause")
        await world.control.delete(job)

    play(story, World(seed, 6, 1))
