"""A block that comes back from its copy is, in every field, the block that was stored."""

import asyncio
import functools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import fields

from elastic_cp.client.unknown import read_unknown
from elastic_cp.model.block import Block
from elastic_cp.model.mask import Mask
from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.core import codec, stored_format
from elastic_cp.protocol.core.ports import Epoch
from elastic_cp.protocol.core.tasks import Signal
from elastic_cp.protocol.epochs.session import HeldBlock, Span
from elastic_cp.protocol.load.block_store import Keeping
from elastic_cp.protocol.load.messages import FetchBlocks, SaveBlock
from elastic_cp.protocol.train.worker import Working
from elastic_cp.tensor.source import InputOptions
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play, training
from tests.simulation.spills import spilling
from tests.simulation.test_loading import requests, restart
from tests.simulation.world import World


def random_block(rng):
    """With empty slices, and often with one so large that some of the files get none."""
    sizes, mode = tuple(rng.integers(1, 12, 3).tolist()), int(rng.integers(3))
    density = rng.choice([0, 0.05, 1], (sizes[mode], 1, 1), p=[0.3, 0.6, 0.1])
    cells = np.argwhere(np.moveaxis(rng.random(sizes), mode, 0) < density)
    masked = tuple(sorted(rng.choice(3, rng.integers(1, 4), replace=False).tolist()))
    unknown = np.argwhere(rng.random([sizes[each] for each in masked]) < 0.3).astype(np.uint32)
    lifts = [rng.random(sizes[each]) for each in masked]
    given = {
        "sizes": sizes,
        "slice_mode": mode,
        "starts": np.searchsorted(cells[:, 0], np.arange(sizes[mode] + 1)),
        "indices": cells[:, 1:].astype(np.uint16, order="C"),
        "values": rng.integers(1, 200, len(cells)).astype(rng.choice(["uint8", "uint16", "float32"])),
        "mask": Mask(masked, unknown, rng.random(len(unknown), np.float32), lifts, 0.75),
        "only_given": bool(rng.integers(2)),
    }
    assert list(given) == [field.name for field in fields(Block)]
    spans = [[Span(shard, 0, size)] for shard, size in enumerate(sizes)]
    return HeldBlock(Block(**given), [rng.random(size) for size in sizes], spans)


async def stored_and_fetched(held, files):
    async def at_once(work):
        return work()

    session = SimpleNamespace(
        blocks={0: held},
        pool=Pool(),
        copies_put_off=Signal(),
        threads=SimpleNamespace(quick=at_once, compute=at_once),
        save=lambda _, value: at_once(lambda: stored_format.pack(value)),
        store=SimpleNamespace(load=lambda data, kind: at_once(lambda: stored_format.unpack(data, kind))),
    )
    keeping, epoch = Keeping(session), Epoch("job", 1)
    saved = await keeping.save_block(SaveBlock(epoch, "blocks", 0, 0, tuple(range(files))))
    session.blocks.clear()
    await keeping.fetch_blocks(FetchBlocks(epoch, {0: tuple(saved.values())}))
    return session.blocks[0], list(saved.values())


@pytest.mark.parametrize("files", [1, 2, 7])
def test_a_copy_gives_the_same_block_and_keeps_no_file_in_memory(files):
    for seed in range(100):
        held = random_block(np.random.default_rng(seed))
        fetched, saved = asyncio.run(stored_and_fetched(held, files))
        assert codec.dumps(fetched) == codec.dumps(held), seed
        assert not any(np.shares_memory(fetched.block.mask.lifts[0], file) for file in saved)


@pytest.mark.parametrize("seed", range(2))
def test_a_block_whose_copy_is_cut_up_has_the_same_mask_in_every_epoch(monkeypatch, seed):
    listed = [{"station": f"stop {n}", "fare": n % 3, "weight": (n + 1) / 16} for n in range(8)]
    masks, replica = {}, Working._replica

    async def watched(self, problem, index):
        masks.setdefault(index, {})[self._session.epoch] = codec.dumps(self._session.blocks[index].block.mask)
        return await replica(self, problem, index)

    async def story(world):
        job = await training(world, exchanges=40, grid=(4, 1, 1))
        await users.until(world, lambda: world.records[job].layout.loaded)
        assert len(world.records[job].layout.blocks.files) > 4
        rebuilds = requests(world, "Rebuild")
        restart(followers(world)[0])
        await finished(world, job)
        assert not rebuilds

    options = functools.partial(InputOptions, unknown=read_unknown(listed, {}))
    monkeypatch.setattr(users, "InputOptions", options)
    monkeypatch.setattr(Working, "_replica", watched)
    play(story, spilling(World(seed)))
    assert masks and all(len(by_epoch) > len(set(by_epoch.values())) == 1 for by_epoch in masks.values())
