"""Several jobs at once: who gets which nodes, who waits, and whom a failure disturbs."""

import asyncio
from collections import defaultdict

import pytest
from msgspec.structs import replace

from elastic_cp.client.api.statuses import status_of
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.jobs.coordinator import Coordinator
from elastic_cp.protocol.jobs.messages import ListNodes
from elastic_cp.protocol.load import room
from elastic_cp.protocol.storage.garbage_collection import Sweeper
from elastic_cp.tensor.layout import needs
from tests.simulation import inputs, seeds, users
from tests.simulation.checkers import Violation
from tests.simulation.scenarios import finished, followers, play, request, training, written
from tests.simulation.world import World

ENDLESS = 10**6
LARGE = {"grid": (8, 1, 1), "exchanges": ENDLESS}


def shared(machines, *limits):
    """Every job has the same input, so in this world the grid `LARGE` is what makes one large."""

    def make_test(story):
        def test():
            world = World(0, machines)
            world.rows_a_node = allocation.ROWS_A_NODE
            world.limits += [(allocation.Claim, "rows", property(rows_by_grid)), *limits]
            play(story, world)

        return test

    return make_test


def rows_by_grid(claim, rows=allocation.Claim.rows.fget):
    return rows(claim) * (10**7 if claim.record.spec and claim.record.spec.grid == LARGE["grid"] else 1)


async def cancel_all(world):
    for job in world.records:
        await world.control.cancel(job)


def machines(world, job):
    return set(world.records[job].machines)


async def queued(world, **options):
    job = await users.submit(world, **options)
    await asyncio.sleep(10)
    assert world.records[job].state == "queued"
    return job


@shared(10)
async def test_a_small_job_runs_beside_a_large_one_and_a_large_one_waits(world):
    large = await training(world, **LARGE)
    epoch, waiting = world.records[large].epoch, [await queued(world, **LARGE) for _ in range(2)]
    small = await finished(world, await users.submit(world), within_s=15)
    assert (len(machines(world, large)), len(small.machines), world.records[large].epoch) == (10, 4, epoch)
    statuses = [await status_of(world.control, world.records[job]) for job in (large, *waiting, small.id)]
    assert [(each.queue_place, len(each.machines)) for each in statuses] == [
        (None, 10),
        (1, 0),
        (2, 0),
        (None, 0),
    ]
    await world.control.cancel(large)
    await users.until(world, lambda: world.records[waiting[0]].version, within_s=15)
    assert (len(machines(world, waiting[0])), world.records[waiting[1]].state) == (10, "queued")
    await cancel_all(world)


@shared(25)
async def test_a_large_job_leaves_room_for_the_leader_and_the_small_ones_that_are_there(world):
    small = await training(world, exchanges=ENDLESS)
    large = await training(world, **LARGE)
    assert len(machines(world, large)) == 25 - 2 * 4 and not machines(world, large) & machines(world, small)
    assert world.leader.machine not in machines(world, large) | machines(world, small)
    await cancel_all(world)


@shared(25)
async def test_a_large_job_leaves_no_room_for_jobs_that_have_ended(world):
    async def machines_after(jobs):
        for job in [await training(world) for _ in range(jobs)]:
            await finished(world, job)
        large = await training(world, **LARGE)
        await world.control.cancel(large)
        return len(machines(world, large))

    assert [await machines_after(jobs) for jobs in (1, 2)] == [25, 25]


@shared(12)
async def test_jobs_double_up_before_they_use_a_ledger_host(world):
    hosts = followers(world)[:3]
    for place in hosts:
        place.on_ledger_host = True
        place.kill()
        place.start()
    await asyncio.sleep(5)
    jobs = [await training(world, exchanges=ENDLESS) for _ in range(4)]
    used = set().union(*(machines(world, job) for job in jobs))
    assert len(used) == 8 and used.isdisjoint(place.machine for place in (world.leader, *hosts))
    await cancel_all(world)


@shared(9)
async def test_a_failure_disturbs_only_the_jobs_on_that_machine(world):
    hit, spared = [await training(world, exchanges=80) for _ in range(2)]
    before, had = dict(world.records), machines(world, hit)
    assert not had & machines(world, spared)
    victim = world.on(min(had))[0]
    victim.lose_power()
    records = [await finished(world, job) for job in (hit, spared)]
    assert [record.epoch > before[record.id].epoch for record in records] == [True, False]
    assert not any(event.kind == "failure" for event in records[1].events)
    assert had - machines(world, hit) == {victim.machine}
    victim.start()


@shared(9)
async def test_a_new_leader_leaves_each_job_on_its_machines(world):
    jobs = [await training(world, exchanges=80) for _ in range(2)]
    had, leader = [machines(world, job) for job in jobs], world.leader
    leader.kill()
    assert [set((await finished(world, job)).machines) for job in jobs] == had
    leader.start()


@shared(8)
async def test_a_file_on_one_machine_is_read_there(world):
    world.input_holders = [["m6"]] * inputs.FILE_COUNT
    record = await finished(world, await users.submit(world))
    assert "m6" in record.machines and len(record.machines) == 5


@shared(10)
async def test_a_machine_that_only_reads_for_a_job_keeps_none_of_its_files(world):
    world.input_holders = [[f"m{index}"] for index in range(6, 6 + inputs.FILE_COUNT)]
    record = await finished(world, await users.submit(world))
    replica_holders = {file.place.id for files in world.written.values() for file in files}
    assert len(record.machines) > len(record.workers) and replica_holders == set(record.workers)


@shared(14, *seeds.SMALL_TEAMS)
async def test_the_ranks_of_a_tiny_job_are_searched_side_by_side(world):
    searching = defaultdict(set)
    world.watchers.append(
        lambda seen: request("RunTrial")(seen) and searching[seen.detail.request.rank].add(seen.place)
    )
    await finished(world, await users.submit(world, ranks=3))
    assert [len(team) for team in searching.values()] == [2, 2, 2] and len(
        set().union(*searching.values())
    ) == 6


@shared(4)
async def test_a_node_works_for_three_small_jobs_at_most(world):
    first, *_ = [await training(world, exchanges=ENDLESS) for _ in range(3)]
    fourth = await queued(world)
    await world.control.cancel(first)
    await finished(world, fourth, within_s=15)
    await cancel_all(world)


def nodes_that_sum(world):
    seen_at = []
    world.watchers.append(lambda seen: request("SumBy")(seen) and seen_at.append(seen.place.machine))
    return seen_at


@shared(10)
async def test_a_sum_takes_idle_nodes_and_no_other_failure_disturbs_it(world):
    job, summing = await training(world, exchanges=ENDLESS), nodes_that_sum(world)
    world.wires.delays.append(lambda flight: flight.kind == "SumBy" and 3.0)
    margin = asyncio.ensure_future(users.check_margin(world))
    await asyncio.sleep(1)
    busy = machines(world, job)
    (victim,) = world.on(min(busy))
    victim.kill()
    await margin
    assert len(summing) == len(set(summing) - busy) == 4
    victim.start()
    await cancel_all(world)


@pytest.mark.parametrize("client_dies", [False, True])
def test_a_large_sum_and_large_jobs_wait_for_each_other(client_dies, monkeypatch):
    async def story(world):
        ahead, summing = await training(world, exchanges=ENDLESS), nodes_that_sum(world)
        margin = asyncio.ensure_future(users.check_margin(world))
        await asyncio.sleep(1)
        behind = await queued(world)
        assert not summing and (await status_of(world.control, world.records[behind])).queue_place == 2
        if client_dies:
            monkeypatch.setattr(world.control, "ask_leader", lambda *_: asyncio.Future())
            await asyncio.sleep(1)
            monkeypatch.undo()
        await world.control.cancel(ahead)
        await world.when(written(lambda record: record.id == behind and record.workers))
        assert bool(summing) != client_dies
        await finished(world, behind)
        margin.cancel()

    play(story, World(0))


def let_jobs_need(monkeypatch, *parts):
    """Of a node's memory if the job has four workers, by the order of submission."""
    real = room.memory_shortage

    def shortage(view, by_block):
        wanted = parts[view.spec.settings.seed - 1] * 1e12 * 4 / len(view.workers)
        monkeypatch.setattr(needs, "host_bytes", lambda *_: int(wanted))
        return real(view, by_block)

    monkeypatch.setattr(room, "memory_shortage", shortage)


def test_a_job_waits_for_memory_and_no_later_one_takes_it_first(monkeypatch):
    let_jobs_need(monkeypatch, 0.5, 0.8, 0.3)

    async def story(world):
        first = await training(world, exchanges=ENDLESS)
        epoch = world.records[first].epoch
        hungry, modest = await queued(world, exchanges=ENDLESS), await queued(world)
        assert world.records[first].epoch == epoch
        await world.control.cancel(first)
        await users.until(world, lambda: world.records[hungry].version, within_s=15)
        assert world.records[modest].state == "queued"
        await world.control.cancel(hungry)

    shared(4)(story)()


def test_a_job_that_does_not_fit_on_its_share_gets_more(monkeypatch):
    let_jobs_need(monkeypatch, 1.5)

    async def story(world):
        record = await finished(world, await users.submit(world))
        assert len(record.machines) == 8 and not any(event.kind == "failure" for event in record.events)

    shared(8)(story)()


def test_the_checkers_catch_a_node_that_sweeps_one_job_as_if_it_were_another(plant):
    have_loaded = False

    @plant(Sweeper, "_sweep")
    async def all_like_the_last(sweep, sweeper, found):
        last = max(found.values(), key=lambda each: each.before, default=None)
        await sweep(
            sweeper, dict.fromkeys(sweeper._in_memory, last) | found if have_loaded and last else found
        )

    async def story(world, jobs):
        """While a job loads, the bug may instead sweep files before their commit, which is another breach."""
        nonlocal have_loaded
        have_loaded = False
        for _ in range(jobs):
            await training(world, exchanges=30)
        have_loaded = True

    shared(4)(lambda world: story(world, 1))()
    with pytest.raises(Violation, match=r"P1: .* deletes"):
        shared(4)(lambda world: story(world, 2))()


@pytest.mark.parametrize("first", range(0, 120, 20))
def test_random_faults_break_no_promise_of_any_job(first):
    most_at_once = 0
    for seed in range(seeds.CROWDED_FROM + first, seeds.CROWDED_FROM + first + 20):
        world = seeds.make_world(seed)
        world.run(seeds.story)
        most_at_once = max(most_at_once, world.checker.most_at_once)
    assert most_at_once >= 3


@shared(4)
async def test_a_new_leader_lists_no_nodes_before_it_knows_them_all(world):
    """A sum would leave out the files of the others."""
    await asyncio.sleep(2)
    old, world.ledger.latency_s = world.leader, 0.3
    old.kill()
    while world.leader in (None, old) or not world.leader.node._election.leader:
        await asyncio.sleep(0.001)
    address = world.leader.node._host.me.address
    assert len(await world.control.network.call(address, ListNodes())) == 4
    world.ledger.latency_s = 0.005
    old.start()


def test_a_new_leader_that_read_a_job_as_queued_shows_that_its_epoch_ended(plant):
    """The last leader may start it between that reading and the first write."""

    @plant(Coordinator, "__init__")
    def too_early(init, coordinator, cluster, record):
        init(coordinator, cluster, replace(record, state="queued"))

    async def story(world):
        job, leader = await training(world), world.leader
        term = world.records[job].term
        leader.kill()
        await world.when(written(lambda record: record.term > term))
        assert world.records[job].state == "stalled"
        leader.start()

    shared(4)(story)()
