"""What a result hands on to a dataset that has changed since, or to another."""

import pytest

from elastic_cp import InputError, assign
from elastic_cp.client.results import label_tables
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The drop prunes the dataset's newer word.")
def test_a_fits_outage_stays_ended_though_its_end_is_dropped(weeks):
    weeks.add(0)
    first = weeks.fit(0, unknown=outage(2))
    weeks.add(1, unknown=outage(2, 4), drop_before=day(7))
    assert weeks.fit(1, warm_start=first).summary.total == A_WEEK


@pytest.mark.xfail(strict=True, raises=InputError, reason="Nothing lifts a dataset's filter for `assign`.")
def test_a_cleaned_export_needs_no_column_of_the_datasets_filter(weeks):
    weeks.add(0, where="gate=G0,G1")
    save(path := weeks.folder / "clean.csv", {name: own for name, own in week(0).items() if name != "gate"})
    assign(weeks.fit(0), path, cluster=weeks.cluster, out=(out := weeks.folder / "assigned"))
    assert any(out.iterdir())
