"""What the leader knows of the records of jobs and datasets, and so of the files that nodes must keep.

A ledger can go back, by a restore or by `resume --lose-history`. What the catalog remembers is then wrong,
and its leader must end. Going back takes an outage, so after each one the catalog tells no node what to
delete until it has been compared with the ledger. Nor does it while a `Rollback` awaits the operator.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import weakref
from collections import deque
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.datasets import ID_PREFIX, DatasetRecord
from elastic_cp.protocol.core.ports import Epoch, Refused
from elastic_cp.protocol.core.records import ACTIVE, HOLD_S, RENEW_HOLD_S, SUCCEEDED, Hold, JobRecord
from elastic_cp.protocol.core.registry import JOBS_AT_ONCE, RecordT, Registry, follows
from elastic_cp.protocol.core.rollback import Rollback
from elastic_cp.protocol.core.tasks import Signal, both, now
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage.messages import Retention, Sweep, SweepNews

RESCAN_EVERY_S = 5.0
"""A scan reads three keys, unless another node or a client has written."""
AUDIT_EVERY_S, AUDIT_S_A_JOB = 60.0, 0.02
"""An audit lists every key, so it is as rare as keeps its share of the time the same."""
REMEMBERED_CHANGES = 4096
TOLD_AT_ONCE = 256
OUTAGE_S = 1.5
"""The leader hears from the ledger twice a second. No ledger stops, goes back and serves again so quickly."""

log = logging.getLogger(__name__)


def retention(record: JobRecord) -> Retention:
    if record.state in SUCCEEDED or (record.ended and (record.change or record.is_added)):
        # Above every name, since a finished job needs none of its uploads; but below a migration's files.
        before = f"{record.id}/~{'~' * record.is_bare}"
    elif record.ended or record.latest is None:
        before = stored_format.folder_path(Epoch(record.id, record.epoch + record.ended), 0, "")
    else:
        before = record.latest.shards.path
    return Retention(
        open_from=record.epoch + record.ended,
        idle=record.state not in ACTIVE or record.released_in == record.epoch,
        before=before,
        keep=tuple(folder.path for folder in record.folders()),
        deleted=record.deleted,
        still_arriving=record.ended and record.uploading,
    )


class Catalog:
    def __init__(
        self, registry: Registry, members: Membership, term: int, learn: Callable[[JobRecord], None]
    ) -> None:
        """`learn` passes a record to this catalog, and to whoever else needs it."""
        self.records: dict[str, JobRecord] = {}
        """Without the deleted ones."""
        self.unended: dict[str, JobRecord] = {}
        self.unreadable: dict[str, str] = {}
        """Why, by job. These are left as they are, with their files."""
        self.datasets: dict[str, DatasetRecord] = {}
        self.unreadable_datasets: dict[str, str] = {}
        """These two by name."""
        self.on_new: Callable[[str, int], None] = lambda *_: None
        """Is given the id of each new job or dataset, and a generation in which it had no files."""
        self.dataset_may_have_changed = Signal()
        self.is_ready = False
        """Whether it has the datasets, and the jobs that have not ended."""
        self.is_whole = self._has_fetched_all = False
        """Whether it has the ended jobs too, which may take a minute."""
        self.went_back: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        """With what the ledger lacks, or "" if a key is damaged."""
        self.rollback = Rollback()
        self.files_kept = FilesKept()
        """These two as of the last scan."""
        self.changed = Signal()
        self._registry, self._members, self._term = registry, members, term
        self._written_at: dict[str, float] = {}
        self._retentions: dict[str, Retention] = {}
        self._holds_seen: dict[str, dict[tuple[str, Hold], float]] = {}
        """For each job, since when its holds have been as they are."""
        self._serial, self._kept_files = 0, False
        self._tell = learn
        self._old_deletions: dict[str, None] = {}
        """Jobs that an earlier release has deleted, and whose records are still in the ledger."""
        self._changes: deque[tuple[int, str, Retention]] = deque(maxlen=REMEMBERED_CHANGES)
        self._all_changed_in = 0
        """These two by serial."""
        self._awaited = weakref.WeakValueDictionary[str, Signal]()
        self._generation, self._audited_at = -1, now()
        """That is the mirror's, when all jobs were last taken from it."""
        self._asked_about: set[str] = set()
        self._scanning = asyncio.Lock()
        self._heard_at = self._outage_until = now()
        self._renewable_since = -math.inf
        """By the members' clock, the end of the last outage in which clients may have missed a renewal."""
        self._scan_began_at, self._scan_began_in = -math.inf, -1
        """Of the last that ended."""

    def name(self) -> str:
        """Changes whenever a job's retention does."""
        return f"{self._term}.{self._serial}"

    def sweep_again(self) -> None:
        """Has every node ask about all its jobs."""
        self._serial += 1
        self._all_changed_in = self._serial

    def job(self, job: str) -> JobRecord:
        """Of an id that the catalog has had."""
        return self.records.get(job) or JobRecord.of_deleted(job)

    def heard_from_ledger(self) -> None:
        """It has shown that the lease is as this leader left it."""
        if now() - self._heard_at > OUTAGE_S:
            self._outage_until = now()
        if now() - self._heard_at > RENEW_HOLD_S:
            self._renewable_since = self._members.clock
        self._heard_at = now()

    async def retentions(self, request: Sweep) -> dict[str, Retention]:
        await self._until_safe_to_sweep(request.catalog)
        datasets = {each.id for each in self.datasets.values()}
        unknown = [job for job in request.jobs if job not in self.records and job not in datasets]
        deleted = await self._registry.deleted_among(unknown)
        await self._until_safe_to_sweep(request.catalog)
        self._asked_about.update(set(unknown).difference(deleted) if self.is_whole else ())
        if self.rollback.lost:
            return {}
        found = {job: self._retentions[job] for job in request.jobs if job in self._retentions}
        found |= {job: retention(JobRecord.of_deleted(job)) for job in (*deleted, *self._old_among(unknown))}
        return self._keeping_lists(found)

    async def changed_retentions(self, request: SweepNews) -> dict[str, Retention] | None:
        await self._until_safe_to_sweep(request.catalog)
        term, _, serial = request.since.partition(".")
        oldest = max(self._all_changed_in, self._serial - REMEMBERED_CHANGES)
        if term != str(self._term) or int(serial) < oldest or self.rollback.lost:
            return None
        later = list(itertools.takewhile(lambda each: each[0] > int(serial), reversed(self._changes)))
        return self._keeping_lists({job: kept for _, job, kept in reversed(later)})

    def _old_among(self, jobs: list[str]) -> list[str]:
        return [job for job in jobs if job in self._old_deletions]

    def _keeping_lists(self, found: dict[str, Retention]) -> dict[str, Retention]:
        return (
            {job: replace(own, keeps_lists=True) for job, own in found.items()} if self._kept_files else found
        )

    async def _until_safe_to_sweep(self, catalog: str) -> None:
        if not catalog.startswith(f"{self._term}."):
            raise Refused("stale", "the asker follows another leader")
        if now() - self._heard_at > OUTAGE_S:
            await self.scan()
        elif self._scan_began_at < self._outage_until:
            await self.scan(self._outage_until)

    def strays(self) -> list[str]:
        """Their files are never deleted unasked: a later log or backup may yet bring the jobs back."""
        known = {*self.unreadable, *(each.id for each in self.datasets.values())}
        strays = sorted(job for job in self._asked_about - known if job not in self.records)
        strays = [job for job in strays if job not in self._old_deletions]
        return [each for each in strays if not (self.unreadable_datasets and each.startswith(ID_PREFIX))]

    def expired_holds(self, job: str) -> list[tuple[str, Hold]]:
        seen = self._holds_seen.get(job, {})
        return [hold for hold, since in seen.items() if self._has_lapsed(since)]

    def _has_lapsed(self, renewed_at: float) -> bool:
        """No client can renew anything while the ledger is away."""
        idle_s = self._members.clock - max(renewed_at, self._renewable_since)
        return idle_s >= HOLD_S and now() - self._heard_at <= RENEW_HOLD_S

    def learn(self, record: JobRecord) -> bool:
        """Takes in a record that was just read or written. False if it is no news."""
        job, known = record.id, self.records.get(record.id)
        is_held = self._registry.mirror.holds(f"jobs/{job}")
        if record.deleted:
            self._forget(known.erased() if known else record, is_held=is_held)
        elif not is_held or (known is not None and known.serial >= record.serial):
            return False
        else:
            self._keep(record, known)
        if known and known.change and (record.ended > known.ended or record.is_added):
            self.dataset_may_have_changed.notify()
        if awaited := self._awaited.get(job):
            awaited.notify()
        self.changed.notify()
        return True

    def _keep(self, record: JobRecord, known: JobRecord | None) -> None:
        job, kept = record.id, retention(record)
        if known is None and self.is_whole:
            self.on_new(job, self._members.generation)
        self.records[job] = record
        if record.ended:
            self.unended.pop(job, None)
        else:
            self.unended[job] = record
        self._written_at.pop(job, None)
        if record.uploading:
            self._written_at[job] = self._members.clock
        seen = self._holds_seen.pop(job, {})
        if record.holds:
            self._holds_seen[job] = {own: seen.get(own, self._members.clock) for own in record.holds.items()}
        if kept != self._retentions.get(job):
            self._retentions[job] = kept
            self._note_change(job, kept)

    def _forget(self, record: JobRecord, *, is_held: bool) -> None:
        for each in (self.records, self.unended, self._retentions, self._written_at, self._holds_seen):
            each.pop(record.id, None)
        self._old_deletions.pop(record.id, None)
        self._asked_about.discard(record.id)
        if is_held:
            self._old_deletions[record.id] = None
        self._note_change(record.id, retention(record))

    def _note_change(self, job: str, kept: Retention) -> None:
        self._serial += 1
        self._changes.append((self._serial, job, kept))

    def tell(self, record: JobRecord) -> None:
        """Passes a record of the ledger to whoever needs it."""
        try:
            self._tell(record)
        except Exception as error:
            self.unreadable[record.id] = ascii(error)

    async def update_dataset(
        self, name: str, change: Callable[[DatasetRecord], DatasetRecord]
    ) -> DatasetRecord:
        self._learn_dataset(record := await self._registry.update_dataset(name, change))
        return record

    @property
    def keeps_files(self) -> bool:
        return self.files_kept.is_in_force(self.datasets.values())

    async def restore_tokens(self) -> None:
        await self._registry.restore_tokens()

    async def update_files_kept(self, change: Callable[[FilesKept], FilesKept]) -> None:
        await self._registry.update_files_kept(change)
        await self.scan()

    def _learn_dataset(self, record: DatasetRecord) -> None:
        if (known := self.datasets.get(record.name)) is None and self.is_ready:
            self.on_new(record.id, self._scan_began_in)
        if known is None or known.serial <= record.serial:
            self.datasets[record.name] = record
            self.changed.notify()

    async def await_write(self, job: str, condition: Callable[[], bool], at_most_s: float) -> None:
        """Returns early if the condition holds, now or after a write of the job's record."""
        written = self._awaited.setdefault(job, Signal())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(at_most_s):
                await written.until(condition)

    async def confirm(self, since: int | None = None) -> None:
        """Returns once `records` has every write that ended before that moment of the mirror, or now."""
        await self._registry.confirm(since)
        if self._generation != self._registry.mirror.generation:
            await self.scan()

    async def audit_if_due(self) -> None:
        every_s = RESCAN_EVERY_S if self.unreadable or self.unreadable_datasets else AUDIT_EVERY_S
        if now() - self._audited_at >= max(every_s, AUDIT_S_A_JOB * len(self.records)):
            await self._registry.audit()
            self._audited_at = now()

    async def read_history(self) -> None:
        """Scans go on meanwhile, of the jobs that are known."""
        await self._registry.readable_jobs()
        self._has_fetched_all = True
        await self.scan()

    async def scan(self, since: float | None = None) -> None:
        """Returns once a comparison with the ledger has ended that began no earlier than `since`, or now."""
        since = now() if since is None else since
        async with self._scanning:
            if self._scan_began_at > since:
                return
            began, datasets_before = now(), dict(self.datasets)
            registry, mirror, generation = self._registry, self._registry.mirror, self._members.generation
            rollback, (datasets, self.unreadable_datasets) = await both(
                registry.rollback(), registry.readable_datasets()
            )
            found, losses, of_mirror = dict[str, JobRecord](), list[str](), mirror.generation
            reads_all = self._has_fetched_all
            if reads_jobs := of_mirror != self._generation or reads_all > self.is_whole:
                before = dict(self.records)
                found, self.unreadable = await registry.readable_jobs(None if reads_all else before)
                if missing := [job for job in before if job not in found]:
                    await registry.confirm()  # The pages of deleted jobs must be as new as the listing.
                for job in await registry.deleted_among(missing):
                    found[job] = JobRecord.of_deleted(job)
                    del before[job]
                losses += self._losses("job", before, found, self.unreadable)
            # After the records, so that no sweep acts on one that is younger than `keep-files`.
            if datasets or any(each.startswith(ID_PREFIX) for each in self._asked_about):
                self.files_kept = await registry.files_kept()
            losses += self._losses("dataset", datasets_before, datasets, self.unreadable_datasets)
            if losses or mirror.has_gone_back:
                await self._end_leader(next(filter(None, losses), "" if losses else "a write"))
            if rollback.lost and self.is_ready and not self.rollback.lost:  # Another node has noticed it.
                await self._end_leader(rollback.lost)
            if self.rollback.lost and not rollback.lost:
                self.sweep_again()
            self.rollback = rollback
            for dataset in datasets.values():
                self._learn_dataset(dataset)
            if self._kept_files != self.keeps_files:
                self._kept_files = self.keeps_files
                self.sweep_again()
            for told, record in enumerate(found.values(), 1):
                self.tell(record)
                if told % TOLD_AT_ONCE == 0:
                    await asyncio.sleep(0)
            if reads_jobs:  # Strays may have been deleted.
                self._asked_about.difference_update(await registry.deleted_among(sorted(self._asked_about)))
                self.sweep_again()
                self.is_whole = reads_all
            self.is_ready, self._scan_began_at, self._scan_began_in = True, began, generation
            self._generation = of_mirror
            self.changed.notify()

    def _losses(
        self, kind: str, before: dict[str, RecordT], found: dict[str, RecordT], unreadable: dict[str, str]
    ) -> Iterator[str]:
        for name, known in before.items():
            if name not in unreadable and not (name in found and follows(found[name], known)):
                # The ledger's hosts see to a damaged key. The next leader goes on without its record.
                yield "" if known.id in self._registry.misplaced else f"a write to {kind} {name}"

    async def _end_leader(self, lost: str) -> None:
        """Never returns."""
        if not self.went_back.done():  # The lease may have shown it first.
            self.went_back.set_result(lost)
        await asyncio.Future()

    async def finish_deletions(self) -> None:
        """Removes the records that an earlier release has left of deleted jobs."""
        while self._old_deletions and not self.rollback.lost:
            jobs = list(itertools.islice(self._old_deletions, JOBS_AT_ONCE))
            await self._registry.delete_jobs(jobs)
            for job in jobs:
                self._old_deletions.pop(job, None)

    def abandoned_uploads(self) -> list[str]:
        """Nobody may ever learn the id of a job whose client died while it sent the files."""
        return [job for job, written_at in self._written_at.items() if self._has_lapsed(written_at)]

    async def delete_upload(self, job: str) -> None:
        if job not in self.abandoned_uploads():
            return
        upload = self.records[job]
        log.info("job %s is deleted, since its upload has stopped", upload.id)
        await self._registry.update_job(
            upload.id, lambda record: record.erased() if record.serial == upload.serial else record
        )
