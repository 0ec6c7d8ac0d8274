"""A machine that alone had some input is not forgotten unawares, since later listings would do without it."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.machine_removal import forget
from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, play
from tests.simulation.world import World


@pytest.mark.parametrize("way_out", ["copy", "consent"])
def test_a_machine_with_the_only_copy_of_a_file_is_forgotten_only_knowingly(way_out):
    async def story(world):
        gone, spare, bare = followers(world)[:3]
        others = [world.leader.machine]
        world.input_holders = [[gone.machine], others, others, [spare.machine, *others]]
        await finished(world, await users.submit(world))
        for place in (gone, spare, bare):
            place.kill()
        await users.until(world, lambda: len(world.roster.absent) == 3)
        await forget(world.control, spare.machine)
        await forget(world.control, bare.id)
        for name in (gone.machine, gone.id):
            with pytest.raises(InputError, match=r"only m.* had .*day-0\.parquet"):
                await forget(world.control, name)
        assert gone.id in world.roster.members
        if way_out == "copy":
            world.input_holders[0] = others
        await forget(world.control, gone.machine, lose_input=way_out == "consent")
        assert gone.id not in world.roster.members
        for place in (gone, spare, bare):
            place.start()

    play(story, World(0, 7))


def test_a_restart_does_not_hide_what_the_job_had_listed():
    async def story(world):
        gone = followers(world)[0]
        world.input_holders = [[gone.machine], *[[world.leader.machine]] * 3]
        job = await users.submit(world, exchanges=40)
        await users.until(world, lambda: world.records[job].version)
        gone.kill()
        await world.control.restart(job)
        await users.until(world, lambda: "may hold input" in (world.records[job].reason or ""))
        with pytest.raises(InputError, match=r"day-0\.parquet"):
            await forget(world.control, gone.machine)
        gone.start()

    play(story, World(0, 4))


def test_files_in_a_riders_folder_are_known_to_a_later_leader_and_to_forget(monkeypatch):
    named = shutil.copytree(inputs.folder(), f"{inputs.top()}/holder=R7", dirs_exist_ok=True)
    monkeypatch.setattr(inputs, "folder", lambda: named)

    async def story(world):
        gone, others = followers(world)[0], [place.machine for place in followers(world)[1:3]]
        world.input_holders = [[gone.machine], *[others] * 3]
        job = await users.submit(world, known_folders=(inputs.top(),))
        while not (bare := await world.control.inputs(world.records[job])):
            await asyncio.sleep(0.001)
        (leader := world.leader).kill()
        await finished(world, job)
        leader.start()
        assert "R7" not in repr((bare, world.records[job]))
        gone.kill()
        await users.until(world, lambda: gone.id in world.roster.absent)
        with pytest.raises(InputError, match=r"only m.* had .*holder=R7/day-0\.parquet"):
            await forget(world.control, gone.machine)
        await users.update(world, job, lambda record: replace(record, lists=None))  # As an add's go.
        with pytest.raises(InputError, match=r"only m.* had .*holder=\*/day-0\.parquet"):
            await forget(world.control, gone.machine)
        world.input_holders[0] = others
        await forget(world.control, gone.machine)
        gone.start()

    play(story, World(0, 7))


def test_a_datasets_files_are_no_input_of_the_machines_that_once_had_them():
    async def story(world):
        await users.assembled(world)
        await finished(world, await taps.add(sorted(taps.feed.files)[:2], upload=True))
        record = await finished(world, await taps.fit())
        assert not (await world.control.inputs(record)).by_holders()

    taps = Taps(world := World(0, 4, 1))
    world.run(story)
