"""The leader's care for every job's stored files: replacing lost copies, and looking for damage."""

import asyncio
import math

from msgspec.structs import replace

from elastic_cp.protocol.core.forwarding import Downward
from elastic_cp.protocol.core.records import JobRecord, Stored
from elastic_cp.protocol.core.tasks import Scope, first
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.drains import Drains
from elastic_cp.protocol.jobs.duties import Duties
from elastic_cp.protocol.nodes.root import Root
from elastic_cp.protocol.storage import inventory
from elastic_cp.protocol.storage.inventory import Inventory

REPAIR_AFTER_S = 2.0
REPAIR_AGAIN_S = 30.0
TURN_S = 10.0
"""A job's repair that takes longer goes on beside the next job's."""
AUDIT_EVERY_S = 120.0
"""Copies also go missing with no change of nodes: a third one fails, or a damaged one is deleted."""
SCRUB_EVERY_S = 12 * 3600.0


class Upkeep:
    def __init__(
        self, cluster: Cluster, catalog: Catalog, root: Root, drains: Drains, duties: Duties
    ) -> None:
        self._cluster, self._members, self._catalog, self._root = cluster, cluster.members, catalog, root
        self._drains, self._duties = drains, duties
        self._repairing: set[str] = set()
        self._repaired: dict[str, tuple[object, float]] = {}
        """By job: the occasion of its last repair, and when the next is due even without a new one."""

    async def repair(self) -> None:
        """Replaces every job's lost copies, when nodes come or go, when the job ends, and now and then."""
        members, scope = self._members, Scope()
        try:
            while True:
                await asyncio.sleep(REPAIR_AFTER_S)
                await self._duties.turn("looking at the drains", self._drains.look())
                records = self._catalog.records
                for job in sorted(records, key=lambda job: records[job].ended):
                    if members.settled() and job not in self._repairing and self._is_due(records[job]):
                        await asyncio.wait([scope.spawn(self._take_turn(job))], timeout=TURN_S)
        finally:
            scope.close()

    async def scrub(self) -> None:
        """Files of finished or waiting jobs may lie unread for months, while damage to them adds up.

        Each job's record says when it was last scrubbed, so a new leader goes on where the last one stopped.
        """
        cluster = self._cluster

        def mark(record: JobRecord) -> JobRecord:
            return record if record.deleted else replace(record, scrubbed_at=cluster.host.wall_clock())

        async def scrub_job(job: str, files: dict[str, Stored]) -> None:
            tried_at[job] = self._members.clock
            await inventory.scrub(self._down(), files, self._members.alive())
            cluster.learn(await cluster.registry.update_job(job, mark))
            del tried_at[job]

        tried_at: dict[str, float] = {}
        """By job, for a scrub that has failed."""
        while True:
            await asyncio.sleep(REPAIR_AFTER_S)
            for job in list(self._catalog.records):
                if self._members.clock - tried_at.get(job, -math.inf) < SCRUB_EVERY_S:
                    continue
                record = self._catalog.records[job]
                # A date in the future comes from a wrong clock, and must not put the scrub off until then.
                age_s = abs(cluster.host.wall_clock() - (record.scrubbed_at or record.submitted_at))
                if age_s >= SCRUB_EVERY_S and self._members.settled() and (files := record.files()):
                    await self._duties.turn(f"the scrub of job {job}", scrub_job(job, files))

    def _down(self) -> Downward:
        return Downward(self._cluster.forwarder, self._root.tree)

    def _occasion(self, record: JobRecord) -> object:
        members = self._members
        audit = int(members.clock / AUDIT_EVERY_S)
        return members.generation, audit, record.ended, record.uploading, self._drains.closed_to(record)

    def _is_due(self, record: JobRecord) -> bool:
        occasion, due_at = self._repaired.get(record.id, (None, 0.0))
        return not record.deleted and (occasion != self._occasion(record) or self._members.clock >= due_at)

    async def _take_turn(self, job: str) -> None:
        record = self._catalog.records[job]
        occasion, files = self._occasion(record), record.files()
        self._repairing.add(job)
        complete = await self._duties.turn(f"the repair of job {job}", self._repair_job(record, files))
        self._repairing.discard(job)
        # A job that has no file yet is looked at again until it has.
        wait_s = REPAIR_AGAIN_S if not complete else math.inf if files or record.ended else 0.0
        self._repaired[job] = occasion, self._members.clock + wait_s

    async def _repair_job(self, record: JobRecord, files: dict[str, Stored]) -> bool:
        """Whether no copy is wanting. It stops when one of its nodes is lost, which may never answer."""
        members, closed = self._members, self._drains.closed_to(record)
        if not files:
            self._drains.note_copies(record.id, closed, (), Inventory({}), [])
            return True
        alive, usable = members.alive(), members.usable()

        def has_lost_one() -> bool:
            return not (all(map(members.is_alive, alive)) and set(usable) <= set(members.usable()))

        found = await first(
            inventory.replace_copies(self._down(), files, alive, usable, members.known(), members.patience_s),
            members.changed.until(has_lost_one),
        )
        if found is None:
            return False
        mended, wanting = inventory.tally(files, found, usable)

        def change(old: JobRecord) -> JobRecord:
            return inventory.with_holders(old, mended).pruned(self._catalog.expired_holds(old.id))

        if change(known := self._catalog.records[record.id]) is not known:
            self._cluster.learn(await self._cluster.registry.update_job(record.id, change))
        self._drains.note_copies(record.id, closed, files, found, alive)
        return not wanting
