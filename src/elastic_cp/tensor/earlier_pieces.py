"""A warm start's large modes in pieces, so that a node fetches only the rows that it can use.

The first file keeps every label, so labels match as if it had the rows too. A result's rows are in the order
of its shards, so an owner finds nearly all of its own in a piece or two.
"""

from collections.abc import Awaitable, Callable, Mapping

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import days_of
from elastic_cp.tensor.factor_files import EarlierRows

MOST_UNCUT_ROWS = 1 << 17
PIECE_ROWS = 1 << 14


def is_large(mode: EarlierRows, most_rows: int) -> bool:
    """Dates stay whole, since a new one starts from many."""
    return len(mode.rows) > most_rows and days_of(mode.labels.to_arrow()) is None


def cut(earlier: Mapping[str, EarlierRows]) -> tuple[dict[str, EarlierRows], list[Array]]:
    """The first file's content, and the pieces."""
    first, pieces = dict(earlier), list[Array]()
    for name, mode in earlier.items():
        if is_large(mode, MOST_UNCUT_ROWS):
            first[name] = replace(mode, rows=mode.rows[:0], first_piece=len(pieces), piece_rows=PIECE_ROWS)
            pieces += [mode.rows[at : at + PIECE_ROWS] for at in range(0, len(mode.rows), PIECE_ROWS)]
    return first, pieces


async def fetched(mode: EarlierRows, places: Array, fetch: Callable[[int], Awaitable[Array]]) -> EarlierRows:
    """The labels at these rising places of a mode, with their rows, which come a piece at a time."""
    if not mode.piece_rows:
        return EarlierRows(mode.labels.take(places), mode.rows[places], mode.is_sample)
    rows, pieces = np.empty((len(places), mode.rows.shape[1]), mode.rows.dtype), places // mode.piece_rows
    numbers, starts = np.unique(pieces, return_index=True)
    for number, start, stop in zip(numbers.tolist(), starts, [*starts[1:], len(places)], strict=False):
        rows[start:stop] = (await fetch(mode.first_piece + number))[places[start:stop] % mode.piece_rows]
    return EarlierRows(mode.labels.take(places), rows, mode.is_sample)
