"""A ledger that is restored, or resumed from a host that lagged, under a leader that keeps running."""

import asyncio
import copy

import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.core import loss_consent
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.ports import Entry, Refused
from elastic_cp.protocol.core.registry import encode
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, request, scenario, training, written
from tests.simulation.world import World


class Backup:
    """Of the ledger and the disks. The checkers go back with it."""

    def __init__(self, world):
        self._world, self._entries, self._records = world, dict(world.ledger.entries), dict(world.records)
        self._files = {place: dict(place.platter.files) for place in world.places}
        names = ("_records", "_last_exchanges", "_objectives", "_finals")
        self._checked = {name: getattr(world.checker, name) for name in names}
        self._checked = {
            name: {key: copy.copy(each) for key, each in kept.items()} for name, kept in self._checked.items()
        }

    def restore_ledger(self, *, but=()):
        world = self._world
        world.ledger.entries = self._entries | {key: world.ledger.entries[key] for key in but}
        world.ledger._revision = max((entry.revision for entry in world.ledger.entries.values()), default=0)
        world.records = dict(self._records)
        for name, kept in self._checked.items():
            getattr(world.checker, name).clear()
            getattr(world.checker, name).update(kept)

    def restore_disk(self, place):
        place.kill()
        place.platter.become(self._files[place])
        place.start()


async def outage(world, seconds):
    world.ledger.stranded += world.places
    await asyncio.sleep(seconds)
    world.ledger.stranded.clear()


async def consent(world):
    """As `cluster resume --lose-history` does."""
    registry = world.control.registry
    await loss_consent.give(registry, is_loss_known=bool((await registry.rollback()).lost))


async def lose_a_finished_fit(world, but=(), meanwhile=lambda: None):
    job = await users.submit(world, exchanges=3)
    await world.when(written(lambda record: record.id == job and record.epoch))
    backup = Backup(world)
    await finished(world, job)
    await asyncio.sleep(30)
    await outage(world, 2)
    meanwhile()
    backup.restore_ledger(but=but)
    assert not world.records[job].ended
    return job


async def assert_stalled(world, job):
    record, files = world.records[job], [set(place.platter.files) for place in world.places]
    await asyncio.sleep(60)
    assert world.records[job] == record and [set(place.platter.files) for place in world.places] == files
    reason = (await users.progress(world, job)).failure
    assert "resume --lose-history" in reason and reason in (await unended_jobs(world.control))[1]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("form", ["with the lease", "just after a renewal", "as the leader dies"])
def test_a_ledger_that_went_back_stalls_every_leader_until_the_operator_consents(form, seed):
    async def story(world):
        def meanwhile():
            if form == "as the leader dies":
                (leader := world.leader).kill()
                leader.start()

        job = await lose_a_finished_fit(world, ("seat",) * (form == "just after a renewal"), meanwhile)
        await assert_stalled(world, job)
        for place in world.places:
            place.kill()
            place.start()
        await assert_stalled(world, job)
        await consent(world)
        await finished(world, job, 30)

    play(story, World(seed))


@scenario()
async def test_a_consent_does_not_cover_a_later_loss(world):
    await finished(world, await users.submit(world, exchanges=2))
    await consent(world)
    await assert_stalled(world, await lose_a_finished_fit(world))
    await consent(world)


@pytest.mark.parametrize("but", [(), ("seat",)], ids=["with the lease", "just after a renewal"])
def test_a_job_that_went_back_by_the_operators_word_runs_again(but):
    async def story(world):
        job = await users.submit(world, exchanges=3)
        await world.when(written(lambda record: record.epoch))
        backup = Backup(world)
        await finished(world, job)
        await outage(world, 2)
        backup.restore_ledger(but=but)
        assert not world.records[job].ended
        await consent(world)
        await finished(world, job, 30)

    play(story, World(0))


@pytest.mark.parametrize("width", [None, 2])
@pytest.mark.parametrize("but", [(), ("seat",)], ids=["with the lease", "just after a renewal"])
def test_restored_files_are_not_deleted_on_the_word_of_a_node_that_kept_running(width, but):
    async def story(world):
        job = (await finished(world, await users.submit(world, grid=(6, 1, 1)))).id
        await asyncio.sleep(10)
        backup, leader = Backup(world), world.leader
        await world.control.delete(job)
        await asyncio.sleep(5)
        world.ledger.stranded += world.places
        await asyncio.sleep(2)
        backup.restore_ledger(but=but)
        for place in followers(world)[::-1]:  # They are back before the ledger serves.
            backup.restore_disk(place)
            await asyncio.sleep(1)
        world.ledger.stranded.clear()
        await consent(world)
        await asyncio.sleep(10)
        backup.restore_disk(leader)
        await users.export(world, job)

    play(story, World(0, machines=6, width=width))


@scenario()
async def test_a_job_that_goes_back_in_mid_fit_begins_again(world):
    await finished(world, await users.submit(world, exchanges=2))
    saved = []
    world.when(written(lambda record: record.epoch == 0), lambda _: saved.append(Backup(world)))
    job = await training(world, exchanges=30)
    await outage(world, 2)
    saved[0].restore_ledger()
    await consent(world)
    assert (await finished(world, job)).epoch > 1


@scenario()
async def test_an_epoch_whose_number_is_given_out_again_is_not_taken_for_the_lost_one(world):
    node, call = followers(world)[0], world.control.network.call
    opening = world.when(request("Open", at=node))
    await training(world)
    opened = (await opening).detail.request
    await call(node.member.address, opened)
    with pytest.raises(Refused, match="has had another epoch"):
        await call(node.member.address, replace(opened, leader="a later one"))


@scenario(machines=6, width=2)
async def test_a_node_that_has_just_started_is_not_told_what_to_delete_from_its_parents_memory(world):
    job = (await finished(world, await users.submit(world, grid=(6, 1, 1)))).id
    await asyncio.sleep(10)
    leaf = next(
        place
        for place in followers(world)
        if place.node._following.parent not in (None, world.leader.member.address)
        and not place.node._following.neighbours.children
    )
    backup, files = Backup(world), set(leaf.platter.files)
    await world.control.delete(job)
    await asyncio.sleep(5)
    world.ledger.stranded += [place for place in world.places if place is not leaf]
    await asyncio.sleep(2)
    backup.restore_disk(leaf)
    await asyncio.sleep(10)
    assert files and set(leaf.platter.files) == files
    world.ledger.stranded.clear()


@scenario()
async def test_the_files_of_a_job_that_the_ledger_lost_are_kept_named_and_can_be_deleted(world):
    backup = Backup(world)
    job = (await finished(world, await users.submit(world, exchanges=2))).id
    await asyncio.sleep(10)
    files = [set(place.platter.files) for place in world.places]
    await outage(world, 2)
    backup.restore_ledger()
    await consent(world)
    await asyncio.sleep(70)
    assert [set(place.platter.files) for place in world.places] == files
    notes = " ".join((await unended_jobs(world.control))[1])
    assert f"`elastic-cp delete {job}`" in notes and "another cluster's data directory" in notes
    with pytest.raises(InputError, match="there is no job"):
        await world.control.delete(job + "0")
    await world.control.delete(job)
    await users.until(world, lambda: not any(place.platter.files for place in world.places), 5)
    assert await unended_jobs(world.control) == ([], [])


@scenario()
async def test_a_writer_takes_no_revision_from_before_an_outage_for_its_own(world):
    """A ledger that has gone back gives the same revision to another value."""
    registry, ledger = world.control.registry, world.ledger
    await registry.update_files_kept(lambda _: FilesKept(token="lost"))
    ledger.stranded.append(world.client)
    await registry.claim_lease(world.lease, 0)
    ledger.stranded.clear()
    ledger.entries["kept"] = Entry(encode(FilesKept(token="other")), ledger.entries["kept"].revision)
    assert (
        await registry.update_files_kept(lambda old: replace(old, token=f"{old.token}!"))
    ).token == "other!"
    await registry.update_files_kept(lambda _: FilesKept())
