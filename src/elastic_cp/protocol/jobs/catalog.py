"""What the leader knows of the jobs' records, and so of the files that nodes must keep."""

import asyncio
import logging
from collections.abc import Callable

from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.ports import Epoch, Refused
from elastic_cp.protocol.core.records import ACTIVE, HOLD_S, SUCCEEDED, Hold, JobRecord
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import Signal, every, first
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage.messages import Retention, Sweep

RESCAN_EVERY_S = 5.0
"""Clients nudge the leader after they write, so this only covers a lost nudge."""
GATHER_NEWS_S = 0.25
"""A client that hears of a write reads the record, which costs the ledger as much as the write did."""

log = logging.getLogger(__name__)


def retention(record: JobRecord) -> Retention:
    if record.state in SUCCEEDED:
        before = f"{record.id}/~"  # Above every name: a finished job needs none of its uploads.
    elif record.ended or record.latest is None:
        before = packing.folder_path(Epoch(record.id, record.epoch + record.ended), 0, "")
    else:
        before = record.latest.shards.path
    return Retention(
        open_from=record.epoch + record.ended,
        idle=record.state not in ACTIVE,
        before=before,
        keep=tuple(folder.path for folder in record.folders()),
        deleted=record.deleted,
    )


class Catalog:
    def __init__(self, registry: Registry, members: Membership, term: int) -> None:
        self.records: dict[str, JobRecord] = {}
        self.is_whole = False
        """Whether the ledger has been scanned."""
        self.changed = Signal()
        self._registry, self._members, self._term = registry, members, term
        self._written_at: dict[str, float] = {}
        self._retentions: dict[str, Retention] = {}
        self._holds_seen: dict[str, dict[tuple[str, Hold], float]] = {}
        """For each job, since when its holds have been as they are."""
        self._serial = 0

    def name(self) -> str:
        """Changes whenever a job's retention does."""
        return f"{self._term}.{self._serial}"

    def retentions(self, request: Sweep) -> dict[str, Retention]:
        if not request.catalog.startswith(f"{self._term}."):
            raise Refused("stale", "the asker follows another leader")
        return {job: self._retentions[job] for job in request.jobs if job in self._retentions}

    def expired_holds(self, job: str) -> list[tuple[str, Hold]]:
        seen = self._holds_seen.get(job, {})
        return [hold for hold, since in seen.items() if self._members.clock - since >= HOLD_S]

    def learn(self, record: JobRecord) -> bool:
        """Takes in a record that was just read or written. False if it is no news."""
        known = self.records.get(record.id)
        if known is not None and known.serial >= record.serial:
            return False
        self.records[record.id] = record
        self._written_at[record.id] = self._members.clock
        seen = self._holds_seen.get(record.id, {})
        self._holds_seen[record.id] = {
            hold: seen.get(hold, self._members.clock) for hold in record.holds.items()
        }
        if (kept := retention(record)) != self._retentions.get(record.id):
            self._retentions[record.id] = kept
            self._serial += 1
        self.changed.notify()
        return True

    async def await_change(self, request: m.AwaitChange) -> bool:
        def has_changed() -> bool:
            return request.job in self.records and self.records[request.job].serial > request.serial

        ended = self.changed.until(lambda: has_changed() and self.records[request.job].ended)
        gathered = every([self.changed.until(has_changed), asyncio.sleep(GATHER_NEWS_S)])
        await first(ended, gathered, asyncio.sleep(request.at_most_s))
        return has_changed()

    async def rescan(self, learn: Callable[[JobRecord], None]) -> None:
        while True:
            for record in await self._registry.jobs():
                learn(record)
                if record.uploading and self._members.clock - self._written_at[record.id] >= HOLD_S:
                    await self._delete_abandoned(record)
            self.is_whole = True
            self.changed.notify()
            await asyncio.sleep(RESCAN_EVERY_S)

    async def _delete_abandoned(self, upload: JobRecord) -> None:
        """Nobody may ever learn the id of a job whose client died while it sent the files."""
        log.info("job %s is deleted, since its upload has stopped", upload.id)
        self.learn(
            await self._registry.update_job(
                upload.id, lambda record: record.erased() if record.serial == upload.serial else record
            )
        )
