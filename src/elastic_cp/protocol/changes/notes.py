"""What a dataset remembers beside its rows. It holds no label."""

import msgspec

from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.tensor.source import InputFile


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

    @property
    def is_table(self) -> bool:
        return self.after is not None

    @property
    def path(self) -> str:
        """Where it was last known to be."""
        return self.moved_to or self.file.path

    def name(self, number: int) -> str:
        return f"input {number + 1} (a table)" if self.is_table else self.path


class Notes(msgspec.Struct, frozen=True):
    added: tuple[Added, ...] = ()
    """A stored row names its file by its number here."""
    erased: dict[str, bytes] = {}
    """Digests, by column."""
    has_all_facts: bool = False
    """The record's `schema` and `seen` speak for every file. In format 3 they did not."""


async def load(view: View, dataset: DatasetRecord) -> Notes:
    if dataset.notes is None:
        return Notes()
    await ranges.find(view, [dataset.notes])
    return await Store(view.cluster.host, view.cluster.peers).load(ranges.locate(view, dataset.notes), Notes)


async def saved_if_new(view: View, dataset: DatasetRecord, notes: Notes, stored: Notes) -> Named:
    """Dropping whole weeks writes nothing, and so works on full disks."""
    if dataset.notes and notes == stored:
        return dataset.notes
    return await save(view, notes, f"{dataset.claim_folder}/notes")


async def save(view: View, notes: Notes, name: str) -> Named:
    packed = await view.cluster.host.threads.compute(lambda: packing.pack(notes))
    return Named(name, await view.call(view.workers[0], m.SaveNotes(view.epoch, name, packed)))
