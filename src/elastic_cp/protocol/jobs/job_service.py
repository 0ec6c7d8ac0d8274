"""The leader's answers to clients about jobs.

Rules:
- A write is answered once the ledger has it, and is safe to repeat at any leader.
- A read is *vouched for* once the ledger has shown, after the request came, that the leader's copy is
  current. So a leader that was deposed, or has lost the ledger, passes nothing old for new.
- No request goes through the queue or the history, except for a listing.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import bounds, label_files
from elastic_cp.protocol.core.mirror import BATCH_BYTES, MIRRORED
from elastic_cp.protocol.core.ports import Refused, Request
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.registry import JOBS_AT_ONCE, Registry, encode
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.batches import Batches
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.edits import existing

T = TypeVar("T")

ENDS_TO_WAIT_FOR, LONGEST_RETRY_S = 10, 300.0
"""A refused client is told how long so many jobs have lately taken to end."""
WRITE_S = 15.0
"""A write is not tried for longer, since its client may have given up. One that has not will repeat it."""
JOBS_A_PAGE = 128


class JobService:
    REQUESTS = (m.Submit, m.Withdraw, m.Amend, m.Delete, m.Look, m.ListJobs, m.ReadKey)

    def __init__(
        self,
        registry: Registry,
        catalog: Catalog,
        progress: Callable[[str], m.Progress | None],
        candidates: Callable[[], tuple[str, ...]],
        until_awake: Callable[[], Awaitable[None]],
    ) -> None:
        """`candidates` gives a few nodes that would know the next leader."""
        self._registry, self._catalog = registry, catalog
        self._progress, self._candidates, self._until_awake = progress, candidates, until_awake
        self._submissions = Batches[m.Submit, JobRecord | None](self._create)
        self._deletions = Batches[m.Delete, list[str]](self._delete_all)
        self._ends = deque([now()], ENDS_TO_WAIT_FOR)

    def note_end(self) -> None:
        self._ends.append(now())

    async def handle(self, request: Request[Any]) -> Any:
        match request:
            case m.Look():
                return await self._look(request)
            case m.ListJobs():
                return await self._list(request)
            case m.ReadKey():
                return await self._read(request.key)
            case m.Submit():
                return await _in_time(self._submit(request), WRITE_S)
            case m.Withdraw():
                return await _in_time(request.carry_out(self._registry), WRITE_S)
            case m.Amend():
                await self._require_readable(request.job)
                return await _in_time(request.carry_out(self._registry), WRITE_S)
            case m.Delete():
                await self._require_readable(*request.jobs)
                return await _in_time(self._delete(request), WRITE_S)

    async def _submit(self, request: m.Submit) -> m.Admission:
        record = request.record
        size = len(encode(record))
        if (
            size > bounds.VALUE_BYTES // 2 or label_files.bare_job(record) != record
        ):  # It would fail its batch.
            raise InputError("the job's record is too large for the ledger, or has labels")
        if found := await self._submissions.outcome(request, max(1 / JOBS_AT_ONCE, size / BATCH_BYTES)):
            return m.Admission.of(record, found)
        return m.Admission("full", min(max(1.0, now() - self._ends[0]), LONGEST_RETRY_S))

    async def _create(self, batch: list[m.Submit]) -> list[JobRecord | InputError | None]:
        records, tickets = [own.record for own in batch], [own.ticket for own in batch]
        return await self._registry.create_jobs(records, tickets, bounds.most_unended)

    async def _delete_all(self, batch: list[m.Delete]) -> list[list[str] | InputError]:
        strays = () if self._catalog.rollback.lost else self._catalog.strays()
        return await self._registry.delete_each([(e.jobs, e.only_ended, e.ticket) for e in batch], strays)

    async def _delete(self, request: m.Delete) -> list[str]:
        catalog = self._catalog
        await catalog.changed.until(lambda: catalog.is_ready)
        deleted = await self._deletions.outcome(request, max(1, len(request.jobs)) / JOBS_AT_ONCE)
        for job in deleted:  # Also again, for files that an upload has brought since.
            catalog.tell(JobRecord.of_deleted(job))
        return deleted

    async def _read(self, key: str) -> tuple[bytes, int]:
        kind, _, name = key.partition("/")
        if name in (self._catalog.unreadable if kind == "jobs" else self._catalog.unreadable_datasets):
            raise Refused("missing", "the ledger may have a sound copy by now")
        if key.startswith(MIRRORED):
            entry = await _in_time(self._registry.entry(key), self._left_to_vouch_s())
        else:
            entry = await _in_time(self._registry.entry(key), m.VOUCH_S)
        return (entry.value, entry.revision) if entry else (b"", 0)

    async def _look(self, request: m.Look) -> m.News:
        catalog, job, arrived = self._catalog, request.job, self._registry.mirror.moment()
        held_until = now() + m.HOLD_S

        def is_idle() -> bool:
            known = catalog.unended.get(job)
            return (
                known is not None and known.serial == request.serial and known.state in ("queued", "stalled")
            )

        if request.serial is not None:
            await catalog.await_write(
                job, lambda: catalog.is_ready and job not in catalog.unended, m.GATHER_S
            )
        is_vouched = await self._vouch(arrived)
        if request.serial is not None and is_idle():
            await catalog.await_write(job, lambda: not is_idle(), held_until - now())
        await self._until_awake()
        if not is_vouched:
            return m.News(None, self._progress(job), self._candidates(), is_vouched=False)
        record = catalog.records.get(job)
        if record is None:
            await self._require_readable(job)
            record = existing(job, await self._registry.job(job))
        progress = None if record.ended else self._progress(job)
        return m.News(None if record.serial == request.serial else record, progress, self._candidates())

    async def _list(self, request: m.ListJobs) -> m.JobList:
        catalog = self._catalog
        if not await self._vouch(self._registry.mirror.moment()) or (
            catalog.unreadable and not request.unended
        ):
            raise Refused("missing", "the ledger must be asked")
        await catalog.changed.until(lambda: request.unended or catalog.is_whole)
        await self._until_awake()
        known = catalog.unended if request.unended else catalog.records
        jobs = request.among or sorted(known, key=lambda job: known[job].place)
        page = (known[job] for job in jobs[:JOBS_A_PAGE] if job in known)
        found = [(record, None if record.ended else self._progress(record.id)) for record in page]
        return m.JobList(found, tuple(jobs[JOBS_A_PAGE:]))

    async def _require_readable(self, *jobs: str) -> None:
        catalog = self._catalog
        if not catalog.unreadable.keys().isdisjoint(jobs):
            await self._registry.audit()  # It may have been mended.
            await catalog.scan()
        for job in catalog.unreadable.keys() & set(jobs):
            raise InputError(f"the record of job {job} cannot be read: {catalog.unreadable[job]}")

    async def _vouch(self, since: int) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._left_to_vouch_s()):
                await self._catalog.confirm(since)
                return True
        return False

    def _left_to_vouch_s(self) -> float:
        """A ledger that has already been silent is not waited for as long again."""
        silent_s = max(0.0, now() - self._registry.mirror.unconfirmed_since)
        return max(m.GATHER_S, m.VOUCH_S - silent_s)


async def _in_time(work: Awaitable[T], seconds: float) -> T:
    try:
        async with asyncio.timeout(seconds):
            return await work
    except TimeoutError:
        raise Refused("missing", m.NO_LEDGER) from None
