"""One mode's factor in a result folder, read from its Parquet files a row group at a time."""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import resources
from elastic_cp.client.results.layout import Replaced
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.factor_files import LABEL

T = TypeVar("T")

PART_NUMBERS = 1 << 23
_TILE_NUMBERS = 1 << 17
"""Columns are turned into rows in tiles, which stay in the cache."""


@dataclass(frozen=True)
class _Group:
    path: Path
    file: tuple[int, ...]
    """The `_identity` of the file that had the footer."""
    footer: pq.FileMetaData
    number: int
    first_row: int


class Factor:
    """Opening it reads only the files' footers. It never reads a file of a replacement."""

    def __init__(
        self, result: Path, summary: Summary, mode: str, files: list[Path], components: Sequence[str]
    ) -> None:
        self._result, self._summary = result, summary
        size = summary.shape[summary.modes.index(mode)]
        self._size, self._components = size, list(components)
        self._groups: list[_Group] = []
        rows = 0
        for path in files:
            with self._opened(path) as source:
                identity, footer = _identity(source), pq.read_metadata(source)
            if missing := {LABEL, *components}.difference(footer.schema.names):
                self.check_unchanged()
                raise InputError(f"{path} is damaged: it has no column {min(missing)}")
            for number in range(footer.num_row_groups):
                if count := footer.row_group(number).num_rows:
                    self._groups.append(_Group(path, identity, footer, number, rows))
                    rows += count
        self.check_unchanged()
        if rows != size or not rows:
            raise InputError(f"{result} is damaged: the mode {mode!r} has {rows:,} rows, not {size:,}")
        schema = self._groups[0].footer.schema.to_arrow_schema()
        self._number = np.float32 if schema.field(components[0]).type == pa.float32() else np.float64
        self.label_type: pa.DataType = schema.field(LABEL).type
        self.group_count = len(self._groups)
        self.nbytes = size * len(components) * np.dtype(self._number).itemsize

    def check_unchanged(self) -> None:
        self._summary.check_unchanged(self._result)

    def labels(self) -> pa.Array:
        parts = [batch.column(LABEL) for batch in self._all_batches([LABEL])]
        if sum(part.nbytes for part in parts) >= 2**31 and parts[0].type == pa.string():
            parts = [part.cast(pa.large_string()) for part in parts]
        return pa.concat_arrays(parts)

    def table(self, order: pa.Array) -> pa.Table:
        """With its rows in this order. Each column is let go once it has been reordered."""
        names = [LABEL, *self._components]
        columns = dict(zip(names, pa.Table.from_batches(self._all_batches(names)).columns, strict=True))
        with resources.thread_pool() as pool:
            return pa.table(list(pool.map(lambda name: columns.pop(name).take(order), names)), names)

    def parts(self) -> Iterator[tuple[pa.Array, Array]]:
        for group in self._groups:
            yield from self._parts_of(group, use_threads=True)

    def groups(self) -> list[Iterator[tuple[pa.Array, Array]]]:
        return [self._parts_of(group, use_threads=False) for group in self._groups]

    def place_of(self, group: int) -> tuple[str, int]:
        """Its file, and its number there."""
        return str(self._groups[group].path), self._groups[group].number

    def first_rows(self) -> list[int]:
        """Of each row group, and after them the number of rows."""
        return [*(group.first_row for group in self._groups), self._size]

    def excerpt(self, number: int) -> tuple[Array, int, Array]:
        """A row group's footer, where it begins in its file, and its bytes."""
        group, footer = self._groups[number], pa.BufferOutputStream()
        described = group.footer.row_group(group.number)
        chunks = list(map(described.column, range(described.num_columns)))
        starts = [own.dictionary_page_offset or own.data_page_offset for own in chunks]
        end = max(start + own.total_compressed_size for start, own in zip(starts, chunks, strict=True))
        group.footer.write_metadata_file(footer)
        with self._file_of(group) as source:
            data = source.read_at(min(end, source.size()) - min(starts), min(starts))
        return np.frombuffer(footer.getvalue(), np.uint8), min(starts), np.frombuffer(data, np.uint8)

    def group(self, number: int) -> tuple[pa.Array, Array]:
        labels, parts = zip(*self._parts_of(self._groups[number], use_threads=False), strict=True)
        tiles = (tile for rows in parts for tile in np.array_split(rows, rows.size // _TILE_NUMBERS + 1))
        return pa.concat_arrays(labels), np.concatenate(list(map(np.ascontiguousarray, tiles)))

    def _parts_of(self, group: _Group, use_threads: bool) -> Iterator[tuple[pa.Array, Array]]:
        for batch in self._batches(group, [LABEL, *self._components], use_threads):
            yield batch.column(LABEL), self._columns(batch).T

    def map_parts(self, work: Callable[[Array], T]) -> list[T]:
        def of_group(group: _Group) -> list[T]:
            return [work(self._columns(batch).T) for batch in self._batches(group, self._components)]

        return [found for of_parts in _in_parallel(of_group, self._groups) for found in of_parts]

    def matrix(self, order: Array | None = None) -> Array:
        """With its rows in this order, and in no more memory for that."""
        matrix, places = self.empty_matrix(), None
        if order is not None:
            places = np.empty(len(order), np.intp)
            places[order] = np.arange(len(order))
        self.fill(matrix, places=places)
        return matrix

    def empty_matrix(self) -> Array:
        """Its rows take no memory until they are filled."""
        return np.empty((self._size, len(self._components)), self._number)

    def groups_of(self, rows: Array) -> set[int]:
        """The row groups that hold these rows."""
        first_rows = self.first_rows()[:-1]
        return set(np.flatnonzero(np.bincount(np.searchsorted(first_rows, rows, "right") - 1)).tolist())

    def fill(self, matrix: Array, groups: Iterable[int] | None = None, places: Array | None = None) -> None:
        """Reads some row groups, or all, into their own places, or into those given for each row."""
        tile_rows = _TILE_NUMBERS // len(self._components)

        def fill_group(group: _Group) -> None:
            row = group.first_row
            for batch in self._batches(group, self._components):
                columns = self._columns(batch)
                for start in range(0, len(batch), tile_rows):
                    tile = columns[:, start : start + tile_rows].T
                    own = slice(row + start, row + start + len(tile))
                    matrix[own if places is None else places[own]] = tile
                row += len(batch)

        _in_parallel(fill_group, self._groups if groups is None else [self._groups[i] for i in groups])

    def rows_of(self, wanted: Array) -> Array:
        """The rows of these rising numbers. It holds no more than them and a row group a thread."""
        found = np.empty((len(wanted), len(self._components)), self._number)

        def take_group(group: _Group) -> None:
            row = group.first_row
            for batch in self._batches(group, self._components):
                own = slice(*np.searchsorted(wanted, [row, row + len(batch)]))
                found[own] = self._columns(batch.take(as_arrow(wanted[own] - row))).T
                row += len(batch)

        _in_parallel(take_group, [self._groups[number] for number in self.groups_of(wanted)])
        return found

    def map_labels(self, work: Callable[[int, pa.Array], T]) -> list[T]:
        """`work` of each row group's first row and labels, on all cores."""

        def of_group(group: _Group) -> T:
            parts = [batch.column(LABEL) for batch in self._batches(group, [LABEL])]
            return work(group.first_row, pa.concat_arrays(parts))

        return _in_parallel(of_group, self._groups)

    def _columns(self, batch: pa.RecordBatch) -> Array:
        return np.stack([as_numpy(batch.column(name)) for name in self._components])

    def _all_batches(self, columns: list[str]) -> list[pa.RecordBatch]:
        by_group = _in_parallel(lambda group: list(self._batches(group, columns)), self._groups)
        return [batch for batches in by_group for batch in batches]

    def _batches(
        self, group: _Group, columns: list[str], use_threads: bool = False
    ) -> Iterator[pa.RecordBatch]:
        batch_rows = PART_NUMBERS // len(self._components)
        with self._file_of(group) as source:
            file = pq.ParquetFile(source, metadata=group.footer)
            yield from file.iter_batches(batch_rows, [group.number], columns, use_threads=use_threads)

    @contextlib.contextmanager
    def _file_of(self, group: _Group) -> Iterator[pa.NativeFile]:
        with self._opened(group.path) as source:
            if _identity(source) != group.file:
                self.check_unchanged()  # The same version may have been exported again.
                if not pq.read_metadata(source).equals(group.footer):
                    raise Replaced.at(group.path)
            yield source

    @contextlib.contextmanager
    def _opened(self, path: Path) -> Iterator[pa.NativeFile]:
        try:
            with damage_named(path), pa.OSFile(os.fspath(path)) as source:
                yield source
        except InputError:
            self.check_unchanged()
            raise


def _identity(source: pa.NativeFile) -> tuple[int, ...]:
    found = os.fstat(source.fileno())
    return found.st_ino, found.st_size, found.st_mtime_ns


def _in_parallel(work: Callable[[_Group], T], groups: Sequence[_Group]) -> list[T]:
    with resources.thread_pool() as pool:
        return list(pool.map(work, groups))


@contextlib.contextmanager
def damage_named(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, pa.ArrowInvalid) as error:
        raise InputError(f"{path} cannot be read: {error}") from error
