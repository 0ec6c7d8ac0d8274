"""D1 to D4, with the jobs that change and fit a dataset: chosen faults, random ones, and planted bugs."""

import asyncio
from datetime import date

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.changes import claims, notes
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.durability import NewFiles
from elastic_cp.protocol.jobs import purger, rebalancer
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.days.calendar import date_of
from tests.simulation import users
from tests.simulation.__main__ import run_seed
from tests.simulation.checkers import Violation
from tests.simulation.checkers.zones import declare
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, request
from tests.simulation.seeds import CROWDED_FROM, ZONED_FROM
from tests.simulation.stored_datasets import NAME, names_of, on_disks, state_of
from tests.simulation.test_checkers import assert_caught_by_both
from tests.simulation.world import World


def play(story, world=None):
    taps = Taps(world := world or World(0))

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)[:3]))
        await story(world, taps)
        await taps.see_through()

    world.run(whole)


async def change_it_in_every_way(world, taps):
    paths = list(taps.feed.files)
    await finished(world, await taps.add(paths[:4]))
    await finished(world, await taps.erase([row.rider for row in taps.feed.files[paths[-1]][:3]]))
    await finished(world, await taps.drop(date(2025, 3, 6)))
    await finished(world, await taps.add(paths))


async def change_it_under_a_slow_fit(world, taps):
    job = await taps.fit()
    world.wires.delays.append(lambda flight: flight.kind == "OpenWindow" and 30.0)
    await world.when(request("Prepare"))
    await change_it_in_every_way(world, taps)
    assert (await state_of(world)).erasure.jobs == (job,)
    assert (await finished(world, job, 300)).layout.dataset.version == 1
    world.wires.delays.clear()
    assert (await state_of(world)).jobs_before_erasure == (job,)


async def kill_the_leader_at_the_commit(world, taps):
    job = await taps.add(list(taps.feed.files))
    killed = (await world.when(lambda _: taps.record.version == 2, lambda seen: seen.place.kill())).place
    killed.start()
    changed = (await finished(world, job)).changed
    assert (changed.version, changed.files_added, changed.files_passed_over) == (2, 3, 3)


async def add_slowly(world, taps):
    world.wires.delays.append(lambda flight: flight.kind == "AwaitCopies" and 9.0)
    await finished(world, await taps.add(list(taps.feed.files)))


async def add_a_machine(world, taps):
    world.add_place("m4").start()
    await asyncio.sleep(40)


async def erase_while_a_machine_is_away(world, taps):
    (absent := followers(world)[0]).kill()
    await change_it_in_every_way(world, taps)
    await asyncio.sleep(20)
    absent.start()


async def fill_the_disks_under_an_add(world, taps):
    job = await taps.add(list(taps.feed.files))
    await world.when(lambda seen: seen.what == "write")
    for place in world.places:
        place.platter.full = True
    await users.until(world, lambda: world.records[job].ended)
    assert world.records[job].state == "failed" and taps.record.version == 1
    await users.until(world, lambda: on_disks(world) == names_of(world), 15)
    for place in world.places:
        place.platter.full = False


async def drop_from_full_disks(world, taps):
    await asyncio.sleep(10)
    for place in world.places:
        place.platter.full = True
    job = await taps.drop(date(2025, 3, 11))
    await users.until(world, lambda: world.records[job].ended)
    assert "`elastic-cp dataset drop taps --before 2025-03-10`" in world.records[job].reason
    assert (await finished(world, await taps.drop(date(2025, 3, 10)))).changed.dropped
    await users.until(world, lambda: on_disks(world) == names_of(world), 15)
    for place in world.places:
        place.platter.full = False


async def drop_a_lost_week_behind_a_stalled_add(world, taps):
    await asyncio.sleep(10)
    lost = min(taps.record.tile_files, key=lambda own: own.first_day)
    for file in world.written[lost.file.name]:
        file.damaged = True
    add, drop = await taps.add(list(taps.feed.files)), await taps.drop(date(2025, 3, 10))
    await asyncio.sleep(20)
    assert f"file of {date_of(lost.first_day)} to {date_of(lost.last_day)}," in world.records[add].reason
    waiting = world.records[drop]
    assert (waiting.state, waiting.reason) == ("stalled", f"waiting for job {add}, which is stalled")
    await world.control.cancel(add)
    await finished(world, drop)
    await finished(world, await taps.add(list(taps.feed.files)))


async def damage_every_copy_in_another_place(world, taps):
    await finished(world, await taps.add(list(taps.feed.files)[:4]))
    await asyncio.sleep(10)
    for name in names_of(world):
        for at, file in enumerate(world.written[name]):
            file.damaged, file.damaged_at = True, -1 - at
    await finished(world, await taps.fit(), 100)
    await finished(world, await taps.add(list(taps.feed.files)), 100)


async def damage_every_copy_in_one_place_for_a_while(world, taps):
    await asyncio.sleep(10)
    copies = world.written[(lost := taps.record.tile_files[0]).file.name]
    for file in copies:
        file.damaged = True
    job = await taps.fit()
    await asyncio.sleep(150)
    assert f"dataset unload NAME --week {lost.monday}" in world.records[job].reason
    assert (await state_of(world)).copies.damaged_weeks == (lost.monday,)
    assert not any(file.deleted for file in copies)
    copies[0].damaged = False  # As from a backup.
    await finished(world, job)


async def delete_it_under_a_fit(world, taps):
    job = await taps.fit()
    world.wires.delays.append(lambda flight: flight.kind == "OpenWindow" and 20.0)
    await world.when(request("Prepare"))
    await delete_dataset(world.control, NAME)
    await finished(world, job, 300)


def side_by_side(zones="----"):
    world = declare(World(0), zones)
    world.rows_a_node = 10**6
    return world


STORIES = [
    change_it_under_a_slow_fit,
    kill_the_leader_at_the_commit,
    add_slowly,
    add_a_machine,
    erase_while_a_machine_is_away,
    fill_the_disks_under_an_add,
    drop_from_full_disks,
    drop_a_lost_week_behind_a_stalled_add,
    damage_every_copy_in_another_place,
    damage_every_copy_in_one_place_for_a_while,
    delete_it_under_a_fit,
]


@pytest.mark.parametrize("story", STORIES)
def test_no_promise_is_broken(story):
    play(story, side_by_side())


@pytest.mark.parametrize("first", [0, 10, ZONED_FROM, CROWDED_FROM])
def test_random_faults_break_no_promise(first):
    results = (run_seed(seed, datasets=True) for seed in range(first, first + 10))
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


def assert_caught(message, story=change_it_in_every_way, zones="----"):
    with pytest.raises(Violation, match=message):
        play(story, side_by_side(zones))


def test_a_file_that_is_saved_on_one_machine(plant):
    @plant(Store, "save_bytes")
    async def at_home(save, own, name, data, replica_holders, copies, scope):
        me = own._host.me
        selves = [replace(each, address=me.address, incarnation=me.incarnation) for each in replica_holders]
        return await save(own, name, data, selves, copies, scope)

    assert_caught("D1: .* never durable on two machines")


def test_a_file_that_is_saved_in_one_zone(plant):
    @plant(Store, "save_bytes")
    async def nearby(save, own, name, data, replica_holders, copies, scope):
        near = [replace(each, zone="other") for each in replica_holders if each.zone == own._host.me.zone]
        return await save(own, name, data, near, 2, scope)

    @plant(NewFiles, "_short")
    def unjudged(*_):
        return []

    assert_caught("D1: .* never durable outside zone", zones="aabb")


def test_a_change_that_is_confirmed_without_its_commit(plant):
    @plant(claims, "commit")
    async def only_the_job(_, view, claimed, new, changed):
        await view.writer.write(lambda job: claims.confirmed(view.writer, claimed.name, changed, job))

    assert_caught("D1: .* is confirmed, and version 1 lacks its change")


def test_a_sweep_that_takes_the_files_of_an_open_claim(plant):
    @plant(purger, "_litter")
    def greedy(litter, record, *rest):
        return litter(replace(record, claimed_by=None), *rest)

    assert_caught("D1: .* a copy of it has been swept", add_slowly)


def test_a_move_that_makes_no_copy(plant):
    @plant(rebalancer.Balancing, "_copy")
    async def skipped(_, own, batch, lanes):
        return batch

    assert_caught("D1: .* deletes .* which leaves it on", add_a_machine)


def test_a_pin_that_is_not_heeded(plant):
    @plant(purger, "pinning")
    def none(*_):
        return []

    assert_caught("D2: files of version 1 are let go", change_it_under_a_slow_fit)


def test_a_commit_that_lacks_a_file(plant):
    @plant(DatasetRecord, "followed_by")
    def torn(followed_by, own, new):
        return followed_by(own, replace(new, tile_files=new.tile_files[:-1]) if own.version else new)

    assert_caught_by_both(plant, lambda: play(add_slowly, side_by_side("----")))


def test_superseded_rows_that_are_read(plant):
    @plant(Parts, "cancelled")
    async def none(cancelled, own, located):
        return await cancelled(own, replace(located, cancelled=None))

    assert_caught_by_both(plant, lambda: play(add_slowly, side_by_side("----")))


def test_an_erasure_that_later_adds_forget(plant):
    @plant(notes, "save")
    async def forgetful(save, view, own, *rest):
        return await save(view, replace(own, erased={}), *rest)

    assert_caught("D3: version 5 has")


def test_an_erasure_that_waits_for_no_absent_machine(plant):
    @plant(purger.Purging, "_sweep")
    async def hasty(sweep, own, name):
        outcome = await sweep(own, name)
        await own._catalog.update_dataset(name, lambda old: replace(old, unpurged=()))
        return outcome

    assert_caught("D4: the erasure is no longer pending", erase_while_a_machine_is_away)


def test_files_that_are_never_removed(plant):
    @plant(Store, "remove")
    async def skipped(*_):
        pass

    assert_caught("cleanup")
