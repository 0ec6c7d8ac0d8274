"""A job that goes on depends only on versions that have three copies, unless a disk is very slow."""

from tests.simulation import users
from tests.simulation.scenarios import followers, holders, scenario, training, written


@scenario()
async def test_a_rank_ends_on_three_copies_if_others_follow(world):
    slow = followers(world)[-1]
    world.wires.delays.append(lambda flight: flight.kind == "Put" and flight.callee is slow and 0.4)
    await users.submit(world, ranks=2)
    record = (await world.when(written(lambda record: record.finals))).detail
    (final,) = record.finals.values()
    assert min(len(holders(world, name)) for name in final.shards.saved()) >= 3


@scenario()
async def test_a_hung_disk_does_not_stop_the_saves(world):
    job = await training(world, exchanges=40)
    resume = followers(world)[-1].platter.hang()
    await users.until(world, lambda: world.records[job].version >= 4, within_s=10)
    resume()
