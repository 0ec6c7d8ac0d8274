"""The changes of a dataset that the leader submits itself, and again after a while if they fail."""

from collections.abc import Collection

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.changes.removal import tombstones
from elastic_cp.protocol.core import traces
from elastic_cp.protocol.core.datasets import Change, DatasetRecord
from elastic_cp.protocol.core.job_ids import new_job_id
from elastic_cp.protocol.core.records import Event, JobRecord, Spec
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.tensor.source import InputOptions

FIRST_RETRY_S, RAREST_RETRY_S = 15.0, 3600.0
CLEARS_NOTE = "clears"
MOST_HALVINGS = 20


def tries(record: DatasetRecord, jobs: Collection[JobRecord], note: str) -> list[JobRecord]:
    """The jobs of one kind that are under way, or have been tried on this version. `note` names the kind."""
    noted = ((job, job.spec.notes.get(note)) for job in traces.changes_of(record.name, jobs) if job.spec)
    return [job for job, own in noted if own and (own == str(record.version) or not job.ended)]


async def submit_if_due(
    cluster: Cluster,
    record: DatasetRecord,
    tried: list[JobRecord],
    change: Change,
    *,
    note: str,
    purpose: str,
) -> None:
    time = cluster.host.wall_clock()
    if not all(job.ended for job in tried):
        return
    if tried and abs(time - tried[-1].submitted_at) < min(FIRST_RETRY_S * len(tried) ** 2, RAREST_RETRY_S):
        return
    spec = Spec(
        inputs=(),
        options=InputOptions.for_new_job({}),
        settings=Settings(rank=1, loss="gaussian"),
        change=change,
        notes={note: str(record.version)},
    )
    event = Event(time, "note", f"submitted by the cluster, to {purpose}")
    job = JobRecord(id=new_job_id(time), submitted_at=time, spec=spec).with_event(event)
    cluster.learn(await cluster.registry.create_job(job))


async def clear_tombstoned_rows(cluster: Cluster, record: DatasetRecord, jobs: Collection[JobRecord]) -> None:
    """The next step. After each failure it is half as large."""
    tried = tries(record, jobs, CLEARS_NOTE)
    failures = min(MOST_HALVINGS, sum(job.state == "failed" for job in tried))
    change = Change(dataset=record.name, clears=tombstones.STEPS << failures)
    await submit_if_due(
        cluster, record, tried, change, note=CLEARS_NOTE, purpose="take erased rows off the disks"
    )
