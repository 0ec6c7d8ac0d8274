"""Batches that know where in the input their rows are.

Pieces are numbered through the files in the order of their paths, and a piece's rows from 0, whether they are
kept or not. So of two rows, the later has the greater piece, or else the greater row.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.input.batch_reader import Joined
from elastic_cp.tensor.labelling.labels import offsets_of
from elastic_cp.tensor.source import Batch, IncompleteRows


class Placed(NamedTuple):
    """An array has a number for each row that was read."""

    batch: Batch
    piece: Array | int = 0
    row: Array | int = 0
    """Or the first row's number."""
    file: Array | int = 0
    """The number of the file's first piece."""

    def rows(self) -> Array:
        return np.arange(self.row, self.row + self.batch.rows_read) if isinstance(self.row, int) else self.row

    def only(self, wanted: Array) -> "Placed":
        """As if the other rows had not been read. An add, whose blocks settle the keys, has no use for it."""
        batch, renumbered = self.batch, np.cumsum(wanted) - 1
        kept, keyed = (wanted if at is None else wanted[at] for at in (batch.kept_at, batch.keyed_at))
        values, seen = batch.values[kept], batch.seen
        if incomplete := batch.incomplete:
            seen = seen.without(incomplete.voids[~(stays := wanted[incomplete.at])])
            incomplete = IncompleteRows(renumbered[incomplete.at[stays]], incomplete.voids[stays])
        batch = dataclasses.replace(
            batch,
            labels=[labels.filter(as_arrow(kept)) for labels in batch.labels],
            values=values,
            seen=seen,
            incomplete=incomplete,
            dropped=int(np.count_nonzero(wanted)) - len(values),
            kept_at=None if batch.kept_at is None else renumbered[batch.kept_at[kept]],
            seconds={name: seconds[kept] for name, seconds in batch.seconds.items()},
            keys=[keys.filter(as_arrow(keyed)) for keys in batch.keys],
            keyed_seconds={name: seconds[keyed] for name, seconds in batch.keyed_seconds.items()},
            order=None if batch.order is None else batch.order[keyed],
            keyed_at=None if batch.keyed_at is None else renumbered[batch.keyed_at[keyed]],
        )
        piece, file = (each if isinstance(each, int) else each[wanted] for each in (self.piece, self.file))
        return Placed(batch, piece, self.rows()[wanted], file)


def of_piece(batches: Iterable[Batch], number: int, within_file: int) -> Iterator[Placed]:
    row = 0
    for batch in batches:
        yield Placed(batch, number, row, number - within_file)
        row += batch.rows_read
        del batch


def of_run(joined: Joined, numbers: Sequence[int]) -> Placed:
    """Each of a run's files is one piece."""
    lines = np.array(joined.lines, np.int64)
    pieces = np.repeat(np.array(numbers, np.int32), lines)
    return Placed(
        joined.batch, pieces, np.arange(len(pieces)) - np.repeat(offsets_of(lines)[:-1], lines), pieces
    )
