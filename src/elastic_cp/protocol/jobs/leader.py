"""The node that watches the others, starts queued jobs, and coordinates them."""

import asyncio
import functools
import logging
from typing import Any

from msgspec.structs import replace

from elastic_cp.protocol.core import packing, placement, tree
from elastic_cp.protocol.core.forwarding import Downward, Forwarder
from elastic_cp.protocol.core.numerics import Numerics
from elastic_cp.protocol.core.ports import Epoch, Host, Member, Refused, Request, Unreachable
from elastic_cp.protocol.core.records import ACTIVE, HOLD_S, SUCCEEDED, Hold, JobRecord, Lease, Roster
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import Scope, Signal, every, first, now
from elastic_cp.protocol.core.timeline import Timelines
from elastic_cp.protocol.epochs.allocation import Allocation
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs import memory
from elastic_cp.protocol.jobs import messages as m
from elastic_cp.protocol.jobs.coordinator import Coordinator
from elastic_cp.protocol.nodes.heartbeats import INTERVAL_S, TICK_S, Heard, Heartbeat, Places, Pulse, Rouse
from elastic_cp.protocol.nodes.membership import ROUND_S, Membership
from elastic_cp.protocol.storage import inventory
from elastic_cp.protocol.storage.messages import Retention, Sweep
from elastic_cp.protocol.train.messages import Ready

RESCAN_EVERY_S = 5.0
"""Clients nudge the leader after they write, so this only covers a lost nudge."""
REPAIR_AFTER_S = 2.0
REPAIR_AGAIN_S = 30.0
AUDIT_EVERY_S = 120.0
"""Copies also go missing with no change of nodes: a third one fails, or a damaged one is deleted."""
SCRUB_EVERY_S = 12 * 3600.0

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


class Leader:
    REQUESTS = (m.Nudge, m.ListNodes, m.GetProgress, m.AwaitChange, Ready)

    def __init__(
        self,
        host: Host,
        registry: Registry,
        forwarder: Forwarder,
        numerics: Numerics,
        term: int,
        timelines: Timelines,
    ) -> None:
        self._timelines = timelines
        self.renewal_due_at = now()
        """When the ledger should next show that this node has the lease."""
        self._members = Membership(now())
        allocation = Allocation(self._members, host.me)
        self._cluster = Cluster(
            host, registry, forwarder.peers, forwarder, self._members, numerics, term, self._learn, allocation
        )
        self._scope = Scope()
        self._records: dict[str, JobRecord] = {}
        self._written_at: dict[str, float] = {}
        self._retentions: dict[str, Retention] = {}
        self._holds_seen: dict[str, dict[tuple[str, Hold], float]] = {}
        """For each job, since when its holds have been as they are."""
        self._catalog = 0
        self._coordinators: dict[str, Coordinator] = {}
        self._jobs_changed = Signal()
        self._complaints: set[str] = set()
        """What heartbeats have reported as unreachable or missed since the last tick."""
        self._probing: set[Member] = set()
        self._heard = Heard()
        self._tree, self._places, self._placed_generation = tree.Tree(), Places(), -1
        self._direct: set[str] = set()
        """The addresses that speak to the root."""
        self._repaired_generation = -1

    def defends_lease(self) -> bool:
        """If not, the lease is open to the nodes that cannot reach this one: they may be better placed."""
        members, me = self._members, self._cluster.host.me
        return members.hears_most() and not (
            members.is_aside(me) or self._all_stalled() or members.cannot_mend(me)
        )

    async def run(self, silent_predecessor: Member | None) -> None:
        try:
            self._members.adopt(await self._cluster.registry.roster())
            if silent_predecessor is not None:
                self._members.stop_expecting(silent_predecessor)
            duties = (self._watch, self._keep_roster, self._rescan, self._schedule, self._repair, self._scrub)
            await every(duty() for duty in duties)
        finally:
            self._scope.close()

    async def handle(self, request: Request[Any]) -> Any:
        match request:
            case Heartbeat():
                return self._hear(request)
            case Ready():
                if coordinator := self._coordinators.get(request.epoch.job):
                    return await coordinator.ready(request)
                raise Refused("stale", "the job is not coordinated here")
            case Sweep():
                if not request.catalog.startswith(f"{self._cluster.term}."):
                    raise Refused("stale", "the asker follows another leader")
                return {job: self._retentions[job] for job in request.jobs if job in self._retentions}
            case m.Nudge(job=None):
                return self._members.adopt(await self._cluster.registry.roster())
            case m.Nudge(job=str(job)):
                if record := await self._cluster.registry.job(job):
                    self._learn(record)
                return None
            case m.ListNodes():
                return self._list_nodes()
            case m.AwaitChange():
                return await self._await_change(request)
            case m.GetProgress():
                while self._members.is_waking(now()):
                    await asyncio.sleep(TICK_S / 4)
                coordinator = self._coordinators.get(request.job)
                return coordinator.progress() if coordinator else None

    async def _await_change(self, request: m.AwaitChange) -> bool:
        def has_changed() -> bool:
            return request.job in self._records and self._records[request.job].serial > request.serial

        await first(self._jobs_changed.until(has_changed), asyncio.sleep(request.at_most_s))
        return has_changed()

    def _all_stalled(self) -> bool:
        return bool(self._coordinators) and self._cluster.allocation.is_empty()

    def _hear(self, heartbeat: Heartbeat) -> Pulse:
        _, before = self._heard.by_sender.get(heartbeat.address, (0, ()))
        if not (lines := self._heard.take(heartbeat)):
            return self._pulse(None, heartbeat.places)
        self._members.hear_all(lines, before)
        if lines is not before and (
            news := {a for line in lines for a in (*line.unreachable, *line.missed)} - self._complaints
        ):
            self._complaints |= news
            self._probe_the_doubtful()
        return replace(self._pulse(lines[0].member, heartbeat.places), heard=heartbeat.serial)

    def _pulse(self, receiver: Member | None, places: str) -> Pulse:
        members, me = self._members, self._cluster.host.me
        is_aside = receiver is not None and members.is_aside(receiver)
        # A node that was set aside for a cut may hold what the stalled jobs need, and lead better.
        may_hold_more = receiver is not None and self._all_stalled() and members.is_aside_for_cut(receiver)
        is_few = len(members.nodes) <= tree.WIDEST
        return Pulse(
            lease=Lease(me, self._cluster.term),
            patience_s=members.patience_s,
            silence_s=members.silence_s,
            successor=is_few or is_aside or (receiver is not None and receiver.address in self._direct),
            fit_to_lead=now() - self.renewal_due_at < members.patience_s
            and not (members.is_aside(me) or may_hold_more),
            catalog=f"{self._cluster.term}.{self._catalog}",
            places=self._places if self._places.version not in ("", places) else None,
        )

    def _place_nodes(self) -> None:
        """Not before a new leader has heard who is there, so that the last one's tree brings it the news."""
        members = self._members
        if self._placed_generation != members.generation and (members.settled() or members.clock > ROUND_S):
            self._placed_generation = members.generation
            present = [
                *members.usable(),
                *(each.member for each in members.nodes.values() if each.alive is None),
            ]
            grown = tree.grow(members.known(), present)
            mesh = None if placement.share_a_host(present) or not members.settled() else members.mesh()
            self._tree, self._places = grown, Places.of(grown, mesh)
            self._direct = set(grown.children(None))

    async def _tell_of_memory_kill(self, successor: Member) -> None:
        registry, time = self._cluster.registry, self._cluster.host.wall_clock()
        change = functools.partial(memory.with_memory_kill, successor=successor, time=time)
        active = [record.id for record in await registry.jobs() if record.state in ACTIVE]
        hungriest = self._cluster.allocation.hungriest_on(successor)
        for job in [hungriest] if hungriest in active else active:
            self._learn(await registry.update_job(job, change))

    def _list_nodes(self) -> list[m.NodeStatus]:
        roles = [coordinator.roles() for coordinator in self._coordinators.values()]
        repaired = self._repaired_generation == self._members.generation
        listed = []
        for node, presence in sorted(self._members.nodes.items()):
            held = {role for by_node in roles for role in by_node.get(node, ()) if presence.alive}
            drained = self._members.roster.is_drained(presence.member)
            released = drained and repaired and not held
            if node == self._cluster.host.me.id:
                held.add("coordinator")
            alive, expected = bool(presence.alive), presence.alive is None
            listed.append(
                m.NodeStatus(presence.member, alive, tuple(sorted(held)), drained, released, expected)
            )
        return listed

    def _learn(self, record: JobRecord) -> None:
        """Takes in a record that was just read or written. Reads may overtake each other."""
        known = self._records.get(record.id)
        if known is not None and known.serial >= record.serial:
            return
        self._records[record.id] = record
        self._written_at[record.id] = self._members.clock
        seen = self._holds_seen.get(record.id, {})
        self._holds_seen[record.id] = {
            hold: seen.get(hold, self._members.clock) for hold in record.holds.items()
        }
        if (kept := retention(record)) != self._retentions.get(record.id):
            self._retentions[record.id] = kept
            self._catalog += 1
        if coordinator := self._coordinators.get(record.id):
            coordinator.learn(record)
        self._jobs_changed.notify()

    async def _watch(self) -> None:
        """Gives up on silent nodes, and probes late ones: a process that is gone need not be waited for."""
        self._members.tick(now())
        while True:
            self._complaints.clear()
            self._probe_the_doubtful()
            await asyncio.sleep(TICK_S)
            self._members.tick(now())
            self._members.mend_cuts(self._cluster.host.me)
            self._place_nodes()

    def _probe_the_doubtful(self) -> None:
        doubtful = self._members.worth_probing()
        if self._members.clock < ROUND_S:  # Those who speak to the root will bring the rest.
            known = self._members.known()
            tops = set(tree.grow(known, known).children(None))
            doubtful = [each for each in doubtful if each.address in tops or self._members.is_alive(each)]
        for member in doubtful:
            if member not in self._probing:
                self._probing.add(member)
                self._scope.spawn(self._probe(member))

    async def _probe(self, member: Member) -> None:
        try:
            async with asyncio.timeout(self._members.patience_s):
                rouse = Rouse(self._pulse(member, self._places.version), None)
                heartbeat = await self._cluster.peers.call(member.address, rouse)
            if heartbeat.lines and heartbeat.lines[0].member != member:
                self._members.gone(member)
            self._hear(heartbeat)
        except Unreachable as error:
            if error.gone:
                self._members.gone(member)
        finally:
            await asyncio.sleep(INTERVAL_S)
            self._probing.discard(member)

    async def _keep_roster(self) -> None:
        """Records who has joined, so that the next leader waits for them and clients can find them."""
        while True:
            generation, alive = self._members.generation, self._members.alive()
            for member in alive:
                if member.killed_for_memory and self._members.roster.members.get(member.id) != member:
                    await self._tell_of_memory_kill(member)

            def enrol(roster: Roster, alive: list[Member] = alive) -> Roster:
                members = roster.members | {member.id: member for member in alive}
                enrolled = replace(roster, members=members, absent=self._members.absent())
                return roster if enrolled == roster else enrolled

            self._members.adopt(await self._cluster.registry.update_roster(enrol))
            if generation == self._members.generation:
                await self._members.changed.wait(RESCAN_EVERY_S)
            await asyncio.sleep(len(alive) / 1000)

    async def _rescan(self) -> None:
        while True:
            for record in await self._cluster.registry.jobs():
                self._learn(record)
                if record.uploading and self._members.clock - self._written_at[record.id] >= HOLD_S:
                    await self._delete_abandoned(record)
            await asyncio.sleep(RESCAN_EVERY_S)

    async def _delete_abandoned(self, upload: JobRecord) -> None:
        """Nobody may ever learn the id of a job whose client died while it sent the files."""
        log.info("job %s is deleted, since its upload has stopped", upload.id)
        self._learn(
            await self._cluster.registry.update_job(
                upload.id, lambda record: record.erased() if record.serial == upload.serial else record
            )
        )

    async def _schedule(self) -> None:
        """Every job that is not over has a coordinator."""
        while True:
            for job, record in self._records.items():
                if not (record.ended or record.uploading or job in self._coordinators):
                    self._coordinators[job] = coordinator = Coordinator(self._cluster, record)
                    self._scope.spawn(self._coordinate(job, coordinator))
            await self._jobs_changed.wait()

    async def _coordinate(self, job: str, coordinator: Coordinator) -> None:
        try:
            with self._timelines.recording(job):
                await coordinator.run()
        except Exception:
            log.exception("the coordinator of job %s failed", job)
            await asyncio.sleep(1.0)
        finally:
            del self._coordinators[job]
            self._jobs_changed.notify()

    async def _repair(self) -> None:
        """Replaces every job's lost copies, when nodes come or go, when the job ends, and now and then."""
        members = self._members
        repaired: dict[str, tuple[int, int, bool]] = {}
        while True:
            await asyncio.sleep(REPAIR_AFTER_S)
            generation, complete = members.generation, True
            if not members.settled() or not members.usable():
                continue
            for record in list(self._records.values()):
                occasion = (generation, int(members.clock / AUDIT_EVERY_S), record.ended)
                if repaired.get(record.id) != occasion and record.files():
                    if await self._repair_job(record):
                        repaired[record.id] = occasion
                    else:
                        complete = False
            if complete:
                self._repaired_generation = generation
            elif generation == members.generation:
                await members.changed.wait(REPAIR_AGAIN_S)

    async def _scrub(self) -> None:
        """Files of finished or waiting jobs may lie unread for months, while damage to them adds up.

        Each job's record says when it was last scrubbed, so a new leader goes on where the last one stopped.
        """
        cluster = self._cluster

        def mark(record: JobRecord) -> JobRecord:
            return record if record.deleted else replace(record, scrubbed_at=cluster.host.wall_clock())

        while True:
            await asyncio.sleep(REPAIR_AFTER_S)
            for job in list(self._records):
                record = self._records[job]
                # A date in the future comes from a wrong clock, and must not put the scrub off until then.
                age_s = abs(cluster.host.wall_clock() - (record.scrubbed_at or record.submitted_at))
                if age_s >= SCRUB_EVERY_S and self._members.settled() and (files := record.files()):
                    await inventory.scrub(self._down(), files, self._members.alive())
                    self._learn(await cluster.registry.update_job(job, mark))

    def _down(self) -> Downward:
        return Downward(self._cluster.forwarder, self._tree)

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
            seen = self._holds_seen.get(old.id, {})
            expired = [hold for hold, since in seen.items() if members.clock - since >= HOLD_S]
            return inventory.with_holders(old, mended).pruned(expired)

        self._learn(await self._cluster.registry.update_job(record.id, change))
        return complete
