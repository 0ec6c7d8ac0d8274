"""The leader takes off every disk what a dataset no longer keeps.

Rules:
- The record lets a retired file go only if the dataset was read before the jobs' pins.
- A node is told to remove a file only if it was listed before the record was read, the record does not name
  it, and its claim has ended. No later record names such a file, so a late order does no harm.
- The files of a claim that the record has not reached are from before the ledger went back. They stay until
  later claims pass them, since a newer log may yet name them, or until something is erased.
- While the current version lacks files, only an erasure removes any. The others may be all that is left.
"""

import asyncio
import functools
import math
from collections.abc import Container, Iterator, Mapping

from msgspec.structs import replace

from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.backup_folders import RECEIPTS, RECORDS
from elastic_cp.protocol.core.dataset_states import pinning
from elastic_cp.protocol.core.datasets import ID_PREFIX, DatasetRecord
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import Scope, every
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs import own_changes
from elastic_cp.protocol.jobs.backups import Backups
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.duties import Duties, Rota
from elastic_cp.protocol.jobs.erasing_again import ErasingAgain
from elastic_cp.protocol.jobs.migration import Migration
from elastic_cp.protocol.jobs.upkeep import AUDIT_EVERY_S, TURN_S, Upkeep
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.inventory import folders_of
from elastic_cp.protocol.storage.messages import Remove
from elastic_cp.protocol.storage.saved_records import Listings

AGAIN_S = 30.0
REMOVE_TIMEOUT_S = 120.0


class Purging:
    def __init__(
        self,
        cluster: Cluster,
        catalog: Catalog,
        upkeep: Upkeep,
        backups: Backups,
        erasing: ErasingAgain,
        migration: Migration,
        duties: Duties,
    ) -> None:
        self._backups, self._erasing, self._migration = backups, erasing, migration
        self._cluster, self._members, self._catalog, self._upkeep = cluster, cluster.members, catalog, upkeep
        self._rota = Rota(duties, lambda: self._members.clock, AGAIN_S)

    async def purge(self, scope: Scope) -> None:
        """A turn that takes long goes on within `scope`."""
        catalog = self._catalog
        for name in () if catalog.rollback.lost else list(catalog.datasets):
            occasion = self._occasion(catalog.datasets[name])
            if self._members.settled() and self._rota.is_due(name, occasion):
                work = functools.partial(self._purge, name)
                turn = self._rota.turn(name, occasion, f"the sweep of dataset {name}", work)
                await asyncio.wait([scope.spawn(turn)], timeout=TURN_S)
        for stray in () if catalog.rollback.lost else catalog.strays():
            occasion = self._members.generation, catalog.files_kept
            if stray.startswith(ID_PREFIX) and self._rota.is_due(key := f"{stray}/", occasion):
                work = functools.partial(self._mark_stray, stray)
                scope.spawn(self._rota.turn(key, occasion, f"the marking of {stray}", work))

    async def _mark_stray(self, dataset_id: str) -> float:
        kept, listings = self._catalog.files_kept, await self._list(dataset_id, is_purging=True)
        await self._backups.mark_stray(dataset_id, kept, listings)
        return AGAIN_S if kept.token or len(listings) < len(self._members.alive()) else math.inf

    async def _list(self, dataset_id: str, *, is_purging: bool) -> Listings:
        down = self._upkeep.down()
        return await saved_records.list_disks(down, self._members, dataset_id, is_purging=is_purging)

    def _occasion(self, record: DatasetRecord) -> object:
        own = self._oldest_read(record), self._ended_claims(record), record.version, record.restored_in
        kept = self._catalog.files_kept, self._catalog.keeps_files
        is_unready = bool(self._erasing.why_unready(record.name))
        return self._members.generation, self._upkeep.stock(record), own, kept, is_unready

    def _oldest_read(self, record: DatasetRecord) -> int:
        """The version before which no job reads any. One whose record cannot be decoded may read all."""
        readers = pinning(record.name, record.version, self._catalog.unended.values())
        versions = (job.pin.version for job in readers if job.pin and not job.ended)
        return 0 if self._catalog.unreadable else min(versions, default=record.version)

    def _ended_claims(self, record: DatasetRecord) -> int:
        """With that of a job that has ended. Until then it keeps the job's turn, also between epochs."""
        if (epoch := record.claimed_by) is None or epoch.job in self._catalog.unreadable:
            return record.ended_claims
        job = self._catalog.records.get(epoch.job)
        return record.claim if job is None or job.ended else record.ended_claims

    def _awaited(self) -> set[str]:
        return {node.id for node in self._members.with_disks()}

    async def _purge(self, name: str) -> float:
        """Returns when to look again without a new occasion."""
        await self._let_go(name)
        listed, littered = await self._sweep(name)
        if has_removed := bool(littered) and not self._catalog.keeps_files:
            listed, littered = await self._sweep(name)
        waits = self._catalog.keeps_files or self._erasing.why_unready(name)
        record = self._catalog.datasets[name]
        is_unfinished = littered or record.has_tombstoned_rows or label_files.has_labels(record.options)
        if is_unfinished or len(listed) < len(self._members.alive()) or waits:
            return AGAIN_S
        # If a late copy of a removed file arrives, the audit finds the same as before.
        return AUDIT_EVERY_S if has_removed else math.inf

    async def _let_go(self, name: str) -> None:
        """Ends the claim of a job that has ended, and gives up the retired files that no job needs."""
        record = self._catalog.datasets[name]
        await self._catalog.scan()
        oldest, ended = self._oldest_read(record), self._ended_claims(record)

        def change(new: DatasetRecord) -> DatasetRecord:
            if new.ended_claims < ended:
                new = replace(new, claimed_by=None)
            if any(each.since <= oldest for each in new.retired):
                new = replace(new, retired=tuple(each for each in new.retired if each.since > oldest))
            if new.purged_in < new.to_purge <= oldest:
                new = replace(new, purged_in=new.to_purge, unpurged=tuple(sorted(self._awaited())))
            return new

        if change(known := self._catalog.datasets[name]) is not known:
            await self._catalog.update_dataset(name, change)

    async def _sweep(self, name: str) -> tuple[set[str], set[str]]:
        """Returns the nodes that have listed their disks, and those of them that had something to remove."""
        members, catalog, down = self._members, self._catalog, self._upkeep.down()
        before, kept = catalog.datasets[name], catalog.files_kept
        glimpsed = self._erasing.unjudged_marks(name)
        listings = await self._list(before.id, is_purging=before.is_purging)
        await catalog.scan()
        await self._backups.note_restore(before, listings, glimpsed)
        record, keeps_files = catalog.datasets[name], catalog.keeps_files
        saved = saved_records.copies_in(record, listings)
        present = await saved_records.present_in(listings)
        is_whole = saved_records.is_whole(before, present)
        if record.version == before.version and (
            not is_whole or self._backups.may_be_behind(record, listings)
        ):
            await self._backups.make_whole(record, listings, present)
            if catalog.datasets[name].version != record.version:
                return set(), set()
        if not keeps_files:
            await self._erasing.note_era(catalog.datasets[name], listings)
        spared = await self._mind_erasures(catalog.datasets[name], listings, present, glimpsed)
        if keeps_files:
            copies = await saved_records.save(down, record, saved, members.usable()) if is_whole else None
            await self._backups.keep(record, kept, listings, copies)
        else:
            await self._backups.release(record, kept, listings, is_whole=is_whole)
        if not is_whole and (catalog.datasets[name].is_as_restored or not record.is_purging):
            return {node.id for node in listings}, set()
        files, litter = {*record.files(), *spared}, dict[Member, tuple[str, ...]]()
        folders = set(folders_of(files))
        for node, listing in listings.items():
            if names := tuple(_litter(record, files, folders, listing)):
                litter[node] = names
            await asyncio.sleep(0)
        if not keeps_files:
            await saved_records.save(
                down, record, saved, [own for own in members.usable() if own in listings]
            )
            await every(
                members.while_alive(
                    node, ask(down, node.address, Remove(node.incarnation, names), REMOVE_TIMEOUT_S)
                )
                for node, names in litter.items()
            )
        is_roomiest = is_whole and not (litter or record.retired or keeps_files)
        if is_roomiest and record.has_tombstoned_rows and self._is_decided(record, listings):
            await own_changes.clear_tombstoned_rows(self._cluster, record, catalog.records.values())
        if is_whole and self._is_decided(record, listings):
            await self._migration.move_dataset(name)
        listed, littered = {node.id for node in listings}, {node.id for node in litter}

        def note_purged(old: DatasetRecord) -> DatasetRecord:
            left = tuple(sorted(({*old.unpurged} - listed | littered) & self._awaited()))
            is_news = old.unpurged and old.purged_in == before.purged_in and left != old.unpurged
            return replace(old, unpurged=left) if is_news else old

        if note_purged(record) is not record:
            await catalog.update_dataset(name, note_purged)
        return listed, littered

    async def _mind_erasures(
        self, record: DatasetRecord, listings: Listings, present: Container[str], glimpsed: set[str]
    ) -> set[str]:
        """Returns the files to spare. An erasure would sweep a later version that may yet be taken up."""
        found = await self._erasing.look(record, listings)
        self._erasing.note_sweep(record.name, glimpsed.union(node.id for node in listings))
        if (
            found.erased
            and self._is_decided(record, listings)
            and all(file.name in present for own in record.tile_files for file in own.named())
        ):
            await self._erasing.repeat(record)
        return await self._erasing.keep_receipts(record, listings, found.spared)

    def _is_decided(self, record: DatasetRecord, listings: Listings) -> bool:
        """Whether no later version can yet be taken up from the disks."""
        are_all = saved_records.are_all(listings, self._members)
        return are_all or not self._backups.may_be_behind(record, listings)


def _litter(
    record: DatasetRecord, files: Container[str], folders: Container[str], listing: Mapping[str, list[str]]
) -> Iterator[str]:
    for path, names in listing.items():
        if path == f"{record.id}/{RECORDS}":
            yield from (
                f"{path}/{name}"
                for name in names
                if (record.is_purging or saved_records.version_in(name) <= record.version)
                and not saved_records.is_of(name, record)
                and f"{path}/{name}" not in files
            )
            continue
        if path in record.open_folders or (record.has_yet_to_reach(path) and not record.is_purging):
            continue
        if path in folders or path == f"{record.id}/{RECEIPTS}":  # Another receipt may be on its way.
            yield from (file for name in names if (file := f"{path}/{name}") not in files)
        else:
            yield path
