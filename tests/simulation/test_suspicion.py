"""On a large cluster a failure is noticed soon, and load is not taken for one."""

import asyncio
from collections import defaultdict

import pytest

from elastic_cp.client.api.statuses import status_of
from elastic_cp.protocol.jobs.leader import Leader
from elastic_cp.protocol.nodes import membership
from elastic_cp.protocol.storage.messages import Scrub
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, request, role, scenario, training, written
from tests.simulation.world import World

MACHINES = 40


@pytest.fixture(autouse=True)
def _timing_of_512_nodes(monkeypatch):
    monkeypatch.setattr(membership.Membership, "patience_s", 8.0)


async def long_job(world):
    job = await training(world, exchanges=1000, grid=(8, 1, 1))
    await asyncio.sleep(2 + world.random("phase").random())
    return job


def failures(world, job):
    return [event.text for event in world.records[job].events if event.kind == "failure"]


async def seconds_until(world, condition):
    began = world.now
    await asyncio.wait_for(world.when(written(condition)), 60)
    return world.now - began


async def heard(world, place):
    await world.when(
        lambda seen: (
            seen.what == "reply"
            and (seen.name, place) in (("Heartbeat", seen.detail.caller.place), ("Rouse", seen.place))
        )
    )


def plain_followers(world):
    return [place for place in followers(world) if not place.node._following.pulse.successor]


@scenario(machines=MACHINES)
async def test_survivors_step_again_within_2_and_a_half_seconds_of_an_owners_pause(world):
    job, paused = await long_job(world), await role(world, "owner")
    before, began, resume = world.records[job], world.now, paused.pause()
    await world.when(lambda seen: request("Stage")(seen) and seen.detail.request.epoch.number > before.epoch)
    assert world.now - began < 2.5 + 0.3  # With a period and a refit.
    assert [paused.id in text and "shard" in text for text in failures(world, job)] == [True]
    await world.control.cancel(job)
    resume()


async def freeze_a_node_for_2_seconds_of_a_load(world):
    await asyncio.sleep(3)
    world.when(request("Prepare"), lambda _: world.scheduler.after(2.2, plain_followers(world)[0].pause()))
    job = await users.submit(world, exchanges=2, grid=(8, 1, 1))
    assert not failures(world, (await finished(world, job)).id), "the input was read again"


@scenario(machines=MACHINES)
async def test_a_load_waits_longer_for_a_silent_node(world):
    await freeze_a_node_for_2_seconds_of_a_load(world)


def test_a_leader_that_spares_a_node_in_a_load(plant):
    plant(Leader, "_can_spare")(lambda *_: True)
    with pytest.raises(AssertionError, match="read again"):
        play(freeze_a_node_for_2_seconds_of_a_load, World(0, MACHINES))


@scenario(machines=4, one_host=True)
async def test_status_shows_a_stall_in_the_search_while_the_coordinator_cannot_write_it(world):
    job = await users.submit(world, period_ms=5000)
    await world.when(written(lambda record: record.state == "running"))
    resume = (paused := followers(world)[0]).pause()
    world.ledger.stranded.extend(world.places)
    await asyncio.sleep(3.5)
    assert paused.id in (await status_of(world.control, world.records[job])).reason
    world.ledger.stranded.clear()
    resume()


@scenario(machines=12, nodes_a_machine=3)
async def test_the_nodes_of_a_paused_machine_are_given_up_together(world):
    job = await long_job(world)
    far = next(each.machine for each in followers(world) if each.machine != world.leader.machine)
    epoch, resumes = world.records[job].epoch, [place.pause() for place in world.on(far)]
    assert await seconds_until(world, lambda new: new.epoch > epoch and new.state == "running") < 4
    await world.control.cancel(job)
    for resume in resumes:
        resume()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("fault", "limit_s"), [("kill", 1.0), ("lose_power", 4.5)])
def test_a_lost_coordinator_is_replaced_and_the_job_runs_again(fault, limit_s, seed):
    async def story(world):
        job, lost = await long_job(world), world.leader
        epoch = world.records[job].epoch
        getattr(lost, fault)()
        assert await seconds_until(world, lambda new: new.epoch > epoch and new.state == "running") < limit_s
        await world.control.cancel(job)
        lost.start()

    play(story, World(seed, MACHINES))


@scenario(machines=MACHINES)
async def test_a_client_that_finds_no_leader_does_not_call_every_node(world):
    job, lost, called = await long_job(world), world.leader, set()
    world.watchers.append(lambda seen: request("Probe")(seen) and called.add(seen.place))
    world.ledger.stranded.extend(world.places)  # So that no other node takes the lease.
    lost.kill()
    assert (await status_of(world.control, world.records[job])).reason == "no answer from the coordinator"
    assert len(called) <= 3
    world.ledger.stranded.clear()
    await world.control.cancel(job)
    lost.start()


@scenario(machines=MACHINES)
async def test_heartbeats_that_queue_up_before_the_leader_are_no_stall(world):
    job, late = await long_job(world), set(plain_followers(world)[::3])
    until = world.now + 5
    world.wires.delays.append(
        lambda flight: (
            flight.kind == "Heartbeat" and flight.caller.place in late and max(0, until - world.now)
        )
    )
    while world.now < until + 2:
        assert (await status_of(world.control, world.records[job])).state == "running"
        await asyncio.sleep(0.2)
    assert not failures(world, job)
    await world.control.cancel(job)


@scenario(machines=MACHINES)
async def test_a_leader_that_stands_still_for_a_moment_blames_nobody(world):
    job = await long_job(world)
    world.scheduler.after(2.2, world.leader.pause())
    for _ in range(20):
        assert (await status_of(world.control, world.records[job])).state == "running"
        await asyncio.sleep(0.1)
    assert not failures(world, job)
    await world.control.cancel(job)


@scenario(machines=MACHINES)
async def test_a_silence_that_proved_harmless_buys_the_next_more_time(world):
    world.leader.node._election.leader._members._can_spare = lambda _: False  # As in a load.
    job, (one, other, *_) = await long_job(world), plain_followers(world)
    epoch = world.records[job].epoch
    for place, seconds in ((one, 2.3), (other, 3.3)):
        await heard(world, place)
        world.scheduler.after(seconds + (place is one) * 0.4, place.pause())
        await asyncio.sleep(5)
    assert world.records[job].epoch == epoch
    await world.control.cancel(job)


@pytest.mark.parametrize(("first_s", "survives"), [(0.0, False), (1.7, True)])
def test_a_harmless_silence_also_lengthens_the_short_wait_of_training(first_s, survives):
    """The first is timed by the leader's clock, which moves in ticks, and may take 1.7 s for 1.5."""

    async def story(world):
        job, (one, other, *_) = await long_job(world), plain_followers(world)
        assert {one.id, other.id} <= set(world.records[job].workers)
        epoch, members = world.records[job].epoch, world.leader.node._election.leader._members
        await heard(world, one)
        resume = one.pause()
        while first_s and one.id not in {each.id for each in members.silent_for(first_s)}:
            await asyncio.sleep(0.01)
        resume()
        await asyncio.sleep(5 - first_s)
        await heard(world, other)
        world.scheduler.after(2.4, other.pause())
        await asyncio.sleep(5)
        assert (world.records[job].epoch == epoch) == survives
        await world.control.cancel(job)

    play(story, World(0, MACHINES))


@pytest.mark.parametrize("count", [1, 12, 30])
def test_a_stall_shows_within_5_seconds_however_many_fall_silent_and_its_reason_stays(count):
    async def story(world):
        job, silent = await long_job(world), plain_followers(world)[:count]
        for number, place in enumerate(silent):
            world.scheduler.after(number / count, place.lose_power)
        assert await seconds_until(world, lambda record: record.state == "stalled") < 5
        await asyncio.sleep(3)
        assert sum("no answer" in text for text in failures(world, job)) <= 1
        named = world.records[job].reason or failures(world, job)[0]
        assert not any(place.id in named.replace(",", " ").split() for place in world.places if place.powered)
        await world.control.cancel(job)
        for place in silent:
            place.start()

    play(story, World(0, MACHINES))


@scenario(machines=MACHINES)
async def test_a_node_that_is_cut_off_from_the_leader_alone_shows_within_5_seconds(world):
    """One that speaks to the root. The others do not need the leader."""
    job = await long_job(world)
    far = next(place for place in followers(world) if place.node._following.pulse.successor)
    mend = world.wires.cut([far], [world.leader])
    assert await seconds_until(world, lambda record: record.state == "stalled") < 5
    assert far.id in world.records[job].reason
    await world.control.cancel(job)
    mend()


@scenario(machines=MACHINES)
async def test_a_lower_node_that_is_cut_off_from_the_leader_alone_holds_nothing_up(world):
    job = await long_job(world)
    epoch, mend = world.records[job].epoch, world.wires.cut(plain_followers(world)[:1], [world.leader])
    for _ in range(3):
        version = world.records[job].version
        assert await seconds_until(world, lambda record, seen=version: record.version > seen) < 5
    assert world.records[job].epoch == epoch and not failures(world, job)
    await world.control.cancel(job)
    mend()


@scenario()
async def test_a_peer_counts_as_unreachable_only_until_a_repeat_gets_through(world):
    """Even if that repeat then waits long for its answer."""
    caller, callee, _ = followers(world)
    callee.node._handlers[Scrub] = lambda _: asyncio.sleep(10)
    mend, peers = world.wires.cut([caller], [callee]), caller.node._peers
    call = caller.process.create_task(peers.insist(callee.member.address, Scrub({})))
    await users.until(world, peers.unreachable)
    mend()
    await users.until(world, lambda: not peers.unreachable(), within_s=1)
    assert not call.done()
    await users.until(world, call.done)


@scenario(machines=MACHINES)
async def test_an_outage_of_the_ledger_costs_no_heartbeat(world):
    job = await long_job(world)
    epoch, world.ledger.timeout_chance = world.records[job].epoch, 1.0
    await asyncio.sleep(40)
    assert len(world.leader.node._election.leader._members.alive()) == MACHINES
    assert world.records[job].epoch == epoch
    world.ledger.timeout_chance = 0.0
    await world.control.cancel(job)


@pytest.mark.parametrize("away_s", [0, 30])
def test_joining_costs_the_ledger_a_few_cheap_reads_a_node_and_only_a_few_nodes_write(away_s):
    world, asked = World(0, 200), defaultdict(list)
    ask = world.ledger.request

    def counted(place, answer, operation, *arguments):
        if not world.ledger.timeout_chance:
            asked[operation.__name__].append(place)
        return ask(place, answer, operation, *arguments)

    async def story(world):
        for _ in ("founding", "after a power cut"):
            await asyncio.sleep(away_s)
            world.ledger.timeout_chance = 0.0
            asked.clear()
            await users.until(world, lambda: has_assembled(world), within_s=12)
            assert len(asked["peek"]) <= 3 * len(world.places)
            assert len({*asked["read"], *asked["swap"]}) <= 5
            for place in world.places:
                place.lose_power()
            world.ledger.timeout_chance = float(away_s > 0)
            start_all(world)

    def start_all(world):
        for place in world.places:
            place.kill()
            world.scheduler.after(world.random(f"boot {place}").random(), place.start)

    async def whole(world):
        start_all(world)
        await story(world)

    world.ledger.request, world.ledger.timeout_chance = counted, float(away_s > 0)
    world.run(whole)


def has_assembled(world):
    return all(place.member == world.roster.members.get(place.id) and place.process for place in world.places)
