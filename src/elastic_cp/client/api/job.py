"""One job on a cluster: watching it, ending it, and exporting its versions."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Never

import msgspec
from msgspec.structs import replace

from elastic_cp.client.api.bridge import Bridge, Errands
from elastic_cp.client.api.history import events_of, history_of
from elastic_cp.client.api.job_filters import FilterLabels
from elastic_cp.client.api.result import Result
from elastic_cp.client.api.statuses import POLL_S, Heed, Watch, look_at, status_of
from elastic_cp.client.options import Location
from elastic_cp.client.results.staging_folder import write_whole
from elastic_cp.client.results.summary import Event, SavedVersion
from elastic_cp.client.status import JobFailed, OnStatus, Status
from elastic_cp.client.wording import duration
from elastic_cp.errors import STALL_TIMEOUT_S, InputError, Stalled
from elastic_cp.protocol.access import job_trace, sights
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.label_files import QUOTES_TIMEOUT_S, with_quotes
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import first

_TELL_EVERY_S = 0.33
_SILENCE_S = sights.SILENCE_S + 0.5


class Job:
    """From `Cluster.submit` or `Cluster.job`."""

    has_succeeded = False
    """Whether `finish` got as far as the export."""
    _lookup: tuple[float, float] | None = None
    """When `Cluster.job` began and ended, by the loop's clock."""
    _paths: tuple[str, ...] = ()
    """Those of its input, once they are known. The ledger may have them only in part."""

    def __init__(self, id: str, cluster: object, control: Control, bridge: Bridge) -> None:
        self.id = id
        self._cluster = cluster
        """A Cluster closes its connections when nothing refers to it any more."""
        self._control = control
        self._bridge, self._run = bridge, bridge.run

    def __repr__(self) -> str:
        return f"<Job {self.id}>"

    def status(self) -> Status:
        record, status = self._run(look_at(self._control, self.id, lookup=self._lookup))
        if not self._paths and status.state != "stalled" and any("*" in path for path in status.inputs):
            self._run((filed := FilterLabels(self._control, QUOTES_TIMEOUT_S)).read([record]))
            self._paths = filed.paths_of(record)
        return msgspec.structs.replace(status, inputs=self._paths or status.inputs)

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
        heed: Heed = lambda _: None,
        watch: Watch | None = None,
    ) -> Status:
        patience = Patience(stall_timeout)
        with self._bridge.meanwhile(patience.count()):
            look = partial(self._look, heed=heed, watch=watch)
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
                self._run(asyncio.sleep(POLL_S))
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
        heed: Heed,
        watch: Watch | None,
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
            watching = [watch(known)] if watch else []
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
        from elastic_cp.client.api.exporter import Exporter  # Only once the job is on its way.

        def wait(heed: Heed, watch: Watch | None) -> Status:
            status = self._wait(stall_timeout, on_status, heed, watch)
            self.has_succeeded = True
            return status

        place = out, overwrite
        return Exporter(
            self._control, self._bridge, self.id, place, omit, stall_timeout, began, on_status
        ).finish(wait)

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
        from elastic_cp.client.api.exporter import Exporter

        status, patience, place = None, Patience(stall_timeout), (out, overwrite)
        if on_status:
            look = patience.with_ledger(partial(look_at, self._control, self.id))
            status = self._run(patience.during(look))[1]
        exporter = Exporter(
            self._control, self._bridge, self.id, place, omit, stall_timeout, began, on_status
        )
        return exporter.export(version, lambda: status)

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
        raise JobFailed(f"job {status.job} was cancelled" + f", but {status.reason}" * bool(status.reason))
    if status.state == "failed":
        raise (
            InputError(status.reason)
            if status.bad_input
            else JobFailed(f"job {status.job} failed: {status.reason}")
        )
    return status
