"""The care of a dataset's files: what goes, what stays, where it lies, and what users are told."""

import asyncio
import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.datasets import dataset_states, delete_dataset
from elastic_cp.protocol.access.machine_removal import forget
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.core.dataset_states import Pending
from elastic_cp.protocol.core.datasets import Pin
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.stored_format import as_array
from elastic_cp.protocol.jobs import upkeep
from elastic_cp.protocol.storage.messages import Copy, DropSpares, Located, MarkSpares, Put
from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.checkers.zones import declare
from tests.simulation.scenarios import followers, holders, play, request, scenario
from tests.simulation.stored_datasets import (
    NAME,
    add,
    begin,
    commit,
    erase,
    held_by,
    idle_job,
    names_of,
    on_disks,
    record_of,
    reopen,
    state_of,
)
from tests.simulation.test_going_back import Backup, consent, outage
from tests.simulation.world import World


async def notes(world):
    return " ".join((await unended_jobs(world.control))[1])


async def status(world, place):
    return next(node for node in await world.control.nodes() if node.member.id == place.id)


def copies(world):
    """The numbers of running nodes that the files are on."""
    return {sum(bool(place.process) for place in holders(world, name)) for name in names_of(world)}


async def only_named_files_are_left(world, within_s=15):
    await users.until(world, lambda: on_disks(world) == names_of(world), within_s)


@scenario()
async def test_an_adds_files_stay_while_it_runs_and_go_when_it_is_killed(world):
    await add(world)
    job, files = await begin(world)
    await asyncio.sleep(2 * upkeep.AUDIT_EVERY_S + 10)
    assert on_disks(world) == names_of(world) | {each.file.name for each in files}
    await world.control.cancel(job)
    await only_named_files_are_left(world)
    assert record_of(world).claimed_by is None


@scenario()
async def test_a_file_that_arrives_after_its_sweep_goes_each_time(world):
    await add(world)
    for _ in range(3):
        await asyncio.sleep(10)
        followers(world)[0].platter.put(f"{record_of(world).claim_folder}/late", b"rows")
        await only_named_files_are_left(world, upkeep.AUDIT_EVERY_S + 10)


@scenario(machines=5)
async def test_an_erasure_is_pending_on_earlier_jobs_and_on_absent_machines(world):
    await add(world)
    earlier, job = names_of(world), await idle_job(world, pin=Pin(NAME, 1))
    (absent := followers(world)[0]).kill()
    await erase(world)
    await idle_job(world, pin=Pin(NAME, 2))
    await asyncio.sleep(60)
    assert (await state_of(world)).erasure == Pending((job,), (absent.machine,))
    assert all(len({*holders(world, name)} - {absent}) == 3 for name in earlier)

    await world.control.cancel(job)
    await asyncio.sleep(10)
    assert [place for place in world.places if held_by(place) & earlier] == [absent]
    (purged := world.leader).kill()
    await asyncio.sleep(20)
    assert (await state_of(world)).erasure == Pending((), (absent.machine,))
    assert f"the erasure of dataset taps is pending on machine {absent.machine}" in await notes(world)

    absent.start()
    while (await state_of(world)).erasure:
        await asyncio.sleep(0.05)
    assert not on_disks(world) & earlier
    purged.start()


@scenario()
async def test_an_erasure_is_pending_on_a_disk_that_cannot_be_listed(world):
    await add(world)
    await erase(world)
    (broken := followers(world)[0]).platter.broken = True
    await asyncio.sleep(60)
    assert (await state_of(world)).erasure == Pending((), (broken.machine,))
    broken.platter.broken = False
    await only_named_files_are_left(world, 40)


@scenario(machines=4)
async def test_an_erasure_is_pending_on_a_copy_that_is_on_its_way(world):
    await add(world)
    file = record_of(world).tile_files[0].file
    (slow,) = {*world.places} - {*holders(world, file.name)}
    delay_s, slow.platter.delay_s = slow.platter.delay_s, lambda: 20.0
    put = Put(slow.member.incarnation, file.name, file.stored.checksum, as_array(file.name.encode()))
    writing = asyncio.ensure_future(world.control.network.call(slow.member.address, put))
    await asyncio.sleep(0.1)
    slow.platter.delay_s = delay_s
    await erase(world)
    await asyncio.sleep(15)
    assert (await state_of(world)).erasure == Pending((), (slow.machine,))
    await writing
    await only_named_files_are_left(world, 40)


@scenario()
async def test_a_deleted_dataset_leaves_a_machine_that_returns_after_its_name_is_used_again(world):
    await add(world)
    (absent := followers(world)[0]).kill()
    await delete_dataset(world.control, NAME)
    assert await dataset_states(world.control) == []
    with pytest.raises(InputError, match="there is no dataset taps"):
        await delete_dataset(world.control, NAME)
    await add(world)
    await asyncio.sleep(30)
    assert f"the deletion of dataset taps is pending on machine {absent.machine}" in await notes(world)
    absent.start()
    await only_named_files_are_left(world)
    assert [(each.version, each.erasure) for each in await dataset_states(world.control)] == [(3, None)]


@scenario(machines=7)
async def test_lost_copies_are_replaced_and_the_spares_go_when_their_machine_returns(world):
    await add(world)
    await asyncio.sleep(60)
    before = list(map(held_by, world.places))
    (absent := followers(world)[0]).kill()
    await users.until(world, lambda: copies(world) == {3}, 15)
    absent.start()
    await users.until(world, lambda: list(map(held_by, world.places)) == before, 60)
    await asyncio.sleep(10)
    state = await state_of(world)
    assert (state.copies.files, state.copies.fewest, state.moving) == (14, 3, 0)


@scenario(machines=4)
async def test_a_short_absence_costs_only_a_few_copies(world):
    await add(world, weeks=30)
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 2.0)
    (absent := followers(world)[0]).kill()
    await world.when(request("Copy"), lambda _: absent.start())
    await asyncio.sleep(60)
    assert sum(len(world.written[name]) - 3 for name in names_of(world)) <= 3 * 6


@pytest.mark.parametrize("zones", ["-" * 12, "abc" * 4])
def test_new_machines_take_their_share_and_each_holds_one_range_in_all_weeks(zones):
    async def story(world):
        await add(world, weeks=20)
        for number in range(4, 12):
            world.add_place(f"m{number}").start()
        await asyncio.sleep(10)
        assert (await state_of(world)).moving
        assert max(len(held_by(place)) for place in world.places[4:]) <= 20
        await add(world)
        await asyncio.sleep(90)
        assert copies(world) == {3} and not (await state_of(world)).moving
        for place in world.places:
            held = [each for each in record_of(world).tile_files if each.file.name in place.platter.files]
            assert len(held) == 20 + 2 * 3
            assert max(each.high for each in held) - min(each.low for each in held) == 1 << 30

    play(story, declare(World(0, 4), zones))


@pytest.mark.parametrize(
    "machines, nodes, zones", [(2, 2, ""), (5, 1, "aaaab"), (8, 1, ""), (7, 2, "abababa")]
)
def test_a_dataset_at_rest_is_neither_moved_nor_listed_nor_read(machines, nodes, zones):
    async def story(world):
        asked, read = Counter(), world.ledger.read
        world.watchers.append(lambda seen: asked.update([seen.name]))
        await add(world)
        await asyncio.sleep(upkeep.AUDIT_EVERY_S + 20)
        assert not asked["Copy"]
        asked.clear()
        world.ledger.read = lambda key: asked.update([key]) or read(key)
        await asyncio.sleep(upkeep.AUDIT_EVERY_S + 10)
        assert len(await dataset_states(world.control)) == 1 and not await notes(world)
        assert not asked.keys() & {"ListAll", "ListFolders", "Copy", "Scrub", "datasets/taps"}

    play(story, declare(World(0, machines, nodes), zones))


@pytest.mark.parametrize("is_busy, machines", [(False, 4), (True, 4), (True, 9)])
def test_moves_leave_a_running_job_most_of_the_time(is_busy, machines):
    async def story(world):
        await add(world, weeks=10)
        world.wires.delays.append(lambda flight: flight.kind == "Copy" and 0.1)
        for number in range(3, machines):
            world.add_place(f"m{number}").start()
        job = is_busy and await users.submit(world, exchanges=1000, period_ms=1000, grid=(3, 1, 1))
        await world.when(request("Copy"))
        copying = Counter()
        for _ in range(100):
            await asyncio.sleep(0.05)
            copying.update({flight.callee for flight in world.wires.flights if flight.kind == "Copy"})
        busiest = copying.total() if machines == 4 else max(copying.values())  # One new machine is one lane.
        assert 0 < busiest < 30 if is_busy else busiest > 80
        if job:
            await world.control.cancel(job)

    play(story, World(0, 3))


@scenario(machines=3)
async def test_nothing_is_dropped_for_a_home_that_is_full_or_has_a_damaged_copy(world):
    await add(world)
    (new := world.add_place("m3")).start()
    new.platter.full = True
    await asyncio.sleep(60)
    assert copies(world) == {3} and (await state_of(world)).moving
    for file in world.places[1].platter.files.values():
        file.damaged = True
    new.platter.full = False
    await asyncio.sleep(upkeep.AUDIT_EVERY_S + 10)
    assert held_by(new) and copies(world) == {3}
    assert not any(
        place.platter.files[name].damaged for name in held_by(new) for place in holders(world, name)
    )


def test_two_leaders_never_drop_each_others_copies():
    async def story(world):
        call, (one, other) = world.control.network.call, world.places
        _, files = await begin(world, weeks=10)

        def steps(file, stays, goes):
            mark = yield call(goes.member.address, MarkSpares((file.name,)))
            addresses = one.member.address, other.member.address
            yield call(stays.member.address, Copy(Located(file.name, file.stored.checksum, addresses)))
            yield call(goes.member.address, DropSpares(mark, (file.name,)))

        for tiles, order in zip(files, sorted(set(itertools.permutations([0, 1] * 3))), strict=True):
            leaders, answers = (steps(tiles.file, one, other), steps(tiles.file, other, one)), [None, None]
            for turn in order:
                answers[turn] = await leaders[turn].send(answers[turn])
            assert holders(world, tiles.file.name), order

    play(story, World(0, 2))


@scenario(machines=6)
async def test_a_wiped_machine_is_up_only_when_every_file_has_its_copies(world):
    await add(world)
    world.wires.delays.append(lambda flight: flight.kind == "Get" and 3.0)
    for place in followers(world)[:3]:
        place.kill()
        place.platter.become({})
        place.start()
        await asyncio.sleep(2)
        while any(node.catching_up or not node.alive for node in await world.control.nodes()):
            await asyncio.sleep(0.1)
        assert min(copies(world)) == 3
    world.wires.delays.clear()


@scenario(machines=5)
async def test_a_drain_waits_for_the_copies_of_an_add_that_began_before_it(world):
    begun, drained = await begin(world), followers(world)[0]
    await world.control.drain(drained.machine)
    await asyncio.sleep(20)
    assert "dataset taps may have files on it" in (await status(world, drained)).in_the_way
    await commit(world, *begun)
    while not (await status(world, drained)).released:
        await asyncio.sleep(0.05)
    drained.kill()
    assert copies(world) == {3}


@scenario(machines=9)
async def test_files_out_of_reach_are_counted_and_their_machines_not_forgotten(world):
    await add(world)
    lost = next(
        each for name in sorted(names_of(world)) if world.leader not in (each := holders(world, name))
    )
    for place in lost:
        place.kill()
    await asyncio.sleep(30)
    found = (await state_of(world)).copies
    assert (found.files, found.fewest, found.out_of_reach) == (18, 0, 6)
    assert found.absent_weeks == tuple(sorted({own.monday for own in record_of(world).tile_files}))
    assert "dataset taps has files with no copy on any running node" in await notes(world)
    with pytest.raises(InputError, match="has files of dataset taps of which no running node has a copy"):
        await forget(world.control, lost[0].machine)
    lost[1].start()
    await users.until(world, lambda: copies(world) == {3}, 15)
    await forget(world.control, lost[0].machine)


def test_a_copy_that_nobody_reads_is_scrubbed(monkeypatch):
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 100)

    async def story(world):
        await add(world)
        files, name = followers(world)[0].platter.files, min(held_by(followers(world)[0]))
        (spoilt := files[name]).damaged = True
        await asyncio.sleep(90)
        assert files[name] is spoilt
        await users.until(world, lambda: files.get(name) is not spoilt and copies(world) == {3}, 60)

    play(story, World(0))


@scenario()
async def test_no_file_leaves_a_disk_during_a_backup(world):
    await add(world)
    await keep_files(world.control)
    before = {place: held_by(place) for place in world.places}
    world.add_place("m4").start()
    await asyncio.sleep(60)
    await erase(world)
    await asyncio.sleep(60)
    assert all(held <= held_by(place) for place, held in before.items())
    assert (await state_of(world)).erasure and "keep-files --undo" in await notes(world)
    await keep_files(world.control, undo=True)
    await only_named_files_are_left(world)


async def go_back_over(world, change):
    backup, records = Backup(world), dict(world.datasets.records)
    await change(world)
    await asyncio.sleep(20)
    await outage(world, 2)
    backup.restore_ledger()
    world.datasets.records = records
    before = on_disks(world)
    await asyncio.sleep(30)
    assert "the ledger has gone back" in await notes(world)
    await consent(world)
    await asyncio.sleep(upkeep.AUDIT_EVERY_S + 10)
    assert on_disks(world) == before


@scenario()
async def test_the_files_of_an_add_that_the_ledger_has_lost_stay_until_an_erasure(world):
    await add(world)
    await go_back_over(world, add)
    await erase(world)
    await only_named_files_are_left(world)


@scenario()
async def test_a_ledger_that_goes_back_to_files_that_are_gone_takes_the_version_that_the_disks_have(world):
    await add(world)
    await go_back_over(world, erase)
    state = await state_of(world)
    assert (state.version, state.restored_in, state.copies.fewest) == (2, 2, 3) and state.erasure
    await reopen(world)
    await asyncio.sleep(10)
    assert (await state_of(world)).erasure is None


@scenario()
async def test_no_file_goes_while_the_ledgers_version_lacks_some(world):
    async def erase_and_lose_the_saved_records(world):
        await erase(world)
        await asyncio.sleep(20)
        for name in world.written:
            for file in world.written[name]:
                file.damaged = "/records/" in name

    await add(world)
    await go_back_over(world, erase_and_lose_the_saved_records)
    left, (job, _) = on_disks(world), await begin(world)
    await world.control.delete(job)
    await asyncio.sleep(30)
    assert left <= on_disks(world) and (await state_of(world)).copies.out_of_reach == 8
    await delete_dataset(world.control, NAME)


@scenario()
async def test_a_dataset_that_the_ledger_has_lost_stays_until_it_is_deleted(world):
    await go_back_over(world, add)
    (folder,) = {name.partition("/")[0] for name in on_disks(world)}
    assert f"`elastic-cp delete {folder}`" in await notes(world)
    await world.control.delete(folder)


@scenario()
async def test_a_record_that_cannot_be_decoded_keeps_its_files(world):
    await add(world)
    await asyncio.sleep(10)
    sound, before = world.ledger.entries["datasets/taps"], on_disks(world)
    world.ledger.entries["datasets/taps"] = Entry(sound.value[:-9], sound.revision + 10**6)
    (deposed := world.leader).kill()
    deposed.start()
    await asyncio.sleep(90)
    (note,) = (await unended_jobs(world.control))[1]
    assert note.startswith("the record of dataset taps cannot be read") and on_disks(world) == before
    world.ledger.entries["datasets/taps"] = sound


@scenario()
async def test_a_restored_dataset_says_so_until_it_is_reopened(world):
    await add(world)
    await world.control.registry.update_dataset(NAME, lambda old: replace(old, keeps_files=True))
    for place in world.places:
        place.kill()
        place.platter.put(f"{record_of(world).id}/restored/mark", b"")
        place.start()
    await only_named_files_are_left(world, 30)
    assert "has gone back to version 1" in await notes(world)
    await add(world)
    assert ((state := await state_of(world)).restored_in, state.keeps_files) == (1, False)
    await erase(world)
    assert (await state_of(world)).restored_in == 1
    await reopen(world)
    assert (await state_of(world)).restored_in is None
    await users.eventually(world, rest.litter)


@scenario()
async def test_a_machine_that_starts_long_after_a_restore_is_not_taken_for_another_restore(world):
    def restore(places):
        for place in places:
            place.kill()
            place.platter.put(f"{record_of(world).id}/restored/mark", b"")
            place.start()

    await add(world)
    (late := world.places[-1]).kill()
    restore(world.places[:-1])
    await asyncio.sleep(30)
    await reopen(world)
    await keep_files(world.control)
    restore([late])
    await asyncio.sleep(30)
    assert ((state := await state_of(world)).restored_in, state.keeps_files) == (None, True)
    await keep_files(world.control, undo=True)
    await asyncio.sleep(30)
    restore(world.places)
    await only_named_files_are_left(world, 30)
    assert (await state_of(world)).restored_in == 2
