"""Whose word holds: a command's, a dataset's, or an earlier result's."""

from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp import InputError, fit, verify
from elastic_cp.protocol.core.label_files import FILED
from tests.cli.running import run
from tests.tensor.reading_support import save

STORED, FITTED = ["card", "station", "time", "fare"], ["card", "station", "time:hour-of-week"]
A_WEEK = 7 * 24


def day(number):
    return str(date(2025, 3, 3) + timedelta(number))


def week(number):
    """Each day has one tap an hour, and each of three stations a third of them."""
    hours = [(at, hour) for at in range(7 * number, 7 * number + 7) for hour in range(24)]
    return {
        "card": [f"C{hour}" for _, hour in hours],
        "station": [71 + hour % 3 for _, hour in hours],
        "time": [f"{day(at)} {hour:02}:10:07" for at, hour in hours],
        "fare": ["staff" if hour < 6 else "adult" for _, hour in hours],
        "gate": [f"G{hour % 2}" for _, hour in hours],
    }


def outage(start, end=None, station=72, **others):
    return [{"station": station, "start": day(start), "end": end and day(end), **others}]


class Weeks:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.dataset = cluster, folder, cluster.dataset(folder.name)

    def file(self, number):
        save(path := self.folder / f"{number}.csv", week(number))
        return path

    def add(self, number, **options):
        return self.dataset.add(self.file(number), **{"modes": STORED} | options)

    def fit(self, number, data=None, **options):
        asked = {"modes": FITTED, "since": day(7 * number), "until": day(7 * number + 6)} | options
        return fit(data or self.dataset, 1, cluster=self.cluster, **asked)


@pytest.fixture
def weeks(cluster, tmp_path):
    return Weeks(cluster, tmp_path)


@pytest.mark.parametrize(
    ("later", "drop"),
    [(outage(2, 4), None), (outage(2, 4), day(7)), (outage(2, weight=1), None), (outage(2, 4, "72.0"), None)],
    ids=["ended", "ended and pruned", "taken back", "respelled"],
)
def test_a_warm_start_reopens_no_outage(weeks, later, drop):
    weeks.add(0, unknown=outage(2))
    first = weeks.fit(0)
    assert first.summary.total == A_WEEK - 5 * 8
    weeks.add(1, unknown=later, drop_before=drop)
    assert weeks.fit(1, warm_start=first).summary.total == A_WEEK
    assert drop or verify(first, weeks.dataset, cluster=weeks.cluster).agrees


def test_a_fits_own_word_on_an_outage_holds_until_the_dataset_has_a_newer(weeks):
    weeks.add(0, unknown=outage(2))
    first = weeks.fit(0, unknown=outage(2, 4) + outage(7, 8, 71))
    weeks.add(1)
    second = weeks.fit(1, warm_start=first)
    weeks.add(2, unknown=outage(2, 16))
    third = weeks.fit(2, warm_start=second)
    assert [A_WEEK - each.summary.total for each in (first, second, third)] == [16, 8, 16]


def test_an_outage_replaces_none_of_another_hour(weeks):
    weeks.add(0, unknown=outage(0, 7, hour=1))
    weeks.add(0, unknown=outage(0, 7, hour=4))
    assert weeks.fit(0, modes=["card", "station", "time:hour"]).summary.total == A_WEEK - 14


def test_consent_to_an_overlap_holds_for_one_command(weeks):
    weeks.add(0, allow_overlap=True)
    save(again := weeks.folder / "again.csv", {name: own[::-1] for name, own in week(0).items()})
    with pytest.raises(InputError, match="would count twice"):
        weeks.dataset.add(again)
    with pytest.raises(InputError, match="--allow-overlap"):
        weeks.fit(0, weeks.folder, warm_start=weeks.fit(0))
    assert weeks.dataset.add(again, allow_overlap=True).rows == 2 * A_WEEK
    assert verify(weeks.fit(0), weeks.folder).agrees


def test_a_result_records_its_datasets_filters(weeks):
    weeks.add(0, where="gate!=G0", leave_out={"fare": ["staff"]})
    first = weeks.fit(0)
    assert first.summary.total == 7 * 9
    assert verify(first, weeks.file(0)).agrees
    weeks.add(1)
    for data in (weeks.file(1), weeks.dataset):
        assert weeks.fit(1, data, warm_start=first).summary.total == 7 * 9
        assert weeks.fit(1, data, warm_start=first, where="station!=71").summary.total == 7 * 6


def test_a_stripped_result_lacks_its_datasets_list_only_for_other_input(weeks):
    weeks.add(0, leave_out={"card": ["C1"]})
    modes = {"modes": ["station", "time:hour"], "public": ["station"]}
    weeks.fit(0, **modes).strip(stripped := weeks.folder / "stripped")
    assert weeks.fit(0, warm_start=stripped, **modes).summary.total == A_WEEK - 7
    with pytest.raises(InputError, match="labels were stripped"):
        weeks.fit(1, weeks.file(1), warm_start=stripped, **modes)


@pytest.mark.parametrize(("part", "left"), [("hour", 7 * 22), ("weekday", 5 * 24)])
def test_an_add_leaves_out_a_part_of_a_time(weeks, part, left):
    options = {"modes": ["card", "station", f"time:{part}"], "leave_out": {part: [1, 2]}}
    assert [weeks.add(0, **options).rows, weeks.add(1, **options).rows] == [left, 2 * left]
    assert weeks.add(2, modes=None).rows == 3 * left


def test_a_long_list_of_outages_lies_in_a_file_that_drops_prune(weeks):
    def outages(number, count):
        random, monday = np.random.default_rng(number), np.datetime64(day(7 * number), "s")
        starts = monday + random.integers(5 * 86400, size=count)
        ends, stations = starts + random.integers(60, 7200, count), random.integers(100, 12_000, count)
        starts[0], ends[0], stations[0] = monday, monday + 86400, 72
        return pa.table({"station": stations, "start": starts, "end": ends})

    weeks.add(0, unknown=outages(0, 400_000))
    assert weeks.dataset._record().options.unknown.packed == FILED
    first = weeks.fit(0)
    assert verify(first, weeks.dataset, cluster=weeks.cluster).agrees
    version = weeks.add(1, unknown=outages(1, 20_000), drop_before=day(7)).version
    assert weeks.dataset._record().options.unknown.count == 20_000
    assert weeks.add(1, unknown=outages(0, 100)).version == version
    assert first.summary.total == weeks.fit(1, warm_start=first).summary.total == A_WEEK - 8


def test_a_new_list_is_read_by_the_recorded_order_of_dates(weeks):
    weeks.add(0, date_order="dmy")
    first, dark = weeks.fit(0), [{"station": 72, "start": "11/03/2025", "end": "12/03/2025"}]
    assert weeks.fit(1, weeks.file(1), warm_start=first, unknown=dark).summary.total == A_WEEK - 8
    weeks.add(1)
    assert weeks.fit(1, unknown=dark).summary.total == A_WEEK - 8
    weeks.add(1, unknown=dark)
    assert weeks.fit(1).summary.total == A_WEEK - 8


@pytest.mark.parametrize("words", [("--key", "card", "--key=trip"), ("--unknown", "a", "--unknown", "b")])
def test_a_list_that_is_given_twice_is_refused(words):
    assert f"{words[0]} is given twice" in run("inspect", "taps", *words, status=2).stderr
