"""A fit that has outlived the loss of its best version."""

import asyncio

import pytest

from elastic_cp.protocol.train import epoch_start
from elastic_cp.protocol.train.versions import Versions
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.scenarios import finished, holders, play, stalled, training
from tests.simulation.test_best_version import SLIGHTLY
from tests.simulation.world import World


@pytest.mark.parametrize("do_return", [False, True])
def test_it_goes_back_to_that_only_if_its_holders_have_returned(do_return):
    states = []

    async def story(world):
        job = await training(world, exchanges=40, ridge=SLIGHTLY)
        await asyncio.sleep(0.2)
        shards = world.records[job].latest.shards
        held = (holders(world, shards.name(index)) for index in range(len(shards.files)))
        for place in (absent := next(places for places in held if world.leader not in places)):
            place.kill()
        await stalled(world, job, "no live node has a copy")
        await users.until(world, lambda: world.records[job].version > 1)
        for place in absent if do_return else ():
            place.start()
        record = await finished(world, job, 120)
        assert (record.history[-1].loss == record.history[0].loss) == do_return
        await users.export(world, job)
        for place in absent:
            place.start()
        states.append(record.state)

    play(story, World(0, 6))
    assert do_return or states == ["stopped"]


def test_a_worse_end_without_a_note_is_caught(plant):
    @plant(Versions, "_note")
    async def say_nothing(*_):
        pass

    with pytest.raises(Violation, match="readers have seen a better"):
        test_it_goes_back_to_that_only_if_its_holders_have_returned(do_return=False)


def test_a_worse_end_without_a_stall_that_names_the_version_is_caught(plant):
    @plant(epoch_start, "_loss")
    def name_no_version(loss, view, folder, what):
        return loss(view, folder, "a part of shard" if what.startswith("version") else what)

    with pytest.raises(Violation, match="readers have seen a better"):
        test_it_goes_back_to_that_only_if_its_holders_have_returned(do_return=False)


def test_a_worse_end_that_is_called_converged_is_caught(plant):
    @plant(Versions, "_commit")
    async def claim_convergence(commit, versions, manifest, final=None):
        await commit(versions, manifest, final and "converged")

    with pytest.raises(Violation, match="readers have seen a better"):
        test_it_goes_back_to_that_only_if_its_holders_have_returned(do_return=False)
