"""Which dates are days of the period, from their hours and their rows."""

import pytest

from elastic_cp.tensor.calendar import Day, cut_weekdays, partial_days, slight_days, weekday_hours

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
