"""Every label of a mode with its count, busiest hours and components, for looking one up."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import WITHHELD, shown_as
from elastic_cp.client.results.imputed_shares import LEAST_FILLED, Filling
from elastic_cp.client.results.modes import hours_at, named, plural, time_of
from elastic_cp.client.results.similarity import places_among
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.days.calendar import HOURS_A_DAY
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.tables import DAY, HOUR, Sums

MOST_LABELS = 20_000
"""About 3 MB of page, which can still be mailed."""
LEAST_SHARE = 0.02
MOST_PEAKS, LEAST_PEAK_COUNT = 2, 10
"""An hour with fewer counts is no peak, and may show one rider's trips."""


@dataclass(frozen=True)
class Entry:
    label: str
    amount: float
    is_filled: bool
    """Some of its cells were not observed. An exact amount lacks them, and the model's has them."""
    hours: list[int]
    """Its busiest of the day, largest first."""
    shares: list[tuple[int, float]]
    """Of the label's own amount, by component, largest first."""


@dataclass(frozen=True)
class Index:
    noun: str
    entries: list[Entry]
    """In the order of the labels."""
    left_out: int
    is_exact: bool
    """Whether the amounts are sums of the observed rows, and not the model's."""


def index(result: ResultFolder, mode: str, sums: Sums | None, filling: Filling) -> Index:
    labels, amounts = _busiest(result, mode)
    totals, by_hour = amounts.sum(axis=1), np.zeros((len(labels), HOURS_A_DAY))
    is_filled = (filling.at(mode, labels) * amounts).sum(axis=1) > LEAST_FILLED * totals
    if is_exact := bool(sums and mode in sums.labels):
        assert sums
        rows = Labels.from_strings(label_tables.texts_of(labels)).positions_in(sums.labels[mode])
        totals = np.append(np.asarray(sums.over(mode)), 0)[rows]
        by_hour = np.vstack([_by_hour(result, sums, mode), np.zeros(HOURS_A_DAY)])[rows]
        if result.summary.omitted_modes and (table := sums.table(mode)) and table.unknown is not None:
            is_filled |= np.append(table.unknown, False)[rows]  # A copy has no list of its outages.
    else:
        is_filled |= amounts @ filling.by_component > LEAST_FILLED * totals
    entries, shown = [], shown_as(result, mode, labels)
    shares = amounts / np.where(sums_of := amounts.sum(axis=1, keepdims=True), sums_of, 1)
    largest, ranked = shares.max(axis=1, keepdims=True), np.argsort(-shares, axis=1)
    counts = np.count_nonzero(shares >= np.where(largest, largest.clip(max=LEAST_SHARE), LEAST_SHARE), axis=1)
    # Its place among the others would tell how a hidden label begins.
    for row in sorted(pc.sort_indices(labels).to_pylist(), key=lambda row: shown[row] is WITHHELD):
        own = shares[row].tolist()
        hours = [] if shown[row] is WITHHELD else peaks(by_hour[row].tolist())
        components = [(c, own[c]) for c in ranked[row, : counts[row]].tolist()]
        entries.append(Entry(named(str(shown[row]), mode), totals[row], is_filled[row], hours, components))
    return Index(
        plural(result, mode), entries, result.shape[result.mode_index(mode)] - len(entries), is_exact
    )


def _busiest(result: ResultFolder, mode: str) -> tuple[pa.Array, Array]:
    labels, amounts = pa.nulls(0, result.stored(mode).label_type), np.empty((0, result.rank))
    least = -1.0
    for more_labels, rows in result.parts(mode):
        rivals = np.flatnonzero(np.abs(rows) @ np.abs(result.weights).astype(rows.dtype) > least)
        labels = pa.concat_arrays([labels, more_labels.take(as_arrow(rivals)).cast(labels.type)])
        amounts = np.concatenate([amounts, np.abs(rows[rivals] * result.weights)])
        if len(labels) > MOST_LABELS:
            busiest = np.argsort(-amounts.sum(axis=1))[:MOST_LABELS]
            labels, amounts = labels.take(as_arrow(busiest)), amounts[busiest]
            least = amounts[-1].sum()
    return labels, amounts


def _by_hour(result: ResultFolder, sums: Sums, mode: str) -> Array:
    """(labels, hours of the day). Where the tables allow, an hour is not made quiet by its outages."""
    clocks = {HOUR: sums.labels[HOUR].values} if HOUR in sums.labels else {}
    for own in (own for own in result.exported_modes if own in sums.labels and own != mode):
        if time_of(result, own) in ("hour", "hour-of-week") and (hours := hours_at(result, own)) is not None:
            clocks[own] = hours[places_among(sums.labels[own].to_arrow(), result.labels(own))] % HOURS_A_DAY
    by_hour = np.zeros((HOURS_A_DAY, len(sums.labels[mode])))
    for axis, hours in list(clocks.items())[:1]:
        if (table := sums.table(DAY, axis, mode)) and table.unknown is not None:
            is_known = ~table.unknown
            np.add.at(
                by_hour, hours, (table.values * is_known).sum(axis=0) / is_known.mean(axis=0).clip(1e-9)
            )
        elif (own_sums := sums.over(axis, mode)) is not None:
            np.add.at(by_hour, hours, own_sums)
    return by_hour.T


def peaks(by_hour: Sequence[float]) -> list[int]:
    """The busiest hour, and another that has half as much and lies beyond a dip."""
    found, least = list[int](), max(LEAST_PEAK_COUNT, max(by_hour) / 2)
    for hour in sorted(range(HOURS_A_DAY), key=by_hour.__getitem__, reverse=True):
        if by_hour[hour] < least or len(found) == MOST_PEAKS:
            break
        near = [(hour + by) % HOURS_A_DAY for by in (-2, -1, 1, 2)]
        if by_hour[hour] >= max(map(by_hour.__getitem__, near)) and not (found and found[0] in near):
            found.append(hour)
    return found
