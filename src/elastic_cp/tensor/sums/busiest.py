"""The most that one very busy card has at each label, since such a card can move a count by itself.

Rules:
- A card is very busy if it has more rows than a person makes, and several times the mean card's count.
- One that is seen at most stations stands for many riders, as a card for cash fares does, and is passed over.
- On an axis of very many labels, a count that any person could have is left out.
"""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.tables import WHOLE_INPUT, Busiest

LEAST_ROWS_A_WEEK, LEAST_TIMES_THE_MEAN = 200, 3
MOST_CARDS = 128
"""Of a block."""
MANY_LABELS, VERY_MANY_LABELS = 10, 1 << 16
PLACES = ("station", "stop", "route", "line")
"""Without a mode of such a name, a card for many riders must be at most labels of every mode."""
_ENTRIES_AT_ONCE = 1 << 20


def busiest_in(
    block: Block, labels: Sequence[Labels], totals: Array, rows: int, axes: Mapping[str, int], days: int
) -> Busiest:
    """`totals` are by slice, and `axes` has the mode of each axis. The block's `rows` span so many `days`."""
    if not totals.any():
        return {}
    of_a_person = LEAST_ROWS_A_WEEK * max(1, days / DAYS_A_WEEK) * totals.sum() / rows
    by_card = (
        {axis: _by_label(block, card, mode) for axis, mode in axes.items()} | {WHOLE_INPUT: totals[[card]]}
        for card in very_busy(totals, of_a_person).tolist()
    )
    sizes = {axis: block.sizes[mode] for axis, mode in axes.items()}
    return most_of(by_card, {axis: labels[mode] for axis, mode in axes.items()}, sizes, of_a_person)


def very_busy(totals: Array, of_a_person: float) -> Array:
    """The places of such cards' totals, the busiest first."""
    cards = np.flatnonzero(totals >= max(of_a_person, LEAST_TIMES_THE_MEAN * totals.mean()))
    return cards[np.argsort(-totals[cards], kind="stable")[:MOST_CARDS]]


def most_of(
    by_card: Iterable[Mapping[str, Array]],
    labels: Mapping[str, Labels],
    sizes: Mapping[str, int],
    of_a_person: float,
) -> Busiest:
    """From each very busy card's counts at these `labels`, of axes that have so many in all."""
    telling = [axis for axis, size in sizes.items() if size >= MANY_LABELS]
    telling = [axis for axis in telling if axis.lower() in PLACES] or telling
    most, whole = {axis: np.zeros(len(own)) for axis, own in labels.items()}, 0.0
    for counts in by_card:
        if not (telling and all(2 * np.count_nonzero(counts[own]) > sizes[own] for own in telling)):
            most = {axis: np.maximum(own, counts[axis]) for axis, own in most.items()}
            whole = max(whole, *(own.sum() for own in counts.values()))
    if not whole:
        return {}
    found = {WHOLE_INPUT: {WHOLE_INPUT: float(whole)}}
    for axis, own in most.items():
        used = np.flatnonzero(own > of_a_person * (len(own) > VERY_MANY_LABELS))
        found[axis] = dict(zip(labels[axis].take(used).as_text().to_list(), own[used].tolist(), strict=True))
    return found


def _by_label(block: Block, card: int, mode: int) -> Array:
    counts, end = np.zeros(block.sizes[mode]), int(block.starts[card + 1])
    for first in range(int(block.starts[card]), end, _ENTRIES_AT_ONCE):
        run = slice(first, min(first + _ENTRIES_AT_ONCE, end))
        places = block.indices[run, mode - (mode > block.slice_mode)]
        counts += np.bincount(places, np.abs(block.values[run]), len(counts))
    return counts
