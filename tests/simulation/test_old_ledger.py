"""A ledger host returns with an old disk, while the only other newest log is away."""

import asyncio

import pytest

from elastic_cp.cluster import resuming
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.ledger_hosts import replicate_ledger
from tests.simulation.scenarios import finished, play, training
from tests.simulation.world import World


def stop(world, *hosts):
    for host in hosts:
        host.kill()
        world.on(host.machine)[0].kill()


async def start(world, *hosts):
    """In any order, and not quite at once."""
    draw = world.random(f"starts {world.now}")
    for host in draw.sample(hosts, len(hosts)):
        host.start()
        world.on(host.machine)[0].start()
        await asyncio.sleep(draw.choice((0, 0.1, 1)))


async def go_back(world, old, newest, lagging):
    """Returns a job that converged after the backup, with all three hosts stopped."""
    job = await training(world)
    await asyncio.sleep(1.5)
    node = world.on(old.machine)[0]
    backup = (old.folder, dict(node.platter.files), node.witness.position)
    stop(world, lagging)
    await finished(world, job)
    await asyncio.sleep(2)
    stop(world, old, newest)
    old.folder, files, node.witness.position = backup
    node.platter.become(files)
    return job


def tell(story, monkeypatch, machines, seed=0):
    world = World(seed, machines)
    hosts = replicate_ledger(world, monkeypatch)
    roles = world.random("roles").sample(hosts, 3)
    play(lambda world: story(world, *roles), world)


async def old_disk(world, old, newest, lagging):
    job = await go_back(world, old, newest, lagging)
    await start(world, old, lagging)
    await asyncio.sleep(60)
    assert not world.ledger.serves
    await start(world, newest)
    assert (await world.control.job(job)).state == "converged"


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("machines", [3, 6], ids=["no witness", "witnesses"])
def test_the_ledger_waits_for_the_newest_log_and_then_recovers_unaided(monkeypatch, machines, seed):
    tell(old_disk, monkeypatch, machines, seed)


def test_without_the_gate_the_ledger_goes_back(monkeypatch):
    monkeypatch.setattr(resuming.Gate, "_objection", lambda _: asyncio.sleep(0))
    with pytest.raises(Violation, match="the ledger went back"):
        tell(old_disk, monkeypatch, 3)


@pytest.mark.parametrize("seed", range(8))
def test_when_all_start_together_the_newest_log_wins(monkeypatch, seed):
    async def story(world, *hosts):
        job = await go_back(world, *hosts)
        await start(world, *hosts)
        assert (await world.control.job(job)).state == "converged"

    tell(story, monkeypatch, 3, seed)


@pytest.mark.parametrize(("machines", "resumes"), [(3, False), (6, True)])
def test_after_a_power_cut_only_witnesses_make_up_for_a_dead_host(monkeypatch, machines, resumes):
    async def story(world, one, dead, other):
        await finished(world, await users.submit(world))
        await asyncio.sleep(2)
        stop(world, one, dead, other)
        for place in world.places[3:]:
            place.lose_power()
            world.scheduler.after(5, place.start)
        await start(world, one, other)
        await asyncio.sleep(15)
        assert world.ledger.serves == resumes
        await start(world, dead)
        await users.until(world, lambda: dead.runs)
        assert not dead.was_replaced

    tell(story, monkeypatch, machines)


def test_only_the_operators_second_word_overrules_a_witness(monkeypatch):
    async def story(world, old, newest, lagging):
        await go_back(world, old, newest, lagging)
        await start(world, old, lagging)
        world.ledger.may_go_back = True
        for lose_history in (False, True):
            for host in (old, lagging):
                await world.control.network.call(host.id, resuming.Resume(lose_history))
            await users.until(world, lambda t=world.now: world.ledger.serves or world.now > t + 30)
            assert world.ledger.serves == lose_history
        await start(world, newest)
        await users.until(world, lambda: newest.runs)
        assert newest.was_replaced
        raise StopAsyncIteration

    monkeypatch.setattr(World, "ledger_wrote", unchecked_after_a_loss(World.ledger_wrote))
    with pytest.raises(StopAsyncIteration):
        tell(story, monkeypatch, 6)


def unchecked_after_a_loss(wrote):
    return lambda world, *arguments: world.ledger.may_go_back or wrote(world, *arguments)
