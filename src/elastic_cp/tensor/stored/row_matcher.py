"""Holds an add's rows against each other, and against the rows that a dataset has.

With a key it finds the stored rows that share one with new rows, and `contests.py` settles them.
Without a key no row is removed, and the equal ones are counted.

Copies of a row or key that are too many for memory are tallied: one then stands for all of its file's.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.empty_cells import bit_of
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.repeats.counts import Equals
from elastic_cp.tensor.scatter.row_format import Coding
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.stored.columns import FILE, VOID, Column, Numbers, at, each, looked_up, undated_bit
from elastic_cp.tensor.stored.file_reader import NO_ROWS, OpenFile
from elastic_cp.tensor.stored.rows import Rows

ORIGIN = -1
"""A last column, which is not stored. It tells a new row's piece and line, or a stored row's file and row."""
_COPIES = -2
"""Tallied rows have this column too: how many each stands for."""
UNDATED_ROWS = 100_000
"""Without dates a row can equal any stored one, so a range holds only about so many against them."""
_STORED = 1 << 62
_ROW_BITS = 40
_TRIAL_ROWS = 64
_ROUND_SHARE = 0.2


def compared_columns(columns: Sequence[Column], *, has_key: bool) -> list[int]:
    """Where no time tells rows apart, their values do."""
    is_timed = any(column.role == "quarter" for column in columns)
    roles = ("key",) if has_key else ("label", "quarter", "second") if is_timed else ("label", "value")
    return [index for index, column in enumerate(columns) if column.role in roles]


def stored_origins(file: int, rows: Array) -> Array:
    return rows | (_STORED | file << _ROW_BITS)


def are_stored(origins: Array) -> Array:
    return np.asarray(origins >= _STORED)


def by_file(origins: Array) -> dict[int, Array]:
    """The rows of each file, from the origins of stored rows."""
    files, rows = np.divmod(origins - _STORED, 1 << _ROW_BITS)
    return {file: rows[files == file] for file in np.unique(files).tolist()}


class Matcher:
    def __init__(
        self,
        columns: Sequence[Column],
        compared: list[int],
        file_of_piece: Array,
        ranks: Array | None,
        schema: Schema,
    ) -> None:
        """`ranks` has each input file's place by name, if there is a key."""
        self.compared = compared
        self.superseded = self.equal_rows = 0
        self.equal_to_stored = Counter[tuple[int, int]]()
        """By a new file's first piece and a stored file's number, the new rows that equal a stored one."""
        self.sampled = Counter[int]()
        """Without dates: by each new file's first piece, the rows that were held against the stored ones."""
        coarse = {mode.name for mode in schema.modes if mode.by_minute}
        self._seconds = [at for at, own in enumerate(columns) if own.role == "second" and own.name in coarse]
        short = {own.name for own in columns if own.role in ("label", "quarter")}
        long = (bit_of(at) for at, mode in enumerate(schema.modes) if mode.name not in short)
        self._vague = sum(long) | undated_bit(schema)
        self._is_sample = ranks is None and not schema.dated_mode
        self._columns, self._file_of_piece, self._ranks = columns, file_of_piece, ranks
        self._with_equals = np.zeros(len(file_of_piece), np.int64)
        self._shares = np.zeros(len(file_of_piece), np.bool_)
        self._ordering = [at for at, own in enumerate(columns) if own.role == "order"]

    def equals(self) -> Equals:
        return Equals.by_piece(self.equal_rows, self._with_equals, self._shares)

    def numbered(self, new: Rows) -> Rows:
        """Takes rows as they travel, with their pieces in the column of files, and their lines last."""
        filed = self.filed(new)
        filed.columns[ORIGIN] = new.columns[FILE] << _ROW_BITS | new.columns[ORIGIN]
        return filed

    def filed(self, new: Rows) -> Rows:
        """Puts the numbers of their files in the place of their pieces."""
        columns = list(new.columns)
        columns[FILE] = looked_up(self._file_of_piece, columns[FILE])
        return new._replace(columns=columns)

    @property
    def coarsely_compared(self) -> list[int]:
        """The columns in which equal rows agree, however precise their times are."""
        return [column for column in self.compared if column not in self._seconds]

    def key_ranges(self, files: Sequence[OpenFile]) -> dict[int, tuple[int, int]]:
        """The least and the greatest that one or more files have, in each of the key's plain columns."""
        plain = (
            at for at in self.compared if self._ranks is not None and self._columns[at].coding == Coding.PLAIN
        )
        ends = {column: [end for file in files for end in file.index.ranges[column]] for column in plain}
        return {column: (min(own), max(own)) for column, own in ends.items()}

    def tallied(self, runs: Iterable[Rows]) -> list[Rows]:
        """Of each file's equal rows, the last. It takes the runs one by one, and gives one or none."""
        kept: list[Rows] = []
        for run in runs:
            columns = [*run.columns[:ORIGIN], 1, run.columns[ORIGIN]]
            rows = Rows.union([*kept, run._replace(columns=columns)])
            groups = first_equals(*rows.equals([*self.compared, FILE]), rows.size)
            order = np.lexsort(
                (*(each(rows.columns[at], rows.size) for at in (ORIGIN, *self._ordering)), groups)
            )
            lasts, copies = order[np.diff(groups[order], append=-1) != 0], np.zeros(rows.size, np.int64)
            copies[lasts] = np.bincount(groups, each(rows.columns[_COPIES], rows.size))[groups[lasts]]
            columns = [*rows.columns[:_COPIES], copies, rows.columns[ORIGIN]]
            kept = [rows._replace(columns=columns).only(copies > 0)]
        return kept

    def untallied(self, rows: Rows) -> Rows:
        """Each stands for itself alone."""
        return rows._replace(columns=[*rows.columns[: len(self._columns)], rows.columns[ORIGIN]])

    def settled(self, new: Rows) -> Rows:
        """Takes numbered rows, which may be tallied."""
        given, new = new, self._comparable(new)
        pieces, copies = new.columns[ORIGIN] >> _ROW_BITS, self._copies(new)
        folded = np.flatnonzero(copies > 1)
        surplus = each(at(copies, folded), len(folded)) - 1
        if self._ranks is not None:
            self.superseded += int(surplus.sum())
            return self.untallied(new)
        later, firsts = self._by_minute(new).equals(self.compared)
        heads = np.union1d(firsts, folded[~np.isin(folded, later)])
        own, theirs, once, many = (
            each(at(pieces, rows), len(rows)) for rows in (later, firsts, heads, folded)
        )
        self.equal_rows += len(later) + int(surplus.sum())
        np.add.at(self._with_equals, np.concatenate([own, once]), 1)
        np.add.at(self._with_equals, many, surplus)
        self._shares[own[own != theirs]] = self._shares[theirs[own != theirs]] = True
        return given

    def _comparable(self, rows: Rows) -> Rows:
        """Without a key, rows that lack their card or their date are often equal by chance."""
        return rows if self._ranks is not None else rows.only(rows.columns[VOID] & self._vague == 0)

    def candidates(self, new: Rows, files: Sequence[OpenFile]) -> Rows:
        """The rows that may have a stored row's key. Where keys rise with time, those are few."""
        new = self._comparable(new)
        has_enough = self._is_sample and self.sampled.total() >= UNDATED_ROWS
        return new.only(not has_enough and self._are_in_range(new, files, slice(None)))

    def may_meet(self, candidates: Sequence[Rows], file: OpenFile) -> bool:
        tried = ((own, rows) for rows in (slice(_TRIAL_ROWS), slice(None)) for own in candidates if own.size)
        return any(np.any(self._are_in_range(own, [file], rows)) for own, rows in tried)

    def meet(self, met: Rows) -> None:
        """Without a key. `met` has stored rows, and then some of the new ones."""
        self._count_equals(met)

    def owners(self, met: Rows) -> tuple[Array, Array, Array]:
        """Whether each row is stored; its file, or a new one's first piece; and how many it stands for."""
        is_stored = (origins := each(met.columns[ORIGIN], met.size)) >= _STORED
        owners = np.where(is_stored, met.columns[FILE], origins >> _ROW_BITS)
        return is_stored, owners, each(self._copies(met), met.size)

    def rivals(self, met: Rows) -> dict[int, Array]:
        """With a key: by file, those of the stored rows that share it with a new one."""
        origins = each(met.columns[ORIGIN], met.size)[met.equals(self.compared)[1]]
        return by_file(np.unique(origins[are_stored(origins)]))

    def _copies(self, rows: Rows) -> Numbers:
        return rows.columns[_COPIES] if len(rows.columns) > len(self._columns) + 1 else 1

    def _by_minute(self, rows: Rows) -> Rows:
        columns = [own // 60 if index in self._seconds else own for index, own in enumerate(rows.columns)]
        return rows._replace(columns=columns)

    def _count_equals(self, met: Rows) -> None:
        is_stored, owners, copies = self.owners(met)
        if self._is_sample:
            self.sampled.update(_sums_by(owners[~is_stored], copies[~is_stored]))
        shared, stored = self._shared(met, is_stored, owners)
        for pair, rows in _sums_by(owners[shared] << 32 | owners[stored], copies[shared]).items():
            self.equal_to_stored[divmod(pair, 1 << 32)] += rows

    def _shared(self, met: Rows, is_stored: Array, owners: Array) -> tuple[Array, Array]:
        """The new rows that equal a stored one, and such a row for each. Stored rows come first."""
        later, firsts = self._by_minute(met).equals(self.compared)
        if not len(shared := later[~is_stored[later] & is_stored[firsts]]):
            return NO_ROWS, NO_ROWS
        groups = first_equals(later, firsts, met.size)
        if self._seconds:  # Two times of a minute are the same only if one of them may lack its seconds.
            seconds = (each(met.columns[own] % 60, met.size) for own in self._seconds)
            files, copies = 2 * owners + is_stored, each(self._copies(met), met.size)
            is_round = np.any([_may_be_cut(own == 0, files, copies) for own in seconds], axis=0)
            later, firsts = met.equals(self.compared)
            is_equal = is_round | np.isin(groups, groups[is_stored & is_round])
            is_equal[later[is_stored[firsts]]] = True
            shared = shared[is_equal[shared]]
        return shared, groups[shared]

    def _are_in_range(self, new: Rows, files: Sequence[OpenFile], rows: slice) -> Array | bool:
        are_inside: Array | bool = True
        for column, (least, greatest) in self.key_ranges(files).items():
            own = at(new.columns[column], rows)
            are_inside = are_inside & (least <= own) & (own <= greatest)
        return are_inside


def _sums_by(keys: Array, counts: Array) -> dict[int, int]:
    distinct, codes = np.unique(keys, return_inverse=True)
    return dict(zip(distinct.tolist(), map(int, np.bincount(codes, counts)), strict=True))


def first_equals(later: Array, firsts: Array, size: int) -> Array:
    """For each row, the first that equals it."""
    groups = np.arange(size)
    groups[later] = firsts
    return groups


def _may_be_cut(is_round: Array, files: Array, copies: Array) -> Array:
    """The times on whole minutes, in those files that have far more of them than one in sixty."""
    are_cut = np.bincount(files, is_round * copies) > _ROUND_SHARE * np.bincount(files, copies)
    return np.asarray(is_round & are_cut[files])


def without(rows: Rows, origins: Array) -> Rows:
    return rows.only(~is_among(each(rows.columns[ORIGIN], rows.size), origins)) if len(origins) else rows


def is_among(items: Array, others: Array) -> Array:
    """As `np.isin`, which takes several times as long."""
    if not len(others := np.sort(others)):
        return np.zeros(len(items), np.bool_)
    return np.asarray(others.take(others.searchsorted(items), mode="clip") == items)


def rows_of_labels(labels: Labels, lengths: Array, hashes: Array) -> Array:
    """For each row, whether its label has one of these rising hashes."""
    own = labels.hashes()
    return np.repeat(hashes.take(np.searchsorted(hashes, own), mode="clip") == own, lengths)
