"""The ranks of a job share the time that its limit gives."""

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, play, scenario, written
from tests.simulation.test_time_limits import ENDLESS
from tests.simulation.world import World


@pytest.fixture(autouse=True)
def one_team(monkeypatch):
    monkeypatch.setattr("elastic_cp.protocol.search.teams.SMALLEST_TEAM", 100)


@scenario()
async def test_a_long_search_leaves_time_for_those_of_the_later_ranks(world):
    given = {}

    def note(flight):
        if flight.kind == "RunTrial":
            given.setdefault(flight.request.setting.problem.settings.rank, flight.request.time_left_s)
            return min(flight.request.time_left_s, 10.0)

    world.wires.delays.append(note)
    await finished(world, await users.submit(world, ranks=3, time_limit_s=20), within_s=200)
    assert len(given) == 3 and min(given.values()) > 2, given


def seconds_by_rank(record):
    ends = {line.rank: line.seconds for line in record.versions[:-1]}
    return [ends[rank] - ends.get(rank - 1, 0) for rank in record.ranks]


@scenario()
async def test_ranks_that_never_rest_train_alike(world):
    record = await finished(world, await users.submit(world, ranks=3, exchanges=ENDLESS, time_limit_s=45))
    assert all(12 < seconds < 18 for seconds in seconds_by_rank(record)), seconds_by_rank(record)


@scenario()
async def test_a_new_coordinator_does_not_renew_a_share(world):
    job = await users.submit(world, ranks=2, exchanges=ENDLESS, time_limit_s=40)
    await world.when(written(lambda record: record.fit_seconds > 12))
    world.leader.lose_power()
    assert seconds_by_rank(await finished(world, job, within_s=120))[0] < 23


@scenario()
async def test_the_time_that_a_rank_leaves_goes_to_the_next(world):
    job = await users.submit(world, ranks=2, exchanges=30, time_limit_s=60)
    await world.when(written(lambda record: record.finals))
    world.wires.delays.append(lambda flight: flight.kind == "Ready" and 0.8)
    record = await finished(world, job, within_s=120)
    world.wires.delays.clear()
    assert record.state == "converged" and seconds_by_rank(record)[1] > 30, seconds_by_rank(record)


@pytest.mark.parametrize(("limit_s", "is_whole"), [(8, False), (400, True)])
def test_a_search_that_is_cut_short_says_so(limit_s, is_whole):
    async def story(world):
        world.wires.delays.append(
            lambda flight: flight.kind == "RunTrial" and min(flight.request.time_left_s, 10.0)
        )
        record = await finished(world, await users.submit(world, time_limit_s=limit_s), within_s=200)
        assert any("cut the search short" in event.text for event in record.events) != is_whole

    play(story, World(0))
