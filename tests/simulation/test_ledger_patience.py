"""A client gives up on the ledger when it promises to."""

import asyncio

import pytest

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
