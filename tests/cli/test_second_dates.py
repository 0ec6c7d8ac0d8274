"""A second column of dates, or a second start of the day, does not move a period."""

import pandas as pd
import pytest

from elastic_cp import InputError, anomalies, fit
from tests.cli.alike_weeks import MODES, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def with_days(taps):
    ages = pd.to_timedelta(pd.factorize(taps.card, sort=True)[0] % 20 + 1, "D")
    return taps.assign(day=taps.time.dt.strftime("%F"), issued=(taps.time - ages).dt.strftime("%F"))


@pytest.mark.parametrize(
    ("issued", "dated_by", "is_stored"),
    [("issued", "day", False), ("issued:weekday", "time", False), ("issued", "time", True)],
)
def test_anomalies_do_not_go_by_days_of_issue(cluster, tmp_path, issued, dated_by, is_stored):
    source = first = with_days(week(0, cards=200))
    if is_stored:
        (source := cluster.dataset(tmp_path.name)).add(first, modes=["card", "issued", "station", "time"])
    result = fit(source, 1, cluster=cluster, modes=[issued, "station", "time:hour"], dated_by=dated_by)
    later = with_days(pd.concat([week(number, cards=200) for number in (1, 2)]))
    assert not anomalies(result, later, ["station"], cluster=cluster)
    shut = anomalies(result, later[later.station != "Stop 00"], ["station"], cluster=cluster)[0]
    assert shut.expected == pytest.approx(2 * (first.station == "Stop 00").sum(), rel=0.1)


@pytest.mark.parametrize(("time", "is_refused"), [("time:date", True), ("time:hour", False)])
def test_weekdays_of_issue_do_not_date_a_file_without_dating_cells(cluster, tmp_path, time, is_refused):
    taps = with_days(week(0, cards=20))
    taps[taps.day != "2025-03-05"].to_csv(tmp_path / "a.csv", index=False)
    taps[taps.day == "2025-03-05"].assign(day="").to_csv(tmp_path / "b.csv", index=False)
    options = {"cluster": cluster, "modes": ["issued:weekday", "station", time], "dated_by": "day"}
    if is_refused:
        with pytest.raises(InputError, match="--dated-by time"):
            fit(tmp_path, 1, **options)
        options["dated_by"] = "time"
    assert len(fit(tmp_path, 1, **options).summary.dates) == 7


@pytest.mark.parametrize("day_starts", ["00:00", "05:00"])
def test_files_have_their_datasets_period_under_another_start_of_the_day(cluster, tmp_path, day_starts):
    taps = pd.concat([week(number, cards=60) for number in (0, 1)], ignore_index=True)
    taps["time"] = taps.time.mask(taps.index % 20 == 0, taps.time.dt.floor("D") + pd.Timedelta("4.5h"))
    taps["time"] = taps.time.mask(taps.index % 20 == 1, taps.time.dt.floor("D") + pd.Timedelta("2h"))
    dataset = cluster.dataset(tmp_path.name)
    dataset.add(taps, modes=["card", "station", "time"], day_starts="04:00", where="time:weekday=mon..fri")
    stored = fit(dataset, 1, cluster=cluster, modes=MODES[:3], day_starts=day_starts)
    assert fit(taps, cluster=cluster, warm_start=stored).summary.dates == stored.summary.dates


def test_anomalies_do_not_go_by_days_of_issue_that_are_mostly_the_rows_own(cluster):
    def issued(taps):
        cards = pd.factorize(taps.card, sort=True)[0]
        ages = pd.to_timedelta((cards % 5 > 2) * (1 + cards % 3), "D")
        return with_days(taps).assign(issued=(taps.time - ages).dt.strftime("%F"))

    first, later = issued(week(0, cards=200)), issued(pd.concat([week(n, cards=200) for n in (1, 2)]))
    result = fit(first, 1, cluster=cluster, modes=["issued", "station", "time:hour"], dated_by="day")
    shut = anomalies(result, later[later.station != "Stop 00"], ["station"], cluster=cluster)[0]
    assert shut.expected == pytest.approx(2 * (first.station == "Stop 00").sum(), rel=0.1)
