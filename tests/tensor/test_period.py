"""Which dates are days of the period, from their hours and their rows."""

import random
import re
from datetime import date
from itertools import zip_longest

import pytest

from elastic_cp import InputError
from elastic_cp.client.options import checked
from elastic_cp.tensor.days.calendar import Day, date_of, day_of
from elastic_cp.tensor.days.period import LEAST_HOURS_CUT, checked_period
from elastic_cp.tensor.source import InputOptions, Seen

MONDAY = 4
ALL_DAY, UNTIL_21 = (1 << 24) - 1, (1 << 21) - 1


def taps(hours, rows):
    return Day(hours, rows, rows)


def period(days, rows=1000, **others):
    own = {day: taps(ALL_DAY, rows) for day in range(days)} | {int(k[1:]): v for k, v in others.items()}
    return tuple((MONDAY + day, each) for day, each in sorted(own.items()))


def read(days, **options):
    return checked_period(days, InputOptions.for_new_job(checked(1, options)))


def cut_weekdays(days):
    hours = read(days).weekday_hours
    return [day for day, (_, lacking) in enumerate(hours) if lacking.bit_count() >= LEAST_HOURS_CUT]


@pytest.mark.parametrize(("rows", "is_a_cut"), [(120, False), (900, True)])
def test_a_quiet_days_empty_evening_is_no_cut(rows, is_a_cut):
    last = taps(UNTIL_21, rows)
    assert cut_weekdays(period(7, d6=last)) == [6] * is_a_cut
    assert bool(read(period(14, rows, d13=last)).partial_days) == is_a_cut


def test_a_holiday_within_the_period_is_a_day_and_as_few_rows_after_it_are_in_doubt():
    assert read(period(21, d9=taps(ALL_DAY, 30), d23=taps(ALL_DAY, 30))).partial_days == (MONDAY + 23,)


def test_the_like_days_tell_that_a_weekdays_only_date_is_cut():
    assert cut_weekdays(period(5, d4=taps((1 << 12) - 1, 400))) == [4]
    assert not cut_weekdays(period(5))


def from_date(first, days, *shares, weekdays=7):
    """Its first dates have these shares of a day."""
    start = day_of(date.fromisoformat(first))
    served = [day for day in range(start, start + days) if (day - MONDAY) % 7 < weekdays]
    return tuple(
        (day, taps(ALL_DAY, round(1000 * share))) for day, share in zip_longest(served, shares, fillvalue=1)
    )


@pytest.mark.parametrize("share", [0.003, 0.03, 0.1, 0.4])
@pytest.mark.parametrize(
    ("first", "days", "weekdays"),
    [("2014-11-27", 14, 7), ("2014-09-15", 16, 7), ("2015-01-01", 31, 7), ("2014-05-26", 26, 5)],
)
def test_a_thin_end_is_in_doubt_until_it_is_named_and_then_a_day_unless_nearly_empty(
    first, days, weekdays, share
):
    *others, (last, _) = from_date(first, days, share, weekdays=weekdays)
    own = (*others, (last, taps(ALL_DAY, round(1000 * share))))
    assert read(own).partial_days == (own[0][0], last)
    assert read(own, since=first).partial_days == (last,)
    assert read(own, until=date_of(last)).partial_days == (own[0][0],)
    if share < 0.1:
        with pytest.raises(
            InputError, match=f"only {1000 * share:.0f} of the usual 1,000 rows on .* {first}"
        ):
            read(own, since=first, until=date_of(last), closed=["sat", "sun"])
        return
    named = read(own, since=first, until=date_of(last), closed=["sat", "sun"] if weekdays == 5 else None)
    assert named[:3] == (tuple(day for day, _ in own), (), ())
    closed = read(own, since=first, until=date_of(last), closed=["sat", "sun"])
    counted = others if (last - MONDAY) % 7 >= 5 else own  # A closed date counts only if it is busy.
    assert closed[:3] == (tuple(day for day, _ in counted), (), ())


def test_reset_clocks_are_in_doubt_however_many_and_whatever_since_says():
    strays = tuple((7 * week, taps(ALL_DAY, 30)) for week in range(9))
    own = (*strays, *from_date("2014-09-15", 14))
    assert read(own, since="1970-01-01").partial_days == tuple(day for day, _ in strays)


@pytest.mark.parametrize("weeks", [1, 3])
def test_weekends_that_are_always_quiet_and_a_wet_first_day_need_no_names(weeks):
    own = from_date("2014-09-15", 7 * weeks, 0.55, *([1, 1, 1, 1, 0.02, 0.02, 1] * weeks)[:-1])
    assert read(own).partial_days == ()


@pytest.mark.parametrize("seed", range(30))
def test_a_named_period_is_refused_for_any_missing_date_with_words_that_mend_it(seed):
    draw, whole = random.Random(seed), from_date("2024-12-02", 45)
    span = {"since": date_of(whole[0][0]), "until": date_of(whole[-1][0])}
    served = from_date("2024-12-02", 45, weekdays=draw.choice([5, 6, 7]))
    own = tuple(sorted(draw.sample(served, len(served) - draw.randint(1, 20))))
    with pytest.raises(InputError, match=str(date_of(min(set(whole) - set(own))[0]))) as refusal:
        read(own, **span)
    closed = re.search(r"--closed (\S+)$", str(refusal.value))[1].split(",")
    assert read(own, **span, closed=closed).days == tuple(day for day, _ in own)
    with pytest.raises(InputError, match=f"{date_of(own[0][0])}, which is between"):
        read(own[1:], **span, closed=closed)
    assert read(own, since=span["since"]).days == read(own).days


@pytest.mark.parametrize("dates", [["01-01", "02-01", "03-01"], ["01-31", "02-29", "03-31"]])
def test_dates_that_stand_for_months_are_due_once_a_month(dates):
    own = tuple(from_date(f"2024-{each}", 1)[0] for each in dates)
    assert len(read(own, since="2024-01-01", until="2024-03-31").days) == 3
    with pytest.raises(InputError, match=f"--closed 2024-{dates[1]}$"):
        read(own[::2], since="2024-01-01", until="2024-03-31")


@pytest.mark.parametrize(
    "closed", ["sun", "2024-01-02..", "2024-01-03..2024-01-02", "1900-01-01..2100-01-01"]
)
def test_closed_dates_that_cannot_be_spelled_out_are_refused(closed):
    with pytest.raises(InputError, match="--closed"):
        read(period(7), closed=[closed])


@pytest.mark.parametrize(("nights", "words"), [([6], "1970-01-11"), ([13], "1970-01-18"), ([6, 13], "sun")])
def test_a_date_with_only_the_end_of_the_last_night_is_refused_until_it_is_closed(nights, words):
    own = period(14, **{f"d{day}": taps(0b111, 30) for day in nights})
    span = {"since": date_of(MONDAY), "until": date_of(MONDAY + 13)}
    with pytest.raises(InputError, match=f"no rows from 05:00 on Sunday .* --closed {words}$"):
        read(own, **span)
    assert len(read(own, **span, closed=[words]).days) == 14 - len(nights)


@pytest.mark.parametrize(
    "own",
    [
        pytest.param(period(0, d0=taps(1, 1000), d1=taps(1, 130)), id="dates without times"),
        pytest.param(period(2, d1=taps(0b11111, 900)), id="night buses"),
        pytest.param(period(3, 10, d1=taps(0b100, 1)), id="so few rows that it may be chance"),
        pytest.param(period(8, d0=taps(ALL_DAY - 0b1111, 970), d7=taps(0b1111, 30)), id="service days"),
    ],
)
def test_other_dates_with_only_small_hours_are_accepted(own):
    assert len(read(own, since=date_of(MONDAY), until=date_of(own[-1][0])).days) == len(own)


@pytest.mark.parametrize("seed", range(30))
def test_dates_with_only_late_rows_are_refused_with_words_that_mend_it(seed):
    draw = random.Random(seed)
    days = draw.choice([7, 56])
    lacking = sorted(draw.sample(range(days), draw.randint(1, 5 * days // 7)))
    rows = [draw.randint(1, 40) if day in lacking else draw.randint(450, 1500) for day in range(days)]
    own = tuple((MONDAY + day, taps(ALL_DAY, count)) for day, count in enumerate(rows))
    span = {"since": date_of(MONDAY), "until": date_of(MONDAY + days - 1)}
    with pytest.raises(InputError, match=f"only {rows[lacking[0]]} of the usual") as refusal:
        read(own, **span)
    closed = re.search(r"--closed (\S+), which keeps", str(refusal.value))[1].split(",")
    assert read(own, **span, closed=closed).days == tuple(
        MONDAY + day for day in range(days) if day not in lacking
    )


def test_a_festival_makes_no_other_date_missing():
    own = period(7, d5=taps(ALL_DAY, 50_000))
    assert len(read(own, since=date_of(MONDAY), until=date_of(MONDAY + 6)).days) == 7


def test_dates_that_a_filter_has_emptied_beyond_an_unnamed_end_are_partial():
    week = frozenset(range(MONDAY, MONDAY + 7))
    own, seen = period(6)[1:], Seen(days=week, touched_days=week)
    assert checked_period(own, InputOptions.for_new_job({}), seen=seen).partial_days == (MONDAY, MONDAY + 6)
    named = checked_period(own, InputOptions.for_new_job({"until": date_of(MONDAY + 6)}), seen=seen)
    assert (named.partial_days, named.days[-1]) == ((MONDAY,), MONDAY + 6)
