"""Unstored columns that may identify a row, since their cells differ among the rows of each card.

They only decide whether a dataset's first add asks for `--key` or `--no-key`. No key is ever assumed.
"""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.labelling.labels import row_hashes
from elastic_cp.tensor.repeats.counts import count_distinct
from elastic_cp.tensor.repeats.ids import FEWEST_ROWS, column_hashes
from elastic_cp.tensor.source import Batch, Schema

ROWS_READ = 1 << 19
"""Of one piece."""
ID_SHARE = 0.8
"""Of a card's rows after its first, those that must bring a new cell. A correction brings none."""
FEWEST_FURTHER_ROWS = 5


class Variety(msgspec.Struct, frozen=True):
    """The numbers of distinct things in one piece's sample."""

    rows: int
    cards: int
    cells: dict[str, int]
    """By unstored column."""
    cells_of_cards: dict[str, int]
    """Likewise, where a cell counts once for each card that has it."""


def variety_of(batches: Iterable[Batch], schema: Schema, long_mode: int) -> Variety:
    """The batches have the unstored columns as their `others`."""
    cards, rows, cells = [np.empty(0, np.uint64)], [np.empty(0, np.uint64)], []
    for batch in (own for own in batches if len(own.values)):
        kept = slice(None) if batch.kept_at is None else batch.kept_at
        cells.append([column_hashes(batch.others[name])[kept] for name in schema.others])
        cards.append(column_hashes(batch.labels[long_mode]))
        stored = (
            batch.seconds[mode.name].astype(np.uint64) if mode.time_part else column_hashes(labels)
            for mode, labels in zip(schema.modes, batch.labels, strict=True)
        )
        rows.append(_mixed([*stored, *cells[-1]]))
        if sum(map(len, rows)) >= ROWS_READ:
            break
    card = np.concatenate(cards)
    columns = {
        name: np.concatenate([card[:0], *(own[at] for own in cells)]) for at, name in enumerate(schema.others)
    }
    return Variety(
        count_distinct(np.concatenate(rows)),
        count_distinct(card),
        {name: count_distinct(own) for name, own in columns.items()},
        {name: count_distinct(_mixed([card, own])) for name, own in columns.items()},
    )


def _mixed(columns: Sequence[np.ndarray]) -> np.ndarray:
    return row_hashes([as_arrow(own.view(np.int64)) for own in columns])


def possible_ids(pieces: Sequence[Variety]) -> list[str]:
    """The most varied first. Where hardly a card has two rows, the cells must differ among all rows."""
    rows, cards = sum(own.rows for own in pieces), sum(own.cards for own in pieces)
    cells = {name: sum(own.cells[name] for own in pieces) for name in pieces[0].cells}

    def is_distinct(name: str) -> bool:
        if rows - cards < FEWEST_FURTHER_ROWS:
            return rows >= FEWEST_ROWS and cells[name] >= ID_SHARE * rows
        return sum(own.cells_of_cards[name] for own in pieces) - cards >= ID_SHARE * (rows - cards)

    return sorted(filter(is_distinct, cells), key=lambda name: (-cells[name], name))
