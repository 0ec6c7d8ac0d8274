"""Each command refuses a named period that lacks a date, and `anomalies` allows for the periods' lengths."""

import pandas as pd
import pytest

from elastic_cp import DaysLeftOut, InputError, anomalies, assign, fit, inspect
from tests.cli.travellers import BY_HOUR, MONDAY, later, taps, text_of

pytestmark = pytest.mark.filterwarnings("error::elastic_cp.DaysLeftOut")

WEEK = {"since": "2025-03-10", "until": "2025-03-16"}
BY = ["station", "weekday"]


@pytest.mark.parametrize("day", [12, 16])
def test_a_date_without_its_file_is_refused_until_it_is_closed(cluster, tmp_path, day):
    earlier, rows = fit(taps(), 3, modes=BY_HOUR, cluster=cluster), later(taps(seed=1))
    (files := tmp_path / "taps").mkdir()
    for number, own in rows[rows["time"].dt.day != day].groupby(rows["time"].dt.day):
        own.to_parquet(files / f"{number}.parquet", index=False)
    commands = [
        lambda **named: fit(files, warm_start=earlier, cluster=cluster, **named),
        lambda **named: inspect(files, modes=BY_HOUR, **named),
        lambda **named: anomalies(earlier, files, BY, **named),
        lambda **named: anomalies(earlier, files, BY, cluster=cluster, **named),
        lambda **named: assign(earlier, files, out=tmp_path / "cards", cluster=cluster, **named),
    ]
    for command in commands:
        with pytest.raises(InputError, match=f"say --closed 2025-03-{day}$"):
            command(**WEEK)
    result, inspection, here, there, cards = (
        command(**WEEK, closed=[f"2025-03-{day}"]) for command in commands
    )
    assert result.summary.total == inspection.rows == (rows["time"].dt.day != day).sum()
    assert pd.read_parquet(cards)["count"].sum() == pytest.approx(inspection.rows)
    assert here == there == [] and "Missing day" not in text_of(result)


@pytest.fixture(scope="module", params=["kept", "gone"])
def four_weeks(request, cluster, tmp_path_factory):
    """No mode tells the days."""
    taps(days=28, scale=0.5).to_parquet(path := tmp_path_factory.mktemp("weeks") / "taps.parquet")
    result = fit(path, 3, modes=["card", "station", "time:hour"], cluster=cluster)
    if request.param == "gone":
        path.unlink()
    return result


@pytest.mark.parametrize("weeks", [1, 8])
def test_a_period_is_judged_at_its_own_length(four_weeks, weeks):
    rows = later(taps(days=7 * weeks, seed=1, scale=0.5), 4)
    assert anomalies(four_weeks, rows, ["station"]) == anomalies(four_weeks, rows, ["station", "hour"]) == []
    (found,) = anomalies(four_weeks, rows[is_open := rows["station"] != "Stop 03"], ["station"])
    assert found.labels == {"station": "Stop 03"} and found.expected == pytest.approx(
        (~is_open).sum(), rel=0.1
    )
    assert [each.labels for each in anomalies(four_weeks, rows[::3], ["station"])] == [{"station": None}]


def test_a_length_that_is_in_doubt_or_of_other_weekdays_is_said_to_be(four_weeks):
    rows = later(taps(seed=1, scale=0.5), 4)
    strays = rows[:20].assign(time=pd.date_range(MONDAY, periods=20))
    with pytest.warns(DaysLeftOut, match="name the period"):
        assert anomalies(four_weeks, pd.concat([strays, rows]), ["station"]) == []
    with pytest.warns(DaysLeftOut, match="compare whole weeks"):
        assert anomalies(four_weeks, rows, ["station"], until="2025-04-05") == []


def test_dates_that_are_only_labels_tell_the_length_too(cluster):
    before, now = (
        rows.assign(day=rows["time"].dt.strftime("%Y%m%d").astype(int))
        for rows in (taps(days=21, scale=0.3), later(taps(seed=1, scale=0.3), 3))
    )
    assert anomalies(fit(before, 3, modes=["card", "station", "day"], cluster=cluster), now, BY) == []
