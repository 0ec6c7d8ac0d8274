"""Rows gathered into cells, in terms of the factors' rows. It shares only the rules for cells with a fit."""

import threading
from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np
import pyarrow as pa

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.lookup import ABSENT, RowLookup
from elastic_cp.tensor.source import Batch, InputOptions, Mode
from elastic_cp.tensor.verify.buckets import Batches, CellBuckets, Packed


class ByArrow(InputOptions, frozen=True):
    """Options that read files without the loader's own decoders, so that a fault in those is not repeated."""

    decodes_natively = False


class UnknownLabel(ElasticError):
    pass


class CellSums(Protocol):
    def add(self, indices: Sequence[Array], values: Array) -> None: ...


def comparable(labels: pa.Array, mode: Mode) -> pa.Array:
    """Labels of the input or of the result, in one type."""
    try:
        return labels.cast(pa.int64() if mode.kind == "integer" else pa.large_string())
    except pa.ArrowException:
        raise InputError(f"the input's labels of {mode.name!r} are not of the result's type") from None


class Entries:
    """Packs rows by bucket. Several threads may use it at once."""

    def __init__(
        self, modes: Sequence[Mode], labels: Sequence[pa.Array], rows: int, threads: int | None
    ) -> None:
        """`labels` are the factors', and `rows` is roughly how many will come. A range has no `threads`."""
        self._modes, self._lookups = modes, list(map(RowLookup, map(comparable, labels, modes)))
        self.buckets = CellBuckets(list(map(len, labels)), rows, 2 * (threads or 1), narrow=threads is None)

    def packed(self, batch: Batch, wanted: range, place: str) -> Packed:
        """The rows of the wanted buckets. `place` names the batch's file."""
        indices = [lookup.rows(labels) for lookup, labels in zip(self._lookups, batch.labels, strict=True)]
        for mode, rows, labels in zip(self._modes, indices, batch.labels, strict=True):
            if rows.min(initial=0) == ABSENT:
                raise UnknownLabel(
                    f"{place} has the {mode.name} {labels[int(rows.argmin())].as_py()!r}, and the result has "
                    "no row for it, so the result is not of this input"
                )
        return self.buckets.pack(indices, batch.values, wanted)


class Gathered:
    """The rows of some buckets. Past `most_rows`, most are a giant card's, and give way to their few cells.

    Whether fractions of both signs cancel depends on the order of adding them, so those are all kept. If they
    come only after rows have given way, the reader must begin again without a limit.
    """

    def __init__(self, buckets: CellBuckets, wanted: range, most_rows: float) -> None:
        self._buckets, self._wanted, self._most_rows = buckets, wanted, most_rows
        self._packed: list[Packed] = []
        self._adding, self.rows = threading.Lock(), 0
        self._has_negatives = self._has_fractions = self._has_summed = False

    @property
    def has_summed_too_soon(self) -> bool:
        return self._has_summed and self._has_negatives and self._has_fractions

    def add(self, packed: Packed) -> None:
        """From any thread."""
        with self._adding:
            self._packed.append(packed)
            self.rows += len(packed.keys)
            if (values := packed.values) is not None:
                self._has_negatives |= bool(values.min(initial=0) < 0)
                self._has_fractions |= not np.array_equal(values, values.clip(-(2**24), 2**24).round())
            if self.rows > self._most_rows and not (self._has_negatives and self._has_fractions):
                buckets, batches = self._buckets, Batches(self._packed)
                cells = (own for at in self._wanted for own in buckets.cells(batches, at))
                self._packed = [buckets.pack(*own, self._wanted) for own in cells]
                self.rows = sum(len(own.keys) for own in self._packed)
                self._most_rows, self._has_summed = max(self._most_rows, 2 * self.rows), True

    def adder(self, sums: CellSums, *, is_binary: bool) -> Callable[[int], int]:
        """A function that adds one bucket's cells to `sums`, and returns its number."""
        batches = Batches(self._packed)

        def add(bucket: int) -> int:
            for indices, values in self._buckets.cells(batches, bucket) if self._packed else ():
                sums.add(indices, np.minimum(values, 1) if is_binary else values)
            return bucket

        return add
