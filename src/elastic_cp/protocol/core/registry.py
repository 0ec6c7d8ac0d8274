"""Typed reads and writes of the ledger's records.

Each format has more fields than those before it, which are read as they stand. An earlier release would drop
those fields at its next write, so it must meet no value of its format in a cluster that this release leads.
And while an earlier release leads, nothing but the lease is written in this format, which would end it.

Of a deleted job only the id stays, on a page with the others of its hour. So files go only on the word of a
deletion that the ledger holds, and never for the lack of a record. A ledger that has gone back deletes less.

The key `unended` lists every job that has not ended, so that nobody need read the history to find them. The
transaction that creates or restarts a job enters it, and drops those that have ended since. Earlier releases
kept no such list.
"""

import asyncio
import contextlib
import functools
import itertools
import math
import random
import secrets
import zlib
from collections.abc import Awaitable, Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence
from typing import Any, Never, TypeAlias, TypeVar, cast

import msgspec
from msgspec.structs import replace

from elastic_cp.errors import ElasticError, Forbidden, InputError, Stalled
from elastic_cp.model.scalars import as_python
from elastic_cp.protocol.core import bounds, distance, label_files, tickets
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.folders import FolderRecord
from elastic_cp.protocol.core.ledger_patience import on_answers, renewed_by_answers
from elastic_cp.protocol.core.mirror import HEAD, LISTED, MIRRORED, Mirror, read_all
from elastic_cp.protocol.core.ports import PRESENT, Entry, Ledger, LedgerUnavailable, Refused
from elastic_cp.protocol.core.records import Inputs, JobRecord, Lease, Mounts, Roster, Timing
from elastic_cp.protocol.core.rollback import Rollback
from elastic_cp.protocol.core.tasks import every, few_at_a_time, first, now
from elastic_cp.protocol.core.tickets import Page, Stub, Ticket
from elastic_cp.protocol.core.tokens import RESTORED, Token
from elastic_cp.tensor.source import Schema

T = TypeVar("T")
RecordT = TypeVar("RecordT", JobRecord, DatasetRecord)
Explain: TypeAlias = Callable[[], Awaitable[list[str]]]
"""Gives lines on why the ledger is unavailable."""
OnStall: TypeAlias = Callable[[str], None]
"""Is told the reason, every second for as long as the stall lasts."""
DatasetChange: TypeAlias = tuple[str, Callable[[DatasetRecord], DatasetRecord]]
"""With its name."""

FORMAT = 6
EARLIER_RELEASE = "an earlier release led this cluster last; upgrade and start its machines"
LEASE_KEY = "seat"
REMEMBERED_WRITES = 64
REMEMBERED_TIMINGS = 64
DECODED_AT_ONCE = 16
JOBS_AT_ONCE = 32
"""That one transaction creates or deletes."""
RETRY_S = 0.2
ANSWERS_A_WRITE = 4
SLOWEST_BYTES_A_SECOND = 10_000
"""A write that keeps up with this may only be crossing a thin link."""
STALLED_AFTER_S = 2.5
"""A stall must show within 5 s, of which a command may have spent 2 s on a silent leader."""
SLOWNESS_REMEMBERED_S = 120.0
_ERASED = Inputs((), Schema(modes=(), value=None))
_UNREADABLE = (ElasticError, IndexError, ValueError, zlib.error, msgspec.DecodeError)


def encode(value: object) -> bytes:
    return bytes([FORMAT]) + zlib.compress(msgspec.msgpack.encode(value, enc_hook=as_python), 1)


def _bounded(value: object) -> bytes:
    if len(data := encode(value)) <= bounds.VALUE_BYTES:
        return data
    size = f"takes {len(data):,} bytes, and the ledger holds {bounds.VALUE_BYTES:,} in one value"
    if isinstance(value, Inputs):
        is_window = value.sources and value.sources[0].tiles
        advice = "choose fewer weeks with --since and --until" if is_window else "give fewer, larger files"
        raise InputError(f"the list of {len(value.sources):,} files {size}; {advice}")
    if isinstance(value, DatasetRecord):
        raise InputError(
            f"dataset {value.name} is unchanged, since its record with {len(value.files()):,} files {size}. "
            "Every week has its own files, so drop old weeks, or leave stray dates out with --drop-before"
        )
    raise ElasticError(f"{'the list of nodes' if isinstance(value, Roster) else 'the record'} {size}")


def decode(entry: Entry, kind: type[T]) -> T:
    if not 1 <= entry.value[0] <= FORMAT:
        raise ElasticError(f"the ledger holds format {entry.value[0]}; this release reads format {FORMAT}")
    return msgspec.msgpack.decode(zlib.decompress(entry.value[1:]), type=kind)


def new_token() -> str:
    """For a write that must be applied only once, however often it is tried."""
    return secrets.token_hex(6)


def _applied_once(
    change: Callable[[RecordT], RecordT], token: str | None = None
) -> Callable[[RecordT], RecordT]:
    token = token or new_token()

    def once(record: RecordT) -> RecordT:
        if token in record.writes or (changed := change(record)) is record:
            return record
        writes = (*record.writes[-REMEMBERED_WRITES + 1 :], token)
        return _without_new_labels(replace(changed, serial=record.serial + 1, writes=writes), record)

    return once


def follows(record: RecordT, known: RecordT) -> bool:
    """Whether it is the known one, or comes from it, as far as its tokens reach back."""
    back = record.serial - known.serial
    return back >= 0 and (
        back >= len(record.writes) or not known.writes or record.writes[-1 - back] == known.writes[-1]
    )


def _standing(inputs: Inputs | None, record: JobRecord) -> Inputs | None:
    if (
        inputs and inputs.sources and record.pin and not inputs.sources[0].tiles
    ):  # A refresh's add is written.
        return None
    return None if inputs and inputs.dataset and inputs.dataset.is_void_beside(record.pin) else inputs


def _new_head() -> bytes:
    return encode(secrets.token_hex(8))


def _page_of(job: str) -> str:
    """An id begins with its date and hour."""
    return f"deleted/{job[:11]}"


def _is_on(page: str | None, job: str) -> bool:
    return f"\n{job}\n" in (page or "") and "\n" not in job


def _key_of(record: JobRecord | DatasetRecord) -> str:
    return f"jobs/{record.id}" if isinstance(record, JobRecord) else f"datasets/{record.name}"


def _without_new_labels(new: RecordT, old: RecordT | None = None) -> RecordT:
    """Only a record of an earlier format may have any, and only until it is migrated."""
    if isinstance(new, JobRecord):
        has_new = new.is_bare and label_files.bare_job(new) != new
    else:
        had = isinstance(old, DatasetRecord) and label_files.has_labels(old.options)
        has_new = label_files.has_labels(new.options) and not had
    if has_new:
        raise AssertionError(f"{_key_of(new)} would bring labels into the ledger")
    return new


async def _tell_of_silence(on_stall: OnStall, answered: asyncio.Event) -> Never:
    while True:
        answered.clear()
        await first(distance.sleep(STALLED_AFTER_S), answered.wait())
        while not answered.is_set():
            on_stall("no answer from the ledger")
            await asyncio.sleep(1.0)


class _Write(msgspec.Struct, eq=False):
    key: str
    began: float
    sending_s: float = 0.0
    """What its size would explain on a thin link."""

    def holds_up(self, job: str) -> bool:
        kind, *names = self.key.split("/")
        return kind not in ("jobs", "inputs") or names[0] == job


class _Draft:
    """A transaction that holds only if nothing that it has read has changed."""

    def __init__(
        self, fetch: Callable[[str], Awaitable[Entry | None]], decoded: Callable[[str, Entry, Any], Any]
    ) -> None:
        self.expected: dict[str, int] = {}
        self.values: dict[str, Any] = {}
        """None removes the key."""
        self.generation: int | None = None
        """The mirror's, if it rests on more of that copy than a transaction could compare."""
        self._fetch, self._decoded = fetch, decoded
        self._read: dict[str, Entry | None] = {}
        self._holders: set[str] | None = None

    async def read(self, key: str, kind: type[T]) -> T | None:
        if key in self.values:
            return cast(T | None, self.values[key])
        if key not in self._read:
            self._read[key] = await self._fetch(key)
        entry = self._read[key]
        self.expected[key] = entry.revision if entry else 0
        return self._decoded(key, entry, kind) if entry else None

    async def has(self, key: str) -> bool:
        """If so, the transaction holds for as long as the key exists, whatever is written there."""
        self.expected[key] = PRESENT if await self._fetch(key) else 0
        return bool(self.expected[key])

    async def job(self, job: str) -> JobRecord | None:
        """As `Registry.job`."""
        if found := await self.read(f"jobs/{job}", JobRecord):
            return found
        return JobRecord.of_deleted(job) if await self.is_deleted(job) else None

    async def is_deleted(self, job: str) -> bool:
        return _is_on(await self.read(_page_of(job), str), job)

    async def enter_as_deleted(self, job: str) -> None:
        page = await self.read(key := _page_of(job), str) or "\n"
        self.values[key] = page if _is_on(page, job) else f"{page}{job}\n"

    async def page(self, ticket: Ticket) -> Page:
        return await self.read(tickets.key_of(ticket.page), Page) or Page()

    async def put_stub(self, ticket: Ticket, stub: Stub) -> None:
        self.values[tickets.key_of(ticket.page)] = (await self.page(ticket)).with_stub(ticket, stub)

    async def require(self, ticket: Ticket | None) -> None:
        """That it may write, and that its token is valid."""
        if ticket and ticket.holder:
            if self._holders is None:
                self._holders = {each.standing for each in await self.read("tokens", list[Token]) or ()}
            if ticket.holder not in self._holders:
                raise Forbidden("that token was revoked; an operator can add a new one")
        if ticket:
            (await self.page(ticket)).require_open(ticket)


class Registry:
    """Retries while the ledger is unavailable: for `patience_s`, or without end if that is None."""

    def __init__(
        self,
        ledger: Ledger,
        patience_s: float | None = None,
        explain: Explain | None = None,
        on_stall: OnStall | None = None,
    ) -> None:
        self.misplaced: set[str] = set()
        """The ids of the jobs and datasets that the latest listing met only under a damaged key."""
        self._on_stall = on_stall
        self._explain = explain
        self._failure = ""
        """Of the latest attempt that has ended."""
        self._ledger = ledger
        self._mirror: Mirror | None = None
        self._decoded: dict[str, tuple[bytes, Any]] = {}
        """By key, the mirror's records of jobs and datasets, each with the value that it was decoded from."""
        self._patience_s = patience_s
        self._slowest_s = self._slowest_until = 0.0
        self._writes: list[_Write] = []
        self._is_of_this_release: bool | None = None
        """Whether the lease was this release's when it was last read."""

    def with_stall_timeout(self, timeout_s: float, stalls: list[Stalled]) -> "Registry":
        """All that share the list end with the first stall that is put there."""
        patient = _Stalling(self._ledger, max(timeout_s, STALLED_AFTER_S), self._explain, self._on_stall)
        patient.stalls = stalls
        return patient

    @contextlib.contextmanager
    def mirrored(self, on_job: Callable[[JobRecord], None], on_void: Callable[[], None]) -> Iterator[None]:
        """For a leader. `on_job` gets each job's record that it writes, and `on_void` is the mirror's."""

        def on_write(key: str, entry: Entry | None) -> None:
            if key.startswith("jobs/") and entry:
                on_job(self._decode(key, entry, JobRecord))
            elif key.startswith("jobs/"):
                self._decoded.pop(key, None)
                on_job(JobRecord.of_deleted(key.removeprefix("jobs/")))

        self._mirror = mirror = Mirror(self._ledger, _new_head, on_write, on_void)
        try:
            yield
        finally:
            mirror.close()
            if self._mirror is mirror:
                self._mirror, self._decoded = None, {}

    @property
    def mirror(self) -> Mirror:
        if self._mirror is None:
            raise Refused("stale", "this node no longer leads")
        return self._mirror

    async def confirm(self, since: int | None = None) -> None:
        """As the mirror's, by default as of now."""
        mirror = self.mirror
        since = since or mirror.moment()
        await self._retry(lambda: mirror.confirm(since))

    async def audit(self) -> None:
        await self._retry_pages(self.mirror.audit)

    @property
    def slowness_s(self) -> float:
        """The longest that the ledger has lately taken to give an answer. Outages do not count."""
        return self._slowest_s if now() < self._slowest_until else 0.0

    def has_overdue_write(self, job: str, after_s: float) -> bool:
        """Those of other jobs do not count."""
        return any(write.holds_up(job) for write in self._overdue_writes(after_s))

    def has_lost_write(self, after_s: float) -> bool:
        """Any overdue one but a long list of files, which is not worth every other job's epoch."""
        overdue = self._overdue_writes(after_s)
        return any(write.sending_s < after_s or not write.key.startswith("inputs/") for write in overdue)

    def _overdue_writes(self, after_s: float) -> list[_Write]:
        """Tried for so long, and for longer than a slow ledger or their size would explain."""
        due_s = max(after_s, ANSWERS_A_WRITE * self.slowness_s)
        return [write for write in self._writes if now() - write.began > max(due_s, write.sending_s)]

    async def why_silent(self) -> list[str]:
        """For a caller that gives up before a call does."""
        lines = await self._explain() if self._explain else []
        return [self._failure, *lines] if self._failure else lines

    async def job(self, job: str) -> JobRecord | None:
        """A deleted job has a record with only its id."""
        if record := await self._read(f"jobs/{job}", JobRecord):
            return record
        return JobRecord.of_deleted(job) if await self.deleted_among([job]) else None

    async def deleted_among(self, jobs: Iterable[str]) -> list[str]:
        """Of jobs without a record. A leader answers as of its last confirmation."""
        pages, deleted = dict[str, str | None](), []
        for job in jobs:
            if (key := _page_of(job)) not in pages:
                entry = await self._retry(functools.partial(self._peek, key))
                pages[key] = decode(entry, str) if entry else None
            deleted += [job] * _is_on(pages[key], job)
        return deleted

    async def timings(self) -> list[Timing]:
        """Of the latest fits that were deleted, oldest first."""
        return await self._read("timings", list[Timing]) or []

    async def jobs(self) -> list[JobRecord]:
        """In the order of submission, with any that an earlier release has deleted."""
        records, unreadable = await self.readable_jobs()
        for job, why in unreadable.items():
            raise ElasticError(f"the record of job {job} cannot be read: {why}")
        return list(records.values())

    async def readable_jobs(
        self, unended_and: Collection[str] | None = None
    ) -> tuple[dict[str, JobRecord], dict[str, str]]:
        """By id and in that order; and why the others cannot be decoded.

        With ids, ended jobs may be left out, except for those.
        """
        records, unreadable = await self._read_all("jobs/", JobRecord, unended_and)
        records.sort(key=lambda record: record.place)
        return {record.id: record for record in records}, unreadable

    async def unended_jobs(self) -> dict[str, JobRecord]:
        """The readable ones. It costs as little beside a long history."""
        records, _ = await self.readable_jobs(unended_and=())
        return {job: record for job, record in records.items() if not record.ended}

    async def shorten_the_list(self, longer_than: int) -> None:
        """For a leader. A client that writes without one takes the list's length for the queue's."""

        async def plan(draft: _Draft) -> None:
            listed = await draft.read("unended", list[str]) or []
            if len(listed) > longer_than and (unended := await self._unended(draft)) != listed:
                draft.values["unended"] = unended

        await self._transact("unended", plan)

    async def _unended(self, draft: _Draft) -> list[str]:
        """The draft holds only if no job is created or restarted meanwhile. Only a leader leaves any out."""
        draft.generation = self._mirror.generation if self._mirror else None
        listed = await draft.read("unended", list[str])
        if listed is None:
            records, unreadable = await self.readable_jobs()
            return [*(job for job, record in records.items() if not record.ended), *unreadable]
        if self._mirror is None:
            return listed

        def has_ended(key: str, entry: Entry) -> bool:
            try:
                return self._decode(key, entry, JobRecord).ended
            except _UNREADABLE:
                return False

        entries = await self._mirror.peek_all([f"jobs/{job}" for job in listed])
        return [key.removeprefix("jobs/") for key, entry in entries.items() if not has_ended(key, entry)]

    async def create_job(self, record: JobRecord) -> JobRecord:
        """Whatever the queue's length."""
        (found,) = await self.create_jobs([record])
        assert isinstance(found, JobRecord)
        return found

    async def create_jobs(
        self,
        records: Sequence[JobRecord],
        given: Sequence[Ticket | None] = (),
        bound: Callable[[JobRecord], float] = lambda _: math.inf,
    ) -> list[JobRecord | InputError | None]:
        """JOBS_AT_ONCE at most. An id that is or was in use is not written, and gives the record it has.

        A job gives None if as many as its `bound` have not ended.
        """
        records = [_without_new_labels(replace(record, is_bare=True)) for record in records]

        async def create(
            draft: _Draft, unended: list[str], record: JobRecord, ticket: Ticket | None
        ) -> JobRecord | InputError | None:
            if found := await draft.job(record.id):
                return found
            if len(unended) >= bound(record):
                return None
            if ticket:
                try:
                    await draft.require(ticket)
                except InputError as refusal:
                    return refusal
                is_spent = ticket.spends and not record.uploading
                await draft.put_stub(ticket, Stub(ticket.attempt, record.id, is_spent))
            unended.append(record.id)
            turn = (await draft.read("turn", int) or 0) + 1
            record = replace(record, turn=turn)
            draft.values |= {"turn": turn, "unended": unended, f"jobs/{record.id}": record}
            return record

        async def plan(draft: _Draft) -> list[JobRecord | InputError | None]:
            if any(given):  # Side by side, since the mirror lacks them.
                await every(map(draft.page, filter(None, given)))
            if self._mirror is None and len(records) == 1:  # A client's, to which each read is a slow call.
                listed, turn = draft.read("unended", list[str]), draft.read("turn", int)
                await every([listed, turn, draft.job(records[0].id)])
            unended = await self._unended(draft)
            return [await create(draft, unended, *pair) for pair in itertools.zip_longest(records, given)]

        return await self._transact("turn", plan)

    async def bar_job(self, job: str) -> JobRecord:
        """Enters an id as deleted unless it has a record, so that no late write can create the job."""

        async def plan(draft: _Draft) -> JobRecord:
            if (found := await draft.job(job)) is None:
                await draft.enter_as_deleted(job)
            return found or JobRecord.of_deleted(job)

        return await self._transact("deleted/", plan)

    async def delete_jobs(
        self, jobs: Collection[str], *, only_ended: bool = False, ticket: Ticket | None = None
    ) -> list[str]:
        """JOBS_AT_ONCE at most. Returns those that are deleted, now or before."""
        (deleted,) = await self.delete_each([(jobs, only_ended, ticket)])
        if isinstance(deleted, InputError):
            raise deleted
        return deleted

    async def delete_each(
        self, requests: Sequence[tuple[Collection[str], bool, Ticket | None]], strays: Container[str] = ()
    ) -> list[list[str] | InputError]:
        """Each has the arguments of `delete_jobs`, and all have one transaction. `strays` need no record."""

        async def delete(
            draft: _Draft, jobs: Collection[str], only_ended: bool, ticket: Ticket | None
        ) -> InputError | None:
            for job in jobs:
                record = await draft.read(f"jobs/{job}", JobRecord)
                if (record.ended or not only_ended) if record else job in strays:
                    try:
                        await draft.require(ticket)
                    except InputError as refusal:
                        return refusal
                    draft.values |= {f"jobs/{job}": None, f"inputs/{job}/": None}
                    await draft.enter_as_deleted(job)
                    if record and (timing := record.erased().timing):
                        timings = await draft.read("timings", list[Timing]) or []
                        draft.values["timings"] = [*timings, timing][-REMEMBERED_TIMINGS:]
            return None

        async def plan(draft: _Draft) -> list[list[str] | InputError]:
            refusals = [await delete(draft, *each) for each in requests]
            # The pages are read last, so that they have every deletion which a missing record has shown.
            return [
                refusal or [job for job in jobs if await draft.is_deleted(job)]
                for refusal, (jobs, _, _) in zip(refusals, requests, strict=True)
            ]

        return await self._transact("deleted/", plan)

    async def update_job(
        self,
        job: str,
        change: Callable[[JobRecord], JobRecord],
        token: str | None = None,
        ticket: Ticket | None = None,
        dataset: DatasetChange | None = None,
    ) -> JobRecord:
        """Applies `change`, and any of a dataset, once for the token. If one raises, nothing is written.

        A job stays ended if the queue is full. The token is then spent, so no later attempt restarts it.
        """

        def bare(record: JobRecord) -> JobRecord:
            new = change(record)
            return label_files.with_bare_paths(new, record) if new is not record and new.is_bare else new

        once = _applied_once(bare, token)

        async def plan(draft: _Draft) -> JobRecord:
            if (record := await draft.read(key := f"jobs/{job}", JobRecord)) is None:
                if not await draft.is_deleted(job):
                    raise InputError(f"there is no job {job}")
                change(record := JobRecord.of_deleted(job))
            elif (new := once(record)) is not record:
                await draft.require(ticket)
                if ticket and ticket.spends:
                    await draft.put_stub(ticket, Stub(ticket.attempt, job, True))
                if dataset:
                    found = await draft.read(own := f"datasets/{dataset[0]}", DatasetRecord)
                    draft.values[own] = _applied_once(dataset[1])(found or DatasetRecord.unused(dataset[0]))
                if record.ended and not new.ended:
                    others = [each for each in await self._unended(draft) if each != job]
                    if len(others) < bounds.most_unended(new):
                        draft.values["unended"] = [*others, job]
                    else:
                        new = replace(record, serial=new.serial, writes=new.writes)
                draft.values[key] = record = new
            return record

        return await self._transact(f"jobs/{job}", plan)

    async def inputs(self, record: JobRecord) -> Inputs | None:
        """A deleted job has no sources."""
        found = await self._read(f"inputs/{record.id}/{record.run}", Inputs)
        return _ERASED if not found and await self.deleted_among([record.id]) else _standing(found, record)

    async def fix_inputs(self, record: JobRecord, inputs: Inputs) -> Inputs:
        """The first list to be written stands, unless a later epoch has pinned the dataset anew."""
        key, inputs = (
            f"inputs/{record.id}/{record.run}",
            label_files.bare_inputs(inputs, record.known_folders),
        )

        async def plan(draft: _Draft) -> Inputs:
            fixed = _standing(await draft.read(key, Inputs), record)
            if not await draft.has(f"jobs/{record.id}") or (fixed and inputs.sources and not fixed.sources):
                raise InputError(f"job {record.id} was deleted")
            if fixed is None:
                draft.values[key] = fixed = inputs
            return fixed

        has_added = bool(record.pin and record.spec and record.spec.add)
        return await self._transact(key, plan, likely_absent=() if has_added else (key,))

    async def strip_inputs(self, record: JobRecord) -> None:
        """For the migration. Up to format 4 they had whole paths, and the filters of the job's dataset."""

        def bare(found: Inputs) -> Inputs:
            if (read := found.dataset) and label_files.has_labels(read.options):
                return replace(found, dataset=replace(read, options=label_files.bare(read.options)))
            return label_files.bare_inputs(found, record.known_folders) if not found.is_bare else found

        async def plan(key: str, draft: _Draft) -> None:
            if (found := await draft.read(key, Inputs)) and (new := bare(found)) is not found:
                draft.values[key] = new

        for key in (f"inputs/{record.id}/{run}" for run in range(record.run + 1)):
            await self._transact(key, functools.partial(plan, key))

    async def long_lists(self, job: str) -> tuple[list[str], dict[str, str]]:
        """For the migration: those of format 4, and their pieces by name."""
        stored, prefix = await self._read(f"lists/{job}", list[str]), f"lists/{job}/"
        entries = await self._retry(lambda: self._ledger.scan(prefix))
        return stored or [], {key.removeprefix(prefix): decode(each, str) for key, each in entries.items()}

    async def erase_long_lists(self, job: str = "", *, but_of: Container[str] = ()) -> None:
        """For the migration. By default those of all jobs."""
        for key in await self._retry(lambda: self._ledger.revisions(f"lists/{job}")):
            if key.split("/")[1] not in but_of:
                empty: object = "" if key.count("/") > 1 else []
                await self._swap(key, object, lambda found: found if found == empty else empty)  # noqa: B023

    async def dataset(self, name: str) -> DatasetRecord | None:
        """Also one that has been deleted, or whose first add has not ended."""
        return await self._read(f"datasets/{name}", DatasetRecord)

    async def datasets(self) -> list[DatasetRecord]:
        records, unreadable = await self.readable_datasets()
        for name, why in unreadable.items():
            raise ElasticError(f"the record of dataset {name} cannot be read: {why}")
        return list(records.values())

    async def readable_datasets(self) -> tuple[dict[str, DatasetRecord], dict[str, str]]:
        """By name and in that order; and why the others cannot be decoded."""
        records, unreadable = await self._read_all("datasets/", DatasetRecord)
        return {each.name: each for each in sorted(records, key=lambda each: each.name)}, unreadable

    async def update_datasets(self, change: Callable[[DatasetRecord], DatasetRecord]) -> None:
        for name in (await self.readable_datasets())[0]:
            await self.update_dataset(name, change)

    async def update_dataset(
        self, name: str, change: Callable[[DatasetRecord], DatasetRecord], ticket: Ticket | None = None
    ) -> DatasetRecord:
        """As `update_job`. A name that was never used has a record without a version."""
        once, unused = _applied_once(change), DatasetRecord.unused(name)
        return await self._swap(
            f"datasets/{name}", DatasetRecord, lambda found: once(found or unused), ticket
        )

    async def migrate(self) -> None:
        """For each new leader. Rewrites the jobs of earlier releases, whose clients are then refused."""

        async def rewrite(key: str, draft: _Draft) -> None:
            if found := await draft.read(key, JobRecord):
                draft.values[key] = found

        if await self._read("migrated", int) != FORMAT:
            keys = [f"jobs/{job}" for job in (await self.readable_jobs())[0]]
            rewrites = (self._transact(key, functools.partial(rewrite, key)) for key in keys)
            await few_at_a_time(rewrites, JOBS_AT_ONCE)
            await self._swap("migrated", int, lambda _: FORMAT)

    async def roster(self) -> Roster:
        return await self._read("roster", Roster) or Roster()

    async def update_roster(self, change: Callable[[Roster], Roster], ticket: Ticket | None = None) -> Roster:
        """Without a ticket `change` may be applied twice, so it must be idempotent."""
        return await self._swap("roster", Roster, lambda found: change(found or Roster()), ticket)

    async def rollback(self) -> Rollback:
        return await self._read("rollback", Rollback) or Rollback()

    async def update_rollback(self, change: Callable[[Rollback], Rollback]) -> Rollback:
        """`change` may be applied twice, so it must be idempotent."""
        return await self._swap("rollback", Rollback, lambda found: change(found or Rollback()))

    async def files_kept(self) -> FilesKept:
        return await self._read("kept", FilesKept) or FilesKept()

    async def update_files_kept(
        self, change: Callable[[FilesKept], FilesKept], ticket: Ticket | None = None
    ) -> FilesKept:
        """As `update_roster`."""
        return await self._swap("kept", FilesKept, lambda found: change(found or FilesKept()), ticket)

    async def tokens(self) -> list[Token]:
        return await self._read("tokens", list[Token]) or []

    async def change_tokens(
        self, change: Callable[[list[Token]], list[Token]], ticket: Ticket | None = None
    ) -> None:
        """As `update_roster`."""
        await self._swap("tokens", list[Token], lambda found: change(found or []), ticket)

    async def restore_tokens(self, among: Container[str] | None = None) -> None:
        """When the ledger has gone back. `among` has the `standing` of those that it had then."""

        def marked(own: Token) -> Token:
            return replace(own, era=RESTORED) if among is None or own.standing in among else own

        async def plan(draft: _Draft) -> None:
            old = await draft.read("tokens", list[Token]) or []
            if (new := list(map(marked, old))) != old:
                draft.values["tokens"] = new

        await self._transact("tokens", plan)

    async def stub_count(self, page: int) -> int:
        return (await self._read(tickets.key_of(page), Page) or Page()).count

    async def stub(self, ticket: Ticket) -> Stub:
        return (await self._read(tickets.key_of(ticket.page), Page) or Page()).stub(ticket)

    async def close_ticket(self, ticket: Ticket) -> Stub:
        """Before a refusal is told. This attempt and earlier ones can then write no more."""

        async def plan(draft: _Draft) -> Stub:
            stub = (await draft.page(ticket)).stub(ticket)
            if not stub.is_spent and stub.attempt <= ticket.attempt:
                await draft.put_stub(ticket, replace(stub, attempt=ticket.attempt + 1))
            return stub

        return await self._transact(tickets.key_of(ticket.page), plan)

    async def folders(self) -> FolderRecord:
        return await self._read("folders", FolderRecord) or FolderRecord()

    async def change_folders(self, change: Callable[[FolderRecord], FolderRecord]) -> FolderRecord:
        """`change` may be applied twice, so it must be idempotent."""
        return await self._swap("folders", FolderRecord, lambda found: change(found or FolderRecord()))

    async def mounts(self, machine: str) -> Mounts:
        return await self._read(f"mounted/{machine}", Mounts) or Mounts()

    async def change_mounts(self, machine: str, change: Callable[[Mounts], Mounts]) -> None:
        def changed(found: Mounts | None) -> Mounts:
            new = change(found or Mounts())
            return found if found and new == found else new

        await self._swap(f"mounted/{machine}", Mounts, changed)

    async def noted_mounts(self) -> dict[str, Mounts]:
        entries = await self._retry(lambda: self._ledger.scan("mounted/"))
        return {key.removeprefix("mounted/"): decode(entry, Mounts) for key, entry in entries.items()}

    async def count_minority(self, term: int) -> int:
        """Notes that this term's leader hears under half of the nodes. Returns for how many in a row."""

        def change(found: list[int] | None) -> list[int]:
            since, last = found or (term, term)
            return [since if term - last in (0, 1) else term, term]

        since, _ = await self._swap("minority", list[int], change)
        return term - since + 1

    async def lease(self) -> tuple[Lease | None, int]:
        """The lease and its revision."""
        return self._lease(await self._retry(lambda: self._ledger.read(LEASE_KEY)))

    async def peek_lease(self) -> tuple[Lease | None, int]:
        """The same in one cheap attempt, unless that meets a damaged copy."""
        entry = await self._ledger.peek(LEASE_KEY)
        with contextlib.suppress(*_UNREADABLE):
            return self._lease(entry)
        return self._lease(await self._ledger.read(LEASE_KEY))

    async def claim_lease(self, lease: Lease, revision: int) -> int | None:
        """One attempt. None if it lost or is undecided: read the lease to learn more."""
        try:
            return await self._timed(self._ledger.swap(LEASE_KEY, revision, encode(lease)))
        except LedgerUnavailable:
            self._doubt()
            return None

    def _lease(self, entry: Entry | None) -> tuple[Lease | None, int]:
        self._is_of_this_release = entry is None or entry.value[0] == FORMAT
        return (decode(entry, Lease), entry.revision) if entry else (None, 0)

    async def is_of_this_release(self) -> bool:
        """Otherwise nothing can be written until one of its nodes leads."""
        self._lease(await self._retry(lambda: self._ledger.read(LEASE_KEY)))
        return bool(self._is_of_this_release)

    async def _require_this_release(self) -> None:
        if not self._is_of_this_release:
            self._lease(await self._ledger.read(LEASE_KEY))
        if not self._is_of_this_release:
            raise LedgerUnavailable(EARLIER_RELEASE)

    async def entry(self, key: str) -> Entry | None:
        async def attempt() -> Entry | None:
            if (mirror := self._mirror) and key.startswith(MIRRORED):
                await mirror.confirm(mirror.moment())
            return await self._peek(key)

        return await self._retry(attempt)

    async def _read(self, key: str, kind: type[T]) -> T | None:
        return self._decode(key, entry, kind) if (entry := await self.entry(key)) else None

    async def _peek(self, key: str) -> Entry | None:
        source = self._mirror.peek if self._mirror and key.startswith(MIRRORED) else self._ledger.read
        return await source(key)

    def _decode(self, key: str, entry: Entry, kind: type[T]) -> T:
        if not (self._mirror and key.startswith(LISTED)):
            return decode(entry, kind)
        if self._decoded.get(key, (None,))[0] != entry.value:
            self._decoded[key] = entry.value, decode(entry, kind)
        return cast(T, self._decoded[key][1])

    async def _read_all(
        self, prefix: str, kind: type[RecordT], unended_and: Collection[str] | None = None
    ) -> tuple[list[RecordT], dict[str, str]]:
        async def attempt() -> Mapping[str, Entry]:
            if mirror := self._mirror:
                await mirror.confirm(mirror.moment())
            keys = None if unended_and is None else await self._unended_keys(unended_and)
            if mirror is None:
                return await (self._ledger.scan(prefix) if keys is None else read_all(self._ledger, keys))
            return dict(await mirror.listing(prefix)) if keys is None else await mirror.peek_all(keys)

        records, unreadable, rest_at = dict[str, RecordT](), dict[str, str](), 0
        for key, entry in (await self._retry_pages(attempt)).items():
            known = self._decoded.get(key)
            try:
                records[key] = self._decode(key, entry, kind)
            except _UNREADABLE as error:
                unreadable[key.removeprefix(prefix)] = str(error)
            if known is not self._decoded.get(key) and (rest_at := rest_at + 1) % DECODED_AT_ONCE == 0:
                await asyncio.sleep(0)  # A leader must go on answering heartbeats.
        return await self._rightly_placed(records, kind), unreadable

    async def _unended_keys(self, more: Iterable[str]) -> list[str] | None:
        if (listed := await self._peek("unended")) is None:
            return None
        return [f"jobs/{job}" for job in dict.fromkeys([*decode(listed, list[str]), *more])]

    async def _rightly_placed(self, listed: dict[str, RecordT], kind: type[RecordT]) -> list[RecordT]:
        """A record counts only under its own key, where reads and writes find it."""
        placed = {key: each for key, each in listed.items() if key == _key_of(each)}
        others = [listed[key] for key in sorted(listed.keys() - placed.keys())]
        for key in map(_key_of, others):  # Another member may have a sound copy.
            if key not in placed and (found := await self._retry(functools.partial(self._ledger.read, key))):
                placed[key] = decode(found, kind)
        self.misplaced.update(each.id for each in others)
        self.misplaced.difference_update(each.id for each in placed.values())
        return list(placed.values())

    async def _swap(
        self, key: str, kind: type[T], change: Callable[[T | None], T], ticket: Ticket | None = None
    ) -> T:
        """With a ticket that is spent, it returns the value as it now is."""

        async def plan(draft: _Draft) -> T:
            if ticket and (await draft.page(ticket)).stub(ticket).is_spent:
                return cast(T, await draft.read(key, kind))
            if ticket:
                await draft.require(ticket)
                await draft.put_stub(ticket, Stub(ticket.attempt, is_spent=True))
            if (new := change(old := await draft.read(key, kind))) is not old:
                draft.values[key] = new
            return new

        return await self._transact(key, plan)

    async def _transact(
        self, name: str, plan: Callable[[_Draft], Awaitable[T]], likely_absent: Container[str] = ()
    ) -> T:
        """Repeats the plan until its draft is committed, or writes nothing. `name` is its main key."""

        async def guess(key: str) -> Entry | None:
            return None if key in likely_absent else await self._peek(key)

        async def attempt() -> tuple[T] | None:
            await self._require_this_release()
            if (mirror := self._mirror) and name.startswith((*MIRRORED, "inputs/")):
                # Only a commit that succeeds shows that the copy was current.
                draft = _Draft(guess, self._decode)
                try:
                    outcome = await plan(draft)
                except LedgerUnavailable:
                    raise
                except Exception:
                    draft.values.clear()
                if draft.values and await self._commit(draft, pending):
                    return (outcome,)
                await mirror.confirm(mirror.moment())
            outcome = await plan(draft := _Draft(self._peek, self._decode))
            return (outcome,) if not draft.values or await self._commit(draft, pending) else None

        self._writes.append(pending := _Write(name, now()))
        try:
            while (done := await self._retry(attempt)) is None:
                if self._patience_s is not None:  # Many clients may want one key.
                    await asyncio.sleep(
                        random.Random(new_token()).uniform(0, min(now() - pending.began, 1.0))
                    )
        finally:
            self._writes.remove(pending)
        return done[0]

    async def _commit(self, draft: _Draft, pending: _Write) -> bool:
        values = {key: None if value is None else _bounded(value) for key, value in draft.values.items()}
        if (size := sum(len(value or b"") for value in values.values())) > bounds.TRANSACTION_BYTES:
            raise InputError("the dataset is unchanged, since its record has too many files; drop old weeks")
        pending.sending_s = size / SLOWEST_BYTES_A_SECOND
        if any(key.startswith(MIRRORED) for key in values):
            if self._mirror is None:
                return bool(await self._ledger.commit(draft.expected, values | {HEAD: _new_head()}))
            for key, value in values.items():
                if value and key.startswith(LISTED):
                    self._decoded[key] = value, draft.values[key]
            return await self._mirror.commit(draft.expected, values, draft.generation)
        if len(draft.expected) == 1 and (value := values[key := pending.key]):
            return bool(await self._ledger.swap(key, draft.expected[key], value))
        return bool(await self._ledger.commit(draft.expected, values))

    async def _retry(self, attempt: Callable[[], Awaitable[T]]) -> T:
        return await self._retry_pages(lambda: self._timed(attempt()), is_listing=False)

    async def _retry_pages(self, attempt: Callable[[], Awaitable[T]], *, is_listing: bool = True) -> T:
        """Nothing tells a slow ledger from one without a majority, so its silence shows, but ends nothing.

        A listing's time is not that of one answer, and says nothing of the ledger's slowness.
        """
        if self._on_stall is None:
            return await self._insist(attempt)
        on_stall, answered = self._on_stall, asyncio.Event()
        told = _tell_of_silence(
            lambda why: on_stall(EARLIER_RELEASE if self._is_of_this_release is False else why), answered
        )
        with on_answers(lambda: answered.set() if is_listing and not self._failure else None):
            return await first(self._insist(attempt), told)

    async def _insist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        failure = LedgerUnavailable("the ledger is unavailable (no answer in time); any write may yet land")
        patience_s = self._patience_s and self._patience_s + distance.allowance_s(self._patience_s)
        try:
            async with asyncio.timeout(patience_s) as limit:
                while True:
                    try:
                        with renewed_by_answers(limit, patience_s):
                            answer, self._failure = await attempt(), ""
                        return answer
                    except LedgerUnavailable as error:
                        failure, self._failure = error, str(error)
                        self._doubt()
                    await asyncio.sleep(RETRY_S)
        except TimeoutError:
            lines = await self._explain() if self._explain else []
            raise LedgerUnavailable("\n  ".join([str(failure), *lines])) from None

    def _doubt(self) -> None:
        if self._mirror:
            self._mirror.doubt()

    async def _timed(self, call: Awaitable[T]) -> T:
        began, answer = now(), await call
        if (took_s := now() - began) >= self.slowness_s:
            self._slowest_s, self._slowest_until = took_s, now() + SLOWNESS_REMEMBERED_S
        return answer


class _Stalling(Registry):
    """For one piece of work, which ends with the first outage that outlasts the patience."""

    stalls: list[Stalled]

    async def _insist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        if not self.stalls:
            try:
                return await super()._insist(attempt)
            except LedgerUnavailable as error:
                self.stalls.append(Stalled(str(error)))
        raise self.stalls[0]
