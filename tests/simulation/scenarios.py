"""Words for writing scenarios: a story for the client, in a world that is calm unless the story says so."""

import asyncio

import pytest

from tests.simulation import users
from tests.simulation.checkers.records import FINISHED
from tests.simulation.world import World

SEEDS = 2


def scenario(machines=4, nodes_a_machine=1, **options):
    """Makes a test of a story. All checkers run throughout, and every job is seen through afterwards."""

    def make_test(story):
        @pytest.mark.parametrize("seed", range(SEEDS))
        def test(seed):
            play(story, World(seed, machines, nodes_a_machine, **options))

        test.__doc__ = story.__doc__
        return test

    return make_test


def play(story, world):
    async def whole(world):
        await users.assembled(world)
        await story(world)
        await users.see_through(world)

    world.run(whole)


def request(kind, at=None):
    return lambda seen: (seen.what, seen.name) == ("request", kind) and at in (None, seen.place)


def reply(kind, at=None):
    return lambda seen: (seen.what, seen.name) == ("reply", kind) and at in (None, seen.place)


def written(condition):
    """A job's record that meets the condition has just been written."""
    return lambda seen: seen.what == "swap" and seen.detail is not None and condition(seen.detail)


async def training(world, **options):
    """A job that has just saved its first version, and has several to go."""
    job = await users.submit(world, **{"exchanges": 14} | options)
    await world.when(written(lambda record: record.id == job and record.version))
    return job


async def finished(world, job, within_s=60):
    await users.until(world, lambda: world.records[job].state in FINISHED, within_s)
    return world.records[job]


async def stalled(world, job, words, within_s=60):
    def is_so():
        return world.records[job].state == "stalled" and words in world.records[job].reason

    await users.until(world, is_so, within_s)
    return world.records[job]


async def role(world, name):
    """A node with this role, other than the leader."""
    nodes = await world.control.nodes()
    return next(world.place(n.member.id) for n in nodes if name in n.roles and "coordinator" not in n.roles)


def followers(world):
    return [place for place in world.places if place is not world.leader]


def holders(world, name):
    return [place for place in world.places if name in place.platter.files]


def spoil_files(flaw):
    """For `world.when`: makes all files of the place that was seen "damaged" or "unreadable"."""

    def spoil(seen):
        for file in seen.place.platter.files.values():
            setattr(file, flaw, True)

    return spoil


async def spoil_a_copy_at_rest(world, flaw):
    """Gives one copy of a finished job's shard the flaw, and returns the file's name."""
    record = await finished(world, await users.submit(world))
    await asyncio.sleep(10)
    name = record.latest.shards.name(0)
    setattr(holders(world, name)[0].platter.files[name], flaw, True)
    return name


async def lose_every_holder_of_a_shard(world):
    """Returns a job that has stalled for want of the shard, and the places that were killed."""
    job = await training(world, exchanges=40)
    await asyncio.sleep(0.2)
    shards = world.records[job].latest.shards
    held = (holders(world, shards.name(index)) for index in range(len(shards.files)))
    absent = next(places for places in held if world.leader not in places)
    for place in absent:
        place.kill()
    await stalled(world, job, "no live node has a copy")
    return job, absent


async def lose_a_holder_before_the_commit(world):
    """The holder falls silent after its last answer, so only asking again shows that its copies are gone."""
    job = await training(world, grid=(1, 1, 1), owners=3)
    # The worker is asked to cross-validate after the save, so that is not its last answer.
    workers = {node.member.id for node in await world.control.nodes() if "worker" in node.roles}
    holder, late = sorted(followers(world), key=lambda place: place.id in workers)
    world.leader.platter.full = True
    world.leader.node._peers.pings._ping = lambda _: asyncio.sleep(0)  # As behind a proxy that answers them.
    world.wires.delays.append(lambda flight: flight.kind == "SaveShards" and flight.callee is late and 1.0)
    await world.when(reply("SaveShards", at=holder))
    await asyncio.sleep(0.5)
    holder.lose_power()
    holder.platter.become({})
    world.leader.platter.full = False
    await asyncio.sleep(2)
    world.wires.delays.clear()
    holder.start()
    await finished(world, job)
