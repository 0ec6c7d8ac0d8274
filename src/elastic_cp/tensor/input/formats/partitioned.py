"""Columns that are written in the names of a file's folders, as in Hive's `fare=pass/part-0.parquet`."""

import os
from collections.abc import Iterator, Sequence
from urllib.parse import unquote

import numpy as np
import pyarrow as pa

from elastic_cp.tensor.arrays import as_arrow, text_array
from elastic_cp.tensor.input.formats.table import Chunk, ExtendedTable, Table
from elastic_cp.tensor.source import Partitions

_NULL = "__HIVE_DEFAULT_PARTITION__"


def partitions_in(folders: str) -> Partitions:
    named = (folder.partition("=") for folder in folders.split(os.sep))
    found = {unquote(name): "" if cell == _NULL else unquote(cell) for name, sign, cell in named if sign}
    return tuple(item for item in found.items() if item[0])


class PartitionedTable(ExtendedTable):
    """A file's own columns, then those of its folders. A column in both is read from the file."""

    def __init__(self, own: Table, partitions: Partitions) -> None:
        taken = {name.lower() for name in own.types}
        self._cells = {name: cell for name, cell in partitions if name.lower() not in taken}
        super().__init__(own, self._cells)
        self.untyped = {*own.untyped, *self._cells}

    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        stored = [name for name in names if name not in self._cells] or list(self._own.types)[:1]
        for chunk in self._own.chunks(piece, stored, small=small):
            codes = as_arrow(np.zeros(len(chunk.columns[stored[0]]), np.int32))
            columns = chunk.columns | {
                name: pa.DictionaryArray.from_arrays(codes, text_array([cell]), safe=False)
                for name, cell in self._cells.items()
            }
            yield Chunk({name: columns[name] for name in names}, chunk.place)
