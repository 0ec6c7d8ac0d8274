"""Whether an input without a key holds rows twice. No row is ever removed: the input is refused.

Rules:
- Whole rows are compared only where over `SUSPECT_SHARE` of a file's rows repeat in the fitted columns.
- A column that is constant in each file, such as the time of an export, is left out, unless folders give it.
- Two files are refused if they share more rows than the repeats within each explain.
- Cells may recur in tables of counts. So with a value, nearly all cells that both have must agree in it.
- Where a column would be unique but for the repeats, they need no such proof, and one file is refused too.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.labels import offsets_of
from elastic_cp.tensor.repeats.counts import Equals, share_of
from elastic_cp.tensor.repeats.whole_rows import RowSample
from elastic_cp.tensor.source import InputFile, InputOptions, Schema

SUSPECT_SHARE = 0.001
DEVIATIONS = 5.0
"""Of the excess of shared rows. Without repeats within the files, that is over 25 rows."""
DISAGREEING_SHARE = 0.05
FEWEST_TELLING_VALUES = 10
FILES_SEARCHED_FOR_IDS = 3
PAIRS_COMPARED = 64
MOST_MEETINGS = 1_000_000
"""Of two files in one row, by which those pairs are chosen."""

_ADVICE = (
    "Name the columns that identify a row with --key{key}, and the last of each key counts; "
    "or say --allow-overlap if every row is to count"
)


class Order(NamedTuple):
    """A piece to sample."""

    file: int
    piece: int
    share: float
    seeks_ids: bool


def is_needed(schema: Schema, options: InputOptions) -> bool:
    return not (schema.key or options.allow_overlap)


def orders(files: Sequence[InputFile], equals: Equals, schema: Schema, options: InputOptions) -> list[Order]:
    """`files` are in the order of their pieces' numbers."""
    if not is_needed(schema, options):
        return []
    firsts = offsets_of(np.array([file.pieces for file in files]))
    listed = (np.searchsorted(firsts, equals.files, "right") - 1).tolist()
    shares = {
        at: count / max(1, files[at].rows) for at, count in zip(listed, equals.with_equals, strict=True)
    }
    sharing = {at for at, is_shared in zip(listed, equals.are_shared, strict=True) if is_shared}
    suspects = [at for at in listed if shares[at] > SUSPECT_SHARE and (schema.others or at in sharing)]
    involved = sorted({*suspects, *(sharing if sharing.intersection(suspects) else ())})
    searched = sorted(suspects, key=lambda at: -shares[at])[: FILES_SEARCHED_FOR_IDS - 1]
    searched += sorted(involved, key=lambda at: -files[at].rows)[:1]
    share = share_of(sum(files[at].rows for at in involved))
    return [
        Order(at, piece, share, not piece and at in searched)
        for at in involved
        for piece in range(files[at].pieces)
    ]


def refuse_repeats(
    files: Sequence[InputFile], found: Sequence[tuple[Order, RowSample]], schema: Schema
) -> None:
    pieces = defaultdict(list)
    for order, sample in found:
        pieces[0 if schema.is_one_table else order.file].append(sample)
    by_file = {at: sample for at in sorted(pieces) if len((sample := RowSample.union(pieces[at])).rows)}
    if not by_file:
        return
    paths, whole = [files[at].path for at in by_file], RowSample.union(sample for _, sample in found)
    samples = _without_constants(list(by_file.values()), [files[at] for at in by_file])
    rows = [sample.with_values() for sample in samples]
    advice = _ADVICE.format(key=f", as in --key {whole.ids[0]}" if whole.ids else "")
    has_times = bool(schema.dated_mode or whole.has_times)

    for one, other in _likest_pairs(rows):
        a, b = _multiplicities(rows[one], rows[other])
        shared, fewer = int(np.minimum(a, b).sum()), min(len(rows[one]), len(rows[other]))
        is_proven = _excess(a, b) > DEVIATIONS or bool(whole.ids and shared > SUSPECT_SHARE * fewer)
        if schema.value is not None and not (is_proven and whole.ids and has_times):
            agreeing, telling, disagreeing = _values(samples[one], samples[other])
            if telling >= FEWEST_TELLING_VALUES and disagreeing <= DISAGREEING_SHARE * telling:
                is_proven |= bool(a.max() == b.max() == 1)
            else:  # The values tell nothing, as with a flat fare, or they tell against it.
                is_proven &= disagreeing <= SUSPECT_SHARE * agreeing and (has_times or shared == fewer)
        if is_proven or (len(a) > 1 and np.array_equal(a, b)):
            raise InputError(
                f"{paths[one]} and {paths[other]} share rows ({_percent(shared / fewer)} of the smaller), "
                f"which would count twice. {advice}"
            )
    for path, own in zip(paths, rows, strict=True) if whole.ids else ():
        if (share := 1 - len(np.unique(own)) / len(own)) > SUSPECT_SHARE:
            raise InputError(
                f"{path}: {_percent(share)} of its rows repeat another in every column, "
                f"and would count twice. {advice}"
            )


def _without_constants(samples: Sequence[RowSample], files: Sequence[InputFile]) -> list[RowSample]:
    names = set.intersection(*(set(sample.constants) for sample in samples))
    names -= {name.lower() for file in files for name, _ in file.partitions}
    terms = (np.uint64(sum(sample.constants[name] for name in names) % 2**64) for sample in samples)
    return [
        msgspec.structs.replace(own, rows=own.rows - term) for own, term in zip(samples, terms, strict=True)
    ]


def _likest_pairs(rows: Sequence[Array]) -> Iterator[tuple[int, int]]:
    """By the cosine of their distinct rows, of which those in few files weigh most and are taken first."""
    distinct = [np.unique(own) for own in rows]
    hashes, files = np.concatenate(distinct), np.repeat(np.arange(len(rows)), list(map(len, distinct)))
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


def _multiplicities(one: Array, other: Array) -> tuple[Array, Array]:
    """How often each distinct row is in either."""
    distinct, codes = np.unique(np.concatenate([one, other]), return_inverse=True)
    a, b = (np.bincount(own, minlength=len(distinct)) for own in np.split(codes, [len(one)]))
    return a.astype(np.float64), b.astype(np.float64)


def _excess(a: Array, b: Array) -> float:
    """Pairs of equal rows across two files, less what the pairs within them lead to expect, in deviations.

    If the files' rows are drawn independently, each term's mean is at most 0, whatever their distributions.
    Where those are the same, its variance is 1.
    """
    ratio, pairs = b.sum() / a.sum(), (a + b) * (a + b - 1) / 2
    terms = a * b - (ratio * a * (a - 1) + b * (b - 1) / ratio) / 2
    return float((terms[pairs > 0] / np.sqrt(pairs[pairs > 0])).sum()) / math.sqrt(np.count_nonzero(pairs))


def _values(one: RowSample, other: RowSample) -> tuple[int, int, int]:
    """Of the cells that both have: those that agree, that agree in an uncommon value, and that differ."""
    _, at, _ = np.intersect1d(one.with_values(), other.with_values(), return_indices=True)
    disagreeing = len(np.intersect1d(one.rows, other.rows)) - len(np.unique(one.rows[at]))
    return len(at), len(at) - int(np.unique(one.values[at], return_counts=True)[1].max()), disagreeing


def _percent(share: float) -> str:
    return f"{share:.0%}" if share >= 0.01 else f"{share:.2%}"
