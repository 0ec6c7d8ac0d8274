"""What a result observed. It is worked out once, at the export, and every comparison asks here.

Rules:
- A label's *doubt* is the part of its count, in hundredths, that rests on the model's filling.
- A cell that was dark counts in full towards that, and one of weight w with (1 - w)^2, since its own rows
  tell its level. Without a mode of hours, an outage within a day may have taken several times its share.
- A label with a doubt of a half or more is *unobserved*. No comparison includes it, on either side.
- So are the labels of a weekday of which the period has no date, because it was closed or is absent.
- Where `strip` withheld an unobserved label, so is every label of that mode that the copy lacks.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, hours_at, mode_of_days
from elastic_cp.client.results.summary import Summary
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import (
    CLOCK_PARTS,
    DAYS_A_WEEK,
    HOURS_A_DAY,
    MOST_DATES,
    day_of,
)
from elastic_cp.tensor.input.unknown.cell_weights import Folding
from elastic_cp.tensor.labelling.shown import is_public_by_name
from elastic_cp.tensor.lookup import ABSENT, rows_among
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums.outages import PEAK

WHOLE, UNOBSERVED = label_tables.WHOLE, 50
"""Doubts. The first is for a label of which nothing was observed, or an unobserved one without rows."""

Doubts = Mapping[str, Mapping[str, int]]
"""By mode and label."""


def folding_of(summary: Summary) -> Folding | None:
    """Its list of `--unknown`, as the fit applied it. None if no row of it lies in the period."""
    options = msgspec.convert(summary.options, InputOptions)
    if summary.unknown_in is None or not (options.unknown and options.unknown.packed):
        return None
    shares = [(day_of(date), share) for date, share in summary.day_shares]
    folding = Folding(summary.unknown_in, options, list(map(day_of, summary.dates)), shares)
    return folding if folding.modes else None


def doubts_of(result: ResultFolder) -> Doubts:
    """An earlier release's result has only its list, so there the model's margins stand for the input's."""
    if (summary := result.summary).doubts is not None:
        return label_tables.unpacked(summary.doubts)
    if (folding := folding_of(summary)) is None:
        return {}
    labels = {mode: result.labels(result.modes[mode]) for mode in folding.modes}
    margins = {mode: np.abs(result.matrix(result.modes[mode])) @ np.abs(result.weights) for mode in labels}
    return worked_out(summary, folding, labels, margins, are_full=True)


def worked_out(
    summary: Summary,
    folding: Folding,
    labels: Mapping[int, pa.Array],
    margins: Mapping[int, Array],
    *,
    are_full: bool = False,
) -> Doubts:
    """`labels` and `margins` are of the folding's modes. A model's margins `are_full`, unlike an input's.

    Riders get no doubts: nothing compares them.
    """
    assert summary.unknown_in
    found, modes = folding.folded(labels), summary.unknown_in.modes
    rows, lost = dict(zip(folding.modes, found.cells.T, strict=True)), 1 - found.weights
    has_hours = any(modes[mode].time_part in CLOCK_PARTS for mode in folding.timed_modes)
    of_cells = lost**2 if has_hours or folding.has_whole_days else np.minimum(1, PEAK * lost)

    def by_label(mode: int, sizes: Mapping[int, Array], values: Array) -> Array:
        others = [(own / (own.sum() or 1))[rows[other]] for other, own in sizes.items() if other != mode]
        return np.bincount(rows[mode], values * np.prod(others, axis=0), len(labels[mode]))

    even = {mode: np.ones(len(labels[mode])) for mode in rows}
    observed = {mode: 1.0 if are_full else (1 - by_label(mode, even, lost)).clip(0.01) for mode in rows}
    full = {mode: margins[mode] / observed[mode] for mode in rows}
    first = {mode: WHOLE * by_label(mode, full, of_cells) for mode in rows}
    compared = {mode: full[mode] * (first[mode] < UNOBSERVED) for mode in rows}
    doubts = {}
    for mode in rows:
        is_short = len(labels[mode]) <= MOST_DATES
        is_kept = mode != summary.slice_mode or modes[mode].time_part
        if is_short and (is_kept or is_public_by_name(modes[mode].name, summary.public)):
            # What is left out with another mode's labels leaves no doubt of the rest.
            rest = (WHOLE * by_label(mode, compared, of_cells)).clip(max=UNOBSERVED - 1)
            own = np.where(first[mode] < UNOBSERVED, rest, first[mode].clip(max=WHOLE - 1)).round()
            own[by_label(mode, even, lost) > 1 - 1e-9] = WHOLE
            dark = (
                folding.dark_for(mode, UNOBSERVED / WHOLE).to_pylist() if mode in folding.rows.codes else []
            )
            absent = sorted({*dark}.difference(label_tables.texts_of(labels[mode])))
            doubts[modes[mode].name] = label_tables.table_of(labels[mode], own) | dict.fromkeys(absent, WHOLE)
    return doubts


def doubts_at(
    result: ResultFolder, mode: str, labels: pa.Array, doubts: Doubts, weekdays: Sequence[int]
) -> Array:
    """Of these labels, in a period with these `doubts` and with so many of each weekday."""
    found = label_tables.looked_up(labels, doubts.get(mode))
    if not all(weekdays) and (days := weekdays_at(result, mode, labels)) is not None:
        found[np.array(weekdays)[days] == 0] = WHOLE
    return found


def own_doubts_at(result: ResultFolder, mode: str, labels: pa.Array) -> Array:
    found = doubts_at(result, mode, labels, doubts_of(result), result.summary.weekdays)
    if mode in result.summary.withheld_gaps:
        found[rows_among(labels, result.labels(mode)) == ABSENT] = WHOLE
    return found


def weekdays_at(result: ResultFolder, mode: str, labels: pa.Array) -> Array | None:
    """None unless the mode tells the weekdays of the result's period."""
    is_of_days = mode == mode_of_days(result) and has_the_dates(result, mode)
    hours = hours_at(result, mode, labels) if is_of_days and len(labels) else None
    return None if hours is None else hours // HOURS_A_DAY % DAYS_A_WEEK
