"""Which dates are days of the period, from their hours and their rows."""

from datetime import date, timedelta
from itertools import zip_longest

import pytest

from elastic_cp.tensor.calendar import (
    EPOCH,
    Day,
    asked_for,
    cut_weekdays,
    partial_days,
    slight_days,
    weekday_hours,
)

MONDAY = 4
ALL_DAY, UNTIL_21 = (1 << 24) - 1, (1 << 21) - 1


def taps(hours, rows):
    return Day(hours, rows, rows)


def period(days, rows=1000, **others):
    own = {day: taps(ALL_DAY, rows) for day in range(days)} | {int(k[1:]): v for k, v in others.items()}
    return tuple((MONDAY + day, each) for day, each in sorted(own.items()))


@pytest.mark.parametrize(("rows", "is_a_cut"), [(120, False), (900, True)])
def test_a_quiet_days_empty_evening_is_no_cut(rows, is_a_cut):
    last = taps(UNTIL_21, rows)
    assert cut_weekdays(weekday_hours(period(7, d6=last)), weekday_hours(period(7))) == [6] * is_a_cut
    assert bool(partial_days(period(14, d13=last))) == is_a_cut


def test_a_holiday_within_the_period_is_a_day_and_as_few_rows_after_it_are_none():
    assert slight_days(period(21, d9=taps(ALL_DAY, 30), d23=taps(ALL_DAY, 30))) == (MONDAY + 23,)


def test_an_earlier_result_without_hours_leaves_the_like_days_to_tell():
    assert cut_weekdays(weekday_hours(period(5, d4=taps((1 << 12) - 1, 400))), ()) == [4]
    assert not cut_weekdays(weekday_hours(period(5)), ())


def from_date(first, days, *shares, weekdays=7):
    """Its first dates have these shares of a day."""
    start = (date.fromisoformat(first) - EPOCH).days
    served = [day for day in range(start, start + days) if (day - MONDAY) % 7 < weekdays]
    return tuple(
        (day, taps(ALL_DAY, round(1000 * share))) for day, share in zip_longest(served, shares, fillvalue=1)
    )


@pytest.mark.parametrize("shares", [[0.1], [0.15, 0.3, 0.7]])
@pytest.mark.parametrize(
    ("first", "days", "weekdays"),
    [
        ("2014-11-27", 14, 7),
        ("2014-11-27", 28, 7),
        ("2015-01-01", 31, 7),
        ("2015-01-01", 90, 7),
        ("2014-05-26", 12, 5),
        ("2015-01-01", 31, 5),
    ],
)
def test_holidays_that_begin_whole_weeks_or_months_are_days(first, days, weekdays, shares):
    own = from_date(first, days, *shares, weekdays=weekdays)
    assert not slight_days(own) and not partial_days(own)


@pytest.mark.parametrize(
    ("first", "days", "shares", "late", "doubtful"),
    [
        ("2014-09-30", 32, [0.1], [0], []),
        ("2014-09-30", 32, [0.3], [], [0]),
        ("2014-09-15", 9, [0.25, 0.3], [], [0, 1]),
        ("2014-09-15", 9, [0.1, 0.3], [0], [1]),
        ("2014-11-26", 15, [0.07, 0.1], [0], []),
        ("2014-11-27", 10, [0.1], [], [0]),
        ("2015-01-01", 15, [0.1], [], [0]),
        ("2014-09-02", 29, [0.1], [0], []),
        ("2014-09-02", 29, [0.3], [], [0]),
    ],
)
def test_other_thin_starts_are_late_rows_or_in_doubt(first, days, shares, late, doubtful):
    own = from_date(first, days, *shares)
    assert [day - own[0][0] for day in slight_days(own)] == late
    assert [day - own[0][0] for day in partial_days(own)] == doubtful


def ending_with(share, days):
    return (*days[:-1], (days[-1][0], taps(ALL_DAY, round(1000 * share))))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a few late rows look the same")
@pytest.mark.parametrize(
    ("first", "days", "weekdays"), [("2014-11-27", 14, 7), ("2015-01-01", 31, 7), ("2014-05-26", 26, 5)]
)
def test_the_quietest_holiday_is_a_day_at_either_end_of_whole_weeks_or_months(first, days, weekdays):
    opened = from_date(first, days, 0.03, weekdays=weekdays)
    closed = ending_with(0.03, from_date(first, days, weekdays=weekdays))
    for own in (opened, closed, ending_with(0.03, opened)):
        assert not slight_days(own) and not partial_days(own)


@pytest.mark.parametrize(("first", "days"), [("2014-09-15", 16), ("2014-11-27", 14), ("2015-01-01", 31)])
def test_a_few_rows_at_either_end_are_a_day_if_they_are_asked_for(first, days):
    own = ending_with(0.03, from_date(first, days, 0.03))
    since, until = (EPOCH + timedelta(day) for day in (own[0][0], own[-1][0]))
    assert own[0][0] not in slight_days(asked_for(own, (since, None)))
    assert own[-1][0] not in slight_days(asked_for(own, (None, until)))
    assert not slight_days(asked_for(own, (since, until)))


def test_reset_clocks_on_the_date_that_is_asked_for_make_no_day():
    own = ((0, taps(ALL_DAY, 30)), *from_date("2014-09-15", 14))
    assert slight_days(asked_for(own, (EPOCH, None))) == (0,)


@pytest.mark.parametrize(("first", "days", "weekdays"), [("2014-01-02", 30, 5), ("2014-01-02", 30, 7)])
def test_a_month_without_service_on_its_first_day_keeps_the_quiet_days_after_it(first, days, weekdays):
    own = from_date(first, days, 0.55, 0.7, weekdays=weekdays)
    assert not slight_days(own) and not partial_days(own)
