"""A run from a seed: a random cluster, random users and random faults, and then calm."""

import asyncio
import contextlib

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core import mesh, placement, tree
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.load import shuffle_steps, shuffler
from elastic_cp.protocol.search import teams
from elastic_cp.protocol.train import routes
from tests.simulation import inputs, touched, users
from tests.simulation.checkers.zones import declare
from tests.simulation.faults import Faults
from tests.simulation.world import World, narrow_tree

CROWDED_FROM = 10**9
"""From this seed on jobs are small, so they run side by side, and there are more of them."""
ZONED_FROM = CROWDED_FROM // 2
"""The later half of the seeds of either kind have zones, and now and then lose a whole one."""
UNEVEN = range(4 * 10**8, 4 * 10**8 + 10**6)
"""In these seeds of each kind, machines turn slow, are measured, add up exchanges, and stop on notice."""
TINY = range(2 * 10**8, 2 * 10**8 + 10**6)
"""In these of the crowded seeds, a job without a grid has one block and defers its writes."""
THINNED = range(10**8, 10**8 + 10**6)
"""In these seeds of each kind, a block holds only the rows that it touches."""
GRIDS = (None, None, None, (1, 1, 1), (2, 1, 1), (3, 1, 1), (2, 2, 1), (1, 3, 1), (1, 1, 5), (3, 2, 1))
SMALL_TEAMS = [(allocation, "SMALLEST_TEAM", 2), (teams, "SMALLEST_TEAM", 2)]
"""So that ranks are searched side by side on the few blocks that the counting model can have."""


def is_subtle(seed):
    """Such seeds have more kinds of faults, and some have more machines than one node has replica holders."""
    return seed % 3 == 0


def make_world(seed, log=None):
    draw = World(seed, machines=0).random("cluster")
    machines, nodes_a_machine = draw.choice(((2, 1), (2, 2), (3, 1), (3, 1), (3, 2), (4, 1), (4, 1), (6, 1)))
    if is_subtle(seed) and draw.random() < 0.3:
        machines, nodes_a_machine = draw.choice((7, 9, 12)), 1
    if seed >= CROWDED_FROM and draw.random() < 0.6:
        machines, nodes_a_machine = draw.choice(((6, 1), (5, 2), (9, 1)))
    world = World(seed, machines, nodes_a_machine, one_host=draw.random() < 0.15, log=log)
    if seed >= CROWDED_FROM:
        world.rows_a_node, world.has_tiny_jobs = allocation.ROWS_A_NODE, seed % ZONED_FROM in TINY
    world.wires.latency_s = draw.choice((0.0002, 0.002, 0.02))
    world.ledger.latency_s = draw.choice((0.001, 0.005, 0.05))
    if draw.random() < 0.3:
        world.limits += [
            (mesh, "group_size", lambda count: tree.side_for(count) if count > 1 else 1),
            (shuffler, "SPLIT_ROWS", 1),
            (shuffler, "ABSORB_BYTES", 1),
        ]
    if draw.random() < 0.3:
        for place in world.places:
            place.clock_rate, place.wall_skew_s = draw.uniform(0.8, 1.25), draw.uniform(-3600, 3600)
    if seed % 4 == 2:
        world.limits += narrow_tree(2)
    if seed % 7 in (1, 4):
        world.limits += narrow_tree(2 if seed % 7 == 1 else 3)
    if seed % 11 < 3:
        world.limits.append((shuffle_steps, "FAILURES_EXPECTED_AFTER", seed % 11))
    if seed % 13 < 3:
        world.limits.append((placement, "NODES_A_SPARE", 3))
    if seed % 5 == 4 and len(world.places) > 6:
        world.limits += SMALL_TEAMS
    if seed % CROWDED_FROM >= ZONED_FROM and not world.one_host:
        declare(world, _zones(world.random("zones"), machines))
    world.measures_speeds = seed % ZONED_FROM in UNEVEN
    if world.measures_speeds:
        world.limits.append((routes, "LEAST_SUMMED_BYTES", 0))
    return touched.thinning(world) if seed % ZONED_FROM in THINNED else world


def _zones(draw, machines):
    """Two are left without any one machine of three or more, since its disk may stay full."""
    while True:
        zones = draw.choices(draw.choice(("ab", "abc", "aaab", "aabc-")), k=machines)
        if max(map(zones.count, "abc")) <= max(1, machines - 2):
            return zones


async def _zone_outage(world, faults, stormy_s):
    draw = world.random("zone outage")
    zone = draw.choice("aabc")
    await asyncio.sleep(draw.uniform(0, stormy_s / 2))
    cures = [faults.power_loss(place) for place in world.places if world.zones.get(place.machine) == zone]
    world.counts["fault: power loss of a zone"] += bool(cures)
    await asyncio.sleep(draw.uniform(0, stormy_s / 2))
    for cure in cures:
        cure()


async def _slow_spell(world, stormy_s):
    draw = world.random("slow spell")
    places = world.on(draw.choice(world.places).machine)
    kind, slowness = draw.choice((("slowness", 5), ("slowness", 20), ("mount_slowness", 300)))
    for after_s, value in ((draw.uniform(-1, 1) * stormy_s / 2, slowness), (stormy_s, 1.0)):
        await asyncio.sleep(after_s)
        for place in places:
            setattr(place, kind, value)
    for place in places:
        if place.process:
            place.threads.recover()


async def _restart_on_notice(world, stormy_s):
    draw = world.random("notice")
    machine, grace_s = draw.choice(world.places).machine, draw.choice((1.0, 10.0))
    await asyncio.sleep(draw.uniform(0, stormy_s))
    with contextlib.suppress(ElasticError, TimeoutError):
        in_the_way = await asyncio.wait_for(users.give_notice(world, machine, grace_s), grace_s + 1)
        world.counts["notices in which all was handed over"] += not in_the_way
    for place in world.on(machine):
        if place.process:
            place.kill()
            place.start()


async def story(world):
    draw = world.random("users")
    machines = sorted({place.machine for place in world.places})
    expendable = machines.pop(draw.randrange(len(machines))) if len(machines) > 2 else None
    if not world.one_host and draw.random() < 0.25:
        extra = [expendable] if expendable else []
        world.input_holders = [
            draw.sample(machines, draw.randint(1, 2)) + extra * draw.randint(0, 1)
            for _ in range(inputs.FILE_COUNT)
        ]
    # A machine that has never joined cannot be waited for, so its files would be left out.
    if world.input_holders or draw.random() < 0.8:
        await users.assembled(world)

    faults = Faults(world, expendable, subtle=is_subtle(world.seed))
    stormy_s = draw.choice((3.0, 6.0, 12.0, 20.0))
    faults.plan(draw.choice((1, 2, 4, 6, 10)), stormy_s)
    # Listing waits for a machine that may hold input files, so such a cluster cannot do without one.
    can_do_without = expendable and not world.input_holders
    cure = faults.afflict(draw.uniform(0, stormy_s)) if can_do_without and draw.random() < 0.4 else None
    later = draw.choice((0, 0, 0, 1, 2))
    # A seed has three fits at most, as jobs or as ranks, since all must end within one patience.
    ranks = [1] * (1 + later)
    if world.seed % 5 == 4:
        ranks[world.seed // 5 % len(ranks)] = 3 - later
    people = [_analyst(world, draw, 0.0, stormy_s, ranks[0])]
    people += [_analyst(world, draw, stormy_s / 2, stormy_s, each) for each in ranks[1:]]
    if world.seed >= CROWDED_FROM:
        people += [_analyst(world, draw, stormy_s / 2, stormy_s, 1) for _ in range(2)]
        people.append(_summer(world, stormy_s))
    if draw.random() < 0.2 and not cure:
        people.append(_operator(world, draw, expendable, stormy_s))
    if world.zones:
        people.append(_zone_outage(world, faults, stormy_s))
    if world.measures_speeds:
        people += [_slow_spell(world, stormy_s), _restart_on_notice(world, stormy_s)]
    busy = asyncio.gather(*people)
    await asyncio.sleep(stormy_s * draw.uniform(1.0, 1.5))
    world.note("CALM")
    await faults.stop()
    if cure:
        await users.all_ended(world, without=expendable)
        world.note("CURED")
        cure()
    await users.until(world, busy.done)
    busy.result()
    await users.see_through(world)


async def _analyst(world, draw, start_within_s, stormy_s, ranks):
    control = world.control
    await asyncio.sleep(draw.uniform(0, start_within_s))
    exchanges = draw.randint(2, 8)
    try:
        options = dict(
            exchanges=exchanges,
            period_ms=int(1000 * draw.uniform(0.1, 0.7) * stormy_s / exchanges),
            method=draw.choice(("elastic", "elastic", "sync")),
            divergences=int(draw.random() < 0.1),
            upload=draw.random() < 0.2,
            warm=draw.random() < 0.1,
            grid=draw.choice(GRIDS),
            owners=draw.choice((None, None, 1, 3)),
            time_limit_s=draw.uniform(0, stormy_s) if draw.random() < 0.1 else None,
        )
        if world.has_tiny_jobs and draw.random() < 0.8:
            options |= dict(grid=None, owners=None, period_ms=options["period_ms"] // draw.choice((1, 8)))
        job = await users.submit(world, ranks=1 if options["warm"] else ranks, **options)
    except ElasticError:
        world.counts["requests refused"] += 1
        return
    export = (lambda job: users.export(world, job),)
    plans = ((), (), (), export, export * 2, (control.restart,), (control.delete,), (control.cancel, *export))
    for act in draw.choice((*plans, (control.cancel, control.restart))):
        await asyncio.sleep(draw.uniform(0, stormy_s / 2))
        try:
            await act(job)
        except ElasticError:
            world.counts["requests refused"] += 1


async def _summer(world, stormy_s):
    """A sum borrows nodes among the jobs. It is right, or else refused."""
    await asyncio.sleep(world.random("sums").uniform(0, stormy_s))
    with contextlib.suppress(ElasticError):
        await users.check_margin(world)
        world.counts["sums"] += 1


async def _operator(world, draw, expendable, stormy_s):
    """Drains a machine. It stays drained only if the cluster can do without it."""
    machine = draw.choice(world.places).machine
    await asyncio.sleep(draw.uniform(0, stormy_s))
    world.counts["drains"] += 1
    with contextlib.suppress(ElasticError):
        await world.control.drain(machine)
    await asyncio.sleep(draw.uniform(0, stormy_s))
    while machine != expendable and machine in world.roster.drained:
        with contextlib.suppress(ElasticError):
            await world.control.drain(machine, undo=True)
