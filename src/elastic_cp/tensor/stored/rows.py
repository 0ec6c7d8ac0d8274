"""The rows of a range of hashes while they are changed: unpacked, with those of each label together."""

import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import MOST_FIELDS, call
from elastic_cp.tensor.labelling.labels import Labels, merged_labels, offsets_of
from elastic_cp.tensor.stored.columns import VALUE, Narrow, Numbers, at, looked_up, widened
from elastic_cp.tensor.stored.long_keys import or_blank
from elastic_cp.tensor.tiles.tile import Tile, fill_columns, placed_words

HASHES = 1 << 32
"""Ranges are of the hashes' upper 32 bits."""
_SPARE_PLACES = 128
"""Vectors may write so many beyond a list."""


def bounds(index: int, count: int) -> tuple[int, int]:
    """Where one of `count` equal ranges begins and ends, as `labels.ranges_of` cuts them."""
    return -(-index * HASHES // count), -(-(index + 1) * HASHES // count)


def prefixes(labels: Labels) -> Array:
    return np.asarray(labels.hashes() >> 32).view(np.int64)


def end_of(labels: Labels) -> int:
    """Of the range of their rising hashes."""
    return ends_of(labels)[1] + 1


def ends_of(labels: Labels) -> tuple[int, int]:
    """The prefixes of the first one's hash and of the last one's."""
    values, text = labels.plain_arrays()
    call("labels_hash_ends", len(labels), values, text, found := np.empty(2, np.uint64))
    return int(found[0]) >> 32, int(found[1]) >> 32


class Rows(NamedTuple):
    labels: Labels
    """Each once, in the order of their hashes."""
    lengths: Array
    """uint32: the rows of each, at least one."""
    size: int
    columns: list[Numbers]
    value_type: int
    long_keys: Labels | None = None
    """For each row its key's text, which is empty if its words hold it. None stands for all empty."""

    @staticmethod
    def union(parts: Sequence["Rows"]) -> "Rows":
        """Of one or more. A label's rows stay in the order of the parts."""
        if len(parts := [part for part in parts if part.size] or parts[:1]) == 1:
            return parts[0]
        labels, lengths, places = _merged([(part.labels, part.lengths, part.size) for part in parts])
        return _placed(parts, labels, lengths, [own.astype(np.intp) for own in places])

    @staticmethod
    def concatenate(parts: Sequence["Rows"]) -> "Rows":
        """Of one or more whose ranges follow each other."""
        if len(parts) == 1:
            return parts[0]
        places = itertools.starmap(
            slice, itertools.pairwise(itertools.accumulate((own.size for own in parts), initial=0))
        )
        labels = Labels.concatenate([part.labels for part in parts])
        return _placed(parts, labels, np.concatenate([part.lengths for part in parts]), list(places))

    @property
    def end(self) -> int:
        return end_of(self.labels)

    def between(self, low: int, high: int) -> "Rows":
        return self.of_labels(*np.searchsorted(prefixes(self.labels), (low, high)).tolist())

    def of_labels(self, first: int, end: int) -> "Rows":
        start, size = int(self.lengths[:first].sum()), int(self.lengths[first:end].sum())
        columns = [at(own, slice(start, start + size)) for own in self.columns]
        keys = self.long_keys and self.long_keys.slice(start, start + size)
        return Rows(
            self.labels.slice(first, end), self.lengths[first:end], size, columns, self.value_type, keys
        )

    def only(self, wanted: Array | int) -> "Rows":
        """Takes a truth for each row, or one for all."""
        if np.all(wanted):
            return self
        rows = np.flatnonzero(wanted)
        return self._taken(*holding(self.labels, self.lengths, rows), rows)

    def _taken(self, labels: Labels, lengths: Array, rows: Array) -> "Rows":
        keys = self.long_keys and self.long_keys.take(rows)
        return Rows(
            labels, lengths, len(rows), [at(own, rows) for own in self.columns], self.value_type, keys
        )

    def split(self, kinds: Array) -> Iterator[tuple[int, "Rows"]]:
        """By a number for each row. NumPy sorts those of up to 16 bits in linear time."""
        order = np.argsort(kinds, kind="stable")
        kinds, slices = (
            kinds[order],
            np.repeat(np.arange(len(self.lengths), dtype=np.uint32), self.lengths)[order],
        )
        starts = np.flatnonzero(
            np.concatenate([[True], (kinds[1:] != kinds[:-1]) | (slices[1:] != slices[:-1]), [True]])
        )
        labels, lengths = self.labels.take(slices[starts[:-1]]), np.diff(starts).astype(np.uint32)
        found, firsts = np.unique(kinds[starts[:-1]], return_index=True)
        for kind, (first, end) in zip(
            found.tolist(), itertools.pairwise([*firsts.tolist(), len(lengths)]), strict=True
        ):
            rows = order[starts[first] : starts[end]]
            yield kind, self._taken(labels.slice(first, end), lengths[first:end], rows)

    def equals(self, compared: Sequence[int]) -> tuple[Array, Array]:
        """The rows that equal an earlier row of their label in these columns, and for each the first such.

        Long keys are compared too.
        """
        varying = [own for index in compared if not isinstance(own := self.columns[index], int)]
        varying += [self.long_keys.encode()[1].astype(np.int64)] if self.long_keys else []
        marks = np.empty(8 * int(self.lengths.max(initial=1)), np.uint32)
        pairs, found = np.empty((self.size, 2), np.int64), np.zeros(1, np.int64)
        columns = np.array(list(map(address, varying)), np.int64), len(varying)
        room = marks, np.empty(self.size + _SPARE_PLACES, np.uint32)
        call("stored_find_equals", self.lengths, len(self.lengths), self.size, *columns, *room, pairs, found)
        return pairs[: found[0], 0], pairs[: found[0], 1]


class PackedRows(NamedTuple):
    """New rows in the order of `Rows`, each still packed into words."""

    labels: Labels
    lengths: Array
    ranges: Array
    words: Array
    fields: Sequence[int | None]
    """The field of each column. One without a field is 0."""
    long_keys: Labels | None

    @staticmethod
    def of_tiles(tiles: Sequence[Tile], fields: Sequence[int | None]) -> "PackedRows":
        if len(tiles) == 1 and (tile := tiles[0]).is_ordered:
            labels, lengths = tile.labels, tile.lengths
            return PackedRows(labels, lengths, *placed_words(tiles, [None]), fields, tile.long_keys)
        labels, lengths, places = _merged([(tile.labels, tile.lengths, tile.rows) for tile in tiles])
        keys = _placed_keys([(tile.long_keys, tile.rows) for tile in tiles], places)
        return PackedRows(labels, lengths, *placed_words(tiles, places), fields, keys)

    @property
    def size(self) -> int:
        return len(self.words)

    @property
    def value_type(self) -> int:
        return int(self.ranges[1])

    def of_labels(self, first: int, end: int) -> "PackedRows":
        """It must have no long keys."""
        if end - first == len(self.labels):
            return self
        start, lengths = int(self.lengths[:first].sum()), self.lengths[first:end]
        words = self.words[start : start + int(lengths.sum())]
        return self._replace(labels=self.labels.slice(first, end), lengths=lengths, words=words)

    def column(self, index: int) -> Numbers:
        return self._columns([self.fields[index]], None)[0]

    def narrow(self, index: int) -> Narrow | None:
        """A column where it lies, if it varies within 32 bits."""
        if (field := self.fields[index]) is None:
            return None
        word, shift, mask, base = _places(self.ranges.tobytes())[field]
        return Narrow(self.words[:, word], shift, mask, base) if 0 < mask < 1 << 32 else None

    def may_have(self, column: int, least: int, greatest: int) -> bool:
        field = self.fields[column]
        first, last = (0, 0) if field is None else self.ranges[2 + 2 * field :][:2].tolist()
        return first <= greatest and least <= last

    def mark(self, column: int, table: Array, are_marked: Array) -> None:
        """Those rows whose codes are marked in the table."""
        if (own := self.narrow(column)) is None:
            are_marked |= np.asarray(looked_up(table, self.column(column)), np.bool_)
        elif table[own.base : own.base + own.mask + 1].any():
            own.mark(table, are_marked)

    def without(self, rows: Array) -> "PackedRows":
        """Removes some rising rows in place. It must have no long keys."""
        if not len(rows):
            return self
        call("stored_remove", self.words, *self.words.shape, rows, len(rows))
        labels, lengths = _with_rows(self.labels, self.lengths - _held_of(self.lengths, rows))
        return self._replace(labels=labels, lengths=lengths, words=self.words[: self.size - len(rows)])

    def unpacked(self, rows: Array | None = None) -> Rows:
        """Some rising rows, or all."""
        if rows is not None and not len(rows):
            return Rows(self.labels.slice(0, 0), self.lengths[:0], 0, [0] * len(self.fields), self.value_type)
        numbers, value_type = self._columns(self.fields, rows), self.value_type
        if rows is None:
            return Rows(self.labels, self.lengths, self.size, numbers, value_type, self.long_keys)
        keys = self.long_keys and self.long_keys.take(rows)
        return Rows(*holding(self.labels, self.lengths, rows), len(rows), numbers, value_type, keys)

    def mark_equals(self, compared: Sequence[int], are_marked: Array) -> None:
        """Those that `Rows.equals` would give, and a few that only share a hash."""
        fields = sum(1 << field for index in compared if (field := self.fields[index]) is not None)
        rows, room = (
            (self.words, self.size, self.lengths, len(self.lengths)),
            np.empty(self.size + _SPARE_PLACES, np.uint32),
        )
        call("stored_mark_equals", self.ranges, *rows, fields, room, are_marked)

    def _columns(self, fields: Sequence[int | None], rows: Array | None) -> list[Numbers]:
        ends, count = self.ranges[2:].reshape(-1, 2).tolist(), self.size if rows is None else len(rows)
        varying = (field for field in fields if field is not None and ends[field][0] != ends[field][1])
        if columns := {field: np.empty(count, np.int64) for field in varying}:
            fill_columns(self.ranges, self.words, rows, columns)
        return [0 if field is None else columns.get(field, ends[field][0]) for field in fields]


@functools.lru_cache(maxsize=4)
def _places(ranges: bytes) -> list[list[int]]:
    call("stored_places", np.frombuffer(ranges, np.int64), places := np.zeros((MOST_FIELDS, 4), np.int64))
    return list(places.tolist())


def holding(labels: Labels, lengths: Array, rows: Array) -> tuple[Labels, Array]:
    """The labels that have some of these rising rows, and how many each has."""
    return _with_rows(labels, _held_of(lengths, rows))


def _held_of(lengths: Array, rows: Array) -> Array:
    rows = rows.astype(np.int64, copy=False)
    call("stored_holding", lengths, len(lengths), rows, len(rows), held := np.empty(len(lengths), np.uint32))
    return held


def _with_rows(labels: Labels, own: Array) -> tuple[Labels, Array]:
    return (labels, own) if own.all() else (labels.take(np.flatnonzero(own)), own[own > 0])


def _placed(parts: Sequence[Rows], labels: Labels, lengths: Array, places: Sequence[Array | slice]) -> Rows:
    size, value_type = sum(part.size for part in parts), max(part.value_type for part in parts)

    def column(index: int) -> Numbers:
        given = [
            widened(part.columns[index], part.value_type, value_type)
            if index == VALUE
            else part.columns[index]
            for part in parts
        ]
        if all(isinstance(own, int) for own in given) and len(set(given)) == 1:
            return given[0]
        numbers = np.empty(size, np.int64)
        for own, where in zip(given, places, strict=True):
            numbers[where] = own
        return numbers

    keys = _placed_keys([(part.long_keys, part.size) for part in parts], places)
    return Rows(labels, lengths, size, list(map(column, range(len(parts[0].columns)))), value_type, keys)


def _placed_keys(
    parts: Sequence[tuple[Labels | None, int]], places: Sequence[Array | slice]
) -> Labels | None:
    """Takes each part's long keys with its number of rows."""
    if not any(keys for keys, _ in parts):
        return None
    joined, end = Labels.concatenate(list(itertools.starmap(or_blank, parts))), 0
    order = np.empty(len(joined), np.int64)
    for (_, size), where in zip(parts, places, strict=True):
        order[where] = np.arange(end, end := end + size)
    return joined.take(order)


def _merged(parts: Sequence[tuple[Labels, Array, int]]) -> tuple[Labels, Array, list[Array]]:
    """The labels of all parts, the rows of each, and where each part's rows go."""
    labels, slices = merged_labels([own for own, _, _ in parts])
    lengths = np.bincount(slices, np.concatenate([own for _, own, _ in parts])).astype(np.uint32)
    free, places, start = offsets_of(lengths).astype(np.uint32), [], 0
    for _, own, size in parts:
        room = np.empty(size + _SPARE_PLACES, np.uint32)
        call("stored_place", slices[start : (start := start + len(own))], own, len(own), size, free, room)
        places.append(room[:size])
    return labels, lengths, places
