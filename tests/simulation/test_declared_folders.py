"""Each kind of data folder under random faults, among which any machine may lose its mount or join late."""

import asyncio

import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.listing import inputs as listing
from elastic_cp.protocol.nodes.membership import FLAKY_LOSSES, SET_ASIDE_S
from tests.simulation import inputs, users
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, play, scenario, stalled
from tests.simulation.test_loading import requests
from tests.simulation.world import World


async def story(world):
    draw, machines = world.random("folders"), sorted({place.machine for place in world.places})
    await users.assembled(world)
    kind = draw.choice(("shared", "read-only", "of format 1", "local", "local"))
    world.mounts.is_read_only = kind == "read-only"
    world.declare(is_assumed=kind == "of format 1")
    if kind == "local":
        machines.append("late")
        world.input_holders = [draw.sample(machines, draw.randint(1, 2)) for _ in range(inputs.FILE_COUNT)]
        world.scheduler.after(draw.uniform(0, 8), lambda: world.add_place("late").start())
    losing = draw.sample(machines, draw.randint(1, len(machines)))
    if kind != "local" and len(losing) == len(machines):  # A share that was never seen looks like a typo.
        await users.check_margin(world)
    for machine in losing:
        world.scheduler.after(lost_s := 2 * draw.random() ** 3, world.unmounted.append, machine)
        world.scheduler.after(lost_s + draw.uniform(0, 7), world.unmounted.remove, machine)
    faults = Faults(world, None)
    faults.plan(draw.choice((0, 1, 3)), 8.0)
    submitting = asyncio.gather(users.submit(world), users.check_margin(world), return_exceptions=True)
    await asyncio.sleep(10)
    await faults.stop()
    job, summed = await submitting
    assert isinstance(job, str | ElasticError) and isinstance(summed, ElasticError | None), (job, summed)
    await users.see_through(world)
    assert all(record.state != "failed" for record in world.records.values())


@pytest.mark.parametrize("seed", range(12))
def test_a_job_reads_all_of_its_input_and_fails_for_no_lost_mount(seed):
    World(seed, 2 + seed % 4, 1 + seed % 3 // 2).run(story)


@pytest.mark.parametrize("seed", range(3))
def test_so_it_does_where_machines_share_the_listing_out(monkeypatch, seed):
    monkeypatch.setattr(listing, "FEWEST_SHARING_MACHINES", 2)
    World(seed, 3 + seed).run(story)


@pytest.mark.parametrize("is_unmounted", [False, True])
def test_many_machines_open_each_file_of_a_shared_folder_once(is_unmounted):
    async def story(world):
        world.declare()
        await finished(world, await users.submit(world, exchanges=2, grid=(4, 1, 1)))
        world.unmounted += [followers(world)[0].machine] * is_unmounted
        listings = requests(world, "ListInputs")
        await finished(world, await users.submit(world, exchanges=2, grid=(4, 1, 1)))
        assert any(each.request.most_files is None for each in listings) == is_unmounted

    play(story, World(0, 10))


@scenario(machines=5)
async def test_a_forgotten_machine_is_not_waited_for_until_it_is_back(world):
    gone = followers(world)[0]
    world.input_holders = [[world.leader.machine, gone.machine]] * inputs.FILE_COUNT
    gone.kill()
    await stalled(world, job := await users.submit(world), f"waiting for {gone.machine}")
    await forget(world.control, gone.machine)
    await finished(world, job)
    world.unmounted.append(gone.machine)
    gone.start()
    await users.assembled(world)
    await stalled(world, await users.submit(world), f"is not mounted on {gone.machine}")
    world.unmounted.clear()


@scenario()
async def test_a_share_that_no_machine_has_ever_shown_is_refused_as_having_no_files(world):
    world.unmounted += [place.machine for place in world.places]
    job = await users.submit(world)
    await users.until(world, lambda: world.records[job].ended)
    assert world.records[job].bad_input and "no table file is there" in world.records[job].reason
    await world.control.delete(job)
    world.unmounted.clear()
    await finished(world, await users.submit(world))


@scenario()
async def test_a_new_share_that_hangs_wherever_it_is_mounted_is_waited_for(world):
    bare, *others = sorted({place.machine for place in world.places})
    world.unmounted.append(bare)
    mend = world.mounts.hang(others)
    job = await users.submit(world)
    await stalled(world, job, "may hold input files")
    mend()
    await finished(world, job)
    world.unmounted.clear()


@pytest.mark.parametrize("seed", range(4))
def test_a_machine_that_is_set_aside_for_restarts_reads_its_own_files_and_gets_no_work(seed):
    async def restarts(world):
        await users.assembled(world)
        flaky = followers(world)[0]
        world.input_holders = [[flaky.machine], *[[world.leader.machine]] * (inputs.FILE_COUNT - 1)]
        for _ in range(FLAKY_LOSSES):
            flaky.kill()
            flaky.start()
            await asyncio.sleep(2)
        record = await finished(world, await users.submit(world), within_s=SET_ASIDE_S / 2)
        assert flaky.machine not in record.machines

    play(restarts, World(seed, 3 + seed, 1))


@pytest.mark.parametrize("up_s", [0.1, 0.3, 0.7])
def test_a_job_outlasts_a_holder_that_keeps_restarting(up_s):
    async def restarts(world):
        await users.assembled(world)
        flaky = followers(world)[0]
        world.input_holders = [[flaky.machine]] * inputs.FILE_COUNT
        for turn in range(30):
            if turn == FLAKY_LOSSES + 2:
                submitting = asyncio.create_task(users.submit(world))
            flaky.kill()
            flaky.start()
            await asyncio.sleep(up_s)
        await finished(world, await submitting, within_s=SET_ASIDE_S / 2)

    play(restarts, World(0, 4, 1))
