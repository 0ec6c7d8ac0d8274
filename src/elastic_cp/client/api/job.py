"""One job on a cluster: watching it, ending it, and exporting its versions."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Collection, Sequence
from functools import partial
from pathlib import Path
from typing import Never

import msgspec
from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.client.api.bridge import Bridge, Errands
from elastic_cp.client.api.description import Describer
from elastic_cp.client.api.export_folder import events_of, export_into, history_of
from elastic_cp.client.api.job_filters import FilterLabels, shown_filters
from elastic_cp.client.api.result import Result, just_written
from elastic_cp.client.options import Location, several
from elastic_cp.client.results.staging_folder import check_destination, for_nodes, staged, write_whole
from elastic_cp.client.results.summary import Event, SavedVersion, Summary
from elastic_cp.client.scratch import DRAFT
from elastic_cp.client.status import JobFailed, OnStatus, Status
from elastic_cp.client.wording import duration
from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, InputError, Stalled
from elastic_cp.protocol.access import job_trace, sights
from elastic_cp.protocol.access.control import NO_COORDINATOR, Control
from elastic_cp.protocol.access.early_export import Abandoned, EarlyExport, Previewed, watch_for_a_preview
from elastic_cp.protocol.access.export_files import export as export_files
from elastic_cp.protocol.access.greetings import Greeter
from elastic_cp.protocol.access.label_files import QUOTES_TIMEOUT_S, with_quotes
from elastic_cp.protocol.access.leader_link import LEAST_TIMEOUT_S
from elastic_cp.protocol.access.overview import unended_jobs
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.access.sights import Sight
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member
from elastic_cp.protocol.core.records import ACTIVE, JobRecord
from elastic_cp.protocol.core.tasks import both, every, first, now
from elastic_cp.protocol.jobs.messages import Look

_POLL_S = 0.25
_TELL_EVERY_S = 0.33
_SILENCE_S = sights.SILENCE_S + 0.5
_ROLL_CALL_S = 0.5
"""For the whole text of a stall, whose news must not wait for silent nodes."""


class Job:
    """From `Cluster.submit` or `Cluster.job`."""

    has_succeeded = False
    """Whether `finish` got as far as the export."""
    _lookup: tuple[float, float] | None = None
    """When `Cluster.job` began and ended, by the loop's clock."""

    def __init__(self, id: str, cluster: object, control: Control, bridge: Bridge) -> None:
        self.id = id
        self._cluster = cluster
        """A Cluster closes its connections when nothing refers to it any more."""
        self._control = control
        self._bridge, self._run = bridge, bridge.run

    def __repr__(self) -> str:
        return f"<Job {self.id}>"

    def status(self) -> Status:
        return self._run(look_at(self._control, self.id, lookup=self._lookup))[1]

    def versions(self) -> list[SavedVersion]:
        """Oldest first. Only the latest ones can still be exported."""
        return history_of(self._record())

    def logs(self) -> list[Event]:
        return events_of(self._run(with_quotes(self._control, self._record())))

    def trace(self, out: Location) -> list[str]:
        """Writes the job's timeline as JSON that Perfetto opens. Returns the nodes that did not answer."""
        trace = self._run(job_trace.trace(self._control, self.id))
        write_trace(out, msgspec.json.encode(trace))
        return list(trace["metadata"]["missing_nodes"])

    def wait(self, *, stall_timeout: float = STALL_TIMEOUT_S, on_status: OnStatus | None = None) -> Status:
        """Returns when the job has converged, or has stopped without converging.

        Raises InputError or JobFailed if it ends otherwise, and Stalled after `stall_timeout` seconds of one
        stall. `on_status` is called several times a second.
        """
        return self._wait(stall_timeout, on_status)

    def _wait(
        self,
        stall_timeout: float,
        on_status: OnStatus | None,
        heed: Callable[[JobRecord], None] = lambda _: None,
        *,
        until_previewed: bool = False,
    ) -> Status:
        """`heed` is shown each record, on the loop."""
        patience = Patience(stall_timeout)
        with self._bridge.meanwhile(patience.count()):
            look = partial(self._look, heed=heed, until_previewed=until_previewed)
            return self._until_ended(patience, on_status, look)

    def _until_ended(
        self, patience: Patience, on_status: OnStatus | None, look: Callable[..., tuple[JobRecord, Status]]
    ) -> Status:
        record: JobRecord | None = None
        last: Status | None = None

        def show(status: Status) -> None:
            if on_status:
                on_status(status)
            if status.state == "stalled" and patience.has_run_out:
                raise Stalled(
                    f"job {self.id} has been stalled for {duration(patience.waited_s)}: {status.reason}"
                )

        def meanwhile(is_silent: bool) -> None:
            if last and is_silent and last.state != "stalled":
                show(replace(last, state="stalled", reason=sights.NO_ANSWER))
            elif last:
                show(last)

        while True:
            try:
                is_stalled = bool(last and last.state == "stalled")
                record, last = look(record, meanwhile, patient=is_stalled)
            except LedgerUnavailable as error:
                if patience.has_run_out:
                    raise Stalled(
                        f"job {self.id} has been stalled for {duration(patience.waited_s)}: {error}"
                    ) from None
                last = last and replace(last, state="stalled", reason=str(error))
                self._run(asyncio.sleep(_POLL_S))
            except InputError as error:  # It has been deleted, which is no fault of the input.
                raise (JobFailed(str(error)) if last else error) from None
            else:
                if last.state != "stalled":
                    patience.moved()
                show(last)
                if last.ended:
                    return _outcome(last)

    def _look(
        self,
        known: JobRecord | None,
        meanwhile: Callable[[bool], None],
        *,
        heed: Callable[[JobRecord], None],
        until_previewed: bool,
        patient: bool,
    ) -> tuple[JobRecord, Status]:
        """`meanwhile` is called while it lasts, with whether its silence has become a stall."""
        errands, is_told, is_silent = Errands(), threading.Event(), False

        def tell() -> None:
            meanwhile(is_silent)
            is_told.set()

        async def notice_silence() -> Never:
            nonlocal is_silent
            with contextlib.suppress(TimeoutError):
                async with self._control.link.timeout(_SILENCE_S):
                    await asyncio.Future()
            is_silent = True
            while True:
                await asyncio.Future()

        async def keep_telling() -> Never:
            is_told.set()
            while True:
                await asyncio.sleep(_TELL_EVERY_S)
                if is_told.is_set():
                    is_told.clear()
                    errands.put(tell)

        async def look() -> tuple[JobRecord, Status]:
            looking = look_at(self._control, self.id, known, patient=patient)
            watching = [watch_for_a_preview(self._control, known)] if until_previewed else []
            record, status = await first(looking, notice_silence(), keep_telling(), *watching)
            heed(record)
            return record, status

        return self._run(look(), errands)

    def finish(
        self,
        out: Location,
        *,
        omit: Collection[str] = (),
        overwrite: bool = False,
        stall_timeout: float = STALL_TIMEOUT_S,
        began: float | None = None,
        on_status: OnStatus | None = None,
    ) -> Result:
        """`wait`, then `export`. This is sooner, since it works on the export while it waits."""
        with objects.patience(stall_timeout):
            check_destination(out, overwrite)
        describer, greeter = Describer(self._control, several(omit), stall_timeout), Greeter(self._control)
        export = partial(self._export, out, None, describer, overwrite, stall_timeout, began, on_status)

        def prepare(record: JobRecord) -> None:
            describer.heed(record)
            greeter.heed(record)

        def wait(heed: Callable[[JobRecord], None], *, until_previewed: bool = False) -> Status:
            status = self._wait(stall_timeout, on_status, heed, until_previewed=until_previewed)
            self.has_succeeded = True
            return status

        with self._bridge.meanwhile(describer.until_cancelled()):
            try:
                with self._bridge.meanwhile(greeter.run()):
                    ended = wait(prepare, until_previewed=True)
            except Previewed as news:
                early = news.export
            else:
                return export(lambda: ended)
            with contextlib.suppress(Abandoned):
                return export(partial(wait, early.heed), early)
            ended = wait(describer.heed)
            return export(lambda: ended)

    def export(
        self,
        out: Location,
        *,
        version: int | None = None,
        omit: Collection[str] = (),
        overwrite: bool = False,
        stall_timeout: float = STALL_TIMEOUT_S,
        began: float | None = None,
        on_status: OnStatus | None = None,
    ) -> Result:
        """Writes the latest saved version, or the given one, without the modes in `omit`.

        With `began`, a reading of `time.monotonic`, the result's total time counts from then. `on_status`
        is called as each shard is written.
        """
        describer = Describer(self._control, several(omit), stall_timeout)
        status, patience = None, Patience(stall_timeout)
        if on_status:
            look = patience.with_ledger(partial(look_at, self._control, self.id))
            status = self._run(patience.during(look))[1]
        return self._export(
            out, version, describer, overwrite, stall_timeout, began, on_status, lambda: status
        )

    def _export(
        self,
        out: Location,
        version: int | None,
        describer: Describer,
        overwrite: bool,
        stall_timeout: float,
        began: float | None,
        on_status: OnStatus | None,
        get_status: Callable[[], Status | None],
        early: EarlyExport | None = None,
    ) -> Result:
        """`get_status` runs on the caller's thread beside the export, and may wait for the job's end."""
        statuses, errands = list[Status | None](), Errands()
        errands.put(lambda: statuses.append(get_status()))

        def show(part: float) -> None:
            if on_status and statuses[0]:
                on_status(replace(statuses[0], phase="export", phase_done=part))

        def progress(done: int, total: int) -> None:
            errands.put(partial(show, done / total))

        with objects.patience(stall_timeout), contextlib.ExitStack() as unpublished:
            try:
                staging = unpublished.enter_context(staged(out, overwrite))
            except (ElasticError, OSError) as error:
                raise (Abandoned() if early else error) from error.__cause__
            places, exporter = (staging, for_nodes(out, staging)), early.export if early else export_files
            self._run(
                export_into(
                    self._control,
                    self.id,
                    version,
                    describer,
                    places,
                    stall_timeout,
                    began,
                    progress,
                    exporter,
                ),
                errands,
            )
            summary = Summary.read(staging / DRAFT)
            unpublished.close()
            return just_written(out, summary)

    def cancel(self) -> Status:
        """Ends the job and keeps its saved versions. A job that has ended stays as it is."""
        return self._status(self._run(self._control.cancel(self.id)))

    def restart(self) -> Status:
        """Runs a job that has no result again, from its input."""
        return self._status(self._run(self._control.restart(self.id)))

    def delete(self) -> None:
        """Removes the job and its data from every node, also from nodes that return later."""
        self._run(self._control.delete(self.id))

    def _record(self) -> JobRecord:
        return self._run(self._control.job(self.id))

    def _status(self, record: JobRecord) -> Status:
        return self._run(status_of(self._control, record))


def write_trace(out: Location, trace: bytes) -> None:
    if (path := Path(out)).is_char_device() or path.is_fifo():
        path.write_bytes(trace)
    else:
        write_whole(path, trace, _is_trace, "trace")


def _is_trace(path: Path) -> bool:
    with path.open("rb") as file:
        if file.read(1) != b"{":
            return False
    try:
        trace = msgspec.json.decode(path.read_bytes(), type=dict[str, msgspec.Raw])
        return "traceEvents" in trace and "missing_nodes" in msgspec.json.decode(trace["metadata"], type=dict)
    except (msgspec.DecodeError, UnicodeDecodeError, KeyError):
        return False


def _outcome(status: Status) -> Status:
    if status.state == "cancelled":
        raise JobFailed(f"job {status.job} was cancelled")
    if status.state == "failed":
        raise (
            InputError(status.reason)
            if status.bad_input
            else JobFailed(f"job {status.job} failed: {status.reason}")
        )
    return status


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
    spent_s = now() - lookup[0] if lookup and now() - lookup[1] < _POLL_S else 0.0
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
    return [replace(status, filters=labels.of(own)) for status, own in zip(found, records, strict=True)]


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
        record = await with_quotes(control, record, QUOTES_TIMEOUT_S if record.ended else _ROLL_CALL_S, alive)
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
        kind = (
            "add"
            if record.spec.inputs
            else "erase"
            if change.erases or change.clears
            else "unload"
            if change.unloads
            else "reopen"
            if change.reopens
            else "drop"
        )
        status = replace(status, dataset=change.dataset, change=kind)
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
