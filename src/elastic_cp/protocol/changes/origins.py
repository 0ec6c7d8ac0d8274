"""Which of an add's new files were made from stored ones that are gone. Their bytes cannot tell.

Such a file counts as moved from there. It is one if it has keys of them, and if
- it has the rows that the dataset has of them, wherever it lies; or
- it has left their series, and has most of their stored keys, or a name that only one of them has.

Corrections are not made from a file that has no stored row: they are fewer, and nearly all change a row.

A key of it that is stored nowhere may have been lost to a correction that is gone. So the file then meets
each such correction's file, as if they shared the key.
"""

import posixpath
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence, Set
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import held_rows, looking, rereading, reversals, trimming
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.paths import series_of
from elastic_cp.protocol.core.datasets import DatasetRecord, Recognized
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.epochs.view import View
from elastic_cp.tensor.input.columns.agreement import without_format
from elastic_cp.tensor.stored.rewriting import Counts

MOST_TRIED = 3
"""So many stored files of about a new one's size are held against it."""


async def of_new_files(
    view: View,
    dataset: DatasetRecord,
    notes: Notes,
    inputs: Inputs,
    new: Sequence[Added],
    counts: Sequence[Counts],
) -> tuple[list[Added], set[tuple[int, int]]]:
    """The new files with their former paths; and the contests in which those only repeat stored rows."""
    compute, stored = view.cluster.host.threads.compute, notes.added
    files, sources = [*stored, *new], {own.file.path: own for own in inputs.sources}
    plan = inputs.recognized or Recognized()
    incomplete = await compute(lambda: rereading.incomplete(dataset, notes))
    kin = await compute(lambda: _Kin(files, len(stored), plan.numbers_named(), counts, incomplete))
    kin.held = await held_rows.of_files(view, dataset, await compute(kin.to_count))
    sought = await compute(kin.to_seek)
    is_at = await looking.whereabouts(
        view, [(sources[files[at].path], [files[old].path for old in olds]) for at, olds in sought.items()]
    )
    idle, unmet = set[tuple[int, int]](), set[tuple[int, int]]()
    for at, olds in sought.items():
        gone, source = (
            {old for old in olds if not is_at(files[old].file, files[old].path)},
            sources[files[at].path],
        )
        for numbers, is_certain in kin.guesses(at, gone):
            made = _made_from(files[at], min((files[old] for old in numbers), key=lambda own: own.path))
            # Only an excuse needs every row to be compared.
            needs_excuse = await compute(partial(_would_be_asked, stored, made, kin.shared[at].keys()))
            likeness = trimming.Likeness.NONE
            if needs_excuse or not is_certain:
                likeness = await trimming.likeness(
                    view, dataset, notes, numbers, source, by_sample=not needs_excuse
                )
            if likeness == trimming.Likeness.OPPOSED and not is_certain and kin.is_only_part(at, numbers):
                continue
            if likeness and needs_excuse:
                repeated = kin.shared[at] if likeness == trimming.Likeness.CURRENT else numbers
                idle.update((old, at) for old in repeated)
            if likeness or is_certain:
                files[at] = made
                if kin.has_new_keys(at):
                    rivals = await compute(partial(kin.gone_corrections, numbers))
                    unmet.update((rival, at) for rival in rivals.difference(plan.again.values()))
                break
    await compute(lambda: reversals.refuse(files, len(stored), Recognized(), unmet))
    return files[len(stored) :], idle


def _would_be_asked(stored: Sequence[Added], new: Added, rivals: Set[int]) -> bool:
    try:
        reversals.refuse([*stored, new], len(stored), Recognized(), ((old, len(stored)) for old in rivals))
    except InputError:
        return True
    return False


def _made_from(file: Added, old: Added) -> Added:
    return replace(file, first_path=old.origin, later_paths=(old.path,) * (old.path != old.origin))


class _Kin:
    """What the numbers of shared keys suggest. Files are known by number, and the stored come first."""

    def __init__(
        self,
        files: Sequence[Added],
        stored: int,
        named: set[int],
        counts: Sequence[Counts],
        incomplete: set[int],
    ) -> None:
        self._files, self._written, self._taken = files, Counter[int](), Counter[int]()
        self._stored, self._incomplete, self._won = files[:stored], incomplete, Counter[int]()
        self.held: dict[int, int] = {}
        """The rows that are left of those `to_count`."""
        self.shared = defaultdict[int, Counter[int]](Counter)
        """For each new file, its keys that each stored one had."""
        for own in counts:
            self._written.update(own.rows_written)
            for pair, keys in zip(own.contests, own.keys_contested, strict=True):
                old, at = sorted(pair)
                if old < stored <= at and not files[at].is_table:
                    self.shared[at][old] += keys
                    self._taken[old] += keys
                    self._won[at] += keys * (pair[1] == at)
        self._named, self._by_name, self._losers = named, defaultdict(list), defaultdict(list)
        for old, file in enumerate(files[:stored] if self.shared else ()):
            if not file.is_table:
                self._by_name[_name(file)].append(old)
                for winner in file.lost_to or ():
                    self._losers[winner].append(old)
        by_series = defaultdict[str, Counter[int]](Counter)
        self._rows_by_series = Counter[str]()
        for at, shared in self.shared.items():
            self._rows_by_series[series_of(files[at].path)] += files[at].file.rows
            by_series[series_of(files[at].path)].update(shared)
        self._outlived = {series: self._with_winners(series, keys) for series, keys in by_series.items()}

    def to_count(self) -> set[int]:
        """The stored files that may have been replaced, and may have lost rows since their adds."""
        found = {old for at in self.shared for old in self._replaceable(at)} & self._incomplete
        return found.union(*self._outlived.values())

    def to_seek(self) -> dict[int, list[int]]:
        """For each new file, those that it may be made from if they are gone."""
        found = {
            at: sorted({*self._namesake(at), *self._replaced(at), *self._of_its_size(at), *self._recut(at)})
            for at in self.shared
        }
        return {at: olds for at, olds in sorted(found.items()) if olds}

    def guesses(self, at: int, gone: set[int]) -> Iterator[tuple[list[int], bool]]:
        """Stored files, with whether they count even if the rows differ. The likeliest come first."""
        if namesake := sorted(gone.intersection(self._namesake(at))):
            yield namesake, True
        replaced = sorted(gone.intersection(self._replaced(at)))
        if is_tried := 2 * sum(self.shared[at][old] for old in replaced) > self._written[at]:
            yield replaced, all(self._has_left(at, old) for old in replaced)
        alike = [old for old in self._of_its_size(at) if old in gone and not (is_tried and [old] == replaced)]
        yield from (([old], False) for old in alike[:MOST_TRIED])
        recut = {old: holders for old, holders in self._recut(at).items() if old in gone}
        theirs = (keys for old, keys in self.shared[at].items() if any(old in own for own in recut.values()))
        if 2 * sum(theirs) > self._written[at]:
            yield sorted(recut), True

    def is_only_part(self, at: int, olds: Sequence[int]) -> bool:
        """It has no stored key of theirs, and clearly fewer rows."""
        rows, theirs = self._files[at].file.rows, sum(self._files[old].file.rows for old in olds)
        return self.shared[at].keys().isdisjoint(olds) and rows < trimming.NEARLY_ALL * theirs

    def gone_corrections(self, olds: Sequence[int]) -> set[int]:
        """The files that may have taken keys from these with rows that are no longer stored."""
        return self._incomplete.intersection(trimming.winners(self._stored, olds))

    def has_new_keys(self, at: int) -> bool:
        return self._written[at] > self._won[at]

    def _namesake(self, at: int) -> list[int]:
        olds, series = self._by_name[_name(self._files[at])], series_of(self._files[at].path)
        is_one = len(olds) == 1 and olds[0] in self.shared[at] and self._may_be_gone(olds[0])
        return olds if is_one and series_of(self._files[olds[0]].path) != series else []

    def _replaceable(self, at: int) -> list[int]:
        """A feed's next export may have their keys too, but brings new ones."""
        olds = (old for old in self.shared[at] if self._may_be_gone(old))
        return [old for old in olds if not self.has_new_keys(at) or self._has_left(at, old)]

    def _replaced(self, at: int) -> list[int]:
        """Those of which the add has most keys."""
        rows = {old: self._files[old].file.rows for old in self._replaceable(at)}
        rows.update((old, self.held[old]) for old in self._incomplete.intersection(rows))
        return [old for old in rows if 2 * self._taken[old] > rows[old]]

    def _with_winners(self, series: str, keys: Counter[int]) -> dict[int, set[int]]:
        """Superseded files of which a series' new ones may have most rows, with all that hold their keys."""
        found = {}
        for old in filter(self._may_be_gone, keys):
            if (file := self._files[old]).lost_to != () and series not in _series_of(file):
                holders = {old, *trimming.winners(self._stored, [old])}
                if 2 * sum(keys[own] for own in holders) > file.file.rows:
                    found[old] = holders
        return found

    def _recut(self, at: int) -> dict[int, set[int]]:
        """Of `_with_winners`, those that it may be a part of, and of which the add has most stored keys."""
        return {
            old: holders
            for old, holders in self._outlived[series_of(self._files[at].path)].items()
            if 2 * self._taken[old] > self.held[old] and not holders.isdisjoint(self.shared[at])
        }

    def _of_its_size(self, at: int) -> list[int]:
        """Most of their rows may have been superseded or dropped. If all were, only a move points to them."""
        rivals, rows = [old for old, _ in self.shared[at].most_common()], self._files[at].file.rows
        if self.has_new_keys(at):
            alike = (old for old in rivals if rows <= self._files[old].file.rows < 2 * rows)
            return [old for old in alike if self._may_be_gone(old) and self.gone_corrections([old])]
        beaten = (old for rival in rivals for old in self._losers[rival] if self._has_left(at, old))
        olds = (old for old in dict.fromkeys([*rivals, *beaten]) if self._may_be_gone(old))
        together = self._rows_by_series[series_of(self._files[at].path)]
        sizes = ((old, rows if old in self.shared[at] else together) for old in olds)
        return [old for old, most in sizes if rows / 2 < self._files[old].file.rows < 2 * most]

    def _has_left(self, at: int, old: int) -> bool:
        return series_of(self._files[at].path) not in _series_of(self._files[old])

    def _may_be_gone(self, old: int) -> bool:
        return old not in self._named and not self._files[old].is_table


def _series_of(file: Added) -> set[str]:
    return {series_of(path) for path in (file.path, *file.former_paths)}


def _name(file: Added) -> str:
    return without_format(posixpath.basename(file.path))
