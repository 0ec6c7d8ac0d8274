"""Finds the factor row of a label, among tens of millions, without rebuilding a table for each question."""

import numpy as np
import pyarrow as pa

from elastic_cp import libraries
from elastic_cp.errors import IS_ONLY_THE_CLIENT
from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.factor_files import matched
from elastic_cp.tensor.labelling.labels import Labels

ABSENT = -1
_MOST_PLACES_A_LABEL = 3
"""A table with a place for every integer in the labels' range is then no larger than a hash table."""
_LEAST_SLOTS = 1 << 16
"""A short mode's table is nearly empty, so that the first slot tried is almost always the right one."""


class RowLookup:
    """Labels are integers or text. Several threads may ask at once."""

    def __init__(self, labels: pa.Array) -> None:
        self._known = _NativeLabels(labels)
        integers = self._known.integers
        self._least = None if integers is None else _least_if_dense(integers)
        if integers is None or self._least is None:
            self._table: Array = np.zeros((_LEAST_SLOTS + len(labels) * 3 // 2, 2), np.int64)
            self._call("fill_slots", self._known.struct)
        else:
            self._table = np.zeros(int(integers.max()) - self._least + 1, np.int64)
            self._table[integers - self._least] = np.arange(1, len(labels) + 1)

    def rows(self, labels: pa.Array) -> Array:
        """The row of each label, or ABSENT."""
        if pa.types.is_dictionary(labels.type):
            return self.rows(labels.dictionary).take(as_numpy(labels.indices))
        asked, rows = _NativeLabels(labels), np.empty(len(labels), np.int64)
        if (asked.integers is None) != (self._known.integers is None):
            raise TypeError("integers and texts cannot be compared")
        if self._least is None:
            self._call("find_rows", self._known.struct, asked.struct, rows)
        else:
            self._call("find_dense_rows", self._least, asked.struct, rows)
        return rows

    def _call(self, name: str, *arguments: object) -> None:
        library = libraries.load("tensor", "matching")
        libraries.call(library, name, self._table, len(self._table), *arguments)


class _PortableLookup:
    """It numbers all the labels again for each question."""

    def __init__(self, labels: pa.Array) -> None:
        self._known = Labels.from_arrow(labels)

    def rows(self, labels: pa.Array) -> Array:
        return Labels.from_arrow(labels).positions_in(self._known)


Lookup = RowLookup | _PortableLookup


def lookup_of(labels: pa.Array) -> Lookup:
    return _PortableLookup(labels) if IS_ONLY_THE_CLIENT else RowLookup(labels)


def rows_among(labels: pa.Array, known: pa.Array) -> Array:
    """For labels of another week, which may be spelled otherwise: each one's row, or ABSENT."""
    return matched(*(Labels.from_arrow(each.cast(pa.large_string())) for each in (labels, known)))


def _least_if_dense(integers: Array) -> int | None:
    least = int(integers.min())
    return least if int(integers.max()) - least < _MOST_PLACES_A_LABEL * len(integers) else None


class _NativeLabels:
    """`Labels` of native/matching/lookup.c, with the arrays that it points to."""

    def __init__(self, array: pa.Array) -> None:
        labels = Labels.from_arrow(array)
        self.integers = plain(labels.values) if labels.text is None else None
        texts = (None, None) if labels.text is None else (labels.values, labels.text)
        self._arrays = (labels.hashes() if self.integers is None else self.integers, *texts)
        self.struct = np.array([len(labels), *map(address, self._arrays)], np.uint64)
