"""What nobody observed is no change, also where no mode of the fit can place it."""

import numpy as np
import pytest

from elastic_cp import anomalies, changes, fit, track
from elastic_cp.errors import InputError
from tests.cli.alike_weeks import MODES, Outage, at, period, week
from tests.cli.test_changes_table import listed
from tests.cli.test_what_is_compared import districts, rows_of, weeks
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def thinned(taps, outage, weight):
    kept = outage.taken_from(taps.assign(row=taps.index)).row
    return taps[taps.index.isin(kept) | (np.random.default_rng(0).random(len(taps)) < weight)]


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("first_day", [1, 8])
def test_a_long_outage_in_a_fit_without_dates_is_no_change(cluster, named, first_day):
    outage = Outage("Stop 00", at(first_day), at(first_day + 5))
    options = {"modes": ["card", "fare"]}
    for number in (0, 1):
        options |= period(7 * number) if named else {}
        taps = outage.taken_from(week(number))
        options = {"warm_start": fit(taps, 1, unknown=outage.listed, cluster=cluster, **options)}
    with pytest.raises(InputError, match="outages"):
        changes(options["warm_start"], by="fare")
    assert "Cannot tell" in what_changed(options["warm_start"])


def test_the_end_of_an_outage_of_months_is_no_rise(cluster):
    outage = Outage("Stop 00", at(-100), at(7))
    taps, options = outage.taken_from(weeks(2)), {"lookup": districts(), "unknown": outage.listed}
    earlier = fit(taps, 1, modes=["card", "district", MODES[2]], cluster=cluster, **options, **period(0))
    later = fit(taps, warm_start=earlier, cluster=cluster, **period(7))
    rows = rows_of(changes(later, by="district"))
    assert not rows.listed.any() and np.isnan(rows.change["D0"])
    assert not anomalies(earlier, taps, ["district"], **period(7))
    assert not anomalies(earlier, week(1, cards=600), ["district"])
    assert not (track([earlier, later]).to_pandas().low > 0).any()


def test_a_gate_that_is_out_for_weeks_leaves_the_fares_comparable(cluster):
    outage, taps = Outage("Stop 00", at(14), at(30)), weeks(3, cards=1500)
    taps = thinned(taps[taps.station.isin(["Stop 00", "Stop 01"])].reset_index(drop=True), outage, 0.9)
    options = {"modes": ["card", "fare", MODES[2]], "unknown": [outage.listed[0] | {"weight": 0.9}]}
    rows = rows_of(changes(fit(taps, 1, cluster=cluster, **options), by="fare"))
    assert not rows.listed.any() and (rows.high > 0).all() and rows.after.sum() == (taps.time >= at(14)).sum()
    earlier = fit(taps, 1, cluster=cluster, **options, **period(0, 14))
    assert not anomalies(earlier, taps, ["fare"], **period(14))
    taps = taps[(taps.fare != "single") | (taps.time < at(14)) | (taps.index % 2 == 0)]
    assert "single" in listed(changes(fit(taps, 1, cluster=cluster, **options), by="fare"))
    assert "single" in [own.labels["fare"] for own in anomalies(earlier, taps, ["fare"], **period(14))]


def test_a_date_that_no_label_observed_is_not_named(cluster):
    outage = Outage("Stop 00", at(15), at(16))
    taps = outage.taken_from(weeks(3))
    table = changes(
        fit(taps, 1, modes=["card", "fare", MODES[2]], unknown=outage.listed, cluster=cluster), by="fare"
    )
    after, before = (
        taps.time.dt.strftime("%Y-%m-%d").isin(table.schema.metadata[key].decode().split(",")).sum()
        for key in (b"after_dates", b"before_dates")
    )
    assert (rows_of(table).after.sum(), rows_of(table).before.sum()) == (after, before / 2)


def test_a_copy_marks_the_station_that_had_an_outage(cluster, tmp_path):
    outage = Outage("Stop 03", at(1, 6), at(1, 11))
    result = fit(outage.taken_from(week(0)), 1, modes=MODES, unknown=outage.listed, cluster=cluster)
    assert result.strip(tmp_path / "copy").report().read_text().count("outages aside") == 1


def test_an_input_whose_last_date_is_left_out_is_not_called_whole(cluster):
    later = weeks(3)[lambda own: own.time.between(at(7), at(20, 9))]
    result = fit(later, warm_start=fit(week(0, cards=600), 1, modes=MODES, cluster=cluster), cluster=cluster)
    assert "The rest of the input" in what_changed(result)


def all_day(count):
    """Weeks with as many taps at night as by day."""
    taps = weeks(count, cards=1500)
    seconds = np.random.default_rng(0).integers(86400, size=len(taps)).astype("timedelta64[s]")
    return taps.assign(time=taps.time.dt.floor("D") + seconds)


@pytest.mark.parametrize(
    ("start", "end", "options"),
    [(at(0), at(13, 23.2), {}), (at(0, 0.8), at(14), {}), (at(0), at(14, 1.2), {"day_starts": "04:00"})],
)
def test_an_hour_that_the_input_cuts_short_is_no_change(cluster, start, end, options):
    taps = all_day(3)
    taps, named = taps[taps.time.between(start, end)], period(0, 14) if options else {}
    result = fit(taps, 1, modes=MODES, cluster=cluster, **options, **named)
    with pytest.warns(UserWarning, match="cut short"):
        assert not listed(changes(result, by="hour-of-week"))
    is_earlier = taps.time < at(7, 4 * bool(options))
    first, second = (period(0), period(7)) if options else ({}, {})
    earlier = fit(taps[is_earlier], 1, modes=MODES, cluster=cluster, **options, **first)
    assert not listed(changes(earlier, taps[~is_earlier], by="hour-of-week", cluster=cluster, **second))
    assert not anomalies(earlier, taps[~is_earlier], ["hour-of-week"], **second)


@pytest.mark.parametrize(("closed", "hour"), [((at(13, 22), at(14)), 167), ((at(7), at(7, 2)), 0)])
def test_a_closure_at_a_named_end_is_listed(cluster, closed, hour):
    taps = all_day(3)[lambda own: ~own.time.between(*closed)]
    earlier = fit(taps, 1, modes=MODES, cluster=cluster, **period(0))
    assert str(hour) in listed(changes(earlier, taps, by="hour-of-week", cluster=cluster, **period(7)))


def test_a_closure_from_a_named_ends_evening_through_its_night_is_listed_until_midnight(cluster):
    taps = all_day(3)[lambda own: ~own.time.between(at(13, 20), at(14, 4))]
    earlier = fit(taps, 1, modes=MODES, day_starts="04:00", cluster=cluster, **period(0))
    evening = set(range(164, 168))
    table = changes(earlier, taps, by="hour-of-week", cluster=cluster, **period(7))
    assert evening <= set(map(int, listed(table)))
    with pytest.warns(UserWarning, match="nothing on Sunday after 20:00"):
        anomalies(earlier, taps, ["hour-of-week"], **period(7))


def test_anomalies_names_a_last_night_that_it_does_not_judge(cluster):
    taps = all_day(3)[lambda own: ~own.time.between(at(14, 2), at(14, 4))]
    earlier = fit(taps, 1, modes=MODES, day_starts="04:00", cluster=cluster, **period(0))
    with pytest.warns(UserWarning, match="cut short Sunday's hours.* 2, 3"):
        anomalies(earlier, taps, ["hour-of-week"], **period(7))


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("is_whole", [False, True])
def test_one_week_is_not_held_against_four_where_only_one_end_is_named(cluster, is_stored, is_whole):
    source = taps = weeks(5)
    if is_stored:
        dataset = cluster.dataset(f"one-end-{is_whole}".lower())
        dataset.add(taps, modes=["card", "station", "time", "fare"], no_key=True)
        source = f"dataset:{dataset.name}"
    first = period(0, 28) if is_whole else {"until": at(27).date()}
    earlier = fit(source, 1, modes=["card", "station", "fare"], cluster=cluster, **first)
    assert not anomalies(earlier, source, ["station"], since=at(28).date(), cluster=cluster)
    with pytest.raises(InputError, match=r"--since and --until|other days"):
        changes(fit(source, warm_start=earlier, since=at(28).date(), cluster=cluster), by="station")


def test_a_datasets_two_weeks_are_not_held_against_one_where_no_end_is_named(cluster):
    dataset = cluster.dataset("no-end-named")
    dataset.add(weeks(2), modes=["card", "station", "time", "fare"], no_key=True)
    earlier = fit("dataset:no-end-named", 1, modes=["card", "station"], cluster=cluster, **period(0))
    with pytest.raises(InputError, match="--since and --until"):
        changes(earlier, "dataset:no-end-named", by="station", cluster=cluster)


@pytest.mark.parametrize("part", ["weekday", "date"])
def test_the_named_week_of_an_input_is_compared_where_the_dates_are_private(cluster, part):
    earlier = fit(
        taps := weeks(2), 1, modes=["card", "station", f"time:{part}"], cluster=cluster, **period(0)
    )
    rows = rows_of(changes(earlier, taps, by="station", cluster=cluster, **period(7)))
    assert rows.after.sum() == (taps.time >= at(7)).sum()


def test_another_mix_of_weekdays_is_no_move_of_the_total(cluster):
    taps = weeks(3, cards=1500)
    taps = taps[(taps.time.dt.day_of_week < 5) | (taps.index % 4 == 0)]
    earlier = fit(taps, 1, modes=["card", "station", "time:hour"], cluster=cluster, **period(0, 12))
    assert not anomalies(earlier, taps, ["station"], **period(14))
    for days in (5, 7):
        assert not anomalies(earlier, taps, ["station"], **period(14, days))
        assert anomalies(earlier, taps[taps.index % 3 > 0], ["station"], **period(14, days))


def test_anomalies_says_so_if_it_takes_unlike_totals_for_equally_long_periods(cluster):
    earlier = fit(weeks(4), 1, modes=["card", "station"], cluster=cluster)
    with pytest.warns(UserWarning, match="equally long"):
        anomalies(earlier, week(4, cards=600), ["station"])
