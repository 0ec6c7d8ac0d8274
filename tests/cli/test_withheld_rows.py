"""A label whose row `strip` withheld is no change, and hides no other."""

import pytest

from elastic_cp import anomalies, fit, track
from elastic_cp.client.anomalies.findings import CellsLeftOut
from tests.cli.alike_weeks import MODES, listed_changes, week
from tests.client.test_report import what_changed

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def with_long_numbers(number):
    return week(number).replace({"Stop 00": "8000105", "student": "Student 2024/2025"})


@pytest.fixture(scope="module")
def whole(cluster):
    return fit(with_long_numbers(0), 3, cluster=cluster, modes=MODES)


@pytest.fixture(scope="module")
def copy(whole, tmp_path_factory):
    folder = tmp_path_factory.mktemp("copies")
    return whole.strip(folder / "once").strip(folder / "twice")


@pytest.mark.parametrize("mode", ["station", "fare"])
def test_a_busy_withheld_label_is_no_anomaly(copy, mode):
    with pytest.warns(CellsLeftOut, match="strip withheld"):
        assert not anomalies(copy, with_long_numbers(1), [mode])


def test_a_copy_has_not_drifted_from_its_original(whole, copy):
    for pair in ([copy, whole], [whole, copy]):
        assert min(track(pair)["similarity"].to_pylist()) > 0.999


def test_warm_starts_from_a_copy_list_no_change(cluster, copy):
    result = copy
    for number in (1, 2):
        result = fit(with_long_numbers(number), cluster=cluster, warm_start=result)
        assert not result.summary.changed_components
        assert not listed_changes(result), what_changed(result)
        assert ("left out on both sides" in what_changed(result)) == (number == 1)


def test_a_busy_station_is_not_taken_for_a_rare_one_that_was_withheld(cluster, tmp_path):
    taps = week(0).query("station != 'Stop 00'").reset_index(drop=True)
    taps.loc[:4, "station"] = "Depot"
    copy = fit(taps, 3, cluster=cluster, modes=MODES).strip(tmp_path / "copy")
    assert "Stop 00" in {each.labels["station"] for each in anomalies(copy, week(1), ["station"])}
    later = fit(week(1), cluster=cluster, warm_start=copy)
    assert "Stop 00 is new" in what_changed(later)
    assert any(track([copy, later])["drifted"].to_pylist())
