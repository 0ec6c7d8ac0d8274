"""Whether an input without a key holds rows twice. No row is ever removed: the input is refused.

Rules:
- Whole rows are compared only where over `SUSPECT_SHARE` of a file's rows repeat in the fitted columns.
- A column that is constant in each file, such as the time of an export, is left out, unless folders give it.
  So is one that numbers each file's rows.
- Two files are refused if they share more rows than the repeats within each explain. So are one and the rest.
- If the sample is too thin to judge two files, they are sampled again by themselves.
- If rows crowd into few cells, all are sampled again, by the other columns that tell them apart.
- Cells may recur in tables of counts. So with a value, nearly all cells that both have must agree in it.
- Where a column would be unique but for the repeats, they need no such proof, and one file is refused too.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NoReturn

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.labels import offsets_of
from elastic_cp.tensor.repeats.counts import Equals, count_distinct, share_of
from elastic_cp.tensor.repeats.whole_rows import NEARLY_UNIQUE, Order, RowSample, Spread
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
LEAST_GAIN = 2
"""Two files are sampled again only if so many times more of their rows are taken."""
SAMPLES_OF_A_PAIR = 4
"""The size of that sample, as a multiple of the first."""

_ADVICE = (
    "Name the columns that identify a row with --key{key}, and the last of each key counts; "
    "or say --allow-overlap if every row is to count"
)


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
) -> list[Order]:
    """Returns what to sample for another call, if these samples cannot decide."""
    pieces = defaultdict(list)
    for order, sample in found:
        pieces[0 if schema.is_one_table else order.file].append(sample)
    if any(sample.wanted for _, sample in found):
        return _spread_out(files, found, [RowSample.union(own) for own in pieces.values()])
    by_file = {at: sample for at in sorted(pieces) if len((sample := RowSample.union(pieces[at])).rows)}
    if not by_file:
        return []
    paths, ids = [files[at].path for at in by_file], RowSample.union(sample for _, sample in found).ids
    constant = set.intersection(*(set(sample.constants) for sample in by_file.values()))
    constant -= {name.lower() for at in by_file for name, _ in files[at].partitions}
    numbering = set.intersection(*(set(own.row_numbers()) for own in by_file.values()))
    ids = tuple(name for name in ids or () if name not in numbering or len(by_file) == 1)
    samples = [sample.without(constant, numbering) for sample in by_file.values()]
    advice = _ADVICE.format(key=f", as in --key {ids[0]} if that is unique through all files" if ids else "")

    def refuse(one: str, other: str, share: float, apart: Sequence[str] = ()) -> NoReturn:
        but = f" They differ only in {', '.join(apart)}, which is constant in each." if apart else ""
        raise InputError(
            f"{one} and {other} share rows ({_percent(share)} of the smaller), "
            f"which would count twice.{but} {advice}"
        )

    distinct, numbers, excesses = [np.unique(own.with_values()) for own in samples], list(by_file), {}
    for one, other in _likest_pairs(distinct):
        a, b = samples[one], samples[other]
        share, excesses[numbers[one], numbers[other]] = _copied(a, b, schema, bool(ids))
        if share:
            apart = sorted(name for name in constant if a.constants[name] != b.constants[name])
            refuse(paths[one], paths[other], share, apart)
    if len(samples) > 2 and excesses and (schema.dated_mode or samples[0].times):
        one = _most_shared(distinct)
        rest = RowSample.union([*samples[:one], *samples[one + 1 :]])
        is_like_one_file = count_distinct(rest.rows) >= NEARLY_UNIQUE * rest.size
        if is_like_one_file and (share := _copied(samples[one], rest, schema, bool(ids))[0]):
            refuse(paths[one], "the other files", share)
    for path, own, once in zip(paths, samples, distinct, strict=True) if ids else ():
        if (share := 1 - len(once) / own.size) > SUSPECT_SHARE:
            raise InputError(
                f"{path}: {_percent(share)} of its rows repeat another in every column, "
                f"and would count twice. {advice}"
            )
    return _closer_look(files, excesses, found[0][0])


def _spread_out(
    files: Sequence[InputFile], found: Sequence[tuple[Order, RowSample]], by_file: Sequence[RowSample]
) -> list[Order]:
    """The same pieces, by all that any wanted. A column that counts on through the files is taken too."""
    wanted = [sample.wanted for _, sample in found if sample.wanted]
    read = [own for own in by_file if own.numberings is not None]
    runs = {name for own in read for name in own.numberings or ()}
    ignored = tuple(sorted(runs.intersection(*(own.row_numbers() for own in read))))
    serials = sorted(runs.difference(ignored))[:1]
    columns = sorted({*serials, *(name for own in wanted for name in own.columns)})
    spread = Spread(tuple(columns), any(own.by_value for own in wanted), 1.0, ignored)

    def distinct_rows(file: InputFile, own: Spread | None) -> float:
        return file.rows / file.pieces * (own.distinct_share if own and not serials else 1)

    share = share_of(round(sum(distinct_rows(files[order.file], sample.wanted) for order, sample in found)))
    return [order._replace(share=share, spread=spread) for order, _ in found]


def _copied(one: RowSample, other: RowSample, schema: Schema, has_ids: bool) -> tuple[float, float]:
    """The share of the smaller that is in the other, or 0 if chance explains it; and the deviations."""
    a, b = _multiplicities(one, other)
    shared, fewer = int(np.minimum(a, b).sum()), min(one.size, other.size)
    excess, (agreeing, telling, disagreeing) = max(_excess(a, b), _ties(a, b)), _values(one, other)
    is_proven = excess > DEVIATIONS or (has_ids and shared > SUSPECT_SHARE * fewer)
    has_times = bool(schema.dated_mode or one.times or other.times)
    if (
        not (has_times or one.dates or other.dates)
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


def _closer_look(
    files: Sequence[InputFile], excesses: Mapping[tuple[int, int], float], last: Order
) -> list[Order]:
    """At the likeliest pair, if its excess would pass in a sample of its own."""
    if not excesses:
        return []
    pair = max(excesses, key=excesses.__getitem__)
    share = share_of(sum(files[at].rows for at in pair) // SAMPLES_OF_A_PAIR)
    gain = share / last.share
    if gain < LEAST_GAIN or not excesses[pair] <= DEVIATIONS < excesses[pair] * math.sqrt(gain):
        return []
    return [Order(at, piece, share, False, last.spread) for at in pair for piece in range(files[at].pieces)]


def _most_shared(distinct: Sequence[Array]) -> int:
    """The file with the most rows that another has."""
    hashes, files = _with_files(distinct)
    _, codes, holders = np.unique(hashes, return_inverse=True, return_counts=True)
    return int(np.bincount(files, holders[codes] > 1).argmax())


def _with_files(rows: Sequence[Array]) -> tuple[Array, Array]:
    return np.concatenate(rows), np.repeat(np.arange(len(rows)), list(map(len, rows)))


def _likest_pairs(rows: Sequence[Array]) -> Iterator[tuple[int, int]]:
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
    disagreeing = len(np.intersect1d(one.rows, other.rows)) - len(np.unique(one.rows[at]))
    return len(at), len(at) - int(np.unique(one.values[at], return_counts=True)[1].max()), disagreeing


def _percent(share: float) -> str:
    return f"{share:.0%}" if share >= 0.01 else f"{share:.2%}"
