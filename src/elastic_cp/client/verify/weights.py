"""The weights of a result's cells, from its list of `--unknown`. It shares no folding with the fit."""

import itertools
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.observed import folding_of
from elastic_cp.model.block import Array
from elastic_cp.model.mask import Mask
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.input.unknown.cell_weights import Folding
from elastic_cp.tensor.input.unknown.declared import WHOLE

_Range = tuple[int, int, float, list[int]]
"""Its start and end within the period, its weight, and its row or WHOLE in each mode of time."""


def mask_of(result: ResultFolder) -> Mask | None:
    """By the rows of the stored factors. Its lifts are all 1."""
    summary = result.summary
    if summary.unknown_in is None or (folding := folding_of(summary)) is None:
        return None
    rows_of = {
        mode: {label: row for row, label in enumerate(_texts(result.stored(result.modes[mode]).labels()))}
        for mode in folding.modes
    }
    clock, timed = folding.clock(), folding.timed_modes
    by_quarter = np.zeros((len(clock.starts), 1 + len(timed)), np.int64)
    by_quarter[~clock.counts, 0] = -1
    for column, mode in enumerate(timed, 1):
        labels = time_labels(clock.on_days, summary.unknown_in.modes[mode].time_part or "")
        by_quarter[:, column] = [rows_of[mode].get(label, -1) for label in _texts(labels)]
    times, of_quarter = np.unique(by_quarter, axis=0, return_inverse=True)
    seconds = np.bincount(of_quarter.ravel(), clock.shares * QUARTER_S).clip(1e-300)

    plain, cells, weights = [mode for mode in folding.modes if mode not in timed], [], []
    for labels, ranges in _by_labels(folding, rows_of, plain).items():
        if not folding.is_timed:
            cells.append(np.array([labels]))
            weights.append(np.array([min(weight for _, _, weight, _ in ranges)]))
            continue
        lost = _lost_seconds(ranges, by_quarter[:, 1:], of_quarter.ravel(), clock.shares) / seconds
        touched = np.flatnonzero((lost > 0) & (times.min(axis=1) >= 0))
        cells.append(np.hstack([np.tile(np.array(labels, int), (len(touched), 1)), times[touched, 1:]]))
        weights.append((1 - lost[touched]).round(12))
    if not sum(map(len, cells)):
        return None
    found = np.vstack(cells)[:, np.argsort([*plain, *timed])].astype(np.uint32)
    order, lifts = np.lexsort(found.T[::-1]), [np.ones(len(rows)) for rows in rows_of.values()]
    return Mask(folding.modes, found[order], np.concatenate(weights)[order].astype(np.float32), lifts)


def _texts(labels: pa.Array) -> list[str]:
    return [str(int(label) if isinstance(label, bool) else label) for label in labels.to_pylist()]


def _by_labels(
    folding: Folding, rows_of: dict[int, dict[str, int]], plain: Sequence[int]
) -> dict[tuple[int, ...], list[_Range]]:
    """The ranges of each choice of rows in the modes that are not of time."""
    listed, found, columns = folding.rows, defaultdict(list), []
    for mode in (*plain, *folding.timed_modes):
        texts = listed.labels[mode].to_pylist() if mode in listed.codes else []
        rows = [*(rows_of[mode].get(text, WHOLE - 1) for text in texts), WHOLE]
        columns.append([rows[code] for code in listed.codes.get(mode, [WHOLE] * len(listed.weights))])
    starts, ends = (listed.times - folding.period[0]).tolist()
    for start, end, weight, *rows in zip(starts, ends, listed.weights.tolist(), *columns, strict=True):
        if min(rows) >= WHOLE:
            pairs = zip(plain, rows, strict=False)
            for own in itertools.product(
                *(rows_of[m].values() if row == WHOLE else [row] for m, row in pairs)
            ):
                found[own].append((start, end, weight, rows[len(plain) :]))
    return found


def _lost_seconds(ranges: Sequence[_Range], rows_by_quarter: Array, times: Array, shares: Array) -> Array:
    """In each choice of rows in the modes of time. `times` has each quarter's, and `shares` its weight."""
    cuts = {
        point
        for start, end, _, _ in ranges
        for point in (start, end, *range(-(-start // QUARTER_S) * QUARTER_S, end, QUARTER_S))
    }
    points = np.array(sorted(cuts))
    begins, observed = points[:-1], np.ones(len(points) - 1)
    for start, end, weight, rows in ranges:
        is_within = (begins >= start) & (begins < end)
        for column, row in enumerate(rows):
            if row != WHOLE:
                is_within &= rows_by_quarter[begins // QUARTER_S, column] == row
        observed[is_within & (observed > weight)] = weight
    quarters = begins // QUARTER_S
    return np.bincount(times[quarters], (1 - observed) * np.diff(points) * shares[quarters], times.max() + 1)
