"""A slow machine is measured and named, and jobs go on without it."""

import asyncio

import pytest

from elastic_cp.protocol.epochs.stragglers import TRIAL_S
from elastic_cp.protocol.jobs.messages import GetOverview
from elastic_cp.protocol.load import shuffler
from elastic_cp.tensor.scatter.placed import Placed
from tests.simulation import inputs, users
from tests.simulation.scenarios import finished, followers, play, request, training
from tests.simulation.test_checkers import assert_caught_by_both
from tests.simulation.world import World


def play_measured(story, seed=0, machines=4, nodes_a_machine=1, width=None):
    world = World(seed, machines, nodes_a_machine, width=width)
    world.measures_speeds = True
    world.limits.append((shuffler, "SPLIT_ROWS", 1))
    play(story, world)


def slow_down(world, machine, slowness=20):
    for place in world.on(machine):
        place.slowness = slowness
    return machine


def machines_at_work(world, record):
    return {world.place(node).machine for node in record.workers}


@pytest.mark.parametrize(("is_leader", "width"), [(False, None), (True, None), (True, 3)])
def test_a_job_leaves_a_machine_that_turns_slow_in_training(is_leader, width):
    async def story(world):
        job = await training(world, exchanges=40, method="sync", grid=(6, 1, 1))
        slow = slow_down(world, (world.leader if is_leader else followers(world)[0]).machine)
        record = await finished(world, job, 25)  # At that machine's pace it would take 200 s.
        assert f"moving work to other nodes, since {slow} runs at 5% of the others' speed" in [
            event.text for event in record.events
        ]
        assert not [event.text for event in record.events if event.kind == "failure"]
        assert slow not in {world.leader.machine, *machines_at_work(world, record)}
        assert any(slow in note for note in (await world.control.ask_leader(GetOverview())).troubles)

    play_measured(story, machines=6, width=width)


def test_later_jobs_and_leaders_avoid_it_until_it_has_recovered():
    async def story(world):
        slow = slow_down(world, followers(world)[0].machine)
        await finished(world, await users.submit(world))
        (leader := world.leader).kill()
        leader.start()
        listed = world.when(request("ListInputs", at=world.on(slow)[0]))
        record = await finished(world, await users.submit(world))
        assert not listed.done() and slow not in machines_at_work(world, record)
        assert not any("moving work" in event.text for event in record.events)
        slow_down(world, slow, 1)
        await asyncio.sleep(10)
        await finished(world, await users.submit(world))
        assert slow in machines_at_work(world, await finished(world, await users.submit(world)))

    play_measured(story, machines=5)


def test_a_machine_at_half_the_speed_keeps_its_work():
    async def story(world):
        slow_down(world, followers(world)[0].machine, 2)
        assert (await finished(world, await users.submit(world))).epoch == 1

    play_measured(story)


def test_a_machine_that_is_held_up_in_one_trial_keeps_its_work():
    async def story(world):
        job, place = await training(world, exchanges=40), followers(world)[0]
        spend, place.mount_slowness = place.threads.spend, 5

        def spend_and_recover(seconds):
            if seconds == TRIAL_S / place.slowness:
                place.slowness = slownesses.pop() if slownesses else 1
            spend(seconds)

        place.threads.spend, slownesses = spend_and_recover, [5]
        assert (await finished(world, job)).epoch == 1 and not slownesses

    play_measured(story)


def test_a_slow_machine_still_reads_the_input_that_it_alone_has():
    async def story(world):
        world.input_holders = [[f"m{index % 3}"] for index in range(inputs.FILE_COUNT)]
        slow = slow_down(world, "m2")
        for _ in range(2):
            record = await finished(world, await users.submit(world, exchanges=20))
            assert slow not in machines_at_work(world, record)

    play_measured(story, machines=3, nodes_a_machine=2)


def slow_mount(kind, slowness, within_s):
    async def story(world):
        slow = followers(world)[0]
        world.when(request(kind, at=slow), lambda _: setattr(slow, "mount_slowness", slowness))
        job = await users.submit(world, grid=(4, 1, 1))
        later = {"Describe": "SurveyPiece", "SurveyPiece": "Shuffle", "Shuffle": "CountLabels"}[kind]
        await asyncio.wait_for(world.when(request(later)), within_s)
        assert slow.mount_slowness == slowness
        slow.mount_slowness = 1
        assert (await finished(world, job)).epoch == 1 + (kind == "Shuffle") and not world.roster.slow

    return story


@pytest.mark.parametrize("kind", ["Describe", "SurveyPiece", "Shuffle"])
def test_a_late_read_on_a_slow_mount_is_also_made_elsewhere(kind):
    play_measured(slow_mount(kind, slowness=1000, within_s=3))


def two_readers_of_one_piece(seed):
    """The first has sent some of its rows when its mount turns slow."""
    starts = []

    def note(seen):
        if request("Shuffle")(seen):
            starts.extend(order.start for order in seen.detail.request.orders)

    def leaves_rows(seen):
        return request("Deliver")(seen) and seen.detail.request.parcels[0].stretches[-1].unsent is None

    async def story(world):
        world.watchers.append(note)
        world.when(leaves_rows, lambda seen: setattr(seen.detail.caller.place, "mount_slowness", 400))
        await finished(world, await users.submit(world, grid=(4, 1, 1)))
        assert any(starts)

    play_measured(story, seed)


@pytest.mark.parametrize("seed", range(4))
def test_two_readers_of_one_piece_count_its_rows_once(seed):
    two_readers_of_one_piece(seed)


def test_a_second_reader_that_sends_the_first_ones_rows_again_is_caught(plant):
    plant(Placed, "only")(lambda _, placed, wanted: placed)
    assert_caught_by_both(plant, lambda: list(map(two_readers_of_one_piece, range(4))))


@pytest.mark.parametrize("after_s", [0.62, 0.74, 0.86])
def test_a_paused_worker_shows_as_a_stall_also_if_it_first_fails_a_trial(after_s):
    async def story(world):
        job = await training(world, exchanges=20)
        await asyncio.sleep(after_s)
        resume = followers(world)[0].pause()
        await users.until(world, lambda: any(e.kind == "failure" for e in world.records[job].events), 3.5)
        resume()

    play_measured(story, seed=2, machines=5)


@pytest.mark.parametrize("has_own_folders", [False, True])
def test_a_job_beside_a_slow_machine_needs_one_epoch(has_own_folders):
    async def story(world):
        if has_own_folders:
            world.input_holders = [[place.machine] for place in followers(world)[:4]]
        slow = slow_down(world, followers(world)[0].machine)
        await finished(world, await users.submit(world, exchanges=20))
        assert slow in world.roster.slow
        assert (await finished(world, await users.submit(world))).epoch == 1

    play_measured(story, machines=5)
