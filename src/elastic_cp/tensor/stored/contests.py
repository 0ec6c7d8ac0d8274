"""Which row of each key counts, among an add's rows and a dataset's.

Rules:
- The last row counts: by its cell of `--order`, then by its file's rank, and then by line.
- No two live rows share a key, so new rows meet at most one. A loser is cancelled or never stored.
- A row that loses to a different one is remembered (`lost_rows.py`). If it wins again, that is a revert.
- In a feed that never reverts, such a row is an old copy, and loses.
- Where no hash could have been kept, a row may be such a copy. `Unhashed` tells where, and it is *doubted*.
- A hash goes with its row's day. So a winner over a row of another day is *marked*, by a hash of its own.
- A row that is read again only for its key supersedes new rows, but no stored one. Its own loss is noted.
"""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.stored.columns import FILE, VOID, Column, each, week_of
from elastic_cp.tensor.stored.lost_rows import Hasher, LostRows
from elastic_cp.tensor.stored.row_matcher import (
    ORIGIN,
    are_stored,
    compared_columns,
    first_equals,
    is_among,
    without,
)
from elastic_cp.tensor.stored.rows import Rows, prefixes

TABLE_RANK = -1
"""Of a table from memory. It supersedes all files with lower numbers, and all others supersede it."""
_OUTCOMES_AT_ONCE = 64
_MARK = np.uint64(0x9E3779B97F4A7C15)
"""Turns a row's hash into that of its mark."""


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
    """The file's rows of this day would change what counts, and no hash tells if they lost before."""
    removing: list[tuple[int, int, int]] = []
    """Its rows of this dropped day remove kept ones, and nothing suggests that they ever came before."""
    hashed: list[tuple[int, int]] = []
    """The file's rows have lost to different ones, of any file."""
    unseen: list[tuple[int, int, int]] = []
    """The file is read again, and its rows differ from stored ones and have no hash. With a 1, they would
    have one if they had lost before. That is not sure for incomplete rows, whose days may be stand-ins."""
    written: list[tuple[int, int]] = []
    """They were written to the next version's tiles."""

    @staticmethod
    def total(parts: Sequence["Outcome"]) -> "Outcome":
        return Outcome(*(summed(getattr(own, name) for own in parts) for name in Outcome.__struct_fields__))


def summed(lists: Iterable[Iterable[tuple[Any, ...]]]) -> list[Any]:
    """Items that differ only in their last numbers become one, with the sum of those. They are sorted."""
    rows = defaultdict[tuple[Any, ...], int](int)
    for item in itertools.chain.from_iterable(lists):
        rows[item[:-1]] += item[-1]
    return [(*files, count) for files, count in sorted(rows.items())]


class Unhashed(msgspec.Struct, frozen=True, eq=False, kw_only=True):
    """Where a row may have lost before without leaving a hash. Days count from 1970."""

    before: int
    """Rows of earlier days may have been corrected unnoted."""
    lacks_winners: bool
    """Their corrections may have left the dataset since, so even a row without a rival is doubted."""
    first_day: int
    """Earlier rows are dropped."""
    dropped: np.ndarray
    """For each file, the first and the end of the days that had been dropped when it came."""
    hides_erased: np.ndarray
    """For each file, whether its rows may have had other versions with an erased label."""
    unloaded: list[int]
    """Weeks, whose rows meet no rival meanwhile."""
    removes_from: int | None
    """The user's word: rows of this day and later ones are corrections, even if they are not stored."""
    are_settled: bool
    """The add says that doubted rows are old copies."""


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
        refilled: Sequence[int],
        unhashed: Unhashed | None,
        are_erased: Callable[[Rows], Array],
    ) -> None:
        """`ranks` has each file's place. `reverts` is what the user has said of the feed.

        Some of the files that are read again are `refilled` after a drop, which has taken their hashes.
        """
        self._refilled = refilled
        self.remembered: list[LostRows] = []
        """What earlier changes have noted, of the range that is being settled."""
        self.noted: list[LostRows] = []
        self._compared, self._hasher = compared_columns(columns, has_key=True), hasher
        self._ordering = [at for at, own in enumerate(columns) if own.role == "order"]
        self._ranks, self._reverts, self._read_again = ranks, reverts, read_again
        self._unhashed, self._are_erased = None if reverts else unhashed, are_erased
        self._outcomes: list[Outcome] = []

    @property
    def outcome(self) -> Outcome:
        return Outcome.total(self._outcomes)

    def settle(self, new: Rows, rivals: Sequence[Rows], are_wanted: Callable[[Rows], Array | int]) -> Settled:
        """`rivals` has the stored rows with their keys. `are_wanted` tells the new ones to be stored."""
        rows = Rows.union([*rivals, new])
        later, firsts = rows.equals(self._compared)
        known = self._remembered_of(rows)
        is_suspect = self._are_suspect(rows, known)
        is_met = is_suspect.copy()
        if (unhashed := self._unhashed) and unhashed.lacks_winners:
            is_met |= np.maximum(self._hasher.days(rows), 0) < unhashed.before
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
        remembered = known.hashes if known else hashes[:0]
        is_noted = is_hashed & is_among(hashes, remembered)
        days = np.maximum(field.sorted(self._hasher.days(field.rows)), 0)
        is_read_again = is_hashed & field.is_new & ~self._are_fresh(field)
        is_other = is_read_again & (field.places < field.stored) & ~field.equals(field.stored)
        has_lost_unnoted = is_other & (days >= (unhashed.before if unhashed else 0))
        has_lost = is_noted | is_hashed & is_among(hashes, hashes[has_lost_unnoted])
        if (is_unseen := is_other & ~is_noted & (days >= (unhashed.first_day if unhashed else 0))).any():
            is_unseen &= field.sorted(~self._are_erased(field.rows))
            is_sure = has_lost_unnoted & field.sorted(each(field.rows.columns[VOID], field.rows.size) == 0)
            self._note(unseen=_counted(is_unseen, field.files, is_sure))
        is_marked = is_hashed & is_among(hashes ^ _MARK, remembered)
        if self._reverts is None:
            self._note(reverted=_counted(self._are_reverts(field, has_lost), field.files))
        winner = self._winners(field, days, hashes, has_lost, is_marked)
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
        is_hashed = (is_beaten & is_hashed | has_lost_unnoted) & ~is_equal
        if (is_due := is_hashed & ~is_noted).any():
            self.noted.append(self._hasher.described(field.only(is_due)))
            self._note(hashed=_counted(is_due, field.files))
        if not self._ordering and (has_moved := is_hashed & (is_marked | (days != days[winner]))).any():
            marks = self._hasher.described(field.only(np.isin(field.places, winner[has_moved])))
            self.noted.append(msgspec.structs.replace(marks, hashes=marks.hashes ^ _MARK))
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
            at = np.flatnonzero(np.repeat(is_among(own, known.prefixes), rows.lengths))
            ours = np.repeat(own, rows.lengths)[at] << 24 ^ self._hasher.days(rows)[at]
            found[at] = is_among(ours, known.prefixes.astype(np.int64) << 24 ^ known.days)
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
        self._outcomes.append(msgspec.convert(counted, Outcome))
        if len(self._outcomes) >= _OUTCOMES_AT_ONCE:
            self._outcomes = [self.outcome]

    def _are_fresh(self, field: _Field) -> Array:
        return np.asarray(field.is_new & ~np.isin(field.files, self._read_again))

    def _are_reverts(self, field: _Field, has_lost: Array) -> Array:
        """The winners that have lost before, or that undo another new file's correction of the stored row."""
        repeats_stored = field.equals(field.stored)
        corrects = ~repeats_stored & ~has_lost & (field.files != field.files[field.last])
        is_back = np.where(repeats_stored, field.last_of(corrects) > field.stored, has_lost)
        return np.asarray(is_back & self._are_fresh(field) & (field.places == field.last))

    def _winners(self, field: _Field, days: Array, hashes: Array, has_lost: Array, is_marked: Array) -> Array:
        """For each row, the place of the one that counts for its key, or -1."""
        winner = self._first_comers(field, hashes, has_lost) if self._reverts is False else field.last
        if not (unhashed := self._unhashed):
            return winner
        is_fresh, is_erased = self._are_fresh(field), field.sorted(self._are_erased(field.rows))
        held, is_kept = field.last_of(~is_fresh), (days >= unhashed.first_day) & ~is_erased
        earlier, later = np.sort([days, np.where(held < 0, days, days[held])], axis=0)
        is_unnoted = is_fresh & ~has_lost & (earlier < unhashed.before)
        returns = is_unnoted & (held < 0) & is_kept & unhashed.lacks_winners
        replaces = is_unnoted & (held >= 0) & (field.places > held) & ~field.equals(held)
        replaces &= (later >= unhashed.first_day) & (not self._ordering)  # There it loses by its own cell.
        removes, is_likely = self._may_have_left(field, days, is_kept, is_erased, is_marked)
        removes &= is_fresh & ~has_lost
        if unhashed.are_settled:
            return self._first_comers(field, hashes, has_lost | returns | replaces | removes)
        is_doubted = (returns | replaces | removes & is_likely) & (field.places == winner)
        is_doubted |= replaces & (field.files != field.files[winner])
        self._note(
            doubted=_counted(is_doubted, field.files, np.where(replaces, earlier, days)),
            removing=_counted(removes & ~is_doubted & (field.places == winner), field.files, days),
        )
        return winner

    def _may_have_left(
        self, field: _Field, days: Array, is_kept: Array, is_erased: Array, is_marked: Array
    ) -> tuple[Array, Array]:
        """The rows that would replace a kept one, and whose earlier copy could have left without a trace.

        Then those of which something suggests it: a mark, an erasure, an unload, or a feed with old copies.
        """
        if not (unhashed := self._unhashed) or self._ordering:
            return np.zeros_like(is_kept), is_kept
        rival = np.where(field.stored < 0, field.last_of(is_kept), field.stored)
        theirs = field.files[rival]
        first, end = unhashed.dropped[theirs].T
        is_likely = (days < unhashed.first_day) & is_marked[rival] | is_erased & unhashed.hides_erased[theirs]
        is_likely |= (field.stored >= 0) & np.isin(week_of(days), unhashed.unloaded)
        has_left = is_likely | (days < unhashed.first_day) & (first <= days) & (days < end)
        if unhashed.removes_from is not None:
            has_left &= days < unhashed.removes_from
        has_rival = (rival >= 0) & is_kept[rival] & (field.places > rival) & (field.files != theirs)
        return has_left & has_rival & ~field.equals(rival), is_likely | (self._reverts is False)

    def _first_comers(self, field: _Field, hashes: Array, has_lost: Array) -> Array:
        """For each row, the place of its key's last that is no old copy, or -1."""
        is_fresh, (_, firsts, kinds) = (
            self._are_fresh(field),
            np.unique(hashes, return_index=True, return_inverse=True),
        )
        is_old = field.is_new & has_lost & ~field.equals(field.stored)
        is_unnoted = is_fresh | field.is_new & np.isin(field.files, self._refilled)
        is_old |= is_unnoted & (hashes != 0) & (field.run[firsts[kinds]] < field.run)
        # So is a stored row that only repeats one which a late file corrects, also if it is read again.
        corrects = is_fresh & ~is_old & ~field.equals(field.stored)
        is_old |= (
            ~is_fresh & field.equals(field.stored) & (hashes != 0) & (firsts[kinds] < field.last_of(corrects))
        )
        winner = field.last_of(~is_old)
        # A key that was stored before its week was unloaded must come back.
        return np.where(winner < 0, field.last_of(~is_fresh), winner)


def _counted(is_taken: Array, *files: Array) -> list[tuple[int, ...]]:
    """The distinct files, or pairs of them, each with its rows."""
    codes = sum(own[is_taken].astype(np.int64) << 32 * at for at, own in enumerate(files))
    pairs = zip(*(own.tolist() for own in np.unique(codes, return_counts=True)), strict=True)
    return [(*divmod(code, 1 << 32)[::-1][: len(files)], rows) for code, rows in pairs]
