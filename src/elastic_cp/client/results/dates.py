"""Whether a column's dates are those of the input's events, or may be people's, such as days of birth.

They are taken for people's unless all of these hold:
- The column's name does not speak of people.
- The dates follow each other as a calendar's do, and span less than a generation.
- The name says that they are events'. Or else they have hours too, and are those of a few months at most.
"""

import itertools
from collections import Counter
from collections.abc import Collection

from elastic_cp.client.results.names import speaks_of_events, speaks_of_people

MOST_DAYS, MOST_UNNAMED_DAYS = 15 * 365, 100
USUAL_STEPS, LEAST_USUAL = 3, 0.8
"""So many lengths of step make this share of a calendar's, be it of working days or of months."""


def may_be_peoples(column: str, days: Collection[int], *, has_hours: bool) -> bool:
    """`days` are counted from any one date."""
    days = sorted(days)
    steps = Counter(later - earlier for earlier, later in itertools.pairwise(days))
    usual = sum(count for _, count in steps.most_common(USUAL_STEPS))
    strays = len(days) // 10  # As from a validator whose clock was reset.
    span = days[-1 - strays] - days[strays] if days else 0
    if speaks_of_people(column) or usual + 1 < LEAST_USUAL * steps.total():
        return True
    return span > MOST_DAYS if speaks_of_events(column) else not (has_hours and span <= MOST_UNNAMED_DAYS)
