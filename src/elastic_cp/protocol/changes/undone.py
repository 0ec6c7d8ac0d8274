"""Finds the erasures that a restore or a rollback has undone.

The disks may still have saved records of the history that was given up, and the notes that those name: where
they were, or in the folder `UNDONE`. Notes have the digests of all labels that were erased up to then.
"""

import contextlib
from collections.abc import Iterator, Mapping

import msgspec

from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.core.backup_folders import MEANT, RECORDS, UNDONE
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.ports import Refused, Unreachable
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.protocol.storage.saved_records import Listings
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.stored import erasures, unlisting

REPEATS_NOTE = "repeats_erasures"
"""In the notes of a job that repeats them: the version that lacked them."""


class Undone(msgspec.Struct):
    erased: dict[str, bytes] = {}
    """Digests, for the columns in which the dataset lacks some."""
    unlisted: str = ""
    is_unread: bool = False
    """Whether there was another erasure, whose notes are on none of these disks."""
    files: set[str] = set()
    """Those that tell of all this."""


async def find(cluster: Cluster, caller: Caller, record: DatasetRecord, listings: Listings) -> Undone:
    """`record` must have been read after the disks were listed."""
    found, others = Undone(), sorted(set(_of_other_histories(record, listings)))
    if any(MEANT in names for names in saved_records.copies_in(record, listings, UNDONE).values()):
        return Undone(files={f"{record.id}/{UNDONE}/{MEANT}"} if others else set())
    for folder, name in others:
        copies = saved_records.copies_in(record, listings, folder)
        saved = await saved_records.read(caller, record, name, copies, folder)
        if saved and saved.erased_in and saved.salt == record.salt:
            erased, is_all = await _erased_in(cluster, saved, listings)
            found.erased = await cluster.host.threads.compute(lambda: joined(found.erased, erased))  # noqa: B023
            found.unlisted = unlisting.united(found.unlisted, saved.options.unlisted)
            found.is_unread |= not is_all and saved.erased_in > record.erased_in
            found.files.add(f"{record.id}/{folder}/{name}")
            found.files.update(place for file in _notes_of(saved) for place in _places(file))
    if found.erased:
        own, _ = await _erased_in(cluster, record, listings)
        both = await cluster.host.threads.compute(lambda: joined(own, found.erased))
        found.erased = {column: each for column, each in both.items() if each != own.get(column)}
    return found


def joined(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    return {**one, **{column: erasures.joined(one.get(column, b""), own) for column, own in other.items()}}


def _of_other_histories(record: DatasetRecord, listings: Listings) -> Iterator[tuple[str, str]]:
    """The folders and names of the saved records from which this one is not known to come."""
    for folder in (RECORDS, UNDONE) if record.exists else ():
        for names in saved_records.copies_in(record, listings, folder).values():
            saved = filter(saved_records.version_in, names)
            yield from ((folder, name) for name in saved if not saved_records.leads_to(name, record))


async def _erased_in(
    cluster: Cluster, record: DatasetRecord, listings: Listings
) -> tuple[dict[str, bytes], bool]:
    """The digests, and whether all of them could be read."""
    store, erased, unread = Store(cluster.host, cluster.peers), dict[str, bytes](), _notes_of(record)
    for file, place in [(own, at) for own in unread for at in _places(own)]:
        folder, _, name = place.rpartition("/")
        addresses = tuple(node.address for node, each in listings.items() if name in each.get(folder, ()))
        if addresses and file in unread:
            with contextlib.suppress(Refused, Unreachable):
                notes = await store.load(Located(place, file.stored.checksum, addresses), Notes, insist=False)
                erased = await cluster.host.threads.compute(lambda: joined(erased, notes.erased))  # noqa: B023
                unread.remove(file)
    return erased, not unread


def _notes_of(record: DatasetRecord) -> list[Named]:
    return [*filter(None, [record.notes, record.addendum])]


def _places(file: Named) -> tuple[str, str]:
    dataset, claim, name = file.name.split("/")
    return file.name, f"{dataset}/{UNDONE}/{name}-{claim}"
