"""The ranks of a job should share the time that its limit gives the search."""

import pytest

from tests.simulation import users
from tests.simulation.scenarios import finished, scenario


@pytest.fixture(autouse=True)
def one_team(monkeypatch):
    monkeypatch.setattr("elastic_cp.protocol.search.teams.SMALLEST_TEAM", 100)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first rank may take all of it")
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
