"""A fault of one machine's disk or mount, or a rolling restart, fails no job and shortens no input."""

import asyncio
from unittest import mock

import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access import input_discovery
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.listing.messages import ListInputs
from elastic_cp.protocol.load import room
from tests.simulation import inputs, users
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    reply,
    request,
    scenario,
    stalled,
    written,
)
from tests.simulation.test_full_disks import fill
from tests.simulation.world import World

ALL = range(inputs.FILE_COUNT)


def fail_at(world, kind, machines, *, listings=True, files=ALL):
    world.mounts.fail_listings = listings
    world.when(request(kind), lambda _: world.mounts.failing.update(dict.fromkeys(machines, files)))


@pytest.mark.parametrize("listings", [True, False])
@pytest.mark.parametrize("kind", ["ListInputs", "Describe", "SurveyPiece", "Prepare"])
def test_others_read_a_shared_folder_that_gives_one_machine_errors(kind, listings):
    async def story(world):
        fail_at(world, kind, ["m1"], listings=listings)
        await finished(world, await users.submit(world), within_s=20)
        await users.check_margin(world)

    play(story, World(0, 4, 2))


@pytest.mark.parametrize("listings", [True, False])
@pytest.mark.parametrize("kind", ["ListInputs", "Describe", "Prepare"])
@pytest.mark.parametrize("is_shared", [True, False])
def test_errors_on_every_machine_that_has_a_file_stall_its_job_until_they_pass(is_shared, kind, listings):
    async def story(world):
        world.input_holders = None if is_shared else [[place.machine] for place in world.places]
        fail_at(world, kind, ["m0", "m1", "m2", "m3"] if is_shared else ["m2"], listings=listings, files=[2])
        job = await users.submit(world)
        await stalled(world, job, "day-2.parquet: cannot be read (Input/output error), by a fault on m")
        with pytest.raises(ElasticError, match="Input/output error"):
            await users.check_margin(world)
        await asyncio.sleep(100)
        assert not world.records[job].ended
        world.mounts.failing.clear()
        await finished(world, job, within_s=90)

    play(story, World(0, 4, 1))


@scenario()
async def test_each_file_is_read_from_its_sound_copy(world):
    world.input_holders = [["m1", "m2"]] * inputs.FILE_COUNT
    world.mounts.failing, world.mounts.fail_listings = {"m1": [0, 1], "m2": [2, 3]}, False
    await finished(world, await users.submit(world))


@scenario(machines=3)
async def test_an_upload_outlasts_a_restart_of_each_machine(world):
    async def restart_in_turn():
        for place in world.places:
            place.kill()
            place.start()
            await asyncio.sleep(4)

    world.wires.delays.append(
        lambda flight: flight.kind == "Put" and flight.caller.place is world.client and 3.0
    )
    submitting = asyncio.ensure_future(users.submit(world, upload=True))
    await world.when(reply("Put"))
    await restart_in_turn()
    await finished(world, await submitting)


@scenario(machines=3)
async def test_an_upload_to_full_disks_fails_at_once(world):
    for place in world.places[1:]:
        place.platter.full = True
    began = world.now
    with pytest.raises(ElasticError, match="No space left"):
        await users.submit(world, upload=True)
    assert world.now - began < 5
    for place in world.places:
        place.platter.full = False


@scenario()
async def test_a_job_waits_for_room_on_disks_that_are_nearly_full(world):
    for place in world.places:
        place.platter.free_bytes = lambda: 1
    job = await users.submit(world)
    await stalled(world, job, "MB of disk")
    for place in world.places:
        del place.platter.free_bytes
    await finished(world, job)


@pytest.mark.parametrize(("versions", "fits"), [(0.001, False), (2, False), (4, True), (8, True)])
def test_a_job_is_refused_unless_the_disks_hold_all_that_it_keeps_at_once(versions, fits):
    rows = sum(len(set(labels)) for labels in zip(*inputs.ENTRIES, strict=True))
    world, size = World(0, 3, 1), max(1, int(versions * 4 * users.counting.RANK * rows))
    for place in world.places:
        place.disk_bytes, place.platter.free_bytes = size, lambda: size

    async def story(world):
        job = await users.submit(world)
        await users.until(world, lambda: world.records[job].ended)
        record = world.records[job]
        if fits:
            assert record.state == "converged"
        else:
            assert record.state == "failed" and "MB of disk" in record.reason and not record.layout
            await world.control.delete(job)

    play(story, world)


@pytest.mark.parametrize("has_saved", [False, True])
def test_a_job_whose_versions_turn_out_too_large_for_the_disks_fails(has_saved, monkeypatch):
    monkeypatch.setattr(room, "POISSON_NUMBERS_A_ROW", 0)
    world = World(0, 3, 1)
    for place in world.places:
        place.disk_bytes, place.platter.free_bytes = 1500, lambda: 1500

    async def story(world):
        job = await users.submit(world, exchanges=10**6)
        await world.when(written(lambda record: record.version if has_saved else record.layout))
        await world.when(request("SaveShards"), lambda _: fill(world.places))
        await users.until(world, lambda: world.records[job].ended, within_s=20)
        assert "too large for the cluster" in world.records[job].reason
        fill(world.places, False)
        await world.control.delete(job)

    play(story, world)


@scenario()
async def test_a_loaded_job_without_its_input_waits_for_copies_that_are_late(world):
    job = await users.submit(world, exchanges=40)
    await world.when(written(lambda record: record.layout and record.layout.loaded))
    world.is_input_deleted = True
    name = world.records[job].layout.blocks.name(0)
    late = {place: place.platter.files.pop(name) for place in holders(world, name)}
    for place in world.places:
        place.kill()
        place.start()
    await stalled(world, job, "no live node has a copy of block 0")
    for place, file in late.items():
        place.platter.files[name] = file
    await finished(world, job)


@pytest.mark.parametrize("seed", range(4))
def test_a_small_job_says_loaded_although_its_warm_start_went_to_other_machines(seed):
    async def story(world):
        job = await users.submit(world, exchanges=40, warm=True)
        assert (await finished(world, job)).layout.loaded

    world = World(seed, 12, 1)
    world.rows_a_node = 10**6
    play(story, world)


def test_a_machine_that_has_never_joined_is_waited_for():
    async def story(world):
        await users.assembled(world)
        world.input_holders = [["m0"], ["m1"], ["m2"], ["m3"]]
        job = await users.submit(world)
        await users.until(world, lambda: world.records[job].state == "stalled" or is_listed(job))
        return is_listed(job)

    def is_listed(job):
        return world.ledger.read(f"inputs/{job}/0") is not None

    world = World(0, 3, 1)
    assert not world.run(story)


@scenario()
async def test_a_sum_does_not_trust_a_list_of_nodes_that_lacks_some_of_the_roster(world):
    world.input_holders = [[place.machine] for place in world.places]
    nodes = (await world.control.nodes())[:2]
    found = await input_discovery.find(world.control, nodes, ListInputs((inputs.folder(),)))
    assert found.whole() is None and len(found.unknown) == 2


@scenario(machines=9)
async def test_a_small_job_tries_all_nodes_when_its_own_lose_the_mount(world):
    def unmount(seen):
        world.unmounted += world.records[job].machines

    with mock.patch.object(allocation, "ROWS_A_NODE", 10**6):
        world.when(request("SurveyPiece"), unmount)
        job = await users.submit(world)
        await finished(world, job)
    assert 0 < len(world.unmounted) < 9


@scenario(machines=5)
async def test_the_absent_and_the_bare_are_waited_for_until_their_folder_is_declared_as_shared(world):
    absent, bare = followers(world)[:2]
    world.declare(is_assumed=True)
    world.unmounted.append(bare.machine)
    absent.kill()
    job = await users.submit(world)
    await stalled(world, job, f"waiting for {absent.machine}, {bare.machine}")
    world.declare()
    record = await finished(world, job)
    absent.start()
    assert all(source.machines is None for source in (await world.control.inputs(record)).sources)
    await users.check_margin(world)


@pytest.mark.parametrize("kind", ["SurveyPiece", "Prepare"])
@pytest.mark.parametrize("is_shared", [True, False])
def test_a_small_job_finds_a_file_that_only_its_own_machines_have_lost(kind, is_shared):
    async def story(world):
        if not is_shared:
            world.input_holders = [[place.machine for place in world.places]] * inputs.FILE_COUNT
        world.when(request(kind), lambda _: world.unmounted.extend(world.records[job].machines))
        job = await users.submit(world)
        await finished(world, job)
        assert 0 < len(world.unmounted) < 9

    world = World(0, 9)
    world.rows_a_node = 10**6
    play(story, world)


@scenario(one_host=True)
async def test_a_job_on_one_host_never_says_that_it_needs_no_input(world):
    record = await finished(world, await users.submit(world, exchanges=40))
    assert not any(event.text.startswith("loaded") for event in record.events)
