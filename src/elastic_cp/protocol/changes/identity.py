"""Which of an add's files a dataset has already, and where its files are now.

Rules:
- A file at a stored file's path is that file, and must have its bytes, or after an erasure its stored rows.
- A stored file's bytes under another path are that file, moved, unless it is still at its own path. Then they
  are a second file: with a key it takes its own place in the order, and without one it is refused.
- Files that an add does not name have moved with their folder, unless one of them is found to have stayed.
- A folder that was copied whole has moved too, since a feed may be copied before its old place is cleared.
  But with a key, the copy of a folder's only file is a second file, if the dataset has other folders, and
  none of those has moved in this add.
- A table from memory is one input. It is in only if all its parts are.
"""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import looking, trimming
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.paths import Series, folders_of, move_between, moved
from elastic_cp.protocol.core.datasets import DatasetRecord, Recognized
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.epochs.view import View
from elastic_cp.tensor.input.columns.agreement import without_format
from elastic_cp.tensor.input.files import refuse_twins
from elastic_cp.tensor.input.formats import table_suffix
from elastic_cp.tensor.input.formats.lines import codec_of
from elastic_cp.tensor.source import InputFile, InputOptions

WITNESSES = 16
"""So many of a folder's unnamed files are looked for, to learn whether it has moved."""
LATER_PATHS = 3
"""So many of the paths that a file has left are remembered, beside its first."""


def relocated(added: Sequence[Added], plan: Recognized) -> tuple[Added, ...]:
    """The stored files as an add has found them."""
    moves = dict(plan.moves)

    def now(at: int, own: Added) -> Added:
        file, digest = plan.compressed.get(at) or (own.file, own.digest)
        path, mtime_ns = plan.paths.get(at) or moved(own.path, moves), plan.times.get(at, file.mtime_ns)
        file = replace(file, path=path, mtime_ns=mtime_ns)
        plain = plan.plain.get(at) or own.plain_digest or (own.digest if at in plan.compressed else None)
        first = None if own.origin == path else own.origin
        left = () if own.path in (path, own.origin) else (own.path,)
        own = replace(own, first_path=first, later_paths=(*own.later_paths, *left)[-LATER_PATHS:])
        return replace(own, file=file, digest=digest, plain_digest=plain, place=None, moved_to=None)

    return tuple(own if own.is_table else now(at, own) for at, own in enumerate(added))


async def of_files(
    view: View, dataset: DatasetRecord, notes: Notes, sources: Sequence[Source]
) -> tuple[dict[int, Source], Recognized]:
    """Those of the listed files that are in, by number."""
    compute, options = view.cluster.host.threads.compute, view.spec.options
    declared = view.spec.change.moved if view.spec.change else ()
    listing = await compute(lambda: _Listing(dataset.name, notes.added, sources, declared))
    doubtful, packed = await compute(listing.to_hash)
    digests = await looking.by_able_readers(view, doubtful, looking.digests)
    unpacked = await looking.by_able_readers(view, packed, looking.unpacked_digests)
    changed = await compute(lambda: listing.changed(digests))
    await _refuse_changed(view, dataset, notes, changed, listing.named)
    trimmed = [own for own in changed.values() if codec_of(own.file.path)]
    unpacked |= await looking.by_able_readers(view, trimmed, looking.unpacked_digests)
    await compute(lambda: listing.pair_by_bytes(digests, unpacked))
    lies_at = await looking.whereabouts(view, await compute(listing.to_seek))
    await compute(lambda: listing.settle_moves(lies_at, options, dataset.lacking))
    if not (options.key or options.allow_overlap):
        await compute(lambda: listing.refuse_copies(digests))
    if not options.key:
        await compute(lambda: listing.refuse_other_forms(allow_overlap=options.allow_overlap))
    return listing.named, await compute(lambda: listing.recognized(digests, unpacked))


async def of_table(
    view: View, dataset: DatasetRecord, added: Sequence[Added], sources: Sequence[Source]
) -> dict[int, Source]:
    """All of a table's parts by their numbers, or none if it is new."""
    parts, options = sorted(sources, key=lambda own: own.file.path), view.spec.options
    starts = [
        at for at, own in enumerate(added) if parts and own.file.fingerprint == parts[0].file.fingerprint
    ]
    found = await looking.digests(view, parts if starts else ())
    for start in reversed(starts):
        stored, numbers = added[start : start + len(parts)], range(start, start + len(parts))
        if [own.digest for own in stored if own.is_table] != [found[own.file.path] for own in parts]:
            continue
        later = max((rival for own in stored for rival in own.lost_to or ()), default=start)
        if later < numbers.stop or dataset.lacking.intersection(numbers):
            return dict(zip(numbers, parts, strict=True))
        if options.allow_overlap:
            break
        raise InputError(
            f"dataset {dataset.name} has this table already, and {added[later].name(later)} has corrected "
            "some of its rows since. Leave it out to keep the corrections; or say --allow-overlap to add it "
            "again, which takes them back"
        )
    return {}


async def trimmed_to_nothing(
    view: View, dataset: DatasetRecord, notes: Notes, empty: Sequence[Source]
) -> set[int]:
    """The stored files that are among the `empty` after an erasure, and of which no row is left."""
    if not (empty and notes.erased and view.spec.options.key):
        return set()
    by_path, lacking = {own.file.path: own for own in empty}, dataset.lacking
    known = ((at, own.path) for at, own in enumerate(notes.added) if at not in lacking)
    changed = await view.cluster.host.threads.compute(
        lambda: {at: by_path[path] for at, path in known if path in by_path}
    )
    return await _only_trimmed(view, dataset, notes, changed, {})


async def _only_trimmed(
    view: View, dataset: DatasetRecord, notes: Notes, changed: dict[int, Source], named: Mapping[int, Source]
) -> set[int]:
    if not (changed and notes.erased):
        return set()
    return await looking.by_able_readers(
        view,
        list(changed.values()),
        lambda *_: trimming.with_their_rows(view, dataset, notes, changed, named),
    )


async def _refuse_changed(
    view: View, dataset: DatasetRecord, notes: Notes, changed: dict[int, Source], named: Mapping[int, Source]
) -> None:
    same = await _only_trimmed(view, dataset, notes, changed, named)
    for source in (source for at, source in changed.items() if at not in same):
        raise InputError(
            f"{source.file.path} has changed since it was added to dataset {dataset.name}, and nothing "
            "was added. Leave it out or put it back, and send new or corrected rows in a file with "
            "another name that sorts after it"
        )


class _Listing:
    """An add's files beside the stored ones. Each step's cost is linear in their numbers."""

    def __init__(
        self,
        name: str,
        added: Sequence[Added],
        sources: Sequence[Source],
        declared: Sequence[tuple[str, str]],
    ) -> None:
        self._name, self._added = name, added
        # What is in the new folder stays there, so the same move can be declared in every add.
        self._moves = {new: new for _, new in declared} | dict(declared)
        self._paths = {at: moved(own.path, self._moves) for at, own in enumerate(added) if not own.is_table}
        self._unknown = {own.file.path: own for own in sorted(sources, key=lambda own: own.file.path)}
        self.named: dict[int, Source] = {}
        self._elsewhere: list[int] = []
        """Those of the named that are known by their bytes alone."""
        self._copies: dict[int, InputFile] = {}
        """Of stored files that are still at their own paths."""
        for paths in ({at: added[at].path for at in self._paths}, self._paths):
            for at, path in reversed(paths.items()):
                if at not in self.named and path in self._unknown:
                    self.named[at] = self._unknown.pop(path)

    def to_hash(self) -> tuple[list[Source], list[Source]]:
        """As they are, and also unpacked."""
        stored = [self._added[at].file for at in self._paths]
        marks, starts = {own.fingerprint for own in stored}, {own.likeness for own in stored}
        others = [own for own in self._unknown.values() if own.file.fingerprint not in marks]
        packed = [own for own in others if codec_of(own.file.path) and own.file.likeness in starts]
        alike = (own for own in self._unknown.values() if own.file.fingerprint in marks)
        touched = (own for at, own in self.named.items() if _is_touched(self._added[at].file, own))
        were_plain = {own.file.likeness for own in self._added if own.plain_digest}
        plain = (own for own in others if not codec_of(own.file.path) and own.file.likeness in were_plain)
        return [*touched, *alike, *packed, *plain], packed

    def changed(self, digests: Mapping[str, str]) -> dict[int, Source]:
        hashed = ((at, own) for at, own in sorted(self.named.items()) if own.file.path in digests)
        return {at: own for at, own in hashed if digests[own.file.path] != self._added[at].digest}

    def pair_by_bytes(self, digests: Mapping[str, str], unpacked: Mapping[str, str]) -> None:
        """Among files of equal bytes, those whose paths end most alike are paired first."""
        hashed = [path for path in self._unknown if path in digests]
        plain = {own.digest: own.plain_digest for own in self._added if own.plain_digest}
        for depth in reversed(range(max((path.count("/") + 1 for path in hashed), default=0))):
            free = defaultdict[object, deque[int]](deque)
            for at in sorted(self._paths.keys() - self.named.keys(), key=self._paths.__getitem__):
                own = self._added[at]
                digest = plain.get(own.digest, own.digest)
                free[digest, own.file.partitions, _end(self._paths[at], depth)].append(at)
            for path in (path for path in hashed if path in self._unknown):
                digest, partitions = unpacked.get(path, digests[path]), self._unknown[path].file.partitions
                if alike := free.get((plain.get(digest, digest), partitions, _end(path, depth))):
                    self._elsewhere.append(at := alike.popleft())
                    self.named[at] = self._unknown.pop(path)

    def refuse_copies(self, digests: Mapping[str, str]) -> None:
        """Without a key, as a fit does."""
        for at, copy in self._copies.items():
            refuse_twins(dict.fromkeys([self._added[at].file, copy], digests[copy.path]))
        named = {(self._added[at].digest, own.file.partitions): own.file for at, own in self.named.items()}
        for path, file in ((path, own.file) for path, own in self._unknown.items()):
            if twin := named.get((digests.get(path, ""), file.partitions)):
                refuse_twins(dict.fromkeys([twin, file], digests[path]))

    def refuse_other_forms(self, *, allow_overlap: bool) -> None:
        """Old files are often converted where they lie. `a.csv.gz` beside `a.csv` is no overlap of two."""
        stems = {without_format(path): self._added[at].file for at, path in self._paths.items()}
        stems |= {without_format(own.file.path): self._added[at].file for at, own in self.named.items()}
        for file in (*self._copies.values(), *(own.file for own in self._unknown.values())):
            if not (old := stems.get(without_format(path := file.path))):
                continue
            is_converted = table_suffix(old.path) != table_suffix(path)
            if old.likeness == file.likeness or (is_converted and not allow_overlap):
                raise InputError(
                    f"{path} looks like {old.path} in another form, which dataset {self._name} has, so its "
                    "rows would count twice. Leave it out, or rename it if they are new"
                )

    def to_seek(self) -> list[tuple[Source, list[str]]]:
        """The paths that show whether files have moved or were copied, and whether their folders have."""
        wanted = []
        for move, (files, unnamed) in self._by_move().items():
            paths = [self._paths[at] for at in unnamed[-WITNESSES:]]
            paths += [moved(path, dict([move])) for path in paths if move]
            wanted.append((self.named[files[0]], [*paths, *(self._paths[at] for at in files[-WITNESSES:])]))
        return wanted

    def settle_moves(self, lies_at: looking.IsAt, options: InputOptions, awaited: set[int]) -> None:
        """Any copy of an `awaited` file will do for the week that lacks its rows."""

        def is_at(at: int, path: str) -> bool:
            return lies_at(self._added[at].file, path)

        def has_moved(move: tuple[str, str], files: list[int], unnamed: list[int]) -> bool:
            if any(is_at(at, moved(self._paths[at], dict([move]))) for at in unnamed[-WITNESSES:]):
                return True
            is_lone = len(files) == 1 < len(self._paths) and not (unnamed or seen)
            if options.key and is_lone and is_at(files[0], self._paths[files[0]]):
                return False
            is_next = series.has_both(self._paths[files[0]], self.named[files[0]].file.path)
            if is_next or any(is_at(at, self._paths[at]) for at in unnamed[-WITNESSES:]):
                return False
            if (doubt := options.key and self._doubt(move, files, unnamed)) and not options.allow_overlap:
                raise InputError(doubt)
            return not doubt

        series, seen = Series(self._paths.values() if self._elsewhere else ()), dict[str, str]()
        largest_first = sorted(self._by_move().items(), key=lambda own: -sum(map(len, own[1])))
        for move, (files, unnamed) in largest_first:
            if move and has_moved(move, files, unnamed):
                seen[move[0]] = move[1]
                continue
            for at in (at for at in files if at not in awaited and is_at(at, self._paths[at])):
                self._copies[at] = self.named.pop(at).file
        if options.key:  # Otherwise the order does not matter, so nothing need be presumed.
            self._moves = seen | {old: moved(new, seen) for old, new in self._moves.items()}

    def recognized(self, digests: Mapping[str, str], unpacked: Mapping[str, str]) -> Recognized:
        paths, times, compressed, plain = {}, {}, {}, {}
        for at, source in self.named.items():
            stored, file = self._added[at], source.file
            if file.path != moved(stored.path, self._moves):
                paths[at] = file.path
            if file.fingerprint != stored.file.fingerprint:
                compressed[at] = file, digests[file.path]
                if file.path in unpacked or not codec_of(file.path):
                    plain[at] = unpacked.get(file.path, digests[file.path])
            elif _is_touched(stored.file, source):
                times[at] = file.mtime_ns
        return Recognized(
            moves=tuple(self._moves.items()), paths=paths, times=times, compressed=compressed, plain=plain
        )

    def _by_move(self) -> dict[tuple[str, str] | None, tuple[list[int], list[int]]]:
        """The moves of folders that would explain new paths, each with those files and its unnamed ones."""
        moves = defaultdict[tuple[str, str] | None, list[int]](list)
        for at in sorted(self._elsewhere):
            moves[move_between(self._paths[at], self.named[at].file.path)].append(at)
        unnamed = {move[0]: list[int]() for move in moves if move}
        for at in (at for at in self._paths if unnamed and at not in self.named):
            for folder in unnamed.keys() & folders_of(self._paths[at]):
                unnamed[folder].append(at)
        return {move: (files, unnamed[move[0]] if move else []) for move, files in moves.items()}

    def _doubt(self, move: tuple[str, str], files: Sequence[int], unnamed: Sequence[int]) -> str | None:
        """A file that was sent again by itself would take back what the folder's others have corrected."""
        others, last = set(unnamed), sorted(unnamed, key=self._paths.__getitem__)[-1:]
        for at in files:
            path, rivals = self.named[at].file.path, self._added[at].lost_to
            for rival in last if rivals is None else others.intersection(rivals):
                if self._paths[at] < self._paths[rival] < path:
                    return (
                        f"{path} has the bytes of {self._paths[at]}, which {self._paths[rival]} may have "
                        f"corrected since. Add --moved {move[0]}/={move[1]}/ once if the folder has moved; "
                        "or --allow-overlap if the file was sent again, and its rows count"
                    )
        return None


def _is_touched(stored: InputFile, source: Source) -> bool:
    times = source.file.mtime_ns, *(source.machines or {}).values()
    return stored.fingerprint != source.file.fingerprint or stored.mtime_ns not in times


def _end(path: str, depth: int) -> tuple[str, ...]:
    return tuple(path.split("/")[::-1][:depth])
