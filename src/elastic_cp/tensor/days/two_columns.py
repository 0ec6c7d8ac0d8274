"""Refuses outages that cannot be placed, because a tensor's times are made from its columns in two ways."""

from elastic_cp.errors import InputError
from elastic_cp.tensor.days.calendar import CLOCK_PARTS, PARTS_OF_A_DAY
from elastic_cp.tensor.source import Schema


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
                f"write them in the fit as {wanted}"
            )
