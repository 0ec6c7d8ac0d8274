"""Under a standing rule, the center is made of each block's latest exchange that a step has named."""

import asyncio

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.train.relay import Relay
from elastic_cp.protocol.train.terms import Terms
from tests.simulation import counting, users
from tests.simulation.__main__ import run_seed
from tests.simulation.checkers import Violation
from tests.simulation.checkers.zones import declare
from tests.simulation.scenarios import finished, followers, play, request
from tests.simulation.world import World


def two_levels_of_relays():
    async def story(world):
        for place, slowness in zip(world.places[1::2], (1.05, 1.3, 2, 3), strict=True):
            place.slowness = slowness
        world.wires.delays.append(lambda flight: flight.kind == "Ready" and flight.caller.place.slowness / 10)
        record = await finished(world, await users.submit(world, method="average", grid=(8, 1, 1), owners=2))
        assert max(record.latest.sequences) > min(record.latest.sequences)

    world = World(0, 4, 2)
    declare(world, "aabb")
    play(story, world)


def test_nothing_is_caught_without_a_bug():
    two_levels_of_relays()


def test_forgetting_a_late_blocks_term_is_caught(plant):
    @plant(Terms, "of_step")
    async def forgetful(of_step, terms, step, staged):
        return await of_step(terms, replace(step, rule=replace(step.rule, standing=step.step != 4)), staged)

    with pytest.raises(Violation, match="P2"):
        two_levels_of_relays()


def test_a_term_that_stands_before_a_step_names_it_is_caught(plant):
    @plant(Relay, "stage")
    def hasty(stage, relay, block, sequence, part):
        stage(relay, block, sequence, part)
        if relay._terms:
            relay._terms._standing[block] = {mode: [proposal] for mode, proposal in part.items()}

    with pytest.raises(Violation, match="P2"):
        two_levels_of_relays()


@pytest.mark.parametrize("is_obeyed", [False, True])
def test_an_old_request_for_a_sum_must_change_no_term(plant, is_obeyed):
    @plant(Relay, "collect")
    async def twice(collect, relay, request):
        async def again(terms):
            await asyncio.sleep(1)
            if is_obeyed:
                relay._terms._standing |= terms
            await collect(relay, request)

        added = await collect(relay, request)
        relay._session.scope.spawn(again(dict(relay._terms._standing)))
        return added

    if is_obeyed:
        with pytest.raises(Violation, match="P2"):
            two_levels_of_relays()
    else:
        two_levels_of_relays()


def test_random_faults_break_no_promise(monkeypatch):
    submit = users.submit
    monkeypatch.setattr(users, "submit", lambda world, **rest: submit(world, **rest | {"method": "average"}))
    assert {seed: failure for seed, _, _, failure in map(run_seed, range(12)) if failure} == {}


def test_only_a_late_block_is_hurried_out_of_a_brief_period(plant):
    @plant(counting.Controller, "__init__")
    def briefly(init, controller, *arguments):
        init(controller, *arguments)
        controller.plan = replace(controller.plan, barrier=True, brief=True)

    async def story(world):
        await users.until(world, lambda: world.leader)
        slow = followers(world)[-1]
        slow.slowness, hurried = 5, []
        world.watchers.append(lambda seen: request("Hurry")(seen) and hurried.append(seen.place))
        await finished(world, await users.submit(world, exchanges=3, grid=(4, 1, 1)))
        assert hurried == [slow]

    play(story, World(0))
