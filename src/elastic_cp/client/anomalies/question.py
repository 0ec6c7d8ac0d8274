"""What `--by` asks of a result, and so what is to be summed."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_other_dates, mode_of_days, numbering_of, time_of
from elastic_cp.errors import InputError
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, HOURS_A_DAY, HOURS_A_WEEK
from elastic_cp.tensor.margins import MOST_CELLS, Clock, check_size

WEEKDAY = "weekday"


@dataclass(frozen=True)
class Question:
    by: list[str]
    modes: list[str]
    """Those of `by` that are compared label by label: all but the time."""
    time: str | None
    """The name in `by` that stands for the days, or for the week's hours."""
    clock: Clock | None
    """Days are told apart wherever they can be: only they tell a holiday or a short input from an outage.

    So are hours, since a closure of a few is lost in its day's total.
    """
    is_by_hour: bool = False
    hour: str | None = None
    """The name in `by` for the day's hours, where it and `time` make the week's hours together."""

    def with_modes(self, more: Sequence[str]) -> "Question":
        """For a margin that tells these apart too."""
        modes = [*self.modes, *more]
        return replace(
            self, modes=modes, clock=self.clock and msgspec.structs.replace(self.clock, by=tuple(modes))
        )

    def check(self, result: ResultFolder) -> None:
        summary = result.summary
        if summary.loss_name != "poisson":
            raise InputError(
                f"{result.location} has the {summary.loss_name} loss, and anomalies need poisson"
            )
        if summary.only_given:
            raise InputError(
                f"{result.location} was fitted with --absent unknown; anomalies need a fit without"
            )
        if not summary.has_counts:
            raise InputError(
                f"{result.location} was fitted with --ridge, which shrinks its counts; "
                "anomalies need a fit without"
            )
        if summary.omitted_components:
            raise InputError(f"{result.location} lacks components that strip left out; use the whole result")
        for mode in [*self.modes, *filter(None, [self.hour]), *([self.clock.days] if self.clock else [])]:
            result.files(mode)


def question(result: ResultFolder, by: Sequence[str]) -> Question:
    """`weekday` can be had from the hours of the week, and from dates.

    A mode of other dates than the rows' own tells the days only if they are asked for, and no other can.
    """
    own_modes = [mode for mode in result.modes if not has_other_dates(result, mode)]
    days = mode_of_days(result, own_modes)
    if not days:
        days = mode_of_days(result, None if WEEKDAY in by and WEEKDAY not in result.modes else by)
    behind = [days if name == WEEKDAY and name not in result.modes and days else name for name in by]
    if not behind or len(set(behind)) < len(behind):
        raise InputError(f"--by takes one or more different modes, of {', '.join(result.exported_modes)}")
    if days not in behind and (asked := [mode for mode in behind if mode in own_modes]):
        days = mode_of_days(result, asked) or days
    time = by[behind.index(days)] if days in behind else None
    modes = [name for name in by if name != time]
    Question(list(by), modes, time, None).check(result)
    sizes = [result.shape[result.mode_index(mode)] for mode in modes]
    if not days or not (kind := time_of(result, days)):
        check_size(sizes)
        return Question(list(by), modes, None, None)
    hours = next((mode for mode in result.exported_modes if time_of(result, mode) == "hour"), None)
    hour = None
    if (
        time
        and kind != "hour-of-week"
        and hours in modes
        and len(modes) > 1
        and _is_of_one_day(result, hours)
    ):
        others = [mode for mode in modes if mode != hours]
        own = [size for mode, size in zip(modes, sizes, strict=True) if mode != hours]
        if HOURS_A_WEEK * math.prod(own) <= MOST_CELLS:
            hour, modes, sizes = hours, others, own
    is_by_hour = bool(hour) or (time == days and kind == "hour-of-week")
    slots = HOURS_A_WEEK if is_by_hour else DAYS_A_WEEK
    if not time and 2 * slots * math.prod(sizes) > MOST_CELLS:  # With room for new labels.
        slots = 1
    check_size([*sizes, slots] if slots > 1 else sizes)
    has_hours = kind == "hour-of-week" or (hours is not None and hours not in modes)
    if has_hours and modes and 4 * HOURS_A_WEEK * math.prod(sizes) <= MOST_CELLS:
        slots = HOURS_A_WEEK
    clock = Clock(
        tuple(modes), days, kind, None if kind == "hour-of-week" else hours, slots, numbering_of(result, days)
    )
    return Question(list(by), modes, time, clock, is_by_hour, hour)


def _is_of_one_day(result: ResultFolder, hours: str) -> bool:
    """A service day's 25 is another label than 1."""
    return bool(max(result.labels(hours).to_pylist()) < HOURS_A_DAY)
