"""Every place where a cluster can hold a label of a dataset, and what takes it from there.

Place                                           It goes
The dataset's files, lists, filters and paths   With the change itself; old files once no job reads them
An unfinished change's uploads and lists        When it ends. An erasure is pending until then.
A change's quotes, such as its refusal          When the user deletes the job, which `dataset show` lists
A fit of an earlier version                     Likewise
A warm start's rows and lists                   Before they are sent. If that was too early, likewise.
The ledger and the nodes' logs                  They get none. See `label_files.py`.
"""

from collections.abc import Collection

from msgspec.structs import replace

from elastic_cp.protocol.core.datasets import PREFIX, DatasetRecord
from elastic_cp.protocol.core.records import JobRecord, Spec

SIFTED_NOTE = "sifted"
"""In a fit's notes: the version whose erased labels its warm start and its lists are without."""
ERASURE_NOTE = "after_erasure"
"""There too: the latest erasure of what it first read. A restore gives a version's number to another."""


def changes_of(name: str, jobs: Collection[JobRecord]) -> list[JobRecord]:
    """With the refreshes, whose adds may be confirmed already."""
    changes = ((job, (job.spec.add or job.spec).change) for job in jobs if job.spec)
    return [job for job, change in changes if change and change.dataset == name]


def awaited(dataset: DatasetRecord, jobs: Collection[JobRecord]) -> list[JobRecord]:
    """The changes that may hold a label of the latest erasure, and will let go of it by themselves."""

    def may_hold_one(job: JobRecord) -> bool:
        return job.uploading or not (job.ended or (job.is_bare and not job.uploads and not job.lists))

    return [
        job
        for job in _before_the_erasure(dataset, jobs)
        if job.spec and job.spec.inputs and may_hold_one(job)
    ]


def to_delete(dataset: DatasetRecord, jobs: Collection[JobRecord]) -> list[JobRecord]:
    """The jobs that may hold one until they are deleted."""

    def may_hold_one(job: JobRecord, spec: Spec) -> bool:
        if dataset.erased_in and spec.notes.get(ERASURE_NOTE, dataset.erased_by) != dataset.erased_by:
            return True
        read = job.layout.dataset if job.layout else job.pin if job.ended else None
        return _oldest_held(job, spec, read.version if read else dataset.erased_in) < dataset.erased_in

    changes = _before_the_erasure(dataset, jobs)
    refused = {job.id for job in changes if job.is_added or (job.bad_input and not job.is_bare)}
    # The files of a later add still have the rider's rows, which its refusal may quote.
    refused.update(job.id for job in changes_of(dataset.name, jobs) if job.quotes and dataset.erased_in)
    return [
        job
        for job in jobs
        if job.id in refused
        or (job.spec and job.spec.inputs == (PREFIX + dataset.name,) and may_hold_one(job, job.spec))
    ]


def having_read(job: JobRecord, spec: Spec, dataset: DatasetRecord) -> Spec:
    """What a fit has had from that version stays in its lists and events, though it begins again."""
    notes = {ERASURE_NOTE: dataset.erased_by} | spec.notes
    return replace(spec, notes=notes | {SIFTED_NOTE: str(_oldest_held(job, spec, dataset.version))})


def _oldest_held(job: JobRecord, spec: Spec, version: int) -> int:
    return min(version, int(spec.notes.get(SIFTED_NOTE, 0 if job.warm_start else version)))


def _before_the_erasure(dataset: DatasetRecord, jobs: Collection[JobRecord]) -> list[JobRecord]:
    """The changes that were submitted before the latest. If nothing tells when that was, all are.

    An add that uploads lets others pass, so it may commit after an erasure that was submitted later.
    """
    if not dataset.erased_in:
        return []
    changes = changes_of(dataset.name, jobs)
    if dataset.erased_at_turn:
        return [job for job in changes if job.turn < dataset.erased_at_turn]
    # An earlier release has made it.
    known = {each.job for each in dataset.changes if each.version == dataset.erased_in}
    for job in (job for job in changes if job.spec and not job.spec.inputs):
        if job.changed and job.changed.version >= dataset.erased_in:
            known.add(job.id)
    # Once the dataset has forgotten the erasure's job, so many changes have passed that the oldest will do.
    known = known or {each.job for each in dataset.changes[:1] if each.version > dataset.erased_in}
    marks = [job for job in jobs if job.id in known]
    return [job for job in changes if all(_is_before(job, mark) for mark in marks)]


def _is_before(one: JobRecord, other: JobRecord) -> bool:
    """Clients' clocks differ, so they decide only for the records of releases without turns."""
    return one.turn < other.turn if one.turn and other.turn else one.submitted_at < other.submitted_at
