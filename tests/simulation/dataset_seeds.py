"""A run from a seed in which users change and fit a dataset, with the cluster and the faults of `seeds`."""

import asyncio
import contextlib
import itertools
from datetime import date, timedelta

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.datasets import delete_dataset
from elastic_cp.protocol.jobs import rebalancer
from tests.simulation import feeds, seeds, users
from tests.simulation.dataset_users import Taps
from tests.simulation.faults import Faults
from tests.simulation.stored_datasets import NAME

FILTERED = range(3 * 10**8, 3 * 10**8 + 10**6)
"""In these seeds of each kind the dataset has a filter, so that it and its jobs have files of lists."""
REFRESHING = range(2 * 10**8, 2 * 10**8 + 10**6)
"""In these, most adds are refreshes."""
RETURNING = range(5 * 10**7, 5 * 10**7 + 10**6)
"""In these, drops are taken back, and a deleted dataset leaves its erasures to the next."""
POINTS = [
    *[("swap", "datasets/")] * 6,
    *[("write", "dataset-")] * 4,
    *itertools.product(
        ("request", "reply"),
        (
            *(
                "Rewrite",
                "FindErased",
                "GetCancelled",
                "SaveCancelled",
                "SaveNotes",
                "AwaitCopies",
                "Confirm",
            ),
            *("GetParts", "OpenWindow", "ListAll", "Remove", "MarkSpares", "Copy", "DropSpares"),
        ),
    ),
]


class AimedFaults(Faults):
    """A change is over in a moment, so few faults would meet one by chance."""

    def _point(self):
        if self._world.seed % seeds.ZONED_FROM in REFRESHING and self._draw.random() < 0.3:
            return self._draw.choice(("request", "reply")), self._draw.choice(("AwaitSaves", "Put", "Build"))
        return self._draw.choice(POINTS) if self._draw.random() < 0.8 else super()._point()


def make_world(seed, log=None):
    world = seeds.make_world(seed, log)
    world.taps = Taps(
        world, world.random("feed").randrange(feeds.FEEDS), has_filter=seed % seeds.ZONED_FROM in FILTERED
    )
    world.taps.checker.keeps_erasures = seed % seeds.ZONED_FROM in RETURNING
    if seed % 2:
        world.limits.append((rebalancer, "CALM_S", 0.0))
    return world


async def story(world):
    draw = world.random("users")
    machines = sorted({place.machine for place in world.places})
    expendable = draw.choice(machines) if len(machines) > 2 else None
    await users.assembled(world)
    faults, stormy_s = (
        AimedFaults(world, expendable, subtle=seeds.is_subtle(world.seed)),
        draw.choice((4.0, 10.0, 30.0)),
    )
    faults.plan(draw.choice((2, 4, 8, 14)), stormy_s)
    steps = _steps(world, draw)
    people = [_user(world, draw, steps, stormy_s, turn * stormy_s / 8) for turn in range(draw.randint(1, 3))]
    if draw.random() < 0.2:
        people.append(seeds._operator(world, draw, expendable, stormy_s))
    if world.zones:
        people.append(seeds._zone_outage(world, faults, stormy_s))
    if world.measures_speeds:
        people += [seeds._slow_spell(world, stormy_s), seeds._restart_on_notice(world, stormy_s)]
    busy = asyncio.gather(*people)
    await asyncio.sleep(stormy_s * draw.uniform(1.0, 1.5))
    world.note("CALM")
    await faults.stop()
    await users.until(world, busy.done)
    busy.result()
    await world.taps.see_through()


def _steps(world, draw):
    taps, nights = world.taps, 0
    paths = list(taps.feed.files)
    if draw.random() < 0.3:
        draw.shuffle(paths)

    def day(within):
        return feeds.FIRST_DAY.date() + timedelta(draw.randrange(within))

    kinds = {"add": 7, "again": 1, "bad": 1, "drop": 2, "erase": 3, "fit": 4, "delete": 0.4}
    first = ["add"]
    if world.seed % seeds.ZONED_FROM in RETURNING:
        first += draw.choice((["add", "drop", "refill"], ["erase", "delete", "add"]))
        kinds |= {"refill": 3, "delete": 2}
    for kind in [*first, *draw.choices(list(kinds), list(kinds.values()), k=draw.randint(3, 9))]:
        world.note(f"USER: {kind}")
        if kind in ("add", "again", "bad"):
            nights = min(nights + (kind == "add") * draw.randint(1, 2), len(paths))
            given = paths[draw.choice((0, 0, nights - 1)) : nights] + [taps.feed.bad_file] * (kind == "bad")
            if world.seed % seeds.ZONED_FROM in REFRESHING and draw.random() < 0.7:
                until = draw.choice((None, None, day(4 * nights)))
                since = min(day(nights), until or date.max)
                yield taps.refresh(given, since, until, upload=draw.random() < 0.2, keep=draw.random() < 0.3)
            else:
                yield taps.add(given, upload=draw.random() < 0.2)
        elif kind == "refill":
            yield taps.add(paths[:nights], refill=day(nights))
        elif kind == "drop":
            yield taps.drop(day(2 * nights))
        elif kind == "erase":
            yield taps.erase([draw.choice(taps.feed.files[draw.choice(paths)]).rider for _ in range(2)])
        elif kind == "fit":
            since = day(2 * nights)
            window = draw.choice(({}, {"since": since}, {"since": since, "until": since + timedelta(nights)}))
            yield taps.fit(None if world.has_tiny_jobs else draw.choice(seeds.GRIDS), **window)
        else:
            yield delete_dataset(world.control, NAME, keeps_erasures=taps.checker.keeps_erasures)


async def _user(world, draw, steps, stormy_s, after_s):
    """Mostly waits a while for each job, and now and then ends one."""
    control = world.control
    await asyncio.sleep(after_s)
    for step in steps:
        with contextlib.suppress(ElasticError):
            job = await step
            if job and draw.random() < 0.12:
                await asyncio.sleep(draw.uniform(0, 0.5))
                await draw.choice((control.cancel, control.cancel, control.delete, control.restart))(job)
            until = world.now + draw.uniform(0, stormy_s / 2)
            while job and not world.records[job].ended and world.now < until:
                await asyncio.sleep(0.05)
        await asyncio.sleep(draw.uniform(0, stormy_s / 8))
