"""Input files and their entries, as the readers describe them."""

from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

DateOrder = Literal["dmy", "mdy"]

RANGES_KEY = b"elastic_cp.ranges"
"""Parquet schema metadata that keeps unused indices: JSON of `{column: [first label, count]}`."""


class InputOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How columns become a tensor."""

    modes: tuple[str, ...] | None = None
    value: str | None = None
    shape: tuple[int, ...] | None = None
    """A size for each mode. 0 leaves that mode to its labels."""
    timezone: str | None = None
    drop_incomplete: bool = False
    date_order: DateOrder | None = None
    """How to read 01/02/2024, where the files do not show it."""


class InputFile(msgspec.Struct, frozen=True, kw_only=True):
    path: str
    size: int
    mtime_ns: int
    fingerprint: str
    """Of the content alone, so copies on different machines agree."""
    pieces: int
    """Parts that can be read independently."""
    rows: int
    """Exact for Parquet, an estimate for text."""
    likeness: str = ""
    """Equal for files that may hold the same bytes once decompressed."""


class Unrepeated(msgspec.Struct, frozen=True, kw_only=True):
    """A column whose labels hardly repeat within one file. They may still recur in other files."""

    rows: int
    smallest: tuple[str, ...]


class Mode(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    kind: Literal["integer", "text"]
    """How batches carry the labels: as int64, or as strings."""
    label_type: str
    """The Arrow type of exported labels. `auto` is int64 if every label is a plain integer, else string."""
    declared: tuple[int, int] | None = None
    """The first label and the count, where `--shape` or a header keeps unused indices."""
    column: str | None = None
    """The input column, if it is not called `name`."""
    time_part: str | None = None
    """What is taken from a column of timestamps, such as `hour-of-week`."""
    date_order: DateOrder | None = None
    number_style: Literal["7", "7.0"] | None = None
    """How one text file writes labels that are all whole numbers."""
    unrepeated: Unrepeated | None = None
    """Like `number_style`, evidence from one file, which `merge_schemas` weighs and removes."""

    @property
    def source(self) -> str:
        return self.column or self.name


class Schema(msgspec.Struct, frozen=True, kw_only=True):
    modes: tuple[Mode, ...]
    value: str | None
    """The column of values. Without one, each row counts 1."""


@dataclass(frozen=True)
class Batch:
    """Checked rows of one file."""

    labels: list[pa.Array]
    """For each mode, without nulls: int64, string, or a dictionary array of strings."""
    values: np.ndarray
    """Of any integer or floating type. Zeros may occur: they keep their labels but add no entry."""
    dropped: int = 0
    """Incomplete rows that were left out."""
