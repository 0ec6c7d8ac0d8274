"""The leader's part in a backup of running machines, and in its restore.

Rules:
- `keep-files` returns only once each dataset is whole, and its record is saved on the nodes. From then on no
  file and no saved record leaves a disk, so the backups hold that version in whatever order they are taken.
- The restored log may be later than some machines' backups, and name files that none of them has. The
  dataset then goes back to the latest saved record whose files are all there.
- The manual's scripts meet the leader in two folders of each dataset: `KEPT` and `RESTORED`.

See journal/backups-beside-changes.md.
"""

import functools
from collections.abc import Callable, Container

from msgspec.structs import replace

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.backup_folders import KEPT
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.messages import RESTORED, Put, Remove
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES
from elastic_cp.protocol.storage.saved_records import Listings

TIMEOUT_S = 30.0


class Backups:
    def __init__(self, members: Membership, catalog: Catalog, down: Callable[[], Caller]) -> None:
        self._members, self._catalog, self._down = members, catalog, down
        self._flaws: dict[str, tuple[FilesKept, str]] = {}
        """By dataset: why no backup of it could be whole, or "", and under which `keep-files`."""

    def flaws(self, kept: FilesKept) -> list[str] | None:
        """None until every dataset has been looked at under this `keep-files`."""
        found = [self._flaws.get(name, (None, "")) for name in sorted(self._catalog.datasets)]
        if any(under != kept for under, _ in found):
            return None
        unreadable = (
            f"the record of dataset {name} cannot be read" for name in self._catalog.unreadable_datasets
        )
        return [*unreadable, *(flaw for _, flaw in found if flaw)]

    async def keep(
        self, record: DatasetRecord, kept: FilesKept, listings: Listings, saved_copies: int | None
    ) -> None:
        """In place of a sweep. `saved_copies` are the record's, and None if its version lacks files."""
        flaw, machines = "", {node.machine for node in self._members.usable()}
        if saved_copies is None:
            flaw = f"dataset {record.name} has files that are on no running node"
        elif record.exists and saved_copies < (1 if len(machines) == 1 else SAVED_AT_COPIES):
            flaw = f"the record of dataset {record.name} cannot be saved on enough machines"
        await self._remove_marks(record.id, listings, RESTORED)
        if flaw:
            await self._remove_marks(record.id, listings, KEPT)
        elif kept.token:
            await self._put_marks(record.id, listings, KEPT, kept.token)
        self._flaws[record.name] = kept, flaw

    async def release(
        self, record: DatasetRecord, kept: FilesKept, listings: Listings, *, is_whole: bool
    ) -> None:
        """Before each sweep."""
        await self._remove_marks(record.id, listings, KEPT)
        if is_whole and kept.datasets is not None and not kept.token:
            self._flaws[record.name] = kept, ""
            if self.flaws(kept) == []:
                await self._catalog.update_files_kept(lambda old: FilesKept() if old == kept else old)

    async def mark_stray(self, dataset_id: str, kept: FilesKept, listings: Listings) -> None:
        """Files that no record names are never swept, but the script cannot tell them from a dataset's."""
        if kept.token:
            holders = {node: each for node, each in listings.items() if each}
            await self._put_marks(dataset_id, holders, KEPT, kept.token)
        else:
            await self._remove_marks(dataset_id, listings, KEPT)

    async def _put_marks(self, dataset_id: str, listings: Listings, kind: str, token: str) -> None:
        folder, data = f"{dataset_id}/{kind}", stored_format.as_array(token.encode())
        await every(
            self._ask(node, Put(node.incarnation, f"{folder}/{token}", stored_format.checksum(data), data))
            for node, each in listings.items()
            if token not in each.get(folder, ())
        )

    async def _remove_marks(self, dataset_id: str, listings: Listings, kind: str) -> None:
        folder = f"{dataset_id}/{kind}"
        marked = (node for node, each in listings.items() if folder in each)
        await every(self._ask(node, Remove(node.incarnation, (folder,))) for node in marked)

    async def note_restore(self, listed: DatasetRecord, listings: Listings, glimpsed: set[str]) -> None:
        """Marks every dataset and token as restored, if these disks show that the ledger has been.

        `glimpsed` are nodes that have shown the mark before, and may be down now.
        """
        catalog, name = self._catalog, listed.name
        record = catalog.datasets[name]
        marked = {node for node, each in listings.items() if f"{record.id}/{RESTORED}" in each}
        marked |= {node for node in self._members.known() if node.id in glimpsed}
        is_news = any(node.id not in record.marked for node in marked)
        if (is_news and not self._is_vouched_for(record, listings, marked)) or self._is_nowhere(
            listed, listings
        ):
            known = tuple(sorted(self._members.nodes))
            await catalog.restore_tokens()
            await catalog.update_files_kept(FilesKept.restored)
            for each in sorted(catalog.datasets, key=name.__eq__):  # Its own last, in case the leader ends.
                await catalog.update_dataset(each, lambda old: replace(old.restored(), marked=known))
        clean = {node.id for node in listings.keys() - marked}

        def seen(old: DatasetRecord) -> DatasetRecord:
            return replace(old, marked=tuple(sorted({*old.marked} - clean)))

        if seen(catalog.datasets[name]) != catalog.datasets[name]:
            await catalog.update_dataset(name, seen)

    def may_be_behind(self, record: DatasetRecord, listings: Listings) -> bool:
        """Whether a disk has a later version than the ledger, which no operator is known to have given up."""
        return record.exists and not record.is_as_restored and _has_later_copy(record, listings)

    async def make_whole(self, record: DatasetRecord, listings: Listings, present: Container[str]) -> None:
        """Replaces a version that lacks files, or is behind, by one that the disks have, if there is one."""
        down, saved = self._down(), saved_records.copies_in(record, listings)
        other = await saved_records.later(down, record, saved, present)
        is_behind = (
            self.may_be_behind(record, listings) and self._are_all(listings) and not record.restored_in
        )
        if (other or is_behind) and not record.is_as_restored:
            await self._catalog.restore_tokens()
        if other is None and record.is_as_restored and self._lacks_a_file(record, listings, present):
            other = await saved_records.earlier(down, record, saved, present)
            if other is None and self._was_begun_meanwhile(record, listings):
                other = record.emptied()
        if other:
            taken_up = functools.partial(saved_records.taken_up, other, record.version)
            await self._catalog.update_dataset(record.name, taken_up)
        elif is_behind:
            # Only once, since the copies of a history that was given up stay until versions pass them.
            await self._catalog.update_dataset(record.name, lambda old: old.restored())

    async def _ask(self, node: Member, request: Put | Remove) -> None:
        await self._members.while_alive(node, ask(self._down(), node.address, request, TIMEOUT_S))

    def _lacks_a_file(self, record: DatasetRecord, listings: Listings, present: Container[str]) -> bool:
        """For good, and not merely because its holders have yet to start."""
        awaited = self._members.nodes.keys() - {node.id for node in listings}
        return any(
            file.name not in present and awaited.isdisjoint(file.stored.holders)
            for file in record.current_files()
        )

    def _was_begun_meanwhile(self, record: DatasetRecord, listings: Listings) -> bool:
        """Whether it is younger than `keep-files`, and no node is left that could have more of it."""
        return (
            self._are_all(listings) and record.exists and self._catalog.files_kept.began_before(record.name)
        )

    def _are_all(self, listings: Listings) -> bool:
        return saved_records.are_all(listings, self._members)

    def _is_vouched_for(self, record: DatasetRecord, listings: Listings, marked: set[Member]) -> bool:
        """Whether only some machines were restored, and the ledger has kept its newest log.

        Any machine may have been down for long, so it takes most machines, and most ledger hosts if one was
        restored. A saved record tells a disk that was kept from an empty one, which gets none before the
        marks are judged. If the only host that runs nodes was restored, others may run none. Then any sign of
        a backup's log decides: it still keeps files for that backup, or a disk has files of a later claim.
        """
        hosts = {node.machine for node in self._members.known() if node.on_ledger_host}
        restored = hosts & {node.machine for node in marked}
        kept = hosts & {node.machine for node in listings} - restored
        has_sign = self._catalog.keeps_files or any(
            record.has_yet_to_reach(path) for each in listings.values() for path in each
        )
        is_outvoted = restored and 2 * len(kept) <= len(hosts) and (len(hosts) > 1 or has_sign)
        machines = {node.machine for node in self._members.known()}
        is_outvoted = is_outvoted or 2 * len({node.machine for node in listings.keys() - marked}) <= len(
            machines
        )
        if is_outvoted or _has_later_copy(record, listings):
            return False
        holders = [node for node, names in saved_records.copies_in(record, listings).items() if names]
        others = [node for node in holders if node not in marked]
        return any(node.on_ledger_host or 2 * len(others) >= len(holders) for node in others)

    def _is_nowhere(self, record: DatasetRecord, listings: Listings) -> bool:
        """If only the log's backup came after a dataset's first add, a restore has no folder to mark."""
        folders = {path for each in listings.values() for path in each} - {f"{record.id}/{KEPT}"}
        return not (folders or record.is_as_restored) and self._was_begun_meanwhile(record, listings)


def _has_later_copy(record: DatasetRecord, listings: Listings) -> bool:
    names = (name for own in saved_records.copies_in(record, listings).values() for name in own)
    return any(saved_records.version_in(name) > record.version for name in names)
