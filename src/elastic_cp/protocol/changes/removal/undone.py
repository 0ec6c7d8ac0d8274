"""Finds the erasures that a restore or a rollback has undone, by comparing the receipts with the record."""

import functools
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from elastic_cp.protocol.changes.removal import receipts
from elastic_cp.protocol.changes.removal.receipts import Stem
from elastic_cp.protocol.core.backup_folders import MEANT
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.storage.saved_records import Listings
from elastic_cp.tensor.stored import erasures, filter_erasure

REPEATS_NOTE = "repeats_erasures"
"""In the notes of a job that repeats them: the version that lacked them."""


class Undone(msgspec.Struct):
    era: int = 0
    erased_in: int = 0
    """The record's, when this was found."""
    erased: dict[str, bytes] = {}
    """The digests of the receipts that have some which the dataset lacks."""
    unlisted: str = ""
    spared: set[str] = set()
    """The names that must stay in the folder. The others are void, or covered by the record's own."""


def era_of(record: DatasetRecord, listings: Listings, time: float) -> int:
    """A new one is numbered by the clock if that is higher, since the disks may not know of all others."""
    era = _latest_era(record, names := receipts.names_in(record, listings))
    return max(era + 1, int(time)) if MEANT in names else era


def _latest_era(record: DatasetRecord, names: set[str]) -> int:
    return max([record.era, *(stem.era for stem in receipts.by_stem(names))])


async def find(cluster: Cluster, record: DatasetRecord, listings: Listings) -> Undone:
    """`record` must have been read after the disks were listed."""
    names, compute = receipts.names_in(record, listings), cluster.host.threads.compute
    own, found = Stem.of(record), Undone(_latest_era(record, names), record.erased_in)
    stems = {stem: files for stem, files in receipts.by_stem(names).items() if stem.era == found.era}
    if MEANT in names:
        return replace(found, spared={name for files in stems.values() for name in files})
    erased, is_all = None, False
    for stem, files in stems.items():
        is_later = stem.version > record.erased_in
        is_anothers = not record.exists or stem.salt != own.salt
        if is_anothers or (stem.version, stem.history) == (own.version, own.history):
            pass
        elif not (is_later or record.restored_in):  # It is of this history.
            if not record.addendum:
                continue
        elif receipt := await receipts.read(cluster, record, files, listings):
            if erased is None:
                erased, is_all = await receipts.erased_in(cluster, record, listings)
            if not await compute(functools.partial(_has_more, receipt.erased, erased)):
                if not record.addendum:
                    continue
            elif is_all or is_later:
                found.erased = await compute(functools.partial(receipts.joined, found.erased, receipt.erased))
                found.unlisted = filter_erasure.united(found.unlisted, receipt.unlisted)
        elif not is_later:
            continue
        found.spared.update(files)
    return found


def _has_more(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> bool:
    return any(erasures.has_more(own, other.get(column, b"")) for column, own in one.items())
