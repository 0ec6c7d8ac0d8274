"""What a dataset keeps of each row, as columns of numbers, and how one is packed."""

from collections.abc import Sequence
from typing import Literal, NamedTuple, TypeAlias

import msgspec
import numpy as np

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import PADDING_BYTES, call
from elastic_cp.tensor.empty_cells import bit_of
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.row_format import NO_TEXTS, Coding, RowFormat
from elastic_cp.tensor.source import Schema

Numbers: TypeAlias = Array | int
"""int64, one for each row; or one for all."""

VALUE, VOID, FILE = range(3)
"""The first columns. `empty_cells` has the bits of the second, which is 0 for a complete row that counts."""
QUARTERS_A_DAY = 96
_ROW_FIELD = 3
_MOST_PACKED_BITS = 56


class Column(msgspec.Struct, frozen=True, array_like=True):
    role: Literal["value", "void", "file", "label", "quarter", "second", "key", "order"]
    coding: Coding = Coding.PLAIN
    """If it `has_list`, the numbers are places in a list of such labels."""
    name: str = ""
    """Of the dataset's column that it is a part of."""

    @property
    def has_long_keys(self) -> bool:
        """Its numbers are 0, and the rows have the texts."""
        return self.role == "key" and self.coding == Coding.TEXTS

    @property
    def has_list(self) -> bool:
        return self.coding != Coding.PLAIN and not self.has_long_keys

    def no_labels(self) -> Labels:
        return NO_TEXTS if self.coding == Coding.TEXTS else Labels(np.empty(0, np.int64))


class Holding(msgspec.Struct, frozen=True):
    """What a reader must know of a dataset."""

    name: str
    schema: Schema
    long_mode: int
    day_starts_s: int


def week_of(day: Numbers) -> Numbers:
    return (day + 3) // 7  # 1970 began on a Thursday.


def sunday_of(week: Numbers) -> int:
    return 7 * int(week) + 3


def stored_form(schema: Schema, long_mode: int, ranges: int = 1, pieces: int = 0, rows: int = 0) -> RowFormat:
    """In which an add's rows travel."""
    return RowFormat.for_rows(schema, range_grid(len(schema.modes), long_mode, ranges), pieces, rows)


def range_grid(modes: int, long_mode: int, ranges: int) -> Grid:
    return Grid(tuple(ranges if at == long_mode else 1 for at in range(modes)), long_mode, in_hash_order=True)


def columns_of(form: RowFormat) -> tuple[Column, ...]:
    columns = [Column("value", name=form.schema.value or ""), Column("void"), Column("file")]
    for field in form.body[_ROW_FIELD + 1 :]:
        name = "" if field.mode is None else form.schema.modes[field.mode].name
        columns.append(msgspec.convert((field.role, field.coding, name), Column))
    return tuple(columns)


def fields_of(form: RowFormat) -> list[int]:
    """The field of the body that each column comes from, and last the one that numbers a piece's rows."""
    return [*range(_ROW_FIELD), *range(_ROW_FIELD + 1, len(form.body)), _ROW_FIELD]


def undated_bit(schema: Schema) -> int:
    """In the column `VOID`: the row has no date."""
    return bit_of(schema.modes.index(schema.dated_mode)) if schema.dated_mode else 0


def range_of(numbers: Numbers) -> tuple[int, int]:
    if isinstance(numbers, int):
        return numbers, numbers
    call("stored_range", numbers, len(numbers), found := np.empty(2, np.int64))
    return int(found[0]), int(found[1])


def bits_for(least: int, greatest: int) -> int:
    return bits if (bits := (greatest - least).bit_length()) <= _MOST_PACKED_BITS else 64


def pack(numbers: Numbers) -> tuple[Array, int, int]:
    """With the least and the greatest. Equal numbers take no bytes."""
    least, greatest = range_of(numbers)
    if isinstance(numbers, int) or least == greatest:
        return np.empty(0, np.uint8), least, greatest
    packed = _room_for(len(numbers), bits := bits_for(least, greatest))
    call("stored_pack", numbers, len(numbers), least, bits, packed)
    return packed, least, greatest


class Narrow(NamedTuple):
    """A field of up to 32 bits in rows of words."""

    words: Array
    """One for each row, which need not be neighbours."""
    shift: int = 0
    mask: int = (1 << 32) - 1
    base: int = 0

    def mark(self, table: Array, are_marked: Array) -> None:
        """Those rows whose numbers are marked in the table. Both have truths."""
        call("stored_mark_listed", np.array(self.described(), np.int64), len(self.words), table, are_marked)

    def described(self) -> tuple[int, ...]:
        return address(self.words), self.words.strides[0] // 8, *self[1:]


class NarrowColumn(NamedTuple):
    field: Narrow
    table: Array | None = None
    """int32: its entries are packed instead of the numbers. One of -1 takes the next that is not `used`."""
    used: Array | None = None
    tally: Array | None = None
    """int64: it gains the rows of each number."""


def pack_narrow(columns: Sequence[NarrowColumn]) -> list[tuple[Array, int, int]]:
    """As `pack`, for each of some columns that have the same rows."""
    if not columns:
        return []
    described = np.array(
        [(*own.field.described(), *map(address, own[1:]), 0, 0, 0) for own in columns], np.int64
    )
    rows = len(columns[0].field.words)
    room = np.empty(len(columns) * (4 * rows + PADDING_BYTES), np.uint8)
    call("stored_pack_columns", described, len(columns), rows, np.empty(rows, np.uint32), room)
    found = described[:, -3:].tolist()
    starts = [0, *(end for _, _, end in found)]
    return [
        (room[start:end].copy(), least, greatest)
        for start, (least, greatest, end) in zip(starts, found, strict=False)
    ]


def _room_for(count: int, bits: int) -> Array:
    return np.zeros(bits and -(-count * bits // 8) + PADDING_BYTES, np.uint8)


def described(packed: Array, first: int, least: int, greatest: int) -> tuple[int, int, int, int]:
    """A `Packed` for native code, from some row on."""
    return address(packed), first, bits_for(least, greatest), least


def unpack(column: tuple[int, int, int, int], rows: Array | int) -> Numbers:
    """Of some rows, or of so many."""
    _, _, bits, least = column
    if not bits:
        return least
    chosen, count = (None, rows) if isinstance(rows, int) else (rows, len(rows))
    call("stored_unpack", np.array(column, np.int64), chosen, count, numbers := np.empty(count, np.int64))
    return numbers


def at(numbers: Numbers, rows: Array | slice) -> Numbers:
    return numbers if isinstance(numbers, int) else numbers[rows]


def looked_up(table: Array, numbers: Numbers) -> Numbers:
    return int(table[numbers]) if isinstance(numbers, int) else table.take(numbers)


def each(numbers: Numbers, count: int) -> Array:
    return np.full(count, numbers) if isinstance(numbers, int) else numbers


def as_values(numbers: Array, value_type: int) -> Array:
    """A column holds counts as they are, and the bits of floats. `values.VALUE_TYPES` has the types."""
    if value_type == 4:
        return numbers.astype(np.uint32).view(np.float32)
    return numbers.view(np.float64) if value_type == 8 else numbers


def widened(numbers: Numbers, value_type: int, wider: int) -> Numbers:
    if wider in (value_type, 2):
        return numbers
    values = as_values(each(numbers, 1), value_type)
    bits = (
        values.astype(np.float32).view(np.uint32) if wider == 4 else values.astype(np.float64).view(np.int64)
    )
    return int(bits[0]) if isinstance(numbers, int) else bits.astype(np.int64, copy=False)
