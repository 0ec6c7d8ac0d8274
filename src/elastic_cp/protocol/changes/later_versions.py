"""After a rollback, a change must not begin another history while the disks may have a later, whole version.

Only a version that comes from the ledger's is ever taken up: see `storage/saved_records.py`.
"""

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.removal import receipts
from elastic_cp.protocol.core.backup_folders import ID_PREFIX, RECEIPTS
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.epochs.view import Hindrance, View, some
from elastic_cp.protocol.storage import saved_records


async def require_none(view: View, dataset: DatasetRecord) -> None:
    """If the ledger's version is whole, the operator has given up the later ones."""
    if not dataset.is_as_restored:
        return
    members = view.cluster.members
    listings = await saved_records.list_disks(view.down, members, dataset.id)
    if saved_records.is_whole(dataset, present := await saved_records.present_in(listings)):
        return
    state = f"dataset {dataset.name} has gone back to a version that lacks files"
    if away := {node.machine for node in members.known() if node not in listings}:
        raise Hindrance(
            f"{state}, and {some(sorted(away))} may have a whole one. Start every machine; only for one "
            "that is gone for good, run `elastic-cp cluster forget NAME --lose-files`"
        )
    copies = saved_records.copies_in(dataset, listings)
    for which, find in (("a later", saved_records.later), ("an earlier", saved_records.earlier)):
        if await find(view.down, dataset, copies, present):
            raise Hindrance(f"{state}, and {which} one is being taken up from the disks")


async def require_no_lost_erasures(view: View, name: str, earlier: DatasetRecord | None) -> None:
    """Before a dataset begins. One that began after the backup has lost its salt, and perhaps its name."""
    spec = view.writer.record.spec  # A refresh has no change of its own. It would fit before any erasure.
    if earlier and not (spec and spec.change and spec.change.yes):
        listings = await saved_records.list_disks(view.down, view.cluster.members, earlier.id)
        salt = earlier.erased_in and receipts.Stem.of(earlier).salt
        stems = receipts.by_stem(receipts.names_in(earlier, listings))
        if any(own.version > earlier.version and own.salt != salt for own in stems):
            raise InputError(
                f"dataset {name} is not begun, since the ledger has lost its erasures, as in a restore. "
                "Begin it with `dataset add --yes`, and repeat them before its first fit"
            )
    for stray in (own for own in view.cluster.strays() if own.startswith(ID_PREFIX)):
        listings = await saved_records.list_disks(view.down, view.cluster.members, stray)
        if any(own.get(f"{stray}/{RECEIPTS}") for own in listings.values()):
            raise InputError(
                f"dataset {name} is not begun, since riders were erased from a dataset that the ledger has "
                f"lost, as in a restore. Run `elastic-cp delete {stray}`. Then begin it with `dataset add`, "
                "and repeat any erasures before its first fit"
            )
