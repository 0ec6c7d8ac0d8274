"""The leader's care for every job's stored files: replacing lost copies, and looking for damage."""

import asyncio

from msgspec.structs import replace

from elastic_cp.protocol.core.forwarding import Downward
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.nodes.root import Root
from elastic_cp.protocol.storage import inventory

REPAIR_AFTER_S = 2.0
REPAIR_AGAIN_S = 30.0
AUDIT_EVERY_S = 120.0
"""Copies also go missing with no change of nodes: a third one fails, or a damaged one is deleted."""
SCRUB_EVERY_S = 12 * 3600.0


class Upkeep:
    def __init__(self, cluster: Cluster, catalog: Catalog, root: Root) -> None:
        self.repaired_generation = -1
        """Of the membership, when every file last had all its copies."""
        self._cluster, self._members, self._catalog, self._root = cluster, cluster.members, catalog, root

    async def repair(self) -> None:
        """Replaces every job's lost copies, when nodes come or go, when the job ends, and now and then."""
        members = self._members
        repaired: dict[str, tuple[int, int, bool]] = {}
        while True:
            await asyncio.sleep(REPAIR_AFTER_S)
            generation, complete = members.generation, True
            if not members.settled() or not members.usable():
                continue
            for record in list(self._catalog.records.values()):
                occasion = (generation, int(members.clock / AUDIT_EVERY_S), record.ended)
                if repaired.get(record.id) != occasion and record.files():
                    if await self._repair_job(record):
                        repaired[record.id] = occasion
                    else:
                        complete = False
            if complete:
                self.repaired_generation = generation
            elif generation == members.generation:
                await members.changed.wait(REPAIR_AGAIN_S)

    async def scrub(self) -> None:
        """Files of finished or waiting jobs may lie unread for months, while damage to them adds up.

        Each job's record says when it was last scrubbed, so a new leader goes on where the last one stopped.
        """
        cluster = self._cluster

        def mark(record: JobRecord) -> JobRecord:
            return record if record.deleted else replace(record, scrubbed_at=cluster.host.wall_clock())

        while True:
            await asyncio.sleep(REPAIR_AFTER_S)
            for job in list(self._catalog.records):
                record = self._catalog.records[job]
                # A date in the future comes from a wrong clock, and must not put the scrub off until then.
                age_s = abs(cluster.host.wall_clock() - (record.scrubbed_at or record.submitted_at))
                if age_s >= SCRUB_EVERY_S and self._members.settled() and (files := record.files()):
                    await inventory.scrub(self._down(), files, self._members.alive())
                    self._cluster.learn(await cluster.registry.update_job(job, mark))

    def _down(self) -> Downward:
        return Downward(self._cluster.forwarder, self._root.tree)

    async def _repair_job(self, record: JobRecord) -> bool:
        members = self._members
        mended, complete = await inventory.repair(
            self._down(),
            record.files(),
            members.alive(),
            members.usable(),
            members.known(),
            members.patience_s,
        )

        def change(old: JobRecord) -> JobRecord:
            return inventory.with_holders(old, mended).pruned(self._catalog.expired_holds(old.id))

        self._cluster.learn(await self._cluster.registry.update_job(record.id, change))
        return complete
