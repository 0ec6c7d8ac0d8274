"""What a user does to the simulated cluster, through the production client."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np

from elastic_cp.errors import ElasticError
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access import export_files, sights
from elastic_cp.protocol.core.records import Spec
from elastic_cp.protocol.jobs.messages import Look
from elastic_cp.protocol.nodes.messages import Leave
from elastic_cp.protocol.query.margins import sum_margin
from elastic_cp.protocol.query.scheduler import run_query
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums.tables import Sums, Table
from tests.simulation import counting, inputs
from tests.simulation.checkers import Violation, rest
from tests.simulation.checkers.center import LABELS, as_labels
from tests.simulation.checkers.numbers import earlier_rows
from tests.simulation.checkers.records import FINISHED

PATIENCE_S = 180.0
"""For anything that must come true without faults. It spans a node's time set aside, and a late sweep."""
EXPORT_STALL_S = 10.0


_EARLIER_SUMS = Sums({"fare": Labels(np.arange(3))}, (Table(("fare",), np.ones(3)),))


async def submit(
    world,
    *,
    ranks=1,
    exchanges=10,
    period_ms=300,
    method="elastic",
    divergences=0,
    ridge=0.0,
    upload=False,
    warm=False,
    **spec,
):
    world.counts["jobs"] += 1
    settings = Settings(
        rank=counting.RANK + ranks - 1,
        method=method,
        period=exchanges,
        batch=period_ms,
        pull=divergences,
        ridge=ridge,
        seed=world.counts["jobs"],
    )
    spec["smaller_ranks"] = tuple(range(counting.RANK, settings.rank))
    spec.setdefault("known_folders", world.known_folders([inputs.folder()]))
    spec = Spec(
        inputs=(inputs.folder(),), options=InputOptions(modes=inputs.MODES), settings=settings, **spec
    )
    world.submitting += 1
    try:
        return await world.control.submit(
            spec, inputs.all_files() if upload else (), *((_earlier(), _EARLIER_SUMS) if warm else ())
        )
    finally:
        world.submitting -= 1


async def jobs(world):
    return [each.record for each in await sights.listing(world.control)]


async def progress(world, job):
    """As the leader has it, whether or not it can vouch for the record."""
    news = await world.control.ask_leader(Look(job), 3.5)
    return news and news.progress


async def update(world, job, change):
    """Behind the leader's back, which then looks."""
    record = await world.control.registry.update_job(job, change)
    await world.control.ask_leader(Look(job))
    return record


async def give_notice(world, machine, grace_s=25.0):
    """As its command does on SIGTERM. Returns what was not handed over."""
    own = tuple(place.member for place in world.on(machine))
    return await world.control.network.call(own[0].address, Leave(own, grace_s))


async def margin_of(world, path, options, by):
    return await run_query(
        world.control, [path], options, partial(sum_margin, inputs.MODES, by, None, "poisson")
    )


async def check_margin(world):
    wanted = Counter()
    for _, station, fare, count in inputs.ROWS:
        wanted[station, fare] += count
    options = InputOptions(modes=inputs.MODES)
    margin = await margin_of(world, inputs.folder(), options, ["station", "fare"])
    stations, fares = (labels.to_list() for labels in margin.labels)
    assert {(stations[s], fares[f]): margin.sums[s, f] for s, f in np.argwhere(margin.sums)} == wanted


async def export(world, job, version=None):
    """Exports and has the result judged."""
    files = {}

    async def write(path, data):
        files[path] = bytes(data)

    destination = export_files.Destination(write)
    exported = await export_files.export(world.control, job, version, destination, EXPORT_STALL_S)
    world.checker.exported(job, exported, files)
    world.counts["exports checked"] += 1
    return exported


async def eventually(world, complaint, within_s=PATIENCE_S, look_every_s=0.25):
    """Waits until `complaint(world)` is None."""
    deadline = world.now + within_s
    while (text := complaint(world)) is not None:
        if world.now > deadline:
            raise Violation(f"at {world.now:.3f} s: {text}")
        await asyncio.sleep(look_every_s)


async def until(world, condition, within_s=PATIENCE_S):
    await eventually(world, lambda _: None if condition() else "progress: a wait ran out", within_s)


async def all_ended(world, without=None):
    """The patience is for all but the search, whose generations each take one of the job's periods."""

    def searched_s():
        return sum(
            found.standings.generations * record.spec.settings.batch / 1000
            for record in world.records.values()
            for found in record.searches.values()
        )

    earlier_s, began = searched_s(), world.now
    while (text := rest.unfinished(world, without)) is not None:
        if world.now > began + PATIENCE_S + max(0.0, searched_s() - earlier_s):
            raise Violation(f"at {world.now:.3f} s: {text}")
        await asyncio.sleep(0.25)


async def assembled(world):
    await until(world, lambda: len(world.roster.members) == len(rest.running(world)))


async def see_through(world):
    """Without further faults, every job ends or stalls for good, results export, and nothing is left."""
    for record in list(world.records.values()):
        if record.uploading:  # Its client lost the ledger, and could not take it back.
            await world.control.delete(record.id)
    await all_ended(world)
    for record in list(world.records.values()):
        if record.state == "stalled":
            world.counts["outcome: stalled, with every copy of a file gone"] += 1
            await world.control.restart(record.id)
    await all_ended(world)
    for record in list(world.records.values()):
        world.counts[f"outcome: {'deleted' if record.deleted else record.state}"] += 1
        if record.state in FINISHED:
            await _export_result(world, record)
        elif record.state == "stalled":
            await world.control.cancel(record.id)
    await eventually(world, lambda _: rest.litter(world) or rest.wanting_copies(world))
    # Out of step with the leader's tick, or every look could meet a short probe of a node with a slow clock.
    await eventually(
        world, lambda _: rest.leaked_epochs(world) or rest.leaked_tasks(world), look_every_s=0.23
    )
    for record in await jobs(world):
        await world.control.delete(record.id)
    await eventually(world, rest.litter)


async def _export_result(world, record):
    try:
        await export(world, record.id)
    except ElasticError as error:
        lists = rest.folder_files(record.lists) if record.lists else {}
        lost = rest.lost(world, rest.version_files(record, record.manifests[-1]) | lists)
        if not (lost and isinstance(error, export_files.ExportStalled)):
            raise Violation(f"progress: the export of {record.id} failed: {error}") from error
        world.counts["outcome: export stalled, with every copy of a file gone"] += 1


def _earlier():
    """A result that knows every other label."""
    modes = {}
    for mode, name in enumerate(inputs.MODES):
        modes[name] = EarlierRows(as_labels(LABELS[mode][::2]), earlier_rows(mode))
    return inputs.MODES, modes
