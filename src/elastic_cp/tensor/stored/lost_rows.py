"""What a dataset with a key remembers of each row that has lost to a different one: salted hashes.

They tell when such a row is sent again, which would take back a correction. They lie in files of their own,
each for one week and one range of the long column's hashes, and are made from a row's cells alone.
"""

from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.empty_cells import IS_VOID, SPAN
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.stored import erasures
from elastic_cp.tensor.stored.columns import (
    FILE,
    QUARTERS_A_DAY,
    VALUE,
    VOID,
    as_values,
    columns_of,
    each,
    undated_bit,
    week_of,
)
from elastic_cp.tensor.stored.keys import keys_of_rows
from elastic_cp.tensor.stored.rows import Rows, prefixes


class LostRows(msgspec.Struct, frozen=True, eq=False):
    """Each array has an item for each row."""

    prefixes: np.ndarray
    """uint32: the upper bits of its long label's hash, by which ranges go."""
    days: np.ndarray
    """int32"""
    hashes: np.ndarray
    """uint64: of all its stored cells."""
    tags: dict[str, np.ndarray]
    """By column of labels: `erasures.tags`, by which an erasure finds it."""

    def __len__(self) -> int:
        return len(self.hashes)

    @staticmethod
    def joined(parts: Sequence["LostRows"]) -> "LostRows":
        """Of one or more. They are sorted, so that their order tells nothing, and each comes once."""
        arrays = (
            np.concatenate([getattr(own, name) for own in parts]) for name in ("prefixes", "days", "hashes")
        )
        tags = {name: np.concatenate([own.tags[name] for own in parts]) for name in parts[0].tags}
        whole = LostRows(next(arrays), next(arrays), next(arrays), tags)
        firsts = np.unique(whole.hashes, return_index=True)[1]
        return whole.only(firsts[np.argsort(whole.prefixes[firsts], kind="stable")])

    def only(self, rows: Array) -> "LostRows":
        tags = {name: own[rows] for name, own in self.tags.items()}
        return LostRows(self.prefixes[rows], self.days[rows], self.hashes[rows], tags)

    def between(self, low: int, high: int) -> "LostRows":
        """Of sorted ones."""
        return self.only(np.arange(*self.prefixes.searchsorted(np.array([low, high], np.int64))))

    def kept(self, first_day: int | None, erased: Mapping[str, erasures.Erased]) -> "LostRows":
        """Without those of dropped days and erased labels."""
        is_kept = np.ones(len(self), np.bool_) if first_day is None else self.days >= first_day
        for name, own in erased.items():
            is_kept &= ~own.has_tags(self.tags[name])
        return self.only(is_kept)

    def by_week(self) -> Iterator[tuple[int, "LostRows"]]:
        weeks = np.asarray(week_of(self.days))
        return ((week, self.only(weeks == week)) for week in np.unique(weeks).tolist())


class Hasher:
    """Describes rows by their cells, whatever codes or types those have in a change."""

    def __init__(self, form: RowFormat, lists: Mapping[int, Labels], dated: int | None, salt: bytes) -> None:
        """`lists` has the labels by code of each coded column, and `dated` is the column of the days."""
        self._form, self._lists, self._dated, self._salt = form, lists, dated, salt
        self._columns = columns_of(form)
        self._tags: dict[int, Array] = {}
        """By column and code, or 0 until it is needed."""

    def cells(self, rows: Rows) -> dict[int, Array]:
        """By column, the numbers in which rows of one key can differ. What stands in for a time is none."""
        found, voids = {}, each(rows.columns[VOID], rows.size)
        for at, column in enumerate(self._columns):
            if at != FILE and column.role != "key":
                found[at] = voids % SPAN if at == VOID else each(rows.columns[at], rows.size)
                if column.role in ("quarter", "second") and voids.any():
                    no_time = IS_VOID | undated_bit(self._form.schema) * (at == self._dated)
                    found[at] = np.where(voids & no_time, -1, found[at])
        return found

    def hashes(self, rows: Rows) -> Array:
        cells = self.cells(rows)
        cells[VALUE] = (as_values(cells[VALUE], rows.value_type).astype(np.float64) + 0.0).view(np.int64)
        for at in cells.keys() & self._lists.keys():
            codes, places = np.unique(cells[at], return_inverse=True)
            own = self._lists[at].take(np.maximum(codes, 0)).as_text().hashes().view(np.int64)
            cells[at] = np.where(codes < 0, 0, own)[places]
        salts = [np.full(rows.size, own) for own in np.frombuffer(self._salt, np.int64)]
        return row_hashes(
            [
                *map(as_arrow, (*salts, *cells.values())),
                *keys_of_rows(self._form, rows),
                *map(as_arrow, salts),
            ]
        )

    def days(self, rows: Rows) -> Array:
        if self._dated is None:
            return np.zeros(rows.size, np.int32)
        days = (self._lists[self._dated].values // QUARTERS_A_DAY).astype(np.int32)
        return np.asarray(days[each(rows.columns[self._dated], rows.size)])

    def described(self, rows: Rows) -> LostRows:
        long = self._form.schema.modes[self._form.grid.slice_mode].name
        tags = {long: np.repeat(erasures.tags(rows.labels, self._salt), rows.lengths)}
        for at, column in enumerate(self._columns):
            if column.role == "label":
                tags[column.name] = self._tags_of(at, each(rows.columns[at], rows.size))
        own = np.repeat(prefixes(rows.labels).astype(np.uint32), rows.lengths)
        return LostRows(own, self.days(rows), self.hashes(rows), tags)

    def _tags_of(self, column: int, codes: Array) -> Array:
        known, labels = self._tags.get(column, np.empty(0, np.uint64)), self._lists[column]
        self._tags[column] = known = np.append(known, np.zeros(len(labels) - len(known), np.uint64))
        if len(new := np.unique(codes[known[codes] == 0])):
            known[new] = erasures.tags(labels.take(new), self._salt)
        return np.asarray(known[codes])
