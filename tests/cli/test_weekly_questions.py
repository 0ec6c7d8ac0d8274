"""What an analyst asks of one week beside another, with outages, erasures and tables of counts."""

import secrets

import pytest

from elastic_cp import InputError, anomalies, fit
from elastic_cp.client.results.counts import with_changes
from elastic_cp.client.results.folder import ResultFolder
from tests.cli.alike_weeks import MODES, Outage, at, period, week
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def stored(cluster):
    dataset = cluster.dataset(f"taps-{secrets.token_hex(4)}")
    dataset.add(week(0), modes=["card", "station", "time", "fare"])
    yield dataset
    dataset.delete()


def test_a_stations_outage_is_passed_over_by_a_result_without_stations(cluster, stored):
    result = fit(stored, 3, cluster=cluster, modes=["card", "time:hour-of-week", "fare"])
    asked, listed = {"by": ["fare", "weekday"], **period(7)}, Outage("Stop 00", at(8), at(9)).listed
    stored.add(week(1), unknown=listed)
    assert not anomalies(result, stored, cluster=cluster, **asked)
    assert not anomalies(result, week(1), unknown=listed, **asked)
    assert not anomalies(result, week(1), unknown=listed, cluster=cluster, **asked)
    with pytest.raises(InputError, match="none of the modes"):
        anomalies(result, week(1), unknown=[{"staton": "Stop 00", "start": str(at(8)), "end": None}], **asked)


@pytest.mark.filterwarnings("error:.*--earlier")
def test_the_files_of_a_dropped_week_are_used_or_refused(cluster, stored):
    stored.erase({"card": [f"C{number}" for number in range(8)]})
    result = fit(stored, 3, cluster=cluster, modes=MODES, **period(0))
    stored.add(Outage("Stop 00", at(9), at(9, 10)).taken_from(week(1)), drop_before=at(7).date())
    assert len(anomalies(result, stored, ["station", "weekday"], cluster=cluster, earlier=week(0))) == 1
    with pytest.raises(InputError, match=r"--earlier .* has a total of 22,\d+ .* 4\d,\d+"):
        anomalies(result, stored, ["station", "weekday"], cluster=cluster, earlier=week(0)[::2])


@pytest.mark.parametrize("modes", [MODES[1:], ["time:date", "fare"], ["time:weekday", "fare"]], ids="-".join)
def test_days_are_compared_where_a_time_is_the_longest_mode(cluster, modes):
    first, taps = fit(week(0), 1, cluster=cluster, modes=modes, public=modes), week(1)
    taps = taps[(taps.time.dt.day_of_week != 2) | (taps.index % 2 == 0)]
    later = fit(taps, cluster=cluster, warm_start=first)
    assert "Wednesday has 3," in what_changed(later)


def test_a_station_keeps_its_name_through_a_long_closure(cluster):
    result, outage = fit(week(0), 3, cluster=cluster, modes=MODES), Outage("Stop 09", at(7), at(28))
    listed = outage.listed + outage._replace(station="ann@example.org").listed
    for number in (1, 2, 3):
        result = fit(outage.taken_from(week(number)), cluster=cluster, warm_start=result, unknown=listed)
        assert "Stop 09" in (page := result.report().read_text())
        assert "example.org" not in page


def test_the_filling_of_a_dark_station_moves_no_components_count(cluster, monkeypatch):
    first, outage = fit(week(0), 3, cluster=cluster, modes=MODES), Outage("Stop 09", at(7), at(13))
    later = fit(outage.taken_from(week(1)), cluster=cluster, warm_start=first, unknown=outage.listed)
    result, rows = ResultFolder(later.path), later.matrix("station").copy()
    rows[later.labels("station").to_pylist().index("Stop 09")] += 0.5
    overfilled = {"station": rows / 1.5}
    monkeypatch.setattr(result, "matrix", lambda mode: overfilled.get(mode, later.matrix(mode)))
    told = [each.change for each in with_changes(result).changes]
    assert told == pytest.approx([each.change for each in later.summary.changes], abs=0.005)
