"""A block that is lost gets its unknown cells again, from the input or from a copy."""

import asyncio
import functools

import pytest

from elastic_cp.client.unknown import read_unknown
from elastic_cp.protocol.train.worker import Working
from elastic_cp.tensor.source import InputOptions
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, training
from tests.simulation.test_loading import GRID, requests, restart
from tests.simulation.world import World


@pytest.mark.parametrize("one_host", [True, False])
@pytest.mark.parametrize("seed", range(2))
def test_a_block_has_the_same_mask_in_every_epoch(monkeypatch, seed, one_host):
    listed = [{"station": f"stop {n}", "fare": n % 3, "weight": (n + 1) / 16} for n in range(8)]
    unknown, masks, replica = read_unknown(listed, {}), {}, Working._replica

    async def watched(self, problem, index):
        mask = self._session.blocks[index].block.mask
        masks.setdefault(index, {})[self._session.epoch] = mask.cells.tobytes(), tuple(mask.weights * 16)
        return await replica(self, problem, index)

    async def story(world):
        job = await training(world, exchanges=40, grid=GRID)
        await asyncio.sleep(6)  # By then the blocks have copies, except on one host.
        rebuilds = requests(world, "Rebuild")
        restart(followers(world)[0])
        await finished(world, job)
        assert bool(rebuilds) == one_host

    monkeypatch.setattr(users, "InputOptions", functools.partial(InputOptions, unknown=unknown))
    monkeypatch.setattr(Working, "_replica", watched)
    play(story, World(seed, 4, one_host=one_host))
    assert all(len(by_epoch) > len(set(by_epoch.values())) == 1 for by_epoch in masks.values())
    assert {n for by_epoch in masks.values() for _, own in by_epoch.values() for n in own} == set(range(1, 9))
