"""The leader's care for every job's stored files: replacing and spreading copies, and looking for damage.

Ended jobs pile up for years. So the audit asks each node one question for all of them, and looks closer only
at those for which the answers have changed.
"""

import asyncio
import math
from collections import Counter

from elastic_cp.protocol.core.forwarding import Downward
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope, every, first
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs import scrubbing
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.drains import Drains
from elastic_cp.protocol.jobs.duties import Duties
from elastic_cp.protocol.nodes.root import Root
from elastic_cp.protocol.storage import inventory
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import TakeStock

REPAIR_AFTER_S = 2.0
REPAIR_AGAIN_S = 30.0
TURN_S = 10.0
"""A job's repair that takes longer goes on beside the next job's."""
AUDIT_EVERY_S = 120.0
"""Copies also go missing with no change of nodes: a third one fails, or a damaged one is deleted."""
STOCK_TIMEOUT_S = 30.0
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
        self._whole_in: dict[str, int] = {}
        self._sound: dict[tuple[str, int], set[tuple[str, Member]]] = {}
        """By job and generation of the membership: the copies that its repairs have read or written."""
        self.short_of_copies: set[str] = set()
        """Jobs whose last repair could not make every copy."""
        self.being_copied: set[str] = set()
        """Jobs whose last count found too few copies, and whose repair has yet to end."""
        self.out_of_reach: set[str] = set()
        """Ended jobs with files of which no live node has a copy."""
        self._lost_in = -1
        """The generation of the membership that began with the latest loss of a node."""
        self._audit = 0
        self._stock: Counter[str] = Counter()
        """By job, the sum of the nodes' answers at that audit."""
        self._blind_audit = 0
        """The last one that a live node did not answer. Then every job is looked at."""

    async def repair(self) -> None:
        """Replaces every job's lost copies, when nodes come or go, when the job ends, and now and then."""
        members, scope = self._members, Scope()
        try:
            while True:
                await asyncio.sleep(REPAIR_AFTER_S)
                await self._duties.turn("looking at the drains", self._drains.look())
                if (audit := int(members.clock / AUDIT_EVERY_S)) != self._audit:
                    await self._duties.turn("the audit", self._take_stock(audit))
                    self._audit = audit
                self._sound = {key: each for key, each in self._sound.items() if key[1] == members.generation}
                records = self._catalog.records
                for job in sorted(records, key=lambda job: records[job].ended):
                    if members.settled() and job not in self._repairing and self._is_due(records[job]):
                        await asyncio.wait([scope.spawn(self._take_turn(job))], timeout=TURN_S)
        finally:
            scope.close()

    async def scrub(self) -> None:
        cluster, members = self._cluster, self._members
        tried_at: dict[str, float] = {}
        while True:
            await asyncio.sleep(REPAIR_AFTER_S)
            for job in list(self._catalog.records):
                record = self._catalog.records[job]
                # A date in the future comes from a wrong clock, and must not put the scrub off until then.
                age_s = abs(cluster.host.wall_clock() - (record.scrubbed_at or record.submitted_at))
                is_back = any(
                    node in members.nodes and members.nodes[node].alive for node in record.unscrubbed
                )
                has_rested = members.clock - tried_at.get(job, -math.inf) >= min(AUDIT_EVERY_S, SCRUB_EVERY_S)
                if (
                    (age_s >= SCRUB_EVERY_S or is_back)
                    and has_rested
                    and members.settled()
                    and record.files()
                ):
                    work = scrubbing.scrub(cluster, self._down(), record, only_late=age_s < SCRUB_EVERY_S)
                    await self._duties.turn(f"the scrub of job {job}", work)
                    if self._catalog.records[job] is record:  # It got nowhere.
                        tried_at[job] = members.clock
                    else:
                        self._repaired.pop(job, None)

    def note_new_job(self, job: str) -> None:
        self._whole_in.setdefault(job, self._members.generation)

    def whole_in(self) -> float:
        """The latest generation of the membership in which every job's files have had all their copies."""
        jobs = (job for job, record in self._catalog.records.items() if not record.deleted)
        return min((self._whole_in.get(job, -1) for job in jobs), default=math.inf)

    def note_loss(self) -> None:
        """Called before the membership changes."""
        self._lost_in = self._members.generation + 1

    def may_lack_copies(self) -> bool:
        """Whether the last count of some job found too few, or was made before a node was lost."""
        records = self._catalog.records
        is_short = any(not records[job].deleted for job in self.short_of_copies | self.being_copied)
        return is_short or self.whole_in() < self._lost_in

    def uploads_in_the_way(self) -> list[str]:
        """Jobs that keep a node catching up, since their files cannot be counted before all are sent."""
        nodes = self._members.nodes.values()
        latest = max((each.joined_in for each in nodes if each.alive), default=-1)
        if all(each.alive for each in nodes):
            latest = max(latest, self._lost_in)
        uploading = (job for job, each in self._catalog.records.items() if each.uploading and not each.ended)
        return sorted(job for job in uploading if self._whole_in.get(job, -1) < latest)

    def _down(self) -> Downward:
        return Downward(self._cluster.forwarder, self._root.tree)

    async def _take_stock(self, audit: int) -> None:
        down, members, stock = self._down(), self._members, Counter[str]()

        async def add(node: Member) -> None:
            answer = await members.while_alive(node, ask(down, node.address, TakeStock(), STOCK_TIMEOUT_S))
            stock.update(answer)
            if answer is None and members.is_alive(node):
                self._blind_audit = audit

        await every(map(add, members.alive()))
        self._stock = stock

    def _occasion(self, record: JobRecord) -> object:
        rests = record.ended and not record.holds
        audit = (self._stock[record.id], self._blind_audit) if rests else self._audit
        return self._members.generation, audit, record.ended, record.uploading, self._drains.closed_to(record)

    def _is_due(self, record: JobRecord) -> bool:
        occasion, due_at = self._repaired.get(record.id, (None, 0.0))
        return not record.deleted and (occasion != self._occasion(record) or self._members.clock >= due_at)

    async def _take_turn(self, job: str) -> None:
        record = self._catalog.records[job]
        occasion, files = self._occasion(record), record.files()
        self._repairing.add(job)
        wait_s = await self._duties.turn(f"the repair of job {job}", self._repair_job(record, files))
        self._repairing.discard(job)
        self._repaired[job] = occasion, self._members.clock + (REPAIR_AGAIN_S if wait_s is None else wait_s)

    async def _repair_job(self, record: JobRecord, files: dict[str, Stored]) -> float:
        """Returns when to look again without a new occasion. It stops when one of its nodes is lost."""
        members, closed, down = self._members, self._drains.closed_to(record), self._down()
        generation = members.generation
        if not files:
            if record.ended or not record.uploading:  # Until then only the client knows of its files.
                self._whole_in[record.id] = generation
            for jobs in (self.short_of_copies, self.being_copied, self.out_of_reach):
                jobs.discard(record.id)
            self._drains.note_copies(record.id, closed, (), Inventory({}), [])
            return math.inf if record.ended else 0.0
        alive, usable = members.alive(), members.usable()
        topology = Topology(usable)
        sound = {copy for copy in self._sound.pop((record.id, generation), ()) if copy[0] in files}

        async def mend() -> tuple[Inventory, bool]:
            found = await Inventory.for_files(down, alive, files, members.patience_s)
            if any(map(found.of, inventory.tally(files, found, usable, topology)[1])):
                self.being_copied.add(record.id)
            has_copied = await inventory.replace_copies(
                down, files, found, usable, members.known(), topology, sound
            )
            if not (await inventory.prove(down, files, found, usable, sound) or has_copied):
                return found, False
            return await Inventory.for_files(down, alive, files, members.patience_s), True

        def has_lost_one() -> bool:
            return not (all(map(members.is_alive, alive)) and set(usable) <= set(members.usable()))

        if (outcome := await first(mend(), members.changed.until(has_lost_one))) is None:
            return 0.0
        found, has_tried = outcome
        unproven = set(inventory.unproven(files, found, usable, sound))
        mended, wanting = inventory.tally(files, found, usable, topology)
        if sound:
            self._sound[record.id, generation] = sound

        def change(old: JobRecord) -> JobRecord:
            return inventory.with_holders(old, mended).pruned(self._catalog.expired_holds(old.id))

        if change(known := self._catalog.records[record.id]) is not known:
            self._cluster.learn(await self._cluster.registry.update_job(record.id, change))
        self._drains.note_copies(record.id, closed, files, found.without(unproven), alive)
        kept = self._catalog.records[record.id].files() if wanting else {}
        self.being_copied.discard(record.id)
        if record.ended and not found.silent and any(name in kept and not found.of(name) for name in wanting):
            self.out_of_reach.add(record.id)
        else:
            self.out_of_reach.discard(record.id)
        if any(name in kept and (found.of(name) or found.silent) for name in wanting):
            self.short_of_copies.add(record.id)
        else:
            self._whole_in[record.id] = generation
            self.short_of_copies.discard(record.id)
        if unproven or (wanting and (has_tried or found.silent)):
            return REPAIR_AGAIN_S
        # If a new copy is lost again, the nodes' answers are the same as before it was made.
        return AUDIT_EVERY_S if has_tried else math.inf
