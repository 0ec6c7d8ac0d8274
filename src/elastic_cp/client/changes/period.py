"""What a period observed, and its exact sums by label and date."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from typing import Any

import msgspec

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array


class CannotTell(InputError):
    """Two periods cannot be compared. The message says what is needed."""


class Period(msgspec.Struct, frozen=True):
    """What was observed of some dates."""

    dates: tuple[date, ...] = ()
    """The whole days, rising. An input without dates has none."""
    incomplete: Mapping[date, float] = {}
    """By date, the amount in rows that were dropped for an empty cell. It may be any label's."""
    undated: float = 0.0
    """The amount in such rows that have no date. All of it may be of any one week."""
    uncounted: tuple[date, ...] = ()
    """The dates whose incomplete rows an earlier release dropped without counting them."""
    erased: float = 0.0
    """The amount a week by which erasures may have lowered the later side against this one."""
    dimmed: Mapping[date | None, float] = {}
    """By date, the part of any label's count that outages may have taken, where no mode places them."""
    clock_changes: Sequence[tuple[date, int]] = ()
    """The hours that were skipped or repeated."""
    edges: Sequence[tuple[date, int, bool]] = ()
    """The input's first date with 1 and its last with -1, each with whether it was named."""
    first_hour: int = 0
    worth: float = 1.0
    """Of a service day, and of an event."""
    is_whole: bool = False
    """As the earlier period, it is taken with all its dates, also those that the later one has."""


@dataclass(frozen=True)
class Counts:
    """A period's exact sums."""

    period: Period
    labels: Sequence[Any]
    sums: Array
    """As (labels, dates), or (labels, 1) without dates."""
    squares: Array | float | None = None
    """Unless they are plain counts: each sum's variance, or else at most what an event is worth, Σv² / Σv."""
    observed: Array | None = None
    """False where an outage touched that label on that date. It is broadcast to the sums."""
    busiest: Array | float = 0.0
    busiest_card: float = 0.0
    """The most that one very busy card has in the whole period: at each label, and at all of them."""
