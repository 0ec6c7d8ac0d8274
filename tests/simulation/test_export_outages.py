"""An export treats a ledger that is away as it does nodes that are."""

import asyncio
from unittest import mock

import pytest

from elastic_cp.errors import Stalled
from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.access.parts import Parts
from tests.simulation import users
from tests.simulation.scenarios import finished, scenario


@scenario()
async def test_an_export_waits_for_the_ledger_until_its_stall_timeout(world):
    await finished(world, job := await users.submit(world, exchanges=2))
    world.ledger.timeout_chance, began = 1.0, world.now
    destination = export_files.Destination(lambda *_: asyncio.sleep(0))
    patient = asyncio.ensure_future(export_files.export(world.control, job, None, destination, 600))
    with pytest.raises(Stalled, match="ledger"):
        await export_files.export(world.control, job, None, destination, 70)
    assert world.now - began >= 70
    world.ledger.timeout_chance = 0.0
    assert (await patient).converged


@scenario()
async def test_no_node_renders_two_blocks_while_another_renders_none(world):
    await finished(world, job := await users.submit(world, exchanges=2, grid=(4, 1, 1)))
    asked, fetch = {}, Parts.fetch

    async def noted(parts, shard, holder, *more):
        if parts.is_long(shard):
            asked.setdefault(shard, holder)
        return await fetch(parts, shard, holder, *more)

    with mock.patch.object(Parts, "fetch", noted):
        await users.export(world, job)
    assert len(set(asked.values())) == len(asked) == 4
