"""Finds the erasures that a restore or a rollback has undone, by comparing the receipts with the record."""

from collections.abc import Mapping

import msgspec

from elastic_cp.protocol.changes import receipts
from elastic_cp.protocol.core.backup_folders import MEANT, NEW_DISK, RECEIPTS
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES
from elastic_cp.protocol.storage.saved_records import Listings, version_in
from elastic_cp.tensor.stored import erasures, unlisting

REPEATS_NOTE = "repeats_erasures"
"""In the notes of a job that repeats them: the version that lacked them."""


class Undone(msgspec.Struct):
    era: int = 0
    erased: dict[str, bytes] = {}
    """The digests of the receipts that have some which the dataset lacks."""
    unlisted: str = ""
    doubt: str = ""
    """Why the disks cannot tell whether that is all."""
    spared: set[str] = set()
    """The names that must stay in the folder, beside the record's own receipt."""


def era_of(record: DatasetRecord, listings: Listings, time: float) -> int:
    """A new one is numbered by the clock if that is higher, since the disks may not know of all others."""
    names = {name for each in saved_records.copies_in(record, listings, RECEIPTS).values() for name in each}
    era = max([record.era, *receipts.eras(names).values()])
    return max(era + 1, int(time)) if MEANT in names else era


async def find(
    cluster: Cluster, record: DatasetRecord, listings: Listings, own: Mapping[str, bytes], known: str | None
) -> Undone:
    """`record` must have been read after the disks were listed.

    `own` are its digests, and `known` is the name of its receipt. That is None if some could not be read.
    """
    copies = saved_records.copies_in(record, listings, RECEIPTS)
    names, compute = {name for each in copies.values() for name in each}, cluster.host.threads.compute
    eras = receipts.eras(names)
    era = max([record.era, *eras.values()])
    others = sorted(name for name in eras if eras[name] == era and name != known)
    are_all, found = saved_records.are_all(listings, cluster.members), Undone(era)
    if MEANT in names:
        return Undone(era, spared={*others})
    for name in others:
        if not receipts.fits(name, record):
            found.spared.add(name)
            if version_in(name) > record.restored_in:
                found.doubt = "it was begun again after the backup, and had erasures then"
        elif known is None and version_in(name) <= record.erased_in:
            found.spared.add(name)
        elif (receipt := await receipts.read(cluster, record, name, listings)) is None:
            if version_in(name) > record.erased_in:
                found.spared.add(name)
                found.doubt = "the receipt of a later erasure cannot be read"
        elif await compute(lambda: has_more(receipt.erased, own)):
            found.spared.add(name)
            found.erased = await compute(lambda: receipts.joined(found.erased, receipt.erased))
            found.unlisted = unlisting.united(found.unlisted, receipt.unlisted)
    new = {node.machine for node, each in copies.items() if NEW_DISK in each}
    away = {node.machine for node in cluster.members.known() if node not in listings}
    if new and (len(new | away) >= SAVED_AT_COPIES or {node.machine for node in listings} == new):
        found.doubt = "it was restored on new disks"
    if not (record.exists and record.may_lack_erasures):
        found.doubt = ""
    if found.doubt or not are_all:
        found.spared.add(NEW_DISK)
    return found


def has_more(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> bool:
    return any(erasures.has_more(own, other.get(column, b"")) for column, own in one.items())
