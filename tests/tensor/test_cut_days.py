"""Which dates are days of the period, from their hours and their rows."""

import pytest

from elastic_cp.tensor.calendar import Day, is_cut, partial_days, slight_days, weekday_hours

MONDAY = 4
ALL_DAY, UNTIL_21 = (1 << 24) - 1, (1 << 21) - 1


def period(days, rows=1000, **others):
    own = {day: Day(ALL_DAY, rows) for day in range(days)} | {int(k[1:]): v for k, v in others.items()}
    return tuple((MONDAY + day, each) for day, each in sorted(own.items()))


@pytest.mark.parametrize(("rows", "is_a_cut"), [(120, False), (900, True)])
def test_a_quiet_days_empty_evening_is_no_cut(rows, is_a_cut):
    last = Day(UNTIL_21, rows)
    assert is_cut(weekday_hours(period(7, d6=last)), weekday_hours(period(7))) == is_a_cut
    assert bool(partial_days(period(14, d13=last))) == is_a_cut


def test_a_holiday_within_the_period_is_a_day_and_as_few_rows_after_it_are_none():
    assert slight_days(period(21, d9=Day(ALL_DAY, 30), d23=Day(ALL_DAY, 30))) == (MONDAY + 23,)


def test_an_earlier_result_without_hours_leaves_the_like_days_to_tell():
    assert is_cut(weekday_hours(period(5, d4=Day((1 << 12) - 1, 400))), ())
    assert not is_cut(weekday_hours(period(5)), ())
