"""Which row of each key counts, among an add's rows and a dataset's.

Rules:
- The last row counts: by its cell of `--order`, then by its file's rank, and then by line.
- No two live rows share a key, so new rows meet at most one. A loser is cancelled or never stored.
- A row that loses to a different one is remembered (`lost_rows.py`). If it wins again, that is a revert.
- In a feed that never reverts, such a row is an old copy, and loses.
- On days whose corrections have no hashes, any row that would replace a different one may be such a copy.
- A row that is read again only for its key supersedes new rows, but no stored one.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import FILE, Column, each
from elastic_cp.tensor.stored.lost_rows import Hasher, LostRows
from elastic_cp.tensor.stored.row_matcher import ORIGIN, are_stored, compared_columns, first_equals, without
from elastic_cp.tensor.stored.rows import Rows, prefixes

TABLE_RANK = -1
"""Of a table from memory. It supersedes all files with lower numbers, and all others supersede it."""


class Outcome(msgspec.Struct, frozen=True):
    """Each item has the numbers of files, and last a count of rows."""

    repeated: list[tuple[int, int, int]] = []
    """The first file's rows have lost to equal ones of the second."""
    corrected: list[tuple[int, int, int]] = []
    """They have lost to different ones."""
    outdated: list[tuple[int, int, int]] = []
    """They were old copies, in a feed that never reverts."""
    reverted: list[tuple[int, int]] = []
    """The file's rows have won, and had lost before."""
    doubted: list[tuple[int, int, int]] = []
    """The file's rows of this day would replace different ones, and no hash tells if they lost before."""

    @staticmethod
    def total(parts: Sequence["Outcome"]) -> "Outcome":
        def summed(name: str) -> list[tuple[int, ...]]:
            rows = Counter[tuple[int, ...]]()
            for *files, count in (item for own in parts for item in getattr(own, name)):
                rows[*files] += count
            return [(*files, count) for files, count in sorted(rows.items())]

        return msgspec.convert({name: summed(name) for name in Outcome.__struct_fields__}, Outcome)


class Unhashed(msgspec.Struct, frozen=True):
    """The days on which rows may have been corrected without leaving a hash."""

    before: int
    first_day: int
    """Rivals that are both of earlier days are dropped, whichever counts."""
    are_settled: bool = False
    """The add says that their stored rows stay."""


class Settled(NamedTuple):
    new: Rows
    """Without the losers."""
    cancelled: Rows
    superseded: int
    passed_over: int
    """Losers that were read again only for their keys."""


class _Field:
    """Rows that have rivals or may have lost before, with each key's together and its last at the end."""

    def __init__(self, rows: Rows, groups: Array, order: Array, cells: dict[int, Array]) -> None:
        self.rows, self._order = rows, order
        self.group = np.cumsum(np.diff(groups[order], prepend=-1) != 0) - 1
        self.files, self.origins = (self.sorted(each(rows.columns[at], rows.size)) for at in (FILE, ORIGIN))
        self.is_new, self.places = ~are_stored(self.origins), np.arange(rows.size)
        self.last = self.last_of(np.ones(rows.size, np.bool_))
        self.stored = self.last_of(~self.is_new)
        self._cells = {at: self.sorted(own) for at, own in cells.items()}
        self.run = np.cumsum(~self.equals(self.places - 1) | (np.diff(self.group, prepend=-1) != 0))
        """Neighbours that are equal have one number."""

    def sorted(self, numbers: Array) -> Array:
        return np.asarray(numbers[self._order])

    def last_of(self, is_taken: Array) -> Array:
        """For each row, the place of its key's last such row, or -1."""
        found = np.full(self.group[-1] + 1, -1)
        np.maximum.at(found, self.group[is_taken], self.places[is_taken])
        return np.asarray(found[self.group])

    def equals(self, others: Array, but: Sequence[int] = ()) -> Array:
        """Whether each row has the cells of the one at that place, `but` for some columns. None is at -1."""
        cells = (own for at, own in self._cells.items() if at not in but)
        return np.asarray(np.all([others >= 0, *(own == own[others] for own in cells)], axis=0))

    def only(self, is_taken: Array) -> Rows:
        return self.rows.only(self._unsorted(is_taken))

    def hashes(self, hasher: Hasher, is_taken: Array) -> Array:
        """The others get 0."""
        found = np.zeros(self.rows.size, np.uint64)
        if is_taken.any():
            found[self._unsorted(is_taken)] = hasher.hashes(self.only(is_taken))
        return self.sorted(found)

    def _unsorted(self, truths: Array) -> Array:
        found = np.empty_like(truths)
        found[self._order] = truths
        return found


class Contest:
    def __init__(
        self,
        columns: Sequence[Column],
        ranks: Array,
        hasher: Hasher,
        reverts: bool | None,
        read_again: Sequence[int],
        unhashed: Unhashed | None,
    ) -> None:
        """`ranks` has each file's place. `reverts` is what the user has said of the feed."""
        self.remembered: list[LostRows] = []
        """What earlier changes have noted, of the range that is being settled."""
        self.noted: list[LostRows] = []
        self._compared, self._hasher = compared_columns(columns, has_key=True), hasher
        self._ordering = [at for at, own in enumerate(columns) if own.role == "order"]
        self._ranks, self._reverts, self._read_again = ranks, reverts, read_again
        self._unhashed = unhashed
        self.outcome = Outcome()

    def settle(self, new: Rows, rivals: Sequence[Rows], are_wanted: Callable[[Rows], Array | int]) -> Settled:
        """`rivals` has the stored rows with their keys. `are_wanted` tells the new ones to be stored."""
        rows = Rows.union([*rivals, new])
        later, firsts = rows.equals(self._compared)
        known = self._remembered_of(rows)
        is_suspect = self._are_suspect(rows, known)
        is_met = is_suspect.copy()
        is_met[later] = is_met[firsts] = True
        if not is_met.any():
            return Settled(new, new.only(False), 0, 0)
        field = self._field(rows.only(is_met), first_equals(later, firsts, rows.size)[is_met])
        is_wanted = (
            field.sorted(each(are_wanted(field.rows), field.rows.size)).astype(np.bool_) | ~field.is_new
        )
        is_mixed = field.last_of(field.run != field.run[field.last]) >= 0
        is_hashed = (is_mixed | field.sorted(is_suspect[is_met])) & (self._reverts is not True)
        hashes = field.hashes(self._hasher, is_hashed)
        has_lost = is_hashed & np.isin(hashes, known.hashes if known else ())
        if self._reverts is None:
            self._note(reverted=_counted(self._are_reverts(field, has_lost), field.files))
        winner = self._winners(field, hashes, has_lost)
        is_loser = (winner != field.places) & (field.is_new | is_wanted[winner])
        is_beaten, is_equal = is_loser & is_wanted & (winner >= 0), field.equals(winner, but=self._ordering)
        pairs = field.files, field.files[winner]
        of_two = is_beaten & (pairs[0] != pairs[1])
        is_corrected = of_two & ~is_equal
        self._note(
            repeated=_counted(of_two & is_equal, *pairs),
            corrected=_counted(is_corrected & (field.places < winner), *pairs),
            outdated=_counted(is_corrected & (field.places > winner), *pairs),
        )
        if (is_due := is_beaten & is_hashed & ~is_equal & ~has_lost).any():
            self.noted.append(self._hasher.described(field.only(is_due)))
        return Settled(
            without(new, field.origins[is_loser & field.is_new]),
            field.only(is_loser & ~field.is_new),
            int((is_loser & is_wanted).sum()),
            int((is_loser & ~is_wanted).sum()),
        )

    def _remembered_of(self, rows: Rows) -> LostRows | None:
        low = int(prefixes(rows.labels.slice(0, 1))[0])
        parts = [part for own in self.remembered if len(part := own.between(low, rows.end))]
        return LostRows.joined(parts) if parts else None

    def _are_suspect(self, rows: Rows, known: LostRows | None) -> Array:
        """Only rows of a label and day that have lost one are hashed."""
        found = np.zeros(rows.size, np.bool_)
        if known:
            own = prefixes(rows.labels)
            at = np.flatnonzero(np.repeat(np.isin(own, known.prefixes), rows.lengths))
            ours = np.repeat(own, rows.lengths)[at] << 24 ^ self._hasher.days(rows)[at]
            found[at] = np.isin(ours, known.prefixes.astype(np.int64) << 24 ^ known.days)
        return found

    def _field(self, rows: Rows, groups: Array) -> _Field:
        files, origins, *cell = (each(rows.columns[at], rows.size) for at in (FILE, ORIGIN, *self._ordering))
        order = np.lexsort((origins, self._standing(files, groups), *cell, groups))
        return _Field(rows, groups, order, self._hasher.cells(rows))

    def _standing(self, files: Array, groups: Array) -> Array:
        """The ranks of rival rows, with lower ones for those that a later table has superseded."""
        ranks = self._ranks[files]
        if (is_table := ranks == TABLE_RANK).any():
            last_table = np.zeros(groups.max() + 1, np.int64)
            np.maximum.at(last_table, groups[is_table], files[is_table])
            ranks[files < last_table[groups]] -= len(self._ranks) + 1
        return np.asarray(ranks)

    def _note(self, **counted: list[tuple[int, ...]]) -> None:
        self.outcome = Outcome.total([self.outcome, msgspec.convert(counted, Outcome)])

    def _are_fresh(self, field: _Field) -> Array:
        return np.asarray(field.is_new & ~np.isin(field.files, self._read_again))

    def _are_reverts(self, field: _Field, has_lost: Array) -> Array:
        """The winners that have lost before, or that undo another new file's correction of the stored row."""
        repeats_stored = field.equals(field.stored)
        corrects = ~repeats_stored & ~has_lost & (field.files != field.files[field.last])
        is_back = np.where(repeats_stored, field.last_of(corrects) > field.stored, has_lost)
        return np.asarray(is_back & self._are_fresh(field) & (field.places == field.last))

    def _winners(self, field: _Field, hashes: Array, has_lost: Array) -> Array:
        """For each row, the place of the one that counts for its key, or -1."""
        winner = self._first_comers(field, hashes, has_lost) if self._reverts is False else field.last
        if not self._unhashed or self._reverts:
            return winner
        held, days = field.last_of(~self._are_fresh(field)), field.sorted(self._hasher.days(field.rows))
        earlier, later = np.sort(np.maximum([days, days[held]], 0), axis=0)
        is_doubted = (held >= 0) & (field.places > held) & ~field.equals(held) & ~has_lost
        is_doubted &= (earlier < self._unhashed.before) & (later >= self._unhashed.first_day)
        if self._unhashed.are_settled:
            return self._first_comers(field, hashes, has_lost | is_doubted)
        is_doubted &= (field.places == winner) | (field.files != field.files[winner])
        self._note(doubted=_counted(is_doubted, field.files, earlier))
        return winner

    def _first_comers(self, field: _Field, hashes: Array, has_lost: Array) -> Array:
        """For each row, the place of its key's last that is no old copy, or -1."""
        is_fresh, (_, firsts, kinds) = (
            self._are_fresh(field),
            np.unique(hashes, return_index=True, return_inverse=True),
        )
        is_old = field.is_new & has_lost & ~field.equals(field.stored)
        is_old |= is_fresh & (hashes != 0) & (field.run[firsts[kinds]] < field.run)
        winner = field.last_of(~is_old)
        # A key that was stored before its week was unloaded must come back.
        return np.where(winner < 0, field.last_of(~is_fresh), winner)


def _counted(is_taken: Array, *files: Array) -> list[tuple[int, ...]]:
    """The distinct files, or pairs of them, each with its rows."""
    codes = sum(own[is_taken].astype(np.int64) << 32 * at for at, own in enumerate(files))
    pairs = zip(*(own.tolist() for own in np.unique(codes, return_counts=True)), strict=True)
    return [(*divmod(code, 1 << 32)[::-1][: len(files)], rows) for code, rows in pairs]
