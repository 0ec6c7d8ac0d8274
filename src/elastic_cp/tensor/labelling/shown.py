"""The names by which a mode says that its labels are places or times, and so name nobody."""

import re
from collections.abc import Collection

from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK, TIMES
from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME

CLOCKS = {"hour": HOURS_A_WEEK, "hour-of-week": HOURS_A_WEEK, "15min": 4 * HOURS_A_WEEK}
PUBLIC_TIMES = CLOCKS | {
    "hour-of-day": 2 * HOURS_A_DAY,
    "quarter-hour": 4 * HOURS_A_WEEK,
    **dict.fromkeys(("slot", "time-slot", "timeslot"), 12 * HOURS_A_DAY),
    "weekday": DAYS_A_WEEK,
    "day-of-week": DAYS_A_WEEK,
}
"""Parts of a time, and the whole names of columns that hold them already, each with its largest label."""


def is_public_by_name(mode: str, named: Collection[str]) -> bool:
    """Whether its name may show any of its labels."""
    return mode in named or mode.lower() in SHOWN_BY_NAME


def is_kept_though_long(mode: str, named: Collection[str]) -> bool:
    """Whether its earlier rows and sums are kept even if it is the longest mode: it is a place or a time."""
    return is_public_by_name(mode, named) or plain_name(mode).rpartition(":")[2] in (*TIMES, *PUBLIC_TIMES)


def plain_name(mode: str) -> str:
    return re.sub("[ _]", "-", mode.lower())
