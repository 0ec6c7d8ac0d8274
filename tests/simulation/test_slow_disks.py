"""A job goes round a slow or hung disk wherever another can take its place, and else soon names it."""

import asyncio

import pytest

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.watched_disk import FIRST_PATIENCE_S
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import Copy, Located, Put
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, request, stalled, training
from tests.simulation.test_unsound_disks import fewest_copies, loaded
from tests.simulation.test_zones import zoned
from tests.simulation.world import World


def times_said(world, job, words):
    return sum(words in event.text for event in world.records[job].events)


@pytest.mark.parametrize("machines", [3, 4])
def test_a_hung_listing_is_named_and_waited_for_only_once(machines):
    async def story(world):
        resume = (place := followers(world)[0]).platter.hang()
        job = await users.submit(world, ranks=3, exchanges=3)
        await stalled(world, job, f"no answer from the disk of {place.machine}", within_s=4)
        await finished(world, job, within_s=25)
        resume()

    play(story, World(0, machines))


@pytest.mark.parametrize(("zones", "slow"), [("aaabbb", [5]), ("aaaabb", [5]), ("-----", [3, 4])])
def test_a_save_goes_round_the_slow_holders_that_would_have_made_it_saved(zones, slow):
    async def story(world):
        job = await training(world, exchanges=30)
        for at in slow:
            world.places[at].platter.latency_s = 1000
        record = await finished(world, job, within_s=25)
        assert not times_said(world, job, "stalled") and record.version > 2
        for at in slow:
            world.places[at].platter.latency_s = 0.005
            world.places[at].kill()
            world.places[at].start()

    play(story, zoned(zones))


@pytest.mark.parametrize("zones", ["---", "aaab"])
@pytest.mark.parametrize("hangs", [False, True])
def test_a_holder_that_nothing_can_replace_is_named_within_five_seconds(zones, hangs):
    async def story(world):
        job, place = await loaded(world, exchanges=60), world.places[-1]
        await world.when(request("SaveShards"))
        if hangs:
            mend = place.platter.hang()
        else:
            world.wires.delays.append(lambda flight: flight.kind == "Put" and flight.callee is place and 8.0)
            mend = world.wires.delays.clear
        await users.until(world, lambda: times_said(world, job, f"waiting for {place.machine}"), 5)
        mend()

    play(story, zoned(zones))


def test_a_second_hang_is_noticed_as_soon_as_the_first():
    async def story(world):
        job, place = await loaded(world, exchanges=10**6, period_ms=2000), followers(world)[0]
        await world.when(request("SaveShards"))
        for _ in range(2):
            resume, version = place.platter.hang(), world.records[job].version
            await asyncio.sleep(FIRST_PATIENCE_S + 25)
            assert world.records[job].version > version + 1
            world.wires.delays.append(lambda flight: flight.kind == "Put" and 1.0)  # So no write is quick.
            resume()
            await asyncio.sleep(0.5)
            world.wires.delays.clear()
        await world.control.cancel(job)

    play(story, World(0, 3))


def test_a_loaded_job_says_once_that_no_third_disk_takes_its_versions():
    async def story(world):
        job, place = await loaded(world, exchanges=60), followers(world)[0]
        place.platter.full = True
        await users.until(world, lambda: times_said(world, job, "only two machines"), 5)
        await finished(world, job)
        assert times_said(world, job, f"only two machines, since {place.machine} took no copy") == 1
        place.platter.full = False

    play(story, World(0, 3))


def test_a_write_whose_caller_gave_up_does_not_pass_for_a_durable_copy():
    async def story(world):
        place, name, data = followers(world)[0], "job/folder/0", stored_format.as_array(b"rows")
        store, checksum = place.node._store, stored_format.checksum(data)
        put = place.process.create_task(store.put(Put(place.member.incarnation, name, checksum, data)))
        await world.when(lambda seen: seen.name == name, lambda _: setattr(place.platter, "latency_s", 20))
        put.cancel()
        await asyncio.sleep(0.1)
        place.platter.latency_s = 0.005
        copy = place.process.create_task(store.copy(Copy(Located(name, checksum, (place.member.address,)))))
        await users.until(world, copy.done)
        copy.result()
        assert place.platter.files.pop(name).durable_at <= world.now

    play(story, World(0))


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_copy_that_is_not_yet_synced_counts_only_where_there_is_no_other(gives_up):
    async def story(world):
        (slow, other), name, data = followers(world)[:2], "job/folder/0", stored_format.as_array(b"rows")

        def put(place):
            request = Put(place.member.incarnation, name, stored_format.checksum(data), data)
            return place.process.create_task(place.node._store.put(request))

        async def found():
            nodes = [slow.member, other.member]
            taking = other.process.create_task(Inventory.for_files(other.node._peers, nodes, [name], 5))
            await users.until(world, taking.done)
            return taking.result()

        writing = put(slow)
        await world.when(lambda seen: seen.name == name, lambda _: setattr(slow.platter, "latency_s", 20))
        await asyncio.sleep(0.01)
        slow.platter.latency_s = 0.005
        if gives_up:
            writing.cancel()
        assert (await found()).unreadable == {name}
        await users.until(world, put(other).done)
        assert (await found()).of(name) == [other.member]
        writing.cancel()
        for place in (slow, other):
            del place.platter.files[name]

    play(story, World(0))


@pytest.mark.parametrize("zones", ["---", "aaab"])
def test_a_save_waits_for_a_slow_holder_that_nothing_can_replace(zones):
    """Without that copy the version would not outlive the other two machines."""

    async def story(world):
        job, place = await loaded(world, exchanges=10**6), world.places[-1]
        world.wires.delays.append(lambda flight: flight.kind == "Put" and flight.callee is place and 15.0)
        version = world.records[job].version or 0
        await asyncio.sleep(12)
        assert (world.records[job].version or 0) - version <= 1
        assert fewest_copies(world, world.records[job].latest) == 3
        world.wires.delays.clear()
        await users.until(world, lambda: (world.records[job].version or 0) > version + 1, 15 + 120 + 5)

    zoned(zones).run(story)


def test_a_loaded_job_goes_on_with_two_copies_while_one_disk_of_three_is_full():
    async def story(world):
        job, place = await loaded(world, exchanges=10**6), followers(world)[0]
        place.platter.full, version = True, world.records[job].version or 0
        await asyncio.sleep(12)
        assert world.records[job].version > version
        assert fewest_copies(world, world.records[job].latest) == 2

    World(0, 3).run(story)


@pytest.mark.parametrize("hung", range(4))
def test_an_upload_goes_round_a_hung_disk(hung):
    async def story(world):
        resume = world.places[hung].platter.hang()
        await asyncio.wait_for(users.submit(world, upload=True), FIRST_PATIENCE_S / 2)
        resume()

    play(story, World(0, 4))
