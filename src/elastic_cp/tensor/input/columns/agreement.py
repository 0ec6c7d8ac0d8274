"""One schema from what each file says, or an error that names two files that disagree."""

import os
from collections import defaultdict
from collections.abc import Sequence
from itertools import islice

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns import counts, date_column, order
from elastic_cp.tensor.input.columns.doubts import advice, of_price
from elastic_cp.tensor.input.columns.samples import REPEAT_SHARE
from elastic_cp.tensor.input.formats import table_suffix
from elastic_cp.tensor.input.formats.delimited import NAME_THE_COLUMNS
from elastic_cp.tensor.labelling.spellings import TWO_SPELLINGS, same_number
from elastic_cp.tensor.source import INSTANT, Evidence, InputFile, InputOptions, Mode, Schema, latest_headers

Found = Sequence[tuple[InputFile, Schema]]
_Views = list[tuple[InputFile, Mode]]
"""One mode, as each file has it."""

_ROWS_TO_JUDGE = 100
_ROWS_TO_JUDGE_WITH_VALUES = 10_000


def merge_schemas(
    found: Found, options: InputOptions, fitted: Sequence[str] | None = None, *, is_refit: bool = False
) -> Schema:
    """One schema for all files, with the first file's order and spelling of the modes.

    `fitted` has the names of a result's modes, where the files are read as its job read them. The choice of
    columns was settled then. With `is_refit` they are files of that very job, so all else was settled too.
    """
    rowless = [pair for pair in found if pair[1].only_line]
    if not (found := [pair for pair in found if not pair[1].only_line]):
        raise InputError(
            f"{rowless[0][0].path}: there are no entries" if rowless else "the input has no entries"
        )
    first_file, first = found[0]
    for file, schema in found:
        if schema.flaw and not is_refit:
            raise InputError(f"{file.path}: {schema.flaw}")
        if schema.doubt and fitted is None:
            raise InputError(schema.doubt)
        if schema.doubt and not is_refit and (doubt := counts.of_later_input(schema.doubt)):
            raise InputError(doubt)
        if schema.value and schema.may_be_price and not is_refit:
            raise InputError(f"{file.path}: {of_price(schema.value, is_later=True)}")
        if _columns(schema) != _columns(first):
            raise InputError(
                f"{first_file.path} and {file.path} have different columns: "
                f"{_describe(first)} against {_describe(schema)}"
            )
    _refuse_lone_rows(rowless, first_file, first)
    if not (is_refit or options.key or options.allow_overlap):
        _refuse_two_formats(found)
    modes, constant = [], {mode.name.lower() for mode in first.modes}
    constant -= {
        mode.name.lower() for _, own in found for mode in own.modes if not _evidence(mode).is_constant
    }
    for mode in first.modes:
        views = [(file, _alike(mode.name, {m.name: m for m in schema.modes})) for file, schema in found]
        views = [view for view in views if not _evidence(view[1]).blank] or views
        if options.keeps_times:  # One file's times make it a column of times, which the others must have too.
            views = [view for view in views if view[1].time_part] or views
        if fitted is None:
            _refuse_nearly_unique(views, first)
            _refuse_row_numbers(views, first, constant)
        if not is_refit:
            _refuse_two_spellings(views)
            _refuse_two_labels_of_one_meaning(views)
        names = [name for name in fitted or () if name.lower() == mode.name.lower()]
        name = names[0] if len(names) == 1 else mode.name
        modes.append(replace(_merge_mode(views, options), name=name, column=mode.column))
    if fitted is not None and sorted(fitted) != sorted(names := [mode.name for mode in modes]):
        raise InputError(
            f"the input has the modes {', '.join(names)}, but the result has {', '.join(fitted)}"
        )
    key = (_merge_key([(file, own.key[at]) for file, own in found], options) for at in range(len(first.key)))
    others = set.intersection(*(set(own.others) for _, own in found))
    numbering = others.intersection(*(own.numbering for _, own in found))
    filters = [
        _merge_key([(file, own.filters[at]) for file, own in found], options)
        for at in range(len(first.filters))
    ]
    named = [(file, own.dating_column) for file, own in found if own.dating_column]
    moved = {mode.sources for mode in (*modes, *filters) if mode.has_service_days}
    if options.day_starts_s and not (moved or is_refit or any(own.has_service_days for _, own in named)):
        raise InputError("--day-starts needs a mode or a --where that is a part of a timestamp")
    if not is_refit:
        _refuse_two_calendars([*(() if options.keeps_times else modes), *filters], moved)

    def on_one_calendar(own: list[Mode]) -> tuple[Mode, ...]:
        return tuple(
            replace(mode, has_service_days=True) if mode.time_part and mode.sources in moved else mode
            for mode in own
        )

    dated = {mode.name: mode for _, own in found for mode in own.unfitted_dates}
    dated |= {mode.name: mode for _, own in found for mode in own.unfitted_dates if mode.date_order}
    merged = Schema(
        modes=on_one_calendar(modes),
        filters=on_one_calendar(filters),
        value=first.value,
        key=tuple(key),
        order=order.merged([(file.path, own.order) for file, own in found]),
        others=tuple(sorted(others)),
        headers=latest_headers(*(own for _, own in found)),
        numbering=tuple(sorted(numbering)),
        unfitted_dates=tuple(dated[name] for name in sorted(others & dated.keys()) if fitted is None),
        dating_column=_merge_mode(named, options) if named else None,
        is_one_table=all(own.is_one_table for _, own in found),
    )
    return date_column.settled(merged, options, is_later=fitted is not None and not is_refit)


def _refuse_two_calendars(modes: Sequence[Mode], moved: set[tuple[str, ...]]) -> None:
    """`--day-starts` cannot move a date without its time, and a column of dates may be the service day."""
    for mode in (mode for mode in modes if mode.time_part and mode.sources not in moved):
        for joined in sorted("+".join(own) for own in moved if own[0].lower() == mode.source.lower()):
            raise InputError(
                f"--day-starts would move the dates of {joined}, but not those of {mode.source} alone. Write "
                f"{joined}:{mode.time_part}; or omit --day-starts if {mode.source} is the service day already"
            )


def _alike(name: str, modes: dict[str, Mode]) -> Mode:
    return modes.get(name) or next(mode for own, mode in modes.items() if own.lower() == name.lower())


def _evidence(mode: Mode) -> Evidence:
    return mode.evidence or Evidence()


def _refuse_lone_rows(rowless: Found, other: InputFile, schema: Schema) -> None:
    """A file of one line is empty only if that line is a header."""
    used = {name.lower() for mode in schema.modes for name in (*mode.read_from, schema.value) if name}
    used -= {name.lower() for name, _ in other.partitions}
    for file, own in rowless:
        if len(used & {name.lower() for name in own.only_line}) < min(2, len(used)):
            raise InputError(
                f"{file.path}: its only line ({', '.join(own.only_line)}) does not name the columns of "
                f"{other.path}. If it is a row, {NAME_THE_COLUMNS}; if not, leave the file out"
            )


def without_format(path: str) -> str:
    return path[: path.lower().rindex(suffix)] if (suffix := table_suffix(path)) else path


def _refuse_two_formats(found: Found) -> None:
    """Two formats of one table have the same name in one folder."""
    seen: dict[str, InputFile] = {}
    for file, _ in found:
        suffix = table_suffix(file.path)
        other = seen.setdefault(without_format(file.path), file)
        if table_suffix(other.path) != suffix:
            raise InputError(
                f"{other.path} and {file.path} look like one table in two formats, whose entries would "
                f"count twice; name one kind, as in '{os.path.dirname(file.path)}/*{suffix}', "
                "or say --allow-overlap if every row is to count"
            )


def _refuse_nearly_unique(views: _Views, schema: Schema) -> None:
    """Only all files together can tell a trip's number from a rider who travels once a day."""
    evidence = [found for _, mode in views if (found := _evidence(mode).unrepeated)]
    enough = _ROWS_TO_JUDGE if schema.value is None else _ROWS_TO_JUDGE_WITH_VALUES
    if len(evidence) < len(views) or sum(found.rows for found in evidence) < enough:
        return
    # Labels that recur from file to file also recur among each file's smallest.
    witnesses = [label for found in evidence for label in found.smallest]
    if len(set(witnesses)) < (1 - REPEAT_SHARE) * len(witnesses):
        return
    raise _no_mode(views, schema, "is nearly unique by row")


def _refuse_row_numbers(views: _Views, schema: Schema, constant: set[str]) -> None:
    """Unless at most one other mode varies within a file: an hour's file may list its zones in order."""
    file, _ = views[0]
    enough = _ROWS_TO_JUDGE if schema.value is None else _ROWS_TO_JUDGE_WITH_VALUES
    evidence = [_evidence(mode) for _, mode in views]
    rows = sum(each.unrepeated.rows for each in evidence if each.unrepeated)
    folders = {name for name, _ in file.partitions}
    stored = [mode for mode in schema.modes if mode.source not in folders and not mode.time_part]
    stored = [mode for mode in stored if mode.name.lower() not in constant]
    dated = schema.dated_mode is not None and schema.value is None
    if len(stored) + dated > 2 and rows >= enough and all(each.counts_rows for each in evidence):
        raise _no_mode(views, schema, "numbers the rows of each file")


def _no_mode(views: _Views, schema: Schema, fault: str) -> InputError:
    file, mode = views[0]
    others = advice([other.source for other in schema.modes if other.name.lower() != mode.name.lower()])
    return InputError(
        f"{file.path}: column {mode.source!r} {fault}, so it has no pattern to find. "
        f"Leave it out with {others}; or name it in --modes to keep it, or in --value"
    )


def _refuse_two_spellings(views: _Views) -> None:
    column = views[0][1].source
    homes = {label: file.path for file, mode in reversed(views) for label in _evidence(mode).fractions}
    if pair := same_number(homes):
        places = " and ".join(sorted({homes[label] for label in pair}))
        raise InputError(f"{places}, column {column!r}: {pair[0]!r} and {pair[1]!r} {TWO_SPELLINGS}")
    if any(_evidence(mode).keeps_zeros_apart for _, mode in views):
        return
    digits = [(file.path, found) for file, mode in views if (found := _evidence(mode).digits)]
    padded = {label: path for path, own in digits for label in own.padded}
    plain = {label: path for path, own in digits if not own.padded for label in own.plain}
    pairs = [(label, bare) for label in padded if (bare := label.lstrip("0") or "0") in plain]
    if padded and plain and not all(own.are_all for _, own in digits):
        # Where only some labels were seen, a shorter one is enough of a sign.
        longest, shortest = max(padded, key=len), min(plain, key=len)
        pairs += [(longest, shortest)] * (len(shortest) < len(longest))
    for one, other in pairs:
        raise InputError(
            f"{padded[one]} and {plain[other]}, column {column!r}: ids with leading zeros in the first, and "
            f"shorter ones without in the second, such as {one!r} and {other!r}, {TWO_SPELLINGS}. "
            "--strip-zeros joins them"
        )


def _refuse_two_labels_of_one_meaning(views: _Views) -> None:
    pairs = set().union(*(_evidence(mode).meanings for _, mode in views))
    if len(pairs) == len(dict(pairs)):
        return
    homes: dict[str, tuple[InputFile, list[str]]] = {}
    for file, mode in views if not any(_is_typed(mode) for _, mode in views) else ():
        spellings = defaultdict(list)
        for meaning, label in _evidence(mode).meanings:
            spellings[meaning].append(label)
        for meaning, labels in spellings.items():
            other, theirs = homes.setdefault(meaning, (file, labels))
            if not set(labels) & set(theirs):
                part = f". A part of a time, such as {mode.source}:date in --modes, is one in any spelling"
                raise InputError(
                    f"{other.path} and {file.path}, column {mode.source!r}: {theirs[0]!r} and {labels[0]!r} "
                    f"{TWO_SPELLINGS}{part if ' ' in meaning else ''}"
                )


def _is_typed(mode: Mode) -> bool:
    """Then the other files' text is read as that type."""
    return mode.as_hex or mode.label_type in ("date32", "bool")


def _columns(schema: Schema) -> tuple[list[tuple[str, str]], str]:
    modes = sorted((mode.name.lower(), mode.source.lower()) for mode in schema.modes)
    return modes, (schema.value or "").lower()


def _describe(schema: Schema) -> str:
    value = f"value {schema.value}" if schema.value else "no value"
    return f"({', '.join(mode.source for mode in schema.modes)}; {value})"


def _merge_key(views: _Views, options: InputOptions) -> Mode:
    views = [view for view in views if not _evidence(view[1]).blank] or views
    _refuse_two_spellings(views)
    if not any(mode.pads_hours for _, mode in views):  # The search of all keys finds any other pair.
        _refuse_two_labels_of_one_meaning(views)
    timed = [file for file, mode in views if mode.time_part == INSTANT]
    for file, mode in views:
        if timed and mode.time_part != INSTANT:
            raise InputError(
                f"--key {mode.source}: {timed[0].path} has timestamps in that column, and {file.path} has not"
            )
    if len({mode.undated for _, mode in views}) > 1 and timed:
        raise InputError(
            f"--key {views[0][1].source}: some files have dates in that column, and others only times"
        )
    return _merge_mode(views, options)


def _merge_mode(views: _Views, options: InputOptions) -> Mode:
    def agreed(what: str, stated: list[tuple[InputFile, object]]) -> None:
        stated = [(file, fact) for file, fact in stated if fact is not None]
        for file, fact in islice(stated, 1, None):
            if fact != stated[0][1]:
                raise InputError(
                    f"{stated[0][0].path} and {file.path} disagree on the {what} of {modes[0].source!r}: "
                    f"{stated[0][1]} against {fact}"
                )

    modes = [mode for _, mode in views]
    families = {"auto": None, "date32": "dates", "bool": "booleans"}
    agreed("type", [(file, families.get(mode.label_type, "integers or text")) for file, mode in views])
    agreed("first index and size", [(file, mode.declared) for file, mode in views])
    agreed("order of day and month", [(file, mode.date_order) for file, mode in views])
    typed = None if any(_evidence(mode).has_clock for mode in modes) else next(filter(_is_typed, modes), None)
    if typed and not typed.as_hex:
        modes = [replace(typed, date_order=mode.date_order) for mode in modes]
    declared = next((mode.declared for mode in modes if mode.declared), None)
    types = {mode.label_type for mode in modes}
    integers = declared or all(mode.kind == "integer" for mode in modes)
    if len(types) == 1:
        (label_type,) = types
    elif integers:
        label_type = "int64"
    else:
        label_type = "string" if "string" in types else "auto"
    return replace(
        modes[0],
        kind="integer" if integers else "text",
        label_type=label_type,
        declared=declared,
        time_part=modes[0].time_part if all(mode.time_part for mode in modes) else None,
        date_order=next((mode.date_order for mode in modes if mode.date_order), None),
        has_service_days=any(mode.has_service_days for mode in modes),
        by_minute=any(mode.by_minute for mode in modes),
        as_hex=any(mode.as_hex for mode in modes),
        keeps_zeros_apart=any(_evidence(mode).keeps_zeros_apart for mode in modes),
        evidence=None,
    )
