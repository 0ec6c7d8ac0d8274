"""What a dataset remembers beside its rows. It holds no label but those in its files' paths."""

from bisect import bisect
from collections.abc import Iterable
from functools import partial

import msgspec
from msgspec.structs import force_setattr, replace

from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.windows import ranges
from elastic_cp.tensor.source import InputFile
from elastic_cp.tensor.stored import erased_names, erasures


class Added(msgspec.Struct, frozen=True, array_like=True):
    """An input file, or a part of a table from memory."""

    file: InputFile
    """As an add last saw it."""
    digest: str
    """Of all its bytes."""
    place: str
    """The path by which it sorts: the one under which it was added, unless `--moved` has given another."""
    is_table: bool = False
    is_by_add: bool = False
    """It was added with `--order added`, and so follows all files with lower numbers."""
    lost_to: tuple[int, ...] | None = ()
    """The files that have superseded some of its rows. None if any may have."""
    is_corrected: bool = False
    """Some of those rows may have differed."""
    weeks: tuple[int, ...] | None = ()
    """Those in which its rows were stored. None if any may have."""
    plain_digest: str | None = None
    """That of its plain bytes, if it has been compressed since its add, or came so."""
    origin: str | None = None
    """Its first place if that was another, or that of the file whose rows it only repeats."""
    dropped: tuple[int, int] = (0, 0)
    """The first and the end of the days that had been dropped when it came. It may correct their rows."""
    follows_erasure: bool = False
    """A label outside the key had been erased when it came, so it may correct that label's rows."""
    lacks_before: int | None = None
    """A drop was taken back, and the dataset still lacks its rows of earlier days."""
    undated_day: int | None = None
    """That with which its rows without a time are dropped."""
    lacks_hashes: bool = False
    """Some of its rows may have lost unnoted, on days that adds no longer ask about."""
    followers: tuple[int, ...] = ()
    """If an erasure has hidden its name: some files that are known to sort after it."""
    cut_weeks: tuple[int, ...] = ()
    """Those in which it lost rows to the drop of an add."""

    @property
    def path(self) -> str:
        return self.file.path

    @property
    def follows_earlier(self) -> bool:
        """Whether it comes after all that was added before it."""
        return self.is_table or self.is_by_add

    def name(self, number: int) -> str:
        return f"input {number + 1} (a table)" if self.is_table else erased_names.pattern(self.path)


class _FormerAdded(msgspec.Struct, frozen=True, array_like=True):
    """An added file in formats 3 and 4, where files sorted by their latest paths."""

    file: InputFile
    digest: str
    table_mark: str | None = None
    place: str | None = None
    moved_to: str | None = None
    lost_to: tuple[int, ...] | None = None
    weeks: tuple[int, ...] | None = None
    plain_digest: str | None = None
    sketch: object = None
    first_path: str | None = None

    def migrated(self) -> Added:
        """It keeps the place by which its rows were last ordered."""
        file, place = replace(self.file, path=self.moved_to or self.file.path), self.place or self.file.path
        own = Added(
            file,
            self.digest,
            place,
            is_table=self.table_mark is not None,
            origin=self.first_path,
        )
        kept = {name: getattr(self, name) for name in ("lost_to", "weeks", "plain_digest")}
        return replace(own, is_corrected=self.lost_to != (), **kept)


class Notes(msgspec.Struct, frozen=True):
    added: tuple[Added, ...] = msgspec.field(default=(), name="files")
    """A stored row names its file by its number here."""
    erased: dict[str, bytes] = {}
    """Digests, by column."""
    has_all_facts: bool = False
    """The record's `schema` and `seen` speak for every file. In format 3 they did not."""
    first_day: int | None = None
    """The earliest of any row that was added."""
    has_corrections: bool = False
    """Some row has lost to a different one."""
    has_stand_ins: bool = False
    """Its paths are as `erased_names.py` has them. Format 5 sorted folders by their digests."""
    former: tuple[_FormerAdded, ...] = msgspec.field(default=(), name="added")

    def __post_init__(self) -> None:
        """Notes of an earlier format are migrated as they are decoded."""
        if self.former:
            force_setattr(self, "added", tuple(own.migrated() for own in self.former))
            force_setattr(self, "former", ())

    def paths(self) -> list[str]:
        return [path for own in self.added for path in (own.place, own.path, own.origin) if path]

    def renamed(self, change: erased_names.Change) -> "Notes":
        """The files keep their order. A folder that format 5 has renamed follows those added before it."""
        new = erased_names.renamed(sorted(self.paths()) if self.has_stand_ins else self.paths(), change)
        places = ((new[own.place], at) for at, own in enumerate(self.added))
        plain = sorted(own for own in places if not erased_names.DIGEST.search(own[0]))

        def now(own: Added) -> Added:
            was_hidden = self.has_stand_ins and erased_names.DIGEST.search(own.place)
            if erased_names.DIGEST.search(new[own.place]) and not was_hidden:
                after = bisect(plain, (new[own.place],))
                own = replace(own, followers=tuple(at for _, at in plain[after : after + 1]))
            cells = tuple(
                (name, change(f"{name}={cell}").partition("=")[2]) for name, cell in own.file.partitions
            )
            file = replace(own.file, path=new[own.path], partitions=cells)
            return replace(own, file=file, place=new[own.place], origin=own.origin and new[own.origin])

        return replace(self, added=tuple(map(now, self.added)), has_stand_ins=True)

    def revealed(self, listed: Iterable[str], salt: bytes) -> "Notes":
        """With the erased words that the `listed` paths have."""
        if not (self.erased and any(map(erased_names.DIGEST.search, self.paths()))):
            return self
        return self.renamed(erased_names.revealer(erased_names.names_in(listed), salt))

    def names(self) -> set[str]:
        cells = (f"{name}={cell}" for own in self.added for name, cell in own.file.partitions)
        return erased_names.names_in(self.paths()).union(cells)

    def erases_outside_key(self, dataset: DatasetRecord) -> bool:
        """Whether an erasure can take one version of a row, and leave another."""
        in_key = {column.source.lower() for column in (dataset.schema.key if dataset.schema else ())}
        return any(name.lower() not in in_key for name in self.erased)


async def load(view: View, dataset: DatasetRecord, *, needs_files: bool) -> Notes:
    """A drop or an erasure needs no list of files, so it goes on with the addendum if the notes are lost."""
    await ranges.find(view, dataset.note_files())
    store = Store(view.cluster.host, view.cluster.peers)

    async def read(file: Named | None) -> Notes:
        return await store.load(ranges.locate(view, file), Notes) if file else Notes()

    notes = await read(dataset.notes if needs_files or _are_at_hand(view, dataset) else None)
    later = (await read(dataset.addendum)).erased
    erased = {name: erasures.joined(notes.erased.get(name, b""), own) for name, own in later.items()}
    notes = replace(notes, erased=notes.erased | erased)
    if notes.erased:
        view.writer.hiding = partial(erased_names.hidden_in, erased=notes.erased, salt=dataset.salt)
    return notes


async def saved_in(
    view: View, dataset: DatasetRecord, notes: Notes, loaded: Notes, *, defers: bool
) -> DatasetRecord:
    """The record with these notes. Dropping whole weeks writes nothing, and so works on full disks."""
    if notes.erased and (notes != loaded or dataset.addendum):
        notes = await view.cluster.host.threads.compute(lambda: _hidden(dataset, notes, loaded))
    if dataset.notes and notes == loaded:
        return dataset
    saved = await save(view, notes, f"{dataset.claim_folder}/notes", defers)
    if dataset.notes and not (loaded.added or notes.added):
        return replace(dataset, addendum=saved)
    return replace(dataset, notes=saved, addendum=None)


def _hidden(dataset: DatasetRecord, notes: Notes, loaded: Notes) -> Notes:
    are_clean = loaded.has_stand_ins and loaded.erased == notes.erased and not dataset.addendum
    names = notes.names() - (loaded.names() if are_clean else set())
    notes = notes if notes.has_stand_ins else notes.renamed(str)
    return notes.renamed(erased_names.hider(names, notes.erased, dataset.salt))


def _are_at_hand(view: View, dataset: DatasetRecord) -> bool:
    return bool(dataset.notes and view.inventory.of(dataset.notes.name))


async def save(view: View, notes: Notes, name: str, defers: bool) -> Named:
    packed = await view.cluster.host.threads.compute(lambda: stored_format.pack(notes))
    return Named(name, await view.call(view.workers[0], m.SaveNotes(view.epoch, name, packed, defers)))
