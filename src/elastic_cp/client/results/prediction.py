"""The model's value at cells that are named by their labels."""

import math
import threading
from collections.abc import Callable, Sequence
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp import resources
from elastic_cp.client.results.factor import PART_NUMBERS, Factor
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.prediction.smoothed_model import blended, counted, smoothed_mix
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
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.input.columns.cells import BadCell
from elastic_cp.tensor.input.columns.timestamps import local_seconds, time_labels
from elastic_cp.tensor.input.formats.parquet_types import of_extension
from elastic_cp.tensor.labelling.forms import loosest
from elastic_cp.tensor.labelling.spellings import as_read, without_idle_zeros
from elastic_cp.tensor.lookup import ABSENT, Lookup, lookup_of
from elastic_cp.tensor.source import InputOptions

LARGE_BYTES = 1 << 28
_TRUTHS = (("0", "false", "False", "FALSE"), ("1", "true", "True", "TRUE"))


class RowsByLabel:
    """Keeps a mode's labels, and those row groups of its factor that have been asked about.

    A large factor is only scanned for the first question. Its rows are never kept if they would take over a
    quarter of the memory.
    """

    def __init__(self, mode: str, factor: Factor, options: InputOptions) -> None:
        self._mode, self._factor, self._options = mode, factor, options
        self._label_type, self._was_asked = factor.label_type, False
        self._lookup: Lookup | _Scan = _Scan(factor, _comparable)
        self._loose: Lookup | None = None
        self._matrix: Array | None = None
        self._filled_groups: set[int] = set()
        self._keeping = threading.Lock()

    def find(self, cells: pa.Table) -> tuple[Array, Array]:
        """Some of the factor's rows, and each cell's place among them or ABSENT."""
        with self._keeping:
            if isinstance(self._lookup, _Scan) and (self._was_asked or self._factor.nbytes <= LARGE_BYTES):
                self._lookup = lookup_of(_comparable(self._factor.labels()))
                if self._factor.nbytes <= max(LARGE_BYTES, resources.memory_bytes() // 4):
                    self._matrix = self._factor.empty_matrix()
            self._was_asked = True
        rows = self._rows_of_cells(cells)
        if self._matrix is None:
            is_known = rows != ABSENT
            wanted, rows[is_known] = np.unique(rows[is_known], return_inverse=True)
            return self._factor.rows_of(wanted), rows
        if groups := self._factor.groups_of(rows[rows != ABSENT]) - self._filled_groups:
            self._factor.fill(self._matrix, groups)
            self._filled_groups |= groups
        return self._matrix, rows

    def _rows_of_cells(self, cells: pa.Table) -> Array:
        meaning, column = of_extension(cells.field(self._mode)), cells[self._mode].combine_chunks()
        asked = plain_text(column).drop_null() if column.null_count else column
        try:
            found = self._rows(decoded(plain_text(meaning.convert(asked) if meaning else asked)))
        except pa.ArrowException as error:
            raise InputError(
                f"the labels of {self._mode!r} are of type {self._label_type}: {error}"
            ) from None
        if not column.null_count:
            return found
        rows = np.full(len(column), ABSENT)
        rows[as_numpy(column.is_valid())] = found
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
            rows = self._rows(as_hex(asked))
            return np.where(rows == ABSENT, self._rows(texts), rows)
        if pa.types.is_timestamp(asked.type) or pa.types.is_time(asked.type):
            return np.asarray(np.max([self._rows(texts) for texts in _in_every_unit(asked)], axis=0))
        if pa.types.is_floating(asked.type):
            asked = text_array([str(int(cell) if cell.is_integer() else cell) for cell in asked.to_pylist()])
        rows = self._rows_of_texts(texts := asked.cast(pa.string()))
        if len(unknown := np.flatnonzero(rows == ABSENT)):
            rows[unknown] = self._rows_of_texts(self._respelled(texts.take(as_arrow(unknown))))
        if len(unknown := np.flatnonzero(rows == ABSENT)) and not self._options.labels_as_written:
            loose = self._loose_rows(texts.take(as_arrow(unknown)))
            rows[unknown] = np.where(np.isin(loose, rows), ABSENT, loose)
        return rows

    def _loose_rows(self, texts: pa.Array) -> Array:
        """As in `factor_files.matched`."""
        if not is_text(self._label_type):
            return self._rows_of_texts(loosest(texts))
        with self._keeping:
            if self._loose is None and not isinstance(self._lookup, _Scan):
                self._loose = lookup_of(_loosely(self._factor.labels()))
        return (self._loose or _Scan(self._factor, _loosely)).rows(_loosely(texts))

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


class _Scan:
    """Finds rows as `RowLookup` does, by looking up each of the factor's labels among the asked ones."""

    def __init__(self, factor: Factor, spelled: Callable[[pa.Array], pa.Array]) -> None:
        self._factor, self._spelled = factor, spelled

    def rows(self, labels: pa.Array) -> Array:
        if not len(labels):
            return np.empty(0, np.int64)
        coded = labels.dictionary_encode()
        asked, found = lookup_of(coded.dictionary), np.full(len(coded.dictionary), ABSENT)

        def match(first_row: int, own: pa.Array) -> None:
            places = asked.rows(self._spelled(own))
            rows = np.flatnonzero(places != ABSENT)
            found[places[rows]] = first_row + rows

        self._factor.map_labels(match)
        return found.take(as_numpy(coded.indices))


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
    matrices, rows = zip(*(mode.find(cells) for mode in modes), strict=True)
    known = np.flatnonzero(np.all([of_mode != ABSENT for of_mode in rows], axis=0))
    values = np.full(cells.num_rows, np.nan)
    step = PART_NUMBERS // matrices[0].shape[1]
    for start in range(0, len(known), step):
        some = known[start : start + step]
        values[some] = value([matrix[of_mode[some]] for matrix, of_mode in zip(matrices, rows, strict=True)])
    return values


def _comparable(labels: pa.Array) -> pa.Array:
    return labels.cast(pa.int64() if pa.types.is_signed_integer(labels.type) else pa.large_string())


def _loosely(labels: pa.Array) -> pa.Array:
    return _comparable(loosest(labels))


def _in_every_unit(times: pa.Array) -> list[pa.Array]:
    """A label has as many decimals as the fitted column's unit had."""
    finest = pa.time64("ns") if pa.types.is_time(times.type) else pa.timestamp("ns", times.type.tz)
    texts = [zones.as_text(times.cast(finest, safe=False))]
    for zeros in (r"(\.\d{6})000", r"(\.\d{3})000", r"()\.000"):
        texts.append(pc.replace_substring_regex(texts[-1], zeros + r"(\D|$)", r"\1\2"))
    return [zones.as_text(times), *texts]
