"""Datasets whose files and records are made directly, in any number, for the tests of their upkeep."""

import secrets

import xxhash
from msgspec.structs import replace

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.datasets import dataset_state
from elastic_cp.protocol.core import homes, placement
from elastic_cp.protocol.core.datasets import Change, Changed, TileFile
from elastic_cp.protocol.core.ports import Epoch
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.protocol.jobs.messages import Look
from elastic_cp.tensor.source import InputOptions, Schema
from tests.simulation.checkers.datasets import version_files

NAME = "taps"


def record_of(world):
    return world.datasets.records[NAME]


def names_of(world):
    return set(version_files(record_of(world)))


def held_by(place):
    names = (name for name in place.platter.files if name.startswith("dataset-"))
    return {name for name in names if name.split("/")[1] not in ("records", "erasures")}


def on_disks(world):
    return set().union(*map(held_by, world.places))


async def state_of(world):
    return (await dataset_state(world.control, NAME))[1]


async def idle_job(world, change=None, **fields):
    """One that has not ended, and that no coordinator takes up."""
    spec = Spec(inputs=(), options=InputOptions(), settings=Settings(rank=1), change=change)
    record = JobRecord(id=secrets.token_hex(4), submitted_at=0, spec=spec, uploading=True, **fields)
    await world.control.registry.create_job(record)
    await world.control.ask_leader(Look(record.id))
    return record.id


async def begin(world, weeks=2):
    """Takes a claim and saves a file for each running worker and week. Returns the job and the files."""
    job = await idle_job(world, Change(dataset=NAME))
    record = await world.control.registry.update_dataset(NAME, lambda old: old.claimed(Epoch(job, 0)))
    members, files = [place.member for place in world.places if place.process], []
    replica_holders, workers = placement.replica_holders(members), homes.in_order(members, members)
    for week in range(weeks):
        for index, worker in enumerate(workers):
            name = f"{record.claim_folder}/{week}-{index}"
            holders = [worker, *replica_holders[worker.id]][: placement.copy_count(members)]
            for platter in (world.place(each.id).platter for each in holders):
                platter.sync(platter.put(name, name.encode()))
            stored = Stored(
                xxhash.xxh3_64_intdigest(name.encode()), len(name), tuple(each.id for each in holders)
            )
            low, high = (at * homes.HASHES // len(workers) for at in (index, index + 1))
            files.append(TileFile(Named(name, stored), 0, 0, low, high, 7 * week, 7 * week + 6, 1))
    return job, files


async def commit(world, job, files, *, erases=False):
    """An erasure replaces every file."""

    def change(old):
        assert old.claimed_by.job == job
        new = replace(old, schema=Schema(modes=(), value=None), tile_files=(*old.tile_files, *files))
        new = replace(new, changes=(*old.changes, Changed(job=job, version=old.version + 1)))
        return old.followed_by(
            replace(new, tile_files=tuple(files), erased_in=old.version + 1) if erases else new
        )

    await world.control.registry.update_dataset(NAME, change)
    await world.control.delete(job)


async def add(world, weeks=2):
    await commit(world, *await begin(world, weeks))


async def reopen(world):
    """The operator's word after a restore."""
    job, _ = await begin(world, weeks=0)

    def change(old):
        changes = (*old.changes, Changed(job=job, version=old.version + 1))
        return old.followed_by(replace(old, reopened_in=old.version + 1, changes=changes))

    await world.control.registry.update_dataset(NAME, change)
    await world.control.delete(job)


async def erase(world):
    await commit(world, *await begin(world), erases=True)
