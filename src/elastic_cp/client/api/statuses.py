"""What a client shows of jobs, from what it sees of them."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Never

import msgspec
from msgspec.structs import replace

from elastic_cp.client.api.job_filters import FilterLabels, shown_filters
from elastic_cp.client.status import Status
from elastic_cp.protocol.access import sights
from elastic_cp.protocol.access.control import NO_COORDINATOR, Control
from elastic_cp.protocol.access.leader_link import LEAST_TIMEOUT_S
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.access.sights import Sight
from elastic_cp.protocol.core.bare_paths import bare_text
from elastic_cp.protocol.core.headcount import why_withheld
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import ACTIVE, JobRecord, Spec
from elastic_cp.protocol.core.tasks import both, every, now
from elastic_cp.protocol.jobs.messages import Look

Heed = Callable[[JobRecord], None]
"""Is shown each record of a job that is waited for, on the loop."""
Watch = Callable[[JobRecord | None], Awaitable[Never]]
"""Runs beside each look, with the record so far. It ends the wait by raising."""

POLL_S = 0.25
_ROLL_CALL_S = 0.5
"""For the whole text of a stall, whose news must not wait for silent nodes."""


async def look_up(control: Control, job: str) -> tuple[float, float]:
    """Raises InputError if there is no such job. Returns when it began and ended."""
    began = now()
    await control.job(job)
    return began, now()


async def look_at(
    control: Control,
    job: str,
    known: JobRecord | None = None,
    *,
    patient: bool = False,
    lookup: tuple[float, float] | None = None,
) -> tuple[JobRecord, Status]:
    """As `sights.look`. Its deadline also covers a `lookup` that has only just ended."""
    spent_s = now() - lookup[0] if lookup and now() - lookup[1] < POLL_S else 0.0
    sight = await sights.look(control, job, known, spent_s=spent_s, patient=patient)
    return sight.record, await _status(control, sight)


async def status_of(control: Control, record: JobRecord) -> Status:
    """The present one of a job whose record has just been read. A queued job's waits for no silent leader."""
    if record.state in ACTIVE:
        return (await look_at(control, record.id))[1]
    news = None if record.ended else await control.ask_leader(Look(record.id), LEAST_TIMEOUT_S)
    return await _status(control, Sight(record, news.progress if news else None))


async def look_at_unended(control: Control) -> tuple[list[Status], list[str]]:
    """With the lines for the operator."""
    seen, notes = await unended_jobs(control)
    return await _statuses(control, seen), notes


async def look_at_all(control: Control, labels: FilterLabels) -> list[Status]:
    seen = await sights.listing(control)
    records = [each.record for each in seen]
    found, _ = await both(_statuses(control, seen), labels.read(records))
    return [labels.put_in(status, own) for status, own in zip(found, records, strict=True)]


async def _statuses(control: Control, seen: Collection[Sight]) -> list[Status]:
    """The nodes are listed once, for the reasons of all that have failed."""
    has_quotes = any(each.record.ended and _has_quoted_reason(each.record) for each in seen)
    alive = await control.alive() if has_quotes else None
    return await every(_status(control, each, alive) for each in seen)


def _has_quoted_reason(record: JobRecord) -> bool:
    return any(event.quote and event.text == f"{record.state}: {record.reason}" for event in record.events)


def _fit_seconds(record: JobRecord, now_s: float) -> float:
    is_under_way = record.phases and not record.ended
    return record.fit_seconds + (max(0.0, now_s - record.phases[-1].end) if is_under_way else 0.0)


async def _status(control: Control, sight: Sight, alive: Sequence[Member] | None = None) -> Status:
    record, progress, trouble = sight
    if _has_quoted_reason(record):
        from elastic_cp.protocol.access.label_files import QUOTES_TIMEOUT_S, with_quotes

        record = await with_quotes(control, record, QUOTES_TIMEOUT_S if record.ended else _ROLL_CALL_S, alive)
    if (
        progress
        and (whole := progress.whole_reason)
        and bare_text(whole, record.known_folders) == record.reason
    ):
        record = replace(record, reason=whole)
    assert record.spec is not None
    saved = versions[-1] if (versions := record.versions) else None
    status = Status(
        job=record.id,
        state=record.state,
        ended=record.ended,
        reason=record.reason,
        bad_input=record.bad_input,
        version=saved.version if saved else None,
        loss=saved.loss if saved else None,
        fit=saved.fit if saved else None,
        epoch=record.epoch,
        submitted_at=record.submitted_at,
        ended_at=record.ended_at,
        name=record.spec.name,
        time_limit=record.spec.time_limit_s,
        submitter=record.spec.submitter,
        priority=record.spec.priority,
        machines=record.machines if record.state in ACTIVE else (),
        inputs=record.spec.inputs,
        modes=record.spec.options.modes,
        filters=shown_filters(record),
        since=record.spec.options.since,
        until=record.spec.options.until,
        rank=saved.rank if saved and saved.rank else record.rank,
        ranks=record.ranks,
        loss_name=record.spec.settings.loss,
        method=record.spec.settings.method,
        copies_on_one_host=record.one_host,
        killed_for_memory=tuple(dict.fromkeys(kill.node for kill in record.memory_kills)),
        exchanges=saved.exchanges if saved else 0.0,
        bytes_exchanged=saved.bytes_exchanged if saved else 0,
    )
    if change := record.spec.change:
        status = replace(status, dataset=change.dataset, change=kind_of_change(record.spec))
    if (changed := record.changed) and (record.is_added or not record.spec.add):
        counts = {name: count for name, count in msgspec.structs.asdict(changed).items() if name != "job"}
        status = replace(status, dataset_version=changed.version, changed=counts)
    if (layout := record.layout) and (read := layout.dataset):
        status = replace(status, dataset=read.name, dataset_version=read.version)
    if layout:
        status = replace(
            status,
            modes=tuple(mode.name for mode in layout.schema.modes),
            value=layout.schema.value,
            withheld=why_withheld(layout),
            shape=layout.problem.shape,
            nnz=layout.problem.totals.nnz,
            repeats=layout.repeats,
            dropped_rows=layout.dropped,
            fit_seconds=_fit_seconds(record, control.wall_clock()),
        )
    if record.ended:
        return status
    if progress and record.state == "queued":
        why = status.reason or progress.why_waiting
        status = replace(status, queue_place=progress.queue_place, reason=why)
    elif progress:
        status = replace(
            status,
            reason=status.reason or progress.why_waiting,
            phase=progress.phase,
            phase_done=progress.done,
            exchanges=max(progress.exchanges, status.exchanges),
            bytes_exchanged=max(progress.bytes_exchanged, status.bytes_exchanged),
            stragglers=progress.stragglers,
            controller=progress.controller,
        )
    elif record.state != "queued":
        trouble = trouble or NO_COORDINATOR
    # With the coordinator, the ledger or every node gone, nobody is left to write the stall down.
    trouble = trouble or (progress.failure if progress else None)
    if trouble is None or (record.uploading and trouble == NO_COORDINATOR):
        return status
    is_known = record.state == "stalled" and trouble != sights.NO_NODES
    return replace(status, state="stalled", reason=status.reason if is_known and status.reason else trouble)


def kind_of_change(spec: Spec) -> str:
    change = spec.change
    assert change
    kinds = {"add": spec.inputs, "erase": change.erases or change.clears, "unload": change.unloads}
    return next((kind for kind in kinds if kinds[kind]), "reopen" if change.reopens else "drop")
