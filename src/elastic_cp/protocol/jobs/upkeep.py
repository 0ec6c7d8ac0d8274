"""The leader's care for jobs' and datasets' files: replacing and spreading copies, and looking for damage.

Ended jobs pile up for years. So the audit asks each node one question for all of them, and looks closer only
at those for which the answers have changed. In between, a job that has ended with all its copies is
*settled*, and costs nothing until it is written or the nodes change.
"""

import asyncio
import contextlib
import functools
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from msgspec.structs import replace

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.dataset_states import Copies, Losses
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope, every, first
from elastic_cp.protocol.core.tree_calls import Downward
from elastic_cp.protocol.core.zones import Topology, only_zone
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs import scrubber
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.drains import Drains
from elastic_cp.protocol.jobs.duties import Duties, Rota
from elastic_cp.protocol.jobs.file_homes import homes_by_file
from elastic_cp.protocol.nodes.root import Root
from elastic_cp.protocol.storage import copy_counts, damage_repair, inventory, repair_plan
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import DAMAGED, TakeStock
from elastic_cp.protocol.windows.parts import span_of_index

REPAIR_AFTER_S = 2.0
REPAIR_AGAIN_S = 30.0
HURRIED_LOOK_S = 0.05
LOOKED_AT_ONCE = 256
TURN_S = 10.0
"""A job's repair that takes longer goes on beside the next job's."""
AUDIT_EVERY_S = 120.0
"""Copies also go missing with no change of nodes: a third one fails, or a damaged one is found."""
STOCK_TIMEOUT_S = 30.0
SCRUB_EVERY_S = 12 * 3600.0
MEAN_SCRUB_BYTES_PER_S = 2e6
"""For each node. A dataset that would need more is scrubbed more rarely."""
RESTS_PER_COPY = 4

Kept: TypeAlias = JobRecord | DatasetRecord


def title(record: Kept) -> str:
    return f"job {record.id}" if isinstance(record, JobRecord) else f"dataset {record.name}"


class Upkeep:
    def __init__(
        self, cluster: Cluster, catalog: Catalog, root: Root, drains: Drains, duties: Duties
    ) -> None:
        self._cluster, self._members, self._catalog, self._root = cluster, cluster.members, catalog, root
        self._drains, self._duties = drains, duties
        self.repairs = Rota(duties, lambda: cluster.members.clock, REPAIR_AGAIN_S)
        self._scrubs = Rota(duties, lambda: cluster.members.clock, AUDIT_EVERY_S)
        self.on_count: list[Callable[[DatasetRecord, Inventory], Awaitable[None]]] = []
        """Those who are told what each repair of a dataset has left."""
        self._copies: dict[str, tuple[tuple[int, int], Copies]] = {}
        """By dataset, with the version and the generation of the membership."""
        self._losses: dict[str, Losses] = {}
        """By dataset, once this leader has counted it."""
        self._whole_in: dict[str, int] = {}
        self._sound: dict[tuple[str, int], set[tuple[str, Member]]] = {}
        """By job and generation of the membership: the copies that its repairs have read or written."""
        self.short_of_copies: set[str] = set()
        """Jobs whose last repair could not make every copy. Here and below, datasets count as jobs."""
        self.being_copied: set[str] = set()
        """Jobs whose last count found too few copies, and whose repair has yet to end."""
        self.out_of_reach: set[str] = set()
        """Ended jobs with files of which no live node has a copy."""
        self._unsettled: dict[str, None] = {}
        self._settled_under: tuple[int, ...] = (-1,)
        """The generation of the membership, and what else all other jobs were settled under."""
        self._lost_in = -1
        """The generation of the membership that began with the latest loss of a node."""
        self._audit = 0
        self._stock: Counter[str] = Counter()
        """By job, the sum of the nodes' answers at that audit."""
        self._blind_audit = 0
        """The last one that a live node did not answer. Then every job is looked at."""

    async def repair(self) -> None:
        """Replaces every job's lost copies, when nodes come or go, when the job ends, and now and then."""
        members, scope, leaving = self._members, Scope(), self._members.roster.leaving
        generation, asking = members.generation, None

        def is_urgent() -> bool:
            return members.roster.leaving != leaving or (
                members.generation != generation and self._is_in_a_hurry()
            )

        scope.spawn(self._rescue_datasets(scope))
        try:
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(REPAIR_AFTER_S):
                        await members.changed.until(is_urgent)
                leaving, generation = members.roster.leaving, members.generation
                await self._duties.turn("looking at the drains", self._drains.look())
                if self._drains.wants_mounts() and (asking is None or asking.done()):
                    asking = scope.spawn(
                        self._duties.turn("asking for mounts", self._drains.ask_for_mounts())
                    )
                if (audit := int(members.clock / AUDIT_EVERY_S)) != self._audit:
                    await self._duties.turn("the audit", self._take_stock(audit))
                    self._audit = audit
                self._sound = {key: each for key, each in self._sound.items() if key[1] == members.generation}
                self._unsettle_if_due()
                await self._go_round(scope, generation)
        finally:
            scope.close()

    async def _go_round(self, scope: Scope, generation: int) -> None:
        """When nodes come or go, a long history gives way to what presses, and goes on in the next round."""
        members, until = self._members, math.inf
        for at, record in enumerate(map(self._latest, self._watched()), 1):
            if at % LOOKED_AT_ONCE == 0:
                await asyncio.sleep(0)
            if isinstance(record, JobRecord) and record.ended:
                until = min(until, members.clock + REPAIR_AFTER_S)
                if members.generation != generation and members.clock > until:
                    return
                if self._unsettled.pop(record.id, True) is None:
                    self._unsettled[record.id] = None  # To the back.
            if self._is_due(record):
                is_running = isinstance(record, JobRecord) and not record.ended
                turn_s = 0.0 if is_running and self._is_in_a_hurry() else TURN_S
                await asyncio.wait([scope.spawn(self._take_turn(record))], timeout=turn_s)
            self._settle_if_whole(self._latest(record))

    async def _rescue_datasets(self, scope: Scope) -> None:
        """Once a machine has vanished, a dataset waits for no other repair or duty. After two, nor a fit."""
        while True:
            await self._members.changed.until(self._root.vanishings.are_expected)
            kept: list[Kept] = [*self._catalog.datasets.values(), *self._catalog.unended.values()]
            for record in filter(self._is_due, filter(self._is_pressed, kept)):
                scope.spawn(self._take_turn(record))
            await asyncio.sleep(HURRIED_LOOK_S)

    def _is_pressed(self, record: Kept) -> bool:
        if isinstance(record, JobRecord):
            return bool(record.layout) and not record.ended and self._is_in_a_hurry()
        return self._root.vanishings.are_expected()

    def _is_due(self, record: Kept) -> bool:
        if isinstance(record, JobRecord) and record.deleted:
            return False
        return self._members.settled() and self.repairs.is_due(record.id, self._occasion(record))

    async def _take_turn(self, record: Kept) -> None:
        async def work() -> float:
            again_s = math.inf
            try:
                return (again_s := await self._repair(record))
            finally:  # After an interruption, jobs go on waiting for the next turn.
                is_deleted = isinstance(latest := self._latest(record), DatasetRecord) and not latest.exists
                if again_s or is_deleted:
                    self._cluster.last_copies.note_repaired(title(record), is_deleted=is_deleted)

        if self._is_due(record):  # Another may have begun it meanwhile.
            await self.repairs.turn(record.id, self._occasion(record), f"the repair of {title(record)}", work)

    async def scrub(self, kind: type[Kept]) -> None:
        """Those of this kind that are due, one after another."""
        members, scrubs = self._members, self._scrubs

        async def read(record: Kept, only_late: bool) -> float:
            await scrubber.scrub(self._cluster, self._catalog, self.down(), record, only_late=only_late)
            if self._latest(record).serial == record.serial:  # It got nowhere.
                return min(AUDIT_EVERY_S, SCRUB_EVERY_S)
            self.repairs.make_due(record.id)
            self.note_write(self._latest(record))
            return 0.0

        kept: list[Kept] = [*self._catalog.datasets.values()]
        if kind is JobRecord:
            kept = [*self._catalog.records.values()]
        for record in map(self._latest, kept):
            is_old = self._needs_scrub(record)
            is_back = any(node in members.nodes and members.nodes[node].alive for node in record.unscrubbed)
            if (
                (is_old or is_back)
                and scrubs.is_due(record.id, None)
                and members.settled()
                and record.files()
            ):
                work = functools.partial(read, record, not is_old)
                await scrubs.turn(record.id, None, f"the scrub of {title(record)}", work)

    def note_write(self, record: Kept) -> None:
        if isinstance(record, JobRecord) and record.deleted:
            self._unsettled.pop(record.id, None)
            self._whole_in.pop(record.id, None)
            for rota in (self.repairs, self._scrubs):
                rota.make_due(record.id)
            for jobs in (self.short_of_copies, self.being_copied, self.out_of_reach):
                jobs.discard(record.id)
        elif isinstance(record, JobRecord):
            self._unsettled[record.id] = None

    def _watched(self) -> list[Kept]:
        """The most pressing first. A dataset may be the only copy of its rows."""
        jobs = [self._catalog.records[job] for job in self._unsettled]
        running, ended = [each for each in jobs if not each.ended], [each for each in jobs if each.ended]
        return [*running, *self._catalog.datasets.values(), *ended]

    def _unsettle_if_due(self) -> None:
        under = self._members.generation, self._members.drain_serial, self._blind_audit
        if under != self._settled_under:
            self._settled_under, self._unsettled = (
                under,
                self._unsettled | dict.fromkeys(self._catalog.records),
            )

    def _settle_if_whole(self, record: Kept) -> None:
        if (
            isinstance(record, JobRecord)
            and record.ended
            and not (record.holds or self._drains.are_under_way)
            and self._whole_in.get(record.id) == self._settled_under[0]
            and self.repairs.rests(record.id, self._occasion(record))
        ):
            self._unsettled.pop(record.id, None)

    def _is_in_a_hurry(self) -> bool:
        """Machines keep vanishing, so each one's copies must be replaced before the next goes."""
        nodes, are_expected = self._members.nodes, self._root.vanishings.are_expected()
        return are_expected and len({nodes[node].member.machine for node in self._members.absent()}) > 1

    def copies(self, record: DatasetRecord) -> Copies:
        """As they were last counted, unless the version or the nodes have changed since."""
        occasion = record.version, self._members.generation
        if record.id not in self._copies or self._copies[record.id][0] != occasion:
            recorded = Copies.recorded(record, self._members.alive(), self._losses.get(record.id))
            self._copies[record.id] = occasion, recorded
        return self._copies[record.id][1]

    def knows_copies(self, record: DatasetRecord) -> bool:
        """Whether this leader has counted them, or saw the dataset begin."""
        return record.id in self._losses or record.id in self._whole_in

    def stock(self, record: Kept) -> object:
        """Changes within an audit of any change to its files on a live node."""
        return self._stock[record.id], self._blind_audit

    async def rest_after(self, copying_s: float) -> None:
        """Keeps copies that can wait from holding up jobs."""
        if not self._cluster.allocation.is_empty():
            await asyncio.sleep(RESTS_PER_COPY * copying_s)

    def note_new(self, job: str, generation: int) -> None:
        self._whole_in.setdefault(job, generation)

    def whole_in(self) -> float:
        """The latest generation of the membership in which every job's files have had all their copies."""
        has_settled = len(self._unsettled) < len(self._catalog.records)
        watched = (*self._unsettled, *(each.id for each in self._catalog.datasets.values()))
        found = [self._whole_in.get(each, -1) for each in watched]
        return min([*found, self._settled_under[0] if has_settled else math.inf])

    def note_loss(self) -> None:
        """Called before the membership changes."""
        self._lost_in = self._members.generation + 1

    def may_lack_copies(self) -> bool:
        """Whether the last count of some job found too few, or was made before a node was lost."""
        short = self.short_of_copies | self.being_copied
        datasets = {each.id for each in self._catalog.datasets.values()}
        is_short = any(each in self._catalog.records or each in datasets for each in short)
        return is_short or self.whole_in() < self._lost_in

    def owed_copies(self) -> set[Member]:
        """The nodes that are set aside, if files lack a third copy or a second zone without them."""
        staying, usable = self._members.staying(), self._members.usable()
        wanted, possible = ((placement.copy_count(each), only_zone(each)) for each in (staying, usable))
        keeps_any = self._catalog.records or self._catalog.datasets
        return set(staying).difference(usable) if wanted != possible and keeps_any else set()

    def uploads_in_the_way(self) -> list[str]:
        """Jobs that keep a node catching up, since their files cannot be counted before all are sent."""
        nodes = self._members.nodes.values()
        latest = max((each.joined_in for each in nodes if each.alive), default=-1)
        if all(each.alive for each in nodes):
            latest = max(latest, self._lost_in)
        uploading = (job for job, each in self._catalog.unended.items() if each.uploading)
        return sorted(job for job in uploading if self._whole_in.get(job, -1) < latest)

    def down(self) -> Downward:
        return Downward(self._cluster.forwarder, self._root.tree)

    async def _take_stock(self, audit: int) -> None:
        down, members, stock = self.down(), self._members, Counter[str]()

        async def add(node: Member) -> None:
            answer = await members.while_alive(node, ask(down, node.address, TakeStock(), STOCK_TIMEOUT_S))
            stock.update(answer)
            if answer is None and members.is_alive(node):
                self._blind_audit = audit

        await every(map(add, members.alive()))
        changed = {job for job, _ in stock.items() ^ self._stock.items()}
        self._unsettled |= dict.fromkeys(sorted(changed & self._catalog.records.keys()))
        self._stock = stock

    def _latest(self, record: Kept) -> Kept:
        catalog = self._catalog
        return catalog.job(record.id) if isinstance(record, JobRecord) else catalog.datasets[record.name]

    def _needs_scrub(self, record: Kept) -> bool:
        """A date in the future comes from a wrong clock, and must not put the scrub off until then."""
        time = self._cluster.host.wall_clock()
        if isinstance(record, JobRecord):
            return abs(time - (record.scrubbed_at or record.submitted_at)) >= SCRUB_EVERY_S
        if (age_s := abs(time - (record.scrubbed_at or time))) < SCRUB_EVERY_S:
            return False
        copies = self.copies(record)
        return age_s * MEAN_SCRUB_BYTES_PER_S * len(self._members.nodes) >= copies.bytes * copies.fewest

    def _occasion(self, record: Kept) -> object:
        if isinstance(record, DatasetRecord):
            # A job that cannot read a file names it. Mending that must not wait for the audit.
            jobs = self._catalog.unended.values()
            stalled = {job.reason for job in jobs if record.id in (job.reason or "")}
            own: object = self.stock(record), record.version, len(record.retired), stalled
        else:
            rests = record.ended and not record.holds
            own = self.stock(record) if rests else self._audit, record.ended, record.uploading
        return self._members.generation, own, self._drains.closed_to(record)

    async def _repair(self, record: Kept) -> float:
        """Returns when to look again without a new occasion. It stops when one of its nodes is lost."""
        members, closed, down = self._members, self._drains.closed_to(record), self.down()
        generation, alive, usable = members.generation, members.alive(), members.usable()
        if isinstance(
            record, DatasetRecord
        ):  # A change may have been committed before this generation began.
            await self._catalog.scan()
        record = self._latest(record)
        files, is_running = record.files(), isinstance(record, JobRecord) and not record.ended
        if not files:
            # Until its upload has ended, only the client knows of a job's files.
            if not (is_running and isinstance(record, JobRecord) and record.uploading):
                self._whole_in[record.id] = generation
            for jobs in (self.short_of_copies, self.being_copied, self.out_of_reach):
                jobs.discard(record.id)
            self._drains.note_copies(record.id, closed, set(), [])
            return 0.0 if is_running else math.inf
        topology = Topology(usable)
        sound = {copy for copy in self._sound.pop((record.id, generation), ()) if copy[0] in files}

        absent, is_rescued = set(members.absent()), asyncio.Event()

        async def count() -> Inventory:
            found = await Inventory.for_files(down, alive, files, members.patience_s)
            if isinstance(record, DatasetRecord):
                copies = copy_counts.counted(record, found)
                self._copies[record.id] = (record.version, generation), copies
                lost = {name for name in files if not found.of(name)} if copies.out_of_reach else set()
                asked = {node.id for node in alive if node not in found.silent} if lost else set()
                self._losses[record.id] = Losses(lost, asked, copies)
            return found

        async def mend() -> tuple[Inventory, bool] | None:
            if isinstance(record, JobRecord) and (found := await self._count_on_own_nodes(record, files)):
                return found, False
            found = await count()
            if has_mended := await self._mend_damage(record, files, found, usable):
                found = await count()
            for copies in range(1, placement.copy_count(usable)):
                if await self._rescue(record, copies, files, found, usable, sound):
                    found, has_mended = await count(), True
            is_rescued.set()
            if is_outdated():
                return None
            has_tried = await self._make_copies(record, files, found, usable, sound)
            return (await count(), True) if has_tried else (found, has_mended)

        def has_lost_one() -> bool:
            return not (all(map(members.is_alive, alive)) and set(usable) <= set(members.usable()))

        def is_outdated() -> bool:
            """A dataset's repair is long, and a machine that returns makes most of it needless.

            A rescue goes on when a new machine joins, since another plan would repeat the copies under way.
            """
            if isinstance(record, JobRecord) or members.generation == generation:
                return has_lost_one()
            is_rescuing = self._root.vanishings.are_expected() and not is_rescued.is_set()
            return has_lost_one() or not (is_rescuing and absent.issubset(members.absent()))

        ends = [members.changed.until(is_outdated)]
        if isinstance(record, DatasetRecord):
            ends.append(self._catalog.changed.until(lambda: self._latest(record).version != record.version))
        if (outcome := await first(mend(), *ends)) is None:
            return 0.0
        found, has_tried = outcome
        tally = await inventory.Tally.of(files, found, usable, topology, sound)
        if sound:
            self._sound[record.id, generation] = sound
        await self._write_holders(record, tally.mended)
        answered = [node for node in alive if node not in found.silent]
        self._drains.note_copies(record.id, closed, tally.groups, answered)
        kept = self._latest(record).files() if tally.wanting else {}
        wanting = [name for name in tally.wanting if name in kept]
        self.being_copied.discard(record.id)
        if not is_running and not found.silent and not all(map(found.of, wanting)):
            self.out_of_reach.add(record.id)
        else:
            self.out_of_reach.discard(record.id)
        if wanting and self._is_in_a_hurry() and not inventory.too_few(files, found, usable):
            self.being_copied.add(record.id)  # They are yet to be spread.
            self.short_of_copies.discard(record.id)
        elif any(found.of(name) or found.silent for name in wanting):
            self.short_of_copies.add(record.id)
        else:
            self._whole_in[record.id] = generation
            self.short_of_copies.discard(record.id)
        if isinstance(record, DatasetRecord) and members.generation == generation:
            for tell in self.on_count:
                await tell(record, found)
        if tally.has_unproven or (tally.wanting and (has_tried or found.silent)):
            return REPAIR_AGAIN_S
        # If a new copy is lost again, the nodes' answers are the same as before it was made.
        return AUDIT_EVERY_S if has_tried else math.inf

    async def _count_on_own_nodes(self, record: JobRecord, files: dict[str, Stored]) -> Inventory | None:
        """Asks only the machines that the job has used. None unless that shows all to be well."""
        members, holders = self._members, {node for file in files.values() for node in file.holders}
        if self._whole_in.get(record.id) != members.generation or self._drains.are_under_way:
            return None
        alive, usable = members.alive(), members.usable()
        own = [node for node in alive if node.id in holders or node.machine in record.machines]
        if len(own) == len(alive):
            return None
        found = await Inventory.for_files(self.down(), own, files, members.patience_s)
        tally = await inventory.Tally.of(files, found, usable, Topology(usable), set())
        is_damaged = found.unreadable or any(name.endswith(DAMAGED) for name in found.holders)
        return None if found.silent or is_damaged or tally.wanting or tally.has_unproven else found

    async def _mend_damage(
        self, record: Kept, files: dict[str, Stored], found: Inventory, usable: list[Member]
    ) -> bool:
        names = found.unreadable.union(
            each.removesuffix(DAMAGED) for each in found.holders if each.endswith(DAMAGED)
        )
        if not (spoilt := {name: files[name] for name in sorted(names) if name in files}):
            return False
        tiles = record.tile_files if isinstance(record, DatasetRecord) else ()
        indexes = {own.file.name: span_of_index(own) for own in tiles if own.file.name in spoilt}
        return await damage_repair.mend(self.down(), spoilt, found, usable, indexes)

    async def _rescue(
        self,
        record: Kept,
        copies: int,
        files: dict[str, Stored],
        found: Inventory,
        usable: list[Member],
        sound: set[tuple[str, Member]],
    ) -> bool:
        """After a machine has vanished, the files with so many copies get another. False if none."""
        last, own = self._cluster.last_copies, title(record)
        if not (self._is_pressed(record) or last.are_in(own)):
            return False
        short = {name: file for name, file in files.items() if len(found.of(name)) == copies}
        if copies == 1 and isinstance(record, DatasetRecord) and (self._is_in_a_hurry() or last.are_in(own)):
            last.note_found(own, short.keys() & {each.name for each in record.current_files()})
        topology = Topology(usable, by_names=not self._is_in_a_hurry())

        def note_copy(name: str, target: Member) -> None:
            sound.add((name, target))
            if copies == 1:
                last.note_copy(own, name)

        await repair_plan.copy_once(self.down(), short, found, usable, topology, note_copy)
        last.note_tried(own, len({node.machine for node in usable}))
        return bool(short)

    async def _make_copies(
        self,
        record: Kept,
        files: dict[str, Stored],
        found: Inventory,
        usable: list[Member],
        sound: set[tuple[str, Member]],
    ) -> bool:
        """False if there was nothing to try.

        After much growth all of a dataset's copies lie too close. That is mended last, and gently.
        """
        down, known, topology = self.down(), self._members.known(), Topology(usable)
        wanting, has_tried = dict[str, Stored](), False
        for part in inventory.in_parts(files):
            wanting |= {
                name: part[name]
                for name in inventory.wanting(part, found, usable, topology)
                if found.of(name)
            }
            await asyncio.sleep(0)
        if wanting:
            self.being_copied.add(record.id)
        quick: Caller = inventory.InTurn(down) if isinstance(record, DatasetRecord) else down
        stages, homes = [(quick, wanting)], {}
        if wanting and self._is_in_a_hurry():
            has_tried = True  # Their spreading is left to the next turn.
            urgent, topology = inventory.too_few(wanting, found, usable), Topology(usable, by_names=False)
            homes = {name: inventory.scattered(name, usable) for name in urgent}
            # A copy cannot be called back, and would hold up the last copies that the next loss leaves.
            stages = [(inventory.InTurn(down, at_once=1), urgent)]
        elif wanting and isinstance(record, DatasetRecord):
            urgent = inventory.too_few(wanting, found, usable)
            homes = await homes_by_file(record, known, self._cluster.host.me)
            close = {name: file for name, file in wanting.items() if name not in urgent}
            stages = [(quick, urgent), (inventory.InTurn(down, self.rest_after, at_once=1), close)]
        for caller, own in stages:
            for part in inventory.in_parts(own):
                has_tried |= await inventory.replace_copies(
                    caller, part, found, usable, known, topology, sound, homes
                )
        for part in inventory.in_parts(files):
            has_tried |= await inventory.prove(quick, part, found, usable, sound)
            await asyncio.sleep(0)
        return has_tried

    async def _write_holders(self, record: Kept, mended: dict[str, Stored]) -> None:
        cluster, catalog = self._cluster, self._catalog

        def of_job(old: JobRecord) -> JobRecord:
            return inventory.with_holders(old, mended).pruned(catalog.expired_holds(old.id))

        def of_dataset(old: DatasetRecord) -> DatasetRecord:
            new = old.with_holders(mended)
            return new if new.scrubbed_at else replace(new, scrubbed_at=cluster.host.wall_clock())

        if isinstance(record, DatasetRecord):
            if mended or not record.scrubbed_at:
                await catalog.update_dataset(record.name, of_dataset)
        elif of_job(known := catalog.job(record.id)) is not known:
            cluster.learn(await cluster.registry.update_job(record.id, of_job))
