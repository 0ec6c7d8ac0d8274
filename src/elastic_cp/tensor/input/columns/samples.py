"""Looking at some of a column's cells, to learn what it holds."""

from collections.abc import Iterator
from contextlib import suppress
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, is_text
from elastic_cp.tensor.input.columns.cells import missing_cells
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.labelling.spellings import as_read, without_idle_zeros
from elastic_cp.tensor.source import Digits, InputOptions, Unrepeated

REPEAT_SHARE = 0.05
"""A column is nearly unique if fewer of its rows than this repeat a label."""
ROWS_COMPARED = 20_000
_ROWS_TO_CONFIRM = 2_000_000
_WITNESSES = 32
_DIGITS_KEPT = 64
CELLS_MATCHED = 1000


def first_rows(table: Table, names: list[str]) -> dict[str, pa.Array] | None:
    """Of files that were joined, all rows, since each has first rows of its own."""
    for piece in range(table.pieces):
        for chunk in table.chunks(piece, names, small=table.stored.files == 1):
            if len(chunk.columns[names[0]]):
                return {name: decoded(column) for name, column in chunk.columns.items()}
    return None


def spread_pieces(table: Table) -> list[tuple[int, float]]:
    """Pieces from all over the file, each with the number of its rows that is worth a look."""
    pieces = range(0, table.pieces, max(1, table.pieces // 16))
    return [(piece, _ROWS_TO_CONFIRM / len(pieces)) for piece in pieces]


def spread_rows(table: Table, column: str) -> Iterator[pa.Array]:
    """A bounded number of cells from all over the file, since sorted files start unlike they go on."""
    for piece, wanted in spread_pieces(table):
        for chunk in table.chunks(piece, [column], small=True):
            yield decoded(chunk.columns[column])
            if (wanted := wanted - len(chunk.columns[column])) <= 0:
                break


def thinned(cells: pa.Array) -> pa.Array:
    """Up to a hundred, at uneven steps, since a log's rows may come at even ones."""
    rows = np.arange(len(cells)) if len(cells) <= 100 else np.arange(100) ** 3 % len(cells)
    return cells.take(as_arrow(rows))


def filled(cells: pa.Array, options: InputOptions) -> pa.Array:
    empty = missing_cells(cells, options, nan_is_empty=True)
    return cells if empty is None else cells.filter(as_arrow(~empty))


def all_match(texts: pa.Array, pattern: str) -> bool:
    """Whether there are cells, and the first ones match."""
    matched = pc.match_substring_regex(texts[:CELLS_MATCHED], f"^({pattern})$")
    return bool(pc.all(matched).as_py())


def holds_fractions(texts: pa.Array) -> bool:
    numbers = all_match(texts, r"[-+]?[0-9]*[.,]?[0-9]+([eE][-+]?[0-9]+)?")
    return numbers and not all_match(texts, r"[-+]?[0-9]+([.,]0+|([.,][0-9]+)?[eE]\+?[0-9]+)?")


def holds_integers(cells: pa.Array) -> bool:
    if is_text(cells.type):
        return all_match(cells, r"[0-9]+(\.0+)?")
    return bool(pa.types.is_integer(cells.type) or pa.types.is_floating(cells.type))


def codes(cells: pa.Array) -> np.ndarray:
    """Equal numbers, from 0, for those of the first cells that are equal or that cannot be compared."""
    cells = cells[:ROWS_COMPARED]
    with suppress(pa.ArrowNotImplementedError):
        return as_numpy(cells.dictionary_encode(null_encoding="encode").indices).astype(np.int64)
    return np.zeros(len(cells), np.int64)


def paired(one: np.ndarray, other: np.ndarray) -> np.ndarray:
    """The codes of two columns together."""
    return codes(as_arrow(one * ROWS_COMPARED + other))


def repeats(columns: list[pa.Array]) -> bool:
    """Whether two of the first rows are equal."""
    rows = reduce(paired, map(codes, columns))
    return bool(rows.max() + 1 < len(rows))


def spelled(cells: pa.Array) -> pa.Array:
    """The distinct labels as the reader will have them, if they are text or whole numbers."""
    if pa.types.is_floating(cells.type):
        with suppress(pa.ArrowInvalid):
            return pc.unique(cells.cast(pa.float64()).cast(pa.int64()))
    if is_text(cells.type) or pa.types.is_decimal(cells.type):
        try:
            return as_read(pc.unique(cells).cast(pa.string()))
        except pa.ArrowInvalid:  # One is not UTF-8, and the reader will name its row.
            return cells[:0]
    return cells


def counts_rows(cells: pa.Array, files: int) -> bool:
    """Whether the cells go up by one, from 0 or 1 in each of so many files."""
    if not holds_integers(cells) or len(cells) < 2 * files:
        return False
    with suppress(pa.ArrowInvalid):
        numbers = as_numpy(cells.cast(pa.float64()))
        starts = numbers[np.append(True, np.diff(numbers) != 1)]
        return len(starts) <= files and bool(np.isin(starts, (0, 1)).all())
    return False


def is_constant(table: Table, column: str, sample: pa.Array) -> bool:
    if len(label := pc.unique(sample)) > 1:
        return False
    return len(sample) >= table.rows or all(
        pc.unique(cells).equals(label) for cells in spread_rows(table, column)
    )


def keeps_zeros_apart(table: Table, column: str, sample: pa.Array) -> bool:
    """Whether a file that is sorted by a column of few labels has both `07` and `7`, which no batch shows."""
    if (
        not is_text(sample.type)
        or len(sample) >= table.rows
        or len(pc.unique(sample[:CELLS_MATCHED])) > _DIGITS_KEPT
        or len(labels := pc.unique(sample)) > _DIGITS_KEPT
    ):
        return False
    changes = pc.sum(pc.not_equal(sample[1:], sample[:-1])).as_py() or 0
    if changes >= len(labels) or not pc.any(pc.match_substring_regex(labels, "^0[0-9]+$")).as_py():
        return False
    labels = pc.unique(pa.concat_arrays([labels, *map(pc.unique, spread_rows(table, column))]))
    labels = labels.cast(pa.string()).drop_null()
    return len(pc.unique(without_idle_zeros(labels))) < len(labels)


def digits_of(cells: pa.Array, *, are_all: bool) -> Digits | None:
    """`are_all` says whether these are all of the column's cells."""

    def smallest(labels: pa.Array) -> tuple[str, ...]:
        return tuple(map(str, labels.take(pc.bottom_k_unstable(labels, _DIGITS_KEPT)).to_pylist()))

    if not (pa.types.is_integer(cells.type) or is_text(cells.type)) or not len(cells):
        return None
    plain = padded = pc.unique(cells.filter(pc.ascii_is_decimal(cells)) if is_text(cells.type) else cells)
    if is_text(cells.type):
        padded = plain.filter(pc.match_substring_regex(plain, "^0[0-9]+$"))
        plain = plain.filter(pc.match_substring_regex(plain, "^(0|[1-9][0-9]{0,17})$")).cast(pa.int64())
    else:
        padded = padded[:0]
    kept = [smallest(each) if len(each) else () for each in (padded, plain)]
    return Digits(kept[0], kept[1], are_all and max(len(padded), len(plain)) <= _DIGITS_KEPT)


def unrepeated(table: Table, column: str, sample: pa.Array) -> Unrepeated | None:
    def distinct_if_rare(cells: pa.Array) -> pa.Array | None:
        # Both rows of a repeat must fall in the sample, so its share of repeats shrinks with its size.
        distinct = pc.unique(cells)
        share = (1 - len(distinct) / len(cells)) * max(1, table.rows / len(cells))
        return distinct if share < REPEAT_SHARE else None

    if distinct_if_rare(sample) is None:
        return None
    distinct = distinct_if_rare(pa.concat_arrays(list(spread_rows(table, column))))
    if distinct is None:
        return None
    smallest = distinct.take(pc.bottom_k_unstable(distinct, _WITNESSES))
    return Unrepeated(rows=table.rows, smallest=tuple(map(str, smallest.to_pylist())))
