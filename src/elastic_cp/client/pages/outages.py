"""The outages that `--unknown` declared within a result's period, in words and largest first."""

import datetime
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import WITHHELD, shown_as
from elastic_cp.client.results.layout import OWN
from elastic_cp.client.results.modes import DAYS, label_text, named, numbering_of, plural, time_of
from elastic_cp.client.results.observed import folding_of
from elastic_cp.client.results.similarity import places_among
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.calendar import HOURS_A_DAY, MOST_DATES
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S
from elastic_cp.tensor.input.unknown.declared import WHOLE
from elastic_cp.tensor.sums.tables import HOUR

MOST_LISTED = 10


@dataclass(frozen=True)
class Outage:
    labels: list[str]
    """None for one of the whole network."""
    when: str
    weight: float
    """The part of its rows that was observed."""


@dataclass(frozen=True)
class Outages:
    count: int
    largest: list[Outage]


def outages(result: ResultFolder, hidden: Collection[str], *, shows_dates: bool) -> Outages | None:
    """None without a list, as in a stripped copy."""
    if (folding := folding_of(result.summary)) is None:
        return None
    rows, is_timed = folding.rows, folding.is_timed
    sizes = (1 - rows.weights) * (_busyness(result, rows.times) if is_timed else 1)
    for at, codes in rows.codes.items():
        mode = result.modes[at]
        shares = np.full(len(rows.labels[at]), 1 / result.shape[at])
        if mode in result.exported_modes and result.shape[at] <= MOST_DATES:
            amounts = np.abs(result.matrix(mode)) @ np.abs(result.weights)
            own = np.append(amounts / (amounts.sum() or 1), 0)[
                places_among(rows.labels[at], result.labels(mode))
            ]
            shares = np.where(own > 0, own, shares)
        sizes = sizes * np.append(shares, 1)[codes]

    def name(at: int, code: int) -> str:
        mode, label = result.modes[at], rows.labels[at][code : code + 1]
        if mode in hidden or (text := str(*shown_as(result, mode, label))) == WITHHELD:
            return f"one of the {plural(result, mode)}"
        time = time_of(result, mode)
        return named(
            label_text(int(text) if time and text.isdecimal() else text, time, numbering_of(result, mode)),
            mode,
        )

    largest = [
        Outage(
            [name(at, codes[row]) for at, codes in rows.codes.items() if codes[row] != WHOLE],
            "throughout"
            if not is_timed or tuple(rows.times[:, row]) == folding.period
            else _when(rows.times[:, row].tolist(), shows_dates),
            float(rows.weights[row]),
        )
        for row in np.argsort(-sizes, kind="stable")[:MOST_LISTED]
    ]
    return Outages(len(sizes), largest)


def _busyness(result: ResultFolder, times: Array) -> Array:
    """Each range's length in days, with its hours weighed by their counts."""
    by_hour: Array = np.ones(HOURS_A_DAY)
    sums = result.sums(OWN)
    if sums and (own := sums.over(HOUR)) is not None:
        by_hour = np.bincount(sums.labels[HOUR].values, np.abs(own), HOURS_A_DAY) + 1
    days, seconds = np.divmod(times, DAY_S)
    elapsed = days + np.interp(
        seconds / HOUR_S, np.arange(HOURS_A_DAY + 1), np.append(0, by_hour.cumsum() / by_hour.sum())
    )
    return np.asarray(elapsed[1] - elapsed[0])


def _when(times: list[int], shows_dates: bool) -> str:
    start_s, end_s = times
    start, end = (datetime.datetime(1970, 1, 1) + datetime.timedelta(seconds=own) for own in (start_s, end_s))
    last = end - datetime.timedelta(seconds=1)
    first_day, last_day = (DAYS[own.weekday()] + f" {own:%Y-%m-%d}" * shows_dates for own in (start, last))
    is_one_day, until = start.date() == last.date(), f"{end:%H:%M}" if end_s % DAY_S else "24:00"
    if not (start_s % DAY_S or end_s % DAY_S):
        return f"all of {first_day}" + f" to {last_day}" * (not is_one_day)
    return f"{first_day} from {start:%H:%M} to " + f"{last_day} " * (not is_one_day) + until
