"""A client gives up on the ledger when it promises to."""

import asyncio

import pytest

from elastic_cp.protocol.core.ledger_patience import note_answer
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.registry import Registry
from tests.simulation.scenarios import scenario


class SlowToFail:
    async def read(self, _):
        await asyncio.sleep(27)
        raise LedgerUnavailable("no member answered")


@scenario(machines=2)
async def test_an_attempt_does_not_outlast_the_patience(world):
    began = world.now
    with pytest.raises(LedgerUnavailable, match="no member answered"):
        await Registry(SlowToFail(), patience_s=30).roster()
    assert 29 < world.now - began < 31


class ManyPages:
    def __init__(self, last_s):
        self._last_s = last_s

    async def scan(self, _):
        for page_s in (*[1] * 10, self._last_s):
            await asyncio.sleep(page_s)
            note_answer()
        return {}


@scenario(machines=2)
async def test_a_long_listing_is_no_stall_for_as_long_as_its_pages_come(world):
    for last_s in (1, 5):
        told = []
        await Registry(ManyPages(last_s), patience_s=30, on_stall=told.append).jobs()
        assert bool(told) == (last_s == 5)
