"""An outage of the ledger in the middle of a submission gets the caller's own timeout."""

import asyncio

import pytest

from elastic_cp import submissions
from elastic_cp.errors import Stalled
from elastic_cp.protocol.access.control import Control
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, reply, written
from tests.simulation.world import World

MOMENTS = {"created": written(lambda record: record.uploading), "uploading": reply("Put")}


async def submit_until_cut_off(world, moment, timeout_s):
    usual, world.control = world.control, world.control.with_stall_timeout(timeout_s)
    world.wires.delays.append(
        lambda flight: flight.kind == "Put" and flight.caller.place is world.client and 2
    )
    sending = asyncio.create_task(users.submit(world, upload=True))
    await world.when(MOMENTS[moment], lambda _: world.ledger.stranded.extend([world.client, *world.places]))
    world.control = usual
    return sending


@pytest.mark.parametrize("outage_s", [200, 900])
@pytest.mark.parametrize("moment", MOMENTS)
def test_a_submission_waits_it_out(moment, outage_s):
    async def story(world):
        sending = await submit_until_cut_off(world, moment, 3600)
        await asyncio.sleep(outage_s)
        world.ledger.stranded[:] = [world.client]  # The leader is the first to get through.
        await asyncio.sleep(10)
        world.ledger.stranded.clear()
        await finished(world, job := await sending)
        assert list(world.records) == [job]

    play(story, World(0))


@pytest.mark.parametrize("moment", MOMENTS)
def test_a_submission_ends_as_a_stall_and_advises_no_waiting_for_half_an_upload(moment):
    async def story(world):
        with submissions.collected() as advised:
            sending, began = await submit_until_cut_off(world, moment, 8), world.now
            with pytest.raises(Stalled):
                await sending
        assert 8 <= world.now - began < 12 and not advised
        world.ledger.stranded.clear()

    play(story, World(0))


def test_a_submission_that_ends_before_its_record_is_written_names_no_job():
    async def story(world):
        usual, world.control = world.control, world.control.with_stall_timeout(8)
        world.ledger.stranded.extend([world.client, *world.places])
        with submissions.collected() as advised, pytest.raises(Stalled):
            await users.submit(world)
        world.control = usual
        world.ledger.stranded.clear()
        assert not advised and not world.records

    play(story, World(0))


@pytest.mark.parametrize("timeout_s", [8, 3600])
def test_an_upload_waits_as_long_for_a_second_machine(timeout_s):
    async def story(world):
        usual, world.control = world.control, world.control.with_stall_timeout(timeout_s)
        world.wires.delays.append(
            lambda flight: flight.kind == "Put" and flight.caller.place is world.client and 2
        )
        sending = asyncio.create_task(users.submit(world, upload=True))
        await world.when(reply("Put"))
        world.control, away = usual, followers(world)
        for place in away:
            place.kill()
        await asyncio.wait([sending], timeout=400 if timeout_s > 400 else 25)
        has_ended = sending.done()
        for place in away:
            place.start()
        if timeout_s > 400:
            await finished(world, await sending)
        else:
            assert has_ended and isinstance(sending.exception(), Stalled)
            assert all(record.deleted for record in world.records.values())

    play(story, World(0, 3))


def test_an_upload_that_waits_for_a_second_machine_says_so():
    shown = []

    async def story(world):
        usual, world.control = world.control, Control(*world.ports(world.client), on_stall=shown.append)
        world.wires.delays.append(
            lambda flight: flight.kind == "Put" and flight.caller.place is world.client and 2
        )
        sending = asyncio.create_task(users.submit(world, upload=True))
        await world.when(reply("Put"))
        world.control, away = usual, followers(world)
        for place in away:
            place.kill()
        await asyncio.sleep(25)
        for place in away:
            place.start()
        await finished(world, await sending)

    play(story, World(0, 3))
    assert shown


@pytest.mark.parametrize("is_alone", [True, False])
def test_a_submission_that_waits_for_a_second_machine_to_join_says_so(is_alone):
    shown = []

    async def story(world):
        control = Control(*world.ports(world.client), on_stall=shown.append)
        await control.until_assembled()
        away = followers(world) * is_alone
        for place in away:
            place.kill()
        await asyncio.sleep(20)
        shown.clear()
        waiting = asyncio.create_task(control.until_assembled())
        await asyncio.sleep(5)
        assert bool(shown) == is_alone
        for place in away:
            place.start()
        await waiting

    play(story, World(0, 3))


def test_it_waits_for_one_no_longer_than_its_stall_timeout():
    async def story(world):
        for place in (away := followers(world)):
            place.kill()
        await asyncio.sleep(5)
        await asyncio.wait_for(world.control.with_stall_timeout(10).until_assembled(), 13)
        for place in away:
            place.start()

    play(story, World(0, 3))
