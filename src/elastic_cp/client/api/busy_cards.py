"""Takes out the anomalies that one very busy card can have made by coming or going.

The earlier periods' busiest cards were counted by their fits. The input's are counted only where a move that
one could make is listed. A card that is as busy on both sides has made nothing. A note names what is taken
out, since riders may have moved as the card did.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

import numpy as np

from elastic_cp.client.anomalies.findings import Anomaly, CellsLeftOut
from elastic_cp.client.anomalies.listed_cells import LEAST_DAY_SCORE
from elastic_cp.client.anomalies.question import WEEKDAY
from elastic_cp.client.changes.verdict import CLOSED, MOST_OF_A_CARD
from elastic_cp.client.groups import Grouping
from elastic_cp.client.notes import warn
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.label_tables import texts_of
from elastic_cp.client.results.layout import OWN
from elastic_cp.client.results.modes import numbering_of, time_of
from elastic_cp.errors import Forbidden, InputError
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import Filter
from elastic_cp.tensor.sums import busiest
from elastic_cp.tensor.sums.outages import PEAK
from elastic_cp.tensor.sums.tables import WHOLE_INPUT, Busiest, merged

SumBy = Callable[[Sequence[str], tuple[Filter, ...]], Margin]
"""Sums the input by some modes, with more filters. With several, it is by weekday too if it can be."""
Cells = Mapping[str, Collection[str]]
"""An anomaly's labels by mode. A group has several."""


def beyond_one_card(
    found: Sequence[Anomaly],
    results: Sequence[ResultFolder],
    grouped: Iterable[Grouping],
    days: int,
    sum_by: SumBy,
) -> list[Anomaly]:
    """The input has so many `days`. What has shut or opened stays listed, as does a shared shift."""
    result, groups = results[0], {own.name: own for own in grouped}
    most = MOST_OF_A_CARD * max(1, days / DAYS_A_WEEK) * result.summary.event_worth

    def cells_of(own: Anomaly) -> Cells:
        cells = {}
        for name, label in own.labels.items():
            if group := groups.get(name):
                labels = result.labels(group.mode)
                cells[group.mode] = texts_of(labels.filter(group.of(labels, False) == label))
            elif name in result.modes and not time_of(result, name):
                cells[name] = [str(label)]
        return cells

    doubted = {
        at: cells_of(own)
        for at, own in enumerate(found)
        if abs(own.observed - own.expected) < most
        and min(own.observed, own.expected) > CLOSED * max(own.observed, own.expected)
        and all(label is not None or name == WEEKDAY for name, label in own.labels.items())
        and own.labels.keys().isdisjoint(result.summary.rider_modes)
    }
    before: Busiest = {}
    for each in results if doubted else ():
        share = (days / len(each.summary.dates) if days and each.summary.dates else 1) / len(results)
        if sums := each.sums(OWN):
            before = merged(before, sums.busiest, lambda known, own, share=share: known + share * own)  # type: ignore[misc]
    now: list[Busiest] = [{}]
    if due := [
        cells
        for at, cells in doubted.items()
        if found[at].observed > found[at].expected or _most(before, cells)
    ]:
        try:
            now = _of_the_input(result, due, days, sum_by)
        except InputError:  # Too many cards use those labels to be counted.
            return list(found)

    weekday = numbering_of(result, WEEKDAY).label

    def stands(own: Anomaly, cells: Cells) -> bool:
        gap, had, has = abs(own.observed - own.expected), _most(before, cells), _most(now[0], cells)
        card = has - had if own.observed > own.expected else had - has
        if sum(label is not None for label in own.labels.values()) > len(cells):  # It is of one day.
            by_day = {weekday(day, "weekday"): _most(cards, cells) for day, cards in enumerate(now[1:])}
            then = by_day.get(own.labels.get(WEEKDAY), max(by_day.values(), default=has))  # type: ignore[arg-type]
            card = min(card, then if own.observed > own.expected else card * PEAK / DAYS_A_WEEK)
        return 3 * card <= gap or own.score * (1 - card / gap) >= LEAST_DAY_SCORE

    if excused := {at: found[at] for at, cells in doubted.items() if not stands(found[at], cells)}:
        moves = "; ".join(map(_in_words, excused.values()))
        warn(f"not listed, since one very busy card can have made the move: {moves}", CellsLeftOut, 4)
    return [own for at, own in enumerate(found) if at not in excused]


def _in_words(own: Anomaly) -> str:
    cell = ", ".join(f"{name} {label}" for name, label in own.labels.items() if label is not None)
    return f"{cell or 'the total'} has {own.observed:,.0f} for {own.expected:,.0f} expected"


def _most(cards: Busiest, cells: Cells) -> float:
    by_mode = (
        sum(cards[mode].get(own, 0) for own in labels) for mode, labels in cells.items() if mode in cards
    )
    return min([cards.get(WHOLE_INPUT, {}).get(WHOLE_INPUT, 0), *by_mode])


def _of_the_input(result: ResultFolder, moves: Sequence[Cells], days: int, sum_by: SumBy) -> list[Busiest]:
    """In all of it, and then on each weekday."""
    summary = result.summary

    def among(mode: str, labels: Iterable[str]) -> Filter:
        listed = Filter.packed(sorted(labels), summary.reading().exact_labels)
        return Filter(name=summary.names.asked_as(mode), keeps=True, listed=listed, is_inherited=True)

    if not (card := next(iter(summary.rider_modes), None)):
        return [{}]
    common = [mode for mode in moves[0] if all(mode in own for own in moves)][:1]
    totals = sum_by(
        [card], tuple(among(mode, {label for own in moves for label in own[mode]}) for mode in common)
    )
    least = busiest.LEAST_ROWS_A_WEEK * max(1, days / DAYS_A_WEEK) * summary.event_worth
    if not len(rows := busiest.very_busy(totals.sums, least)):
        return [{}]
    cards, places = (
        totals.labels[0].take(rows),
        [own for own in result.modes if own.lower() in busiest.PLACES],
    )
    only, counts, labels = among(card, cards.as_text().to_list()), {}, {}
    for mode in {*places, *(mode for own in moves for mode in own)} or result.modes[1:2]:
        try:
            margin = sum_by([card, mode], (only,))
        except Forbidden:  # A gateway lets no analyst choose a few cards.
            margin = sum_by([card, mode], ())
        counts[mode] = np.atleast_3d(margin.sums)[cards.positions_in(margin.labels[0])]
        if margin.labels[2:]:  # It has only the weekdays that it met.
            counts[mode] = counts[mode] @ np.eye(DAYS_A_WEEK)[margin.labels[2].values]
        labels[mode] = margin.labels[1]
    sizes = {mode: result.shape[result.mode_index(mode)] for mode in counts}
    return [
        busiest.most_of(
            ({mode: own[row][:, part].sum(-1) for mode, own in counts.items()} for row in range(len(cards))),
            labels,
            sizes,
            least,
        )
        for part in (slice(None), *([day] for day in range(DAYS_A_WEEK) if margin.labels[2:]))
    ]
