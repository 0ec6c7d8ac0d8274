"""What a result hands on to a dataset that has changed since, or to another."""

import pyarrow as pa
import pytest

from elastic_cp import InputError, anomalies, assign, expected, score, verify
from elastic_cp.client.results import label_tables
from elastic_cp.tensor.labelling import left_out
from tests.cli.test_dataset_options import A_WEEK, Weeks, day, outage, week
from tests.tensor.reading_support import save


@pytest.fixture
def weeks(cluster, tmp_path):
    return Weeks(cluster, tmp_path)


@pytest.mark.parametrize(
    ("before", "after", "total"),
    [
        ({"where": "fare=adult"}, {}, A_WEEK),
        ({"where": "gate=G0"}, {"where": "gate=G0,G1"}, A_WEEK),
        ({"leave_out": {"card": ["C1", "C2"]}}, {"leave_out": {"card": ["C3"]}}, A_WEEK - 7),
    ],
)
def test_another_dataset_goes_by_its_own_filters(weeks, before, after, total):
    weeks.add(0, **before)
    first = weeks.fit(0)
    weeks.dataset.delete()
    weeks.add(1, **after)
    assert weeks.fit(1, warm_start=first).summary.total == total


def test_an_erased_station_shifts_no_other_stations_facts(weeks):
    """Only the erased station and the last have enough riders to be shown."""
    rows = week(0)
    cards = ["lone" if station == 72 else f"C{at // 3 % 25}" for at, station in enumerate(rows["station"])]
    save(path := weeks.folder / "many.csv", rows | {"card": cards})
    weeks.dataset.add(path, modes=["card", "station", "time"])
    first = weeks.fit(0)
    weeks.dataset.erase({"station": [71]})
    results = first, weeks.fit(0, warm_start=first)
    shown = [set(label_tables.unpacked(each.summary.common_labels)["station"]) for each in results]
    assert shown == [{"71", "73"}, {"73"}]


@pytest.mark.parametrize("own", [outage(2), outage(2, 30), outage(2, weight=0.5)])
def test_a_fits_outage_stays_ended_though_its_end_is_dropped(weeks, own):
    weeks.add(0)
    first = weeks.fit(0, unknown=own)
    weeks.add(1, unknown=outage(2, 4, "72.0"), drop_before=day(7))
    with pytest.raises(InputError, match=f"outage that began on {day(2)}"):
        weeks.fit(1, warm_start=first)
    second = weeks.fit(1, warm_start=first, unknown=outage(2, 4))
    assert second.summary.total == weeks.fit(1, warm_start=second).summary.total == A_WEEK


def test_a_station_stays_closed_though_other_outages_are_dropped(weeks):
    weeks.add(0)
    first = weeks.fit(0, unknown=outage(2))
    weeks.add(1, unknown=outage(2, 4, 71) + outage(1, 2), drop_before=day(7))
    assert weeks.fit(1, warm_start=first).summary.total == A_WEEK - 7 * 8


def test_a_cleaned_export_needs_no_column_of_the_datasets_filter(weeks):
    weeks.add(0, where="gate=G0,G1")
    save(path := weeks.folder / "clean.csv", {name: own for name, own in week(0).items() if name != "gate"})
    first, out = weeks.fit(0), weeks.folder / "assigned"
    assert verify(first, path).agrees
    with pytest.raises(InputError, match="say --where ''"):
        assign(first, path, cluster=weeks.cluster, out=out)
    assert any(assign(first, path, cluster=weeks.cluster, out=out, where="").iterdir())
    assert score(first, path, cluster=weeks.cluster, where="").total == A_WEEK
    assert sum(expected(first, ["station"], beside=path, where="")["observed"].to_pylist()) == A_WEEK
    assert not anomalies(first, path, ["station"], where="")


@pytest.mark.parametrize("option", ["leave_out", "where"])
def test_an_add_may_repeat_a_list_with_or_without_its_erased_rider(weeks, option):
    def listing(*cards):
        return {option: {"card" + "!=" * (option == "where"): cards}}

    weeks.add(0, **listing("C1", "C2"))
    weeks.dataset.erase({"card": ["C1"]})
    assert weeks.add(1, **listing("C1", "C2")).rows == 2 * (A_WEEK - 14)
    assert weeks.add(2, **listing("C2")).rows == 3 * (A_WEEK - 14)
    with pytest.raises(InputError, match="was begun with"):
        weeks.add(3, **listing("C3"))
    summary = weeks.fit(2).summary
    (own,) = summary.reading().where
    assert left_out.among(pa.array(["C1", "C2"]), own.listed).tolist() == [False, True]
    assert not summary.options["unlisted"]
