"""The comparison of observed counts, as a pure function. benchmarks/changes.py calibrates it at length."""

import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.client.changes.comparison import compare, tail_of_cards
from elastic_cp.client.changes.period import CannotTell, Counts, Period
from elastic_cp.client.changes.variation import pooled

MONDAY = datetime.date(2025, 3, 3)
STATIONS = 60_000 / np.arange(1, 41)
FARES = np.array([150_000, 40_000, 20_000, 5000])
SHAPE = np.array([1, 1, 1, 1, 1, 0.6, 0.4]) / 6

pytestmark = pytest.mark.filterwarnings("error")


def day(number):
    return MONDAY + datetime.timedelta(number)


def sums_of(sizes, weeks=8, last=1.0, seed=0):
    rates = np.outer(sizes, np.tile(SHAPE, weeks))
    rates[:, -7:] *= np.reshape(last, (-1, 1))
    return np.random.default_rng(seed).poisson(rates).astype(float)


def counts_of(sums, first=0, labels=None, **more):
    period = Period(tuple(map(day, range(first, first + sums.shape[1]))))
    return Counts(period, labels or list(range(len(sums))), sums, **more)


def with_period(counts, **fields):
    return Counts(replace(counts.period, **fields), counts.labels, counts.sums, counts.squares)


def listed(found):
    return {label for label, is_listed in zip(found.labels, found.listed, strict=True) if is_listed}


def changed(size, changes):
    return np.array([changes.get(label, 1.0) for label in range(size)])


def test_the_figures_are_the_newest_weeks_sum_and_the_mean_of_the_weeks_before():
    found = compare(counts_of(sums := sums_of(STATIONS)))
    assert np.array_equal(found.after, sums[:, -7:].sum(axis=1))
    assert found.before == pytest.approx(sums[:, :-7].sum(axis=1) / 7)
    assert found.change == pytest.approx(found.after / found.before - 1)
    assert ((found.low < found.change) & (found.change < found.high)).all()
    assert (found.total.before, found.total.after) == pytest.approx((found.before.sum(), found.after.sum()))
    assert (found.before_dates, found.after_dates) == (
        tuple(map(day, range(49))),
        tuple(map(day, range(49, 56))),
    )
    assert not (listed(found) or found.total.listed or found.shared)


@pytest.mark.parametrize("weeks", [2, 8])
@pytest.mark.parametrize("sizes", [STATIONS, FARES, FARES[:3], FARES[:2], [500_000, 30], [9000]])
def test_the_largest_label_is_listed_alone_and_is_no_shared_shift(sizes, weeks):
    found = compare(counts_of(sums_of(sizes, weeks, changed(len(sizes), {0: 0.7}))))
    assert listed(found) == {0} and not found.shared
    assert found.total.listed == (weeks == 8 or found.total.change < -0.1)
    assert found.low[0] < -0.3 < found.high[0]


def test_two_of_three_labels_share_no_shift():
    found = compare(counts_of(sums_of(FARES[:3], last=[0.8, 0.8, 1])))
    assert listed(found) == {0, 1} and not found.shared


@pytest.mark.parametrize("weeks", [2, 8])
@pytest.mark.parametrize("sizes", [STATIONS, FARES])
def test_rain_is_listed_once_and_a_label_is_judged_against_it(sizes, weeks):
    found = compare(counts_of(sums_of(sizes, weeks, 0.8)))
    assert not listed(found) and found.shared.change == pytest.approx(-0.2, abs=0.01)
    assert listed(compare(counts_of(sums_of(sizes, weeks, 0.8 * changed(len(sizes), {1: 0.7}))))) == {1}


def test_a_label_that_stays_as_it_was_in_the_rain_has_not_changed():
    assert not listed(compare(counts_of(sums_of(STATIONS, last=0.8 * changed(40, {3: 1.25})))))


def test_a_label_that_always_varies_must_move_further():
    sums = sums_of(STATIONS, last=changed(40, {2: 1.2, 3: 1.2}))
    sums[2, :-7] *= np.repeat([0.8, 1.1, 1.25, 0.9, 0.75, 1.2, 1], 7)
    assert listed(compare(counts_of(sums))) == {3}


def test_a_closed_line_and_a_new_label_are_listed_and_a_stray_trip_is_not():
    sums = sums_of([*STATIONS, 0, 0], 2, changed(42, dict.fromkeys(range(16), 0)))
    sums[40, -1], sums[41, -7:] = 2, 50
    found = compare(counts_of(sums))
    assert listed(found) == {*range(16), 41} and not found.shared
    assert (found.change[0], found.change[41]) == (-1, np.inf)


def test_only_what_both_sides_observed_is_compared():
    sums, observed = sums_of(STATIONS, 3), np.ones((40, 21), bool)
    observed[0, -2:] = observed[1, :9] = observed[2, -7:] = False
    found = compare(counts_of(sums * observed, observed=observed))
    assert not (listed(found) or found.total.listed)
    assert found.is_compared.tolist() == [label != 2 for label in range(40)]
    assert (found.after[0], found.before[0]) == (
        sums[0, 14:19].sum(),
        (sums[0, :5] + sums[0, 7:12]).sum() / 2,
    )
    assert (found.after[1], found.before[1]) == (sums[1, 16:].sum(), sums[1, 9:14].sum())


def test_a_closed_sunday_is_left_out_of_every_week():
    sums = sums_of(STATIONS, 3)
    found = compare(counts_of(sums[:, :-1]), until=day(20))
    assert found.after_dates == tuple(map(day, range(14, 20))) and day(6) not in found.before_dates
    assert not (listed(found) or found.total.listed)


def test_earlier_counts_give_the_dates_that_are_lacking_and_may_have_other_labels():
    sums = sums_of(STATIONS, 3)
    earlier = counts_of(sums[::-1, :14], labels=list(range(40))[::-1])
    found = compare(counts_of(sums[1:, 7:], 7, list(range(1, 40))), [earlier], since=day(14))
    assert found.before[found.labels.index(5)] == sums[5, :14].sum() / 2
    assert found.after[found.labels.index(0)] == 0


def test_a_month_is_compared_weekday_by_weekday():
    found = compare(counts_of(sums_of(STATIONS, 9)[:, :59]), since=day(28))
    assert found.total.change == pytest.approx(0, abs=0.005) and not (listed(found) or found.total.listed)


def test_a_fall_must_exceed_the_rise_in_incomplete_rows_and_the_erased_ones():
    sums = sums_of(FARES, 2, [1, 1, 0.7, 1])
    earlier, later = counts_of(sums[:, :7]), counts_of(sums[:, 7:], 7)
    assert listed(compare(later, [earlier])) == {2}
    for own, its in (
        (with_period(later, incomplete={day(9): 6000}), earlier),
        (with_period(later, undated=6000), earlier),
        (later, with_period(earlier, erased=6000)),
    ):
        found = compare(own, [its])
        assert not (listed(found) or found.total.listed) and found.high[2] > 0
    alike = with_period(later, incomplete={day(9): 6000}), [with_period(earlier, incomplete={day(1): 6000})]
    assert listed(compare(*alike)) == {2}
    assert not listed(
        compare(
            with_period(earlier, dates=later.period.dates),
            [with_period(later, dates=earlier.period.dates, incomplete={day(2): 6000})],
        )
    )


def test_a_totals_interval_holds_only_beside_a_finer_mode_where_weeks_differ_far_more_than_usual():
    random, alone, beside = np.random.default_rng(1), 0, 0
    for _ in range(20):
        rates = np.outer(STATIONS, [6, 3, 1])[..., None] * random.lognormal(0, 0.4, (40, 3, 2))
        cells = random.poisson(rates[..., None] * SHAPE).reshape(40, 3, 14).astype(float)
        stations, total = compare(counts_of(cells.sum(axis=1))), counts_of(cells.sum(axis=(0, 1))[None])
        one, other = compare(total).total, compare(total, finer=lambda own=stations: own).total
        alone += not one.low < 0 < one.high
        beside += not other.low < 0 < other.high
    assert alone >= 10 and beside <= 1


def test_few_labels_vary_as_a_finer_modes_do_while_there_is_one_earlier_week():
    """Each station's riders at each fare differ by 4% between the weeks, on all days alike."""
    random, alone, beside = np.random.default_rng(1), 0, 0
    for _ in range(20):
        rates = np.outer(STATIONS, [6, 3, 1])[..., None] * random.lognormal(0, 0.04, (40, 3, 2))
        cells = random.poisson(rates[..., None] * SHAPE).reshape(40, 3, 14).astype(float)
        stations, total = compare(counts_of(cells.sum(axis=1))), counts_of(cells.sum(axis=(0, 1))[None])
        beside_finer = compare(total, finer=lambda own=stations: own)
        alone += compare(total).noise[0] < beside_finer.noise[0] / 4
        other = beside_finer.total
        beside += not other.low < 0 < other.high
        assert not other.listed
    assert alone >= 10 and beside <= 1
    cells[:, 2, 7:] *= 0.7
    assert listed(compare(counts_of(cells.sum(axis=0)), finer=lambda: stations)) == {2}


def test_beside_a_steady_finer_mode_most_of_a_few_labels_may_have_changed():
    stations, fares = compare(counts_of(sums_of(STATIONS, 2))), sums_of([13_000] * 3, 2, [1.8, 1, 1.2])
    assert 0 in listed(compare(counts_of(fares), finer=lambda: stations))


@pytest.mark.parametrize("weeks", [2, 3, 4])
def test_few_weeks_list_no_move_such_as_fares_make_in_any_week(weeks):
    stations = compare(counts_of(sums_of(STATIONS, weeks)))
    ordinary = sums_of(10 * FARES, weeks, [1.02, 0.98, 1, 1])
    found = compare(counts_of(ordinary), finer=lambda: stations)
    assert not (listed(found) or found.total.listed)
    assert listed(
        compare(counts_of(sums_of(10 * FARES, weeks, [1, 0.85, 1, 1])), finer=lambda: stations)
    ) == {1}


@pytest.mark.parametrize("weeks", [2, 8])
def test_what_one_busy_card_can_have_made_is_not_listed(weeks):
    sums = sums_of(STATIONS, weeks, changed(40, {7: 0.5}))
    sums[5, -7:] += 9000
    sums[6, :-7] += 1000
    sums[7, :] += 50
    busiest = np.zeros(40)
    busiest[5:8] = 63_000, 7000 * (weeks - 1), 350 * weeks
    plain, found = compare(counts_of(sums)), compare(counts_of(sums, busiest=busiest, busiest_card=63_000))
    assert listed(plain) == {5, 6, 7} and plain.total.listed
    assert listed(found) == {7} and not found.total.listed


def with_lumps(weeks, seed):
    """Cards of a Pareto size come and go each week."""
    random, sizes = np.random.default_rng(seed), 20_000 / np.arange(1, 61) ** 0.7
    cards = random.pareto(2, (weeks, 200)) * random.choice([-150, 150], (weeks, 200))
    places = random.choice(60, cards.shape, p=sizes / sizes.sum())
    moves = np.cumsum([np.bincount(*own, 60) for own in zip(places, cards, strict=True)], axis=0).T
    levels = sizes[:, None] + moves - moves.min(axis=1, keepdims=True)
    return random.poisson(levels[..., None] * SHAPE).reshape(60, -1).astype(float)


@pytest.mark.parametrize("weeks", [2, 3, 8])
def test_busy_cards_that_nobody_has_counted_are_seldom_listed(weeks):
    feeds = [counts_of(with_lumps(weeks, seed)) for seed in range(80)]
    assert sum(compare(own, tables=6).listed.any() for own in feeds[:20]) > 3
    assert sum(compare(own, tables=6, tail=tail_of_cards(own)).listed.any() for own in feeds) <= 4


@pytest.mark.parametrize("weeks", [2, 8])
@pytest.mark.parametrize("changes", [{2: 0.8}, {2: 0.8, 3: 1.25}, dict(enumerate(np.linspace(0.7, 1, 40)))])
def test_true_changes_are_not_taken_for_busy_cards(weeks, changes):
    sums = sums_of(STATIONS, weeks, changed(40, changes))
    sums[10, 7:14] *= 1 + (weeks > 2)  # An event in one earlier week.
    assert tail_of_cards(counts_of(sums)) == 1


@pytest.mark.parametrize("weeks", [2, 8])
@pytest.mark.parametrize("station", [0, 8, 39])
def test_a_change_is_listed_from_about_the_least_that_was_promised(weeks, station):
    sums = sums_of(STATIONS, weeks)
    found = compare(counts_of(sums))
    for times in (-1.25, -0.75, 0.75, 1.25):
        moved = sums.copy()
        moved[station, -7:] *= (1 + times * found.least[station]) / (1 + found.change[station])
        assert compare(counts_of(moved)).listed[station] == (abs(times) > 1)


def test_holidays_are_a_change_of_the_week_and_not_its_noise():
    sums = sums_of(STATIONS)
    sums[:, -7:] = np.random.default_rng(0).poisson(sums[:, -7:] * [1, 0.9, 0.6, 0.15, 0.3, 0.7, 0.8])
    assert compare(counts_of(sums)).shared


def test_amounts_are_judged_in_events():
    sums = sums_of(STATIONS, 2, changed(40, {4: 0.8}))
    plain, cents = compare(counts_of(sums)), compare(counts_of(275 * sums, squares=275**2 * sums))
    assert listed(cents) == {4} and cents.low == pytest.approx(plain.low)


@pytest.mark.parametrize(
    ("counts", "named", "needed"),
    [
        (counts_of(sums_of(FARES, 1)), {}, "fit two weeks or more"),
        (counts_of(sums_of(FARES, 2)), {"since": day(20), "until": day(26)}, "name a period"),
        (counts_of(sums_of(FARES, 2), observed=np.arange(14) < 7), {}, "outages leave no day"),
        (with_period(counts_of(sums_of(FARES, 2)), uncounted=(day(3),)), {}, "without counting"),
        (Counts(Period(), [0], np.ones((1, 1))), {}, "no dates"),
    ],
)
def test_what_cannot_be_told_says_what_is_needed(counts, named, needed):
    with pytest.raises(CannotTell, match=needed):
        compare(counts, **named)


def test_periods_without_dates_are_compared_whole():
    sums = sums_of(STATIONS, 2, changed(40, {1: 0.8})).reshape(40, 2, 7).sum(axis=2)
    earlier, later = (Counts(Period(), range(40), sums[:, [week]]) for week in range(2))
    assert listed(compare(later, [earlier])) == {1}


@pytest.mark.parametrize(("excess", "power"), [(0.0, 1.0), (3.0, 0.0), (0.5, 0.5), (2.0, 1.0)])
def test_a_pool_finds_a_planted_dispersion_beside_outliers(excess, power):
    random, sizes = np.random.default_rng(0), np.geomspace(64, 127, 15_000)
    squares = (1 + excess * (sizes / 64) ** power) * random.chisquare(6, len(sizes)) / 6
    squares[::100] *= 1000
    pool = pooled(squares, np.full(len(sizes), 6), sizes)
    assert pool.at(sizes)[0] == pytest.approx(1 + excess * (sizes / 64) ** power, rel=0.06)
    assert pool.freedom == pytest.approx([0.99 * 6 * len(sizes)], rel=0.005)
