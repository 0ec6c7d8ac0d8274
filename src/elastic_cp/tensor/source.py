"""Input files and their entries, as the readers describe them."""

from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa


class InputOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How columns become a tensor."""

    modes: tuple[str, ...] | None = None
    value: str | None = None
    shape: tuple[int, ...] | None = None
    timezone: str | None = None
    drop_incomplete: bool = False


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


class Mode(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    kind: Literal["integer", "text"]
    """How batches carry the labels: as int64, or as strings."""
    label_type: str
    """The Arrow type of exported labels. `auto` is int64 if every label is a plain integer, else string."""
    declared: tuple[int, int] | None = None
    """The first label and the count, where `--shape` or a header keeps unused indices."""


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
