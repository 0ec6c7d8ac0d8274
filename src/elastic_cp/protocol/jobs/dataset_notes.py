"""The lines that the cluster's status has about a dataset, beside those on its copies."""

from collections.abc import Iterable, Iterator

from elastic_cp.protocol.core.dataset_states import pending
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.epochs.view import some


def of(
    record: DatasetRecord,
    jobs: Iterable[JobRecord],
    known: Iterable[Member],
    alive: Iterable[Member],
    *,
    keeps_files: bool,
) -> Iterator[str]:
    if waits := pending(record, jobs, known, alive):
        causes = (("job", waits.jobs), ("machine", waits.machines))
        on = " and".join(f" on {kind} {some(names)}" for kind, names in causes if names)
        what = "erasure" if record.erased_in > record.deleted_in else "deletion"
        yield f"the {what} of dataset {record.name} is pending{on}"
    if tombstoned := sum(own.is_tombstoned for own in record.tile_files):
        yield (
            f"dataset {record.name} has {tombstoned:,} files with erased rows, which no job reads. They are "
            "rewritten a few at a time; if `elastic-cp jobs` shows that this fails, free some disk space"
        )
    if keeps_files and (record.exists or waits):
        yield (
            f"dataset {record.name} keeps all its files for a backup; "
            "end that with `elastic-cp dataset keep-files --undo`"
        )
    if record.is_as_restored and not record.exists:
        yield f"the restored backup has no dataset {record.name}; if it should exist, add its files again"
    if record.exists and record.is_unconfirmed:
        version = record.went_back_to
        yield f"dataset {record.name} has gone back to version {version}; repeat any later changes"
