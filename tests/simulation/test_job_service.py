"""Clients submit to the leader and hear of changes from it, whatever becomes of the leader."""

import asyncio
import copy
import itertools
from collections import Counter

import pytest

from elastic_cp.client.api.statuses import look_at
from elastic_cp.errors import Busy
from elastic_cp.protocol.access import control
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import bounds, distance
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.jobs import catalog, job_service
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.storage import garbage_collection
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, scenario, training, written
from tests.simulation.test_full_disks import small_jobs
from tests.simulation.test_going_back import Backup, consent, outage
from tests.simulation.test_long_queue import watch
from tests.simulation.world import World


def analyst(world):
    """The world, as a client with its own connections has it."""
    own = copy.copy(world)
    own.control = Control(*world.ports(world.client), world.client.wall_clock)
    return own


def count_ledger_calls(world):
    """By whether the client made them, the operation, and the kind of its key."""
    calls, send = Counter(), world.ledger.request

    def counted(place, answer, operation, *arguments):
        key = arguments[0] if isinstance(arguments[0], str) else next(iter(arguments[0]))
        calls[place is world.client, operation.__name__, key.partition("/")[0]] += 1
        send(place, answer, operation, *arguments)

    world.ledger.request = counted
    return calls


@pytest.mark.parametrize("how", ["kill", "pause", "lose_power"])
def test_a_write_counts_once_if_the_leader_is_lost_between_its_commit_and_its_answer(how):
    async def story(world):
        async def outlasts_the_leader(write, condition):
            leader = world.leader
            world.when(written(condition), lambda _: getattr(leader, how)())
            outcome = await write
            leader.process.resume() if how == "pause" else leader.start()
            await asyncio.sleep(10)
            return outcome

        job = await outlasts_the_leader(users.submit(world, exchanges=200), lambda record: True)
        await outlasts_the_leader(world.control.restart(job), lambda record: record.run)
        assert (list(world.records), world.records[job].run) == ([job], 1)
        await outlasts_the_leader(world.control.delete(job), lambda record: record.deleted)

    play(story, World(0))


@scenario()
async def test_two_clients_that_draw_one_id_get_a_job_each(world):
    drawn = iter(["20270115-080000-a", "20270115-080000-a", "20270115-080000-b"])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(control, "new_job_id", lambda _: next(drawn))
        jobs = {name: await users.submit(world, exchanges=2, submitter=name) for name in "ab"}
    assert {name: world.records[job].spec.submitter for name, job in jobs.items()} == {"a": "a", "b": "b"}


def test_a_crowd_is_committed_in_batches_and_leaves_the_ledger_alone_also_in_a_takeover():
    async def story(world):
        clients, calls = [analyst(world) for _ in range(40)], count_ledger_calls(world)
        commits = set()
        world.watchers.append(lambda seen: seen.name == "turn" and commits.add(world.ledger._revision))
        jobs = await every(
            users.submit(own, exchanges=2, submitter=f"u{at}") for at, own in enumerate(clients)
        )
        assert len(commits) <= 8 and [world.records[job].turn for job in world.records] == [*range(1, 41)]
        world.scheduler.after(3, (leader := world.leader).kill)
        await every(
            watch(own.control, job, lambda s: s.ended) for own, job in zip(clients, jobs, strict=True)
        )
        assert {call: count for call, count in calls.items() if call[0]} == {(True, "peek", "seat"): 40}
        leader.start()

    play(story, small_jobs(4))


def test_a_write_that_the_leader_cannot_make_shows_as_a_stall_and_ends(monkeypatch):
    async def story(world):
        job, told = await training(world, exchanges=200), []
        own, began = Control(*world.ports(world.client), on_stall=lambda _: told.append(world.now)), world.now
        monkeypatch.setattr(job_service.JobService, "_delete", lambda *_: asyncio.Future())
        await own.delete(job)
        assert told[0] - began < 5 and world.now - began < 15 and world.records[job].deleted
        monkeypatch.undo()

    play(story, World(0))


def test_past_the_bound_a_fit_is_refused_at_once_and_an_urgent_one_is_not():
    async def story(world):
        began, outcomes = (
            world.now,
            await asyncio.gather(
                *(users.submit(world, exchanges=4) for _ in range(5)), return_exceptions=True
            ),
        )
        refusals = [each for each in outcomes if isinstance(each, Busy)]
        assert (len(world.records), len(refusals)) == (3, 2) and world.now - began < 0.5
        assert refusals[0].retry_after_s >= 1 and "try again in" in str(refusals[0])
        await users.submit(world, exchanges=2, priority=True)
        await users.all_ended(world)
        await users.submit(world, exchanges=2)

    world = World(0)
    world.limits.append((bounds, "MOST_UNENDED_JOBS", 3))
    play(story, world)


@scenario()
async def test_a_deposed_leader_passes_no_old_record_for_new(world):
    job, stale, old = await training(world, exchanges=200), analyst(world), world.leader
    await look_at(stale.control, job)
    world.ledger.stranded.append(old)
    await users.until(world, lambda: world.leader is not old)
    await analyst(world).control.cancel(job)
    assert (await look_at(stale.control, job))[1].state == (await stale.control.job(job)).state == "cancelled"
    world.ledger.stranded.clear()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("has_rounds", [False, True])
def test_the_history_costs_an_idle_leader_no_listing_and_a_node_no_question(has_rounds, seed):
    """But for the leader's audit and each node's sweep, which come once a minute, whatever their phase."""

    async def story(world):
        await users.assembled(world)
        old = [JobRecord(id=f"20200101-{at:06}", submitted_at=0, spec=None) for at in range(96)]
        for at in range(0, len(old), 32):
            await world.control.registry.create_jobs(old[at : at + 32])
        earlier = [(await finished(world, await users.submit(world, exchanges=2))).id for _ in range(2)]
        await asyncio.sleep(15)
        assert sum("2020" in key for key in world.ledger.entries) == 1
        calls, asked, until = count_ledger_calls(world), [], world.now + 59

        def note(seen):
            if seen.what == "request" and any(job in repr(seen.detail.request) for job in earlier):
                asked.append((seen.detail.kind, seen.detail.caller))

        world.watchers.append(note)
        for _ in range(2):
            await finished(world, await users.submit(world, exchanges=2))
        await asyncio.sleep(until - world.now)
        listings = [key[1:] for key in calls.elements() if key[1] in ("scan", "revisions")]
        assert ("scan", "jobs") not in listings and listings.count(("revisions", "jobs")) <= has_rounds
        assert all(kind == "Sweep" and count <= has_rounds for (kind, _), count in Counter(asked).items())

    world = World(seed)
    if not has_rounds:
        world.limits += [(garbage_collection, "SWEEP_EVERY_S", 1e6), (catalog, "AUDIT_EVERY_S", 1e6)]
    play(story, world)


@scenario()
async def test_only_a_deletion_that_the_ledger_holds_takes_files_from_a_node(world):
    """Not the lack of a record, although later jobs of the same hour are made and deleted."""
    gone = (await finished(world, await users.submit(world, exchanges=2))).id
    await asyncio.sleep(10)
    with_both = dict((late := followers(world)[0]).platter.files)
    await world.control.delete(gone)
    await asyncio.sleep(5)
    backup = Backup(world)
    lost = (await finished(world, await users.submit(world, exchanges=2))).id
    await asyncio.sleep(10)
    await outage(world, 2)
    backup.restore_ledger()
    await consent(world)
    for _ in range(2):
        await world.control.delete((await finished(world, await users.submit(world, exchanges=2))).id)
    late.kill()
    late.platter.become(with_both | dict(late.platter.files))
    late.start()
    await asyncio.sleep(130)
    assert {name.partition("/")[0] for place in world.places for name in place.platter.files} == {lost}
    await world.control.delete(lost)


@pytest.mark.parametrize("trip_s", [0.002, 0.3, 1.2])
@pytest.mark.parametrize("job_is", ["queued", "running"])
@pytest.mark.parametrize("silent", ["leader", "ledger"])
def test_a_distant_client_sees_no_false_stall_and_a_true_one_in_5_s_and_two_round_trips(
    silent, job_is, trip_s
):
    async def story(world):
        job = await training(world, exchanges=600)
        job = await users.submit(world) if job_is == "queued" else job
        send, far = world.ledger.request, analyst(world).control
        world.wires.delays.append(lambda flight: flight.caller.place is world.client and trip_s / 2)
        world.ledger.request = lambda place, *asked: world.scheduler.after(
            trip_s * (place is world.client), send, place, *asked
        )
        distance.measure(asyncio.get_running_loop())
        distance.note_answer(trip_s)

        async def strike(delay_s):
            await asyncio.sleep(10 + delay_s)
            world.ledger.stranded += [*world.places, world.client]
            struck.extend([world.now, world.leader.pause() if silent == "leader" else lambda: None])
            await asyncio.Future()

        for delay_s in (0.0, 0.4, 0.8, 1.2):
            struck = []
            await first(watch(far, job, lambda status: status.state == "stalled"), strike(delay_s))
            assert struck and world.now - struck[0] < 5 + 2 * trip_s
            world.ledger.stranded.clear()
            struck[1]()
            await asyncio.sleep(15)
        await world.control.delete(*world.records)

    play(story, World(0))


@pytest.mark.parametrize("seed", range(6))
def test_each_client_sees_every_earlier_write_while_leaders_and_the_ledger_fail(seed):
    async def story(world):
        draw, accepted = world.random("crowd"), []

        async def client(own, name):
            for _ in range(3):
                accepted.append(job := await users.submit(own, exchanges=3, submitter=name))
                while not world.records[job].ended:
                    before = world.records[other := draw.choice(accepted)]
                    seen = await (
                        own.control.job(other) if draw.random() < 0.5 else look_at(own.control, other)
                    )
                    assert (seen if isinstance(seen, JobRecord) else seen[0]).serial >= before.serial
                    if draw.random() < 0.03:
                        assert (await own.control.cancel(other)).ended
                    await asyncio.sleep(draw.random())

        async def faults():
            for fault in itertools.cycle(draw.sample(["kill", "pause", "strand", "timeouts"], 4)):
                await asyncio.sleep(draw.uniform(2, 8))
                leader, resume = world.leader, lambda: None
                if fault == "timeouts":
                    world.ledger.timeout_chance = 0.2
                elif fault == "strand":
                    world.ledger.stranded.append(leader)
                else:
                    resume = leader.pause() if fault == "pause" else leader.kill() or leader.start
                try:
                    await asyncio.sleep(draw.uniform(1, 8))
                finally:
                    world.ledger.timeout_chance, world.ledger.stranded = 0.0, []
                    resume()

        await first(every(client(analyst(world), f"u{at}") for at in range(4)), faults())
        assert sorted(accepted) == sorted(world.records) and not any(
            own.run for own in world.records.values()
        )

    world = World(seed)
    world.rows_a_node = small_jobs(4).rows_a_node
    play(story, world)


@scenario()
async def test_the_leader_outlives_a_deletion_that_the_client_has_also_made_in_the_ledger(world):
    """The request is answered before the leader's scan has found the deletion."""
    job = (await finished(world, await users.submit(world, exchanges=2))).id
    leader = world.leader.node._election.leader
    async with leader._catalog._scanning:
        await world.control.ledger_registry.delete_jobs([job])
        await world.control.link.insist(m.Delete((job,), only_ended=False))
    await asyncio.sleep(10)
    assert world.leader.node._election.leader is leader
