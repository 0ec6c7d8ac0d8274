"""How far a count in an earlier pattern may be from what that pattern really had.

The nodes divide every count among the earlier patterns, held fixed. That misleads in two ways:
- A new pattern's counts go to those most like it, and pull their cards' other counts along, so a pattern may
  gain or lose. They show as labels with more than the patterns explain.
- Under another calendar a pattern's days have other shares. Where the nodes could not allow for that, counts
  pass between patterns.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.client.results.comparison import Comparison
from elastic_cp.client.results.periods import Periods
from elastic_cp.model.block import Array
from elastic_cp.tensor.calendar import DAYS_A_WEEK, HOURS_A_DAY, rescaled

LEAST_EXCESS, LEAST_DEVIATIONS = 0.25, 5.0
"""Of what a label's patterns explain, and of Poisson noise."""
HIDDEN_PART = 2
"""The patterns that took a new one's counts explain some of them, so it may be this many times the excess."""


def unexplained(
    compared: Sequence[Comparison],
    of_days: str | None,
    days: Periods,
    counts: tuple[Array, Array, Array],
    *,
    take_turns: bool,
) -> float:
    """The least that a new pattern has. `counts`: the weights, and the earlier patterns' then and now.

    Where labels may `take_turns`, a mode tells nothing if some have lost half of what others have gained.
    """
    weights, before, after = counts
    excesses = [0.0]
    for mode in compared:
        rows, hours = mode.before.astype(np.float64), mode.hours() if mode.mode == of_days else None
        if hours is not None:
            rows = rescaled(rows, hours, days.now / days.before)
        elif mode.are_all_new:
            continue
        amounts = [mode.now @ weights, rows @ after, rows @ before]
        views = [np.arange(len(rows)) if hours is None else hours % (DAYS_A_WEEK * HOURS_A_DAY)]
        if hours is not None and not days.are_countable:
            views = []
        if hours is not None and mode.time == "hour-of-week":
            views.append(hours % HOURS_A_DAY)
        for places in views:
            now, *usual = (np.bincount(places, each) for each in amounts)
            most = np.maximum(*usual)  # On a holiday the other days have more than the patterns explain.
            noise = np.sqrt(now + most * max(1, after.sum() / before.sum(), *days.now / days.before))
            is_excess = now - most > np.maximum(LEAST_EXCESS * most, LEAST_DEVIATIONS * noise)
            excess, losses = (now - most)[is_excess].sum(), np.minimum(*usual) - now
            lost = losses[losses > np.maximum(LEAST_EXCESS * most, LEAST_DEVIATIONS * noise)].sum()
            if not take_turns or lost < excess / 2:
                excesses.append(excess)
    return float(max(excesses))


def calendar_shifts(mode: Comparison | None, days: Periods, rank: int) -> Array:
    """By earlier component, the share of its counts that the calendar moves to other weekdays."""
    if mode is None or (hours := mode.hours()) is None:
        return np.zeros(rank)
    return np.asarray(
        np.abs(rescaled(mode.before, hours, days.now / days.before) - mode.before).sum(axis=0) / 2
    )
