"""Which labels and times `--where`, `--leave-out`, `--since` and `--until` keep, in files and in datasets."""

from contextlib import suppress
from datetime import date
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy, is_text, text_array
from elastic_cp.tensor.days.calendar import MORNING, day_of
from elastic_cp.tensor.input.columns import cells, derived, listed_dates, near_misses
from elastic_cp.tensor.input.columns.timestamps import (
    DAY_S,
    HOUR_S,
    off_service_days,
    on_service_days,
    time_labels,
)
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.spellings import TWO_SPELLINGS, fractions_in
from elastic_cp.tensor.source import Filter, InputOptions, Mode, Schema, Seen

_FIRST_ROWS = 4096
_OF_WHOLE_DAYS = ("date", "weekday", "week", "month")


class Selected(NamedTuple):
    is_kept: np.ndarray
    seen: Seen


def kept(column: Mode, stored: pa.Array, schema: Schema, options: InputOptions) -> Selected:
    """Of one of a dataset's columns: its labels, or as int64 its local seconds if it has a `time_part`.

    `schema` is the fit's, whose `filters` say which column each `--where` is of. `--since` and `--until` are
    of its dated mode's column, or without one of that which dates the dataset.
    """

    def labels_of(mode: Mode | None, own: Filter | None = None) -> pa.Array | None:
        if mode and mode.derived_from == (column.source.lower(),):
            return derived.of_stored(mode, stored, column, options)
        if mode is None or _column_of(mode) != _column_of(column):
            return None
        if not mode.time_part:
            return stored
        return time_labels(on_its_days(as_numpy(stored), mode, own, options), mode.time_part)

    is_kept, seen = np.ones(len(stored), np.bool_), Seen()
    if not len(stored):
        return Selected(is_kept, seen)
    if tells_the_date(column, schema, options):
        is_kept &= within_period(as_numpy(stored), options)
    try:
        for number, own in enumerate(schema.filters):
            if (labels := labels_of(own, options.where[number])) is not None:
                found = passing(number, own, labels, options)
                # A row that its lookup lacks stays, so that it is refused.
                is_lacking = as_numpy(pc.equal(labels, "")) if own.derived_from else False
                is_kept, seen = is_kept & (found.is_kept | is_lacking), seen | found.seen
        for name, hashes in options.leave_out:
            if (mode := schema.mode_called(name)) and (labels := labels_of(mode)) is not None:
                is_kept &= ~(is_listed := listed("--leave-out", mode, hashes, labels, options))
                seen |= Seen(lists=frozenset([name] if is_listed.any() else []))
    except cells.BadCell as bad:
        raise InputError(f"column {column.source!r}: {bad}") from None
    return Selected(is_kept, seen)


def on_its_days(seconds: np.ndarray, mode: Mode, own: Filter | None, options: InputOptions) -> np.ndarray:
    """A job's times of the filter's `mode`, as the dataset had them whose filter it is."""
    if not (own and own.day_starts):
        return seconds
    theirs = replace(options, day_starts=own.day_starts)
    if theirs.day_starts_s == options.day_starts_s:
        return seconds
    if mode.has_service_days:
        return on_service_days(off_service_days(seconds, options), theirs)
    is_timed = not options.day_starts_s and (seconds % DAY_S).any()
    return on_service_days(seconds, theirs) if is_timed else seconds


def tells_the_date(column: Mode, schema: Schema, options: InputOptions) -> bool:
    if not column.time_part or column.undated:
        return False
    if schema.dated_mode:
        return _column_of(schema.dated_mode) == _column_of(column)
    said = (options.dated_by or column.source).strip().lower()
    return column.source.lower() in (said, said.partition("+")[0])


def _column_of(mode: Mode) -> list[str]:
    return [name.lower() for name in mode.sources]


def within_period(seconds: np.ndarray, options: InputOptions) -> np.ndarray:
    first, last = day_of(options.since or date.min), day_of(options.until or date.max)
    return np.asarray((seconds >= first * DAY_S) & (seconds < (last + 1) * DAY_S))


def days_seen(seconds: np.ndarray, column: Mode, schema: Schema, options: InputOptions) -> Seen:
    """What the times of the dated `column` show before `--where` chooses among their rows."""
    hours = as_numpy(pc.unique(as_arrow(seconds // HOUR_S)))
    days, hours = np.divmod(hours[within_period(hours * HOUR_S, options)], DAY_S // HOUR_S)
    chosen = np.unique(days)

    def labels_of(mode: Mode) -> pa.Array | None:
        applies = mode.time_part in _OF_WHOLE_DAYS and mode.source.lower() == column.source.lower()
        return time_labels(chosen * DAY_S, str(mode.time_part)) if applies and len(chosen) else None

    for number, own in enumerate(schema.filters):
        if (labels := labels_of(own)) is not None:
            chosen = chosen[passing(number, own, labels, options).is_kept]
    for name, hashes in options.leave_out:
        if (mode := schema.mode_called(name)) and (labels := labels_of(mode)) is not None:
            chosen = chosen[~listed("--leave-out", mode, hashes, labels, options)]
    return Seen(
        days=frozenset(days[(hours >= MORNING) | column.whole_days].tolist()),
        touched_days=frozenset(days.tolist()),
        skipped_days=frozenset(np.setdiff1d(days, chosen).tolist()),
    )


def passing(number: int, mode: Mode, labels: pa.Array, options: InputOptions) -> Selected:
    """Under the `--where` with that number."""
    own = options.where[number]
    if own.listed is None and own.is_of_dataset:
        raise InputError(
            f"the result's dataset chose its rows by {own.name}, and those labels were stripped from the "
            "result; use the whole result, or give a warm start --where for that column"
        )
    coded = _coded(labels)
    codes = as_numpy(coded.indices)
    try:
        is_listed = listed("--where", mode, own.listed or "", coded.dictionary, options)
    except cells.BadCell as bad:
        raise cells.BadCell(int((codes == bad.row).argmax()), str(bad)) from None
    found = coded.dictionary.filter(as_arrow(is_listed))
    named = (
        _named(own, mode, frozenset(found.unique().to_pylist()), options) if own.due and own.labels else []
    )
    matched = frozenset((number, label) for label in ["", *named] if len(found))
    return Selected((is_listed == own.keeps).take(codes), Seen(matched=matched))


def _coded(labels: pa.Array) -> pa.Array:
    """So that a label is looked up once. Where they hardly repeat, finding the repeats would cost more."""
    if pa.types.is_dictionary(labels.type):
        return labels
    if 2 * len(labels[:_FIRST_ROWS].unique()) > _FIRST_ROWS:
        return pa.DictionaryArray.from_arrays(as_arrow(np.arange(len(labels))), labels, safe=False)
    return labels.dictionary_encode()


@lru_cache(maxsize=256)
def _named(own: Filter, mode: Mode, found: frozenset[object], options: InputOptions) -> list[str]:
    """Those of the filter's labels that stand for one of those `found`, in whatever spelling."""
    texts = [str(label) for label in found]
    asked = as_arrow(np.array(list(found), np.int64)) if mode.kind == "integer" else text_array(texts)

    def is_found(hashes: str) -> bool:
        if left_out.among(asked, hashes).any():
            return True
        with suppress(cells.BadCell):  # It only resembles one that another of the labels stands for.
            return bool(listed("--where", mode, hashes, asked, options).any())
        return False

    return [
        label
        for label in own.labels
        if label in texts or (texts and is_found(Filter.packed([label], options.exact_labels)))
    ]


def listed(option: str, mode: Mode, hashes: str, labels: pa.Array, options: InputOptions) -> np.ndarray:
    """As between two files, `007` and `7` are one id or two only once the user has said which."""
    found = left_out.among(labels, hashes, but_for_zeros=options.strip_zeros)
    if option == "--where" and not options.exact_labels and is_text(labels.type):
        fractions = fractions_in(labels)
        found |= _among_as_numbers(labels, fractions, hashes) if fractions else False
    if mode.label_type == "bool":
        truths = left_out.among_but_for_case(text_array(["false", "true"]), hashes)
        found |= truths.take(as_numpy(labels.cast(pa.int64())))
    if mode.time_part == "date":
        listed_dates.require_dates(f"{option} {mode.name}", hashes)
        days = labels if pa.types.is_dictionary(labels.type) else labels.dictionary_encode()
        ways = listed_dates.among(days, hashes, mode.date_order, is_stated=options.date_order_is_stated)
        found |= np.all(ways, axis=0)
        cause = f"may be a date of {option}; write those like 2024-01-31, or say --date-order"
        cells.refuse(labels, np.any(ways, axis=0) & ~found, cause)
    if not (options.strip_zeros or options.exact_labels):
        cause = f"and one in the list of {option} {TWO_SPELLINGS}. --strip-zeros joins them"
        cells.refuse(labels, left_out.among(labels, hashes, but_for_zeros=True) & ~found, cause)
    if not options.exact_labels:
        found |= left_out.among_as_uuids(labels, hashes)
        cause = f"and one in the list of {option} differ only in case, and {TWO_SPELLINGS}"
        cells.refuse(labels, left_out.among_but_for_case(labels, hashes) & ~found, cause)
    if not (options.exact_labels or mode.time_part):
        if option == "--where" and is_text(labels.type) and left_out.among(text_array(["0"]), hashes)[0]:
            found |= as_numpy(pc.is_in(labels, text_array(["-0"])))  # A column of floats has two zeros.
        near_misses.refuse(option, hashes, labels, found)
    return found


def _among_as_numbers(labels: pa.Array, fractions: list[str], hashes: str) -> np.ndarray:
    """One file may have a price as the number 2.5, and another as the text 2.50."""
    is_listed = left_out.among(text_array([text.rstrip("0") for text in fractions]), hashes)
    return as_numpy(pc.is_in(labels, text_array(fractions).filter(as_arrow(is_listed))))
