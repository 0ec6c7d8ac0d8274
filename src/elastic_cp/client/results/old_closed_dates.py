"""Before format 4 a closed date that had any rows counted as a whole day, however few they were.

Such a result does not tell how many. So the date is partial, and a weekday that has no other is unobserved.
"""

from datetime import date

import msgspec
from msgspec.structs import replace

from elastic_cp.client.results.summary import Summary, count_weekdays


def doubtful_dates(summary: Summary) -> list[date]:
    closed = msgspec.convert(summary.options.get("closed") or (), list[date]) if summary.format < 4 else ()
    return sorted({*summary.dates}.difference(summary.slight_dates).intersection(closed))


def is_cut_elsewhere(summary: Summary) -> bool:
    """Whether a weekday without such a date may have a partial one."""
    if not (summary.weekday_bounds and (days := {each.weekday() for each in doubtful_dates(summary)})):
        return summary.may_be_cut
    return any(low < high for day, (low, high) in enumerate(summary.weekday_bounds) if day not in days)


def with_closed_dates_in_doubt(summary: Summary) -> Summary:
    if not ((doubtful := doubtful_dates(summary)) and summary.weekday_bounds):
        return summary
    others = count_weekdays({*summary.dates}.difference(summary.slight_dates, doubtful), are_whole=True)
    bounds, counts = list(summary.weekday_bounds), list(summary.weekdays)
    for day in {each.weekday() for each in doubtful} if others and counts else ():
        whole, touched = bounds[day]
        bounds[day] = (min(whole, others[day]), touched) if others[day] else (0, 0)
        counts[day] *= bool(others[day])
    is_cut = summary.has_partial_days or any(whole < touched for whole, touched in bounds)
    return replace(summary, weekday_counts=counts, weekday_bounds=tuple(bounds), has_partial_days=is_cut)
