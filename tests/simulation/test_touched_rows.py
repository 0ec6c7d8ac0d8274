"""Blocks exchange only the rows that they touch, and each exchange still counts once in exactly those."""

import asyncio

import numpy as np
import pytest

from elastic_cp.model.subsets import Subset
from elastic_cp.protocol.train import inheritance, live_center, routes, versions
from elastic_cp.protocol.train.layers import Layers
from tests.simulation import by_slice, counting, users
from tests.simulation.__main__ import run_seed
from tests.simulation.checkers import Violation
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, play, request, role, training
from tests.simulation.seeds import THINNED, ZONED_FROM
from tests.simulation.test_late_workers import BLOCKS, GRID, loaded, watch_work
from tests.simulation.test_range_assignment import lose_one, play_reassigning
from tests.simulation.test_resuming import after_exchanges
from tests.simulation.touched import thinning
from tests.simulation.world import World


async def a_fit(world, **options):
    await finished(world, await users.submit(world, grid=GRID, exchanges=6, **options))


@pytest.mark.parametrize("width", [None, 2])
@pytest.mark.parametrize("method", ["elastic", "sync", "average"])
def test_parts_and_reads_have_only_touched_rows(method, width):
    async def story(world):
        stages = []
        world.watchers.append(lambda seen: request("Stage")(seen) and stages.append(seen.detail.request))
        world.watchers.append(
            lambda seen: request("StageAndRead")(seen) and stages.append(seen.detail.request.stage)
        )
        await a_fit(world, method=method)
        parts = [each.part[1] for each in stages if 1 in each.part]
        assert sum(len(each.rows) for each in parts) < 0.6 * sum(each.subset.size for each in parts)

    play(story, thinning(World(0, BLOCKS, width=width)))


def test_a_part_for_other_rows_is_caught(plant):
    @plant(counting, "_at_every_row")
    def shifted(at_every_row, proposal):
        return np.roll(at_every_row(proposal), bool(proposal.subset), axis=0)

    with pytest.raises(Violation, match="P2"):
        play(a_fit, thinning(World(0, BLOCKS)))


def test_a_rest_that_lacks_a_shard_is_caught(plant):
    @plant(Layers, "joined")
    def short(joined, layers, rows, mode):
        found = joined(layers, rows, mode)
        if mode in layers.subsets:
            found[-1] = rows[0][mode][-1]
        return found

    with pytest.raises(Violation, match="the rest"):
        play(a_fit, thinning(World(0, BLOCKS)))


@pytest.mark.parametrize("victim", ["worker", "owner", "coordinator"])
def test_a_lost_shard_comes_back_from_a_worker_that_kept_it_whole(victim, plant):
    async def story(world):
        job = await users.submit(world, exchanges=30, grid=GRID, method="sync")
        done = await after_exchanges(world, job, 15)
        lost = world.leader if victim == "coordinator" else await role(world, victim)
        await asyncio.sleep(0.1)
        orders = watch_work(world, plant)
        lost.kill()
        assert (await finished(world, job)).version == 1
        assert min(order.sequence for order in orders) >= done

    world = thinning(World(0, BLOCKS))
    world.limits.append((versions, "FIRST_SAVE_AFTER_S", 1000.0))
    play(story, world)


def test_without_a_keeper_a_fit_goes_back_to_its_version(monkeypatch, plant):
    @plant(live_center, "_sources")
    def noting(sources, *arguments):
        found.append(sources(*arguments))
        return found[-1]

    async def story(world):
        job = await training(world, grid=GRID, exchanges=30, owners=1)
        await asyncio.sleep(1)
        followers(world)[0].kill()
        await finished(world, job)

    found = []
    monkeypatch.setattr(routes, "thinned_modes", lambda _: [])
    play(story, thinning(World(0, BLOCKS)))
    assert found and not any(found)


@pytest.mark.parametrize("width", [None, 2])
@pytest.mark.parametrize("lost", [1, 2])
def test_heirs_share_each_row_of_the_lost_counts_among_those_that_hold_it(lost, width, plant):
    """The counting model's lost counts are the center less the others', in whichever columns."""

    @plant(inheritance, "inherit")
    async def noting(inherit, session, order):
        await inherit(session, order)
        period = session.periods.by_block[order.block]
        flags = period.subsets[1].flags()
        counts = np.zeros((len(flags), counting.RANK))
        counts[flags] = period.counts[1][:-1]
        heirs[order.block] = flags, counts
        assert not period.counts[1][-1].any()

    async def story(world):
        job = await loaded(world)
        orders = watch_work(world, plant)
        await asyncio.sleep(0.1)
        workers = [place for place in followers(world) if place.process]
        for place in workers[-lost:]:
            place.kill()
        await users.until(world, lambda: sum(order.is_late for order in orders) == lost)
        await finished(world, job)

    heirs = {}
    play(story, thinning(World(0, BLOCKS, width=width)))
    assert len(heirs) == lost
    total, held = sum(counts for _, counts in heirs.values()), np.any([f for f, _ in heirs.values()], axis=0)
    for block, (flags, _) in heirs.items():
        serials = total[flags, 1 + block]
        assert serials.min() > 2 and np.allclose(serials, serials[0])
        assert np.allclose(total[held & ~flags, 1 + block], counting.FIRST_SERIAL)
    others = [1 + block for block in range(BLOCKS) if block not in heirs]
    assert total[:, others].max() <= counting.FIRST_SERIAL + 1e-3


@pytest.mark.parametrize("seed", range(8))
def test_late_blocks_amid_random_faults(seed):
    async def story(world):
        draw = world.random("story")
        faults = Faults(world, "m4", subtle=seed % 3 == 0)
        job = await users.submit(world, grid=GRID, exchanges=draw.randint(3, 12), period_ms=900)
        await users.until(world, lambda: world.records[job].layout)
        faults.plan(draw.choice((4, 8, 12)), 15.0)
        await asyncio.sleep(15)
        await faults.stop()

    play(story, thinning(World(seed, 5 + seed % 4, width=2 if seed % 2 else None)))


@pytest.mark.parametrize("width", [None, 2])
def test_a_block_that_is_joined_from_ranges_holds_the_rows_that_they_touch(width, monkeypatch, plant):
    @plant(Subset, "take")
    def noting(take, *arguments):
        taken.append(1)
        return take(*arguments)

    taken = []
    monkeypatch.setattr(
        "tests.simulation.test_range_assignment.reassigning",
        lambda world: thinning(by_slice.reassigning(world)),
    )
    play_reassigning(lose_one, width=width)
    assert taken


@pytest.mark.parametrize("kind", [0, ZONED_FROM])
def test_random_faults_break_no_promise(kind):
    results = (run_seed(kind + seed) for seed in THINNED[:15])
    assert {seed: failure for seed, _, _, failure in results if failure} == {}
