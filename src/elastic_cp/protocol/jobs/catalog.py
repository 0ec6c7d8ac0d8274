"""What the leader knows of the records of jobs and datasets, and so of the files that nodes must keep.

A ledger can go back, by a restore or by `resume --lose-history`. What the catalog remembers is then wrong,
and its leader must end. Going back takes an outage, so after each one the catalog tells no node what to
delete until it has been compared with the ledger. Nor does it while a `Rollback` awaits the operator.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import replace

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.datasets import ID_PREFIX, DatasetRecord
from elastic_cp.protocol.core.ports import Epoch, Refused
from elastic_cp.protocol.core.records import ACTIVE, HOLD_S, RENEW_HOLD_S, SUCCEEDED, Hold, JobRecord
from elastic_cp.protocol.core.registry import RecordT, Registry, follows
from elastic_cp.protocol.core.rollback import Rollback
from elastic_cp.protocol.core.tasks import Signal, every, first, now
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage.messages import Retention, Sweep

RESCAN_EVERY_S = 5.0
"""Clients nudge the leader after they write, so this only covers a lost nudge."""
GATHER_NEWS_S = 0.25
"""A client that hears of a write reads the record, which costs the ledger as much as the write did."""

ERASED_AT_A_TURN = 32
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
        self.unreadable: dict[str, str] = {}
        """Why, by job. These are left as they are, with their files."""
        self.datasets: dict[str, DatasetRecord] = {}
        self.unreadable_datasets: dict[str, str] = {}
        """These two by name."""
        self.on_new: Callable[[str, int], None] = lambda *_: None
        """Is given the id of each new job or dataset, and a generation in which it had no files."""
        self.dataset_may_have_changed = Signal()
        self.is_whole = False
        """Whether the ledger has been scanned."""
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
        self._erased: set[str] = set()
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
        """For files that an upload may have brought after their job was deleted."""
        self._serial += 1

    def heard_from_ledger(self) -> None:
        """It has shown that the lease is as this leader left it."""
        if now() - self._heard_at > OUTAGE_S:
            self._outage_until = now()
        if now() - self._heard_at > RENEW_HOLD_S:
            self._renewable_since = self._members.clock
        self._heard_at = now()

    async def retentions(self, request: Sweep) -> dict[str, Retention]:
        if not request.catalog.startswith(f"{self._term}."):
            raise Refused("stale", "the asker follows another leader")
        if now() - self._heard_at > OUTAGE_S:
            await self.scan()
        elif self._scan_began_at < self._outage_until:
            await self.scan(self._outage_until)
        self._asked_about.update(request.jobs)
        if self.rollback.lost:
            return {}
        known = (job for job in request.jobs if job in self._retentions)
        return {job: replace(self._retentions[job], keeps_lists=self._kept_files) for job in known}

    def strays(self) -> list[str]:
        """Their files are never deleted unasked: a later log or backup may yet bring the jobs back."""
        known = {*self.records, *self.unreadable, *(each.id for each in self.datasets.values())}
        strays = sorted(self._asked_about - known)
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
        known = self.records.get(record.id)
        if known is not None and known.serial >= record.serial:
            return False
        if known is None and self.is_whole:
            self.on_new(record.id, self._members.generation)
        if known and known.change and (record.ended > known.ended or record.is_added):
            self.dataset_may_have_changed.notify()
        kept, self.records[record.id] = retention(record), record
        self._written_at[record.id] = self._members.clock
        seen = self._holds_seen.get(record.id, {})
        self._holds_seen[record.id] = {
            hold: seen.get(hold, self._members.clock) for hold in record.holds.items()
        }
        if kept != self._retentions.get(record.id):
            self._retentions[record.id] = kept
            self._serial += 1
        self.changed.notify()
        return True

    async def update_dataset(
        self, name: str, change: Callable[[DatasetRecord], DatasetRecord]
    ) -> DatasetRecord:
        self._learn_dataset(record := await self._registry.update_dataset(name, change))
        return record

    @property
    def keeps_files(self) -> bool:
        return self.files_kept.is_in_force(self.datasets.values())

    async def update_files_kept(self, change: Callable[[FilesKept], FilesKept]) -> None:
        await self._registry.update_files_kept(change)
        await self.scan()

    def _learn_dataset(self, record: DatasetRecord) -> None:
        if (known := self.datasets.get(record.name)) is None and self.is_whole:
            self.on_new(record.id, self._scan_began_in)
        if known is None or known.serial <= record.serial:
            self.datasets[record.name] = record
            self.changed.notify()

    async def await_change(self, request: m.AwaitChange) -> bool:
        def has_changed() -> bool:
            return request.job in self.records and self.records[request.job].serial > request.serial

        ended = self.changed.until(lambda: has_changed() and self.records[request.job].ended)
        gathered = every([self.changed.until(has_changed), asyncio.sleep(GATHER_NEWS_S)])
        await first(ended, gathered, asyncio.sleep(request.at_most_s))
        return has_changed()

    async def scan(self, since: float | None = None) -> None:
        """Returns once a reading of all records has ended that began no earlier than `since`, or than now."""
        since = now() if since is None else since
        async with self._scanning:
            if self._scan_began_at > since:
                return
            began, before, datasets_before = now(), dict(self.records), dict(self.datasets)
            registry, generation = self._registry, self._members.generation
            read: list[Any] = await every(
                [registry.readable_jobs(), registry.rollback(), registry.readable_datasets()]
            )
            (found, self.unreadable), rollback, (datasets, self.unreadable_datasets) = read
            # After the records, so that no sweep acts on one that is younger than `keep-files`.
            if datasets or any(each.startswith(ID_PREFIX) for each in self._asked_about):
                self.files_kept = await registry.files_kept()
            if losses := [
                *self._losses("job", before, found, self.unreadable),
                *self._losses("dataset", datasets_before, datasets, self.unreadable_datasets),
            ]:
                await self._end_leader(next(filter(None, losses), ""))
            if rollback.lost and self.is_whole and not self.rollback.lost:  # Another node has noticed it.
                await self._end_leader(rollback.lost)
            if self.rollback.lost and not rollback.lost:
                self.sweep_again()
            self.rollback = rollback
            for dataset in datasets.values():
                self._learn_dataset(dataset)
            if self._kept_files != self.keeps_files:
                self._kept_files = self.keeps_files
                self.sweep_again()
            for record in found.values():
                try:
                    self._tell(record)
                except Exception as error:
                    self.unreadable[record.id] = ascii(error)
            self.is_whole, self._scan_began_at, self._scan_began_in = True, began, generation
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
        """A client can die between a job's record and its list of files. The latest deletions come first."""
        waiting = [r for r in reversed(self.records.values()) if r.deleted and r.id not in self._erased]
        for record in waiting[:ERASED_AT_A_TURN]:
            await self._registry.erase_inputs(record)
            self._erased.add(record.id)

    def abandoned_uploads(self) -> list[str]:
        """Nobody may ever learn the id of a job whose client died while it sent the files."""
        uploading = (job for job, record in self.records.items() if record.uploading)
        return [job for job in uploading if self._has_lapsed(self._written_at[job])]

    async def delete_upload(self, job: str) -> None:
        if job not in self.abandoned_uploads():
            return
        upload = self.records[job]
        log.info("job %s is deleted, since its upload has stopped", upload.id)
        self.learn(
            await self._registry.update_job(
                upload.id, lambda record: record.erased() if record.serial == upload.serial else record
            )
        )
