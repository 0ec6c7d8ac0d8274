"""Which of the nodes' counts in the earlier patterns can be told, for `result.json` and the report alike.

Rules:
- A change matters if it is over 5% of what the calendar gives, and over five deviations.
- One that matters cannot be told if the calendar could have made it, or what was not observed.
- Beside a partial day, a fall must lie below the least that the calendar can give, and a rise above the most.
"""

import copy
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results.comparison import LEAST_KEPT, compare
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import why_hidden
from elastic_cp.client.results.modes import mode_of_days
from elastic_cp.client.results.overlap import LEAST_CHANGE, Overlap, overlap
from elastic_cp.client.results.periods import Periods, extremes, periods
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import MOST_DATES, rescaled

LEAST_DEVIATIONS = 5.0
"""Of a Poisson count and of its sampling. A change is worth a sentence only if it passes both."""


class _Verdict(NamedTuple):
    expected: Array
    direction: Array
    """1 for a rise that matters, -1 for such a fall, and otherwise 0."""
    is_told: Array


def matters(
    now: Array | float,
    before: Array | float,
    scale: Array | float,
    error: Array | float = 0.0,
    filled: Array | float = 0.0,
    *,
    worth: float,
) -> Array:
    """`scale` is what the earlier count was multiplied by, and its noise with it. `worth` is one event's."""
    noise = LEAST_DEVIATIONS * np.sqrt(worth * (now + before * scale) + error**2)
    return np.asarray(np.abs(now - before) - filled > np.maximum(LEAST_CHANGE * before, noise))


def with_told_changes(result: ResultFolder) -> Summary:
    """Its summary, without the counts that cannot be told. One that has been judged stays as it is."""
    summary = result.summary
    if not summary.changes or _is_judged(summary):
        return summary
    try:
        view = _without_long_factor(result)
        both = overlap(view)
        view.summary = summary = _for_what_was_observed(summary, both)
        found = _verdict(view)
    except InputError:  # Whoever reads the damaged factor is told of it.
        return replace(summary, changes=[replace(each, after=None) for each in summary.changes])
    changes = [
        replace(
            each,
            after=each.after if is_told and both.is_known and both.is_read_alike else None,
            expected=float(expected),
        )
        for each, is_told, expected in zip(summary.changes, found.is_told, found.expected, strict=True)
    ]
    return replace(summary, changes=changes)


def _for_what_was_observed(summary: Summary, both: Overlap) -> Summary:
    """The nodes counted nothing at labels that are dark, and had no pattern for those that are back."""
    kept, unexplained = both.kept_by_nodes(), summary.unexplained or 0.0
    back = both.returned() * summary.weights
    counted = back * max(0.0, 1 - unexplained / (back.sum() or 1))
    changes = [
        replace(
            each,
            before=each.before * float(kept[each.component]),
            after=each.after and max(0.0, each.after - float(counted[each.component])),
        )
        for each in summary.changes
    ]
    is_new = both.is_known and both.is_read_alike and unexplained > 2 * back.sum()
    rest = float(unexplained - back.sum()) if is_new else 0.0
    return replace(summary, changes=changes, unexplained=summary.unexplained and rest)


def with_own_calendar(result: ResultFolder) -> Summary:
    """For one that was judged with more modes than it has now: `expected` allows for what these tell."""
    summary = result.summary
    if not _is_judged(summary):
        return summary
    view = _without_long_factor(result)
    growth = periods(view, summary.without_dates_of(_hidden(view))).scales(result.rank)
    changes = [
        replace(each, expected=each.before * float(growth[each.component])) for each in summary.changes
    ]
    return replace(summary, changes=changes)


def _is_judged(summary: Summary) -> bool:
    return any(each.expected is not None for each in summary.changes)


def _hidden(result: ResultFolder) -> list[str]:
    return [mode for mode in result.modes if why_hidden(result, mode)]


def _without_long_factor(result: ResultFolder) -> ResultFolder:
    """If it is too long to be a time, it tells nothing here, and an export may not have it at hand."""
    view, long = copy.copy(result), result.summary.slice_mode
    if result.shape[long] > MOST_DATES:
        view.exported_modes = tuple(mode for mode in result.exported_modes if mode != result.modes[long])
    return view


def _verdict(result: ResultFolder) -> _Verdict:
    shown = result.summary.without_dates_of(_hidden(result))
    days = periods(result, shown)
    if days.are_countable:  # Nodes that looked for new patterns also gave the earlier ones this calendar.
        return _under(result, days, is_rescaled=result.summary.unexplained is not None)
    plain = _under(result, days)
    is_borne_out = plain.direction == 0
    for extreme, direction in zip(extremes(result, shown), (-1, 1), strict=True):
        if extreme:
            bound = _under(result, extreme)
            is_borne_out |= bound.is_told & (bound.direction == direction) & (plain.direction == direction)
    return plain._replace(is_told=is_borne_out)


def _under(result: ResultFolder, days: Periods, *, is_rescaled: bool = False) -> _Verdict:
    counted = [(each.before, each.after, each.standard_error) for each in result.summary.changes]
    before, after, errors = np.array(counted, np.float64).T
    expected = before * (growth := days.scales(result.rank))
    shifts = 0 if is_rescaled else _calendar_shifts(result, days) * expected
    both, worth = overlap(result), result.summary.event_worth
    shifts = shifts + both.doubts() * np.maximum(expected, after) + _unobserved(result, both, expected, after)
    direction, least = (
        np.sign(counts - expected) * matters(counts, expected, growth, errors, worth=worth)
        for counts in (after, expected.clip(after - shifts, after + shifts))
    )
    return _Verdict(expected, direction, least == direction)


def _unobserved(result: ResultFolder, both: Overlap, expected: Array, after: Array) -> Array:
    """How much of each change may be due to labels that the nodes counted, but that are not compared.

    It is less where the fits' own sums over the other labels, if those hold most, show the same change.
    """
    now, earlier = both.kept()
    matched = earlier / both.kept_by_nodes().clip(1e-12)
    most = (1 - matched) * np.maximum(expected, after) + (1 - now) * result.weights / 2
    gap = np.abs(after - now * result.weights / matched.clip(1e-12))
    return np.asarray(np.where(np.minimum(now, earlier) >= LEAST_KEPT, np.minimum(most, 2 * gap), most))


def _calendar_shifts(result: ResultFolder, days: Periods) -> Array:
    """By earlier component, the share that the calendar moves to other weekdays, and so to other patterns."""
    compared = compare(result, mode) if (mode := mode_of_days(result)) else None
    if compared is None or (hours := compared.hours()) is None:
        return np.zeros(result.rank)
    moved = rescaled(compared.before, hours, days.now / days.before) - compared.before
    return np.asarray(np.abs(moved).sum(axis=0) / 2)
