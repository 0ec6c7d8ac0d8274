"""Which of the nodes' counts in the earlier patterns can be told, for `result.json` and the report alike.

Rules:
- A change matters if it is over 5% of what the calendar gives, and over five deviations.
- One that matters cannot be told if a new pattern or the calendar could have made it.
- One that does not cannot be told if the fit kept the pattern, gives it a change that matters, and a new
  pattern could be the difference.
- Beside a cut day, a fall must lie below the least that the calendar can give, and a rise above the most.
"""

import copy
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results import misfit
from elastic_cp.client.results.comparison import Comparison, compare, with_similarities
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import mode_of_days
from elastic_cp.client.results.periods import Periods, extremes, periods
from elastic_cp.client.results.privacy import why_hidden
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.calendar import MOST_DATES

LEAST_CHANGE = 0.05
LEAST_DEVIATIONS = 5.0
"""Of a Poisson count and of its sampling. A change is worth a sentence only if it passes both."""


class _Verdict(NamedTuple):
    expected: Array
    direction: Array
    """1 for a rise that matters, -1 for such a fall, and otherwise 0."""
    is_told: Array
    unexplained: float


def matters(
    now: Array | float, before: Array | float, scale: Array | float, error: Array | float = 0.0
) -> Array:
    """`scale` is what the earlier count was multiplied by, and its noise with it."""
    noise = LEAST_DEVIATIONS * np.sqrt(now + before * scale + error**2)
    return np.asarray(np.abs(now - before) > np.maximum(LEAST_CHANGE * before, noise))


def with_told_changes(result: ResultFolder, *, is_rescaled: bool = False) -> Summary:
    """Its summary, without the counts that cannot be told. One that has been judged stays as it is.

    `is_rescaled`: the nodes gave the earlier patterns this period's calendar before they counted.
    """
    summary = result.summary
    if not summary.changes or summary.unexplained is not None:
        return summary
    try:
        found = _verdict(_without_long_factor(result), is_rescaled)
    except InputError:  # Whoever reads the damaged factor is told of it.
        return replace(summary, changes=[replace(each, after=None) for each in summary.changes])
    changes = [
        replace(each, after=each.after if is_told else None, expected=float(expected))
        for each, is_told, expected in zip(summary.changes, found.is_told, found.expected, strict=True)
    ]
    return replace(summary, changes=changes, unexplained=found.unexplained)


def with_own_calendar(result: ResultFolder) -> Summary:
    """For one that was judged with more modes than it has now: `expected` allows for what these tell."""
    summary = result.summary
    if summary.unexplained is None:
        return summary
    view = _without_long_factor(result)
    growth = periods(view, summary.without_dates_of(_hidden(view))).scales(result.rank)
    changes = [
        replace(each, expected=each.before * float(growth[each.component])) for each in summary.changes
    ]
    return replace(summary, changes=changes)


def _hidden(result: ResultFolder) -> list[str]:
    return [mode for mode in result.modes if why_hidden(result, mode)]


def _without_long_factor(result: ResultFolder) -> ResultFolder:
    """If it is too long to be a time, it tells nothing here, and an export may not have it at hand."""
    view, long = copy.copy(result), result.summary.slice_mode
    if result.shape[long] > MOST_DATES:
        view.exported_modes = tuple(mode for mode in result.exported_modes if mode != result.modes[long])
    return view


def _verdict(result: ResultFolder, is_rescaled: bool) -> _Verdict:
    hidden = _hidden(result)
    shown = result.summary.without_dates_of(hidden)
    compared = {mode: own for mode in result.exported_modes if (own := compare(result, mode))}
    days = periods(result, shown)
    if days.are_countable:
        return _under(result, compared, hidden, days, is_rescaled)
    plain = _under(result, compared, hidden, days, is_rescaled=False)
    least, most = (
        _under(result, compared, hidden, own, is_rescaled=False) if own else None
        for own in extremes(result, shown)
    )
    is_borne_out = plain.direction == 0
    for bound, direction in ((least, -1), (most, 1)):
        if bound:
            is_borne_out |= bound.is_told & (bound.direction == direction) & (plain.direction == direction)
    new = min(plain.unexplained, most.unexplained if most else 0.0)
    return plain._replace(is_told=plain.is_told & is_borne_out, unexplained=new)


def _under(
    result: ResultFolder, compared: dict[str, Comparison], hidden: list[str], days: Periods, is_rescaled: bool
) -> _Verdict:
    """Hidden modes tell too, since a sum names nobody. They may be people or vehicles, which take turns."""
    counted = [(each.before, each.after, each.standard_error) for each in result.summary.changes]
    before, after, errors = np.array(counted, np.float64).T
    growth = days.scales(result.rank)
    of_days, expected = mode_of_days(result), before * growth
    new = max(
        misfit.unexplained(
            [own for mode, own in compared.items() if (mode in hidden) == are_hidden],
            of_days,
            days,
            (result.weights, expected, after),
            take_turns=are_hidden,
        )
        for are_hidden in (False, True)
    )
    moved = None if is_rescaled or not of_days else compared.get(of_days)
    shifts = misfit.calendar_shifts(moved, days, result.rank) * expected

    def direction_of(counts: Array) -> Array:
        return np.asarray(np.sign(counts - expected) * matters(counts, expected, growth, errors))

    direction, low, high = direction_of(after), after - misfit.HIDDEN_PART * new, after + new
    is_redrawn = np.isin(np.arange(result.rank), with_similarities(result).changed_components)
    refitted = np.where(is_redrawn, after, result.weights.clip(low, high))
    rival = np.where(direction, expected.clip(low - shifts, high + shifts), refitted)
    return _Verdict(expected, direction, direction_of(rival) == direction, new)
