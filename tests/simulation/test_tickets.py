"""A request of a client with the keys that is repeated, or arrives late, undoes nothing that came since."""

import asyncio
from datetime import date
from unittest import mock

import pytest
from msgspec.structs import replace

from elastic_cp.errors import Forbidden, InputError
from elastic_cp.protocol.access import tokens
from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.core.registry import REMEMBERED_WRITES
from elastic_cp.protocol.core.tickets import STUBS_A_PAGE, Page, Stub, Ticket
from elastic_cp.protocol.core.tokens import RESTORED
from elastic_cp.protocol.jobs.edits import RenewUpload
from tests.simulation import users
from tests.simulation.scenarios import finished, scenario
from tests.simulation.stored_datasets import NAME, add, erase
from tests.simulation.test_datasets import play
from tests.simulation.test_going_back import Backup, consent, outage
from tests.simulation.test_tiny_jobs import count
from tests.simulation.world import World


async def held_back(world, call):
    """The request that the call would send, as if its client gave up while it was on its way."""
    with (
        mock.patch.object(world.control, "_write", side_effect=TimeoutError) as write,
        pytest.raises(TimeoutError),
    ):
        await call
    return write.call_args.args[0]


@pytest.mark.parametrize("verb", ["cancel", "restart"])
def test_a_late_cancel_or_restart_leaves_a_later_run_alone(verb):
    async def story(world, taps):
        world.wires.delays.append(lambda flight: flight.kind == "OpenWindow" and 30.0)
        control, job = world.control, await taps.fit()
        await control._write(request := await held_back(world, getattr(control, verb)(job)))
        run = (await control.restart(job)).run
        for _ in range(REMEMBERED_WRITES):
            await control.amend(job, RenewUpload())
        await control._write(request)
        world.wires.delays.clear()
        assert (await finished(world, job, 300)).run == run

    play(story)


@scenario()
async def test_a_deletion_that_was_asked_of_only_erasures_leaves_the_next_dataset_alone(world):
    await add(world)
    await erase(world)
    await delete_dataset(control := world.control, NAME, keeps_erasures=True)
    meant = await control.dataset_life(NAME)
    await add(world)
    for keeps_erasures in (False, True):
        with mock.patch.object(type(control), "meant", meant), pytest.raises(InputError, match="made after"):
            await delete_dataset(control, NAME, keeps_erasures=keeps_erasures)


def test_a_late_drop_leaves_a_later_dataset_of_its_name_alone():
    async def story(world, taps):
        request = await held_back(world, taps.drop(date(2025, 3, 6)))
        await delete_dataset(world.control, NAME)
        await finished(world, await taps.add(list(taps.feed.files)))
        await world.control._write(request)
        await users.until(world, lambda: world.records[request.record.id].ended)
        assert "has been deleted" in world.records[request.record.id].reason and taps.record.before is None

    play(story)


WRITES = {
    "tokens": (
        lambda own: tokens.add(own, "ann", "viewer", False, ()),
        lambda own: tokens.revoke(own, "ann"),
    ),
    "roster": (lambda own: own.drain("m3"), lambda own: own.drain("m3", undo=True)),
    "kept": (lambda own: keep_files(own, undo=True), keep_files),
}


@pytest.mark.parametrize("key", WRITES)
def test_a_write_whose_answer_is_lost_is_not_made_again_after_its_opposite(key):
    async def story(world, taps):
        control, (write, opposite), lost = world.control, WRITES[key], [key]
        world.ledger.landings.append(lambda own, _: own in lost and (lost.clear() or 0.001))
        landed = world.when(lambda seen: (seen.what, seen.name) == ("swap", key))
        kept = count(world, "swap", ("kept",))
        writing = asyncio.ensure_future(write(control))
        await landed
        await opposite(control)
        await writing
        registry = control.registry
        assert not (lost or await registry.tokens() or (await registry.roster()).drained)
        assert bool((await registry.files_kept()).token) == (key == "kept")
        assert kept.total() == 3 * (key == "kept")  # One ends it, and two begin it again.
        await keep_files(control, undo=True)

    play(story)


def test_a_page_is_bounded_and_a_ticket_is_void_before_its_stub_is_dropped():
    first, *others = (Ticket(id=str(own), page=0, issued=own) for own in range(STUBS_A_PAGE + 1))
    page = Page().with_stub(first, Stub(is_spent=True))
    for ticket in others:
        assert page.stub(first).is_spent
        page = page.with_stub(ticket, Stub()).with_stub(ticket, Stub(is_spent=True))
    assert len(page.stubs) == STUBS_A_PAGE
    for own, ticket in ((page, first), (Page(), others[0])):  # The second is of a ledger that has gone back.
        with pytest.raises(InputError, match="out of date"):
            own.stub(ticket)


@pytest.mark.parametrize("consents_after_s", [0, 30])
def test_tokens_of_a_ledger_that_went_back_wait_for_the_operator(consents_after_s):
    """The consent comes before or after the loss is noticed. A ticket from before is void for good."""

    async def eras(world):
        return [own.era for own in await world.control.registry.tokens()]

    async def story(world):
        await users.assembled(world)
        await tokens.add(control := world.control, "ann", "operator", False, ())
        backup, (ann,) = Backup(world), await control.registry.tokens()
        await tokens.revoke(control, "ann")
        await asyncio.sleep(20)
        await outage(world, 2)
        backup.restore_ledger()
        await asyncio.sleep(consents_after_s)
        assert not consents_after_s or await eras(world) == [RESTORED]
        await consent(world)
        await asyncio.sleep(30)
        assert await eras(world) == [RESTORED]
        await tokens.confirm(control)
        await asyncio.sleep(30)
        assert RESTORED not in await eras(world)
        with pytest.raises(Forbidden):
            await control.registry.change_tokens(list, replace(await control.once(), holder=ann.standing))

    World(0).run(story)
