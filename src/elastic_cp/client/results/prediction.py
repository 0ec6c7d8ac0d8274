"""The model's value at cells that are named by their labels."""

import math
from collections.abc import Callable, Sequence
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.factor import PART_NUMBERS, Factor
from elastic_cp.client.results.lookup import ABSENT, RowLookup
from elastic_cp.client.tables import as_table
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.prediction.smoothing import blended, counted, smoothed_mix
from elastic_cp.tensor.arrays import (
    as_arrow,
    as_hex,
    as_numpy,
    decoded,
    is_bytes,
    is_text,
    plain_text,
    text_array,
)
from elastic_cp.tensor.input.columns.cells import BadCell
from elastic_cp.tensor.input.columns.timestamps import local_seconds, time_labels
from elastic_cp.tensor.input.formats.parquet_types import of_extension
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.spellings import as_read, without_idle_zeros

_TRUTHS = (("0", "false", "False", "FALSE"), ("1", "true", "True", "TRUE"))


class RowsByLabel:
    """Keeps a mode's labels, and those row groups of its factor that have been asked about."""

    def __init__(self, mode: str, factor: Factor, options: InputOptions) -> None:
        self._mode, self._factor, self._options = mode, factor, options
        labels = factor.labels()
        self._label_type, self._lookup = labels.type, RowLookup(_comparable(labels))
        self.matrix = factor.empty_matrix()
        self._filled_groups: set[int] = set()

    def find(self, cells: pa.Table) -> Array:
        """Each cell's row of `matrix`, which is then filled in, or ABSENT."""
        column = cells[self._mode]
        if column.null_count:
            raise InputError(f"the column {self._mode!r} has an empty label")
        meaning, asked = of_extension(cells.field(self._mode)), column.combine_chunks()
        asked = decoded(plain_text(meaning.convert(asked) if meaning else asked))
        try:
            rows = self._rows(asked)
        except pa.ArrowException as error:
            raise InputError(
                f"the labels of {self._mode!r} are of type {self._label_type}: {error}"
            ) from None
        if groups := self._factor.groups_of(rows[rows != ABSENT]) - self._filled_groups:
            self._factor.fill(self.matrix, groups)
            self._filled_groups |= groups
        return rows

    def _rows(self, asked: pa.Array) -> Array:
        own = self._label_type
        if pa.types.is_signed_integer(own) and pa.types.is_signed_integer(asked.type):
            return self._lookup.rows(_comparable(asked))
        if pa.types.is_date(own) and is_text(asked.type):
            return self._lookup.rows(_comparable(self._dates(as_read(asked))))
        if pa.types.is_boolean(asked.type) and not pa.types.is_boolean(own):
            found = [max(self._rows_of_texts(text_array(spellings))) for spellings in _TRUTHS]
            return np.array(found).take(as_numpy(asked))
        if not (is_text(own) or pa.types.is_integer(own)):
            return self._lookup.rows(
                _comparable((as_read(asked) if is_text(asked.type) else asked).cast(own))
            )
        if is_bytes(asked.type):
            # The fit took a column for hashes if any of its cells was not text.
            texts = text_array([cell.decode(errors="replace") for cell in asked.to_pylist()])
            rows = self._rows_of_texts(as_hex(asked))
            return np.where(rows == ABSENT, self._rows(texts), rows)
        if getattr(asked.type, "unit", None) == "s":  # The fit read it from Parquet, which has no such unit.
            is_clock = pa.types.is_time(asked.type)
            asked = asked.cast(
                pa.time32("ms") if is_clock else pa.timestamp("ms", getattr(asked.type, "tz", None))
            )
        if pa.types.is_floating(asked.type):
            asked = text_array([str(int(cell) if cell.is_integer() else cell) for cell in asked.to_pylist()])
        rows = self._rows_of_texts(texts := asked.cast(pa.string()))
        if len(unknown := np.flatnonzero(rows == ABSENT)):
            rows[unknown] = self._rows_of_texts(self._respelled(texts.take(as_arrow(unknown))))
        return rows

    def _dates(self, texts: pa.Array) -> pa.Array:
        if not len(texts) or pc.all(pc.match_substring_regex(texts, r"^\d{4}-\d\d-\d\d$")).as_py():
            return texts.cast(pa.date32())
        try:
            seconds = local_seconds(texts, "date", self._options.date_order, self._options)
        except BadCell as bad:
            raise InputError(f"the column {self._mode!r}: {bad}") from None
        return decoded(time_labels(seconds, "date"))

    def _respelled(self, texts: pa.Array) -> pa.Array:
        is_numbered = pa.types.is_integer(self._label_type)
        if is_numbered or not self._options.labels_as_written:
            texts = as_read(texts)
        return without_idle_zeros(texts) if is_numbered or self._options.strip_zeros else texts

    def _rows_of_texts(self, texts: pa.Array) -> Array:
        if not pa.types.is_signed_integer(self._label_type):
            return self._lookup.rows(_comparable(texts))
        rows = np.full(len(texts), ABSENT)
        plain = np.flatnonzero(as_numpy(pc.match_substring_regex(texts, "^-?(0|[1-9][0-9]{0,18})$")))
        numbers = texts.take(as_arrow(plain)).cast(pa.decimal128(19))
        fits = pc.and_(pc.less(numbers, Decimal(2**63)), pc.greater_equal(numbers, Decimal(-(2**63))))
        rows[plain[as_numpy(fits)]] = self._lookup.rows(numbers.filter(fits).cast(pa.int64()))
        return rows


def as_cells(cells: Any) -> pa.Table:
    try:
        return as_table(cells)
    except InputError as error:
        raise InputError(f"the cells must be a table, or a dict of equally long lists ({error})") from None


def predict(cells: pa.Table, modes: Sequence[RowsByLabel], weights: Array) -> Array:
    """NaN where a label is unknown."""
    return _at(cells, modes, lambda rows: math.prod(rows, start=weights).sum(axis=1))


def predict_smoothed(
    cells: pa.Table,
    modes: Sequence[RowsByLabel],
    weights: Array,
    slice_mode: int,
    mean_nonzero: float,
    ones: int | None,
) -> Array:
    """`ones` is the number of nonzeros, if the model is of odds."""
    parts = counted(weights, ones)
    shares = parts / parts.sum()

    def value(rows: list[Array]) -> Array:
        own = rows.pop(slice_mode)
        counts = own * weights
        model = math.prod(rows, start=smoothed_mix(counts, shares, mean_nonzero)).sum(axis=1)
        margins = math.prod((each @ shares for each in rows), start=own @ parts)
        return np.asarray(blended(counts.sum(axis=1) * model, margins))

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
