"""The sums of one range of the long mode's labels, by their hashes. All rows of a cell are in one range."""

from typing import TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.mask import Mask
from elastic_cp.model.scoring.anchors import Anchors
from elastic_cp.model.scoring.recompute import EntrySums, NullSums, Terms
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Batch, Mode
from elastic_cp.tensor.verify.entries import Entries, Gathered, comparable

MOST_UNSUMMED_ROWS = 1 << 25
"""Several usual ranges."""
_TILE_ROWS = 1 << 12
"""Columns are turned into rows in tiles, which stay in the cache."""


class Excerpt(msgspec.Struct, frozen=True, eq=False):
    """One row group of a Parquet file, as it is stored."""

    footer: np.ndarray
    offset: int
    data: np.ndarray

    def opened(self) -> pq.ParquetFile:
        whole = np.zeros(self.offset + len(self.data), np.uint8)  # Untouched pages take no memory.
        whole[self.offset :] = self.data
        footer = pq.read_metadata(pa.BufferReader(pa.py_buffer(self.footer)))
        return pq.ParquetFile(pa.BufferReader(pa.py_buffer(whole)), metadata=footer)


Groups: TypeAlias = list[tuple[str | Excerpt, int]]
"""Row groups of a result's files, each with its number in its file. A text is the file's path."""


class Rows(msgspec.Struct, frozen=True, eq=False):
    """Some or all of a factor."""

    labels: Labels
    rows: np.ndarray
    places: np.ndarray | None = None
    """Of a range of the long mode: its rows in the whole factor. None if only their sum is needed."""

    @staticmethod
    def read(groups: Groups, rank: int, mode: Mode) -> "Rows":
        names, labels, tables = [f"c{number}" for number in range(rank)], [], []
        for source, number in groups:
            with pq.ParquetFile(source) if isinstance(source, str) else source.opened() as file:
                table = file.read_row_group(number, [LABEL, *names], use_threads=False)
            labels.append(Labels.from_arrow(comparable(table[LABEL].combine_chunks(), mode)))
            tables.append([as_numpy(table[name].combine_chunks()) for name in names])
        number_type = np.result_type(*{own.dtype for columns in tables for own in columns})
        rows, at = np.empty((sum(map(len, labels)), rank), number_type), 0
        for columns in tables:
            for first in range(0, len(columns[0]), _TILE_ROWS):
                tile = np.array([own[first : first + _TILE_ROWS] for own in columns]).T
                rows[at : at + len(tile)] = tile
                at += len(tile)
        return Rows(Labels.concatenate(labels), rows)


class Model(msgspec.Struct, frozen=True, eq=False):
    """A result without its long factor."""

    modes: tuple[Mode, ...]
    long_mode: int
    others: list[Rows]
    weights: list[float]
    loss: str
    epsilon: float
    only_given: bool
    mask: Mask | None
    layer_sizes: list[list[int]]
    nnz: int


class NullModel(msgspec.Struct, frozen=True, eq=False):
    shares: list[np.ndarray]
    """By mode, for the rows that a range has."""
    total: float


class RangeSums(msgspec.Struct, frozen=True, eq=False):
    nnz: int
    total: float
    terms: Terms
    margins: list[np.ndarray]
    anchors: np.ndarray
    row: np.ndarray
    """The sum of the long factor's rows."""
    entropy: float = 0.0
    """Where `margins` has one sum for all the range's labels: what the null loss gains if they are apart."""


class RangeSummer:
    def __init__(self, model: Model, long: Rows, rows: int) -> None:
        """`rows` is roughly how many will come."""
        self._model, self._long, self._loss = model, long, loss_named(model.loss, model.epsilon)
        self._factors = [*model.others[: model.long_mode], long, *model.others[model.long_mode :]]
        self._entries = Entries(model.modes, [own.labels.to_arrow() for own in self._factors], rows, None)
        self._buckets = range(self._entries.buckets.count)
        self.gathered = Gathered(self._entries.buckets, self._buckets, MOST_UNSUMMED_ROWS)
        self._mask = model.mask
        if model.mask and long.places is not None:
            self._mask = model.mask.taken(model.long_mode, long.places)

    def begin_again(self) -> None:
        self.gathered = Gathered(self._entries.buckets, self._buckets, np.inf)

    def add(self, batch: Batch, place: str) -> None:
        self.gathered.add(self._entries.packed(batch, self._buckets, place))

    def sums(self) -> RangeSums:
        model, long, at = self._model, self._long, self._model.long_mode
        places = [np.arange(len(own.labels)) if own.places is None else own.places for own in self._factors]
        anchors, factors = Anchors(model.layer_sizes, model.nnz, places), [own.rows for own in self._factors]
        self._add_to(
            sums := EntrySums(self._loss, factors, model.weights, anchors, self._mask, model.only_given)
        )
        margins, entropy = sums.margins, 0.0
        if long.places is None:
            own, margins[at] = margins[at][margins[at] > 0], margins[at].sum(keepdims=True)
            entropy = -float((own * np.log(own / own.sum())).sum())
        row = long.rows.sum(axis=0, dtype=np.float64)
        return RangeSums(sums.nnz, sums.total, sums.terms(), margins, anchors.found(), row, entropy)

    def null_loss(self, null: NullModel) -> float:
        """What the null model costs at the range's entries, beyond absent cells."""
        self._add_to(
            sums := NullSums(self._loss, null.shares, null.total, self._mask, self._model.only_given)
        )
        return sums.total()

    def _add_to(self, sums: EntrySums | NullSums) -> None:
        add = self.gathered.adder(sums, is_binary=self._loss.binary)
        for bucket in self._buckets:
            add(bucket)


def range_of(labels: Labels, firsts: Array) -> Array:
    """For each label, which range has it, of those that begin with these hashes."""
    return np.asarray(np.searchsorted(firsts, labels.hashes(), "right") - 1)
