"""Promises that are not kept in full. The README's known issues list each."""

import asyncio

import pytest

from elastic_cp.protocol.access.control import LEDGER_PATIENCE_S
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.registry import Registry
from tests.simulation.scenarios import holders, play, spoil_a_copy_at_rest
from tests.simulation.test_ledger_patience import SlowToFail
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="damage at rest shows only in a read")
def test_a_copy_that_is_damaged_at_rest_is_replaced_within_minutes():
    flaws = []

    async def story(world):
        name = await spoil_a_copy_at_rest(world, "damaged")
        await asyncio.sleep(600)
        for place in holders(world, name):
            flaws.append(place.platter.files[name].damaged)
            place.platter.files[name].damaged = False

    play(story, World(0, 4, 1))
    assert not any(flaws)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one read cannot tell a slow ledger from none")
def test_a_status_without_the_ledger_says_so_within_five_seconds():
    waits = []

    async def story(world):
        began = world.now
        with pytest.raises(LedgerUnavailable):
            await Registry(SlowToFail(), LEDGER_PATIENCE_S).job("any")
        waits.append(world.now - began)

    play(story, World(0, 2, 1))
    assert waits[0] <= 5
