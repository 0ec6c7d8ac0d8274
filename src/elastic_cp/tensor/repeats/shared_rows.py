"""Whether two samples of whole rows share more than chance explains, and which are worth comparing."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import sorted_distinct
from elastic_cp.tensor.repeats.whole_rows import RowSample
from elastic_cp.tensor.source import Schema

SUSPECT_SHARE = 0.001
DEVIATIONS = 5.0
"""Of the excess of shared rows. Without repeats within the files, that is over 25 rows."""
DISAGREEING_SHARE = 0.05
FEWEST_TELLING_VALUES = 10
PAIRS_COMPARED = 64
MOST_MEETINGS = 1_000_000
"""Of two files in one row, by which those pairs are chosen."""


def copied(one: RowSample, other: RowSample, schema: Schema, has_ids: bool) -> tuple[float, float]:
    """The share of the smaller that is in the other, or 0 if chance explains it; and the deviations."""
    a, b = _multiplicities(one, other)
    shared, fewer = int(np.minimum(a, b).sum()), min(one.size, other.size)
    excess, (agreeing, telling, disagreeing) = max(_excess(a, b), _ties(a, b)), _values(one, other)
    is_proven = excess > DEVIATIONS or (has_ids and shared > SUSPECT_SHARE * fewer)
    has_times = bool(schema.dated_mode or one.having("times") or other.having("times"))
    if (
        not (has_times or one.having("dates") or other.having("dates"))
        and one.has_each_cell_once()
        and other.has_each_cell_once()
    ):
        # The other columns of such a table are further values, as the revenue is beside the taps.
        disagreeing = len(np.intersect1d(one.cells, other.cells, assume_unique=True)) - agreeing
        is_proven &= disagreeing <= agreeing
    if schema.value is not None and not (is_proven and has_ids and has_times):
        if telling >= FEWEST_TELLING_VALUES and disagreeing <= DISAGREEING_SHARE * telling:
            is_proven |= bool(a.max() == b.max() == 1)
        elif has_times:  # Some rows may have been corrected.
            is_proven &= disagreeing <= max(telling, DISAGREEING_SHARE * agreeing)
        else:  # The values tell nothing, as with a flat fare, or they tell against it.
            is_proven &= disagreeing <= SUSPECT_SHARE * agreeing and shared == fewer
    is_proven |= len(a) > 1 and np.array_equal(a, b)
    return is_proven * shared / fewer, excess


def most_shared(distinct: Sequence[Array]) -> int:
    """The file with the most rows that another has."""
    hashes, files = _with_files(distinct)
    _, codes, holders = np.unique(hashes, return_inverse=True, return_counts=True)
    return int(np.bincount(files, holders[codes] > 1).argmax())


def _with_files(rows: Sequence[Array]) -> tuple[Array, Array]:
    return np.concatenate(rows), np.repeat(np.arange(len(rows)), list(map(len, rows)))


def likest_pairs(rows: Sequence[Array]) -> Iterator[tuple[int, int]]:
    """By the cosine of their distinct rows, of which those in few files weigh most and are taken first."""
    hashes, files = _with_files(rows)
    order = np.argsort(hashes, kind="stable")
    _, firsts, sizes = np.unique(hashes[order], return_index=True, return_counts=True)
    files, norms, room = files[order], np.zeros(len(rows)), MOST_MEETINGS
    pairs, weights = [np.empty(0, np.int64)], [np.empty(0)]
    for size in np.unique(sizes).tolist():
        first, second = np.triu_indices(taken := min(size, PAIRS_COMPARED), 1)
        holders = files[firsts[sizes == size][: max(1, room // max(1, len(first))), None] + np.arange(taken)]
        norms += np.bincount(holders.ravel(), minlength=len(rows)) / size
        pairs.append((holders[:, first] * len(rows) + holders[:, second]).ravel())
        weights.append(np.full(len(pairs[-1]), 1 / size))
        if (room := room - len(pairs[-1])) <= 0:
            break
    met, codes = np.unique(np.concatenate(pairs), return_inverse=True)
    one, other = np.divmod(met, len(rows))
    cosines = np.bincount(codes, np.concatenate(weights)) / np.sqrt(norms[one] * norms[other])
    for best in np.argsort(-cosines, kind="stable")[:PAIRS_COMPARED]:
        yield int(one[best]), int(other[best])


def _multiplicities(one: RowSample, other: RowSample) -> tuple[Array, Array]:
    """How often each distinct row is in either."""
    distinct, codes = np.unique(np.concatenate([one.with_values(), other.with_values()]), return_inverse=True)
    a, b = np.split(codes, [len(one.rows)])
    return np.bincount(a, one.counts, len(distinct)), np.bincount(b, other.counts, len(distinct))


def _excess(a: Array, b: Array) -> float:
    """Pairs of equal rows across two files, less what the pairs within them lead to expect, in deviations.

    If the files' rows are drawn independently, each term's mean is at most 0, whatever their distributions.
    Where those are the same, its variance is 1.
    """
    ratio, pairs = b.sum() / a.sum(), (a + b) * (a + b - 1) / 2
    terms = a * b - (ratio * a * (a - 1) + b * (b - 1) / ratio) / 2
    return float((terms[pairs > 0] / np.sqrt(pairs[pairs > 0])).sum()) / math.sqrt(np.count_nonzero(pairs))


def _ties(a: Array, b: Array) -> float:
    """Rows that repeat exactly as often in both files, less those that do not, in deviations.

    Drawn independently, a row that both have, and one repeats, ties with a chance of at most 3/7.
    """
    are_tied = (a == b)[a * b > 1]
    return (2 * int(are_tied.sum()) - len(are_tied)) / math.sqrt(max(1, len(are_tied)))


def _values(one: RowSample, other: RowSample) -> tuple[int, int, int]:
    """Of the cells that both have: those that agree, that agree in an uncommon value, and that differ."""
    _, at, _ = np.intersect1d(one.with_values(), other.with_values(), return_indices=True)
    in_both = np.intersect1d(sorted_distinct(one.rows), sorted_distinct(other.rows), assume_unique=True)
    disagreeing = len(in_both) - len(sorted_distinct(one.rows[at]))
    return len(at), len(at) - int(np.unique(one.values[at], return_counts=True)[1].max()), disagreeing
