"""Whether the disks would know of every erasure since the backup. Each had its receipt on two machines.

A machine counts only once it has shown a disk from before the restore. So one that starts empty does not,
nor one that is forgotten before it starts.
"""

from elastic_cp.protocol.core.backup_folders import NEW_DISK, RECEIPTS, RECORDS
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage import saved_records
from elastic_cp.protocol.storage.messages import RESTORED
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES
from elastic_cp.protocol.storage.saved_records import Listings


def heard(record: DatasetRecord, listings: Listings) -> dict[str, bool]:
    """The record's witnesses after this sweep. A node gets no record or receipt before its first."""
    if not record.is_unconfirmed:
        return {}
    old = {
        node.machine
        for node, each in listings.items()
        if node.id in record.marked
        and any(f"{record.id}/{folder}" in each for folder in (RESTORED, RECORDS, RECEIPTS))
    } - on_new_disks(record, listings)
    return {machine: was_heard or machine in old for machine, was_heard in record.witnesses.items()}


def on_new_disks(record: DatasetRecord, listings: Listings) -> set[str]:
    copies = saved_records.copies_in(record, listings, RECEIPTS)
    return {node.machine for node, names in copies.items() if NEW_DISK in names}


def unheard(record: DatasetRecord) -> set[str]:
    return {machine for machine, was_heard in record.witnesses.items() if not was_heard}


def are_too_few(record: DatasetRecord, listings: Listings, members: Membership) -> bool:
    """Only where a disk is known to be lost, since a machine may be late, or have had none of the dataset."""
    lost, silent = on_new_disks(record, listings), unheard(record)
    away = {node.machine for node in members.known() if node not in listings}
    away &= record.witnesses.keys() or away  # One that joined later has shown its disk since the restore.
    if len(record.witnesses) - len(silent) < SAVED_AT_COPIES:  # Yet so many had its files.
        lost |= silent - away
    return bool(lost) and (
        len(lost | silent | away) >= SAVED_AT_COPIES or {node.machine for node in listings} == lost
    )
