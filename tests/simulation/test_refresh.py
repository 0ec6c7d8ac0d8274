"""A refresh under faults in each of its phases. `checkers/changes.py` holds it to D1 to D4."""

import asyncio
from datetime import date

import pytest

from elastic_cp.protocol.changes.refresh import Refresh
from elastic_cp.protocol.changes.rewriter import Rewriting
from elastic_cp.protocol.load import grid_choice
from tests.simulation import users
from tests.simulation.__main__ import run_seed
from tests.simulation.checkers import Violation
from tests.simulation.dataset_seeds import REFRESHING
from tests.simulation.scenarios import finished, reply, request, written
from tests.simulation.seeds import CROWDED_FROM, ZONED_FROM
from tests.simulation.stored_datasets import names_of, on_disks
from tests.simulation.test_datasets import play

SINCE, UNTIL = date(2025, 3, 10), date(2025, 3, 16)
PHASES = {
    "listing": request("Describe"),
    "shuffle": request("Deliver"),
    "write": request("Rewrite"),
    "written": reply("Rewrite"),
    "pinned": written(lambda job: job.pin),
    "opening": request("OpenWindow"),
    "loaded": reply("MeasureBaseline"),
    "saved": reply("AwaitSaves"),
    "committed": lambda seen: (seen.what, seen.name) == ("swap", "datasets/taps") and has_two(seen),
    "confirmed": written(lambda job: job.is_added),
    "training": request("Stage"),
}


def has_two(seen):
    return seen.place._world.datasets.records["taps"].version == 2


def refresh(taps, until=UNTIL, **options):
    return taps.refresh(list(taps.feed.files), SINCE, until, **options)


def slow_disks(world, delay_s):
    """For the files of tiles, whose names begin with their week."""
    world.wires.delays.append(
        lambda flight: flight.kind == "Put" and b"/288" in flight.body[:200] and delay_s
    )


@pytest.mark.parametrize("victim", ["leader", "holder"])
@pytest.mark.parametrize("phase", PHASES)
def test_a_loss_in_any_phase_costs_only_time_and_a_repeat_changes_nothing(phase, victim):
    async def story(world, taps):
        slow_disks(world, 0.5)
        place = world.leader if victim == "leader" else next(p for p in world.places if p is not world.leader)
        killed = world.when(PHASES[phase], lambda _: place.lose_power())
        job = await refresh(taps, upload=phase == "written")
        await killed
        await asyncio.sleep(3)
        place.start()
        for own in (await finished(world, job, 120), await finished(world, await refresh(taps))):
            assert (own.state, own.changed.version, own.layout.dataset.version) == ("converged", 2, 2)
        assert (taps.record.version, taps.record.before) == (2, SINCE)

    play(story)


@pytest.mark.parametrize("phase", PHASES)
def test_after_a_cancel_in_any_phase_a_repeat_gives_the_result(phase):
    async def story(world, taps):
        reached, job = world.when(PHASES[phase]), await refresh(taps)
        await reached
        await world.control.cancel(job)
        assert (await finished(world, await refresh(taps))).layout.dataset.version == taps.record.version == 2

    play(story)


async def wait_for_slow_disks(world, taps):
    slow_disks(world, 2.5)
    trained, job = world.when(request("Stage")), await refresh(taps)
    await trained
    assert taps.record.version == 1
    assert (await finished(world, job)).run == 0


def test_the_fit_runs_beside_the_disks():
    play(wait_for_slow_disks)


def test_a_refused_period_changes_nothing():
    async def story(world, taps):
        job = await refresh(taps, date(2025, 3, 30))
        await users.until(world, lambda: world.records[job].ended)
        assert (world.records[job].state, taps.record.version, taps.record.before) == ("failed", 1, None)
        await users.until(world, lambda: on_disks(world) == names_of(world), 15)

    play(story)


def test_on_full_disks_it_fails_as_an_add_does():
    async def story(world, taps):
        def fill(is_full):
            for place in world.places:
                place.platter.full = is_full

        filled, job = world.when(request("Rewrite"), lambda _: fill(True)), await refresh(taps)
        await filled
        await users.until(world, lambda: world.records[job].ended)
        assert "No space left" in world.records[job].reason and taps.record.version == 1
        fill(False)

    play(story)


def test_an_erasure_waits_for_its_turn_and_then_for_the_job():
    async def story(world, taps):
        job, rider = await refresh(taps), list(taps.feed.files.values())[3][0].rider
        assert (await finished(world, await taps.erase([rider]))).changed.version == 3
        assert (await finished(world, job)).layout.dataset.version == 2

    play(story)


@pytest.mark.parametrize("first", [0, ZONED_FROM, CROWDED_FROM])
def test_random_faults_break_no_promise(first):
    results = (run_seed(first + seed, datasets=True) for seed in REFRESHING[:8])
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


def test_a_result_that_does_not_wait_for_the_commit_is_caught(plant):
    @plant(Refresh, "_commit")
    async def late(commit, own, *arguments):
        own._writer.uncommitted.confirmed.set()
        await asyncio.sleep(60)

    with pytest.raises(Violation, match="has a result, and its add is not confirmed"):
        play(wait_for_slow_disks)


def test_the_rows_that_a_node_still_has_of_the_add_are_not_taken_for_the_fits(plant):
    """As on one that was away when the add's last epoch wrote them."""
    resumed = []

    @plant(Rewriting, "rewrite")
    async def keeping(rewrite, own, request):
        left = dict(own._drafts.by_block)
        reply = await rewrite(own, request)
        own._drafts.by_block.update(left)
        return reply

    @plant(grid_choice, "resume")
    def noted(resume, view, inputs):
        resumed.append(resume(view, inputs))

    async def story(world, taps):
        await finished(world, await refresh(taps))

    play(story)
    assert len(resumed) > 2 and not any(resumed)


def test_a_restart_before_the_commit_blames_no_coordinator():
    async def story(world, taps):
        slow_disks(world, 5)
        pinned = world.when(PHASES["pinned"], lambda _: None)
        job = await refresh(taps)
        await pinned
        await asyncio.sleep(0.1)
        await world.control.restart(job)
        record = await finished(world, job, 120)
        assert (record.state, record.run, record.changed.version) == ("converged", 1, 2)
        assert not [own.text for own in record.events if "coordinator" in own.text]

    play(story)
