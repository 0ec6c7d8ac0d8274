"""Places outages where a tensor's times are made from its columns in two ways, or refuses them."""

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, PARTS_OF_A_DAY
from elastic_cp.tensor.input.columns.dating import other_times
from elastic_cp.tensor.source import Schema, Seen


def with_same_dates(schema: Schema, seen: Seen) -> Schema:
    """`seen` is of the whole input. An outage is spread over any other dates, as it is over the riders."""
    rows, *counts = seen.rows_on_their_date or (0,)
    same = (mode.name for mode, count in zip(other_times(schema), counts, strict=False) if count == rows)
    return replace(schema, same_dates=tuple(same))


def require_placed(schema: Schema, seen: Seen, dated_by: str, *, are_whole_days: bool) -> None:
    """Refuses a mode that follows the rows' dates, but not closely enough to be given their outages."""
    rows, *counts = seen.rows_on_their_date or (0,)
    for mode, count in zip(other_times(schema), counts, strict=False):
        if count > rows / 2 and mode.time_part in CLOCK_PARTS and not are_whole_days:
            raise InputError(
                f"--unknown has times of day, and goes by {dated_by!r} while the hours are those of "
                f"{mode.source!r}. If {dated_by!r} has times, fit {dated_by}:{mode.time_part} in its place; "
                f"if not, give the fit --dated-by {mode.source}"
            )
        if rows / 2 < count < rows and mode.time_part not in PARTS_OF_A_DAY:
            parts = f"{dated_by}:{mode.time_part}"
            if mode.time_part in CLOCK_PARTS:
                parts = f"{dated_by}:weekday,{mode.source}:hour"
            raise InputError(
                f"--unknown goes by {dated_by!r}, and {mode.source!r} has the same date in all but "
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
