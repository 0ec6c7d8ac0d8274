"""The model's value at cells that are named by their labels."""

import math
from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.client.results.factor import PART_NUMBERS, Factor
from elastic_cp.client.results.lookup import ABSENT, RowLookup
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.prediction.smoothing import blended, smoothed_mix
from elastic_cp.tensor.arrays import as_arrow, decoded, is_text, plain_text
from elastic_cp.tensor.spellings import as_read


class RowsByLabel:
    """Keeps a mode's labels, and those row groups of its factor that have been asked about."""

    def __init__(self, mode: str, factor: Factor) -> None:
        self._mode, self._factor = mode, factor
        labels = factor.labels()
        self._label_type, self._lookup = labels.type, RowLookup(_comparable(labels))
        self.matrix = factor.empty_matrix()
        self._filled_groups: set[int] = set()

    def find(self, cells: pa.Table) -> Array:
        """Each cell's row of `matrix`, which is then filled in, or ABSENT."""
        column = cells[self._mode]
        if column.null_count:
            raise InputError(f"the column {self._mode!r} has an empty label")
        asked = decoded(plain_text(column.combine_chunks()))
        if is_text(asked.type) and not is_text(self._label_type):
            asked = as_read(asked)
        try:
            labels = asked.cast(self._label_type)
        except pa.ArrowException as error:
            raise InputError(
                f"the labels of {self._mode!r} are of type {self._label_type}: {error}"
            ) from None
        rows = self._lookup.rows(_comparable(labels))
        if is_text(labels.type) and len(unknown := np.flatnonzero(rows == ABSENT)):
            respelled = as_read(plain_text(labels.take(as_arrow(unknown))))
            rows[unknown] = self._lookup.rows(_comparable(respelled))
        if groups := self._factor.groups_of(rows[rows != ABSENT]) - self._filled_groups:
            self._factor.fill(self.matrix, groups)
            self._filled_groups |= groups
        return rows


def predict(cells: pa.Table, modes: Sequence[RowsByLabel], weights: Array) -> Array:
    """NaN where a label is unknown."""
    return _at(cells, modes, lambda rows: math.prod(rows, start=weights).sum(axis=1))


def predict_smoothed(
    cells: pa.Table, modes: Sequence[RowsByLabel], weights: Array, slice_mode: int, mean_nonzero: float
) -> Array:
    shares = weights / weights.sum()

    def value(rows: list[Array]) -> Array:
        counts = rows.pop(slice_mode) * weights
        model = math.prod(rows, start=smoothed_mix(counts, shares, mean_nonzero)).sum(axis=1)
        return np.asarray(counts.sum(axis=1) * blended(model, math.prod(each @ shares for each in rows)))

    return _at(cells, modes, value)


def _at(cells: pa.Table, modes: Sequence[RowsByLabel], value: Callable[[list[Array]], Array]) -> Array:
    """`value` takes each mode's rows for some cells."""
    rows = [mode.find(cells) for mode in modes]
    known = np.flatnonzero(np.all([of_mode != ABSENT for of_mode in rows], axis=0))
    values = np.full(cells.num_rows, np.nan)
    step = PART_NUMBERS // modes[0].matrix.shape[1]
    for start in range(0, len(known), step):
        some = known[start : start + step]
        values[some] = value([mode.matrix[of_mode[some]] for mode, of_mode in zip(modes, rows, strict=True)])
    return values


def _comparable(labels: pa.Array) -> pa.Array:
    return labels.cast(pa.int64() if pa.types.is_signed_integer(labels.type) else pa.large_string())
