"""The simulator's seeds, on the paths that only large jobs take. It has the options of `tests.simulation`.

Every fit is previewed and exported early, late passes are cut, two nodes count as many, and half of the
fits of files are warm. Faults are aimed at those steps. A third of the datasets are counted cell by cell.
"""

import asyncio
import contextlib
import sys
from unittest import mock

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.early_export import Abandoned, Previewed, watch_for_a_preview
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.tasks import both, first
from elastic_cp.protocol.load import cell_steps, grid_choice
from elastic_cp.protocol.train import previews
from tests.simulation import __main__ as runner
from tests.simulation import counting, dataset_seeds, feeds, seeds, users
from tests.simulation.dataset_users import Taps
from tests.simulation.faults import Faults
from tests.simulation.test_counted_cells import events
from tests.simulation.world import World, narrow_tree

OF_FITS = "PackShards PackShards SaveShards Render Hurry Continue Serve Build Rebuild EndSearch"
OF_FITS += " Work GetSums SaveSums"
OF_DATASETS = "PackShards SaveShards Rewrite FindRewritten OpenWindow Build SaveDictionaries GetSums Deliver"
OF_COUNTS = "CountCells HoldCells SumCells OpenCells"
make_world, submit, submit_to_control = seeds.make_world, users.submit, Control.submit
playing = []


def meshed(seed, machines, nodes=1, **options):
    """Each machine is about a row of the mesh."""
    return World(seed, machines, max(nodes, 16 // max(machines, 4)), **options)


def large_world(seed, log=None):
    is_meshed = seed % 4 == 0
    with mock.patch.object(seeds, "World", meshed if is_meshed else World):
        world = make_world(seed, log)
    world.limits += [*narrow_tree(3), (placement, "NODES_A_SPARE", 4)] * is_meshed
    world.limits += [(previews, "LEAST_FLOATS", 0), (counting, "CUTS", True), (grid_choice, "FEW_NODES", 2)]
    world.aims, world.followers = OF_FITS.split(), []
    playing[:] = [world]
    return world


def dataset_world(seed, log=None):
    world, is_counted = seeds.make_world(seed, log), seed % 3 == 1
    counted = events()._replace(bad_file=feeds.feeds()[0].bad_file)
    world.taps = Taps(world, counted if is_counted else world.random("feed").randrange(feeds.FEEDS))
    if is_counted:
        world.limits += [(cell_steps, "ROWS_A_COUNTER", 0), (cell_steps, "WIDEST", 2)]
    world.aims = (OF_COUNTS if is_counted else OF_DATASETS).split()
    return world


def aimed(point):
    def chosen(faults):
        draw = faults._draw
        if draw.random() < 0.3:
            return point(faults)
        return draw.choice(("request", "reply")), draw.choice(faults._world.aims)

    return chosen


async def follow(world, job):
    """As a waiting client does."""
    files = {}

    def is_over():
        return job in world.records and (world.records[job].ended or world.records[job].deleted)

    async def write(path, data):
        files[path] = bytes(data)

    async def heed(early):
        while not is_over():
            await asyncio.sleep(0.05)
        early.heed(world.records[job])

    try:
        while not is_over():
            with contextlib.suppress(ElasticError):
                await first(watch_for_a_preview(world.control, world.records.get(job)), asyncio.sleep(0.25))
        return
    except Previewed as news:
        early = news.export
    try:
        exporting = early.export(world.control, job, None, export_files.Destination(write), 10.0)
        exported, _ = await both(exporting, heed(early))
    except Abandoned:
        world.counts["previews abandoned"] += 1
    else:
        world.checker.exported(job, exported, files)
        world.counts["previews that stood"] += 1


async def followed(control, spec, *more, **named):
    job, (world,) = await submit_to_control(control, spec, *more, **named), playing
    if not spec.change:
        world.followers.append(asyncio.ensure_future(follow(world, job)))
    return job


async def often_warm(world, *, ranks=1, warm=False, **options):
    is_warm = warm or (ranks == 1 and (world.seed + world.counts["jobs"]) % 2 == 0)
    return await submit(world, ranks=ranks, warm=is_warm, **options)


def with_followers(story):
    async def whole(world):
        await story(world)
        await users.until(world, lambda: all(each.done() for each in world.followers))
        for each in world.followers:
            each.result()

    return whole


if __name__ == "__main__":
    seeds.make_world, dataset_seeds.make_world = large_world, dataset_world
    seeds.story, dataset_seeds.story = with_followers(seeds.story), with_followers(dataset_seeds.story)
    Faults._point = aimed(Faults._point)
    dataset_seeds.AimedFaults._point = aimed(dataset_seeds.AimedFaults._point)
    users.submit, Control.submit = often_warm, followed
    events()
    sys.exit(runner.main())
