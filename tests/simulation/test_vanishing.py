"""A machine whose kernel is silent is not waited for. A busy one, and one behind a long queue, still is."""

import asyncio

import pytest

from elastic_cp.protocol.access import overview
from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.core.pings import Pings
from elastic_cp.protocol.jobs import election
from elastic_cp.protocol.jobs.upkeep import Upkeep
from elastic_cp.protocol.storage import last_copies
from elastic_cp.protocol.storage.inventory import scattered
from tests.simulation import test_datasets, users
from tests.simulation.scenarios import finished, followers, holders, play, request, stalled, training, written
from tests.simulation.world import World


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("lost", "limit_s"), [("a worker", 1.6), ("a third", 1.9), ("the leader", 2.0)])
def test_the_job_soon_runs_again(lost, limit_s, seed):
    async def story(world):
        job = await training(world, exchanges=30)
        await asyncio.sleep(world.random("phase").random())
        places = {"a worker": followers(world)[:1], "a third": followers(world)[:2]}.get(lost, [world.leader])
        began = world.now
        for place in places:
            place.lose_power()
        ids = {place.id for place in places}
        await world.when(written(lambda new: new.state == "running" and ids.isdisjoint(new.workers)))
        assert world.now - began < limit_s
        await world.control.cancel(job)
        for place in places:
            place.start()

    play(story, World(seed, 6))


async def undisturbed(world, fault):
    job = await training(world, exchanges=100)
    before = world.records[job].epoch, world.lease
    await fault()
    assert (world.records[job].epoch, world.lease) == before, "the job was disturbed"
    await world.control.cancel(job)


async def pause_briefly(world):
    async def fault():
        for place in (followers(world)[0], world.leader):
            world.scheduler.after(1.3, place.pause())
            await asyncio.sleep(3)

    await undisturbed(world, fault)


def test_a_busy_node_is_waited_for():
    play(pause_briefly, World(0, 6))


def isolate(world, place):
    others = [each for each in world.places if each is not place]
    return world.wires.cut([place], others)


async def lose_touch_twice(world):
    world.scheduler.after(1.5, isolate(world, followers(world)[0]))
    await asyncio.sleep(4)

    async def fault():
        world.scheduler.after(1.3, isolate(world, followers(world)[1]))
        await asyncio.sleep(4)

    await undisturbed(world, fault)


def test_a_hasty_verdict_is_not_repeated():
    play(lose_touch_twice, World(0, 6))


async def cut_one_from_the_leader(world):
    lease, mend = world.lease, world.wires.cut(followers(world)[:1], [world.leader])
    await asyncio.sleep(20)
    assert world.lease == lease, "the lead was taken"
    mend()


def test_a_node_that_alone_misses_the_leader_leaves_it_the_lease():
    play(cut_one_from_the_leader, World(0, 6))


async def replace_the_holders_in_turn(world, taps):
    name = taps.record.tile_files[0].file.name
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 0.1)
    for number, gap_s in enumerate([5.0, *[1.3] * 12]):
        lost = next(place for place in holders(world, name) if place.powered and place is not world.leader)
        lost.lose_power()
        world.add_place(f"new{number}").start()
        await asyncio.sleep(gap_s)
        assert sum(place.powered for place in holders(world, name)) >= 3, "the repair fell behind"
    for place in world.places:
        place.start()


def test_a_repair_keeps_up_with_machines_that_keep_vanishing():
    test_datasets.play(replace_the_holders_in_turn, World(0, 6))


def live_holders(world, name):
    return [place for place in holders(world, name) if place.powered]


def fewest_copies(world, taps):
    return min(len(live_holders(world, name)) for name in taps.record.files())


def after_a_first_loss(story, seed=0):
    async def whole(world, taps):
        await finished(world, await taps.fit())
        followers(world)[-1].lose_power()
        await asyncio.sleep(8 + 2 * world.random("phase").random())
        await story(world, taps)
        world.wires.delays.clear()
        for place in world.places:
            place.start()

    test_datasets.play(whole, World(seed, 8))


@pytest.mark.parametrize("seed", range(2))
def test_a_datasets_repair_waits_for_no_jobs(seed):
    async def story(world, taps):
        def is_a_jobs(flight):
            return flight.kind == "Get" and not flight.request.name.startswith(taps.record.id)

        world.wires.delays.append(lambda flight: is_a_jobs(flight) and 5.0)
        for place in [world.leader, *followers(world)[:2]]:
            place.lose_power()
            await asyncio.sleep(2.5)
            assert fewest_copies(world, taps) >= 3

    after_a_first_loss(story, seed)


def test_a_copy_does_not_wait_for_a_holder_that_has_been_given_up():
    async def story(world, taps):
        name = next(name for name in taps.record.files() if world.leader not in holders(world, name))
        for place in live_holders(world, name)[2:]:
            place.lose_power()

        def is_asked_by_a_newcomer(seen):
            flight = seen.detail
            return request("Get")(seen) and flight.request.name == name and flight.caller is not seen.place

        await world.when(is_asked_by_a_newcomer, lambda seen: seen.place.lose_power())
        await asyncio.sleep(1.2)
        assert len(live_holders(world, name)) >= 3

    after_a_first_loss(story)


def test_no_job_begins_to_load_while_a_file_of_a_dataset_has_one_copy():
    async def story(world, taps):
        name = next(name for name in taps.record.files() if world.leader not in holders(world, name))
        mended_at = world.now + 40
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and max(0, mended_at - world.now))
        for place in live_holders(world, name)[1:]:
            place.lose_power()
        await asyncio.sleep(1)
        await taps.fit()
        await world.when(request("Prepare"))
        assert fewest_copies(world, taps) >= 2

    after_a_first_loss(story)


def leave_a_last_copy(world, taps):
    name = next(name for name in taps.record.files() if world.leader not in holders(world, name))
    for place in live_holders(world, name)[1:]:
        place.lose_power()


@pytest.mark.parametrize("copying_s", [0.3, 100.0])
def test_a_job_waits_for_third_copies_but_not_for_long(copying_s):
    async def story(world, taps):
        def delay_s(flight):
            return flight.kind == "Copy" and (0.3 if fewest_copies(world, taps) < 2 else copying_s)

        world.wires.delays.append(delay_s)
        leave_a_last_copy(world, taps)
        await asyncio.sleep(1)
        prepared = world.when(request("Prepare"))
        job = await taps.fit()
        await users.until(world, lambda: fewest_copies(world, taps) >= 2)
        began = world.now
        if copying_s > last_copies.THIRD_COPIES_S:
            await stalled(world, job, "lacks third copies", 5)
        await prepared
        assert (fewest_copies(world, taps) >= 3) == (copying_s < last_copies.THIRD_COPIES_S)
        assert world.now - began < last_copies.THIRD_COPIES_S + 1

    after_a_first_loss(story)


@pytest.mark.parametrize("with_the_leader", [False, True])
def test_a_job_at_work_stops_for_last_copies_and_says_so(with_the_leader):
    async def story(world, taps):
        job = await training(world, exchanges=10**6, grid=(2, 1, 1))
        used = {world.leader, *map(world.place, world.records[job].workers)}
        lone = min(
            (live_holders(world, name) for name in taps.record.files()), key=lambda own: len(used & {*own})
        )
        mended_at = world.now + 30
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and max(0, mended_at - world.now))
        for place in [*sorted(lone, key=used.__contains__)[:2], *[world.leader] * with_the_leader]:
            place.lose_power()
        await stalled(world, job, "the repair of dataset taps", 5)
        await users.until(world, lambda: world.records[job].state == "running", 60)
        assert fewest_copies(world, taps) >= 2
        await world.control.cancel(job)

    after_a_first_loss(story)


def test_last_copies_that_cannot_be_copied_hold_up_no_job():
    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and 1.0)
        for place in world.places:
            place.platter.full = True
        leave_a_last_copy(world, taps)
        await asyncio.sleep(1)
        began, prepared = world.now, world.when(request("Prepare"))
        await taps.fit()
        await prepared
        assert world.now - began < 2 * last_copies.THIRD_COPIES_S
        for place in world.places:
            place.platter.full = False

    after_a_first_loss(story)


def is_a_last_copy(world, taps):
    def is_one(seen):
        name = request("Copy")(seen) and seen.detail.request.file.name
        return name in taps.record.files() and len(live_holders(world, name)) == 1

    return is_one


async def seconds_until_a_job_begins(world):
    began, prepared = world.now, world.when(request("Prepare"))
    await users.submit(world)
    await prepared
    return world.now - began


@pytest.mark.parametrize("fault", ["full", "hung"])
def test_a_last_copy_goes_round_the_disk_that_was_to_take_it(fault):
    async def story(world, taps):
        leave_a_last_copy(world, taps)
        seen = await world.when(is_a_last_copy(world, taps))
        name, disk, began = seen.detail.request.file.name, seen.place.platter, world.now
        disk.full, resume = fault == "full", disk.hang() if fault == "hung" else bool
        world.wires.delays.append(lambda flight: flight.kind == "Get" and 0.5)
        _, notes = await asyncio.sleep(0.3) or await overview.unended_jobs(world.control)
        assert any("jobs are waiting for the repair of dataset taps" in note for note in notes), notes
        await users.until(world, lambda: len(live_holders(world, name)) > 1)
        assert world.now - began < (15 if fault == "hung" else 5)
        disk.full = False
        resume()

    after_a_first_loss(story)


def test_no_job_waits_for_a_last_copy_whose_disk_hangs():
    async def story(world, taps):
        leave_a_last_copy(world, taps)
        name = (await world.when(is_a_last_copy(world, taps))).detail.request.file.name
        resume = live_holders(world, name)[0].platter.hang()
        await asyncio.sleep(12)
        assert not any("are waiting" in note for note in (await overview.unended_jobs(world.control))[1])
        resume()

    after_a_first_loss(story)


def test_jobs_wait_a_minute_for_a_repair_that_stands_still_and_only_once():
    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and 1000.0)
        leave_a_last_copy(world, taps)
        await asyncio.sleep(1)
        assert 30 < await seconds_until_a_job_begins(world) < last_copies.STANDSTILL_S + 1
        lone = [own for name in taps.record.files() if len(own := live_holders(world, name)) == 1]
        next(p for p in followers(world) if p.powered and [p] not in lone).lose_power()  # It begins again.
        await asyncio.sleep(3)
        assert await seconds_until_a_job_begins(world) < 3

    after_a_first_loss(story)


def test_no_job_waits_for_the_last_copies_of_a_deleted_dataset():
    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and 30.0)
        leave_a_last_copy(world, taps)
        await asyncio.sleep(2)
        await delete_dataset(world.control, "taps")
        assert await seconds_until_a_job_begins(world) < 1

    after_a_first_loss(story)


@pytest.mark.parametrize("one_joins", [False, True])
def test_all_machines_share_the_repair_of_a_first_loss(one_joins):
    async def story(world, taps):
        await asyncio.sleep(10)
        files, copies = taps.record.files(), set()
        lost = max(followers(world), key=lambda place: sum(place in holders(world, name) for name in files))
        short = [name for name in files if lost in holders(world, name)]
        idle = {place.id for place in world.places} - {p.id for name in short for p in holders(world, name)}

        def note(flight):
            if flight.kind == "Get" and flight.request.name in short:
                copies.add((flight.request.name, flight.caller))
                return 0.9
            return None

        world.wires.delays.append(note)
        lost.lose_power()
        await world.when(lambda _: bool(copies))
        if one_joins:
            world.add_place("new").start()
        await asyncio.sleep(10)
        assert fewest_copies(world, taps) == 3
        assert len({target for _, target in copies}) >= min(len(idle), len(short)) > 2
        assert sorted(name for name, _ in copies) == sorted(short), "a file was copied twice"
        world.wires.delays.clear()
        lost.start()

    test_datasets.play(story, World(0, 9))


def test_there_are_no_targets_while_no_node_can_be_used():
    assert scattered("file", []) == ()


# Planted bugs.


def test_a_repair_that_never_hurries(plant):
    plant(Upkeep, "_is_in_a_hurry")(lambda *_: False)
    plant(Upkeep, "_rescue_datasets")(lambda *_: asyncio.sleep(0))
    with pytest.raises(AssertionError, match="fell behind"):
        test_datasets.play(replace_the_holders_in_turn, World(0, 6))


def test_pings_whose_answers_are_ignored(plant):
    @plant(Pings, "_is_answered")
    async def deaf(*_):
        await asyncio.sleep(0.3)

    with pytest.raises(AssertionError, match="disturbed"):
        play(pause_briefly, World(0, 6))


def test_a_leader_that_learns_nothing_from_a_return(plant):
    plant(Pings, "note_delay")(lambda *_: None)
    with pytest.raises(AssertionError, match="disturbed"):
        play(lose_touch_twice, World(0, 6))


def test_a_successor_that_waits_for_no_renewal(monkeypatch):
    monkeypatch.setattr(election, "LEASE_IF_VANISHED_S", 0.0)
    with pytest.raises(AssertionError, match="taken"):
        play(cut_one_from_the_leader, World(0, 6))
