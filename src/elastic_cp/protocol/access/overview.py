"""What only the leader knows: what needs the operator, and which jobs the ledger has lost."""

from elastic_cp.protocol.access import sights
from elastic_cp.protocol.access.control import NO_COORDINATOR, Control
from elastic_cp.protocol.core.datasets import ID_PREFIX
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.jobs.messages import GetOverview

UNLED = f"{NO_COORDINATOR}, which alone knows whether files lack copies and nodes have caught up"


async def unended_jobs(control: Control) -> tuple[list[sights.Sight], list[str]]:
    """Oldest first, and lines for the operator."""
    return await both(sights.listing(control, unended=True), _operator_notes(control))


async def _operator_notes(control: Control) -> list[str]:
    if (overview := await control.ask_leader(GetOverview())) is None:
        return [UNLED] if control.link.lease else []
    notes = [
        f"nodes hold files of {kind} {job}, which this ledger does not know. If a machine was started on "
        f"another cluster's data directory, stop it. Only if the ledger has gone back, and the {kind} is not "
        f"wanted, `elastic-cp delete {job}` removes them"
        for job in overview.strays
        for kind in ["dataset" if job.startswith(ID_PREFIX) else "job"]
    ]
    return [*notes, *overview.troubles]


async def ended_jobs(control: Control, age_s: float, submitter: str | None) -> list[str]:
    def is_due(record: JobRecord) -> bool:
        is_old = record.ended and control.wall_clock() - (record.ended_at or record.submitted_at) >= age_s
        return is_old and submitter in (None, record.party.submitter)

    return [each.record.id for each in await sights.listing(control) if is_due(each.record)]


async def delete_ended(control: Control, age_s: float, submitter: str | None) -> list[str]:
    """Returns the ids. A job that is restarted meanwhile is passed over."""
    due = await ended_jobs(control, age_s, submitter)
    if control.meant is None:
        return await control.delete_some(due, only_ended=True)
    await control.delete_some(sorted({*due} & {*control.meant.split()}), only_ended=True)
    return await control.ledger_registry.deleted_among(control.meant.split())
