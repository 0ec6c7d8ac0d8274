"""Which of an add's new files were made from stored ones that are gone. Their bytes cannot tell.

Such a file counts as moved from there. It is one if it has keys of them, and if
- it has the rows that the dataset has of them, wherever it lies; or
- it has left their series, and has most of their keys, or a name that only one of them has.
"""

import posixpath
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.changes import looking, trimming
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
    named = (inputs.recognized or Recognized()).numbers_named()
    kin = await compute(lambda: _Kin(files, len(stored), named, counts))
    sought = await compute(kin.to_seek)
    is_at = await looking.whereabouts(
        view, [(sources[files[at].path], [files[old].path for old in olds]) for at, olds in sought.items()]
    )
    idle = set[tuple[int, int]]()
    for at, olds in sought.items():
        gone, source = (
            {old for old in olds if not is_at(files[old].file, files[old].path)},
            sources[files[at].path],
        )
        for numbers, is_certain in kin.guesses(at, gone):
            likeness = await trimming.likeness(view, dataset, notes, numbers, source)
            if likeness:
                repeated = kin.shared[at] if likeness == trimming.Likeness.CURRENT else numbers
                idle.update((old, at) for old in repeated)
            if likeness or is_certain:
                files[at] = _made_from(
                    files[at], min((files[old] for old in numbers), key=lambda own: own.path)
                )
                break
    return files[len(stored) :], idle


def _made_from(file: Added, old: Added) -> Added:
    return replace(file, first_path=old.origin, later_paths=(old.path,) * (old.path != old.origin))


class _Kin:
    """What the numbers of shared keys suggest. Files are known by number, and the stored come first."""

    def __init__(
        self, files: Sequence[Added], stored: int, named: set[int], counts: Sequence[Counts]
    ) -> None:
        self._files, self._written, self._taken = files, Counter[int](), Counter[int]()
        self.shared = defaultdict[int, Counter[int]](Counter)
        """For each new file, its keys that each stored one had."""
        for own in counts:
            self._written.update(own.rows_written)
            for pair, keys in zip(own.contests, own.keys_contested, strict=True):
                old, at = sorted(pair)
                if old < stored <= at and not files[at].is_table:
                    self.shared[at][old] += keys
                    self._taken[old] += keys
        self._named, self._by_name, self._losers = named, defaultdict(list), defaultdict(list)
        for old, file in enumerate(files[:stored] if self.shared else ()):
            if not file.is_table:
                self._by_name[_name(file)].append(old)
                for winner in file.lost_to or ():
                    self._losers[winner].append(old)

    def to_seek(self) -> dict[int, list[int]]:
        """For each new file, those that it may be made from if they are gone."""
        found = {
            at: sorted({*self._namesake(at), *self._replaced(at), *self._of_its_size(at)})
            for at in self.shared
        }
        return {at: olds for at, olds in sorted(found.items()) if olds}

    def guesses(self, at: int, gone: set[int]) -> Iterator[tuple[list[int], bool]]:
        """Stored files, with whether they count even if the rows differ. The likeliest come first."""
        if namesake := sorted(gone.intersection(self._namesake(at))):
            yield namesake, True
        replaced = sorted(gone.intersection(self._replaced(at)))
        if replaced and 2 * sum(self.shared[at][old] for old in replaced) > self._written[at]:
            yield replaced, all(self._has_left(at, old) for old in replaced)
        alike = [old for old in self._of_its_size(at) if old in gone and [old] != replaced]
        yield from (([old], False) for old in alike[:MOST_TRIED])

    def _namesake(self, at: int) -> list[int]:
        olds, series = self._by_name[_name(self._files[at])], series_of(self._files[at].path)
        is_one = len(olds) == 1 and olds[0] in self.shared[at] and self._may_be_gone(olds[0])
        return olds if is_one and series_of(self._files[olds[0]].path) != series else []

    def _replaced(self, at: int) -> list[int]:
        """Those of which the add has most keys. A feed's next export may have too, but brings new ones."""
        olds = (old for old in self.shared[at] if 2 * self._taken[old] > self._files[old].file.rows)
        has_new_keys = self._has_new_keys(at)
        return [
            old for old in olds if self._may_be_gone(old) and (not has_new_keys or self._has_left(at, old))
        ]

    def _of_its_size(self, at: int) -> list[int]:
        """Most of their rows may have been superseded or dropped. If all were, only a move points to them."""
        if self._has_new_keys(at):
            return []
        rivals, rows = [old for old, _ in self.shared[at].most_common()], self._files[at].file.rows
        beaten = (old for rival in rivals for old in self._losers[rival] if self._has_left(at, old))
        olds = (old for old in dict.fromkeys([*rivals, *beaten]) if self._may_be_gone(old))
        return [old for old in olds if rows / 2 < self._files[old].file.rows < 2 * rows]

    def _has_new_keys(self, at: int) -> bool:
        return self._written[at] > self.shared[at].total()

    def _has_left(self, at: int, old: int) -> bool:
        paths = (self._files[old].path, *self._files[old].former_paths)
        return series_of(self._files[at].path) not in map(series_of, paths)

    def _may_be_gone(self, old: int) -> bool:
        return old not in self._named and not self._files[old].is_table


def _name(file: Added) -> str:
    return without_format(posixpath.basename(file.path))
