"""Promises that are not kept in full. The README's known issues list each."""

import asyncio

import pytest

from tests.simulation.scenarios import holders, play, spoil_a_copy_at_rest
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
