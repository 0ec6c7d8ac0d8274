"""What a dataset remembers beside its rows, and so which of an add's files are new."""

import functools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import PurePosixPath

import msgspec
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.readers import dealt
from elastic_cp.protocol.load.messages import HashFiles
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.tensor.input.columns.agreement import without_format
from elastic_cp.tensor.input.formats import table_suffix
from elastic_cp.tensor.source import InputFile, Schema


class Added(msgspec.Struct, frozen=True, array_like=True):
    file: InputFile
    digest: str
    """Of all its bytes."""
    after: str | None = None
    """A table from memory has no name. It comes after this one, which was the last when it was added."""
    place: str | None = None
    """From `ordering.places`."""
    moved_to: str | None = None

    @property
    def last_path(self) -> str:
        return self.moved_to or self.file.path

    @property
    def sorts_as(self) -> str:
        return (self.place or self.file.path) if self.after is None else self.after


class Notes(msgspec.Struct, frozen=True):
    added: tuple[Added, ...] = ()
    """A stored row names its file by its place here."""
    described: tuple[tuple[InputFile, Schema], ...] = ()
    """What the latest file said, with which new ones must agree. It has some of that file's labels."""
    erased: dict[str, bytes] = {}
    """Digests, by column."""
    described_since: int = 0
    """The first day of the described file. Its labels go when that is dropped."""


async def load(view: View, dataset: DatasetRecord) -> Notes:
    if dataset.notes is None:
        return Notes()
    await ranges.find(view, files := dataset.note_files())
    store = Store(view.cluster.host, view.cluster.peers)
    parts = [await store.load(ranges.locate(view, file), Notes) for file in files]
    return replace(parts[0], described=parts[-1].described)


async def saved_if_new(view: View, dataset: DatasetRecord, notes: Notes, stored: Notes) -> list[Named | None]:
    """The record's `notes` and `sample`. Dropping whole weeks writes neither, and so works on full disks."""

    async def saved(name: str, file: Named | None, new: Notes, old: Notes) -> Named | None:
        return file if file and new == old else await save(view, new, f"{dataset.claim_folder}/{name}")

    async def sample() -> Named | None:
        new, old = Notes(described=notes.described), Notes(described=stored.described)
        return await saved("sample", dataset.sample, new, old) if notes.described else None

    rest = saved("notes", dataset.notes, replace(notes, described=()), replace(stored, described=()))
    return await every([rest, sample()])


async def save(view: View, notes: Notes, name: str) -> Named:
    packed = await view.cluster.host.threads.compute(lambda: packing.pack(notes))
    return Named(name, await view.call(view.workers[0], m.SaveNotes(view.epoch, name, packed)))


async def digests(view: View, sources: Sequence[Source]) -> dict[str, str]:
    """By path."""
    shares = dealt(view, sources)
    found = await view.each(shares, lambda node: HashFiles(tuple(shares[node])))
    return {
        own.file.path: digest
        for node in shares
        for own, digest in zip(shares[node], found[node], strict=True)
    }


async def new_among(
    view: View, name: str, notes: Notes, sources: Sequence[Source]
) -> tuple[list[Source], dict[int, Source], Notes]:
    """With the others by their numbers; and the notes, where files that were only touched have new times."""
    likeness = functools.partial(_likeness, has_key=bool(view.spec.options.key))
    by_path, alike = {own.file.path: own for own in notes.added}, defaultdict(set)
    for own in notes.added:
        alike[likeness(own.file)].add(own.digest)

    def is_untouched(source: Source) -> bool:
        file, known = source.file, by_path.get(source.file.path)
        times = file.mtime_ns, *(source.machines or {}).values()
        return bool(known and known.file.fingerprint == file.fingerprint and known.file.mtime_ns in times)

    given, sources = (
        sources,
        [own for own in sources if not is_untouched(own) and (own.file.rows or own.file.path in by_path)],
    )
    found = await digests(
        view, [own for own in sources if own.file.path in by_path or likeness(own.file) in alike]
    )
    for file in (own.file for own in sources if own.file.path in by_path):
        if found[file.path] != by_path[file.path].digest:
            raise InputError(
                f"{file.path} has changed since it was added to dataset {name}, and nothing was added. "
                "Leave it out or put it back, and send new or corrected rows in a file with another name"
            )
        by_path[file.path] = replace(by_path[file.path], file=file)
    others = (own for own in sources if own.file.path not in by_path)
    new = [own for own in others if found.get(own.file.path) not in alike.get(likeness(own.file), ())]
    if not view.spec.options.key:  # A key settles copies exactly.
        _refuse_other_forms(name, notes, new)
    files = [
        Added(own.file, found.get(own.file.path) or by_path[own.file.path].digest)
        for own in given
        if own.file.path in found or own.file.path in by_path
    ]
    known = numbers(notes, files, has_key=bool(view.spec.options.key))
    old = {known[own.file.path]: own for own in given if own.file.path in known}
    return new, old, replace(notes, added=tuple(by_path.values()))


def numbers(notes: Notes, files: Iterable[Added], *, has_key: bool) -> dict[str, int]:
    """By path, for those that are in. Of two copies only one gets a number."""
    by_path, free = {own.file.path: at for at, own in enumerate(notes.added)}, defaultdict(list)
    for at, own in enumerate(notes.added):
        free[_likeness(own.file, has_key), own.digest].append(at)
    found = {}
    for own in sorted(files, key=lambda own: own.file.path not in by_path):
        if alike := free[_likeness(own.file, has_key), own.digest]:
            found[own.file.path] = number = by_path.get(own.file.path, alike[0])
            alike.remove(number)
    return found


def _likeness(file: InputFile, has_key: bool) -> object:
    """A file is in if its bytes are. With a key it must also have the same name, since a copy under a later
    name would supersede the corrections between the two.
    """
    return file.size, file.fingerprint, file.partitions, has_key and PurePosixPath(file.path).name


def _refuse_other_forms(name: str, notes: Notes, new: Sequence[Source]) -> None:
    """Old files are often compressed or converted where they lie."""
    stored = {without_format(own.file.path): own.file for own in notes.added} if new else {}
    for file in (own.file for own in new):
        old = stored.get(without_format(file.path))
        if old and (old.likeness == file.likeness or table_suffix(old.path) != table_suffix(file.path)):
            raise InputError(
                f"{file.path} looks like {old.path} in another form, which dataset {name} has, so its rows "
                "would count twice. Leave it out, or rename it if they are new"
            )
