"""The comparison of a period's observed counts with those of the weeks before. See docs/comparing.md."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from datetime import date
from typing import Any, NamedTuple

import numpy as np

from elastic_cp.client.changes.period import CannotTell, Counts
from elastic_cp.client.changes.variation import PRIOR_FREEDOM, TINY, Variation, least_score
from elastic_cp.client.changes.verdict import (
    ENOUGH_WEEKS,
    Verdict,
    judge,
    judge_totals,
    tail_of,
    with_true_worth,
)
from elastic_cp.client.changes.weeks import Weeks, by_week
from elastic_cp.model.block import Array

FALSE_ALARMS = 0.01
"""The chance that any label is listed where nothing has changed. The total has a quarter as much again."""


class Change(NamedTuple):
    before: float
    after: float
    change: float
    low: float
    high: float
    listed: bool


@dataclass(frozen=True)
class Comparison:
    """Each array has a figure for each label."""

    labels: list[Any]
    before: Array
    """The mean of the earlier weeks, on the weekdays of `after`."""
    after: Array
    change: Array
    """A share: -0.3 is a loss of 30%. It is infinite for a new label, and NaN where there are no counts."""
    low: Array
    high: Array
    """The ends of its 95% interval."""
    score: Array
    """In standard deviations from the shared shift."""
    listed: Array
    least: Array
    """About the share by which it must change to be listed. It is infinite without earlier counts."""
    sure: Array
    """The same, to be listed nine times in ten."""
    is_compared: Array
    """False where the two sides observed no weekday in common."""
    total: Change
    shared: Change | None
    """The total, if it is listed and most labels have moved with it."""
    after_dates: tuple[date, ...]
    before_dates: tuple[date, ...]
    noise: tuple[float, float]
    """The variance that its labels give their total, for each unit of that, and its degrees of freedom."""


def compare(
    counts: Counts,
    earlier: Sequence[Counts] = (),
    *,
    since: date | None = None,
    until: date | None = None,
    tables: int = 1,
    finer: Callable[[], Comparison | None] = lambda: None,
    overlap: bool = False,
    tail: float = 1.0,
) -> Comparison:
    """The newest week of `counts`, or `since` to `until`, against the weeks before it.

    The `earlier` counts give the dates that it lacks. `tables` is how many such comparisons are shown
    together, which share the chance of a false alarm. Raises `CannotTell`.

    `finer` compares the same rows by a mode with more labels. Few labels and few weeks cannot show how much
    counts vary, as they do when busy riders come and go, so they are taken to vary at least as those do.
    Labels `overlap` if they divide the same cells, as components do. For `tail`, see `tail_of_cards`.
    """
    labels, weeks, after_dates, before_dates = by_week(counts, earlier, since, until)
    weeks, least = _in_events(counts, weeks), None
    if len(weeks.sums) <= ENOUGH_WEEKS and (known := finer()):
        dispersion = known.noise[0] / (np.ones((1, 1)) if weeks.worth is None else weeks.worth)
        least = Variation(dispersion, dispersion**2 / known.noise[1])
    are_days = bool(after_dates) and bool((weeks.sums.any(axis=0).sum(axis=-1) <= 1).all())
    found = judge(weeks, least=least, of_weeks=not are_days, overlap=overlap, tail=tail) if labels else None
    if not (found and found.pair.weeks.any()):
        advice = "compare with another week" if counts.period.dates else "fit with a mode of time"
        raise CannotTell(f"outages leave no day that both periods observed; {advice}")
    whole = judge_totals(weeks, found, of_weeks=True, tail=tail)
    is_moved = bool(whole.listed(FALSE_ALARMS / 4).item())
    # Few weeks cannot show how much weeks differ. This one's own move tells that, up to the usual spread.
    shown = np.minimum(whole.pair.deviates() ** 2, whole.variation.dispersion + whole.assumed)
    whole = replace(whole, variation=whole.variation.at_least(shown, np.array(PRIOR_FREEDOM[1])))
    figures = (each.item() for each in _figures(whole, whole.variation))
    total = Change(*figures, is_moved)  # type: ignore[call-arg]
    is_shared = is_moved and found.are_shared(whole.after[0], whole.before[0]).item()
    listed = found.listed(FALSE_ALARMS / tables)
    if is_moved and not is_shared:  # The others may be too small to show that a giant has moved alone.
        is_giant = found.before > found.before.sum() * 0.9
        listed = listed | is_giant & ((found.after - found.before) * total.change > 0)
    before, after, change, low, high = (each[:, 0] for each in _figures(found, _with_shifts(found, whole)))
    moves, noise = found.least_moves(FALSE_ALARMS / tables), found.of_totals()
    least, sure = np.divide(moves[..., 0], before, out=np.full(moves.shape[:2], np.inf), where=before > 0)
    verdicts = found.score[:, 0], listed[:, 0], least, sure, found.pair.weeks[:, 0] > 0
    totals, dates = (total, total if is_shared else None), (after_dates, before_dates)
    of_total = (noise.dispersion * whole.worth).item(), noise.freedom.item()
    return Comparison(labels, before, after, change, low, high, *verdicts, *totals, *dates, of_total)


def tail_of_cards(
    counts: Counts, earlier: Sequence[Counts] = (), *, since: date | None = None, until: date | None = None
) -> float:
    """By what factor very busy cards widen a count's rarest moves, where nobody has counted those cards."""
    labels, weeks, *_ = by_week(counts, earlier, since, until)
    return tail_of(_in_events(counts, weeks)) if labels else 1.0


def _in_events(counts: Counts, weeks: Weeks) -> Weeks:
    return weeks if isinstance(counts.squares, np.ndarray) or not weeks.sums.size else with_true_worth(weeks)


def _with_shifts(found: Verdict, whole: Verdict) -> Variation:
    """A label's count also varies with the shift, as much as the total does beyond its labels' noise."""
    sizes, total = found.pair.sizes() * found.worth, whole.pair.sizes() * whole.worth + TINY
    own = (sizes * found.worth * found.variation.dispersion).sum() / total**2
    shared = np.maximum(whole.worth * whole.variation.dispersion / total - own, 0)
    return found.variation.at_least(
        found.variation.dispersion + shared * found.pair.sizes(), whole.variation.freedom
    )


def _figures(found: Verdict, variation: Variation) -> tuple[Array, ...]:
    """Before, after, the change and its interval, which is Wilson's for the later count's part of both."""
    after, before, times, _ = found.pair
    reach = variation.t(least_score(0.05)) ** 2 * variation.dispersion * found.tail

    def end(after: Array, side: int) -> Array:
        both = after + before * times
        root = np.sqrt(reach * (after * (both - after) / both + reach / 4))
        part = ((after + reach / 2 + side * root) / (both + reach)).clip(0, 1)
        return np.asarray(np.where((before == 0) & (side > 0), np.inf, times * part / (1 - part) - 1))

    with np.errstate(divide="ignore", invalid="ignore"):
        low = end(np.maximum(after - found.rise, 0), -1)
        high, change = end(after + found.fall, 1), after / before - 1
    has_counts = after + before > 0
    return found.before, found.after, change, *(np.where(has_counts, each, np.nan) for each in (low, high))
