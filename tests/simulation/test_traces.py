"""What unfinished changes and dead clients leave of a dataset's labels."""

import asyncio
from datetime import date

import pytest

from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.access.uploader import Uploader
from elastic_cp.protocol.core.records import HOLD_S
from tests.simulation.scenarios import finished, request
from tests.simulation.stored_datasets import NAME, state_of
from tests.simulation.test_datasets import play


def test_an_erasure_waits_for_a_dead_clients_upload():
    async def story(world, taps):
        sent, send = asyncio.Event(), Uploader.send_input

        async def send_and_die(*arguments):
            await send(*arguments)
            sent.set()
            await asyncio.Future()

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Uploader, "send_input", send_and_die)
            patch.setattr(world.control, "_show_life", lambda _: asyncio.sleep(10 * HOLD_S))
            client = asyncio.create_task(taps.add(list(taps.feed.files), upload=True))
            await sent.wait()
        (job,) = (job for job, record in world.records.items() if record.uploading)
        await finished(world, await taps.erase([next(iter(taps.feed.files.values()))[0].rider]))
        await asyncio.sleep(60)
        assert (await state_of(world)).erasure.jobs == (job,)
        await world.control.delete(job)
        await asyncio.gather(client, asyncio.sleep(10), return_exceptions=True)
        assert (await state_of(world)).erasure is None

    play(story)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("skew_s", [0, -600])
def test_an_erasure_waits_for_an_upload_that_another_add_or_clock_precedes(skew_s, is_deleted):
    async def story(world, taps):
        send, gates, paths = Uploader.send_input, {}, list(taps.feed.files)

        async def send_and_wait(uploader, job, *arguments):
            upload = await send(uploader, job, *arguments)
            await gates.setdefault(job, asyncio.Event()).wait()
            return upload

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Uploader, "send_input", send_and_wait)
            clients, clock = [], world.control.wall_clock
            for count in (4, 5):
                clients.append(asyncio.create_task(taps.add(paths[:count], upload=True)))
                await asyncio.sleep(5)
            first, second = gates
            patch.setattr(world.control, "wall_clock", lambda: clock() + skew_s)
            await finished(world, erasure := await taps.erase([taps.feed.files[paths[0]][0].rider]))
            if is_deleted:
                await world.control.delete(erasure)
            gates[first].set()
            await finished(world, await clients[0])
            await asyncio.sleep(60)
            assert (pending := (await state_of(world)).erasure) and pending.jobs == (second,)
            gates[second].set()
            await finished(world, await clients[1])
        await asyncio.sleep(60)
        assert (await state_of(world)).erasure is None

    play(story)


def test_a_later_refresh_holds_no_label_of_an_erasure_whose_job_is_deleted():
    async def story(world, taps):
        paths = list(taps.feed.files)
        await finished(world, erasure := await taps.erase([taps.feed.files[paths[0]][0].rider]))
        await world.control.delete(erasure)
        await finished(world, await taps.refresh(paths, date(2025, 3, 3)))
        assert (await state_of(world)).jobs_before_erasure == ()

    play(story)


def test_an_add_that_is_cancelled_during_its_upload_keeps_no_file():
    async def story(world, taps):
        send, names = Uploader.send_input, []

        async def cancel_and_send(uploader, job, *arguments):
            await world.control.cancel(job)
            await asyncio.sleep(5)
            names.append((upload := await send(uploader, job, *arguments)).name)
            return upload

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Uploader, "send_input", cancel_and_send)
            job = await taps.add(list(taps.feed.files), upload=True)
        await asyncio.sleep(60)
        assert (world.records[job].state, world.records[job].uploads) == ("cancelled", ())
        assert names
        assert not [name for name in names for place in world.places if name in place.platter.files]

    play(story)


def test_an_unfinished_add_does_not_begin_a_deleted_dataset_again():
    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "Rewrite" and 20.0)
        job = await taps.add(list(taps.feed.files))
        await world.when(request("Describe"))
        await delete_dataset(world.control, NAME)
        await asyncio.sleep(120)
        assert (world.records[job].state, taps.record.exists) == ("cancelled", False)

    play(story)
