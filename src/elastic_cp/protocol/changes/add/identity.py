"""Which of an add's files a dataset has already.

Rules:
- A file is its plain bytes, and the cells that the dataset reads from its folders' names. A known one is
  skipped wherever it lies, and keeps its place in the order.
- Other bytes at a stored file's path are that file if they have just its stored rows after an erasure. They
  are a new one if that file is found elsewhere, or with `--order added`. Otherwise they are refused.
- With that order, such a file may also correct its superseded rows again. So it is read again, and is a new
  file after all if a row has never lost. Where no hashes tell that, the user is asked.
- A second copy beside the first is a file of its own only on the user's word, and where that would matter.
- A table from memory is one input. It is in only if all its parts are.
"""

from collections import defaultdict, deque
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.add import changed_files, file_checks, file_order
from elastic_cp.protocol.changes.add.paths import moved
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, Recognized
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.inputs import describe
from elastic_cp.protocol.listing.readers import by_able_readers
from elastic_cp.tensor.input.columns.agreement import without_format
from elastic_cp.tensor.input.files import refuse_twins
from elastic_cp.tensor.input.formats import table_suffix
from elastic_cp.tensor.input.formats.lines import codec_of
from elastic_cp.tensor.source import BY_ADD, InputFile, InputOptions
from elastic_cp.tensor.stored.contests import Outcome


def relocated(added: Sequence[Added], plan: Recognized) -> tuple[Added, ...]:
    """The stored files as an add has found them."""
    if plan == Recognized(again=plan.again):
        return tuple(added)
    moves = dict(plan.moves)

    def now(at: int, own: Added) -> Added:
        file, digest = plan.compressed.get(at) or (own.file, own.digest)
        path, mtime_ns = plan.paths.get(at) or moved(own.path, moves), plan.times.get(at, file.mtime_ns)
        plain = plan.plain.get(at) or own.plain_digest or (own.digest if at in plan.compressed else None)
        if (place := moved(own.place, moves)) != own.place:
            own = replace(own, place=place, origin=own.origin or own.place)
        return replace(
            own, file=replace(file, path=path, mtime_ns=mtime_ns), digest=digest, plain_digest=plain
        )

    return tuple(own if own.is_table else now(at, own) for at, own in enumerate(added))


def is_news(stored: Sequence[Added], found: Sequence[Added], *, has_key: bool) -> bool:
    """Only with a key do paths matter. A trimmed file could not be recognized once it has moved."""
    return any(
        (old.digest, old.plain_digest) != (new.digest, new.plain_digest)
        if (old.path, old.place) == (new.path, new.place)
        else has_key
        for old, new in zip(stored, found, strict=True)
    )


async def of_files(
    view: View, dataset: DatasetRecord, notes: Notes, sources: Sequence[Source]
) -> tuple[dict[int, Source], list[Source], Recognized]:
    """The listed files that are in, by number; and the new ones."""
    compute, options = view.cluster.host.threads.compute, view.spec.options
    declared = view.spec.change.moved if view.spec.change else ()
    listing = await compute(lambda: _Listing(dataset.name, notes.added, sources, declared))
    doubtful, packed = await compute(listing.to_hash)
    digests = await by_able_readers(view, doubtful, file_checks.digests)
    unpacked = await by_able_readers(view, packed, file_checks.unpacked_digests)
    copies = await compute(lambda: listing.copies(digests, unpacked))
    layouts = {
        tuple(dict(own.source.file.partitions)): own.source for own in copies if own.source.file.partitions
    }
    if read := {name for _, own in await describe(view, [*layouts.values()]) for name in own.from_folders}:
        copies = await compute(lambda: listing.copies(digests, unpacked, read))
    own_files = await _files_of_their_own(view, dataset, listing, copies)
    changed = await compute(lambda: listing.pair([own for own in copies if own.path not in own_files]))
    news, is_by_add = view.writer.record.files_with_news, options.order == BY_ADD
    doubted = {at: own for at, own in changed.items() if digests[own.file.path] not in news}
    trimmed = await _only_trimmed(view, dataset, notes, doubted, listing.named)
    for at in sorted(changed.keys() - trimmed):
        if not is_by_add:
            raise InputError(
                f"{changed[at].file.path} has changed since it was added to dataset {dataset.name}, and "
                "nothing was added. Leave it out or put it back, and send new or corrected rows in a file "
                "with another name that sorts after it"
            )
        listing.new[changed[at].file.path] = listing.named.pop(at)
    edited = tuple(at for at in sorted(trimmed) if is_by_add and notes.added[at].lost_to != ())
    if not options.key:
        await compute(lambda: listing.refuse_other_forms(allow_overlap=options.allow_overlap))
    recognized = await compute(lambda: listing.recognized(digests, unpacked))
    return listing.named, list(listing.new.values()), replace(recognized, edited=edited)


def with_news(
    dataset: DatasetRecord, change: Change, files: Sequence[Added], edited: Container[int], outcome: Outcome
) -> tuple[str, ...]:
    """The digests of those `edited` files that have turned out to be new ones."""
    unseen, unread = [own for own in outcome.unseen if own[0] in edited], dataset.lacking
    sure = (at for at, is_sure, _ in unseen if is_sure and at not in unread)
    news = {at for at in sure if not (files[at].lacks_hashes or files[at].lacks_before)}
    if unseen and not (news or change.edited):
        raise InputError(
            f"{files[unseen[0][0]].path} has changed, and some of its rows differ from later files'. Dataset "
            f"{dataset.name} has no hashes to tell if it had those before. Nothing was added. Say --edited "
            "if only erased riders were removed; or rename it if it has new corrections"
        )
    return tuple(files[at].digest for at in sorted(news))


async def of_table(
    view: View, dataset: DatasetRecord, added: Sequence[Added], sources: Sequence[Source]
) -> dict[int, Source]:
    """All of a table's parts by their numbers, or none if it is new or is to count again."""
    parts, options = sorted(sources, key=lambda own: own.file.path), view.spec.options
    starts = [
        at for at, own in enumerate(added) if parts and own.file.fingerprint == parts[0].file.fingerprint
    ]
    found = await file_checks.digests(view, parts if starts else ())
    for start in reversed(starts):
        stored, numbers = added[start : start + len(parts)], range(start, start + len(parts))
        if [own.digest for own in stored if own.is_table] != [found[own.file.path] for own in parts]:
            continue
        later = max(
            (rival for own in stored if own.is_corrected for rival in own.lost_to or ()), default=start
        )
        if later < numbers.stop or dataset.lacking.intersection(numbers) or not _may_revert(dataset, options):
            return dict(zip(numbers, parts, strict=True))
        _require_a_word(
            dataset, options, f"the table was added before {added[later].name(later)} corrected it"
        )
        break
    return {}


def _may_revert(dataset: DatasetRecord, options: InputOptions) -> bool:
    return dataset.reverts is not False and not options.order_column


def _require_a_word(dataset: DatasetRecord, options: InputOptions, fact: str) -> None:
    if not (dataset.reverts or options.allow_overlap):
        raise file_order.question_of_reverts(fact)


async def _files_of_their_own(
    view: View, dataset: DatasetRecord, listing: "_Listing", copies: Sequence["_Copy"]
) -> set[str]:
    """The paths of the second copies that count, as they would in a fit."""
    options, compute, lacking = view.spec.options, view.cluster.host.threads.compute, dataset.lacking
    copies = [own for own in copies if lacking.isdisjoint(own.numbers)]
    twins = [own for own in copies if all(map(listing.is_in_place, own.numbers))]
    if not options.key:
        # Equal rows with dates are repeats, but two days' tables without dates may be equal.
        for own in () if options.allow_overlap or (dataset.schema and dataset.schema.dated_mode) else twins:
            refuse_twins(dict.fromkeys([listing.added[own.numbers[0]].file, own.source.file], "equal"))
        return {own.path for own in twins if options.allow_overlap}
    if not _may_revert(dataset, options):
        return set()
    due = await compute(lambda: listing.after_corrections(copies, by_add=options.order == BY_ADD))
    unnamed = [
        (own.source, [listing.added[at] for at in own.numbers if not listing.is_in_place(at)]) for own in due
    ]
    there = await file_checks.find(
        view, ((source, (own.path for own in firsts)) for source, firsts in unnamed)
    )
    found = {(path, own.file.fingerprint) for path, own in there.items()}
    sent_again = [
        own
        for own, (_, firsts) in zip(due, unnamed, strict=True)
        if all((first.path, first.file.fingerprint) in found for first in firsts)
    ]
    for own in sent_again:
        first = listing.added[own.numbers[-1]].path
        _require_a_word(
            dataset, options, f"{own.path} is a second copy of {first}, which was corrected since"
        )
    return {own.path for own in (*sent_again, *(twins if dataset.reverts else ()))}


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
    return await by_able_readers(
        view,
        list(changed.values()),
        lambda *_: changed_files.with_their_rows(view, dataset, notes, changed, named),
    )


class _Copy(NamedTuple):
    """A listed file with known bytes, which is not at their path."""

    source: Source
    numbers: list[int]
    """The stored files with those bytes."""

    @property
    def path(self) -> str:
        return self.source.file.path


class _Listing:
    """An add's files beside the stored ones. Each step's cost is linear in their numbers."""

    def __init__(
        self,
        name: str,
        added: Sequence[Added],
        sources: Sequence[Source],
        declared: Sequence[tuple[str, str]],
    ) -> None:
        # What is in the new folder stays there, so the same move can be declared in every add.
        self._name, self._moves = name, tuple(({new: new for _, new in declared} | dict(declared)).items())
        self.added = relocated(added, Recognized(moves=self._moves)) if declared else added
        self._files = {at: own for at, own in enumerate(self.added) if not own.is_table}
        self.new = {own.file.path: own for own in sorted(sources, key=lambda own: own.file.path)}
        self.named: dict[int, Source] = {}
        self._changed: dict[int, Source] = {}
        """Those of the named whose paths have other bytes now."""
        for files in (added, self.added):
            for at in reversed(self._files):
                if at not in self.named and files[at].path in self.new:
                    self.named[at] = self.new.pop(files[at].path)

    def to_hash(self) -> tuple[list[Source], list[Source]]:
        """As they are, and also unpacked."""
        stored = [own.file for own in self._files.values()]
        marks, starts = {own.fingerprint for own in stored}, {own.likeness for own in stored}
        others = [own for own in self.new.values() if own.file.fingerprint not in marks]
        packed = [own for own in others if codec_of(own.file.path) and own.file.likeness in starts]
        alike = (own for own in self.new.values() if own.file.fingerprint in marks)
        touched = {at: own for at, own in self.named.items() if _is_touched(self.added[at], own)}
        were_plain = {own.file.likeness for own in self.added if own.plain_digest}
        plain = (own for own in others if not codec_of(own.file.path) and own.file.likeness in were_plain)
        doubtful = [*touched.values(), *alike, *packed, *plain]
        return doubtful, [*packed, *(own for own in touched.values() if codec_of(own.file.path))]

    def copies(
        self, digests: Mapping[str, str], unpacked: Mapping[str, str], read: Container[str] = ()
    ) -> list[_Copy]:
        """The dataset takes the `read` columns from folders' names."""
        hashed = ((at, own) for at, own in sorted(self.named.items()) if own.file.path in digests)
        plain = {own.digest: own.plain_digest for own in self.added if own.plain_digest}

        def plain_of(source: Source) -> str:
            digest = digests.get(source.file.path, "")
            return unpacked.get(source.file.path) or plain.get(digest, digest)

        for at, source in hashed:
            if digests[source.file.path] == (digest := self.added[at].digest):
                plain[digest] = plain_of(source)
            elif plain_of(source) != plain.get(digest, digest):
                self._changed[at] = source

        def cells(file: InputFile) -> frozenset[tuple[str, str]]:
            return frozenset((name.lower(), cell) for name, cell in file.partitions if name.lower() in read)

        known = defaultdict(list)
        for at, own in self._files.items():
            known[plain.get(own.digest, own.digest), cells(own.file)].append(at)
        listed = (*self.new.values(), *self._changed.values())
        return [_Copy(own, same) for own in listed if (same := known.get((plain_of(own), cells(own.file))))]

    def is_in_place(self, number: int) -> bool:
        return number in self.named and number not in self._changed

    def after_corrections(self, copies: Sequence[_Copy], *, by_add: bool) -> list[_Copy]:
        """Those that would come after a file that has corrected them, and after any copy of that."""
        copied_to = {at: own.path for own in copies for at in own.numbers}

        def would_revert(copy: _Copy) -> bool:
            first = self.added[copy.numbers[-1]]
            if copy.path not in self.new or not first.is_corrected:
                return False
            rivals = first.lost_to or file_order.winners(self.added, copy.numbers[-1], by_column=False)
            later = [self.added[at] for at in rivals if copied_to.get(at, "") < copy.path]
            return any(by_add or own.is_table or own.place < copy.path for own in later)

        return list(filter(would_revert, copies))

    def pair(self, copies: Sequence[_Copy]) -> dict[int, Source]:
        """Takes each copy for a stored file that is not in place, if any. Returns those that changed."""
        paths, free = {own.path for own in copies}, {own.numbers[0]: deque(own.numbers) for own in copies}
        for copy in copies:
            left = free[copy.numbers[0]]
            while left and self.is_in_place(left[0]):
                left.popleft()
            if left:
                if (other := self._changed.pop(left[0], None)) and other.file.path not in paths:
                    self.new[other.file.path] = other  # It has taken a name that the stored file has left.
                self.named[left.popleft()] = copy.source
            self.new.pop(copy.path, None)
        for at in [at for at, own in self._changed.items() if own.file.path in paths]:
            del self._changed[at], self.named[at]
        return self._changed

    def refuse_other_forms(self, *, allow_overlap: bool) -> None:
        """Old files are often converted where they lie. `a.csv.gz` beside `a.csv` is no overlap of two."""
        stems = {without_format(own.path): own.file for own in self._files.values()}
        stems |= {without_format(own.file.path): self.added[at].file for at, own in self.named.items()}
        for file in (own.file for own in self.new.values()):
            if not (old := stems.get(without_format(path := file.path))):
                continue
            is_converted = table_suffix(old.path) != table_suffix(path)
            if old.likeness == file.likeness or (is_converted and not allow_overlap):
                raise InputError(
                    f"{path} looks like {old.path} in another form, which dataset {self._name} has, so its "
                    "rows would count twice. Leave it out, or rename it if they are new"
                )

    def recognized(self, digests: Mapping[str, str], unpacked: Mapping[str, str]) -> Recognized:
        paths, times, compressed, plain = {}, {}, {}, {}
        for at, source in self.named.items():
            stored, file = self.added[at], source.file
            if file.path != stored.path:
                paths[at] = file.path
            if file.fingerprint != stored.file.fingerprint:
                compressed[at] = file, digests[file.path]
                if not codec_of(file.path):
                    plain[at] = digests[file.path]
            elif _is_touched(stored, source):
                times[at] = file.mtime_ns
            if file.path in unpacked:
                plain[at] = unpacked[file.path]
        return Recognized(moves=self._moves, paths=paths, times=times, compressed=compressed, plain=plain)


def _is_touched(stored: Added, source: Source) -> bool:
    """So is a compressed file whose plain bytes an earlier release has not noted."""
    times = source.file.mtime_ns, *(source.machines or {}).values()
    is_touched = stored.file.fingerprint != source.file.fingerprint or stored.file.mtime_ns not in times
    return is_touched or bool(codec_of(stored.path) and not stored.plain_digest)
