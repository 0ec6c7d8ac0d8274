"""Whether an input without a key holds rows twice. No row is ever removed: the input is refused.

Rules:
- Whole rows are judged only where over `SUSPECT_SHARE` of a file's kept rows repeat in the fitted columns.
- A column that is constant in each file, such as the time of an export, is left out, unless folders give it.
  So is one that numbers each file's rows. If one only may, the rows are judged with it and without.
- Two files are refused if they share more rows than the repeats within each explain. So are one and the rest.
- Cells may recur in tables of counts. So with a value, nearly all cells that both have must agree in it.
- Where a column would be unique but for the repeats, they need no such proof, and one file is refused too.
- Rows are sampled again if they crowd into few cells, if filters left few, if unfitted dates may have been
  misread, if some ids lost digits, or if the sample is too thin to judge two files.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NoReturn

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import sorted_distinct
from elastic_cp.tensor.input.columns.agreement import without_format
from elastic_cp.tensor.input.columns.time_spellings import ORDERS, DateOrder
from elastic_cp.tensor.labelling.labels import offsets_of
from elastic_cp.tensor.repeats import ids, shared_rows
from elastic_cp.tensor.repeats.counts import Equals, count_distinct, share_of
from elastic_cp.tensor.repeats.shared_rows import DEVIATIONS, SUSPECT_SHARE
from elastic_cp.tensor.repeats.whole_rows import Census, Order, Roles, RowSample, Spread, likely_date_order
from elastic_cp.tensor.source import InputFile, InputOptions, Schema

__all__ = ["DEVIATIONS", "SUSPECT_SHARE", "is_needed", "orders", "refuse_repeats"]

Found = Sequence[tuple[Order, RowSample]]
_Excesses = dict[tuple[int, int], float]

LEAST_GAIN = 2
"""Files are sampled again only if so many times more of their rows are taken."""
SAMPLES_OF_A_PAIR = 4
"""The size of that sample, as a multiple of the first."""

_ADVICE = (
    "Name the columns that identify a row with --key{key}, and the last of each key counts; "
    "or say --allow-overlap if every row is to count"
)


def is_needed(schema: Schema, options: InputOptions) -> bool:
    return not (schema.key or options.allow_overlap)


def orders(files: Sequence[InputFile], equals: Equals, schema: Schema, options: InputOptions) -> list[Order]:
    """`files` are in the order of their pieces' numbers. Any of them may have lost all the dropped rows."""
    if options.allow_overlap and not schema.key:
        _refuse_compressed_copies(files)
    if not is_needed(schema, options):
        return []
    firsts = offsets_of(np.array([file.pieces for file in files]))
    listed = (np.searchsorted(firsts, equals.files, "right") - 1).tolist()
    shared = {at for at, is_shared in zip(listed, equals.are_shared, strict=True) if is_shared}
    counts = dict(zip(listed, equals.with_equals.tolist(), strict=True))
    counts = {at: count for at, count in counts.items() if schema.others or at in shared}
    dropped = 0 if not options.may_drop_rows else math.inf if equals.dropped is None else equals.dropped
    suspects = {
        at for at, count in counts.items() if count > SUSPECT_SHARE * _fewest_kept(files[at], dropped)
    }
    involved = sorted(suspects | shared if suspects & shared else suspects)
    rows = sum(files[at].rows for at in involved)
    return [
        Order(at, piece, share_of(rows), float(counts[at]), ids.share_for(rows))
        for at in involved
        for piece in range(files[at].pieces)
    ]


def _refuse_compressed_copies(files: Sequence[InputFile]) -> None:
    """`a.csv.gz` beside `a.csv` is one file, and no overlap of two."""
    seen: dict[tuple[str, str], InputFile] = {}
    for file in (file for file in files if file.rows and file.likeness):
        if (other := seen.setdefault((without_format(file.path), file.likeness), file)).path != file.path:
            raise InputError(
                f"{other.path} and {file.path} look like the same file under two names, so its entries would "
                "count twice; leave one out, or rename it if both are to count"
            )


def _fewest_kept(file: InputFile, dropped: float) -> float:
    """The rows of text are only estimated."""
    return max(0, file.rows - 2 * dropped)


def refuse_repeats(
    files: Sequence[InputFile], found: Found, schema: Schema, *, no_key: bool = False
) -> list[Order]:
    """Returns what to sample for another call, if these samples cannot decide.

    Under a dataset's `no_key` the repeats within one file count, and only files that overlap are refused.
    """
    found, pieces = sorted(found, key=lambda pair: pair[0][:2]), defaultdict(list)
    for order, sample in found:
        pieces[0 if schema.is_one_table else order.file].append(sample)
    last, whole = found[0][0], RowSample.union(sample for _, sample in found)
    if not (last.roles or _has_suspects(found)):
        return []
    roles = last.roles or _roles(
        [Census.joined([own.census for own in some]) for some in pieces.values()], whole, schema
    )
    again = [order._replace(roles=roles) for order, _ in found]
    if any(sample.wanted for _, sample in found):
        spread, share = _spread_out([sample for _, sample in found], roles, last)
        return [order._replace(share=share, spread=spread) for order in again]
    shown = [order for order in ORDERS if whole.having(order) & whole.having("guessed")]
    if shown and not last.date_order and likely_date_order(schema) not in shown:
        return [order._replace(date_order=shown[0]) for order in again]
    by_file = {at: sample for at, some in pieces.items() if len((sample := RowSample.union(some)).rows)}
    excesses = _judge(files, by_file, roles, schema, no_key) if by_file else {}
    share = share_of(sum(sample.census.kept for _, sample in found))
    if not last.roles and share >= LEAST_GAIN * last.share:
        return [order._replace(share=share) for order in again]
    if not last.date_order and (other := _other_date_order(whole, shown, schema)):
        return [order._replace(date_order=other) for order in again]
    if spoilt := whole.having("rounded") & whole.having("long") - set(roles.row_numbers):
        roles = Roles((), (*roles.row_numbers, *sorted(spoilt)), roles.counters, ())
        return [order._replace(roles=roles) for order in again]
    return _closer_look(excesses, found, roles)


def _kept(found: Found) -> dict[int, int]:
    kept = defaultdict[int, int](int)
    for order, sample in found:
        kept[order.file] += sample.census.kept
    return kept


def _has_suspects(found: Found) -> bool:
    kept = _kept(found)
    return any(order.with_equals > SUSPECT_SHARE * kept[order.file] for order, _ in found)


def _roles(files: Sequence[Census], whole: RowSample, schema: Schema) -> Roles:
    """Times are no ids, since a few meet by chance, and a key of them would remove real rows."""
    firsts = [own.firsts for own in files if own.firsts is not None]
    runs = set.intersection(*map(set, firsts)) if firsts else set()
    numbers = {name for name in runs if all(own[name] in (0, 1) for own in firsts)}
    counters = runs.union(schema.numbering).intersection(schema.others) - numbers

    def ids_without(left_out: set[str]) -> tuple[str, ...]:
        found = ids.ids_among([own.distinct for own in files], has_row_numbers=bool(left_out))
        found -= left_out | whole.having("dates", "clocks")
        return tuple(sorted(found, key=lambda name: (name in counters, name)))

    return Roles(
        ids_without(numbers), tuple(sorted(numbers)), tuple(sorted(counters)), ids_without(numbers | counters)
    )


def _other_date_order(whole: RowSample, shown: Sequence[DateOrder], schema: Schema) -> DateOrder | None:
    """Dates that show no order may be a copy of some that need none, or that show another."""
    if len(shown) > 1:
        return next(order for order in shown if order != likely_date_order(schema))
    is_known = shown or any(mode.date_order for mode in (*schema.modes, *schema.filters))
    return "mdy" if not is_known and whole.having("guessed") & whole.having("plain") else None


def _judge(
    files: Sequence[InputFile], by_file: Mapping[int, RowSample], roles: Roles, schema: Schema, no_key: bool
) -> _Excesses:
    constant = set.intersection(*(set(sample.constants) for sample in by_file.values()))
    constant -= {*roles.ids, *(name.lower() for at in by_file for name, _ in files[at].partitions)}

    def without(numbering: Collection[str], own_ids: Sequence[str]) -> _Excesses:
        samples = {at: sample.without(constant, numbering) for at, sample in by_file.items()}
        return _refuse_shared(files, samples, constant, own_ids, schema, no_key)

    excesses = without(roles.row_numbers, roles.ids)
    # Without times, or in one log for each vehicle, a serial number is all that tells like rows apart.
    is_timed = schema.dated_mode or any(own.having("times") - constant for own in by_file.values())
    are_alike = all(len({own.constants[name] for own in by_file.values()}) == 1 for name in constant)
    is_known = roles.ids_beside_counters or (is_timed and are_alike)
    if counters := [name for name in roles.counters if is_known or name in schema.numbering]:
        excesses |= without([*roles.row_numbers, *counters], roles.ids_beside_counters)
    return excesses


def _refuse_shared(
    files: Sequence[InputFile],
    by_file: Mapping[int, RowSample],
    constant: Collection[str],
    own_ids: Sequence[str],
    schema: Schema,
    no_key: bool,
) -> _Excesses:
    paths, samples = [files[at].path for at in by_file], list(by_file.values())
    advice = _ADVICE.format(
        key=f", as in --key {own_ids[0]} if that is unique through all files" if own_ids else ""
    )

    def refuse(one: str, other: str, share: float, apart: Sequence[str] = ()) -> NoReturn:
        but = f" They differ only in {', '.join(apart)}, which is constant in each." if apart else ""
        raise InputError(
            f"{one} and {other} share rows ({_percent(share)} of the smaller), "
            f"which would count twice.{but} {advice}"
        )

    distinct, numbers, excesses = [sorted_distinct(own.with_values()) for own in samples], list(by_file), {}
    for one, other in shared_rows.likest_pairs(distinct):
        a, b = samples[one], samples[other]
        share, excesses[numbers[one], numbers[other]] = shared_rows.copied(a, b, schema, bool(own_ids))
        if share:
            apart = sorted(name for name in constant if a.constants[name] != b.constants[name])
            refuse(paths[one], paths[other], share, apart)
    if len(samples) > 2 and excesses and (schema.dated_mode or samples[0].having("times")):
        one = shared_rows.most_shared(distinct)
        rest = RowSample.union([*samples[:one], *samples[one + 1 :]])
        is_like_one_file = count_distinct(rest.rows) >= ids.NEARLY_UNIQUE * rest.size
        if is_like_one_file and (share := shared_rows.copied(samples[one], rest, schema, bool(own_ids))[0]):
            refuse(paths[one], "the other files", share)
    for path, own, once in zip(paths, samples, distinct, strict=True) if own_ids and not no_key else ():
        if (share := 1 - len(once) / own.size) > SUSPECT_SHARE:
            raise InputError(
                f"{path}: {_percent(share)} of its rows repeat another in every column, "
                f"and would count twice. {advice}"
            )
    return excesses


def _spread_out(samples: Sequence[RowSample], roles: Roles, last: Order) -> tuple[Spread, float]:
    """By all that any piece wanted, and with what share. A counter is taken if nothing else will do."""
    wanted = Spread.joined([(0, last.spread), *((own.census.kept, own.wanted) for own in samples)])
    assert wanted is not None
    serials = roles.counters[:1] if wanted.distinct_share < 1 else ()
    distinct = sum(own.census.kept for own in samples) * (1 if serials else wanted.distinct_share)
    spread = Spread(tuple(sorted({*serials, *wanted.columns})), wanted.by_value, 1.0)
    return spread, last.share if last.spread else share_of(round(distinct))


def _closer_look(excesses: _Excesses, found: Found, roles: Roles) -> list[Order]:
    """At the likeliest pair, if its excess would pass in a sample of its own."""
    if not excesses:
        return []
    pair, kept = max(excesses, key=excesses.__getitem__), _kept(found)
    share = share_of(sum(kept[at] for at in pair) // SAMPLES_OF_A_PAIR)
    gain = share / found[0][0].share
    if gain < LEAST_GAIN or not excesses[pair] <= DEVIATIONS < excesses[pair] * math.sqrt(gain):
        return []
    return [order._replace(share=share, roles=roles) for order, _ in found if order.file in pair]


def _percent(share: float) -> str:
    return f"{share:.0%}" if share >= 0.01 else f"{share:.2%}"
