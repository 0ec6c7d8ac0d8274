"""An unload is for a week that has lost a file. A mistyped date must not take a sound one for good."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.datasets import DatasetRecord, TileFile
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.messages import FindFiles
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import Scrub
from elastic_cp.protocol.windows import ranges
from elastic_cp.tensor.stored.columns import week_of
from elastic_cp.tensor.stored.erased_names import pattern

LONGEST_SCRUB_S = 3600.0


async def refuse_a_loss(view: View, dataset: DatasetRecord, kept: DatasetRecord, notes: Notes) -> None:
    """`kept` is what the change leaves. A sound week may go only if the nodes find its input files."""
    if kept is dataset:
        return
    gone = sorted(set(dataset.tile_files).difference(kept.tile_files), key=lambda own: own.file.name)
    needed = kept.unloaded[int(week_of(gone[0].first_day))]
    stored = (notes.added[at] for at in needed)
    finding = FindFiles(tuple(sorted({pattern(own.path) for own in stored if not own.is_table})))
    replies = await view.each((nodes[0] for nodes in placement.by_machine(view.members)), lambda _: finding)
    found = {(file.path, file.fingerprint) for files in replies.values() for file in files}
    added = (await view.cluster.host.threads.compute(lambda: notes.revealed(dict(found), dataset.salt))).added
    lacking = (at for at in needed if (added[at].path, added[at].file.fingerprint) not in found)
    absent = [notes.added[at].name(at) for at in lacking]  # A refusal is kept, so its words stay hidden.
    lost = [own for own in dataset.lost_files if own.monday == gone[0].monday]
    if absent and await _are_sound(view, [*gone, *lost]):
        raise InputError(
            f"the week of {gone[0].monday} has lost no file, and could not be added again, since no node "
            f"finds {absent[0]}. `elastic-cp dataset show {dataset.name}` names the weeks to unload"
        )


async def without_missing(view: View, dataset: DatasetRecord) -> DatasetRecord:
    """The same object unless a file of lost rows has no sound copy at hand. Any unload lets go of those."""
    await ranges.find(view, (own.file for own in dataset.lost_files))
    kept = tuple(own for own in dataset.lost_files if view.inventory.of(own.file.name))
    if not (gone := set(dataset.lost_files).difference(kept)):
        return dataset
    unhashed = max(dataset.unhashed_before, *(own.last_day + 1 for own in gone))
    return replace(dataset, lost_files=kept, noted_unhashed=unhashed)


async def _are_sound(view: View, tiles: Sequence[TileFile]) -> bool:
    """Every copy is read first, since damage at rest shows in no other way."""
    members, held = view.cluster.members, defaultdict[Member, dict[str, int]](dict)
    checksums = {file.name: file.stored.checksum for own in tiles for file in own.named()}

    async def count() -> Inventory:
        return await view.find(checksums, members.alive())

    found = await count()
    for name, checksum in checksums.items():
        for node in found.of(name):
            held[node][name] = checksum
    await every(
        members.while_alive(node, ask(view.down, node.address, Scrub(own), LONGEST_SCRUB_S))
        for node, own in held.items()
    )
    found = await count()
    return all(found.of(name) and name not in found.unreadable for name in checksums)
