"""The leader repeats the erasures that a restore has undone. Until then, nobody reads that dataset.

No disk can prove that it knows of them all, so after every restore readers also wait for `dataset reopen`.
Nor does a job read or change a dataset whose disks show a restore, until the sweep has chosen its version.
See journal/bugs/a-restore-brings-back-erased-riders.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from elastic_cp.protocol.changes.removal import receipts, undone
from elastic_cp.protocol.core.backup_folders import RECEIPTS
from elastic_cp.protocol.core.dataset_states import Pending
from elastic_cp.protocol.core.datasets import PREFIX, Change, DatasetRecord, awaiting_reopen
from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import Scope, every, first
from elastic_cp.protocol.epochs.view import QUEUE_PHASE, Cluster
from elastic_cp.protocol.jobs import own_changes
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.messages import Progress
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.messages import RESTORED
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES
from elastic_cp.protocol.storage.saved_records import Listings

GLANCE_S = 1.0
"""For a disk to answer while a job waits, unless there is a sign of a restore."""


class ErasingAgain:
    def __init__(self, cluster: Cluster, catalog: Catalog, down: Callable[[], Caller], scope: Scope) -> None:
        self._cluster, self._members, self._catalog = cluster, cluster.members, catalog
        self._down, self._scope = down, scope
        self._lacks: dict[str, tuple[bytes, undone.Undone]] = {}
        """By dataset, with its salt."""
        self._seen_on_all: set[str] = set()
        self._marks: dict[str, dict[str, bool]] = defaultdict(dict)
        """By dataset, the nodes that have shown the mark of a restore, and whether a sweep has judged it."""
        self._glances: dict[str, tuple[int, asyncio.Task[None]]] = {}
        """With the generation of the membership."""

    def why_unready(self, name: str) -> str | None:
        record, (salt, found) = self._catalog.datasets[name], self._lacks.get(name, (None, undone.Undone()))
        if not (found.erased and salt == record.salt):
            return awaiting_reopen(name) if record.exists and record.is_unconfirmed else None
        state = "that begins once its files and machines are back"
        if jobs := self._jobs(record):
            state = f"see `elastic-cp status {jobs[-1].id}`"
        return f"dataset {name} is not read until the erasures that it has lost are repeated; {state}"

    def pending(self, record: DatasetRecord) -> Pending:
        return Pending(tuple(job.id for job in self._jobs(record) if not job.ended), ())

    def progress(self, job: str) -> Progress | None:
        """If it waits for this. That is a stall unless the erasures are under way."""
        if (name := self._opened_by(job)) is None or (why := self.why_unready(name)) is None:
            return None
        moves = any(
            not own.ended and own.state != "stalled" for own in self._jobs(self._catalog.datasets[name])
        )
        return Progress(epoch=0, phase=QUEUE_PHASE, why_waiting=why, failure=None if moves else why)

    def _opened_by(self, job: str) -> str | None:
        """The dataset that the job reads. What it has loaded may have an erased rider too."""
        record = self._catalog.records.get(job)
        if record is None or record.ended or not (record.spec and record.spec.inputs):
            return None
        return next((name for name in self._catalog.datasets if record.spec.inputs == (PREFIX + name,)), None)

    def _changed_by(self, job: str) -> str | None:
        record = self._catalog.job(job)
        name = record.change.dataset if record.change and not record.ended else None
        return name if name in self._catalog.datasets else None

    def unjudged_marks(self, name: str) -> set[str]:
        return {node for node, is_judged in self._marks[name].items() if not is_judged}

    def note_sweep(self, name: str, nodes: Iterable[str]) -> None:
        self._marks[name] |= dict.fromkeys(nodes, True)

    def holds_back(self, job: str) -> bool:
        """Whether it waits for a change of its dataset, and so must not keep that change waiting."""
        return (name := self._opened_by(job)) is not None and self.why_unready(name) is not None

    async def is_ready_for(self, job: str) -> bool:
        """It is asked before each epoch, since the machines that show a restore may start late."""
        if (name := self._opened_by(job) or self._changed_by(job)) is None:
            return True
        await self._glance_when_settled(name)
        return not (self.unjudged_marks(name) or self.holds_back(job))

    async def until_ready_for(self, job: str) -> None:
        while not await self.is_ready_for(job):
            await self._catalog.changed.wait(GLANCE_S)

    async def verdict(self, name: str) -> str:
        """For those who read without a job: why they must not yet, or ""."""
        if name not in self._catalog.datasets:
            return ""
        await self._glance_when_settled(name)
        if (why := self.why_unready(name)) or not self.unjudged_marks(name):
            return why or ""
        return f"dataset {name} is not read until its restore has been checked; see `elastic-cp status`"

    async def _glance_when_settled(self, name: str) -> None:
        if name not in self._seen_on_all:
            await self._members.changed.until(self._members.settled)
            await self._glance(name)

    async def glance_at_all(self) -> None:
        """Briefly, since the leader would otherwise seem silent."""
        if names := sorted(self._catalog.datasets.keys() - self._seen_on_all):
            await first(every(map(self._glance, names)), asyncio.sleep(GLANCE_S / 2, []))

    async def _glance(self, name: str) -> None:
        """For those who come before this leader's first sweep."""

        async def look() -> None:
            record = self._catalog.datasets[name]
            listings = await saved_records.list_disks(self._down(), self._members, record.id, GLANCE_S)
            has_sign = record.is_as_restored or any(
                f"{record.id}/{RESTORED}" in own for own in listings.values()
            )
            if len(listings) < len(self._members.alive()) and (has_sign or not listings):
                listings = await saved_records.list_disks(self._down(), self._members, record.id)
            for node in (node for node, own in listings.items() if f"{record.id}/{RESTORED}" in own):
                self._marks[name].setdefault(node.id, False)
            await self._catalog.scan()
            await self.look(self._catalog.datasets[name], listings)

        if name not in self._seen_on_all:
            if name not in self._glances or self._glances[name][0] != self._members.generation:
                self._glances[name] = self._members.generation, self._scope.spawn(look())
            await asyncio.wait([self._glances[name][1]])

    async def note_era(self, record: DatasetRecord, listings: Listings) -> None:
        """Before the sweep takes the operator's word off the disks."""
        if (era := undone.era_of(record, listings, self._cluster.host.wall_clock())) > record.era:
            await self._catalog.update_dataset(record.name, lambda old: replace(old, era=max(era, old.era)))

    async def look(self, record: DatasetRecord, listings: Listings) -> undone.Undone:
        found = await undone.find(self._cluster, record, listings)
        if are_all := saved_records.are_all(listings, self._members):
            self._seen_on_all.add(record.name)
        if found.erased:
            self._lacks[record.name] = record.salt, found
        elif are_all or self._are_settled(record.name, found):
            self._lacks.pop(record.name, None)
        return found

    def _are_settled(self, name: str, found: undone.Undone) -> bool:
        """Whether those that were last found are repeated or void. Their machine may have gone since."""
        _, last = self._lacks.get(name, (b"", found))
        return not last.erased or (last.era, last.erased_in) != (found.era, found.erased_in)

    async def keep_receipts(self, record: DatasetRecord, listings: Listings, spared: set[str]) -> set[str]:
        """Gives the record's own to each machine that lacks it. Returns the files that must not be swept."""
        names = receipts.names_in(record, listings)
        is_saved = await receipts.hand_out(self._cluster, self._down(), record, listings) >= SAVED_AT_COPIES
        await receipts.hand_on(self._down(), record, listings, spared)
        if record.erased_in and not is_saved:
            spared = spared.union(*receipts.by_stem(names).values())
        return {f"{record.id}/{RECEIPTS}/{name}" for name in spared & names}

    async def repeat(self, record: DatasetRecord) -> None:
        """Submits the job, if one is due."""
        salt, found = self._lacks.get(record.name, (b"", undone.Undone()))
        if found.erased and salt == record.salt:
            await own_changes.submit_if_due(
                self._cluster,
                record,
                self._jobs(record),
                Change(dataset=record.name, erases=tuple((own, b"") for own in found.erased)),
                note=undone.REPEATS_NOTE,
                purpose="repeat the erasures that a restore undid",
            )

    def _jobs(self, record: DatasetRecord) -> list[JobRecord]:
        return own_changes.tries(record, self._catalog.records.values(), undone.REPEATS_NOTE)
