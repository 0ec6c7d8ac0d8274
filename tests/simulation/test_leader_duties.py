"""No job's record ends a leader, ended jobs cost it next to nothing, and its handlers end with it."""

import asyncio
import errno
import logging
from collections import Counter

import pytest

from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.core.ports import Entry, Refused
from elastic_cp.protocol.jobs import coordinator, duties, leader, upkeep
from elastic_cp.protocol.jobs.messages import ListNodes, Look
from elastic_cp.protocol.storage import inventory
from tests.simulation import inputs, users
from tests.simulation.disk import Disk
from tests.simulation.scenarios import finished, followers, play, scenario, stalled
from tests.simulation.world import World


@pytest.fixture
def logged(monkeypatch):
    """The simulator takes a logged error for a broken promise, and these stories must cause some."""
    texts = []
    for module in (duties, leader):
        monkeypatch.setattr(module, "log", logging.Logger("silent"))
        monkeypatch.setattr(module.log, "exception", lambda text, *values: texts.append(text % values))
    return texts


def test_a_job_whose_repair_fails_is_named_and_the_leader_goes_on(plant, logged):
    broken = []

    @plant(inventory, "with_holders")
    def fail_for_one_job(original, record, mended):
        if record.id in broken and record.ended:
            raise ValueError("no room")
        return original(record, mended)

    async def story(world):
        broken.append(await users.submit(world))
        await finished(world, broken[0])
        await finished(world, await users.submit(world))
        duty = f"the repair of job {broken[0]}"
        assert await unended_jobs(world.control) == ([], [f"{duty} fails: ValueError('no room')"])
        assert (world.lease.term, logged) == (1, [f"{duty} failed"])
        broken.clear()
        await asyncio.sleep(40)
        assert await unended_jobs(world.control) == ([], [])

    play(story, World(0))


@scenario()
async def test_a_record_that_cannot_be_decoded_is_named_and_its_files_are_kept(world):
    job = (await finished(world, await users.submit(world))).id
    await asyncio.sleep(10)
    sound = world.ledger.entries[f"jobs/{job}"]
    world.ledger.entries[f"jobs/{job}"] = Entry(sound.value[:-9], sound.revision + 10**6)
    (deposed := world.leader).kill()
    deposed.start()
    await finished(world, await users.submit(world))
    (note,) = (await unended_jobs(world.control))[1]
    assert note.startswith(f"the record of job {job} cannot be read")
    world.ledger.entries[f"jobs/{job}"] = sound


def test_a_job_whose_coordinator_keeps_failing_fails(plant, logged):
    @plant(coordinator.Coordinator, "run")
    async def fail(original, self):
        raise ValueError("\udce9" * 1000)

    async def story(world):
        job = await users.submit(world)
        await users.until(world, lambda: world.records[job].state == "failed", 10)
        assert world.records[job].reason.startswith("internal error: its coordinator keeps failing")
        await world.control.delete(job)

    play(story, World(0))


@scenario()
async def test_ended_jobs_are_neither_read_nor_asked_about_one_by_one(world):
    for _ in range(3):
        await finished(world, await users.submit(world, exchanges=2))
    await asyncio.sleep(3 * upkeep.AUDIT_EVERY_S)
    asked, read, scan = Counter(), world.ledger.read, world.ledger.scan
    world.watchers.append(lambda seen: seen.what == "request" and asked.update([seen.name]))
    world.ledger.read = lambda key: asked.update([key.partition("/")[0]]) or read(key)
    world.ledger.scan = lambda prefix: asked.update(["jobs"]) or scan(prefix)
    await asyncio.sleep(upkeep.AUDIT_EVERY_S + 10)
    assert await unended_jobs(world.control) == ([], [])
    assert (asked["jobs"], asked["ListFolders"]) == (0, 0)


@scenario()
async def test_a_copy_of_an_ended_job_that_vanishes_again_and_again_is_replaced(world):
    record = await finished(world, await users.submit(world, exchanges=2))
    name = record.latest.shards.name(0)

    def having():
        return [place for place in world.places if name in place.platter.files]

    await asyncio.sleep(10)
    for _ in range(4):
        del having()[-1].platter.files[name]
        await users.until(world, lambda: len(having()) == 3, upkeep.AUDIT_EVERY_S + 10)
        await asyncio.sleep(1)


@pytest.mark.parametrize("question", [ListNodes(), Look("any")], ids=["ListNodes", "Look"])
def test_a_question_that_waits_for_a_new_leader_ends_when_that_is_deposed(question, plant):
    stuck = []

    @plant(leader.Catalog, "scan")
    async def hang(original, self, *since):
        if self._term == 2:
            stuck.append(world.leader)
            await asyncio.Future()
        await original(self, *since)

    @plant(leader.Membership, "is_waking")
    def stay_asleep(original, self, now):
        return bool(stuck) and asyncio.get_running_loop() is stuck[0].process

    async def story(world):
        (first := world.leader).kill()
        await users.until(world, lambda: stuck)
        first.start()
        asking = asyncio.ensure_future(world.control.network.call(stuck[0].member.address, question))
        await asyncio.sleep(1)
        world.ledger.stranded.append(stuck[0])
        await users.until(world, lambda: world.lease.term == 3)
        world.ledger.stranded.clear()
        with pytest.raises(Refused):
            await asyncio.wait_for(asking, 10)

    play(story, world := World(0))


@scenario()
async def test_a_machine_that_is_forgotten_while_the_leader_stands_still_stays_forgotten(world):
    await asyncio.sleep(5)
    gone, resume = followers(world)[0], world.leader.pause()
    gone.lose_power()
    world.scheduler.after(2.5, resume)
    world.wires.delays.append(lambda flight: flight.kind in ("ListNodes", "Nudge") and 100.0)
    world.control.network.silence_s = 0.1
    await world.control.forget(gone.machine)
    await asyncio.sleep(30)
    world.wires.delays.clear()
    assert gone.id not in {*world.roster.members, *(node.member.id for node in await world.control.nodes())}


@scenario(machines=5)
async def test_a_job_that_waits_is_not_blamed_for_a_node_that_runs_out_of_memory(world):
    absent, victim, *_ = followers(world)
    world.input_holders = [[absent.machine], *[[world.leader.machine]] * (inputs.FILE_COUNT - 1)]
    absent.kill()
    await stalled(world, job := await users.submit(world), f"waiting for {absent.machine}")
    for _ in range(3):
        await asyncio.sleep(3)
        victim.kill()
        victim.start(killed_for_memory=True)
    await asyncio.sleep(3)
    absent.start()
    assert not (await finished(world, job)).memory_kills


def test_a_folder_that_cannot_be_removed_keeps_no_other_jobs_files(plant):
    stuck = []

    @plant(Disk, "delete")
    async def refuse(original, self, name):
        if name in stuck:
            raise OSError(errno.EROFS, "Read-only file system")
        await original(self, name)

    async def story(world):
        jobs = [(await finished(world, await users.submit(world, exchanges=2))).id for _ in range(2)]
        stuck.append(jobs[0])
        for job in jobs:
            await world.control.delete(job)
        await asyncio.sleep(5)
        assert {name.split("/")[0] for place in world.places for name in place.platter.files} == {jobs[0]}
        stuck.clear()

    play(story, World(0))


def test_a_new_leader_lists_no_nodes_before_it_has_the_roster(plant):
    @plant(leader.Registry, "roster")
    async def slowly(original, self):
        await asyncio.sleep(3)
        return await original(self)

    async def story(world):
        await finished(world, await users.submit(world, exchanges=2))
        world.leader.kill()
        for _ in range(100):
            listed = await world.control.ask_leader(ListNodes())
            assert listed is None or len(listed) == len(world.places)
            await asyncio.sleep(0.1)

    play(story, World(0))
