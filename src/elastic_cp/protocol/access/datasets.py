"""What a client asks about datasets, and does to them without a job."""

import asyncio
import contextlib

from msgspec.structs import replace

from elastic_cp.errors import InputError, Stalled
from elastic_cp.protocol.access.control import ASK_TIMEOUT_S, Control
from elastic_cp.protocol.core import traces
from elastic_cp.protocol.core.dataset_states import DatasetState, Pending, state_of
from elastic_cp.protocol.core.datasets import PREFIX, DatasetRecord, checked_name
from elastic_cp.protocol.core.tasks import both, now
from elastic_cp.protocol.jobs.edits import Cancel
from elastic_cp.protocol.jobs.messages import GetOverview
from elastic_cp.protocol.storage.copy_counts import counted
from elastic_cp.protocol.storage.inventory import Inventory

READERS_BEGIN_WITHIN_S, LOOK_EVERY_S = 60.0, 0.1


async def dataset_record(control: Control, name: str) -> DatasetRecord:
    return _existing(name, await control.registry.dataset(checked_name(name)))


async def dataset_state(control: Control, name: str) -> tuple[DatasetRecord, DatasetState]:
    """Both are of one version."""
    record, overview = await dataset_record(control, name), await control.ask_leader(GetOverview())
    for state in (overview and overview.datasets) or ():
        if state.name == name and state.version > record.version:  # A change came between the two.
            record = await dataset_record(control, name)
        if (state.name, state.version) == (name, record.version):
            # Nothing tells whose rows they have.
            strays = overview.strays if overview and record.erased_in else ()
            return record, replace(state, jobs_before_erasure=(*state.jobs_before_erasure, *strays))
    return record, (await _without_a_leader(control, [record]))[0]


async def dataset_states(control: Control) -> list[DatasetState]:
    """In the order of their names. Without a leader, every record is read."""
    if (overview := await control.ask_leader(GetOverview())) and overview.datasets is not None:
        return list(overview.datasets)
    records = [record for record in await control.registry.datasets() if record.exists]
    return await _without_a_leader(control, records) if records else []


async def delete_dataset(control: Control, name: str, *, keeps_erasures: bool = False) -> None:
    """Jobs that read it go on. Its files then leave every disk, however late a machine returns."""
    life = control.meant or await control.dataset_life(checked_name(name))

    def meant(record: DatasetRecord | None) -> DatasetRecord:
        record = record if record and record.erased_in and not keeps_erasures else _existing(name, record)
        if life != "none since " * (not record.exists) + str(record.deleted_in):
            raise InputError(f"dataset {name} was made after this was asked, so it is not deleted")
        return record

    jobs = await control.registry.unended_jobs()
    meant(await control.registry.dataset(name))  # So none of those jobs is of a later dataset.
    for job in traces.changes_of(name, jobs.values()):
        if job.change:  # An add would begin a new dataset.
            with contextlib.suppress(InputError):
                await control.amend(job.id, Cancel(control.wall_clock(), job.restarts), control.unspent)
    await _until_readers_have_begun(control, name)
    await control.registry.update_dataset(
        name, lambda record: meant(record).emptied(keeps_erasures=keeps_erasures), await control.once()
    )


async def _until_readers_have_begun(control: Control, name: str) -> None:
    """A job takes its version in its first epoch, which follows its submission at once."""
    deadline = now() + READERS_BEGIN_WITHIN_S
    for job, listed in (await control.registry.unended_jobs()).items():
        record = listed if listed.spec and listed.spec.inputs == (PREFIX + name,) else None
        while record and not (record.ended or record.uploading or await control.registry.inputs(record)):
            if now() > deadline:
                raise Stalled(
                    f"dataset {name} was not deleted, since job {job} has yet to open it; "
                    "repeat the command when that job has begun, or cancel the job"
                )
            await asyncio.sleep(LOOK_EVERY_S)
            record = await control.registry.job(job)


async def _without_a_leader(control: Control, records: list[DatasetRecord]) -> list[DatasetState]:
    """The nodes are asked for their copies. Only a leader can tell that no restore has undone an erasure."""
    jobs, _ = await control.registry.readable_jobs(None if any(each.erased_in for each in records) else ())
    nodes = await control.nodes()
    known, alive = [node.member for node in nodes], [node.member for node in nodes if node.alive]
    names = [file.name for record in records for file in record.current_files()]
    found, (roster, kept) = await both(
        Inventory.for_files(control.network, alive, names, ASK_TIMEOUT_S),
        both(control.registry.roster(), control.registry.files_kept()),
    )
    known += roster.unwiped.values()

    def unconfirmed(record: DatasetRecord) -> DatasetState:
        state = state_of(record, jobs.values(), known, alive, counted(record, found))
        erasure = state.erasure or (Pending((), ()) if record.erased_in else None)
        return replace(state, erasure=erasure, keeps_files=kept.is_in_force(records), confirmed=False)

    return list(map(unconfirmed, records))


def _existing(name: str, record: DatasetRecord | None) -> DatasetRecord:
    if record is None or not record.exists:
        raise InputError(f"there is no dataset {name}")
    return record
