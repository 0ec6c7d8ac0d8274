"""Whether a column's dates are those of the input's events, or may be people's, such as days of birth.

They are taken for people's unless all of these hold:
- The column's name does not speak of people.
- The dates follow each other as a calendar's do, and span less than a generation.
- The name says that they are events'. Or else they have hours too, and are those of a few months at most.
"""

import itertools
from collections import Counter
from collections.abc import Collection

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.names import speaks_of_events, speaks_of_people
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.input.columns.time_spellings import ORDERS, STAMP, day_number

MOST_DAYS, MOST_UNNAMED_DAYS = 15 * 365, 100
USUAL_STEPS, LEAST_USUAL = 3, 0.8
"""So many lengths of step make this share of a calendar's, be it of working days or of months."""
MOST_READ = 10_000
_MAY_BE_A_DAY = r"^(19|20)\d{6}$|\d[-/. ]\w+[-/., ]+\d\d|[A-Za-z]{3} \d\d?,? \d{4}"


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


def spell_peoples_dates(mode: str, labels: pa.Array) -> bool:
    """For labels that were not read as times. Most must be dates, in any spelling that the reader knows."""
    if not (is_text(labels.type) or pa.types.is_temporal(labels.type) or pa.types.is_integer(labels.type)):
        return False
    if pa.types.is_timestamp(labels.type):
        labels = labels.cast(pa.timestamp(labels.type.unit))
    stamps = pc.extract_regex(labels.cast(pa.large_string()), STAMP.pattern).drop_null()
    texts = pc.unique(stamps.field("day"))[:MOST_READ]
    dates = texts.filter(pc.match_substring_regex(texts, _MAY_BE_A_DAY)).to_pylist()
    readings = [[day for text in dates if (day := day_number(text, order)) is not None] for order in ORDERS]
    most, has_hours = max(map(len, readings)), len(pc.unique(stamps.field("hour"))) > 2
    return 2 * most > len(texts) and all(
        may_be_peoples(mode, set(days), has_hours=has_hours) for days in readings if len(days) == most
    )
