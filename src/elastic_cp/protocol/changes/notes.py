"""What a dataset remembers beside its rows. It holds no label."""

import msgspec
from msgspec.structs import replace

from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes.paths import nearest
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.tensor.source import InputFile
from elastic_cp.tensor.stored import erasures


class Added(msgspec.Struct, frozen=True, array_like=True):
    file: InputFile
    digest: str
    """Of all its bytes."""
    after: str | None = None
    """Any text marks a part of a table from memory, whose path means nothing."""
    place: str | None = None
    moved_to: str | None = None
    """In format 3, a file kept its place in the order when it moved. The next add clears these two."""
    lost_to: tuple[int, ...] | None = None
    """The files that have superseded some of its rows. None if any may have."""
    weeks: tuple[int, ...] | None = None
    """Those in which its rows were stored. None in format 3."""
    plain_digest: str | None = None
    """That of its plain bytes, if it has been compressed since its add, or came so and has a key."""
    unused: object = None
    """Format 4 kept a sketch of the unstored columns here."""
    first_path: str | None = None
    """Where it was added, if it has moved since; or where the file lay that it was made from."""
    later_paths: tuple[str, ...] = ()
    """The last few others that it has left."""

    @property
    def is_table(self) -> bool:
        return self.after is not None

    @property
    def path(self) -> str:
        """Where it was last known to be."""
        return self.moved_to or self.file.path

    @property
    def origin(self) -> str:
        """Where it was added."""
        return self.first_path or self.sorted_as

    @property
    def former_paths(self) -> tuple[str, ...]:
        return tuple(own for own in (self.origin, *self.later_paths) if own != self.path)

    @property
    def sorted_as(self) -> str:
        """The path by which its rows were last ordered."""
        return self.place or self.file.path

    def nearest_path(self, to: str) -> str:
        """Of those that it has had. In a tie, the present one."""
        return nearest((self.path, *reversed(self.former_paths)), to)

    def name(self, number: int) -> str:
        return f"input {number + 1} (a table)" if self.is_table else self.path


class Notes(msgspec.Struct, frozen=True):
    added: tuple[Added, ...] = ()
    """A stored row names its file by its number here."""
    erased: dict[str, bytes] = {}
    """Digests, by column."""
    has_all_facts: bool = False
    """The record's `schema` and `seen` speak for every file. In format 3 they did not."""


async def load(view: View, dataset: DatasetRecord, *, needs_files: bool) -> Notes:
    """A drop or an erasure needs no list of files, so it goes on with the addendum if the notes are lost."""
    await ranges.find(view, dataset.note_files())
    store = Store(view.cluster.host, view.cluster.peers)

    async def read(file: Named | None) -> Notes:
        return await store.load(ranges.locate(view, file), Notes) if file else Notes()

    notes = await read(dataset.notes if needs_files or _are_at_hand(view, dataset) else None)
    later = (await read(dataset.addendum)).erased
    erased = {name: erasures.joined(notes.erased.get(name, b""), own) for name, own in later.items()}
    return replace(notes, erased=notes.erased | erased)


async def saved_in(view: View, dataset: DatasetRecord, notes: Notes, loaded: Notes) -> DatasetRecord:
    """The record with these notes. Dropping whole weeks writes nothing, and so works on full disks."""
    if dataset.notes and notes == loaded:
        return dataset
    saved = await save(view, notes, f"{dataset.claim_folder}/notes")
    if dataset.notes and not (loaded.added or notes.added):
        return replace(dataset, addendum=saved)
    return replace(dataset, notes=saved, addendum=None)


def _are_at_hand(view: View, dataset: DatasetRecord) -> bool:
    return bool(dataset.notes and view.inventory.of(dataset.notes.name))


async def save(view: View, notes: Notes, name: str) -> Named:
    packed = await view.cluster.host.threads.compute(lambda: packing.pack(notes))
    return Named(name, await view.call(view.workers[0], m.SaveNotes(view.epoch, name, packed)))
