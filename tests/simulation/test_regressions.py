"""Failures that the simulator or a fault test once found."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.access.uploader import Uploader
from elastic_cp.protocol.core import records, stored_format
from elastic_cp.protocol.core.ports import Epoch
from elastic_cp.protocol.epochs.allocation import Allocation
from elastic_cp.protocol.jobs import coordinator, upkeep
from elastic_cp.protocol.storage.inventory import Inventory
from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.faults import Faults
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    reply,
    request,
    scenario,
    spoil_a_copy_at_rest,
    spoil_files,
    stalled,
    training,
    written,
)
from tests.simulation.world import World


@scenario()
async def test_uploads_outlive_the_loss_of_their_holders_one_by_one(world):
    job = await users.submit(world, upload=True)
    upload = (await world.control.cancel(job)).uploads[0]
    for holder in upload.stored.holders:
        world.place(holder).lose_power()
        await asyncio.sleep(20)
    await world.control.restart(job)
    await finished(world, job)


@scenario()
async def test_a_copy_that_goes_missing_while_all_nodes_stay_up_is_replaced(world):
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(10)
    name = record.latest.shards.name(0)
    del holders(world, name)[0].platter.files[name]
    await users.eventually(world, rest.wanting_copies)


@scenario()
async def test_listing_does_not_wait_for_a_drained_node_that_dies(world):
    drained = followers(world)[0]
    await world.control.drain(drained.id)
    world.when(request("ListInputs", at=drained), lambda _: drained.lose_power())
    await finished(world, await users.submit(world))


@scenario()
async def test_a_leader_that_keeps_crashing_loses_its_lease(world):
    job, crashing = await training(world), world.leader
    while world.records[job].state != "converged" and world.now < 60:
        crashing.kill()
        crashing.start()
        await asyncio.sleep(1)
    assert world.records[job].state == "converged"


@pytest.mark.parametrize("is_alone", [False, True])
@pytest.mark.parametrize("period_s", [2.5, 5.5, 6.0, 6.5, 7.0])
def test_a_job_that_rests_gets_past_a_machine_that_keeps_crashing(period_s, is_alone, monkeypatch):
    """A resting job has left the line, as a stalled one has. That is no reason to let that machine lead."""
    monkeypatch.setattr(Allocation, "holds_up_others", lambda *_: not is_alone)

    async def story(world):
        job = await users.submit(world, exchanges=6, period_ms=1200)
        # A version that slipped through before the crashes begin would make the epochs fruitful.
        world.wires.delays.append(lambda flight: flight.kind == "SaveShards" and 10.0)
        while world.records[job].epoch < coordinator.MOST_FRUITLESS_EPOCHS:
            await world.when(request("Open"))
            await world.when(request("Work"))
            restart([world.leader])
        await asyncio.sleep(3)
        assert world.records[job].fruitless_epochs >= coordinator.MOST_FRUITLESS_EPOCHS
        world.wires.delays.clear()
        crashing, deadline = world.on(world.leader.machine), world.now + 90
        while world.records[job].state != "converged" and world.now < deadline:
            restart(crashing)
            await asyncio.sleep(period_s)
        assert world.records[job].state == "converged"

    def restart(places):
        for place in places:
            place.kill()
            place.start()

    play(story, World(0, machines=3, nodes_a_machine=2))


@scenario()
async def test_a_leader_that_hears_all_and_reaches_none_gives_way(world):
    job, mute = await training(world), world.leader
    mend = world.wires.cut([mute], followers(world), replies_pass=True)
    record = await finished(world, job)
    assert record.coordinator != mute.id
    mend()


@scenario(machines=2)
async def test_a_cut_that_no_other_view_avoids_does_not_spin_through_epochs(world):
    job = await training(world)
    mend = world.wires.cut([world.leader], followers(world), replies_pass=True)
    await asyncio.sleep(60)
    assert world.records[job].state == "stalled"
    assert world.records[job].epoch < 10
    mend()


@scenario(machines=6)
async def test_the_leader_stays_when_most_nodes_are_dead(world):
    leader = world.leader
    for place in followers(world)[:4]:
        place.kill()
    await asyncio.sleep(60)
    assert world.lease.term == 1
    assert world.leader is leader


def test_a_first_leader_that_is_cut_off_before_anyone_joins_gives_way():
    async def story(world):
        await finished(world, await users.submit(world))

    def isolate(seen):
        Faults(world, None).isolate(seen.place)

    world = World(0)
    world.when(lambda seen: seen.name == "seat", isolate)
    world.run(story)


@scenario(machines=3, nodes_a_machine=2)
async def test_the_leader_does_not_blame_itself_for_one_unreachable_machine(world):
    leader = world.leader
    far = world.on(next(place.machine for place in world.places if place.machine != leader.machine))
    mend = world.wires.cut([leader], far, replies_pass=True)
    await finished(world, await users.submit(world))
    assert world.leader is leader
    mend()


@scenario()
async def test_a_failed_disk_fails_no_job(world):
    world.leader.platter.broken = followers(world)[0].platter.broken = True
    job = await training(world)
    followers(world)[1].kill()
    followers(world)[1].start()
    await finished(world, job)
    for place in world.places:
        place.platter.broken = False


@scenario()
async def test_an_upload_that_is_damaged_after_its_check_is_not_bad_input(world):
    world.when(reply("SurveyPiece"), spoil_files("damaged"))
    await finished(world, await users.submit(world, upload=True))


@scenario(machines=2)
async def test_a_node_that_joins_ends_a_stall_for_want_of_disk(world):
    job, full = await training(world, grid=(2, 1, 1)), world.leader
    full.platter.full = True
    await stalled(world, job, "No space left")
    world.add_place("new").start()
    await finished(world, job)
    full.platter.full = False


@scenario(machines=3)
async def test_a_leader_that_loses_its_peers_one_by_one_blames_itself_in_the_end(world):
    job, mute, mends = await training(world, exchanges=100), world.leader, []
    for place in followers(world):
        mends.append(world.wires.cut([mute], [place], replies_pass=True))
        await asyncio.sleep(12)
    await users.until(world, lambda: world.leader is not mute, within_s=20)
    await finished(world, job)
    for mend in mends:
        mend()


@scenario(machines=2)
async def test_a_stall_of_the_whole_cluster_does_not_start_the_whole_queue(world):
    jobs = [await training(world), await users.submit(world), await users.submit(world)]
    absent = followers(world)[0]
    absent.kill()
    await asyncio.sleep(20)
    absent.start()
    for index, job in enumerate(jobs):
        await finished(world, job)
        assert not any(world.records[later].version for later in jobs[index + 1 :])


@scenario(machines=6)
async def test_a_leader_that_cannot_reach_a_jobs_files_gives_way(world):
    leader, far = world.leader, followers(world)[:2]
    world.input_holders = [[place.machine for place in far]] * 4
    job = await users.submit(world)
    await world.when(request("Prepare"))
    mends = [world.wires.cut([leader], far), world.wires.cut(far, [leader])]
    await finished(world, job)
    for mend in mends:
        mend()


@scenario(machines=2)
async def test_a_shard_that_is_listed_and_unreadable_neither_spins_nor_blocks_the_queue(world):
    job = await training(world)
    copies = world.written[world.records[job].latest.shards.name(0)]
    for file in copies:
        file.unreadable = True
    for place in world.places:  # A survivor might have newer rows, and need no shard.
        place.kill()
        place.start()
    await finished(world, await users.submit(world))
    await asyncio.sleep(30)
    assert (await stalled(world, job, "Input/output error")).epoch < 20
    copies[0].unreadable = False


@scenario()
async def test_a_version_that_an_export_held_past_the_jobs_end_is_let_go(world):
    job = await training(world)
    world.wires.delays.append(lambda flight: flight.kind == "Render" and 8.0)
    await users.export(world, job)
    assert (world.records[job].state, len(world.records[job].manifests)) == ("converged", 1)


def test_a_copy_that_rots_while_its_job_is_stalled_is_found(monkeypatch):
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 30.0)

    async def story(world):
        job = await users.submit(world)
        while not world.records[job].layout:
            await asyncio.sleep(0.01)
        for place in world.places:
            place.platter.full = True
        await asyncio.sleep(10)
        name = world.records[job].layout.dictionaries.name(0)
        files = (holder := holders(world, name)[0]).platter.files
        files[name].damaged = True
        await asyncio.sleep(upkeep.SCRUB_EVERY_S)
        found = await Inventory.for_files(world.control.network, [holder.member], [name], 5)
        assert world.records[job].state == "stalled"
        assert (found.of(name), found.damaged(name)) == ([], [holder.member])
        for place in world.places:
            place.platter.full = False

    play(story, World(0, 4, 1))


def test_a_copy_that_rots_unread_is_replaced(monkeypatch):
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 30.0)

    async def story(world):
        name = await spoil_a_copy_at_rest(world, "damaged")
        await asyncio.sleep(upkeep.SCRUB_EVERY_S + upkeep.AUDIT_EVERY_S + 10)
        assert [place.platter.files[name].damaged for place in holders(world, name)] == [False] * 3

    play(story, World(0, 4, 1))


def test_a_copy_that_rots_is_found_although_no_leader_lasts(monkeypatch):
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 200.0)

    async def story(world):
        name = await spoil_a_copy_at_rest(world, "damaged")
        for _ in range(5):
            await asyncio.sleep(50)
            (deposed := world.leader).kill()
            deposed.start()
        assert not any(place.platter.files[name].damaged for place in holders(world, name))
        assert len(scrubs) <= len(world.places)

    world, scrubs = World(0, 4, 1), []
    world.watchers.append(lambda seen: request("Scrub")(seen) and scrubs.append(seen))
    play(story, world)


@scenario(machines=3)
async def test_a_node_that_was_wrongly_blamed_for_a_cut_is_taken_back(world):
    def set_aside(place):
        return world.when(written(lambda record: f"set aside {place.id}" in (record.reason or "")))

    job, (faulty, innocent) = await training(world, exchanges=60), followers(world)
    mends = [world.wires.cut([faulty], [innocent], replies_pass=True)]
    await set_aside(innocent)
    mends.append(world.wires.cut([world.leader], [faulty], replies_pass=True))
    await set_aside(faulty)
    await users.until(world, lambda: world.records[job].state == "running", within_s=15)
    for mend in mends:
        mend()


@scenario(machines=3)
async def test_an_upload_goes_round_a_node_that_has_just_been_paused(world):
    resume = followers(world)[0].pause()
    await finished(world, await asyncio.wait_for(users.submit(world, upload=True), 60))
    resume()


@scenario()
async def test_a_job_that_crashes_its_workers_lets_the_next_one_run(world):
    poison, poisonous = await users.submit(world), True

    def crash(seen):
        if poisonous:
            seen.place.kill()
            seen.place.start()
            world.when(starts_work, crash)

    def starts_work(seen):
        return request("Work")(seen) and seen.detail.request.epoch.job == poison

    world.when(starts_work, crash)
    assert (await finished(world, await users.submit(world), within_s=120)).state == "converged"
    assert world.records[poison].version is None
    poisonous = False


def test_folders_still_sort_by_epoch_after_a_stall_of_years():
    """A job that keeps failing raises its epoch every few seconds, and cleanup compares the paths."""
    paths = [
        stored_format.folder_path(Epoch("job", number), 0, "version") for number in (999_999, 10**6, 10**8)
    ]
    assert paths == sorted(paths)


@scenario(machines=3, nodes_a_machine=2)
async def test_a_full_disk_beside_one_with_room_refuses_no_job(world):
    for place in world.places[1::2]:
        place.platter.full = True
    job = await users.submit(world)
    await asyncio.sleep(3)
    for place in world.places:
        place.platter.full = False
    assert (await finished(world, job)).state == "converged"


@scenario()
async def test_a_job_that_no_disk_has_room_for_is_refused_with_the_estimate(world):
    for place in world.places:
        place.disk_bytes, place.platter.free_bytes = 1, lambda: 1
        place.kill()
        place.start()
    await asyncio.sleep(5)
    job = await users.submit(world)
    await asyncio.sleep(10)
    record = world.records[job]
    assert record.state == "failed" and "MB of disk" in record.reason and not record.layout
    await world.control.delete(job)


@pytest.mark.parametrize("client_returns", [True, False])
@pytest.mark.parametrize("client_ahead_s", [0, -86400, 86400])
def test_a_cancelled_job_lets_go_of_a_version_when_its_export_ends(client_returns, client_ahead_s):
    async def story(world):
        clock = world.control.wall_clock
        world.control.wall_clock = lambda: clock() + client_ahead_s
        job, go_on = await training(world, exchanges=200), asyncio.Event()
        destination = export_files.Destination(lambda *_: go_on.wait())
        if not client_returns:
            hold = records.Hold(1, world.control.wall_clock())
            await users.update(world, job, lambda record: replace(record, holds={"lost": hold}))
        export = asyncio.create_task(export_files.export(world.control, job, 1, destination))
        await world.when(written(lambda record: record.version == 4))
        await world.control.cancel(job)
        assert [each.version for each in world.records[job].manifests] == [1, 3, 4]
        go_on.set()
        await export
        if not client_returns:
            await asyncio.sleep(records.HOLD_S + upkeep.AUDIT_EVERY_S + 10)
        assert [each.version for each in world.records[job].manifests] == [3, 4]

    play(story, World(0, 4, 1))


@pytest.mark.parametrize("client_lives", [True, False])
def test_an_upload_is_deleted_if_its_client_has_died_and_not_for_being_slow(client_lives, monkeypatch):
    async def story(world):
        sent, go_on, send = asyncio.Event(), asyncio.Event(), Uploader.send_input

        async def send_slowly(*arguments):
            upload = await send(*arguments)
            sent.set()
            await go_on.wait()
            return upload

        async def nothing(*_):
            await go_on.wait()

        monkeypatch.setattr(Uploader, "send_input", send_slowly)
        if not client_lives:
            monkeypatch.setattr(world.control, "_show_life", nothing)
        submitting = asyncio.create_task(users.submit(world, upload=True))
        await sent.wait()
        assert rest.litter(world)
        await asyncio.sleep(records.HOLD_S + 30)
        (record,) = world.records.values()
        assert (record.deleted, rest.litter(world) is None) == (not client_lives, not client_lives)
        go_on.set()
        if client_lives:
            await finished(world, await submitting)
        else:
            await asyncio.gather(submitting, return_exceptions=True)

    play(story, World(0, 3, 1))
