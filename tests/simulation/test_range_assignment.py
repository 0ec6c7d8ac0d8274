"""Ranges of the blocks move to where they end soonest, and every slice's exchanges still count once."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.assignment import range_assignment
from elastic_cp.protocol.epochs import stragglers
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.search import stand_ins
from elastic_cp.protocol.train import live_center
from elastic_cp.protocol.train import messages as train
from elastic_cp.tensor.layout import ranges
from elastic_cp.tensor.layout.ranges import Range, size_of
from tests.simulation import inputs, users
from tests.simulation.by_slice import SLICES, reassigning
from tests.simulation.checkers import Violation
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, play, request, training, written
from tests.simulation.world import World


def play_reassigning(story, seed=0, machines=5, **options):
    """The story also gets each epoch's assignment: the number of slices by node."""
    world, assignments = reassigning(World(seed, machines, **options)), {}
    world.measures_speeds = True

    async def noting(view, assigned, hand_out=range_assignment.hand_out):
        shares = zip(view.blocks, assigned.ranges, strict=True)
        assignments[view.epoch.job, view.epoch.number] = {
            world.place(node.id): size_of(own) for node, own in shares
        }
        await hand_out(view, assigned)

    world.limits.append((range_assignment, "hand_out", noting))
    play(lambda world: story(world, assignments), world)
    return assignments


def is_even(slices):
    return sum(slices.values()) == len(SLICES) and max(slices.values()) <= len(SLICES) / len(slices) + 1


async def lose_one(world, assignments):
    job = await training(world, exchanges=40, method="sync")
    await users.until(world, lambda: world.records[job].layout.loaded)
    read_again = world.when(request("Shuffle"))
    await world.when(lambda seen: request("Apply")(seen) and seen.detail.request.unpin)
    await asyncio.sleep(0.2)
    followers(world)[0].kill()
    record = await finished(world, job)
    (assigned,) = assignments.values()
    assert len(assigned) == 4 and is_even(assigned) and not read_again.done()
    assert 0 < world.counts["refitted slices"] <= max(record.layout.layer_sizes[0])


@pytest.mark.parametrize("width", [None, 2])
def test_a_lost_block_is_shared_out_and_only_its_rows_are_refitted(width):
    play_reassigning(lose_one, width=width)


@pytest.mark.parametrize("kind", ["RunTrial", "Work"])
def test_a_block_without_a_copy_is_read_again_shared_out_and_stored(kind, monkeypatch):
    """The fit is too short to reach an assignment that is put off."""
    monkeypatch.setattr(range_assignment, "is_put_off", lambda *_: False)

    async def story(world, assignments):
        job = await users.submit(world, exchanges=20)
        await world.when(request(kind, at=followers(world)[0]), lambda seen: seen.place.kill())
        await world.when(written(lambda record: record.layout.loaded and record.version))
        read_again = world.when(request("Shuffle"))
        followers(world)[1].kill()
        await finished(world, job)
        assert [len(each) for each in assignments.values()] == [4, 3] and not read_again.done()

    play_reassigning(story)


@pytest.mark.parametrize(
    ("kind", "slowness", "role"),
    [("RunTrial", 5, None), ("Work", 5, "leads"), ("ScoreBlock", 20, "has input"), ("Work", 20, None)],
)
def test_a_slow_machine_hands_its_block_out_unless_reading_it_again_is_quicker(kind, slowness, role):
    async def story(world, assignments):
        slow = world.leader if role == "leads" else followers(world)[0]
        if role == "has input":
            world.input_holders = [[slow.machine]] + [[world.leader.machine]] * (inputs.FILE_COUNT - 1)
        job = await users.submit(world, exchanges=20, method="sync", period_ms=600)
        await world.when(request(kind), lambda _: setattr(slow, "slowness", slowness))
        read_again = world.when(request("Shuffle"))
        record = await finished(world, job, 25)
        assert not [event.text for event in record.events if event.kind == "failure"]
        *_, assigned = assignments.values()
        assert slow not in assigned and is_even(assigned)
        assert read_again.done() == (slowness == 20 and not role)

    play_reassigning(story)


@pytest.mark.parametrize("after_s", [0.0, 0.2, 0.4])
def test_a_machine_that_stands_still_for_two_seconds_keeps_its_work(after_s):
    async def story(world, _):
        job = await training(world, exchanges=20, method="sync")
        await asyncio.sleep(after_s)
        resume = followers(world)[0].pause()
        await asyncio.sleep(2.0)
        resume()
        await finished(world, job)
        assert not world.roster.slow

    assert not play_reassigning(story)


@pytest.mark.parametrize("leads", [False, True])
def test_a_starved_machine_that_was_given_up_is_tried_before_it_works_again(leads):
    async def story(world, assignments):
        job = await training(world, exchanges=80, method="sync")
        slow = world.leader if leads else followers(world)[0]
        resume = slow.pause()
        await users.until(world, lambda: assignments)
        slow.slowness = 20
        resume()
        await finished(world, job)
        assert (
            not any(slow in assigned for assigned in assignments.values())
            and slow.machine in world.roster.slow
        )

    with mock.patch.dict(stragglers.PLAINLY_LATE, {True: 100}):
        play_reassigning(story)


def test_a_search_goes_on_without_the_samples_of_a_block_that_is_away(monkeypatch):
    async def story(world, _):
        common, lost = {}, followers(world)[0]

        def note(seen):
            if request("RunTrial")(seen):
                common[seen.place] = seen.detail.request.setting.validation

        world.watchers.append(note)
        job = await users.submit(world)
        await world.when(request("GetPackedExcerpt", at=lost), lambda _: lost.kill())
        world.wires.delays.append(lambda flight: flight.kind == "Shuffle" and 2.0)
        await world.when(written(lambda record: any(each.models for each in record.searches.values())))
        rebuilt = world.when(request("Shuffle"))
        await finished(world, job)
        assert rebuilt.done() and len({cuts for place, cuts in common.items() if place is not lost}) == 1

    monkeypatch.setattr(stand_ins, "LEAST_ENTRIES", 0)
    play_reassigning(story)


@pytest.mark.parametrize("is_known", [False, True])
def test_an_export_does_not_wait_for_a_slow_holder(is_known):
    async def story(world, _):
        slow, job = followers(world)[0], await users.submit(world, exchanges=2)
        await finished(world, job)
        world.wires.delays.append(lambda flight: flight.kind == "Render" and flight.callee is slow and 2.5)
        asked = world.when(request("Render", at=slow))
        if is_known:
            slow.slowness = 5
            await finished(world, await users.submit(world))
        await asyncio.wait_for(users.export(world, job), 1)
        await asyncio.sleep(3)
        assert asked.done() != is_known

    play_reassigning(story, machines=8)


async def double(world, assignments):
    job = await training(world, exchanges=40, method="sync", period_ms=1000)
    for number in range(4, 8):
        world.add_place(f"m{number}").start()
    epoch = world.records[job].epoch
    early = world.when(lambda seen: request("GetRange")(seen) and world.records[job].epoch == epoch)
    await finished(world, job, 28)  # The first four would take over 37 s.
    assert early.done()
    (assigned,) = assignments.values()
    assert len(assigned) == 8 and is_even(assigned) and not world.counts["refitted slices"]


def test_new_machines_take_ranges_with_their_rows():
    play_reassigning(double, machines=4)


def test_a_machine_at_half_the_speed_gets_half_the_work_of_a_long_job_and_all_of_a_short_one():
    async def story(world, assignments):
        (slow := followers(world)[0]).slowness = 2.2
        await finished(world, await users.submit(world, exchanges=30, method="sync"))
        (assigned,) = assignments.values()
        assert 0 < assigned[slow] <= 4
        await finished(world, await users.submit(world, exchanges=3, method="sync"))
        assert list(assignments.values()) == [assigned]

    play_reassigning(story, machines=4)


@pytest.mark.parametrize("seed", range(12))
def test_deals_amid_random_faults(seed):
    async def story(world, _):
        draw = world.random("story")
        faults = Faults(world, "m4", subtle=seed % 3 == 0)
        method = draw.choice(("elastic", "sync"))
        job = await users.submit(world, exchanges=12, period_ms=900, method=method, ranks=1 + (seed % 5 == 4))
        await users.until(world, lambda: world.records[job].layout)
        faults.plan(draw.choice((2, 4, 8)), 12.0)
        for number in range(5, 9):
            await asyncio.sleep(draw.uniform(0, 2))
            world.add_place(f"m{number}").start()
        await asyncio.sleep(10)
        await faults.stop()

    assert play_reassigning(story, seed, width=2 if seed % 4 == 1 else None)


def test_a_slice_that_is_dealt_twice_is_caught(plant):
    @plant(ranges, "assignment")
    def bug(original, *arguments):
        (first, own), (_, (other, *_)), *_ = (assigned := original(*arguments)).items()
        return assigned | {first: (*own, Range(other.block, other.start, other.start + 1))}

    with pytest.raises(Violation, match="P2"):
        play_reassigning(lose_one)


def test_a_slice_that_is_dealt_to_nobody_is_caught(plant):
    plant(ranges, "assignment")(lambda original, sizes, *rest: original([sizes[0] - 1, *sizes[1:]], *rest))
    with pytest.raises((Violation, ValueError), match=r"zip\(\) argument 2 is shorter"):
        play_reassigning(lose_one)


def test_lost_rows_that_pass_for_fitted_are_caught(plant):
    plant(live_center, "_unfitted")(lambda *_: {})
    with pytest.raises(Violation, match="applied in part"):
        play_reassigning(lose_one)


def test_rows_that_are_fetched_from_the_wrong_place_are_caught(plant):
    plant(live_center, "KeptRange")(lambda original, part, holder, start: original(part, holder, 0))
    with pytest.raises(Violation, match="does not hold exactly the entries"):
        play_reassigning(double, machines=4)


def test_parts_that_are_saved_out_of_order_are_caught(plant):
    @plant(range_assignment, "placed")
    def bug(original, *arguments):
        for parts in (assigned := original(*arguments)).parts.values():
            parts.reverse()
        return assigned

    with pytest.raises(Violation, match="does not have each label's row once"):
        play_reassigning(lose_one)


def test_an_exchange_of_the_node_that_had_a_range_before_is_caught(plant):
    """The slow machine ends its period after the assignment, and the owners take its parts."""

    @plant(Node, "_handler_for")
    def bug(original, node, request):
        if isinstance(request, train.Stage) and (roles := node._roles.get(request.epoch.job)):
            request = replace(request, epoch=roles.session.epoch)
        return original(node, request)

    with pytest.raises(Violation, match="P2"):
        play_reassigning(late_parts)


async def late_parts(world, assignments):
    """A node is lost, and its last parts arrive while others run the same exchange on its slices."""
    job = await training(world, exchanges=10, method="sync", period_ms=4000)
    lost = followers(world)[0]
    world.wires.delays.append(
        lambda flight: flight.kind == "StageAndRead" and flight.caller.place is lost and 2.0
    )
    await world.when(lambda seen: request("Ready")(seen) and seen.detail.caller.place is lost)
    lost.kill()
    await world.when(lambda seen: request("StageAndRead")(seen) and seen.detail.caller.place is lost)
    assert assignments
    await finished(world, job)


def test_late_parts_of_the_node_that_had_a_range_before_count_for_nothing():
    play_reassigning(late_parts)


def test_an_assignment_is_given_up_for_whole_blocks_if_failures_keep_coming():
    async def story(world, assignments):
        job = await training(world, exchanges=160)
        await users.until(world, lambda: world.records[job].layout.loaded)
        followers(world)[0].kill()
        await users.until(world, lambda: assignments)
        late = world.when(lambda seen: request("Work")(seen) and seen.detail.request.is_late)
        for turn, victim in enumerate(followers(world)[1:] * 2):
            await asyncio.sleep(3)
            assert turn > 2 or not late.done()
            victim.kill()
            victim.start()
        await finished(world, job, 120)
        assert late.done()

    play_reassigning(story, machines=6)
