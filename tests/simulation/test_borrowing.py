"""Quick nodes read the files that only a slow machine has."""

import pytest

from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.protocol.load.notes import Notes
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.tensor.input import stamps
from tests.simulation import inputs, users
from tests.simulation.scenarios import finished, followers, play, reply, request
from tests.simulation.test_loading import requests
from tests.simulation.world import World


def slow_holder(world, slow=None):
    slow = slow or followers(world)[0]
    world.input_holders = [[slow.machine]] * inputs.FILE_COUNT
    world.leader.node._election.leader._members.set_slow({slow.machine: 0.2})
    return slow


def test_it_only_sends_their_bytes_which_are_gone_when_the_shuffle_ends():
    async def story(world):
        slow, seen = slow_holder(world), requests(world, "Shuffle", "LendFile")
        job = await users.submit(world, exchanges=2)
        await world.when(request("Build"))
        assert not any("borrowed" in name for place in world.places for name in place.platter.files)
        await finished(world, job)
        assert [each.kind for each in seen if each.callee is slow] == ["LendFile"] * inputs.FILE_COUNT

    play(story, World(0, 5))


def test_the_lenders_copy_may_have_another_time_than_the_first_holders():
    async def story(world):
        slow, seen = followers(world)[:2], requests(world, "LendFile")
        world.input_holders = [[place.machine for place in slow]] * inputs.FILE_COUNT
        world.leader.node._election.leader._members.set_slow({place.machine: 0.2 for place in slow})
        await finished(world, await users.submit(world, exchanges=2))
        assert {each.callee for each in seen} == set(slow)

    play(story, World(0, 6))


def test_it_reads_them_itself_if_no_disk_takes_them():
    async def story(world):
        slow = slow_holder(world)
        job = await users.submit(world, exchanges=2)
        for condition, is_full in ((request("Prepare"), True), (request("Shuffle", at=slow), False)):
            await world.when(
                condition, lambda _, full=is_full: [setattr(p.platter, "full", full) for p in world.places]
            )
        await finished(world, job)

    play(story, World(0, 5))


async def rewrite_a_lent_file(world):
    slow_holder(world)
    lent = world.when(reply("LendFile"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(stamps, "stamp", lambda _: (1, 1, int(lent.done())))
        record = await finished(world, await users.submit(world, exchanges=2))
    assert 0 < record.rereads < shuffle_steps.MOST_REREADS, "the change went unseen"


def test_a_lent_file_that_is_written_to_is_read_again():
    play(rewrite_a_lent_file, World(0, 5))


def test_a_lender_that_takes_no_notes(plant):
    plant(Reader, "lend")(lambda lend, reader, source, _: lend(reader, source, Notes()))
    with pytest.raises(AssertionError, match="unseen"):
        play(rewrite_a_lent_file, World(0, 5))


def test_borrowers_are_on_different_machines():
    async def story(world):
        slow_holder(world, world.leader)
        seen = requests(world, "BorrowFile")
        await finished(world, await users.submit(world, exchanges=2))
        assert len({each.callee.machine for each in seen}) == inputs.FILE_COUNT

    play(story, World(0, inputs.FILE_COUNT + 1, 2))
