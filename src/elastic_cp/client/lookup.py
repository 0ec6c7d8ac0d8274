"""Finds the factor row of a label, among tens of millions, without rebuilding a table for each question."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labels import Labels

ABSENT = -1
_MOST_GAPS_A_LABEL = 4


class RowLookup:
    """Labels are int64 or text. Several threads may ask at once."""

    def __init__(self, labels: pa.Array) -> None:
        self._labels = labels
        keys = _keys(labels)
        self._least, self._most = int(keys.min()), int(keys.max())
        self._table: Array | None = None
        if pa.types.is_integer(labels.type) and self._most - self._least < _MOST_GAPS_A_LABEL * len(keys):
            self._table = np.full(self._most - self._least + 1, ABSENT, np.int64)
            self._table[keys - self._least] = np.arange(len(keys))
        else:
            self._order = np.argsort(keys)
            self._sorted_keys = keys[self._order]

    def rows(self, labels: pa.Array) -> Array:
        """The row of each label, or ABSENT."""
        if pa.types.is_dictionary(labels.type):
            return self._search(labels.dictionary).take(as_numpy(labels.indices))
        if self._table is None:
            return self.rows(labels.dictionary_encode())
        return self._search(labels)

    def _search(self, labels: pa.Array) -> Array:
        keys = _keys(labels)
        if self._table is not None:
            inside = np.clip(keys, self._least, self._most)
            return np.where(inside == keys, self._table.take(inside - self._least), ABSENT)

        rows = np.full(len(keys), ABSENT, np.int64)
        # Sorted questions walk through the sorted keys in order, which spares the cache.
        asked = np.argsort(keys)
        places = np.searchsorted(self._sorted_keys, keys[asked])
        while len(asked):
            hit = (places < len(self._order)) & (self._sorted_keys.take(places, mode="clip") == keys[asked])
            asked, places = asked[hit], places[hit]
            candidates = self._order[places]
            same = pc.equal(self._labels.take(as_arrow(candidates)), labels.take(as_arrow(asked)))
            found = as_numpy(same)
            rows[asked[found]] = candidates[found]
            # Texts that share a hash are neighbours.
            asked, places = asked[~found], places[~found] + 1
        return rows


def _keys(labels: pa.Array) -> Array:
    if pa.types.is_integer(labels.type):
        return as_numpy(labels).astype(np.int64, copy=False)
    return Labels.from_arrow(labels).hashes()
