""" "Safe to stop" is true when it is said, and a drain stalls no job."""

import asyncio
from datetime import date
from types import SimpleNamespace

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.placement import copysets
from elastic_cp.protocol.epochs.view import Blind
from elastic_cp.protocol.listing.readers import readers
from tests.simulation import inputs, test_datasets, users
from tests.simulation.checkers.records import is_sound, kept_files
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    request,
    scenario,
    training,
    written,
)
from tests.simulation.world import World


async def reasons(world, machine):
    return " ".join(next(n.in_the_way for n in await world.control.nodes() if n.member.machine == machine))


async def stop_when_safe(world, machines, within_s=120):
    """Destroys each machine as soon as it is called safe, and requires that no file then lacks a copy."""
    deadline, waiting = world.now + within_s, set(machines)
    while waiting:
        assert world.now < deadline, f"{waiting} never became safe"
        for machine in waiting & {
            node.member.machine for node in await world.control.nodes() if node.released
        }:
            waiting.remove(machine)
            held = {name for place in world.on(machine) for name in place.platter.files}
            for record in world.records.values():
                assert not record.uploading, "safe during an upload"
                for name in held & (files := kept_files(record)).keys():
                    sound = [p for p in world.places if is_sound(p.platter.files.get(name), files[name])]
                    assert len({p.machine for p in sound} - {*machines}) >= 3, (
                        f"safe, and {name} is on {sound}"
                    )
            for place in world.on(machine):
                place.lose_power()
                place.platter.become({})
        await asyncio.sleep(0.1)


async def drain_a_triple(world):
    triple = next(
        each for each in copysets(world.roster.members.values()) if world.leader.machine not in each
    )
    for machine in triple:
        await world.control.drain(machine)
    return triple


def failures(record):
    return [event.text for event in record.events if event.kind == "failure"]


@scenario(machines=6)
async def test_a_version_that_is_saved_after_the_drain_began_is_moved_too(world):
    job = await training(world, exchanges=6, period_ms=5000, grid=(6, 1, 1))
    await stop_when_safe(world, await drain_a_triple(world))
    assert not failures(await finished(world, job, 120))


@scenario(machines=6)
async def test_labels_that_are_saved_after_the_drain_began_are_moved_too(world):
    world.wires.delays.append(lambda flight: flight.kind == "CountLabels" and 6.0)
    job = await users.submit(world, warm=True, exchanges=40, grid=(6, 1, 1))
    await world.when(request("Shuffle"))
    await stop_when_safe(world, await drain_a_triple(world))
    assert not failures(await finished(world, job))


@scenario(machines=6)
async def test_an_upload_that_began_before_the_drain_is_waited_for(world):
    world.wires.delays.append(
        lambda flight: flight.kind == "Put" and flight.caller.place is world.client and 8
    )
    submitting = asyncio.ensure_future(users.submit(world, upload=True))
    target = (await world.when(request("Put"))).place
    await world.control.drain(target.machine)
    await asyncio.sleep(5)
    assert "is being uploaded" in await reasons(world, target.machine)
    await stop_when_safe(world, [target.machine], 300)
    await finished(world, await submitting)


@pytest.mark.parametrize("moment", ["before the job", "ListInputs", "Shuffle", "SaveBlock"])
def test_a_machine_that_alone_has_input_is_read_and_only_then_safe(moment):
    async def story(world):
        leaving = followers(world)[0].machine
        world.input_holders = [[leaving], *[[world.leader.machine]] * (inputs.FILE_COUNT - 1)]
        world.wires.delays.append(lambda flight: flight.kind == "SaveBlock" and 4.0)
        if moment == "before the job":
            await world.control.drain(leaving)
            await asyncio.sleep(5)
        reached = world.when(request("Shuffle" if moment == "before the job" else moment))
        job = await users.submit(world, exchanges=60, grid=(4, 1, 1))
        await reached
        await world.control.drain(leaving)
        await stop_when_safe(world, [leaving])
        assert not failures(await finished(world, job))

    play(story, World(0, machines=5))


@scenario(machines=5)
async def test_a_job_in_the_queue_keeps_the_machine_with_its_input(world):
    leaving = followers(world)[0].machine
    world.input_holders = [[leaving], *[[world.leader.machine]] * (inputs.FILE_COUNT - 1)]
    await training(world, exchanges=100)
    queued = await users.submit(world)
    await asyncio.sleep(2)
    await world.control.drain(leaving)
    await asyncio.sleep(15)
    assert f"job {queued} has yet to load" in await reasons(world, leaving)
    await stop_when_safe(world, [leaving])
    assert not failures(await finished(world, queued))


@scenario(machines=4)
async def test_a_file_that_is_lost_for_good_is_not_in_the_way(world):
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(5)
    for place in holders(world, name := record.latest.shards.name(0)):
        del place.platter.files[name]
    await world.control.drain(leaving := followers(world)[0].machine)
    await stop_when_safe(world, [leaving], 20)


@scenario(machines=4)
async def test_a_damaged_copy_does_not_make_a_drain_safe(world):
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(5)
    name = record.latest.shards.name(0)
    leaving, *others = sorted(holders(world, name), key=lambda place: place is world.leader)[:3]
    for place in [*(place for place in world.places if place not in (leaving, *others))]:
        place.platter.files.pop(name, None)
    copying = world.when(lambda seen: seen.what == "write" and seen.name == name)
    await world.control.drain(leaving.machine)
    await copying
    others[0].platter.files[name].damaged = True
    await stop_when_safe(world, [leaving.machine])


@scenario(machines=2)
async def test_the_job_whose_files_have_nowhere_to_go_is_named(world):
    job = (await finished(world, await users.submit(world))).id
    await world.control.drain(leaving := followers(world)[0].machine)
    await asyncio.sleep(10)
    assert await reasons(world, leaving) == f"job {job} has files on it that are not yet on 2 other machines"
    await world.control.drain(leaving, undo=True)


@scenario(machines=5)
async def test_a_machine_stays_safe_while_jobs_come_and_go(world):
    await training(world, exchanges=60)
    await world.control.drain(leaving := followers(world)[0].machine)
    await asyncio.sleep(12)
    submitting = asyncio.gather(users.submit(world, upload=True), users.submit(world, warm=True))
    for _ in range(300):
        assert not await reasons(world, leaving)
        await asyncio.sleep(0.1)
    await submitting


@scenario(machines=4)
async def test_a_drain_does_not_wait_for_the_save_that_its_machine_holds_up(world):
    job = await training(world, exchanges=200, grid=(4, 1, 1))
    await world.when(written(lambda record: record.layout.loaded and record.version > 3))
    slow = followers(world)[0]
    world.wires.delays.append(lambda f: f.kind in ("SaveShards", "Get") and f.callee is slow and 100.0)
    await users.until(world, lambda: "taking too long" in (world.records[job].reason or ""), 60)
    version = world.records[job].version
    await world.control.drain(slow.machine)
    await users.until(world, lambda: world.records[job].version > version, 10)
    world.wires.delays.clear()


@scenario(machines=3, nodes_a_machine=2)
async def test_undoing_or_forgetting_a_machine_leaves_none_of_its_nodes_drained(world):
    control, machine = (
        world.control,
        next(p.machine for p in world.places if p.machine != world.leader.machine),
    )
    await control.drain(f"{machine}.0")
    await control.drain(machine)
    with pytest.raises(InputError, match=f"undo the drain of {machine}"):
        await control.drain(f"{machine}.1", undo=True)
    await control.drain(machine, undo=True)
    assert world.roster.drained == ()
    await control.drain(f"{machine}.0")
    for place in world.on(machine):
        place.kill()
    await asyncio.sleep(5)
    await control.forget(machine)
    assert world.roster.drained == ()


@pytest.mark.parametrize("is_later", [False, True])
def test_jobs_that_wait_their_turn_keep_no_machine_that_cannot_have_their_input(is_later):
    """A new leader cannot tell them from those that came before the drain."""

    async def story(world, taps):
        leaving, paths = followers(world)[-1].machine, list(taps.feed.files)
        if is_later:
            await world.control.drain(leaving)
        world.wires.delays.append(lambda flight: flight.kind == "Open" and 2.0)
        queue = [await taps.add(paths) for _ in range(14)] + [await taps.drop(date(2025, 3, 6))]
        if is_later:
            (old := world.leader).kill()
            old.start()
        else:
            await world.control.drain(leaving)
        while not any(node.released for node in await world.control.nodes()):
            await asyncio.sleep(0.5)
        assert not world.records[queue[8]].ended
        world.wires.delays.clear()
        await world.control.drain(leaving, undo=True)

    test_datasets.play(story, World(0, 5))


@pytest.mark.parametrize("is_the_last", [True, False])
def test_a_queued_add_keeps_the_last_machine_that_has_its_shared_folder(is_the_last):
    async def story(world, taps):
        world.declare(is_assumed=False)
        leaving, paths = followers(world)[-1].machine, list(taps.feed.files)
        await finished(world, await taps.add(paths[:1]))
        having = {leaving} if is_the_last else {leaving, followers(world)[-2].machine}
        world.unmounted += sorted({place.machine for place in world.places} - having)
        world.wires.delays.append(lambda flight: flight.kind == "Open" and 2.0)
        drops = [await taps.drop(date(2025, 3, 4)) for _ in range(14)]
        job = await taps.add(paths)
        await world.control.drain(leaving)
        while not any(node.released for node in await world.control.nodes()):
            await asyncio.sleep(0.5)
        assert world.records[drops[-1]].ended == is_the_last
        world.wires.delays.clear()
        for place in world.on(leaving):
            place.kill()
        await finished(world, job)
        world.unmounted.clear()
        for place in world.on(leaving):
            place.start()
        await world.control.drain(leaving, undo=True)

    test_datasets.play(story, World(0, 5))


def test_a_drained_machine_reads_both_folders_if_the_others_have_lost_one():
    first, second, drained = nodes = [SimpleNamespace(machine=f"m{number}") for number in range(3)]
    blind = Blind({"lake/a.csv": {"m0", "m1"}}, dict.fromkeys(["m0", "m1"], "lake is not mounted"))
    view = SimpleNamespace(workers=[first, second], members=nodes, blind=blind, hung={})
    for path in ("lake/a.csv", "data/b.csv"):
        source = SimpleNamespace(file=SimpleNamespace(path=path), upload=None, machines=None)
        assert readers(view, source) == [drained]
    del blind.faults["m1"]
    assert readers(view, source) == [second]
