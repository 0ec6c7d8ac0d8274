"""Factor rows with their labels, as a result folder holds them and as a warm start reads them."""

from collections.abc import Callable, Iterable
from urllib.parse import quote

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.sparse_rows import SparseRows
from elastic_cp.tensor.arrays import as_numpy, sorted_distinct
from elastic_cp.tensor.days.calendar import (
    DAYS_A_WEEK,
    UNREAD_DATES,
    Rescaling,
    are_months,
    days_of,
    hours_of,
    rescaled,
    weekdays_of,
)
from elastic_cp.tensor.labelling.forms import loosest
from elastic_cp.tensor.labelling.labels import Labels

LABEL = "label"
GROUP_ROWS = 1 << 17
TILE_ROWS = 1 << 10
"""Rows that are turned into columns at once, so that they stay in the cache."""


class EarlierRows(msgspec.Struct, frozen=True):
    """One mode of an earlier result."""

    labels: Labels
    rows: np.ndarray
    is_sample: bool = False
    """Whether these are a long mode's, which are sent to number the components. No result keeps them."""
    first_piece: int = 0
    piece_rows: int = 0
    """Unless it is 0, `rows` is empty, and they are in pieces of so many (`earlier_pieces.py`)."""


def matched(labels: Labels, known: Labels) -> Array:
    """The one rule for the labels of another week: each one's position among the known, or -1.

    A label also matches under another type or spelling, unless the known one has an exact match already. So
    `labels` must be all of a mode's, unless none `is_respelled`.
    """
    return _one_each(*_candidates(labels, known))


def _one_each(exact: Array, loose: Array) -> Array:
    return np.where((loose < 0) | np.isin(loose, exact), exact, loose)


def possible_matches(labels: Labels, known: Labels) -> Array:
    """The rising positions of the known labels that any of these has, however it is spelled."""
    positions = sorted_distinct(np.concatenate(_candidates(labels, known)))
    return np.asarray(positions[positions >= 0], np.int64)


def is_respelled(labels: Labels, known: Labels) -> bool:
    """Whether some label is known only under another spelling."""
    return bool((_candidates(labels, known)[1] >= 0).any())


def _candidates(labels: Labels, known: Labels) -> tuple[Array, Array]:
    """Each label's position as it is spelled, and for those that have none, under another spelling."""
    if (labels.text is None) != (known.text is None):
        labels, known = (
            Labels.from_arrow(each.to_arrow().cast(pa.large_string())) for each in (labels, known)
        )
    exact, loose = labels.positions_in(known), np.full(len(labels), -1)
    if len(new := np.flatnonzero(exact < 0)) and labels.text is not None:
        keys, known_keys = (Labels.from_arrow(loosest(each.to_arrow())) for each in (labels.take(new), known))
        loose[new] = keys.positions_in(known_keys)
    return exact, loose


def require_a_match(mode: str, labels: pa.Array, positions: Array) -> None:
    """Dates are all new in another week. For any other mode, that is a sign of other codes."""
    if len(positions) and positions.max() < 0 and mode != UNREAD_DATES and days_of(labels) is None:
        raise InputError(
            f"no label of {mode!r} in the input is in the earlier result; if the labels have been renamed, "
            "rename them back, or fit the input afresh"
        )


def earlier_rows(
    earlier: dict[str, EarlierRows], mode: str, labels: Labels, rank: int, each_alone: bool = False
) -> Array:
    """With a row of NaN for each new label, but for a date, which is like the earlier ones of its weekday.

    Two labels may share a row, so that each is treated as it would be alone. Unless `each_alone`, `07` beside
    `7` is new: a fit has a row for either, and should not start them as one.
    """
    rows = np.full((len(labels), rank), np.nan, np.float32)
    if known := earlier.get(mode):
        exact, loose = _candidates(labels, known.labels)
        positions = np.maximum(exact, loose) if each_alone else _one_each(exact, loose)
        if len(second := np.flatnonzero((positions < 0) & (loose >= 0))):
            is_number = as_numpy(pc.ascii_is_decimal(labels.take(second).to_arrow()))
            positions[second[~is_number]] = loose[second[~is_number]]
        if (positions < 0).any() and (dates := _days_of_both(labels, known)):
            means, weekdays = _weekday_means(known, *dates), weekdays_of(dates[0])
            rows[:] = np.where(np.isin(weekdays, weekdays_of(dates[1]))[:, None], means[weekdays], np.nan)
        rows[positions >= 0] = known.rows[positions[positions >= 0]]
    return rows


def rows_of_like_days(earlier: EarlierRows, weights: Array, labels: Labels, margins: Array) -> Array | None:
    """The earlier patterns, laid over new dates. None unless both have dates.

    A date takes the row of the earlier one that lies whole weeks before it, or else the mean of its weekday.
    The weeks are none, or those between the periods' beginnings: whichever suits the dates' counts better.
    """
    if (dates := _days_of_both(labels, earlier)) is None:
        return None
    (days, old_days), means = dates, _weekday_means(earlier, *dates)

    def laid(weeks: int) -> Array:
        rows = Labels(days - weeks * DAYS_A_WEEK).positions_in(Labels(old_days))
        found = np.where(rows[:, None] >= 0, earlier.rows[rows], means[weekdays_of(days)])
        sums = found.sum(axis=0)  # A pattern of days that the input lacks stays below 1.
        return np.asarray(found / np.maximum(sums, max(sums @ weights / weights.sum(), 1e-30)), np.float32)

    between = round((days.min() - old_days.min()) / DAYS_A_WEEK)
    return max(map(laid, (between, 0)), key=lambda rows: np.sqrt(rows @ weights * margins).sum())


def rescaled_rows(earlier: EarlierRows, labels: Labels, rescaling: Rescaling) -> Array | None:
    """The earlier patterns under another calendar, for weekdays or the hours of the week."""
    if (hours := hours_of(earlier.labels.to_arrow(), rescaling.time)) is None:
        return None
    rows = rescaled(earlier.rows, hours, np.array(rescaling.ratios))
    return earlier_rows({"": EarlierRows(earlier.labels, rows)}, "", labels, rows.shape[1])


def _days_of_both(labels: Labels, earlier: EarlierRows) -> tuple[Array, Array] | None:
    days = days_of(labels.to_arrow())
    old_days = None if days is None else days_of(earlier.labels.to_arrow())
    return None if days is None or old_days is None else (days, old_days)


def _weekday_means(earlier: EarlierRows, days: Array, old_days: Array) -> Array:
    """A month is like any other."""
    is_on = (weekdays_of(old_days) == np.arange(DAYS_A_WEEK)[:, None]) | are_months([*days, *old_days])
    return np.asarray(is_on @ earlier.rows / np.maximum(is_on.sum(axis=1, keepdims=True), 1))


def mode_folder(name: str) -> str:
    """A mode's folder within a result. Only characters that a file system would misread are escaped."""
    escaped = "".join(quote(char, safe="") if char in "/\\%\0" else char for char in name)
    return f"factors/{escaped.replace('.', '%2E') if escaped in ('.', '..') else escaped}"


def render(
    labels: Labels,
    label_type: str,
    rows: Array | SparseRows,
    scales: Array,
    order: tuple[int, ...],
    regroup: bool = False,
    show: Callable[[Array], None] = lambda columns: None,
    patterns: Array | None = None,
) -> bytes:
    """A Parquet file whose column `c<i>` is component `order[i]` of the rows, times its scale.

    `regroup` puts rows with the same zeros together, which makes a sparse factor's file smaller. Where
    `patterns` are given, those stand for the rows' own. `show` is given each row group's scaled columns.
    """
    names = [f"c{i}" for i in range(len(order))]
    schema = pa.schema(
        [pa.field(LABEL, pa.type_for_alias(label_type), nullable=False)]
        + [pa.field(name, pa.float32(), nullable=False) for name in names]
    )
    kind = schema.field(LABEL).type
    ascends = regroup and labels.text is None and pa.types.is_integer(kind)
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        schema,
        compression="zstd",
        use_dictionary=False,
        write_statistics=False,
        max_rows_per_page=GROUP_ROWS,
        column_encoding={LABEL: "DELTA_BINARY_PACKED"} if ascends else None,
    ) as out:
        starts = range(0, len(rows), GROUP_ROWS)
        groups: Iterable[Array | SparseRows] = (
            rows.runs(GROUP_ROWS) if isinstance(rows, SparseRows) else np.split(rows, starts[1:])
        )
        for start, own_rows in zip(starts, groups, strict=False):
            own_labels = labels.slice(start, stop := start + len(own_rows))
            places = np.arange(stop - start)
            if regroup:
                places = _by_zeros(
                    own_labels, _patterns(own_rows) if patterns is None else patterns[start:stop]
                )
            show(columns := _scaled_columns(own_rows, places, scales))
            arrays = [own_labels.take(places).to_arrow().cast(kind)]
            for component in order:
                buffer = pa.py_buffer(columns[component])
                arrays.append(pa.Array.from_buffers(pa.float32(), stop - start, [None, buffer]))
            out.write_batch(pa.RecordBatch.from_arrays(arrays, schema=schema))
    return bytes(sink.getvalue())


def label_chunks(file: bytes) -> list[slice]:
    """Where each row group's labels lie."""
    footer = pq.read_metadata(pa.BufferReader(file))
    chunks = (footer.row_group(number).column(0) for number in range(footer.num_row_groups))
    return [slice(own.data_page_offset, own.data_page_offset + own.total_compressed_size) for own in chunks]


def _patterns(rows: Array | SparseRows) -> Array:
    return (
        rows.patterns if isinstance(rows, SparseRows) else np.packbits(rows != 0, axis=1, bitorder="little")
    )


def _by_zeros(labels: Labels, patterns: Array) -> Array:
    """An order in which each column's zeros come in long runs, and integer labels rise within a run."""
    start = np.argsort(labels.values) if labels.text is None else np.arange(len(patterns))
    return start[np.lexsort(patterns.take(start, axis=0).view(np.uint8).T[::-1])]


def _scaled_columns(rows: Array | SparseRows, places: Array, scales: Array) -> Array:
    if isinstance(rows, SparseRows):
        return rows.scaled_columns(places, scales)
    columns = np.empty(rows.shape[::-1], np.float32)
    for start in range(0, len(rows), TILE_ROWS):
        tile = rows.take(places[start : start + TILE_ROWS], axis=0)
        columns[:, start : start + TILE_ROWS] = (tile * scales).T
    return columns
