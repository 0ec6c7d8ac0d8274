"""A call has the same outcome whether it goes to another node or to the caller itself."""

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.jobs import attempt
from elastic_cp.protocol.load.messages import Prepare
from elastic_cp.protocol.storage.messages import Scrub
from tests.simulation import users
from tests.simulation.scenarios import followers, play, scenario
from tests.simulation.world import World


async def failure_of(world, job):
    await users.until(world, lambda: world.records[job].ended, 10)
    record = world.records[job]
    await world.control.delete(job)
    return record.state, record.bad_input, record.reason


async def refuse(*_):
    raise InputError("caf\udce9.csv is a link out of the data folders")


@pytest.mark.parametrize("where", ["leader", "follower", "coordinator"])
def test_a_refusal_that_quotes_an_odd_name_fails_the_job_as_bad_input(where, monkeypatch):
    async def story(world):
        node = (followers(world)[0] if where == "follower" else world.leader).node
        handler_for = node._handler_for
        if where == "coordinator":
            monkeypatch.setattr(attempt, "job_inputs", refuse)
        else:
            node._handler_for = lambda each: refuse if isinstance(each, Prepare) else handler_for(each)
        reason = r"caf\udce9.csv is a link out of the data folders"
        assert await failure_of(world, await users.submit(world)) == ("failed", True, reason)

    play(story, World(0))


@scenario()
async def test_a_bug_in_a_call_to_oneself_is_a_refusal(world):
    async def bug(_):
        raise KeyError("oops")

    place, logged = world.leader, []
    place.node._handlers[Scrub], world.complain = bug, logged.append
    with pytest.raises(Refused, match="Scrub failed: KeyError") as refusal:
        await place.node._peers.call(place.member.address, Scrub({}))
    del world.complain
    assert refusal.value.code == "internal" and "Traceback" in logged[0]
