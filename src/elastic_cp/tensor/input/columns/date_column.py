"""Which column tells a row's date. Of several, such as a tap's time and a card's day of issue, users say.

Until they have:
- Timed outages are refused, if several columns make modes.
- A period must keep the same rows by each column that makes a mode. `compared` is for the other columns.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, TIME_PARTS
from elastic_cp.tensor.input.columns.selection import within_period
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.source import NO_MODE, InputOptions, Mode, Schema, Seen


def dated_columns(schema: Schema) -> dict[str, Mode]:
    """Each with its first mode. Dates are one column with a clock and without it."""
    modes = [mode for mode in schema.modes if mode.time_part and not mode.undated]
    clocked = {mode.source.lower(): mode for mode in reversed(modes) if mode.clock_column}
    found: dict[str, Mode] = {}
    for mode in modes:
        whole = mode if mode.clock_column else clocked.get(mode.source.lower(), mode)
        found.setdefault("+".join(whole.sources).lower(), mode)
    return found


def is_in_doubt(schema: Schema) -> bool:
    return schema.dated_by is None and len(dated_columns(schema)) > 1


def column_called(schema: Schema, name: str) -> Mode | None:
    columns, name = dated_columns(schema), name.strip().lower()
    alike = [mode for mode in columns.values() if mode.source.lower() == name]
    return columns.get(name) or (alike[0] if len(alike) == 1 else None)


def dated_by(schema: Schema, name: str) -> Schema:
    if (mode := column_called(schema, name)) is None:
        others = f"; say {choices(schema)}" if dated_columns(schema) else ""
        raise InputError(f"--dated-by {name}: --modes has no dates or timestamps of that column{others}")
    return replace(schema, dated_by=mode.name)


def choices(schema: Schema) -> str:
    return " or ".join(f"--dated-by {name}" for name in dated_columns(schema))


def settled(schema: Schema, options: InputOptions, *, is_later: bool = False) -> Schema:
    """Says which column dates the rows of files.

    So does input that `is_later` than a result, whose own dates are that column's, if it alone gives hours.
    """
    if name := options.dated_by:
        is_idle = name.strip().lower() in schema.others and not (options.keeps_times or _asker(options))
        if is_idle or schema.dating_column:
            return replace(schema, dated_by=NO_MODE)
        if column_called(schema, name) or name.lower() in schema.others or "dated_by" not in options.borrowed:
            return dated_by(schema, name)
    if options.dates_by_first_column or options.keeps_times or not (is_in_doubt(schema) and _asker(options)):
        return schema
    clocked = {mode.source for mode in schema.modes if mode.time_part in CLOCK_PARTS}
    if is_later and schema.dated_mode and clocked == {schema.dated_mode.source}:
        return replace(schema, dated_by=schema.dated_mode.name)
    require_one(schema, replace(options, since=None, until=None))
    return replace(schema, rival_dates=tuple(mode.name for mode in dated_columns(schema).values())[1:])


def named_among(schema: Schema, others: Sequence[str], options: InputOptions) -> list[str]:
    """The one of these columns, which are no modes, that chooses rows or gives the modes' times a period."""
    name = (options.dated_by or "").strip().lower()
    is_needed = _asker(options) or dated_columns(schema)
    return [name] if name in others and is_needed and not options.keeps_times else []


def only_one(path: str, columns: Sequence[Mode]) -> Mode:
    """Of a file's columns of dates, for a period where no mode has dates."""
    if not columns:
        raise InputError(
            f"{path}: --since and --until need a mode that is made from dates, or a column of them"
        )
    if len(columns) > 1:
        said = " or ".join(f"--dated-by {own.source}" for own in columns)
        raise InputError(
            f"{path}: the period could go by several columns; say which tells a row's date: {said}"
        )
    return columns[0]


def may_be_empty(schema: Schema, options: InputOptions) -> str | None:
    """The dating column, if it is no mode and chooses no rows."""
    return schema.dating_column.source if schema.dating_column and not _asker(options) else None


def looks_at_unfitted(schema: Schema, options: InputOptions) -> bool:
    """Whoever fits a column's hours or weekdays has said that the rows happen then."""
    own = schema.dated_mode
    if not own or any(TIME_PARTS.get(m.time_part or "") for m in schema.modes if m.source == own.source):
        return False
    return bool(options.since or options.until) and not options.dated_by


def with_unfitted(schema: Schema, columns: Schema) -> Schema:
    """Of a job on a dataset with these `columns`."""
    others = (own for own in dated_columns(columns).values() if own.source.lower() in schema.others)
    return replace(schema, unfitted_dates=tuple(others))


def compared(own: np.ndarray, other: Mode, seconds: np.ndarray, options: InputOptions) -> Seen:
    """What some rows' `seconds` in an unfitted column show beside their `own`.

    A neighbouring date is the same event's, as a service day is. Of a period with two ends, only the rows
    count that the other column would add: then the input may be just that period's, beside a day of issue.
    """
    is_kept, would_be = within_period(own, options), within_period(seconds, options)
    differs = would_be > is_kept if options.since and options.until else would_be != is_kept
    is_at_odds = bool((abs(own[differs] // DAY_S - seconds[differs] // DAY_S) > 1).any())
    names = [other.name]
    return Seen(within_period=frozenset(names * bool(would_be.any())), at_odds=frozenset(names * is_at_odds))


def require_one_period(schema: Schema, seen: Seen, options: InputOptions) -> None:
    """`seen` is of the whole input. A column that would leave no row, such as a birthday, is not meant."""
    for other in (mode for mode in schema.unfitted_dates if mode.name in seen.within_period & seen.at_odds):
        own, theirs = next(iter(dated_columns(schema))), "+".join(other.sources)
        raise InputError(
            f"{_asker(options)} could go by the dates in {own!r} or in {theirs!r}, which keep other rows; "
            f"say which tells a row's date: --dated-by {own}, or --dated-by {theirs} with a mode like "
            f"{theirs}:date"
        )


def other_times(schema: Schema) -> list[Mode]:
    """The modes that are made from another column of dates than the one that tells a row's date."""
    dated = schema.dated_mode.source.lower() if schema.dated_mode else None
    return [own for own in schema.modes if own.time_part and not own.undated and own.source.lower() != dated]


def of_job(schema: Schema, columns: Schema, options: InputOptions) -> Schema:
    """A job on a dataset with these `columns` may be dated by one that is none of its modes."""
    if not options.dated_by:
        if options.dates_by_first_column:
            return schema
        among = schema if schema.dated_mode else columns
        require_one(among, replace(options, since=None, until=None))
        rivals = dated_columns(among).values() if is_in_doubt(among) and _asker(options) else ()
        return replace(schema, rival_dates=tuple(mode.name for mode in rivals)[1:])
    stored = dated_by(columns, options.dated_by).dated_mode
    own = stored and column_called(schema, stored.source)
    if not own and stored != columns.dated_mode:
        raise InputError(
            f"--dated-by {options.dated_by}: the dataset's days go by another column. Make a mode of this "
            "one, or give that option to `dataset add`"
        )
    return replace(schema, dated_by=own.name if own else NO_MODE)


def require_outages_dated(schema: Schema, columns: Schema, stored: InputOptions, said: str | None) -> None:
    """A dataset's outages go by its own days, unless it has not named their column and the job has `said`."""
    own, theirs = schema.dated_mode, columns.dated_mode
    if not (own and theirs and own.source.lower() != theirs.source.lower() and _asker(stored)):
        return
    if theirs.whole_days and not own.whole_days:  # It may be the date of those times, which is ordinary.
        return
    if stored.dated_by:
        raise InputError(
            f"--dated-by {said}: the dataset's outages go by {theirs.source!r}; omit that option"
        )
    if not said:
        raise InputError(
            f"the dataset's outages could go by the dates in {theirs.source!r} or in {own.source!r}; "
            f"say once which tells a row's date, by giving `dataset add` {choices(columns)}"
        )


def require_one(schema: Schema, options: InputOptions) -> None:
    if is_in_doubt(schema) and _asker(options):
        raise doubt(schema, options)


def doubt(schema: Schema, options: InputOptions) -> InputError:
    return InputError(
        f"{_asker(options)} could go by the dates in {' or in '.join(map(repr, dated_columns(schema)))}; "
        f"say which tells a row's date, by giving the fit {choices(schema)}"
    )


def _asker(options: InputOptions) -> str | None:
    """An option that chooses rows by their dates."""
    if options.since or options.until:
        return "--since" if options.since else "--until"
    return "--unknown" if options.unknown and options.unknown.for_other_input() else None
