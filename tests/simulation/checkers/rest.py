"""What must come true once the faults have stopped. Each function says what is still wrong, or None."""

import re
from collections import Counter

from tests.simulation.checkers.records import FINISHED, folder_files, is_sound, kept_files
from tests.simulation.checkers.zones import shared_zone

IDLE_TASKS = {"follower": 8, "leader": 18}


def running(world):
    return [place for place in world.places if place.process]


def lost(world, files, without=None):
    """The names of those files of which no running node has a sound copy, leaving out one machine."""
    places = [place for place in running(world) if place.machine != without]
    return [
        name
        for name, stored in files.items()
        if not any(is_sound(place.platter.files.get(name), stored) for place in places)
    ]


def version_files(record, manifest):
    return folder_files(record.layout.dictionaries) | folder_files(manifest.shards)


def is_stalled_for_good(world, record, without):
    """Whether the job says that it is stalled, and indeed every copy of something it needs is gone."""
    needed = {upload.name: upload.stored for upload in record.uploads}
    if record.lists:
        needed |= folder_files(record.lists)
    if record.latest:
        needed |= version_files(record, record.latest)
    elif record.layout:
        needed |= folder_files(record.layout.dictionaries)
    if record.warm_start and not record.manifests:
        needed |= folder_files(record.warm_start.rows)
    return record.state == "stalled" and bool(record.reason) and bool(lost(world, needed, without))


def unfinished(world, without=None):
    """`without` is a machine that is still faulty. The jobs must end all the same."""
    if world.submitting:
        return "progress: a user is still submitting a job"
    for record in world.records.values():
        if record.uploading:  # Its client has given up.
            continue
        excused = is_stalled_for_good(world, record, without)
        if record.state not in (*FINISHED, "cancelled") and not excused:
            return f"progress: job {record.id} is {record.state} ({record.reason})"
    return None


def litter(world):
    """Files that no record keeps."""
    kept = {name for record in world.records.values() for name in kept_files(record)}
    kept |= world.datasets.kept().keys()
    records = tuple(
        f"{each.id}/records/{each.version:010d}-" for each in world.datasets.records.values() if each.schema
    )
    if world.hides_paths:  # An unfinished fit keeps its client's lists, as it does its uploads.
        fits = (own for own in world.records.values() if own.spec and not own.change)
        records += tuple(f"{own.id}/lists-" for own in fits if own.state not in FINISHED)
    for place in running(world):
        extra = [name for name in place.platter.files.keys() - kept if not name.startswith(records)]
        if extra := [name for name in extra if not _is_a_needed_receipt(world, name)]:
            return f"cleanup: {place} still has {min(extra)}"
    return None


def _is_a_needed_receipt(world, name):
    """That of a dataset's latest erasure, or an earlier one while it is deleted or its notes are lost."""
    found = re.fullmatch("(.*)/erasures/([0-9]+)-.*", name)
    return found and any(
        each.id == found[1]
        and (int(found[2]) == each.erased_in or int(found[2]) < each.deleted_in or each.addendum)
        for each in world.datasets.records.values()
    )


def wanting_copies(world):
    """Kept files that could be on more machines, or in two zones. Damage shows only when a file is read."""
    usable = [place for place in running(world) if not world.roster.is_drained(place.member)]
    wanted = min(2 if world.one_host else 3, len({place.machine for place in usable}))
    for files in (*map(kept_files, world.records.values()), world.datasets.kept()):
        for name in sorted(files.keys() - lost(world, files)):
            machines = {place.machine for place in usable if name in place.platter.files}
            if len(machines) < wanted:
                return f"repair: {name} is on {sorted(machines)}, and should be on {wanted} machines"
            if (zone := _zone_of(world, machines)) and not _zone_of(world, {e.machine for e in usable}):
                return f"repair: {name} is only in zone {zone}"
    return None


def _zone_of(world, machines):
    return machines and shared_zone(map(world.zones.get, machines))


def leaked_tasks(world):
    for place in running(world):
        allowed = IDLE_TASKS["leader" if place is world.leader else "follower"]
        if len(place.process.tasks) > allowed:
            names = Counter(task.get_coro().__qualname__ for task in place.process.tasks)
            return f"leak: {place} is idle, and runs {dict(names)}"
    return None


def leaked_epochs(world):
    """A node that has nothing to do holds no block or shard in memory."""
    for place in running(world):
        if place.node._roles:
            return f"leak: {place} still holds an epoch of {min(place.node._roles)}"
    return None
