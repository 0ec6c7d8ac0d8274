"""Disks that hang or fill hold a job up no longer than they must."""

import asyncio

import pytest

from elastic_cp.protocol.core.watched_disk import FIRST_PATIENCE_S
from tests.simulation import users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, holders, play, request, stalled, training, written
from tests.simulation.spills import spilling
from tests.simulation.test_best_version import SLIGHTLY
from tests.simulation.world import World


async def loaded(world, **options):
    job = await training(world, **options)
    await users.until(world, lambda: world.records[job].layout.loaded)
    return job


def fewest_copies(world, manifest):
    return min(len(holders(world, name)) for name in manifest.shards.saved())


def test_a_job_that_is_not_loaded_does_not_wait_for_a_hung_third_disk():
    async def story(world):
        resume = followers(world)[0].platter.hang()
        await finished(world, await users.submit(world), within_s=40)
        resume()

    play(story, World(0, 3))


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("seed", range(3))
def test_versions_that_did_not_wait_have_three_copies_before_the_job_is_loaded(seed, ranks):
    async def story(world):
        slow = followers(world)[0]
        world.wires.delays.append(
            lambda own: own.kind == "Put" and own.callee is slow and "version" in own.request.name and 8.0
        )

        def watch(seen):
            if written(lambda record: record.layout and record.layout.loaded and record.latest)(seen):
                needed = (seen.detail.latest, *seen.detail.finals.values())
                if min(fewest_copies(world, each) for each in needed) < 3:
                    world.complain("a loaded job depends on two machines")

        world.watchers.append(watch)
        record = await finished(world, await users.submit(world, ranks=ranks, exchanges=90 // ranks), 200)
        world.watchers.remove(watch)
        assert record.layout.loaded

    play(story, World(seed, 3))


def test_a_loaded_job_soon_names_the_hung_disk_and_ends_once_that_is_drained():
    async def story(world):
        job, place = await loaded(world, exchanges=40), followers(world)[0]
        await world.when(written(lambda record: record.version > 4))
        resume = place.platter.hang()
        await world.when(request("SaveShards"))
        await stalled(world, job, f"taking too long: waiting for {place.machine}", within_s=5)
        await world.control.drain(place.machine)
        await finished(world, job, within_s=30)
        resume()

    play(story, World(0, 3))


def test_a_disk_that_has_been_quick_since_its_last_hang_is_not_awaited_longer():
    async def story(world):
        job, place = await loaded(world, exchanges=10**6, period_ms=2000), followers(world)[0]
        for _ in range(2):
            resume, version = place.platter.hang(), world.records[job].version
            await asyncio.sleep(FIRST_PATIENCE_S + 25)
            assert world.records[job].version > version + 1
            resume()
            await asyncio.sleep(15)
        await world.control.cancel(job)

    play(story, World(0, 3))


@pytest.mark.parametrize("full_s", [12, 25, 50])
def test_a_job_that_spills_goes_on_when_all_but_one_of_the_full_disks_are_emptied(full_s):
    async def story(world):
        job, last = await users.submit(world, grid=(4, 1, 1)), followers(world)[0]
        await world.when(
            request("Shuffle"), lambda _: [setattr(p.platter, "full", True) for p in world.places]
        )
        await asyncio.sleep(full_s)
        for place in world.places:
            place.platter.full = place is last
        await users.until(world, lambda: world.records[job].layout, within_s=6)
        assert (await finished(world, job)).state == "converged"
        last.platter.full = False

    play(story, spilling(World(2)))


def test_an_add_without_room_for_its_spills_holds_up_no_later_change():
    """It tries other nodes first. If its last try needs no spill, that fails at its files instead."""
    reasons = []

    async def story(world):
        await users.assembled(world)
        for place in world.places:
            place.platter.full = True
        job = await taps.add(list(taps.feed.files))
        await users.until(world, lambda: world.records[job].state == "failed", within_s=10)
        reasons.append(reason := world.records[job].reason)
        assert reason.startswith("the dataset is unchanged, since") and "No space left" in reason
        await world.control.delete(job)
        for place in world.places:
            place.platter.full = False
        await finished(world, await taps.add(list(taps.feed.files)))

    for seed in range(6):
        taps = Taps(world := spilling(World(seed)))
        world.run(story)
    assert any("the dataset is unchanged, since what does not fit in memory" in own for own in reasons)


@pytest.mark.parametrize("options", [{"ridge": SLIGHTLY}, {"ranks": 3}], ids=["best", "ranks"])
def test_an_earlier_version_has_two_copies_when_it_is_committed_again(options):
    async def story(world):
        counts = []

        def watch(seen):
            if not written(lambda record: record.manifests)(seen) or counts:
                return
            if (newest := seen.detail.manifests[-1]).repeats:
                counts.append(fewest_copies(world, newest))
            elif newest.version not in thinned:
                thinned.add(newest.version)
                for name in newest.shards.saved():
                    for place in holders(world, name)[1:]:
                        del place.platter.files[name]

        thinned = set()
        world.watchers.append(watch)
        await finished(world, await users.submit(world, **options))
        assert counts[0] >= 2

    play(story, World(0))
