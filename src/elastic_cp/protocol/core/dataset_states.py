"""What users are told of a dataset's files."""

from collections.abc import Collection, Iterable
from datetime import date

import msgspec
from msgspec.structs import replace

from elastic_cp.protocol.core import traces
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord


class Copies(msgspec.Struct, frozen=True):
    """Of the current version."""

    files: int
    bytes: int
    """Of one copy."""
    fewest: int
    """Every file is on this many running nodes."""
    out_of_reach: int
    """Files of which no running node has a sound copy."""
    damaged_weeks: tuple[date, ...] = ()
    """The Mondays of those whose damaged copies do not mend each other."""
    absent_weeks: tuple[date, ...] = ()
    """And of the others."""

    @staticmethod
    def of(files: Iterable[tuple[int, int]]) -> "Copies":
        """From each file's size and number of copies."""
        size, counts = 0, []
        for each, count in files:
            size += each
            counts.append(count)
        return Copies(len(counts), size, min(counts, default=0), counts.count(0))

    @staticmethod
    def recorded(record: DatasetRecord, alive: Iterable[Member], losses: "Losses | None") -> "Copies":
        """Until the next count: by the holders in the ledger, less those that the last count disproved."""
        ids, lost = {node.id for node in alive}, losses.files if losses else ()
        unasked = ids - losses.asked if losses else ids
        copies = Copies.of(
            (each.stored.size, len((unasked if each.name in lost else ids).intersection(each.stored.holders)))
            for each in record.current_files()
        )
        if losses and copies.out_of_reach:
            last = losses.copies
            return replace(copies, damaged_weeks=last.damaged_weeks, absent_weeks=last.absent_weeks)
        return copies


class Losses(msgspec.Struct, frozen=True):
    """The files that a count found on none of the nodes that it `asked`."""

    files: set[str]
    asked: set[str]
    copies: Copies


class Pending(msgspec.Struct, frozen=True):
    """What an erasure waits for. With neither, it ends by itself, unless files are kept for a backup."""

    jobs: tuple[str, ...]
    """Unfinished ones that may read an earlier version."""
    machines: tuple[str, ...]
    """Those that are away, or have yet to remove their files."""


class DatasetState(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    version: int
    rows: int | None
    """None where a gateway withholds that, and the dates."""
    copies: Copies
    moving: int = 0
    """Files that have yet to reach the machines where they belong, or to leave others."""
    erasure: Pending | None = None
    """None once no disk has a file of the dataset with an erased label."""
    jobs_before_erasure: tuple[str, ...] = ()
    """They and their exported results may have one. `traces.py` says why."""
    restored_in: int | None = None
    """The version that a backup brought back, undoing any later erasure. None once it is reopened."""
    keeps_files: bool = False
    confirmed: bool = True
    """False while no coordinator has checked the copies, and whether erasures are complete."""


def pinning(name: str, version: int, jobs: Iterable[JobRecord]) -> list[JobRecord]:
    """The jobs that may have read an earlier version than this."""
    return [job for job in jobs if job.pin and job.pin.dataset == name and job.pin.version < version]


def pending(
    record: DatasetRecord, jobs: Iterable[JobRecord], known: Iterable[Member], alive: Iterable[Member]
) -> Pending | None:
    """Of the latest erasure or deletion."""
    if not record.is_purging:
        return Pending((), ()) if record.has_tombstoned_rows else None
    version, running = record.to_purge, {node.id for node in alive}
    if record.purged_in < version:
        machines = {node.machine for node in known if node.id not in running}
    else:
        machines = {node.machine for node in known if node.id in record.unpurged}
    readers = (job.id for job in pinning(record.name, version, jobs) if not job.ended)
    return Pending(tuple(readers), tuple(sorted(machines)))


def state_of(
    record: DatasetRecord,
    jobs: Collection[JobRecord],
    known: Iterable[Member],
    alive: Iterable[Member],
    copies: Copies,
    moving: int = 0,
) -> DatasetState:
    erasure = pending(record, jobs, known, alive) if record.erased_in else None
    if adds := tuple(job.id for job in traces.awaited(record, jobs)):
        erasure = Pending((*erasure.jobs, *adds), erasure.machines) if erasure else Pending(adds, ())
    return DatasetState(
        name=record.name,
        version=record.version,
        rows=record.rows,
        copies=copies,
        moving=moving,
        erasure=erasure,
        jobs_before_erasure=tuple(job.id for job in traces.to_delete(record, jobs)),
        restored_in=record.went_back_to,
        keeps_files=record.keeps_files,
    )
