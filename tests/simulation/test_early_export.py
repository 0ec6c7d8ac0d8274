"""An export from a preview begins before the commit, and stands only for the version that the job ends on."""

import asyncio

import pytest

from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.access.early_export import Abandoned, Previewed, watch_for_a_preview
from elastic_cp.protocol.access.greetings import Greeter
from elastic_cp.protocol.core.tasks import beside, both, first
from elastic_cp.protocol.train import previews
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, scenario, training
from tests.simulation.world import World


@pytest.fixture(autouse=True)
def _every_fit_is_large(monkeypatch):
    monkeypatch.setattr(previews, "LEAST_FLOATS", 0)


async def preview_of(world, job):
    while True:
        try:
            await first(watch_for_a_preview(world.control, await world.control.job(job)), asyncio.sleep(0.25))
        except Previewed as news:
            return news.export


async def export_early(world, job, early):
    """Has the result judged, and returns the job's state as each file arrived."""
    files, states = {}, []

    async def write(path, data):
        files[path] = bytes(data)
        states.append(world.records[job].state)

    async def follow():
        await users.until(world, lambda: world.records[job].ended)
        early.heed(world.records[job])

    exporting = early.export(world.control, job, None, export_files.Destination(write), users.EXPORT_STALL_S)
    exported, _ = await both(exporting, follow())
    assert exported.manifest == world.records[job].latest
    world.checker.exported(job, exported, files)
    return states


def hold_up_saves(world, seconds):
    world.wires.delays.append(lambda flight: flight.kind == "SaveShards" and seconds)


@pytest.mark.parametrize("warm", [False, True])
def test_every_file_arrives_while_the_version_is_still_being_saved(warm):
    async def story(world):
        hold_up_saves(world, 2.0)
        job = await users.submit(world, exchanges=2, warm=warm)
        assert set(await export_early(world, job, await preview_of(world, job))) == {"running"}

    play(story, World(0))


@scenario()
async def test_the_files_of_a_version_that_is_never_committed_are_abandoned(world):
    hold_up_saves(world, 5.0)
    early = await preview_of(world, job := await users.submit(world, exchanges=2))
    exporting = asyncio.ensure_future(export_early(world, job, early))
    await asyncio.sleep(1.0)
    (leader := world.leader).kill()
    with pytest.raises(Abandoned):
        await exporting
    leader.start()
    assert (await finished(world, job)).state == "converged"


@scenario()
async def test_the_files_of_a_cancelled_job_are_abandoned(world):
    hold_up_saves(world, 5.0)
    early = await preview_of(world, job := await users.submit(world, exchanges=2))
    await world.control.cancel(job)
    with pytest.raises(Abandoned):
        await export_early(world, job, early)


@pytest.mark.parametrize("seed", range(12))
def test_a_failure_after_the_preview_leaves_the_right_result_or_none(seed):
    async def story(world):
        chance = world.random("early export")
        hold_up_saves(world, chance.choice([0.3, 0.5, 1.0]))
        job = await users.submit(world, exchanges=2, warm=seed % 2 == 1)
        early = await preview_of(world, job)
        exporting = asyncio.ensure_future(export_early(world, job, early))
        await asyncio.sleep(chance.choice([0.0, 0.01, 0.3]))
        victim = chance.choice([world.leader, *followers(world)])
        victim.lose_power()
        await asyncio.sleep(chance.choice([0.1, 8.0]))
        victim.start()
        try:
            await exporting
        except Abandoned:
            await finished(world, job)

    play(story, World(seed))


@scenario()
async def test_a_client_greets_no_node_for_a_job_on_a_few_machines(world):
    job, greeter, asked = await training(world), Greeter(world.control), []
    record = await world.control.job(job)
    world.watchers.append(lambda seen: seen.name in ("Greet", "ListNodes") and asked.append(seen))
    with beside(greeter.run()):
        greeter.heed(record)
        await asyncio.sleep(1)
    assert record.machines
    assert not [seen for seen in asked if seen.what == "request" and seen.detail.caller.place is world.client]
