"""Columns of dates other than the one that a fit goes by, in files and in a dataset alike."""

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, assign, fit, verify
from tests.cli.alike_weeks import MODES, Outage, at, period, week
from tests.cli.travellers import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
TUESDAY = Outage("Stop 00", at(1), at(2))


@pytest.fixture(params=["csv", "parquet", "dataset"])
def stored(request, cluster, tmp_path):
    def stored(taps, **options):
        if request.param == "dataset":
            (dataset := cluster.dataset(tmp_path.name)).add(taps, modes=list(taps), **options)
            return dataset
        getattr(taps, f"to_{request.param}")(path := tmp_path / f"taps.{request.param}", index=False)
        return path

    return stored


def two_weeks():
    return pd.concat([week(0, cards=60), week(1, cards=60)], ignore_index=True)


@pytest.mark.parametrize("ends", [["since"], ["until"], ["since", "until"]], ids="-".join)
def test_a_period_asks_before_it_goes_by_the_day_of_issue(stored, cluster, ends):
    taps = two_weeks()
    taps.insert(0, "issued", (at(0) + pd.to_timedelta(taps.card.str[1:].astype(int) % 14, "D")).dt.date)
    asked = {"cluster": cluster, "modes": ["card", "station", "issued:week"]}
    data, dates = stored(taps), {end: period(4)[end] for end in ends}
    with pytest.raises(InputError, match="--dated-by issued"):
        fit(data, 1, **asked, **dates)
    wanted = taps.issued.between(dates.get("since", at(0).date()), dates.get("until", at(14).date()))
    assert fit(data, 1, dated_by="issued", **asked, **dates).summary.total == wanted.sum()


def test_a_period_does_not_ask_about_dates_that_would_add_no_row(stored, cluster):
    taps = two_weeks()
    service_day, expires = (taps.time - pd.Timedelta(hours=4)).dt.date, at(900).date()
    data = stored(taps.assign(service_day=service_day, expires=expires, born=at(-9000).date()))
    result = fit(data, 1, cluster=cluster, modes=MODES, **period(7))
    assert result.summary.total == (taps.time >= at(7)).sum()


def test_nor_does_a_fit_by_the_hours_of_the_week_ask_about_any(stored, cluster):
    taps = two_weeks()
    data = stored(taps.assign(issued=at(8).date(), uploaded=taps.time + pd.Timedelta(days=3)))
    result = fit(data, 1, cluster=cluster, modes=MODES, **period(7))
    assert result.summary.total == (taps.time >= at(7)).sum()


def test_later_input_goes_by_the_column_that_the_result_did(stored, cluster, tmp_path):
    result = fit(week(0, cards=60), 1, cluster=cluster, modes=MODES)
    data = stored(two_weeks().assign(issued=at(9).date()))
    assert not anomalies(result, data, ["fare"], cluster=cluster, **period(7))
    assert any(assign(result, data, out=tmp_path / "out", cluster=cluster, **period(7)).iterdir())


def with_days(cluster, name, day_starts, dated_by, dark_from=0):
    outage = Outage("Stop 00", at(1, dark_from), at(2, dark_from))
    taps = outage.taken_from(week(0).query("station in ['Stop 00', 'Stop 01']"))
    taps = taps.assign(day=(taps.time - pd.Timedelta(hours=day_starts)).dt.date)
    (dataset := cluster.dataset(name)).add(taps, modes=list(taps), unknown=outage.listed, dated_by=dated_by)
    return dataset


@pytest.mark.parametrize(
    ("dated_by", "modes"), [("time", ["day"]), ("time", ["day", "time:hour"]), ("day", ["time:date"])]
)
def test_an_outage_stays_on_its_day_whichever_column_names_that(cluster, tmp_path, dated_by, modes):
    dataset = with_days(cluster, tmp_path.name, 0, dated_by)
    result = fit(dataset, 1, cluster=cluster, modes=["card", "station", *modes], **period(0))
    days = result.matrix(result.modes[2])[:, 0]
    assert days[1] == pytest.approx(days.mean(), rel=0.1)
    assert verify(result, dataset, cluster=cluster).agrees
    assert not anomalies(result, dataset, ["station"], cluster=cluster, **period(0))


def test_so_it_does_in_files(cluster):
    taps = TUESDAY.taken_from(week(0).query("station in ['Stop 00', 'Stop 01']"))
    taps, modes = taps.assign(day=taps.time.dt.date), ["card", "station", "day", "time:hour"]
    result = fit(taps, 1, cluster=cluster, modes=modes, dated_by="time", unknown=TUESDAY.listed)
    days = result.matrix(result.modes[2])[:, 0]
    assert days[1] == pytest.approx(days.mean(), rel=0.1)
    assert verify(result, taps).agrees


@pytest.mark.parametrize(
    ("dark_from", "hours"), [(0, ["time:hour"]), (4, [])], ids=["two service days", "one"]
)
def test_service_days_need_their_hour_before_an_outage_is_put_on_them(cluster, tmp_path, dark_from, hours):
    """Only a mode of hours can tell that the part of a day which was observed was its quiet night."""
    dataset = with_days(cluster, tmp_path.name, 4, "time", dark_from)
    asked = {"cluster": cluster, "modes": ["card", "station", "day", *hours], **period(0, 6)}
    with pytest.raises(InputError, match="--day-starts"):
        fit(dataset, 1, **asked)
    days = fit(dataset, 1, day_starts="04:00", **asked).matrix("day")[:, 0]
    assert days[1] == pytest.approx(days.mean(), rel=0.1)


def test_anomalies_puts_an_outage_on_its_day_after_dated_by(cluster):
    result = fit(
        TUESDAY.taken_from(week(0)), 3, cluster=cluster, modes=MODES, dated_by="time", unknown=TUESDAY.listed
    )
    later = Outage("Stop 01", at(9), at(10))
    by = ["station", "hour-of-week"]
    assert not anomalies(result, later.taken_from(week(1)), by, unknown=later.listed, **period(7))


def with_service_days(taps, hour=0):
    return taps.assign(day=(taps.time - pd.Timedelta(hours=hour)).dt.date)


def test_an_outage_stays_on_its_day_though_the_dating_column_is_no_mode(stored, cluster):
    taps = TUESDAY.taken_from(week(0).query("station in ['Stop 00', 'Stop 01']"))
    data = stored(with_service_days(taps), dated_by="day")
    asked = {"modes": ["card", "station", "time:weekday"], "dated_by": "day", "unknown": TUESDAY.listed}
    result = fit(data, 1, cluster=cluster, **asked, **period(0))
    days = result.matrix("weekday")[:, 0]
    assert days[1] == pytest.approx(days.mean(), rel=0.1)
    assert verify(result, data, cluster=cluster).agrees
    assert not anomalies(result, data, ["station", "weekday"], cluster=cluster, **period(0))


def test_or_it_is_refused_if_only_most_rows_have_that_date(stored, cluster):
    data = stored(with_service_days(two_weeks(), 4), dated_by="day")
    with pytest.raises(InputError, match="cannot be put on its days"):
        fit(data, 1, cluster=cluster, modes=MODES, dated_by="day", unknown=TUESDAY.listed, **period(0))


@pytest.mark.parametrize("hour", [0, 4])
def test_a_result_has_the_dates_of_a_column_that_is_no_mode(stored, cluster, hour):
    taps = pd.concat([week(number, cards=60) for number in range(4)], ignore_index=True)
    data = stored(with_service_days(taps, hour), dated_by="day")
    asked = {"cluster": cluster, "modes": MODES, "dated_by": "day"}
    earlier = fit(data, 1, **asked, **period(0, 14))
    later = fit(data, warm_start=earlier, **asked, **period(14))
    assert later.summary.dates == [at(day).date() for day in range(14, 21)]
    assert "Cannot tell: the periods have other days" in what_changed(later)
    assert not anomalies(earlier, data, ["fare"], cluster=cluster, **period(14))
    assert len(fit(data, 1, **asked).summary.dates) == 28 + bool(hour)
