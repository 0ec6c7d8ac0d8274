"""Requests of a search that arrive when their time is past, or has not come."""

import asyncio
from unittest import mock

import pytest

from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.search import messages as search
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, request, scenario


async def late_searcher(world):
    """A job, a node that none of its trials has reached, and one of those trials."""
    late, held = followers(world)[0], []

    def hold(flight):
        if flight.kind == "RunTrial" and flight.callee is late:
            held.append(flight.request)
            return 1000.0

    world.wires.delays.append(hold)
    job = await users.submit(world, grid=(6, 1, 1))
    await world.when(lambda seen: held and request("RunTrial")(seen))
    return job, late, held[0]


async def run_at(place, work):
    task = place.process.create_task(work)
    while not task.done():
        await asyncio.sleep(0.01)
    return task.result()


@scenario(machines=6)
async def test_a_trial_that_arrives_with_the_end_of_its_search_gathers_no_samples(world):
    """The blocks that it would ask for may be being rebuilt."""
    job, late, trial = await late_searcher(world)
    roles = late.node._roles[job]
    run_trial, end = roles._once[search.RunTrial][0], roles._repeatable[search.EndSearch]
    with mock.patch.object(run_trial.__self__, "_sample", wraps=run_trial.__self__._sample) as gathering:
        await run_at(late, both(run_trial(trial), end(search.EndSearch(trial.epoch, trial.rank))))
    assert not gathering.called
    await finished(world, job)


@scenario(machines=6)
async def test_an_excerpt_of_a_block_that_is_not_back_yet_is_refused_and_then_given(world):
    job, late, trial = await late_searcher(world)
    blocks = late.node._roles[job].session.blocks
    (block,) = blocks
    cut = next(cut for cut in trial.setting.training if cut.block == block)
    asking, held = search.GetPackedExcerpt(trial.epoch, trial.setting.problem, cut), blocks.pop(block)
    with pytest.raises(Refused) as refusal:
        await late.node.handle(asking)
    blocks[block] = held
    assert refusal.value.code == "missing" and len(await run_at(late, late.node.handle(asking)))
    await finished(world, job)
