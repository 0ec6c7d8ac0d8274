"""Places outages where a tensor's times are made from its columns in two ways, or refuses them."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, DAYS_A_WEEK, PARTS_OF_A_DAY, DayHours
from elastic_cp.tensor.days.hours import QUARTER_S, hours_of_quarters
from elastic_cp.tensor.input.columns.date_column import other_times
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import NO_MODE, InputOptions, Mode, Schema, Seen

FOLLOWING = 0.9
"""A column follows the rows' dates if so many are within a week on one side, as days of settlement are."""


def compared_times(schema: Schema, options: InputOptions) -> list[Mode]:
    """The modes whose dates are held against the rows' own, for the outages or for the period."""
    return other_times(schema) if options.unknown or options.dated_by or schema.dated_by == NO_MODE else []


def dates_seen(schema: Schema, seconds: Sequence[Array]) -> Seen:
    """From some kept rows' times: in the dated column, and then in each of the `compared_times`."""
    days = [own // DAY_S for own in seconds]
    lags = [own - days[0] for own in days]
    on, before, after = (
        tuple(int(np.count_nonzero((least <= own) & (own <= most))) for own in lags)
        for least, most in ((0, 0), (-DAYS_A_WEEK, 0), (0, DAYS_A_WEEK))
    )
    seen = Seen(rows_on_their_date=on, rows_a_week_before=before, rows_a_week_after=after)
    return seen if schema.dated_mode else replace(seen, day_hours=hours_of_rows(seconds[0]))


def dates_seen_with_gaps(schema: Schema, own: Array, is_empty: Array, seconds: Sequence[Array]) -> Seen:
    """Where the dated column is no mode, and `own` has the times of only its filled cells.

    The other rows go by a mode that has every filled cell's date, or else by one whose hours are fitted.
    """
    modes, seen = other_times(schema), dates_seen(schema, [own, *(each[~is_empty] for each in seconds)])
    clocked = [mode for mode in modes if mode.time_part in CLOCK_PARTS]
    if len(own):
        same = with_same_dates(schema, seen).same_dates
        near = ([mode for mode in modes if mode.name in same] or clocked)[:1]
    else:
        near = clocked or modes
    if not near:
        return seen
    if len(names := dict.fromkeys("+".join(mode.sources) for mode in near)) > 1:
        raise InputError(
            f"the column of --dated-by is empty in a whole run of rows, which could go by the dates in "
            f"{' or in '.join(map(repr, names))}; fill it, or say --dated-by {' or --dated-by '.join(names)}"
        )
    return seen | Seen(day_hours=hours_of_rows(seconds[modes.index(near[0])][is_empty]))


def hours_of_rows(seconds: Array) -> DayHours:
    """Each counts 1."""
    if not len(seconds):
        return ()
    quarters, codes = Labels(seconds // QUARTER_S).encode()
    rows = np.bincount(codes)
    return hours_of_quarters(quarters.values, rows, rows.astype(np.float64))


def with_same_dates(schema: Schema, seen: Seen) -> Schema:
    """`seen` is of the whole input. An outage is spread over any other dates, as it is over the riders."""
    rows, *counts = seen.rows_on_their_date or (0,)
    same = (mode.name for mode, count in zip(other_times(schema), counts, strict=False) if count == rows)
    return replace(schema, same_dates=tuple(same))


def require_placed(schema: Schema, seen: Seen, dated_by: str, *, are_whole_days: bool) -> None:
    """Refuses a mode that follows the rows' dates, but not closely enough to be given their outages."""
    rows, *counts = seen.rows_on_their_date or (0,)
    nears = map(max, seen.rows_a_week_before[1:], seen.rows_a_week_after[1:])
    for mode, count, near in zip(other_times(schema), counts, nears, strict=False):
        if count > rows / 2 and mode.time_part in CLOCK_PARTS and not are_whole_days:
            raise InputError(
                f"--unknown has times of day, and goes by {dated_by!r} while the hours are those of "
                f"{mode.source!r}. If {dated_by!r} has times, fit {dated_by}:{mode.time_part} in its place; "
                f"if not, give the fit --dated-by {mode.source}"
            )
        if (
            (count > rows / 2 or near > FOLLOWING * rows)
            and count < rows
            and mode.time_part not in PARTS_OF_A_DAY
        ):
            parts = f"{dated_by}:{mode.time_part}"
            if mode.time_part in CLOCK_PARTS:
                parts = f"{dated_by}:weekday,{mode.source}:hour"
            raise InputError(
                f"--unknown goes by {dated_by!r}, and {mode.source!r} follows it, but has another date in "
                f"{rows - count:,} of {rows:,} rows, so the outages cannot be put on its days. Fit "
                f"{parts} in its place, or say --day-starts if one has service days"
            )


def require_one_time(schema: Schema, *, are_whole_days: bool) -> None:
    """`are_whole_days` if no outage begins or ends within a day, so that hours do not matter."""
    if (dated := schema.dated_mode) is None:
        return
    for own in (own for own in (*schema.modes, *schema.filters) if own.time_part):
        columns, theirs = ({name.lower() for name in each.sources} for each in (own, dated))
        is_related = columns != theirs and (
            (own.undated and dated.time_part not in CLOCK_PARTS and not dated.clock_column)
            or columns & theirs
        )
        if is_related and not (are_whole_days and own.time_part in PARTS_OF_A_DAY):
            clock = dated.clock_column or own.clock_column or own.source
            given = " and ".join(f"{'+'.join(each.sources)}:{each.time_part}" for each in (dated, own))
            wanted = " and ".join(f"{dated.source}+{clock}:{each.time_part}" for each in (dated, own))
            raise InputError(
                f"--unknown has start and end, and cannot tell that {given} are of one time; "
                f"write them in the fit as {wanted}. A dataset must have been begun with "
                f"{dated.source}+{clock} in --modes; otherwise fit only its dates"
            )
