"""Which columns of a file are the modes and the value, and what kind of labels each mode has."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import is_bytes, is_text
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, PARTS_OF_A_DAY, TIME_PARTS
from elastic_cp.tensor.input import zones
from elastic_cp.tensor.input.columns import counts, doubts, order, samples
from elastic_cp.tensor.input.columns.cells import BadCell, holds_hashes, unusable
from elastic_cp.tensor.input.columns.meanings import meanings_of
from elastic_cp.tensor.input.columns.timestamps import (
    can_be_dates,
    check_time_options,
    fits_format,
    has_clock,
    has_times_of_day,
    holds_clocks,
    holds_dates,
    holds_timestamps,
    lacks_dates,
    lacks_seconds,
    refuse_other_calendars,
    shown_date_order,
)
from elastic_cp.tensor.input.formats.delimited import is_unnamed
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.labelling.spellings import fractions_in
from elastic_cp.tensor.source import INSTANT, MOST_MODES, Evidence, Filter, InputOptions, Mode, Schema

_VALUE_NAMES = ("value", "count")
_RESERVED_NAMES = (
    "%all",
    "%component",
    "%day",
    "%hour",
    "%quarter",
    "%sum",
    "%total",
    "%unknown",
    "%weekday",
)
"""Tables of sums have these beside the modes' names."""
_LARGEST_SIZE = 2**31 - 1
_MOST_FRACTIONS = 4096


class NoColumnToFilter(InputError):
    """A file lacks the column by which a result's dataset chose its rows."""


class _Asked(NamedTuple):
    """One item of `--modes`."""

    column: str
    part: str | None = None
    clock_column: str | None = None


def choose_schema(table: Table, options: InputOptions) -> Schema | None:
    check_time_options(options)
    if not table.rows:
        line = tuple(table.stored.untyped)
        return Schema(modes=(), value=None, only_line=line) if line else None
    asked = [_split_mode(table, _with_part(table, text, options)) for text in options.modes or ()]
    named = [table.find(name) for each in asked for name in (each.column, each.clock_column) if name]
    for name in (options.as_text or ()) if options.dataset_edition is None else ():
        table.find(name if name in table.types else name.strip())
    value, key = _value_column(table, options, named), _key_columns(table, options)
    if not asked:  # A key of one column is unique by row, and so is no mode.
        named = [name for name in table.types if not _is_value(table, name, value, options) and [name] != key]
        named = [name for name in named if name.lower() != (options.order_column or "").lower()]
    if not named:
        raise InputError(f"{table.path}: a tensor needs 2 to 8 modes, but the file has only a value")
    unsure_value = value is not None and not options.value and value.lower() == "value"
    unsure_value = unsure_value and table.first_index is None and not table.ranges()
    all_columns = unsure_value or table.stored.untyped
    flat = [name for name, kind in table.types.items() if all_columns and not pa.types.is_nested(kind)]
    sample = samples.first_rows(table, list(dict.fromkeys([*flat, *named, *key])))
    if sample is None:
        return None
    spelled = [table.find(each.column) for each in asked if not each.part] if asked else named
    for name in [*spelled, *([table.find(value)] if value and unsure_value else [])]:
        _refuse_unusable(table, name, sample[name], is_value=name not in named)
    if not asked:
        named = [name for name in named if not is_unnamed(name) or len(samples.filled(sample[name], options))]
        asked = list(map(_Asked, named))

    may_be_price = bool(value and unsure_value and doubts.may_be_price(value, sample))

    def all_doubts() -> Iterator[str]:
        yield from doubts.of_header(table, sample, options)
        if not options.modes:
            yield from doubts.of_modes(table, {name: sample[name] for name in named}, options)
        if not (value or options.modes or options.count_rows):
            yield from counts.among_modes(table, named, sample, options)
        if options.modes and not value and not all(map(options.sets_aside, table.types)):
            yield from counts.among_unfitted(table, [*named, *key], sample, options)
        if value and may_be_price:
            yield doubts.of_price(value)

    doubt = next((f"{table.path}: {doubt}" for doubt in all_doubts()), None)
    try:
        schema = Schema(
            modes=_modes(table, asked, sample, options), value=value, doubt=doubt, may_be_price=may_be_price
        )
    except InputError:
        if doubt:
            raise InputError(doubt) from None
        raise
    schema = replace(schema, key=tuple(_key_mode(table, name, sample, options) for name in options.key or ()))
    schema = replace(schema, order=order.described(table, options))
    schema = replace(schema, filters=tuple(_filter_mode(table, own, options) for own in options.where))
    schema = replace(schema, flaw=table.stored.lake() or _utc_clock(table.stored, [*named, *key], options))
    for name, _ in options.leave_out:
        if not schema.mode_called(name):
            names = ", ".join(mode.name for mode in schema.modes)
            raise InputError(f"--leave-out {name}: there is no such mode; the modes are {names}")
    return schema


def dates_among(
    table: Table, names: Sequence[str], options: InputOptions, *, are_named: bool = False
) -> Iterator[Mode]:
    """Those of the columns that hold dates or timestamps. None is refused.

    Digits alone could be an id, unless the columns `are_named` as dates.
    """
    sample = (samples.first_rows(table, list(map(table.find, names))) if names else None) or {}
    for name in names if sample else ():
        with suppress(InputError, BadCell, pa.ArrowException):
            is_dated = are_named and can_be_dates(samples.filled(sample[table.find(name)], options), options)
            asked = _Asked(name, "date" if is_dated else None)
            mode = _mode(table, asked, name, sample, replace(options, keeps_times=True), 0)
            if mode.time_part and not mode.undated:
                yield replace(mode, evidence=None, whole_days=False)


def _utc_clock(table: Table, names: list[str], options: InputOptions) -> str | None:
    """A zone's offset depends on the date, and a column of dates beside them may be local or UTC's."""
    for name in names:
        if name in table.types and table.is_utc_clock(name) and options.timezone != "UTC":
            return (
                f"the times of day in column {name!r} are marked as UTC, and cannot be put on the local "
                "clock. Store timestamps or local times; or fit them as they are stored, with --timezone UTC"
            )
    return None


def _refuse_unusable(table: Table, name: str, cells: pa.Array, *, is_value: bool) -> None:
    try:
        if is_bytes(cells.type) if is_value else pa.types.is_timestamp(cells.type):
            zones.as_text(cells[: None if is_bytes(cells.type) else 1])
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
        raise InputError(f"{table.path}, column {name!r}: {unusable(cells, error)}") from None


def _modes(
    table: Table, asked: list[_Asked], sample: dict[str, pa.Array], options: InputOptions
) -> tuple[Mode, ...]:
    if not 2 <= len(asked) <= MOST_MODES:
        raise InputError(
            f"{table.path}: a tensor needs 2 to 8 modes, not {len(asked)} "
            f"({', '.join(each.column for each in asked)}); choose them with --modes"
        )
    if options.shape is not None and len(options.shape) != len(asked):
        raise InputError(f"--shape has {len(options.shape)} sizes, but {table.path} has {len(asked)} modes")
    modes = []
    for position, (each, name) in enumerate(zip(asked, _mode_names(asked), strict=True)):
        if name in _RESERVED_NAMES:
            raise InputError(f"{table.path}: a mode cannot be called {name!r}; rename the column")
        mode = _mode(table, each, name, sample, options, options.shape[position] if options.shape else 0)
        cells = samples.filled(sample[own := table.find(each.column)], options) if not options.modes else ()
        is_kept_time = options.keeps_times and mode.time_part
        if len(cells) and mode.declared is None and table.first_index is None and not is_kept_time:
            evidence = replace(
                mode.evidence or Evidence(),
                unrepeated=samples.unrepeated(table, own, sample[own]),
                counts_rows=samples.counts_rows(cells, table.stored.files),
            )
            mode = replace(mode, evidence=evidence)
        modes.append(mode)
    if any(mode.evidence and mode.evidence.counts_rows for mode in modes):
        return tuple(_with_constancy(table, mode, sample) for mode in modes)
    return tuple(modes)


def _mode(
    table: Table, asked: _Asked, name: str, sample: dict[str, pa.Array], options: InputOptions, size: int
) -> Mode:
    (column, part, clock), own = asked, table.find(asked.column)
    cells, are_all = samples.filled(sample[own], options), len(sample[own]) >= table.rows
    is_untyped = part is None and own in table.untyped
    evidence = Evidence(blank=not len(cells) and are_all, has_clock=is_untyped and has_clock(cells))
    seems_dates = is_untyped and not evidence.has_clock and holds_dates(cells)
    if whole_days := seems_dates or (part is None and pa.types.is_date(cells.type)):
        part = "date"
    if options.keeps_times:
        if asked.part in CLOCK_PARTS and not lacks_dates(cells, options):
            part = "hour-of-week"  # It demands both a date and a time of every cell.
        elif evidence.has_clock or holds_timestamps(cells) or fits_format(cells, options):
            part, whole_days = "date", False
    if part is None:
        mode = _label_mode(table, name, own, table.ranges().get(own), cells, options)
    else:
        mode = replace(_time_mode(table, name, own, part, cells, options), clock_column=clock)
        times = samples.filled(sample[table.find(clock)], options) if clock else cells
        mode = replace(mode, by_minute=lacks_seconds(samples.thinned(times), mode.date_order, options))
        if options.day_starts_s and not (whole_days or mode.undated):
            spread = (samples.filled(each, options) for each in samples.spread_rows(table, own))
            is_timed = (has_times_of_day(each, mode.date_order, options) for each in chain([cells], spread))
            mode = replace(mode, has_service_days=bool(clock) or part in CLOCK_PARTS or any(is_timed))
    if sources := table.derived.get(own):
        if part or table.first_index is not None:
            raise InputError(
                f"{table.path}: {column!r} is made from other columns, so it is no time or index"
            )
        mode = replace(mode, derived_from=tuple(map(str.lower, sources)))
    mode = _with_size(table, replace(mode, first_index=table.first_index, whole_days=whole_days), size)
    if part is None and mode.declared is None and not options.labels_as_written:
        evidence = _with_spellings(evidence, cells, options, are_all=are_all)
        evidence = replace(evidence, keeps_zeros_apart=samples.keeps_zeros_apart(table, own, cells))
    return replace(mode, column=None if column == name else column, evidence=evidence)


def _key_columns(table: Table, options: InputOptions) -> list[str]:
    try:
        key = [table.find(name if name in table.types else name.strip()) for name in options.key or ()]
    except InputError as error:
        raise InputError(f"--key: {error}") from None
    if len(set(key)) < len(key) or len(key) > MOST_MODES:
        raise InputError(f"--key takes up to {MOST_MODES} distinct columns, not {','.join(key)}")
    return key


def _key_mode(table: Table, name: str, sample: dict[str, pa.Array], options: InputOptions) -> Mode:
    """Timestamps and times of day count in full. Any other column is read as it would be as a mode."""
    name = name if name in table.types else name.strip()
    cells = samples.filled(sample[own := table.find(name)], options)
    _refuse_unusable(table, own, cells, is_value=False)
    is_time = holds_timestamps(cells) or (is_text(cells.type) and holds_dates(cells[:1]) and has_clock(cells))
    if is_time or (
        options.spelling_edition >= 7 and (holds_clocks(cells, options) or fits_format(cells, options))
    ):
        mode = _time_mode(table, name, own, "date", cells, options)
        return replace(mode, kind="integer", label_type="int64", time_part=INSTANT)
    # The files of an earlier release's dataset may spell hours both ways. An add follows the stored keys.
    pads = options.spelling_edition < 7 and holds_clocks(cells, options)
    return replace(_mode(table, _Asked(name), name, sample, options, 0), declared=None, pads_hours=pads)


def _filter_mode(table: Table, own: Filter, options: InputOptions) -> Mode:
    """The column is read as it would be as a mode, but its numbers may have fractions."""
    asked = _split_mode(table, name := own.name, "--where")
    try:
        columns = [table.find(each) for each in (asked.column, asked.clock_column) if each]
    except InputError as error:
        if own.is_of_dataset:
            raise NoColumnToFilter(
                f"{error}. The result's dataset chose its rows by {name}; if this input has only rows that "
                "all of the result's filters would keep, say --where ''"
            ) from None
        raise InputError(f"--where: {error}") from None
    sample = samples.first_rows(table, columns) or {}
    mode = _mode(table, asked, name, sample, replace(options, keeps_times=False), 0)
    if mode.time_part:
        return mode
    if holds_timestamps(sample[columns[0]]):
        raise InputError(f"--where {name}: that column has timestamps, so name a part, as in {name}:date")
    if pa.types.is_floating(table.types[columns[0]]):
        mode = replace(mode, kind="text", label_type="auto")
    return replace(mode, declared=None)


def _with_constancy(table: Table, mode: Mode, sample: dict[str, pa.Array]) -> Mode:
    own = table.find(mode.source)
    is_constant = samples.is_constant(table, own, sample[own])
    return replace(mode, evidence=replace(mode.evidence or Evidence(), is_constant=is_constant))


def _with_spellings(evidence: Evidence, cells: pa.Array, options: InputOptions, *, are_all: bool) -> Evidence:
    cells = samples.spelled(cells)
    evidence = replace(evidence, meanings=meanings_of(cells, options.date_order))
    fractions = fractions_in(cells)[:_MOST_FRACTIONS] if is_text(cells.type) else []
    digits = None if options.strip_zeros else samples.digits_of(cells, are_all=are_all)
    return replace(evidence, digits=digits, fractions=tuple(fractions))


def _with_part(table: Table, text: str, options: InputOptions) -> str:
    """A dataset keeps `date+time` whole, so no part of it need be named."""
    is_joined = "+" in text and ":" not in text and text.strip().lower() not in map(str.lower, table.types)
    return f"{text}:date" if is_joined and options.keeps_times else text


def _split_mode(table: Table, text: str, option: str = "--modes") -> _Asked:
    text = text if text in table.types else text.strip()
    column, colon, part = text.rpartition(":")
    if text in table.types or not colon:
        return _Asked(text)
    if part not in TIME_PARTS:
        raise InputError(f"{option} {text}: after the colon comes one of {', '.join(TIME_PARTS)}")
    if "+" not in column or column.lower() in map(str.lower, table.types):
        return _Asked(column, part)
    dates, _, clock = column.partition("+")
    return _Asked(dates, part, clock)


def _is_value(table: Table, name: str, value: str | None, options: InputOptions) -> bool:
    """Counting rows sets the value aside. It does not make a mode of it."""
    if value:
        return name == table.find(value)
    return options.count_rows and (name == table.own_value or name.lower() in _VALUE_NAMES)


def _value_column(table: Table, options: InputOptions, modes: list[str]) -> str | None:
    if options.count_rows and table.own_value:
        return None
    asked = options.value
    if table.own_value and (asked or "").lower() not in map(str.lower, table.types):
        asked = table.own_value
    if asked and table.find(asked) in modes:
        raise InputError(f"{asked!r} cannot be both a mode and the value")
    names = [asked] if asked else [n for n in table.types if n.lower() in _VALUE_NAMES and n not in modes]
    names = [name for name in names if not options.sets_aside(name)]
    if len(names) > 1:
        raise InputError(
            f"{table.path}: both {names[0]!r} and {names[1]!r} could be the value; choose with --value"
        )
    for name in names:
        kind = table.types[table.find(name)]
        numeric = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
        if not any(test(kind) for test in (*numeric, is_text, is_bytes, pa.types.is_null)):
            raise InputError(f"{table.path}, column {name!r}: values must be numbers, not {kind}")
    return names[0] if names else None


def _mode_names(asked: list[_Asked]) -> list[str]:
    short = [part or column for column, part, _ in asked]
    names = [
        f"{column}-{part}" if part and short.count(part) > 1 else part or column for column, part, _ in asked
    ]
    # A mode's name becomes a folder's.
    names = [re.sub(r"[/\\\x00-\x1f]|^\.|^$", "_", name) for name in names]
    for name in names:
        if names.count(name) > 1:
            raise InputError(f"the mode {name!r} is given twice")
    return names


def _label_mode(
    table: Table,
    name: str,
    column: str,
    declared: tuple[int, int] | None,
    cells: pa.Array,
    options: InputOptions,
) -> Mode:
    kind = table.types[column]
    text = Mode(name=name, kind="text", label_type="string")
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)
    if column in table.untyped or pa.types.is_null(kind):
        return replace(text, label_type="auto")
    if is_number and column.lower() in (own.strip().lower() for own in options.as_text or ()):
        return replace(text, label_type="auto")
    if kind == pa.uint64() and table.exceeds_int64(column):
        return replace(text, label_type="uint64")
    if pa.types.is_integer(kind) or pa.types.is_boolean(kind):
        return replace(text, kind="integer", label_type=str(kind), declared=declared)
    if pa.types.is_floating(kind) or (pa.types.is_decimal(kind) and kind.scale == 0 and kind.precision <= 18):
        return replace(text, kind="integer", label_type="int64", declared=declared)
    if pa.types.is_decimal(kind):
        return replace(text, label_type="auto")
    if is_bytes(kind):
        return replace(text, as_hex=holds_hashes(cells))
    if is_text(kind) or pa.types.is_timestamp(kind) or pa.types.is_time(kind):
        return text
    raise InputError(
        f"{table.path}, column {column!r}: labels must be integers, text or dates, not {kind}; "
        "store them as text, or leave the column out with --modes"
    )


def _time_mode(
    table: Table, name: str, column: str, part: str, cells: pa.Array, options: InputOptions
) -> Mode:
    shown = options.date_order or shown_date_order(cells, samples.spread_rows(table, column), options)
    mode = Mode(name=name, kind="text", label_type="date32", time_part=part, date_order=shown)
    mode = replace(mode, undated=lacks_dates(cells, options))
    try:
        if len(cells) and (options.keeps_times or part not in PARTS_OF_A_DAY):
            refuse_other_calendars(samples.thinned(cells), shown, options)
    except BadCell as bad:
        raise InputError(f"{table.path}, column {column!r}: {bad}") from None
    count = TIME_PARTS[part]
    return mode if count is None else replace(mode, kind="integer", label_type="int64", declared=(0, count))


def _with_size(table: Table, mode: Mode, size: int) -> Mode:
    where = f"{table.path}, mode {mode.name!r}"
    if size and mode.declared is not None and mode.declared[1] != size:
        raise InputError(f"{where}: its size is {mode.declared[1]}, but --shape gives {size}")
    if size and mode.declared is None:
        if mode.kind == "text" and mode.label_type != "auto":
            raise InputError(f"{where}: --shape needs integer indices; give 0 for a mode of other labels")
        mode = replace(mode, kind="integer", label_type="int64", declared=(table.first_index or 0, size))
    if mode.declared is not None and not 0 < mode.declared[1] <= _LARGEST_SIZE:
        raise InputError(
            f"{where}: a declared size must be from 1 to {_LARGEST_SIZE:,}, not {mode.declared[1]:,}"
        )
    return mode
