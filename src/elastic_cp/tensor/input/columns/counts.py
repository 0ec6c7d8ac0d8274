"""Asks about a column that may hold counts, before each row is counted as 1.

A column is asked about for its name, or because the table may be grouped by other columns: it has no exact
times, and no two rows agree in those columns. As with the other doubts, the answer is the user's.
"""

import math
import re
from collections.abc import Iterator, Sequence
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.input.columns import samples
from elastic_cp.tensor.input.columns.doubts import INDEX_NAME, Sample, holds_clock_times
from elastic_cp.tensor.input.formats.delimited import is_unnamed
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import InputOptions

_ID_NAME = re.compile(r"(?i)(.*[^a-z])?(id|code|key|no|nr|mode\d)")
_RATE_NAME = re.compile(r"(?i)(.*[^a-z])?per[^a-z].+")
_TIME_NAME = re.compile(r"(?i)(.*[^a-z])?(year|month|week|day|hour|minute)")
_COUNT_NAME = re.compile(
    r"(?i)0|n|len|size|(n|num|number)[_ ].+|(.*[^a-z])?(counts?|count_star|cnt|sum|total|freq|frequency|qty"
    r"|quantity|ridership|riders|rides|trips|taps|entries|exits|boardings|passengers|volume)([^a-z].*)?"
)
_LABEL_OR_PRICE_NAME = re.compile(
    r"(?i)(.*[^a-z])?(id|card|ticket|rider|user|item|station|stop|origin|destination|route|line|zone|gate"
    r"|customer|platform|direction|device|validator|vehicle|bus|bike|operator|product|type|class|category|mode"
    r"|transaction|txn|seq|sequence|index|zip|date|time|timestamp|weekday|slot|age|fare|price|amount|cents"
    r"|epoch|dow|flag)\d*|(is|has)[^a-z].+"
)
_NUMBER = r"[-+]?[0-9]+([,.' ][0-9]{3})*([.,][0-9]+)?([eE][-+]?[0-9]+)?"
_WHOLE_NUMBER = r"[0-9]+([,.' ][0-9]{3})*([.,]0+)?|[0-9.]+[eE]\+?[0-9]+"
_OF_UNFITTED = " to count each row as 1"
_SURE_COLLISIONS = 20
_ROWS_TO_KNOW_A_SERIAL = 100


def among_modes(table: Table, fitted: list[str], sample: Sample, options: InputOptions) -> Iterator[str]:
    """Where every column became a mode. Only the last is known by the grouping of the others."""
    stored = [name for name in fitted if name in table.stored.types]
    for name in stored:
        cells, is_time = samples.filled(sample[name], options), _TIME_NAME.fullmatch(name)
        if _ID_NAME.fullmatch(name) or not samples.holds_integers(cells):
            continue
        is_last = name == stored[-1] and len(stored) > 2 and not is_time and len(pc.unique(cells)) > 1
        if _COUNT_NAME.fullmatch(name) or (
            is_last and _are_grouped([samples.codes(sample[own]) for own in stored[:-1]])
        ):
            yield f"{_question(name)}, if it holds labels"


def among_unfitted(table: Table, fitted: list[str], sample: Sample, options: InputOptions) -> Iterator[str]:
    """Where `--modes` leaves columns out. `sample` has at least the fitted ones."""
    kinds = {name: kind for name, kind in table.types.items() if not pa.types.is_nested(kind)}
    unfitted = [name for name in kinds if name not in fitted and name in table.stored.types]
    unfitted = [name for name in unfitted if name.lower() != (options.order_column or "").lower()]
    is_timed = any(_holds_exact_times(sample[name]) for name in fitted)  # Then no rows were grouped.
    possible = [
        name
        for name in unfitted
        if not (_ID_NAME.fullmatch(name) or options.sets_aside(name))
        and (
            _is_named_a_count(name) or (not is_timed and (name in table.untyped or _is_numeric(kinds[name])))
        )
    ]
    own = _first_rows(table, possible, sample)
    texts = {name: _first_texts(own[name], options) for name in possible}
    numbers = [name for name in possible if samples.all_match(texts[name], _NUMBER)]
    numbers = [name for name in numbers if not _is_serial(own[name], table.stored.files)]
    for name in filter(_is_named_a_count, numbers):
        are_ones = samples.all_match(texts[name], "1") and samples.is_constant(table, name, own[name])
        if samples.all_match(texts[name], _WHOLE_NUMBER) and not are_ones:
            yield _question(name) + _OF_UNFITTED
    numbers = [name for name in numbers if _RATE_NAME.fullmatch(name) or not _TIME_NAME.fullmatch(name)]
    if not is_timed and numbers:
        others = [name for name in unfitted if name not in numbers]
        for name in _measures(fitted, others, numbers, _first_rows(table, list(kinds), sample), texts):
            yield _question(name) + _OF_UNFITTED


def of_later_input(doubt: str) -> str | None:
    """A result settles no doubt of `among_unfitted`: one that had such a column would record the answer."""
    advice = (
        "The result counted its rows: rename it to `count` if it is to be added up; "
        "or say --count-rows (count_rows=True in Python) to count each row as 1"
    )
    return f"{doubt.rpartition(' Make it the value')[0]} {advice}" if doubt.endswith(_OF_UNFITTED) else None


def _is_named_a_count(name: str) -> bool:
    return bool(_COUNT_NAME.fullmatch(_in_words(name))) and not _ID_NAME.fullmatch(_in_words(name))


def _in_words(name: str) -> str:
    """`TapCount` is read as `Tap_Count`."""
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name)


def _question(name: str) -> str:
    return (
        f"column {name!r} looks like a count. Make it the value with --value {name} "
        f"(value={name!r} in Python); or say --count-rows"
    )


def _measures(
    fitted: list[str], others: list[str], numbers: list[str], sample: Sample, texts: Sample
) -> list[str]:
    """Those of `numbers` that are left once the rows are told apart, and that describe no single label."""
    codes = {name: samples.codes(cells) for name, cells in sample.items()}
    grouping: dict[str, np.ndarray] = {}
    rows = np.zeros_like(codes[numbers[0]])
    for name in (name for name in (*fitted, *others, *numbers) if name in codes):
        finer = samples.paired(rows, codes[name])
        if finer.max() > rows.max() and (name in fitted or not _are_distinct(codes[name])):
            grouping[name], rows = codes[name], finer
    left = [
        name
        for name in numbers
        if name not in grouping and not any(_describes(codes[name], own) for own in grouping.values())
    ]
    if not (left and _are_distinct(rows) and grouping):
        return []
    if _are_grouped(list(grouping.values())):
        return left
    if any(map(_holds_exact_times, sample.values())):
        return []
    # In a small or sparse table chance repeats no row either, so only a name can rule counts out.
    return [
        name
        for name in left
        if samples.all_match(texts[name], _WHOLE_NUMBER)
        and codes[name].any()
        and not (_LABEL_OR_PRICE_NAME.fullmatch(_in_words(name)) or _is_an_index(name, sample[name]))
    ]


def _is_an_index(name: str, cells: pa.Array) -> bool:
    return bool(INDEX_NAME.fullmatch(name)) or is_unnamed(name) or samples.counts_rows(cells.drop_null(), 1)


def _describes(codes: np.ndarray, labels: np.ndarray) -> bool:
    """Whether labels that recur always have the same cell beside them, as a station has its zone."""
    return bool(samples.paired(labels, codes).max() == labels.max() < len(labels) / 2)


def _are_grouped(columns: Sequence[np.ndarray]) -> bool:
    rows = len(columns[0])
    chance = math.prod(float(((n := np.bincount(each)) * (n - 1)).sum()) / rows**2 for each in columns)
    return chance * rows**2 / 2 >= _SURE_COLLISIONS and _are_distinct(reduce(samples.paired, columns))


def _are_distinct(codes: np.ndarray) -> bool:
    return bool(codes.max() + 1 == len(codes))


def _holds_exact_times(cells: pa.Array) -> bool:
    """As opposed to the starts of slots, which are multiples of five minutes."""
    if not holds_clock_times(cells):
        return False
    some = samples.thinned(cells)
    some = some.view(pa.timestamp(some.type.unit)) if pa.types.is_timestamp(some.type) else some
    return not samples.all_match(some.cast(pa.string()), r"[^:]*(:[0-9][05](:00([.,]0+)?)?([^:.,0-9].*)?)?")


def _is_serial(cells: pa.Array, files: int) -> bool:
    """Whole numbers that go up by one, or of which many rows repeat none, as those of transactions."""
    if pa.types.is_floating(cells.type) or not samples.holds_integers(cells):
        return False
    if len(cells) >= samples.ROWS_COMPARED and _are_distinct(samples.codes(cells)):
        return True
    return len(cells) >= _ROWS_TO_KNOW_A_SERIAL and samples.counts_rows(cells.drop_null(), files)


def _is_numeric(kind: pa.DataType) -> bool:
    return bool(pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind))


def _first_rows(table: Table, names: list[str], at_hand: Sample) -> Sample:
    return at_hand if at_hand.keys() >= set(names) else samples.first_rows(table, names) or {}


def _first_texts(cells: pa.Array, options: InputOptions) -> pa.Array:
    if not (_is_numeric(cells.type) or is_text(cells.type)):
        return pa.nulls(0, pa.string())
    return samples.filled(cells[: samples.CELLS_MATCHED], options).cast(pa.string())
