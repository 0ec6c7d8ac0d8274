"""What lets a fit end as machines go. See journal/bugs/a-fit-has-no-end-under-frequent-kills.md."""

import asyncio
from unittest import mock

import pytest

from elastic_cp.protocol.assignment import range_assignment
from elastic_cp.protocol.load import grid_choice
from elastic_cp.protocol.load.labeller import Labeller
from elastic_cp.protocol.train import versions
from elastic_cp.protocol.train.steps import Steps
from tests.simulation import counting, test_datasets, users
from tests.simulation.scenarios import finished, followers, holders, play, request, training
from tests.simulation.test_loading import requests
from tests.simulation.test_own_share import as_if_many
from tests.simulation.test_range_assignment import play_reassigning
from tests.simulation.test_stragglers import play_measured
from tests.simulation.world import World


@pytest.mark.parametrize("seed", range(2))
def test_a_new_leader_replaces_a_running_fits_copies_at_once(seed):
    async def story(world):
        job = await training(world, exchanges=200)
        await users.until(world, lambda: world.records[job].layout.loaded)
        for number, lost in enumerate([followers(world)[0], world.leader]):
            lost.lose_power()
            world.add_place(f"new{number}").start()
            await asyncio.sleep(2.6)
        layout = world.records[job].layout
        for name in (*layout.blocks.saved(), *layout.dictionaries.saved()):
            assert sum(place.powered for place in holders(world, name)) >= 3
        await world.control.cancel(job)
        for place in world.places:
            place.start()

    play(story, World(seed, 7))


def test_a_small_cluster_shares_a_lost_block_out_at_once():
    """A second block on one node would halve the pace of every step."""

    async def story(world, assignments):
        job = await training(world, exchanges=12, period_ms=500)
        await users.until(world, lambda: world.records[job].layout.loaded)
        epoch = world.records[job].epoch
        followers(world)[0].kill()
        assert (await finished(world, job)).epoch == epoch + 1
        assert list(assignments) == [(job, epoch + 1)]

    play_reassigning(story)


@pytest.mark.parametrize("fault", ["a loss before the first step", "a slow machine"])
def test_a_large_cluster_does_not_wait_for_an_assignment_to_spare_one_node_a_second_block(fault, monkeypatch):
    async def story(world, assignments):
        job, victim = await users.submit(world, exchanges=30, period_ms=300), followers(world)[0]
        works = requests(world, "Work")
        if fault == "a slow machine":
            await world.when(request("Ready"), lambda _: setattr(victim, "slowness", 8))
        else:
            await world.when(request("Serve"), lambda _: victim.kill())
        epoch = world.records[job].epoch
        await users.until(world, lambda: any(each.request.epoch.number > epoch for each in works))
        assert not assignments
        await finished(world, job)

    monkeypatch.setattr(range_assignment, "FEW_SLICES", 0.4)
    play_reassigning(story)


def test_a_nodes_blocks_add_their_counts_up_before_an_heir_gets_them():
    async def story(world):
        job = await training(world, grid=(8, 1, 1), exchanges=20)
        await users.until(world, lambda: world.records[job].layout.loaded)
        sums = requests(world, "AddCounts")
        followers(world)[0].kill()
        await finished(world, job)
        assert 0 < sum(each.caller.place is not each.callee for each in sums) <= 3

    play(story, World(0, 4))


@pytest.mark.parametrize(
    ("residual", "moves", "exchanges", "slow_after_s"),
    [(1.0, False, 7, 2), (1.0, False, 9, 1), (1000.0, True, 7, 1), (1000.0, True, 9, 1)],
)
def test_a_slow_machine_keeps_its_work_if_the_fit_ends_sooner_than_a_move_would(
    residual, moves, exchanges, slow_after_s, monkeypatch
):
    async def story(world, _):
        job = await training(world, exchanges=exchanges, period_ms=600, method="sync")
        slow = followers(world)[0]
        await asyncio.sleep(slow_after_s)
        slow.slowness = 3
        record = await finished(world, job)
        assert slow.machine in world.roster.slow
        assert any("since m0 runs at" in event.text for event in record.events) == moves

    monkeypatch.setattr(counting.Controller, "status", lambda _: {"residual": residual, "pass_seconds": 0.6})
    play_reassigning(story)


def test_among_many_nodes_a_loss_in_the_last_refit_costs_the_others_no_copies_or_sums(monkeypatch):
    async def story(world):
        job, lost = await users.submit(world, grid=(8, 1, 1), exchanges=4), followers(world)[:3]
        await world.when(request("StageAndRead", at=lost[0]))
        await users.until(world, lambda: refits)
        for place in lost:
            place.kill()
        needless = [requests(world, kind) for kind in ("BackUp", "AddCounts")]
        await finished(world, job)
        assert not any(needless)
        assert sum(epoch > 1 for epoch in ends) <= 3, "the late blocks' refits took a step each"

    def noting(steps, blocks, decision, seal=Steps._seal, **how):
        seal(steps, blocks, decision, **how)
        refits.extend([True] * decision.plan.final)
        ends.extend([steps._view.epoch.number] * how["final"])

    refits, ends, world = [], [], World(0, 8)
    world.limits += [(grid_choice, "FEW_NODES", 4), (versions, "FIRST_SAVE_AFTER_S", 1000.0)]
    monkeypatch.setattr(Steps, "_seal", noting)
    play(story, world)


async def lose_another_before_a_block_is_rebuilt(world, job):
    """Returns the number of epochs that followed."""
    await world.when(request("RunTrial"))
    (first := followers(world)[0]).kill()

    async def kill_another(labeller, order, rebuild=Labeller.rebuild):
        if not second:
            heir = world.place(labeller._session.host.me.id)
            second.append(next(place for place in followers(world) if place not in (first, heir)))
            epochs.append(order.epoch.number)
            world.scheduler.after(0.01, second[0].kill)
            await asyncio.sleep(30)
        await rebuild(labeller, order)

    second, epochs = [], []
    with mock.patch.object(Labeller, "rebuild", kill_another):
        record = await finished(world, job)
    assert not [event.text for event in record.events if event.kind == "failure" and "lost" not in event.text]
    for place in (first, *second):
        place.start()
    return record.epoch - epochs[0]


def test_a_block_whose_rows_have_been_read_again_is_built_in_the_next_epoch():
    async def story(world):
        await lose_another_before_a_block_is_rebuilt(world, await users.submit(world, grid=(6, 1, 1)))

    play(story, World(0, 6))


def test_a_datasets_lost_blocks_are_all_opened_in_one_epoch():
    async def story(world, taps):
        assert await lose_another_before_a_block_is_rebuilt(world, await taps.fit()) == 1

    test_datasets.play(story, as_if_many(World(0, 8), nodes_a_spare=64))


def test_a_machine_that_is_too_slow_to_end_its_trial_is_named_during_the_load():
    async def story(world):
        slow = followers(world)[0]
        world.wires.delays.append(lambda flight: flight.callee is slow and flight.kind == "GetSpeed" and 60.0)
        world.mounts.delay_s.update({place.machine: 8.0 for place in world.places})
        job = await users.submit(world, exchanges=2)
        await users.until(world, lambda: slow.machine in world.roster.slow, 7)
        world.mounts.delay_s.clear()
        await finished(world, job)

    play_measured(story, machines=6)
