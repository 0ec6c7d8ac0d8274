"""Several ranks in one job. The checkers judge each rank's versions, and the choice among them."""

import asyncio
from collections import defaultdict

import pytest

from elastic_cp.protocol.search import teams
from tests.simulation import counting, users
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    play,
    reply,
    request,
    scenario,
    stalled,
    written,
)
from tests.simulation.world import World

RANKS = FIRST, SECOND, THIRD = tuple(range(counting.RANK, counting.RANK + 3))


def ended_ranks(count):
    return written(lambda record: len(record.finals) == count)


@scenario()
async def test_each_rank_can_win_and_every_ranks_result_can_be_exported(world):
    for winner in (SECOND, FIRST, THIRD):
        record = await finished(world, await users.submit(world, ranks=3))
        assert (record.state, record.layout.epoch, record.epoch) == ("converged", 1, 4)
        assert not any(event.kind == "failure" for event in record.events) and "recover" not in record.seconds
        assert (await users.export(world, record.id)).manifest.rank == winner
        assert sorted(each.rank for each in record.manifests) == list(RANKS)
        for each in record.manifests:
            assert (await users.export(world, record.id, each.version)).converged


MOMENTS = {
    "ending a search": request("EndSearch"),
    "between two searches": written(lambda record: any(s.standings.done for s in record.searches.values())),
    "between two ranks": ended_ranks(1),
    "in the second rank": written(lambda record: record.history and record.history[-1].rank == SECOND),
    "before the choice": ended_ranks(3),
}


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("victim", ["leader", "follower"])
@pytest.mark.parametrize("seed", range(2))
def test_a_node_is_lost(seed, victim, moment):
    async def story(world):
        job = await users.submit(world, ranks=3)
        await world.when(MOMENTS[moment])
        (world.leader if victim == "leader" else followers(world)[seed]).lose_power()
        record = await finished(world, job, within_s=120)
        assert (record.state, record.rank) == ("converged", SECOND)
        assert all(record.finals[rank].predictive_interval for rank in RANKS)

    play(story, World(seed, 4, 1))


@scenario()
async def test_a_rank_that_goes_back_to_its_best_version_does_not_cut_the_next_short(world):
    record = await finished(world, await users.submit(world, ranks=2, exchanges=24, ridge=1.0), within_s=120)
    for rank in (FIRST, SECOND):
        lines = [line for line in record.history if line.rank == rank]
        assert len(lines) > 4 and lines[-1].loss == lines[0].loss and lines[-1].exchanges > 24


@scenario(machines=7)
async def test_the_job_stalls_while_the_best_ranks_files_are_out_of_reach(world):
    await finished(world, await users.submit(world))
    job = await users.submit(world, ranks=2)
    await world.when(written(lambda record: record.id == job and record.finals))
    shards = world.records[job].finals[FIRST].shards
    await asyncio.sleep(0.2)
    held = (holders(world, shards.name(index)) for index in range(len(shards.files)))
    absent = next(places for places in held if world.leader not in places)
    for place in absent:
        place.kill()
    await stalled(world, job, "no live node has a copy")
    absent[0].start()
    record = await finished(world, job)
    assert (record.state, record.rank) == ("converged", FIRST)


@scenario()
async def test_a_time_limit_that_cuts_one_rank_short_leaves_the_job_unconverged(world):
    await finished(world, await users.submit(world))
    job = await users.submit(world, ranks=2, exchanges=40, time_limit_s=36.0)
    await world.when(written(lambda record: record.id == job and record.finals))
    world.wires.delays.append(lambda flight: flight.kind == "Ready" and 1.0)
    record = await finished(world, job)
    world.wires.delays.clear()
    assert (record.state, record.rank, record.finals[SECOND].outcome) == ("stopped", FIRST, "stopped")
    assert any(event.text.startswith(f"rank {FIRST} converged") for event in record.events)


@pytest.mark.parametrize(("smallest_team", "at_once"), [(2, 3), (3, 2), (4, 1)])
def test_the_searches_run_side_by_side_where_there_are_nodes_for_it(smallest_team, at_once):
    async def story(world):
        job = await users.submit(world, ranks=3, grid=(6, 1, 1))
        searchers = defaultdict(set)

        def note(seen):
            if request("RunTrial")(seen):
                searchers[seen.detail.request.rank].add(seen.place)
            return reply("RunTrial")(seen)

        await world.when(note)
        assert len(searchers) == at_once
        asked = [place.id for team in searchers.values() for place in team]
        assert sorted(asked) == sorted(place.id for place in followers(world))  # The leader asks itself.
        assert (await finished(world, job)).state == "converged"

    world = World(0, 6, 1)
    world.limits.append((teams, "SMALLEST_TEAM", smallest_team))
    play(story, world)
