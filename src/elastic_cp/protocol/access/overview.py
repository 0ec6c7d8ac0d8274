"""What only the leader knows cheaply: which jobs have not ended, and which the ledger has lost."""

from collections.abc import Iterable

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.control import NO_COORDINATOR, Control
from elastic_cp.protocol.core.datasets import ID_PREFIX
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import every, few_at_a_time
from elastic_cp.protocol.jobs.messages import GetOverview, Nudge

DELETED_AT_ONCE = 32
UNLED = f"{NO_COORDINATOR}, which alone knows whether files lack copies and nodes have caught up"


async def unended_jobs(control: Control) -> tuple[list[JobRecord], list[str]]:
    """Oldest first, and lines for the operator. Without a leader, every record is read."""
    if (overview := await control.ask_leader(GetOverview())) is None:
        return [record for record in await control.jobs() if not record.ended], [
            UNLED
        ] * control.knows_a_leader
    records = await every(map(control.registry.job, overview.unended))
    notes = [
        f"nodes hold files of {kind} {job}, which this ledger does not know. If a machine was started on "
        f"another cluster's data directory, stop it. Only if the ledger has gone back, and the {kind} is not "
        f"wanted, `elastic-cp delete {job}` removes them"
        for job in overview.strays
        for kind in ["dataset" if job.startswith(ID_PREFIX) else "job"]
    ]
    return [record for record in records if record and not record.ended], [*notes, *overview.troubles]


async def delete_job(control: Control, job: str) -> None:
    """Also one of which only files are left, since the ledger has gone back to before it."""
    if await control.registry.job(job) is None:
        overview = await control.ask_leader(GetOverview())
        if overview and job in overview.strays:
            lost = JobRecord(id=job, submitted_at=control.wall_clock(), spec=None)
            await control.registry.create_job(lost.erased())
            return await control.ask_leader(Nudge(job))
    await control.delete(job)


async def delete_jobs(control: Control, jobs: Iterable[str]) -> None:
    """Raises InputError for those that do not exist, once the others are deleted."""

    async def complaint(job: str) -> str | None:
        try:
            await delete_job(control, job)
        except InputError as error:
            return str(error)
        return None

    outcomes = await few_at_a_time(map(complaint, dict.fromkeys(jobs)), DELETED_AT_ONCE)
    if complaints := list(filter(None, outcomes)):
        raise InputError("; ".join([*complaints, *["the others are deleted"] * (None in outcomes)]))


async def delete_ended(control: Control, age_s: float, submitter: str | None) -> list[str]:
    """Returns the ids. A job that is restarted or deleted meanwhile is passed over."""

    def is_due(record: JobRecord) -> bool:
        is_old = record.ended and control.wall_clock() - (record.ended_at or record.submitted_at) >= age_s
        return is_old and submitter in (None, record.party.submitter)

    async def deleted(record: JobRecord) -> str | None:
        try:
            await control.delete(record.id, only_ended=True)
        except InputError:
            return None
        return record.id

    due = filter(is_due, await control.jobs())
    return list(filter(None, await few_at_a_time(map(deleted, due), DELETED_AT_ONCE)))
