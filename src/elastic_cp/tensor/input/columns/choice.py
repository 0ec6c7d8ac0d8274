"""Which columns of a file are the modes and the value, and what kind of labels each mode has."""

import re
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import decoded, is_text, text_array
from elastic_cp.tensor.input.columns.cells import empty_cells
from elastic_cp.tensor.input.columns.timestamps import (
    TIME_PARTS,
    holds_dates,
    holds_timestamps,
    shown_date_order,
    zone_named,
)
from elastic_cp.tensor.input.formats.delimited import UNNAMED
from elastic_cp.tensor.input.formats.table import Table
from elastic_cp.tensor.source import DateOrder, InputOptions, Mode, Schema, Unrepeated

MODE_COUNTS = range(2, 9)
_VALUE_NAMES = ("value", "count")
_LARGEST_SIZE = 2**31 - 1

REPEAT_SHARE = 0.05
"""A column is nearly unique if fewer of its rows than this repeat a label."""
_ROWS_TO_CONFIRM = 2_000_000
_WITNESSES = 32


def choose_schema(table: Table, options: InputOptions) -> Schema | None:
    if options.timezone is not None:
        zone_named(options.timezone)
    if not table.rows:
        return None
    asked = [_split_mode(table, text) for text in options.modes or ()]
    value = _value_column(table, options.value, [table.find(column) for column, _ in asked])
    if not asked:
        asked = [(name, None) for name in table.types if not value or name != table.find(value)]
    sample = _first_rows(table, list(dict.fromkeys(table.find(column) for column, _ in asked)))
    if sample is None:
        return None
    if not options.modes:
        asked = [(name, None) for name, _ in asked if not _is_padding(name, sample[name])]
        _refuse_unfit_defaults(table, [name for name, _ in asked], sample)
    if len(asked) not in MODE_COUNTS:
        raise InputError(
            f"{table.path}: a tensor needs 2 to 8 modes, not {len(asked)} "
            f"({', '.join(column for column, _ in asked)}); choose them with --modes"
        )
    if options.shape is not None and len(options.shape) != len(asked):
        raise InputError(f"--shape has {len(options.shape)} sizes, but {table.path} has {len(asked)} modes")

    ranges = table.ranges()
    modes = []
    for position, ((column, part), name) in enumerate(zip(asked, _mode_names(asked), strict=True)):
        own = table.find(column)
        if part is None and (
            pa.types.is_date(table.types[own]) or (not table.typed and holds_dates(sample[own]))
        ):
            part = "date"
        if part is None:
            mode = _label_mode(table, name, own, ranges.get(own), sample[own])
        else:
            mode = _time_mode(name, part, options.date_order or _date_order(table, own, sample[own]))
        mode = replace(mode, column=None if column == name else column)
        mode = _with_size(table, mode, options.shape[position] if options.shape else 0)
        if not options.modes and mode.declared is None and table.first_index is None:
            mode = replace(mode, unrepeated=_unrepeated(table, own, sample[own]))
        modes.append(mode)
    return Schema(modes=tuple(modes), value=value)


def _split_mode(table: Table, text: str) -> tuple[str, str | None]:
    text = text if text in table.types else text.strip()
    column, colon, part = text.rpartition(":")
    if text in table.types or not colon:
        return text, None
    if part not in TIME_PARTS:
        raise InputError(f"--modes {text}: after the colon comes one of {', '.join(TIME_PARTS)}")
    return column, part


def _value_column(table: Table, asked: str | None, modes: list[str]) -> str | None:
    if asked and table.find(asked) in modes:
        raise InputError(f"{asked!r} cannot be both a mode and the value")
    names = [asked] if asked else [n for n in table.types if n.lower() in _VALUE_NAMES and n not in modes]
    if len(names) > 1:
        raise InputError(
            f"{table.path}: both {names[0]!r} and {names[1]!r} could be the value; choose with --value"
        )
    for name in names:
        kind = table.types[table.find(name)]
        numeric = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
        if not any(test(kind) for test in (*numeric, is_text, pa.types.is_null)):
            raise InputError(f"{table.path}, column {name!r}: values must be numbers, not {kind}")
    return names[0] if names else None


def _first_rows(table: Table, names: list[str]) -> dict[str, pa.Array] | None:
    if not names:
        raise InputError(f"{table.path}: a tensor needs 2 to 8 modes, but the file has only a value")
    for piece in range(table.pieces):
        for chunk in table.chunks(piece, names, small=True):
            if len(chunk.columns[names[0]]):
                return chunk.columns
    return None


def _is_unnamed(name: str) -> bool:
    return name.startswith(UNNAMED.partition("{")[0])


def _is_padding(name: str, sample: pa.Array) -> bool:
    """Spreadsheets leave empty columns beside a table."""
    empty = empty_cells(sample, nan_is_empty=True) if _is_unnamed(name) else None
    return empty is not None and bool(empty.all())


def _refuse_unfit_defaults(table: Table, names: list[str], sample: dict[str, pa.Array]) -> None:
    for name in names:
        if not table.typed and (re.fullmatch(r"[-+]?[0-9.]+", name) or holds_timestamps(text_array([name]))):
            raise InputError(
                f"{table.path}: the first row holds {name!r}, which looks like data; "
                "add a row of column names, or confirm these names with --modes"
            )
    for name in names:
        if _is_unnamed(name):
            others = ",".join(other for other in names if not _is_unnamed(other))
            raise InputError(
                f"{table.path}: a column has no name; name it, or leave it out with --modes {others}"
            )
        if not table.typed and _holds_fractions(sample[name]):
            raise InputError(
                f"{table.path}: column {name!r} holds fractions, which are rarely labels. "
                "If it is the value, name it with --value; otherwise choose the modes with --modes"
            )
        if holds_timestamps(sample[name]):
            advice = ",".join(f"{other}:hour-of-week" if other == name else other for other in names)
            raise InputError(
                f"{table.path}: column {name!r} holds raw timestamps, which make a poor mode. Take a part of "
                f"them ({', '.join(TIME_PARTS)}), as in --modes {advice}; or name the column to keep it raw"
            )


def _all_match(texts: pa.Array, pattern: str) -> bool:
    """Whether the first cells are empty or match, and some match."""
    cells = [cell for cell in texts[:1000].to_pylist() if cell]
    return bool(cells) and all(map(re.compile(pattern).fullmatch, cells))


def _holds_fractions(texts: pa.Array) -> bool:
    numbers = _all_match(texts, r"[-+]?[0-9]*[.,]?[0-9]+([eE][-+]?[0-9]+)?")
    return numbers and not _all_match(texts, r"[-+]?[0-9]+([.,]0+|[eE][0-9]+)?")


def _mode_names(asked: list[tuple[str, str | None]]) -> list[str]:
    short = [part or column for column, part in asked]
    names = [
        f"{column}-{part}" if part and short.count(part) > 1 else part or column for column, part in asked
    ]
    # A mode's name becomes a folder's.
    names = [re.sub(r"[/\\\x00-\x1f]|^\.|^$", "_", name) for name in names]
    for name in names:
        if names.count(name) > 1:
            raise InputError(f"the mode {name!r} is given twice")
    return names


def _label_mode(
    table: Table, name: str, column: str, declared: tuple[int, int] | None, sample: pa.Array
) -> Mode:
    kind = table.types[column]
    text = Mode(name=name, kind="text", label_type="string")
    if not table.typed:
        style = (
            "7" if _all_match(sample, "-?[0-9]+") else "7.0" if _all_match(sample, r"-?[0-9]+\.0+") else None
        )
        return replace(text, label_type="auto", number_style=style)
    if pa.types.is_null(kind):
        return replace(text, label_type="auto")
    if kind == pa.uint64() and table.exceeds_int64(column):
        return replace(text, label_type="uint64")
    if pa.types.is_integer(kind) or pa.types.is_boolean(kind):
        return replace(text, kind="integer", label_type=str(kind), declared=declared)
    if pa.types.is_floating(kind) or (pa.types.is_decimal(kind) and kind.scale == 0 and kind.precision <= 18):
        return replace(text, kind="integer", label_type="int64", declared=declared)
    spelled = (is_text, pa.types.is_binary, pa.types.is_timestamp, pa.types.is_time, pa.types.is_decimal)
    if any(test(kind) for test in spelled):
        return text
    raise InputError(
        f"{table.path}, column {column!r}: labels must be integers, text or dates, not {kind}; "
        "leave it out with --modes"
    )


def _time_mode(name: str, part: str, order: DateOrder | None) -> Mode:
    mode = Mode(name=name, kind="text", label_type="date32", time_part=part, date_order=order)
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


def _spread_rows(table: Table, column: str) -> Iterator[pa.Array]:
    """A bounded number of cells from all over the file, since sorted files start unlike they go on."""
    pieces = range(0, table.pieces, max(1, table.pieces // 16))
    for piece in pieces:
        rows = 0
        for chunk in table.chunks(piece, [column], small=True):
            yield decoded(chunk.columns[column])
            rows += len(chunk.columns[column])
            if rows * len(pieces) >= _ROWS_TO_CONFIRM:
                break


def _date_order(table: Table, column: str, sample: pa.Array) -> DateOrder | None:
    cells = decoded(sample[:100])
    if not is_text(cells.type) or not any(re.match(r"\d\d?[-/]", cell or "") for cell in cells.to_pylist()):
        return None
    return next(filter(None, map(shown_date_order, _spread_rows(table, column))), None)


def _unrepeated(table: Table, column: str, sample: pa.Array) -> Unrepeated | None:
    def distinct_if_rare(cells: pa.Array) -> pa.Array | None:
        # Both rows of a repeat must fall in the sample, so its share of repeats shrinks with its size.
        distinct = pc.unique(cells)
        share = (1 - len(distinct) / len(cells)) * max(1, table.rows / len(cells))
        return distinct if share < REPEAT_SHARE else None

    if distinct_if_rare(decoded(sample)) is None:
        return None
    distinct = distinct_if_rare(pa.concat_arrays(list(_spread_rows(table, column))))
    if distinct is None:
        return None
    smallest = distinct.take(pc.bottom_k_unstable(distinct, _WITNESSES))
    return Unrepeated(rows=table.rows, smallest=tuple(map(str, smallest.to_pylist())))
