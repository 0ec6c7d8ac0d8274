"""Exchanges are added up on each machine, and in each zone, before they cross a link."""

from collections import Counter

import pytest

from elastic_cp.protocol.train import routes
from elastic_cp.protocol.train.relay import Relay
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.checkers.zones import declare
from tests.simulation.scenarios import finished, play
from tests.simulation.world import World

EXCHANGES, OWNERS = 10, 2


def crossings(zones, nodes_a_machine, method="sync", width=None):
    """The requests between two zones, or else two machines, by kind; and the exchanges of each block."""
    world, crossed = World(0, len(zones), nodes_a_machine, width=width), Counter()
    world.limits.append((routes, "LEAST_SUMMED_BYTES", 0))
    if "-" not in zones:
        declare(world, zones)

    def note(seen):
        ends = (seen.place, seen.detail.caller.place) if seen.what == "request" else ()
        if len({world.zones.get(end.machine) or end.machine for end in ends}) == 2:
            crossed[seen.name] += 1
            if seen.name == "GetPackedExcerpt" and (cut := seen.detail.request.cut).for_all:
                crossed.update(["cuts for all", cut] + ["distinct cuts for all"] * (cut not in crossed))

    async def story(world):
        world.places[-1].slowness = 1.3
        world.watchers.append(note)
        job = await users.submit(
            world, exchanges=EXCHANGES, method=method, grid=(len(world.places), 1, 1), owners=OWNERS
        )
        crossed["exchanges"] = max((await finished(world, job)).latest.sequences)

    play(story, world)
    return crossed


@pytest.mark.parametrize(
    ("zones", "nodes_a_machine", "width"),
    [("--", 3, None), ("ababab", 1, None), ("aab", 2, None), ("aabb", 2, None), ("abababab", 1, 2)],
)
def test_one_sum_and_one_reading_of_a_shard_cross_in_an_exchange(zones, nodes_a_machine, width):
    crossed = crossings(zones, nodes_a_machine, width=width)
    assert crossed["Stage"] == crossed["StageAndRead"] == 0
    assert crossed["Collect"] == OWNERS * crossed["exchanges"]
    assert crossed["Read"] == crossed["Collect"] + OWNERS  # With the first rows.


def test_among_many_machines_each_sends_one_sum_of_a_shard():
    crossed = crossings("----", 2, width=3)
    assert crossed["Stage"] == crossed["StageAndRead"] == 0
    assert crossed["Collect"] == 3 * OWNERS * crossed["exchanges"]
    assert crossed["Read"] + crossed["RelayFirst"] == crossed["Collect"] + 3 * OWNERS


@pytest.mark.parametrize(("zones", "method"), [("aab", "elastic"), ("aabb", "elastic"), ("aabb", "average")])
def test_late_blocks_are_added_up_once(zones, method):
    assert crossings(zones, 2, method)["Stage"] == 0


@pytest.mark.parametrize("wrong", [lambda terms: terms[:2], lambda terms: terms + terms[:1]])
def test_a_zones_sum_that_drops_or_doubles_an_exchange_is_caught(plant, wrong):
    @plant(Relay, "_add_up")
    async def wrongly(add_up, relay, request, proposals):
        return await add_up(relay, request, {mode: wrong(each) for mode, each in proposals.items()})

    with pytest.raises(Violation, match="P2"):
        crossings("ababab", 1)


def test_a_file_is_fetched_within_the_zone():
    assert crossings("ababab", 1)["Get"] == 0


def test_a_blocks_excerpt_crosses_once_for_all_searchers():
    crossed = crossings("ababab", 1)
    assert crossed["cuts for all"] == crossed["distinct cuts for all"] >= 6
