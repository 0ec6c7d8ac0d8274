"""The fields in which a load's rows travel and wait. `native/blocks/rows.h` mirrors their order.

A head has a group's length, its bucket and its id, which is the slice mode's label. A body has the value,
whether the row is void, where it is from, and then the columns. A time travels unfolded, as its quarter of an
hour and the second within it, and any number of modes are made from it when the tiles are opened.
"""

import enum
import functools
from typing import Literal, NamedTuple

import msgspec
import xxhash

from elastic_cp.tensor.labelling.labels import Labels, TextIndex
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.source import Mode, Schema

ID_WORDS = 5
BUCKET_ROWS = 1 << 16
"""What a bucket has at least, unless it is a block's only one."""
USUAL_BUCKET_BITS, MOST_BUCKET_BITS = 9, 12
LARGE_BUCKET_ROWS = 1 << 18
"""Only buckets of this size are cut into more than the usual number, since short lanes cost more a row."""
KEYS_A_SLICE = 64


class Settling(enum.IntEnum):
    """What a block does with equal rows."""

    ADD_EQUALS = 0
    """Superseded rows were not sent."""
    COUNT_EQUALS = 1
    """There is no key."""
    KEEP_LAST = 2
    """The key has the slice mode's column, so its rows meet in their slice."""
    LIST_SUPERSEDED = 3
    """Only keys are sent, in slices by their hash, to learn which rows the load after it is to pass over."""


class Coding(enum.IntEnum):
    PLAIN = 0
    INTEGERS = 1
    TEXTS = 2


class Field(NamedTuple):
    role: Literal["head", "value", "void", "piece", "row", "label", "quarter", "second", "key", "order"]
    coding: Coding = Coding.PLAIN
    mode: int | None = None
    """The first that is made from it."""


_ID = (Coding.PLAIN, Coding.TEXTS, *[Coding.PLAIN] * ID_WORDS)
HEAD = tuple(Field("head", coding) for coding in (Coding.PLAIN, Coding.PLAIN, *_ID))
NO_TEXTS = Labels.from_strings([])
_NO_LONG_TEXT = Labels.from_strings([""])


class RowFormat(msgspec.Struct, frozen=True, eq=False, dict=True):
    schema: Schema
    grid: Grid
    settling: Settling
    pieces: int
    rows: int
    """Of the whole input, roughly."""
    vocabularies: dict[int, Labels] = {}
    """By mode: labels that every node has been told, which therefore travel as numbers."""
    is_stored: bool = False
    """Whether the rows go into a dataset, which keeps their times to the second."""
    summed: tuple[int, ...] | None = None
    """The modes by whose labels a block sums each day's rows. None where no result will keep such sums."""
    has_outages: bool = False

    @staticmethod
    def for_rows(schema: Schema, grid: Grid, pieces: int, rows: int) -> "RowFormat":
        settling = Settling.ADD_EQUALS if schema.key else Settling.COUNT_EQUALS
        if grid.counts[grid.slice_mode] == grid.blocks and _slice_key(schema, grid) is not None:
            settling = Settling.KEEP_LAST
        return RowFormat(schema, grid, settling, pieces, rows, is_stored=grid.in_hash_order)

    @staticmethod
    def for_keys(schema: Schema, blocks: int, pieces: int, rows: int) -> "RowFormat":
        keys = Schema(modes=(), value=None, key=schema.key, order=schema.order)
        return RowFormat(keys, Grid((blocks,), 0), Settling.LIST_SUPERSEDED, pieces, rows)

    @property
    def is_of_keys(self) -> bool:
        return self.settling == Settling.LIST_SUPERSEDED

    @property
    def has_keys(self) -> bool:
        return self.settling >= Settling.KEEP_LAST

    @property
    def has_text_ids(self) -> bool:
        return not self.is_of_keys and self.schema.modes[self.grid.slice_mode].kind == "text"

    @property
    def bucket_bits(self) -> int:
        rows = self.rows // self.grid.blocks
        usual = min((rows // (2 * BUCKET_ROWS)).bit_length(), USUAL_BUCKET_BITS)
        return min(max(usual, (rows // (2 * LARGE_BUCKET_ROWS)).bit_length()), MOST_BUCKET_BITS)

    @property
    def key_slice_bits(self) -> int:
        """Of a key's hash."""
        return max(self.rows // KEYS_A_SLICE, 16 * self.grid.blocks).bit_length()

    @property
    def slice_key(self) -> int | None:
        """The key's column that the id stands for."""
        return _slice_key(self.schema, self.grid) if self.settling == Settling.KEEP_LAST else None

    def key_columns(self, kind: str) -> list[int]:
        """Those that travel in the body. The texts are joined into one id."""
        key = self.schema.key if self.has_keys else ()
        return [at for at, column in enumerate(key) if column.kind == kind and at != self.slice_key]

    @functools.cached_property
    def body(self) -> tuple[Field, ...]:
        fields = [Field("value"), Field("void"), Field("piece"), Field("row")]
        for at, mode in enumerate(self.schema.modes):
            if not mode.time_part and at != self.grid.slice_mode:
                fields.append(Field("label", Coding.TEXTS if mode.kind == "text" else Coding.INTEGERS, at))
            elif mode.time_part and self._first_of_its_column(mode) == at:
                fields.append(Field("quarter", Coding.INTEGERS, at))
                if self.is_stored or self.settling == Settling.COUNT_EQUALS:
                    fields.append(Field("second", mode=at))
        fields += [Field("key")] * len(self.key_columns("integer"))
        fields += [Field("key", coding) for coding in _ID if self.key_columns("text")]
        fields += [Field("order")] * bool(self.has_keys and self.schema.order)
        return tuple(fields)

    @property
    def long_key_field(self) -> int | None:
        """Of the body, where long keys travel as text. Only a dataset needs that, to compare spellings."""
        field = Field("key", Coding.TEXTS)
        return self.body.index(field) if self.is_stored and field in self.body else None

    def field_of(self, mode: Mode) -> int:
        """The field of the body that a mode is made from."""
        at = self._first_of_its_column(mode) if mode.time_part else self.schema.modes.index(mode)
        return [field.mode for field in self.body].index(at)

    def vocabulary(self, field: Field) -> Labels:
        return _NO_LONG_TEXT if field.mode is None else self.vocabularies.get(field.mode, NO_TEXTS)

    @functools.cached_property
    def vocabulary_indices(self) -> dict[int | None, TextIndex]:
        return {mode: TextIndex(labels) for mode, labels in self.vocabularies.items()}

    @functools.cached_property
    def vocabulary_hash(self) -> int:
        digest = xxhash.xxh3_64()
        for mode, labels in sorted(self.vocabularies.items()):
            digest.update(bytes([mode]) + labels.hashes().tobytes())
        return digest.intdigest() >> 1 | 1 if self.vocabularies else 0

    def _first_of_its_column(self, mode: Mode) -> int:
        return [own.sources if own.time_part else None for own in self.schema.modes].index(mode.sources)


def _slice_key(schema: Schema, grid: Grid) -> int | None:
    def reading(mode: Mode) -> tuple[object, ...]:
        return mode.source.lower(), mode.clock_column, mode.kind, mode.time_part, mode.as_hex

    wanted = reading(schema.modes[grid.slice_mode])
    return next((at for at, column in enumerate(schema.key) if reading(column) == wanted), None)
